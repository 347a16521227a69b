//! MP3, AAC, FLAC and Ogg. WAV and AIFF are in `riff`, and M4A is in `mp4`.

use std::collections::BTreeMap;

use crate::{
    Reason::{Damaged, DataTrack, TooLarge, UnknownFormat},
    input::{Input, Result},
    metadata::{id3, text, vorbis},
    scan::Scan,
};

const PACKET_BYTES_MAX: usize = 8 << 20;
const STREAMS_MAX: usize = 1000;

/// Whether a file that starts with these bytes has an ID3 tag, or MP3 or AAC frames.
pub fn is_mp3(start: &[u8]) -> bool {
    // One header is easily met by chance, so a second must follow if there is room.
    matches!(start, [b'I', b'D', b'3', 2..=4, 0, ..])
        || frame_len(start).is_some_and(|len| {
            match start.get(len..).filter(|rest| rest.len() >= 6) {
                Some(next) => frame_len(next).is_some(),
                None => start[1] < 0xfe,
            }
        })
}

/// Checks an MP3 or AAC file: tags, and frames of sound with nothing between them.
pub fn mp3(mut input: Input, scan: &mut Scan) -> Result {
    if input.len() >= 128 && input.after(input.len() - 128)?.starts_with(b"TAG") {
        let sound = input.split(input.len() - 128)?;
        id3::old_tag(std::mem::replace(&mut input, sound), scan)?;
    }
    while !input.is_empty() {
        let start = input.up_to(6).bytes()?;
        let len = if start.starts_with(b"ID3") {
            id3::tag(&mut input, scan)?;
            0
        } else if start.starts_with(b"APETAGEX") {
            ape_tag(&mut input, scan)?;
            0
        } else if start.starts_with(b"fLaC") {
            return flac(input, scan);
        } else if let Some(len) = frame_len(&start) {
            len as u64
        } else if start[0] == 0 {
            input.search(1, |bytes| bytes.iter().position(|&byte| byte != 0))?.unwrap_or(u64::MAX)
        } else {
            scan.unknown("data among the sound", input);
            break;
        };
        input.split(len.min(input.len()))?;
    }
    Ok(())
}

/// The length of the AAC frame, or MPEG frame of layer 2 or 3, that `header` starts.
fn frame_len(header: &[u8]) -> Option<usize> {
    const KILOBITS: [[usize; 15]; 3] = [
        [0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320],
        [0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384],
        [0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160],
    ];
    let [0xff, mode @ 0xe0..=0xff, rates, a, b, c] = header.first_chunk()?.map(usize::from) else {
        return None;
    };
    let (table, samples, slower) = match (mode >> 3 & 3, mode >> 1 & 3) {
        (2 | 3, 0) => return Some((a & 3) << 11 | b << 3 | c >> 5).filter(|&len| len >= 7),
        (3, layer @ (1 | 2)) => (layer - 1, 1152, 1),
        (version @ (0 | 2), layer @ (1 | 2)) => (2, 576 * layer, 4 - version),
        _ => return None,
    };
    let kilobits = KILOBITS[table].get(rates >> 4).filter(|&&kilobits| kilobits > 0)?;
    let hertz = [44100, 48000, 32000].get(rates >> 2 & 3)? / slower;
    Some(samples * 125 * kilobits / hertz + (rates >> 1 & 1))
}

fn ape_tag(input: &mut Input, scan: &mut Scan) -> Result {
    let mut header = input.split(32)?.after(12)?;
    let (mut items, count) = (input.split(header.le(4)?)?, header.le(4)?);
    for _ in 0..count {
        let (len, flags) = (items.le(4)?, items.le(4)?);
        let (name, value) = (text(items.split_at(b"\0")?)?, items.split(len)?);
        if flags & 2 == 0 { scan.field(&name, &text(value)?) } else { scan.unknown(&name, value) }
    }
    Ok(())
}

/// Checks a FLAC file.
pub fn flac(mut input: Input, scan: &mut Scan) -> Result {
    input.split(4)?;
    loop {
        let ([kind], len) = (input.array()?, input.be(3)?);
        let mut body = input.split(len)?;
        scan.part("", |scan| {
            match kind & 0x7f {
                // Sizes and a table for seeking.
                0 | 3 => return Ok(()),
                4 => vorbis::comments(&mut body, scan)?,
                6 => return vorbis::picture(body, scan),
                _ => {}
            }
            scan.unknown(&format!("block of type {}", kind & 0x7f), body);
            Ok(())
        });
        if kind & 0x80 != 0 {
            break;
        }
    }
    // Frames do not state their length, so tags that a program appended are sought from the end.
    let tail = input.after(input.len().saturating_sub(256))?;
    if let Some(tag) = tail.len().checked_sub(128).map(|at| tail.after(at)).transpose()?
        && tag.starts_with(b"TAG")
    {
        id3::old_tag(tag, scan)?;
    }
    if tail.find(b"APETAGEX")?.is_some() {
        scan.unread("APE tag", UnknownFormat);
    }
    Ok(())
}

/// Checks an Ogg file. The second packet of each stream in it holds that stream's comments.
pub fn ogg(mut input: Input, scan: &mut Scan) -> Result {
    // For each stream, how many packets have ended, and the second one so far.
    let mut streams = BTreeMap::<u64, (u8, Vec<u8>)>::new();
    let mut held = 0;
    while input.starts_with(b"OggS") {
        let mut header = input.split(26)?;
        let is_first = header.after(5)?.be(1)? & 2 != 0;
        let serial = header.split(18)?.after(14)?.le(4)?;
        if is_first {
            streams.remove(&serial);
        }
        let (ended, packet) = streams.entry(serial).or_default();
        for &len in input.counted(1)?.bytes()?.iter() {
            let piece = input.split(len.into())?;
            if *ended == 1 {
                packet.extend(&*piece.bytes()?);
                held += usize::from(len);
            }
            if len < 255 && *ended < 2 {
                *ended += 1;
                if *ended == 2 {
                    let packet = std::mem::take(packet);
                    held -= packet.len();
                    scan.part("", |scan| scan.unpack(&packet[..], ogg_comments));
                }
            }
        }
        if held > PACKET_BYTES_MAX || streams.len() > STREAMS_MAX {
            return Err(TooLarge);
        }
    }
    scan.file("data after the end", input);
    if held > 0 { Err(Damaged) } else { Ok(()) }
}

fn ogg_comments(mut packet: Input, scan: &mut Scan) -> Result {
    let prefixes: [&[u8]; 3] = [b"\x03vorbis", b"OpusTags", b"\x81theora"];
    if !prefixes.iter().any(|prefix| packet.strip(prefix)) {
        scan.unread("track of an unknown kind", DataTrack);
        return Ok(());
    }
    vorbis::comments(&mut packet, scan)?;
    // Vorbis ends the list with one set bit.
    packet.strip(b"\x01");
    scan.unknown("data after the comments", packet);
    Ok(())
}
