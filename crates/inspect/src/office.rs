//! Office Open XML and OpenDocument files, which are zip archives.

use std::io::{self, BufReader, Read, Seek};

use super::{Coverage, Rationed, Report, jpeg, xml};

/// A picture's details come before its pixels.
const PICTURE_BYTES_MAX: u64 = 512 << 10;
/// The library keeps the list of parts in memory, at eight times its stored size.
const LIST_BYTES_MAX: u64 = 4 << 20;
const PART_COST: u64 = 16 << 10;

pub fn scan(file: &mut (impl Read + Seek), report: &mut Report) -> io::Result<()> {
    zip::ZipArchive::new(BufReader::new(Rationed {
        file: &mut *file,
        bytes_left: LIST_BYTES_MAX,
    }))?;
    let mut archive = zip::ZipArchive::new(BufReader::new(file))?;
    if ["[Content_Types].xml", "meta.xml"].iter().all(|name| archive.index_for_name(name).is_none())
    {
        report.coverage = Coverage::NotChecked;
        return Ok(());
    }
    let mut parts: Vec<_> = (0..archive.len())
        .filter_map(|index| Some((Part::named(&archive.name_for_index(index)?.ok()?)?, index)))
        .collect();
    parts.sort();
    for (kind, index) in parts {
        if !report.spend(PART_COST) {
            break;
        }
        let part = archive.by_index(index)?;
        if kind == Part::Picture {
            jpeg::scan_embedded(&report.unpack(part.take(PICTURE_BYTES_MAX)), report);
        } else {
            xml::scan(&report.unpack(part), report);
        }
    }
    Ok(())
}

/// In the order of reading, so that a long text cannot use up the allowance first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Properties,
    Text,
    Picture,
}

impl Part {
    fn named(name: &str) -> Option<Self> {
        let name = name.to_ascii_lowercase();
        let names_people =
            ["word/", "comment", "person", "author", "revision", "workbook", "content.xml"];
        match name.rsplit_once('.')?.1 {
            "jpg" | "jpeg" => Some(Self::Picture),
            "xml" if name.starts_with("docprops/") || name == "meta.xml" => Some(Self::Properties),
            "xml" if names_people.iter().any(|hint| name.contains(hint)) => Some(Self::Text),
            _ => None,
        }
    }
}
