//! ID3 tags, as MP3, AAC, WAV and AIFF carry them.

use ::id3::{Content, Frame, Tag};

use super::{decode, xml};
use crate::{
    Kind::{self, *},
    Reason::{Damaged, TooLarge},
    input::{Input, Result},
    scan::Scan,
};

/// The library holds a whole tag in memory, at many times the size of a small frame.
const TAG_BYTES_MAX: u64 = 8 << 20;

/// Checks the version 2 tag at the front of `input`, and consumes it.
pub fn tag(input: &mut Input, scan: &mut Scan) -> Result {
    let [_, _, _, _, _, flags, size @ ..] = input.clone().array::<10>()?;
    let size = size.iter().fold(0, |size, byte| size << 7 | u64::from(byte & 0x7f));
    let footer = if flags & 0x10 == 0 { 0 } else { 10 };
    let whole = input.split(10 + size + footer)?;
    scan.part("ID3 tag", |scan| {
        if size > TAG_BYTES_MAX {
            return Err(TooLarge);
        }
        let mut reader = whole.reader();
        let read = Tag::read_from2(&mut reader);
        let tag = read.as_ref().map_or_else(|error| error.partial_tag.as_ref(), Some);
        tag.into_iter().flat_map(Tag::frames).for_each(|found| frame(found, scan));
        read.map(drop).map_err(|_| Damaged)
    });
    Ok(())
}

/// Checks the 128 bytes of a version 1 tag.
pub fn old_tag(tag: Input, scan: &mut Scan) -> Result {
    for (name, offset) in [("title", 3), ("artist", 33), ("album", 63), ("comment", 97)] {
        let bytes = tag.slice(offset, 30)?.bytes()?;
        let value = bytes.split(|&byte| byte == 0).next().unwrap_or_default();
        scan.field(name, &decode(value));
    }
    Ok(())
}

/// Recurses into chapters, whose depth the library limits.
fn frame(found: &Frame, scan: &mut Scan) {
    match found.content() {
        Content::Text(value) | Content::Link(value) => match kind_of(found.id()) {
            Some(kind) => scan.add(kind, value),
            None => scan.field(found.id(), value),
        },
        Content::ExtendedText(text) => scan.field(&text.description, &text.value),
        Content::ExtendedLink(link) => scan.field("link", &link.link),
        Content::Comment(comment) => {
            scan.field("comment", &format!("{} {}", comment.description, comment.text));
        }
        Content::Lyrics(lyrics) => scan.field("lyrics", &lyrics.text),
        Content::Popularimeter(rating) => scan.add(Account, &rating.user),
        Content::UniqueFileIdentifier(id) => scan.add(Id, &decode(&id.identifier)),
        Content::InvolvedPeopleList(people) => {
            people.items.iter().for_each(|person| scan.add(Person, &person.involvee));
        }
        Content::Chapter(chapter) => chapter.frames.iter().for_each(|inner| frame(inner, scan)),
        Content::TableOfContents(table) => table.frames.iter().for_each(|inner| frame(inner, scan)),
        Content::Picture(picture) => {
            scan.field("picture", &picture.description);
            attachment("cover picture", &picture.data, scan);
        }
        Content::EncapsulatedObject(object) => attachment(&object.filename, &object.data, scan),
        Content::Private(private) if private.owner_identifier == "XMP" => {
            scan.nested("XMP", |scan| scan.unpack(&private.private_data[..], xml::scan));
        }
        Content::Private(private) => {
            attachment(&private.owner_identifier, &private.private_data, scan);
        }
        Content::Unknown(unknown) => attachment(found.id(), &unknown.data, scan),
        _ => scan.unread(found.id(), crate::Reason::UnknownFormat),
    }
}

fn attachment(name: &str, bytes: &[u8], scan: &mut Scan) {
    scan.part(name, |scan| scan.unpack(bytes, crate::formats::any));
}

fn kind_of(id: &str) -> Option<Kind> {
    Some(match id {
        "TPE1" | "TPE2" | "TPE3" | "TPE4" | "TCOM" | "TEXT" | "TOPE" | "TOLY" | "TSOP" => Author,
        "TENC" => Editor,
        "TOWN" => Owner,
        "TCOP" => Copyright,
        "TPUB" => Organisation,
        "TSSE" => Software,
        "TDRC" | "TDEN" | "TDTG" => Time,
        _ => return None,
    })
}
