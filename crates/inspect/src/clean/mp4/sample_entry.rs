//! The descriptions of a track's samples: which codec, and how to set it up.

use super::{Boxed, boxed, boxes, child, if_listed, needed, rebuilt};
use crate::{
    clean::{
        Refusal::{Damaged, Layout, Unlisted},
        Result,
        frames::{Coding, blank_version},
        profile,
    },
    formats::mp4::is_among,
    input::Input,
};

/// The codecs in whose frames encoders are not known to leave notes. Motion JPEG, MPEG-4 part 2,
/// ProRes and MP3 are missing because they do.
const PLAIN_VIDEO: &[u8] = b"av01 vp08 vp09 s263 h263";
const PLAIN_SOUND: &[u8] = b"Opus ac-3 ec-3 ac-4 alac apac samr sawb \
    lpcm ipcm fpcm sowt twos raw  in24 in32 fl32 fl64 ulaw alaw";
/// The boxes that set up a decoder, or say how to show its pictures.
const VIDEO_SETTINGS: &[u8] =
    b"avcC av1C vpcC lhvC dvcC dvvC dvwC pasp clap fiel gama clli mdcv amve st3d vexu hfov ccst auxi";
const SOUND_SETTINGS: &[u8] =
    b"dOps dac3 dec3 dac4 alac dapa chan chnl pcmC srat frma enda mp4a \0\0\0\0";
/// The fields that all video has, and the places of its maker's and its encoder's names in them.
const VIDEO_FIELDS_BYTES: u64 = 78;
const MAKER: std::ops::Range<usize> = 12..16;
const ENCODER: std::ops::Range<usize> = 42..74;

/// What it takes to find and clean the samples of one description.
#[derive(Clone, Copy)]
pub struct Entry {
    pub coding: Coding,
    /// For sound whose table of sizes counts ticks, as QuickTime's may: the bytes of one.
    pub tick_bytes: Option<u64>,
}

/// The new contents of an `stsd` box.
pub fn clean_all(list: Input, is_sound: bool, entries: &mut Vec<Entry>) -> Result<Vec<u8>> {
    let mut new = list.slice(0, 8)?.copied()?;
    let is_quicktime_style = new[0] == 0;
    for old in boxes(list.after(8)?)? {
        let (entry, body) = if is_sound { sound(old, is_quicktime_style)? } else { video(old)? };
        entries.push(entry);
        new.extend(boxed(&old.id, &body));
    }
    Ok(new)
}

fn video(Boxed { id, mut body }: Boxed) -> Result<(Entry, Vec<u8>)> {
    let mut new = body.split(VIDEO_FIELDS_BYTES)?.copied()?;
    new[MAKER].fill(0);
    new[ENCODER].fill(0);
    let coding = match &id {
        b"avc1" | b"avc3" => h264(needed(body, &[b"avcC"])?)?,
        b"hvc1" | b"hev1" | b"dvh1" | b"dvhe" => h265(needed(body, &[b"hvcC"])?)?,
        _ if is_among(PLAIN_VIDEO, &id) => Coding::Plain,
        _ => return Err(Unlisted(id)),
    };
    new.extend(rebuilt(body, video_setting)?);
    Ok((Entry { coding, tick_bytes: None }, new))
}

/// The coding that an `avcC` box describes.
pub fn h264(mut settings: Input) -> Result<Coding> {
    let [_, profile, _, _, width] = settings.array()?;
    let width = (width & 3) + 1;
    Ok(if profile == 244 { Coding::H264FullChroma(width) } else { Coding::H264(width) })
}

/// The coding that an `hvcC` box describes.
pub fn h265(settings: Input) -> Result<Coding> {
    Ok(Coding::H265((settings.after(21)?.be(1)? as u8 & 3) + 1))
}

/// The new contents of a box that describes a video or a picture, if it is listed.
pub fn video_setting(id: &[u8; 4], mut body: Input) -> Result<Option<Vec<u8>>> {
    Ok(Some(match id {
        // Lists of units, among which x265 puts its name and options.
        b"hvcC" => {
            let mut new = body.split(23)?.copied()?;
            for _ in 0..new[22] {
                let [kind, count @ ..] = body.array::<3>()?;
                new.extend([kind, count[0], count[1]]);
                for _ in 0..u16::from_be_bytes(count) {
                    let len = body.clone().be(2)?;
                    let mut unit = body.split(2 + len)?.copied()?;
                    Coding::H265(2).clean(&mut unit)?;
                    new.extend(unit);
                }
            }
            new
        }
        b"colr" if body.starts_with(b"prof") || body.starts_with(b"rICC") => {
            [body.split(4)?.copied()?, profile::clean(body)?].concat()
        }
        b"colr" => body.up_to(11).copied()?,
        b"d263" => without_maker(body.up_to(7))?,
        _ => return if_listed(VIDEO_SETTINGS, id, body),
    }))
}

/// 3GPP's settings start with their maker's name.
fn without_maker(settings: Input) -> Result<Vec<u8>> {
    Ok([vec![0; 4], settings.after(4)?.copied()?].concat())
}

fn sound(Boxed { id, mut body }: Boxed, is_quicktime_style: bool) -> Result<(Entry, Vec<u8>)> {
    let field = |offset, width| body.after(offset)?.be(width);
    // Each of QuickTime's versions adds fields, and gives the size of a tick in another way.
    let (fields_bytes, bytes, ticks) = match if is_quicktime_style { field(8, 2)? } else { 0 } {
        0 if is_among(b"ulaw alaw", &id) => (28, field(16, 2)?, 1),
        0 => (28, field(16, 2)? * field(18, 2)? / 8, 1),
        1 => (44, field(36, 4)?, field(28, 4)?),
        2 => (64, field(56, 4)?, field(60, 4)?),
        _ => return Err(Layout),
    };
    let mut new = body.split(fields_bytes)?.copied()?;
    new[MAKER].fill(0);
    let coding = match &id {
        b"mp4a" => aac(body)?,
        _ if is_among(PLAIN_SOUND, &id) => Coding::Plain,
        _ => return Err(Unlisted(id)),
    };
    new.extend(rebuilt(body, |id, body| match id {
        b"wave" => rebuilt(body, sound_setting).map(Some),
        _ => sound_setting(id, body),
    })?);
    Ok((Entry { coding, tick_bytes: (ticks == 1).then_some(bytes) }, new))
}

fn sound_setting(id: &[u8; 4], body: Input) -> Result<Option<Vec<u8>>> {
    match id {
        b"damr" => without_maker(body.up_to(9)).map(Some),
        // An unusual layout of channels has a comment, in which ffmpeg names itself.
        b"esds" => {
            let mut new = body.copied()?;
            blank_version(&mut new, b"Lavc");
            Ok(Some(new))
        }
        _ => if_listed(SOUND_SETTINGS, id, body),
    }
}

/// `mp4a` stands for any of MPEG's sound, so its descriptors must be asked (ISO 14496-1, 7.2.6).
fn aac(settings: Input) -> Result<Coding> {
    let settings = child(settings, b"wave")?.unwrap_or(settings);
    let mut stream = needed(settings, &[b"esds"])?.after(4)?;
    enter_descriptor(&mut stream, 3)?;
    // The stream's number, then flags for further fields, such as an address.
    if stream.be(3)? & 0xe0 != 0 {
        return Err(Layout);
    }
    enter_descriptor(&mut stream, 4)?;
    match stream.be(1)? {
        0x40 | 0x66..=0x68 => Ok(Coding::Aac),
        0x69 | 0x6b => Err(Unlisted(*b".mp3")),
        _ => Err(Unlisted(*b"mp4a")),
    }
}

fn enter_descriptor(input: &mut Input, tag: u64) -> Result {
    if input.be(1)? != tag {
        return Err(Damaged);
    }
    // Its length, in seven bits a byte.
    while input.be(1)? & 0x80 != 0 {}
    Ok(())
}
