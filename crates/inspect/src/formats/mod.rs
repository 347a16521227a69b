//! The formats. To add one, write a file here with a `scan` function, and give it a line in
//! [`FORMATS`].
//!
//! `scan` must account for every part of its input. It reports details with [`Scan::add`] and
//! [`Scan::field`], passes files within to [`Scan::file`], and passes what it does not understand
//! to [`Scan::unknown`]. It may pass over only content and structure that it knows by name.
//! Returning an error lists the rest of the input as unread.

mod archive;
mod audio;
mod gif;
pub mod jpeg;
pub mod mail;
mod metafile;
pub mod mp4;
mod ole;
pub mod pdf;
pub mod png;
mod psd;
pub mod riff;
mod rtf;

mod zip;

use crate::{
    input::{Input, Result},
    metadata::{exif, xml},
    scan::Scan,
    sweep::contains,
};

/// How much of a file's start decides its format.
pub const START_BYTES: u64 = 1024;

/// A format that the check knows.
pub struct Format {
    /// The name that users see.
    pub name: &'static str,
    /// Whether a file that starts with these bytes has this format.
    matches: fn(&[u8]) -> bool,
    /// Checks a whole file.
    pub scan: fn(Input, &mut Scan) -> Result,
}

const fn format(
    name: &'static str,
    matches: fn(&[u8]) -> bool,
    scan: fn(Input, &mut Scan) -> Result,
) -> Format {
    Format { name, matches, scan }
}

/// The first match wins, so the loosest tests come last.
static FORMATS: &[Format] = &[
    format("tar", archive::is_tar, archive::tar),
    format("JPEG", |start| start.starts_with(b"\xff\xd8\xff"), jpeg::scan),
    format("PNG", |start| start.starts_with(png::MAGIC), png::scan),
    format("GIF", |start| start.starts_with(b"GIF8"), gif::scan),
    format("TIFF", exif::is_tiff, exif::scan),
    format("Photoshop", |start| start.starts_with(b"8BPS\0\x01"), psd::scan),
    format("WebP", |start| riff::is_form(start, b"WEBP"), riff::scan),
    format("WAV", |start| riff::is_form(start, b"WAVE"), riff::scan),
    format("AVI", |start| riff::is_form(start, b"AVI "), riff::scan),
    format("AIFF", |start| riff::is_form(start, b"AIF"), riff::scan),
    format("HEIF", mp4::is_heif, mp4::scan),
    format("MP4", mp4::is_mp4, mp4::scan),
    format("FLAC", |start| start.starts_with(b"fLaC"), audio::flac),
    format("Ogg", |start| start.starts_with(b"OggS"), audio::ogg),
    format("zip", |start| start.starts_with(b"PK\x03\x04"), zip::scan),
    format("gzip", |start| start.starts_with(b"\x1f\x8b\x08"), archive::gzip),
    format("xz", |start| start.starts_with(b"\xfd7zXZ\0"), archive::xz),
    format("OLE", |start| start.starts_with(ole::MAGIC), ole::scan),
    format("RTF", |start| start.starts_with(b"{\\rtf"), rtf::scan),
    format("Windows metafile", metafile::is_metafile, metafile::scan),
    format("MP3", audio::is_mp3, audio::mp3),
    format("mailbox", mail::is_mailbox, mail::mailbox),
    format("mail", mail::is_message, mail::message),
    format("SVG", |start| xml::is_xml(start) && contains(start, b"<svg"), xml::scan),
    format("XMP", |start| xml::is_xml(start) && contains(start, b"adobe:ns:meta"), xml::scan),
    format("PDF", |start| contains(start, b"%PDF-"), pdf::scan),
];

/// The format of `input`, going by its first bytes.
pub fn identify(input: Input) -> Result<Option<&'static Format>> {
    Ok(of_start(&input.up_to(START_BYTES).bytes()?))
}

/// The same for a file that starts with `bytes`. It parses nothing.
pub fn of_start(bytes: &[u8]) -> Option<&'static Format> {
    let start = &bytes[..bytes.len().min(START_BYTES as usize)];
    FORMATS.iter().find(|format| (format.matches)(start))
}

/// Checks a file of any format, for passing to [`Scan::unpack`].
pub fn any(input: Input, scan: &mut Scan) -> Result {
    scan.file("", input);
    Ok(())
}

/// As [`any`], for a part of a document, where XML is in a vocabulary that the check knows.
fn document_part(input: Input, scan: &mut Scan) -> Result {
    if xml::is_xml(&input.up_to(START_BYTES).bytes()?) {
        scan.nested("", |scan| xml::scan(input, scan));
        return Ok(());
    }
    any(input, scan)
}

/// The name of a chunk or box, for the list of unread parts.
pub fn chunk_name(id: &[u8]) -> String {
    format!("\"{}\" block", crate::metadata::decode(id))
}

/// Our own copy of a format's name.
pub fn known_name(name: &str) -> Option<&'static str> {
    FORMATS.iter().map(|format| format.name).find(|known| *known == name)
}
