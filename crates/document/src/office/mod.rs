//! The text of Word, PowerPoint and OpenDocument files.

pub mod binary;
pub mod draft;
mod fields;
mod grids97;
pub mod lists;
mod lists97;
mod notes;
pub mod odf;
mod odf_forms;
mod odf_styles;
pub mod ooxml;
pub mod package;
pub mod parts;
pub mod records;
mod shapes97;
mod slide_templates;
mod slides97;
pub mod symbols;
mod unknown;
mod word97;
mod word_styles;
pub mod xml;

use draft::{Draft, Look};
pub use odf_styles::Styles as OdfStyles;
use package::Package;

use crate::{Coverage, Kind, Result, decode, escapes::has_encoded_part, markup, sheets};

/// How many office files may lie inside each other.
const DEPTH_MAX: usize = 2;

/// The content tells the format, since names often lie. It lies in `depth` other office files.
pub fn read(bytes: &[u8], depth: usize) -> Result<(Draft, Coverage)> {
    let mut draft = Draft::default();
    if !bytes.starts_with(b"PK") {
        let coverage = binary::read(bytes, &mut draft)?;
        return Ok((draft, coverage));
    }
    let mut package = Package::open(bytes, depth)?;
    let read = if package.has("content.xml") { odf::read } else { parts::read };
    read(&mut package, &mut draft)?;
    Ok((draft, package.coverage()))
}

/// Reads a part that is a file in its own right. One of another kind stays unread.
fn embedded(package: &mut Package, draft: &mut Draft, path: &str) {
    let (depth, place) = (package.depth + 1, draft.place());
    let Some(kind) = Kind::of(path).filter(|_| depth <= DEPTH_MAX) else { return };
    package.read(path, |_, bytes| match kind {
        Kind::Text | Kind::Csv | Kind::Html => {
            let (text, is_garbled) = decode(bytes);
            let text = if kind == Kind::Html { markup::text_of(&text).into() } else { text };
            draft.line(&text, Look::default());
            Coverage::whole_if(!is_garbled && !has_encoded_part(&text))
        }
        Kind::Word => read(bytes, depth).map_or(Coverage::Partial, |(inner, coverage)| {
            draft.append(inner);
            coverage
        }),
        Kind::Sheets => {
            let mut text = String::new();
            let coverage = sheets::search(bytes, depth, &mut |it| text += it);
            draft.spare(&text);
            coverage.unwrap_or(Coverage::Partial)
        }
        _ => Coverage::Partial,
    });
    draft.set_aside(place, "inner file");
}

/// Of a length such as `2.5in`.
pub fn centimetres(length: &str) -> Option<f64> {
    let units = [("cm", 1.0), ("mm", 0.1), ("in", 2.54), ("pt", 2.54 / 72.0), ("px", 2.54 / 96.0)];
    units.iter().find_map(|(unit, size)| {
        Some(length.trim().strip_suffix(unit)?.parse::<f64>().ok()? * size)
    })
}
