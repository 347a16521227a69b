//! Colour profiles. One that was made for a particular screen or scanner names it.

use encoding_rs::UTF_16BE;

use super::{short, text};
use crate::{
    Kind,
    Reason::TooMany,
    formats::chunk_name,
    input::{Input, Result},
    scan::Scan,
    sweep,
};

const TAGS_MAX: u64 = 1000;
/// Descriptions of profiles that millions of files share.
const COMMON: [&str; 16] = [
    "sRGB",
    "sRGB IEC61966-2.1",
    "sRGB IEC61966-2-1 black scaled",
    "sRGB built-in",
    "sRGB2014",
    "Display P3",
    "Adobe RGB (1998)",
    "Generic RGB Profile",
    "Generic CMYK Profile",
    "Generic Gray Profile",
    "Generic Gray Gamma 2.2 Profile",
    "Gray Gamma 2.2",
    "U.S. Web Coated (SWOP) v2",
    "Dot Gain 10%",
    "Dot Gain 15%",
    "Dot Gain 20%",
];
/// The types of tag that hold only numbers on colour.
pub const NUMBERS: [&[u8; 4]; 22] = [
    b"XYZ ", b"curv", b"para", b"sf32", b"uf32", b"mft1", b"mft2", b"mAB ", b"mBA ", b"mpet",
    b"sig ", b"meas", b"view", b"chrm", b"cicp", b"clro", b"clrt", b"scrn", b"vcgt", b"vcgp",
    b"ndin", b"MHC2",
];

/// The tags, each with its name, up to a limit.
pub fn tags(profile: Input) -> Result<Vec<([u8; 4], Input)>> {
    let mut table = profile.after(128)?;
    let count = table.be(4)?;
    let mut tags = Vec::new();
    for _ in 0..count.min(TAGS_MAX) {
        let (name, offset, len) = (table.array::<4>()?, table.be(4)?, table.be(4)?);
        tags.push((name, profile.after(offset)?.up_to(len)));
    }
    Ok(tags)
}

/// Accounts for every tag. A common profile's own description and makers are not shown.
pub fn scan(profile: Input, scan: &mut Scan) -> Result {
    let tags = tags(profile)?;
    let count = profile.after(128)?.be(4)?;
    let description = tags.iter().find(|(name, _)| name == b"desc").map(|(_, tag)| tag_text(*tag));
    let is_common = description.transpose()?.is_some_and(|text| COMMON.contains(&&*text));
    for (name, tag) in tags {
        match &tag.clone().array()? {
            b"desc" | b"text" | b"mluc" => {
                let value = tag_text(tag)?;
                match &name {
                    b"desc" | b"dmnd" | b"dmdd" | b"dscm" | b"cprt" | b"vued" if is_common => {}
                    b"desc" | b"dmnd" | b"dmdd" | b"dscm" => add(Kind::Model, &value, scan),
                    b"cprt" => add(Kind::Copyright, &value, scan),
                    _ => scan.field(&String::from_utf8_lossy(&name), &value),
                }
                sweep::strings(tag, scan)?;
            }
            b"mmod" => monitor(tag.after(8)?, scan)?,
            b"dict" => dictionary(tag, scan)?,
            b"dtim" => {
                let mut date = tag.after(8)?;
                let (year, month, day) = (date.be(2)?, date.be(2)?, date.be(2)?);
                add(Kind::Time, &format!("{year}-{month:02}-{day:02}"), scan);
            }
            kind if NUMBERS.contains(&kind) => {}
            _ => scan.unknown(&chunk_name(&name), tag.after(8)?),
        }
    }
    if count > TAGS_MAX { Err(TooMany) } else { Ok(()) }
}

fn add(kind: Kind, value: &str, scan: &mut Scan) {
    if !value.trim().is_empty() {
        scan.add(kind, &format!("{value} (colour profile)"));
    }
}

/// macOS copies the monitor's own numbers into its profile, and so into every screenshot.
fn monitor(mut fields: Input, scan: &mut Scan) -> Result {
    let (maker, model, serial) = (fields.be(4)?, fields.be(4)?, fields.be(4)?);
    if maker != 0 || model != 0 {
        add(Kind::Model, &format!("monitor {maker:04x}:{model:04x}"), scan);
    }
    if serial != 0 {
        add(Kind::Serial, &format!("monitor {serial}"), scan);
    }
    Ok(())
}

/// Names and values, in which Linux desktops and calibration programs describe the monitor.
fn dictionary(tag: Input, scan: &mut Scan) -> Result {
    let mut records = tag.after(8)?;
    let (count, record_bytes) = (records.be(4)?, records.be(4)?);
    for _ in 0..count {
        let mut record = records.split(record_bytes)?;
        let mut next = || {
            let (offset, len) = (record.be(4)?, record.be(4)?);
            wide(tag.slice(offset, len)?)
        };
        let (name, value) = (next()?, next()?);
        match name.to_ascii_lowercase().contains("serial") {
            true => add(Kind::Serial, &value, scan),
            false => scan.field(&name, &value),
        }
    }
    Ok(())
}

fn wide(text: Input) -> Result<String> {
    Ok(UTF_16BE.decode(&short(text)?).0.trim_end_matches('\0').into())
}

fn tag_text(tag: Input) -> Result<String> {
    let mut rest = tag.after(8)?;
    if tag.starts_with(b"mluc") {
        // The first of its translations.
        rest.split(12)?;
        let (len, offset) = (rest.be(4)?, rest.be(4)?);
        return wide(tag.after(offset)?.up_to(len));
    }
    let len = if tag.starts_with(b"desc") { rest.be(4)? } else { rest.len() };
    Ok(text(rest.up_to(len))?.trim_end_matches('\0').into())
}
