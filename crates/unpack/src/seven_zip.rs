//! 7z. Its streams follow each other, but their methods and sizes come last, so both are guessed.
//!
//! Streams in bzip2, and what is only stored, are left to the search for marks.

use std::io::{self, Read};

use deflate64::Deflate64Decoder;
use flate2::bufread::DeflateDecoder;
use lzma_rust2::Lzma2Reader;

use crate::{
    lzma::{self, PROOF_BYTES, UNKNOWN_SIZE, USUAL_PROPERTIES},
    parts::{Lookback, TOO_LONG_A_LOOKBACK, Visit, pass},
    window::Window,
};

/// LZMA has no end mark here, so its decoder runs on into the next stream, and soon fails there.
const OVERRUN_BYTES_MAX: u64 = 32 << 10;
/// How far after that the next stream is sought, since tiny ones may lie between.
const GAP_BYTES_MAX: u64 = 4 << 10;

/// Visits the streams of an archive, as far as they can be found.
pub fn archive(from: &mut Window, lookback: Lookback, visit: Visit) -> io::Result<()> {
    let mut header = [0; 32];
    from.read_exact(&mut header)?;
    let size = u64::from_le_bytes(*header[12..].first_chunk().expect("it has 20 bytes"));
    // The size of an unfinished archive is 0.
    let end = if size == 0 { u64::MAX } else { from.position().saturating_add(size) };
    while from.position() < end && !from.peek(1).is_empty() {
        let start = from.position();
        if !(whole_stream(from, lookback, visit)? || lzma_stream(from, end, lookback, visit)?) {
            if from.position() == start {
                let _ = pass(Deflate64Decoder::with_buffer(&mut *from), visit);
            }
            break;
        }
    }
    // A guess may have taken the start of another part.
    Err(io::ErrorKind::Other.into())
}

/// Visits a stream that shows its end, and says whether it was one. If not, it steps back.
fn whole_stream(from: &mut Window, lookback: Lookback, visit: Visit) -> io::Result<bool> {
    let start = from.position();
    if is_lzma2(from.peek(5)) {
        let part = Lzma2Reader::new(&mut *from, lookback.lzma_bytes, None);
        match lzma::pass_within(lookback.lzma_bytes, part, visit) {
            Ok(()) => return Ok(true),
            Err(error) if error.kind() == TOO_LONG_A_LOOKBACK => return Err(error),
            Err(_) => from.go_to(start),
        }
    }
    if from.position() == start && !is_lzma(from.peek(PROOF_BYTES)) {
        if pass(DeflateDecoder::new(&mut *from), visit).is_ok() {
            return Ok(true);
        }
        from.go_to(start);
    }
    Ok(false)
}

/// Visits a stream of LZMA, and goes to the next one before `end`. Says whether it has found one.
fn lzma_stream(from: &mut Window, end: u64, lookback: Lookback, visit: Visit) -> io::Result<bool> {
    let start = from.position();
    if !from.peek(1).starts_with(&[0]) {
        return Ok(false);
    }
    let mut part = lzma::reader(&mut *from, UNKNOWN_SIZE, USUAL_PROPERTIES, lookback.lzma_bytes)?;
    let _ = pass(&mut part, visit);
    let unused = part.into_parts().1.len() as u64;
    let failed_at = from.position() - unused;
    let first = failed_at.saturating_sub(OVERRUN_BYTES_MAX).max(start + 1);
    for position in first..end.min(failed_at + GAP_BYTES_MAX) {
        from.go_to(position);
        let ahead = from.peek(PROOF_BYTES);
        if matches!(ahead, [0xe0..=0xff, _, _, _, _, USUAL_PROPERTIES, 0, ..]) || is_lzma(ahead) {
            return Ok(true);
        }
    }
    from.go_to(start);
    Ok(false)
}

/// Its first chunk resets the lookback.
fn is_lzma2(ahead: &[u8]) -> bool {
    match *ahead {
        // A stored block of Deflate starts alike, but repeats its length inverted.
        [1, a, b, c, d, ..] => [a, b] != [!c, !d],
        [first, ..] => first >= 0xe0,
        [] => false,
    }
}

fn is_lzma(ahead: &[u8]) -> bool {
    let Some(proof @ [0, 0..0x80, ..]) = ahead.get(..PROOF_BYTES) else { return false };
    !lzma::is_mostly_zeros(proof)
        && lzma::reader(proof, UNKNOWN_SIZE, USUAL_PROPERTIES, 1 << 20)
            .and_then(|mut part| io::copy(&mut part, &mut io::sink()))
            .is_err_and(|error| error.kind() == io::ErrorKind::UnexpectedEof)
}
