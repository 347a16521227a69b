//! The names in a zip or a tar, by their members' own headers. So a damaged archive gives them too.

use std::{
    borrow::Cow,
    io::{self, BufRead, Read},
    sync::LazyLock,
};

use flate2::bufread::MultiGzDecoder;
use regex::bytes::Regex;

use crate::{parts::pattern, window::Window};

const ZIP_HEADER_BYTES: usize = 30;
const NAME_BYTES_MAX: u64 = 64 << 10;

/// Whether a file of this name would hold other files.
pub fn is_archive_name(name: &str) -> bool {
    static ENDING: LazyLock<Regex> = LazyLock::new(|| {
        pattern(concat!(
            r"(?i)(?:\bwinmail\.dat|\.(?:zipx?|7z|rar|t(?:ar|gz|bz2?|xz|lz|zst)|(?:mbox|eml)\.(?:gz|bz2|xz|zst)",
            r"|kmz|jar|cab|cpio|iso|dmg|wim|lzh|arj|emlx|msg|pst|ost|olm|tnef|hqx))",
            r"(?: \([0-9]+\)|\.(?:[0-9]+|bak|old|part|gz|bz2?|xz|zstd?|lz(?:4|ma|o)?|z))*$",
        ))
    });
    ENDING.is_match(name.as_bytes())
}

/// Gives the names in the file `name`, and says whether it can hide no others. It unpacks nothing
/// but a gzip around a tar.
pub fn for_each_name(name: &str, stream: &mut dyn Read, take: &mut dyn FnMut(&str)) -> bool {
    let (mut window, mut has_all) = (Window::new(stream), None);
    let take = &mut |name: &[u8]| {
        let name = String::from_utf8_lossy(name);
        *has_all.get_or_insert(true) &= !is_archive_name(&name) && matches!(name, Cow::Borrowed(_));
        take(&name);
    };
    let (is_packed, has_ended) = match window.peek(5) {
        [b'7', b'z', 0xbc, 0xaf, ..] | [b'R', b'a', b'r', b'!', 0x1a, ..] => return false,
        // A program may end with a zip, which it unpacks.
        [b'P', b'K', 3, 4, ..] | [b'M', b'Z', ..] => {
            in_zip(&mut window, take);
            (false, true)
        }
        [0x1f, 0x8b, ..] => (true, in_tar(MultiGzDecoder::new(window), take).is_ok()),
        _ => (false, in_tar(window, take).is_ok()),
    };
    has_all.map_or(!is_packed && !is_archive_name(name), |it| it && has_ended)
}

/// What stands before a zip's member.
pub(crate) struct ZipHeader<'a> {
    fields: &'a [u8; ZIP_HEADER_BYTES],
    pub name: &'a [u8],
}

impl<'a> ZipHeader<'a> {
    pub fn at(window: &'a mut Window) -> Option<Self> {
        let &[b'P', b'K', 3, 4, .., low, high, _, _] =
            window.peek(ZIP_HEADER_BYTES).first_chunk::<ZIP_HEADER_BYTES>()?
        else {
            return None;
        };
        let name_bytes = usize::from(u16::from_le_bytes([low, high]));
        let (fields, rest) = window.peek(ZIP_HEADER_BYTES + name_bytes).split_first_chunk()?;
        Some(Self { fields, name: rest.get(..name_bytes)? })
    }

    /// The mark also comes by chance, and in programs that read zips.
    pub fn is_plausible(&self) -> bool {
        matches!(self.fields, [_, _, _, _, ..=63, ..=20, _, _, ..=20 | 93..=99, 0, ..])
            && (1..=4096).contains(&self.name.len())
            && !self.name.contains(&0)
    }

    /// Whether it is not locked, and [`for_each_part`](crate::for_each_part) knows its method.
    pub fn can_be_opened(&self) -> bool {
        self.fields[6] & 1 == 0 && matches!(self.fields[8], 0 | 8 | 9 | 12 | 14 | 20 | 93 | 95)
    }
}

fn in_zip(window: &mut Window, take: &mut dyn FnMut(&[u8])) {
    static MARK: LazyLock<Regex> = LazyLock::new(|| pattern(r"PK\x03\x04"));
    while let Some(mark_bytes) = window.find(&MARK) {
        ZipHeader::at(window).into_iter().for_each(|it| take(it.name));
        window.consume(mark_bytes);
    }
}

fn in_tar(stream: impl Read, take: &mut dyn FnMut(&[u8])) -> io::Result<()> {
    let mut archive = tar::Archive::new(stream);
    archive.set_ignore_zeros(true);
    // Raw entries keep the library from loading a long name, of any size, into memory.
    for member in archive.entries()?.raw(true) {
        let member = member?;
        let (kind, mut text) = (member.header().entry_type(), Vec::new());
        if !kind.is_gnu_longname() && !kind.is_pax_local_extensions() {
            take(&member.header().path_bytes());
            continue;
        }
        member.take(NAME_BYTES_MAX).read_to_end(&mut text)?;
        if kind.is_gnu_longname() {
            take(text.strip_suffix(&[0]).unwrap_or(&text));
        } else {
            let paths =
                tar::PaxExtensions::new(&text).flatten().filter(|it| it.key_bytes() == b"path");
            paths.for_each(|it| take(it.value_bytes()));
        }
    }
    Ok(())
}
