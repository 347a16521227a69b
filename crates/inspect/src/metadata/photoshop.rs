//! Photoshop's image resources, and the IPTC captions that are usually among them.

use super::{exif, icc, text, xml};
use crate::{
    Kind::*,
    input::{Input, Result},
    scan::Scan,
    sweep,
};

/// Checks a list of image resources.
pub fn resources(mut input: Input, scan: &mut Scan) -> Result {
    while input.strip(b"8BIM") {
        let id = input.be(2)?;
        // The name and the data are each padded to an even length.
        let name_len = input.be(1)?;
        scan.field("resource", &text(input.split(name_len | 1)?.up_to(name_len))?);
        let len = input.be(4)?;
        let data = input.split(len)?;
        input.split((len % 2).min(input.len()))?;
        scan.part("", |scan| match id {
            0x404 => iptc(data, scan),
            0x40f => icc::scan(data, scan),
            0x422 | 0x423 => exif::scan(data, scan),
            0x424 => xml::scan(data, scan),
            // The caption, and the owner's web address.
            0x3f0 | 0x40b => text(data).map(|value| scan.field("caption", &value)),
            // Print settings, which name the printer.
            0x43a..=0x43d => {
                scan.unknown("print settings", data);
                Ok(())
            }
            // The documented settings, thumbnails and paths.
            0x3e8..=0x440 | 0x7d0..=0xbb8 | 0x2710 => sweep::bytes(data, scan),
            _ => {
                scan.unknown(&format!("resource {id}"), data);
                Ok(())
            }
        });
    }
    scan.unknown("", input);
    Ok(())
}

/// Checks a list of IPTC datasets.
pub fn iptc(mut input: Input, scan: &mut Scan) -> Result {
    while input.strip(b"\x1c") {
        let (dataset, mut len) = (input.array()?, input.be(2)?);
        if len >= 0x8000 {
            len = input.be(len as usize - 0x8000)?;
        }
        let value = input.split(len)?;
        let kind = match dataset {
            [2, 80 | 110] => Author,
            [2, 122] => Editor,
            [2, 118] => Person,
            [2, 116] => Copyright,
            [2, 115] => Organisation,
            [2, 26 | 27 | 90 | 92 | 95 | 100 | 101] => Place,
            [2, 55 | 60 | 62 | 63] => Time,
            [2, 65] => Software,
            // Versions and the character set.
            [_, 0] | [1, 20 | 22 | 90] => continue,
            [1 | 2, number] if !(200..=202).contains(&number) => {
                scan.field("caption", &text(value)?);
                continue;
            }
            _ => {
                scan.file("IPTC data", value);
                continue;
            }
        };
        scan.add(kind, &text(value)?);
    }
    scan.unknown("", input);
    Ok(())
}
