//! The text of Word, PowerPoint and OpenDocument files.

use std::io::Cursor;

use office_oxide::{doc::DocDocument, docx::DocxDocument, ppt::PptDocument, pptx::PptxDocument};
use shelf_zip::Directory;

use crate::{Error, Result, decode, markup, read_whole};

/// The text, and whether it is whole. The content tells the format, since names often lie.
pub fn text_of(bytes: &[u8]) -> Result<(String, bool)> {
    let file = || Cursor::new(bytes);
    office_oxide::core::xml::reset_truncated_subtrees();
    // The library's one call for all formats starts a thread, which a confined process cannot.
    let read = if !bytes.starts_with(b"PK") {
        DocDocument::from_reader(file())
            .map(|it| (it.plain_text(), it.text_complete()))
            .ok()
            .or_else(|| {
                PptDocument::from_reader(file())
                    .map(|it| (it.plain_text(), it.text_complete()))
                    .ok()
            })
    } else {
        let zip = Directory::read(bytes, bytes.len() as u64).map_err(|_| Error::Damaged)?;
        if zip.file("content.xml").is_some() {
            return open_document(&zip, bytes);
        } else if zip.has_folder("ppt") {
            let slides = PptxDocument::from_reader(file()).ok();
            slides.map(|it| (it.plain_text(), it.unreadable_parts.is_empty()))
        } else {
            let document = DocxDocument::from_reader(file()).ok();
            document.map(|it| (it.plain_text(), it.unreadable_parts.is_empty()))
        }
    };
    let (text, is_whole) = read.ok_or(Error::Damaged)?;
    Ok((text, is_whole && office_oxide::core::xml::truncated_subtrees() == 0))
}

/// Headers and footers lie among the styles.
fn open_document(zip: &Directory, bytes: &[u8]) -> Result<(String, bool)> {
    let mut texts = Vec::new();
    for member in ["content.xml", "styles.xml"].into_iter().filter_map(|name| zip.file(name)) {
        let packed = bytes.get(member.extent().start as usize..).ok_or(Error::Damaged)?;
        let xml = read_whole(member.open(packed).map_err(|_| Error::Damaged)?)?;
        // It is noise if the document has a password.
        let (xml, false) = decode(&xml) else { return Err(Error::Damaged) };
        texts.push(markup::text_of(&xml));
    }
    Ok((texts.join("\n").trim_end().into(), true))
}
