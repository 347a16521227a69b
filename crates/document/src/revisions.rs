//! What a Word file said before its tracked changes.

use quick_xml::{Reader, escape::unescape, events::Event};

use crate::{Error, Result};

/// Adds to `out` each paragraph of this part from which words were deleted, as it was before.
pub fn add_originals(xml: &str, out: &mut String) -> Result {
    if !xml.contains("delText") {
        return Ok(());
    }
    let (mut reader, mut paragraph) = (Reader::from_str(xml), String::new());
    let (mut is_inserted, mut is_original, mut has_deleted) = (false, false, false);
    loop {
        match reader.read_event().map_err(|_| Error::Damaged)? {
            Event::Start(tag) => match tag.local_name().as_ref() {
                "ins" | "moveTo" => is_inserted = true,
                "t" => is_original = !is_inserted,
                "delText" => (is_original, has_deleted) = (true, true),
                // What one person put in and another took out is no part of the words around it.
                "del" if is_inserted => paragraph.push(' '),
                "p" => paragraph.push(' '),
                _ => {}
            },
            Event::End(tag) => match tag.local_name().as_ref() {
                "ins" | "moveTo" => is_inserted = false,
                "del" if is_inserted => paragraph.push(' '),
                "p" => {
                    if std::mem::take(&mut has_deleted) {
                        out.extend([
                            "\n",
                            unescape(&paragraph).map_err(|_| Error::Damaged)?.trim(),
                        ]);
                    }
                    paragraph.clear();
                }
                _ => is_original = false,
            },
            Event::Empty(tag) => match tag.local_name().as_ref() {
                "tab" | "br" | "cr" if !is_inserted => paragraph.push(' '),
                "noBreakHyphen" if !is_inserted => paragraph.push('-'),
                _ => {}
            },
            Event::Text(text) if is_original => paragraph += &text.xml10_content(),
            Event::GeneralRef(name) if is_original => {
                paragraph.extend(["&", &name.xml10_content(), ";"]);
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
