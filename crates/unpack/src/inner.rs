//! The names of attachments and of zips' members at any depth, found by content alone.

use std::{borrow::Cow, cell::Cell, io::Read, sync::LazyLock};

use mail_parser::decoders::charsets::map::charset_decoder;
use regex::bytes::Regex;

use crate::{
    FIRST_BYTES, ReadWith,
    attachments::Attachments,
    names::ZipHeader,
    parts::{for_each_mark_and_part, pattern},
    secrets::{BYTES_PER_BYTE, DEPTH_MAX},
};

/// Enough to know a tar by.
const START_BYTES: u64 = 262;
/// So many names may wait until it shows whether their zip is an office file.
const WAITING_MAX: usize = 4096;
/// Those in which a real name can be valid UTF-8 by chance.
const CODE_PAGES: [&str; 6] = ["gbk", "big5", "euc-kr", "euc-jp", "shift_jis", "ibm866"];

pub struct InnerName<'a> {
    pub name: &'a str,
    /// Whether its letters outside ASCII may be others in truth.
    pub is_guess: bool,
    pub place: Place,
}

/// Where the file of an [`InnerName`] lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Zipped,
    Attached,
    /// In a mail, but in a form that is not unpacked here.
    Encoded,
    /// The text has an attachment's header, but is no mail.
    Mentioned,
}

/// Gives each name at least once, from a stream of `size` bytes. Says whether it reached every part.
/// An office file is a zip too, but nobody means its parts.
pub fn for_each_inner_name(stream: &mut dyn Read, size: u64, take: &dyn Fn(InnerName)) -> bool {
    let bytes_left = Cell::new(size.saturating_mul(BYTES_PER_BYTE).saturating_add(FIRST_BYTES));
    let take = &|found: InnerName| {
        if !found.is_guess && !found.name.is_ascii() {
            other_readings(found.name).for_each(|it| take(InnerName { name: &it, ..found }));
        }
        take(found);
    };
    let walk = Walk { bytes_left, take };
    walk.in_parts(stream, 0, true) && walk.bytes_left.get() > 0
}

/// What the bytes of `name` spell in each code page in which they are valid too.
fn other_readings(name: &str) -> impl Iterator<Item = String> {
    let decoders = CODE_PAGES.into_iter().filter_map(|it| charset_decoder(it.as_bytes()));
    decoders.map(|decode| decode(name.as_bytes())).filter(|it| !it.contains('\u{fffd}'))
}

struct Walk<'a> {
    bytes_left: Cell<u64>,
    take: &'a dyn Fn(InnerName),
}

impl Walk<'_> {
    /// `may_be_tar` where [`for_each_name`](crate::for_each_name) lists one.
    fn in_parts(&self, stream: &mut dyn Read, depth: usize, may_be_tar: bool) -> bool {
        let (mut attachments, mut start) = (Attachments::new(self.take), Vec::new());
        let mut watched = ReadWith(|buffer: &mut [u8]| {
            let count = stream.take(self.bytes_left.get()).read(buffer)?;
            self.bytes_left.update(|it| it.saturating_sub(count as u64));
            attachments.push(&buffer[..count]);
            Ok(count)
        });
        // What came before any damage is still looked at.
        let _ = watched.by_ref().take(START_BYTES).read_to_end(&mut start);
        let mut has_all = match &start[..] {
            [b'7', b'z', 0xbc, 0xaf, ..] | [b'R', b'a', b'r', b'!', 0x1a, ..] => false,
            _ => may_be_tar || start.get(257..) != Some(b"ustar"),
        };
        let may_hold_tar = depth == 0 && start.starts_with(b"\x1f\x8b");
        let mut members = Members::default();
        let has_opened_all = for_each_mark_and_part(
            &mut start.chain(watched),
            depth,
            None,
            &mut |window| ZipHeader::at(window).into_iter().for_each(|it| members.add(&it, self)),
            &mut |_, part| {
                has_all &= depth < DEPTH_MAX && self.in_parts(part, depth + 1, may_hold_tar);
            },
        );
        attachments.finish();
        members.flush(self);
        has_all && has_opened_all && !members.has_unopened
    }

    fn take_member(&self, name: &[u8]) {
        let (name, is_guess) = letters(name);
        (self.take)(InnerName { name: &name, is_guess, place: Place::Zipped });
    }
}

/// The members of the zips that lie directly in one stream.
#[derive(Default)]
struct Members {
    /// Names that an office file's parts may have.
    waiting: Vec<Vec<u8>>,
    is_office: bool,
    has_unopened: bool,
}

impl Members {
    fn add(&mut self, header: &ZipHeader, walk: &Walk) {
        static OFFICE_PART: LazyLock<Regex> = LazyLock::new(|| {
            pattern(concat!(
                r"\.(?:xml|rels|rdf)\z|\A(?:mimetype\z|layout-cache\z|(?:word|xl|ppt|_rels|docProps",
                r"|customXml|META-INF|Configurations2|Thumbnails|Pictures|Fonts|Object[^/]*",
                r"|media|\[trash\])/)",
            ))
        });
        if !header.is_plausible() {
            return;
        }
        self.has_unopened |= !header.can_be_opened();
        self.is_office |= matches!(header.name, b"[Content_Types].xml" | b"mimetype");
        if !OFFICE_PART.is_match(header.name) {
            return walk.take_member(header.name);
        }
        self.waiting.push(header.name.into());
        if self.waiting.len() == WAITING_MAX {
            self.flush(walk);
        }
    }

    fn flush(&mut self, walk: &Walk) {
        self.waiting.drain(..).filter(|_| !self.is_office).for_each(|it| walk.take_member(&it));
    }
}

/// A name that is not UTF-8 is read as Latin-1, and said to be a guess.
pub fn letters(name: &[u8]) -> (Cow<'_, str>, bool) {
    match str::from_utf8(name) {
        Ok(name) => (name.into(), false),
        Err(_) => (name.iter().copied().map(char::from).collect(), true),
    }
}
