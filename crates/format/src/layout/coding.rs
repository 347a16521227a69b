//! Brotli, where it pays. `journal/folder-trees.md` has the figures behind the settings.

use std::io::Read;

use brotli::enc::BrotliEncoderParams;

use super::{OpenError, PIECE_BYTES};
use crate::stripe::looks_random;

/// Names the exact way in which pieces are compressed. A publish may keep its salt only while this
/// is the same, so change it with anything that changes what [`pack`] gives.
pub const COMPRESSOR: &str =
    "brotli 8.0.4, level 10 for 64 MiB and then 7, up to 48 KiB, if 3% shorter";
/// It takes about 25 MB a second on one core.
const QUICK: i32 = 7;
/// A tenth shorter, and fifteen times slower.
const THOROUGH: i32 = 10;
/// Past this much content, the thorough level would hold up a fast lane for minutes.
const THOROUGH_BYTES: u64 = 64 << 20;
/// Whoever wants one byte of a piece reads all of it, so a unit that stays longer is split.
const STORED_BYTES_MAX: usize = 48 << 10;
const WINDOW_BITS: i32 = 18;
/// How a stream's first four bits give that window (RFC 7932, section 9.1).
const WINDOW_CODE: u8 = 0b0011;

/// Whether [`pack`] would spend no time on `plain`.
pub(super) fn is_noise(plain: &[u8]) -> bool {
    plain.len() >= PIECE_BYTES && plain.chunks_exact(PIECE_BYTES).all(looks_random)
}

/// The stored form of the content at `offset` as one piece, or `None` if it is better split into
/// pieces of [`PIECE_BYTES`]. A gain of under 3% is not worth losing the alignment of
/// pieces with columns, which costs a second read for each.
pub(super) fn pack(plain: &[u8], offset: u64) -> Option<Vec<u8>> {
    let saving = |parts: usize| {
        move |packed: &Vec<u8>| {
            packed.len() < STORED_BYTES_MAX.min(plain.len() - plain.len() / parts)
        }
    };
    let improve = |quick: Vec<u8>| {
        // What has all but vanished has no more to give.
        if offset >= THOROUGH_BYTES || quick.len() < plain.len() / 64 {
            return quick;
        }
        std::cmp::min_by_key(quick, compress(plain, THOROUGH), Vec::len)
    };
    let quick = (!is_noise(plain)).then(|| compress(plain, QUICK));
    let packed = quick.filter(saving(64)).map(improve).filter(saving(32));
    packed.or_else(|| (plain.len() <= PIECE_BYTES).then(|| plain.to_vec()))
}

/// The least that a unit with this content takes in a stack.
pub fn stored_bytes(plain: &[u8]) -> usize {
    if is_noise(plain) {
        return plain.len();
    }
    // The thorough level gains up to a fifth more.
    plain.len().min(compress(plain, QUICK).len()) * 4 / 5
}

fn compress(mut plain: &[u8], quality: i32) -> Vec<u8> {
    let (size_hint, mut packed) = (plain.len(), Vec::new());
    let settings =
        BrotliEncoderParams { quality, lgwin: WINDOW_BITS, size_hint, ..Default::default() };
    brotli::BrotliCompress(&mut plain, &mut packed, &settings).expect("memory cannot fail");
    packed
}

/// Takes no more memory than `plain_bytes` and one window, whatever a hostile publisher stored.
pub(super) fn unpack(packed: &[u8], plain_bytes: usize) -> Result<Vec<u8>, OpenError> {
    if packed.first().is_none_or(|byte| byte & 0xf != WINDOW_CODE) {
        return Err(OpenError::Wrong);
    }
    let (mut stream, mut plain) = (brotli::Decompressor::new(packed, 4096), vec![0; plain_bytes]);
    match stream.read_exact(&mut plain).and_then(|()| stream.read(&mut [0])) {
        Ok(0) => Ok(plain),
        _ => Err(OpenError::Wrong),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_compressor_is_the_one_that_its_name_says() {
        let version = COMPRESSOR.split([' ', ',']).nth(1).unwrap();
        assert!(include_str!("../../Cargo.toml").contains(&format!("brotli = \"={version}\"")));
        let mut outputs = blake3::Hasher::new();
        for (alphabet, pieces) in [(1, 4), (2, 2), (7, 4), (8, 4), (26, 1), (170, 1), (190, 1)] {
            let mut plain = vec![0; pieces * PIECE_BYTES];
            blake3::Hasher::new().finalize_xof().fill(&mut plain);
            plain.iter_mut().for_each(|byte| *byte %= alphabet);
            for offset in [(64 << 20) - 1, 64 << 20] {
                outputs.update(&pack(&plain, offset).unwrap_or_default());
            }
        }
        let name = "brotli 8.0.4, level 10 for 64 MiB and then 7, up to 48 KiB, if 3% shorter";
        assert_eq!((COMPRESSOR, &outputs.finalize().to_hex()[..16]), (name, "0c6e7346017fc9b1"));
    }

    #[test]
    fn a_stream_must_have_our_window_and_exactly_its_length() {
        let packed = compress(&[0; 1000], QUICK);
        assert_eq!([999, 1000, 1001].map(|it| unpack(&packed, it).is_ok()), [false, true, false]);
        let (mut wide, settings) = (Vec::new(), BrotliEncoderParams::default());
        brotli::BrotliCompress(&mut &[0; 1000][..], &mut wide, &settings).unwrap();
        assert_eq!(unpack(&wide, 1000), Err(OpenError::Wrong));
    }
}
