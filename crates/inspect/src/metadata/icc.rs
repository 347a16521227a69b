//! Colour profiles. One that was made for a particular screen or scanner names it.

use encoding_rs::UTF_16BE;

use super::text;
use crate::{
    Kind,
    input::{Input, Result},
    scan::Scan,
    sweep,
};

/// Descriptions of profiles that millions of files share.
const COMMON: [&str; 6] = ["sRGB", "Display P3", "Adobe RGB", "Generic ", "SWOP", "Dot Gain"];

/// Reports the description, maker and copyright of a profile that is not a common one.
pub fn scan(profile: Input, scan: &mut Scan) -> Result {
    let mut table = profile.after(128)?;
    let mut found = Vec::new();
    for _ in 0..table.be(4)?.min(1000) {
        let (tag, offset, len) = (table.array()?, table.be(4)?, table.be(4)?);
        let kind = match &tag {
            b"desc" | b"dmnd" | b"dmdd" | b"dscm" => Kind::Model,
            b"cprt" => Kind::Copyright,
            _ => continue,
        };
        let value = tag_text(profile.slice(offset, len)?.up_to(4096))?;
        if &tag == b"desc" && COMMON.iter().any(|common| value.contains(common)) {
            return Ok(());
        }
        found.push((kind, value));
    }
    for (kind, value) in found {
        scan.add(kind, &format!("{} (colour profile)", value.trim_end_matches('\0')));
    }
    sweep::strings(profile, scan)
}

fn tag_text(tag: Input) -> Result<String> {
    let mut rest = tag.after(8)?;
    if tag.starts_with(b"mluc") {
        // The first of its translations.
        rest.split(12)?;
        let (len, offset) = (rest.be(4)?, rest.be(4)?);
        return Ok(UTF_16BE.decode(&tag.after(offset)?.up_to(len).bytes()?).0.into_owned());
    }
    let len = if tag.starts_with(b"desc") { rest.be(4)? } else { rest.len() };
    text(rest.up_to(len))
}
