//! The text of Word, PowerPoint and OpenDocument files.

use std::{
    collections::HashSet,
    io::Cursor,
    sync::{Mutex, PoisonError},
};

use office_oxide::{
    doc::DocDocument, docx::DocxDocument, ppt::PptDocument, pptx::PptxDocument, read_options,
};
use shelf_zip::{Directory, Member};

use crate::{Error, Result, decode, markup, read_whole, revisions};

pub struct Text {
    /// What a word processor shows, with all changes accepted.
    pub text: String,
    /// The paragraphs that have deleted or hidden words, with those. Each follows a line break.
    pub unseen: String,
    pub is_whole: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum View {
    Shown,
    WithHidden,
    WithDeleted,
}

/// The content tells the format, since names often lie.
pub fn text_of(bytes: &[u8]) -> Result<Text> {
    let zip = bytes.starts_with(b"PK").then(|| Directory::read(bytes, bytes.len() as u64));
    let zip = zip.transpose().map_err(|_| Error::Damaged)?;
    if let Some(zip) = zip.as_ref().filter(|it| it.file("content.xml").is_some()) {
        return open_document(zip, bytes);
    }
    let read = |view| read(bytes, zip.as_ref(), view).ok_or(Error::Damaged);
    let ((text, mut is_whole), (mut all, _)) = (read(View::Shown)?, read(View::WithHidden)?);
    // The library runs a deleted word together with the one that replaces it.
    if let Some(zip) = &zip {
        let is_text = |it: &&Member| it.path().starts_with("word/") && it.path().ends_with(".xml");
        for part in zip.files().filter(is_text) {
            let read = xml_of(part, bytes).and_then(|it| revisions::add_originals(&it, &mut all));
            is_whole &= read.is_ok();
        }
    } else {
        let (with_deleted, _) = read(View::WithDeleted)?;
        is_whole &= with_deleted == text;
        all.extend(["\n", &with_deleted]);
    }
    let mut known = HashSet::<_>::from_iter(text.lines().chain([""]));
    let unseen = all.lines().filter(|line| known.insert(line)).flat_map(|line| ["\n", line]);
    Ok(Text { unseen: unseen.collect(), text, is_whole })
}

/// The text, and whether it is whole.
fn read(bytes: &[u8], zip: Option<&Directory>, view: View) -> Option<(String, bool)> {
    /// The library's options are the whole process's.
    static OPTIONS: Mutex<()> = Mutex::new(());
    let _held = OPTIONS.lock().unwrap_or_else(PoisonError::into_inner);
    read_options::set_include_hidden_text(view == View::WithHidden);
    read_options::set_include_deleted_text(view == View::WithDeleted);
    read_options::set_lazy_pictures(true);
    office_oxide::core::xml::reset_truncated_subtrees();
    let file = || Cursor::new(bytes);
    // Its one call for all formats starts a thread, which a confined process cannot.
    let (text, is_whole) = match zip {
        None => match DocDocument::from_reader(file()) {
            Ok(it) => (it.plain_text(), it.text_complete()),
            Err(_) => PptDocument::from_reader(file())
                .map(|it| (it.plain_text(), it.text_complete()))
                .ok()?,
        },
        Some(zip) if zip.has_folder("ppt") => {
            let slides = PptxDocument::from_reader(file()).ok()?;
            (slides.plain_text(), slides.unreadable_parts.is_empty())
        }
        Some(_) => {
            let document = DocxDocument::from_reader(file()).ok()?;
            (document.plain_text(), document.unreadable_parts.is_empty())
        }
    };
    Some((text, is_whole && office_oxide::core::xml::truncated_subtrees() == 0))
}

/// Headers and footers lie among the styles.
fn open_document(zip: &Directory, bytes: &[u8]) -> Result<Text> {
    let mut texts = Vec::new();
    for member in ["content.xml", "styles.xml"].into_iter().filter_map(|name| zip.file(name)) {
        texts.push(markup::text_of(&xml_of(member, bytes)?));
    }
    Ok(Text { text: texts.join("\n").trim_end().into(), unseen: String::new(), is_whole: true })
}

fn xml_of(member: &Member, zip: &[u8]) -> Result<String> {
    let packed = zip.get(member.extent().start as usize..).ok_or(Error::Damaged)?;
    let xml = read_whole(member.open(packed).map_err(|_| Error::Damaged)?)?;
    // It is noise if the document has a password.
    let (xml, false) = decode(&xml) else { return Err(Error::Damaged) };
    Ok(xml.into())
}
