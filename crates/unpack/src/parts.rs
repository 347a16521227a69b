//! The marks by which a packed part is known, and how each kind is unpacked.

use std::{
    cell::Cell,
    io::{self, BufRead, Read},
    sync::LazyLock,
};

use deflate64::Deflate64Decoder;
use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use lzma_rust2::XzReader;
use oxiarc_bzip2::BzDecoder;
use regex::bytes::{Regex, RegexBuilder};
use ruzstd::decoding::{StreamingDecoder, errors::FrameDecoderError};

use crate::{
    ReadWith, base64,
    columns::{Columns, has_column},
    lzma,
    runs::find_long_word,
    seven_zip,
    unannounced::Unannounced,
    uuencoding, wide,
    window::Window,
};

/// What a decompressor may remember.
#[derive(Clone, Copy)]
pub struct Lookback {
    bytes: u32,
    /// For 7z, zip and `.lzma`, since 7-Zip's highest level uses more.
    pub lzma_bytes: u32,
}

/// Enough for any usual level, or for all but the highest deep down.
const OUTER_LOOKBACK: Lookback = Lookback { bytes: 128 << 20, lzma_bytes: 256 << 20 };
const INNER_LOOKBACK: Lookback = Lookback { bytes: 64 << 20, lzma_bytes: 64 << 20 };
const OUTER_DEPTH_MAX: usize = 2;
/// How a part fails that is no chance mark, but needs more lookback than that.
pub const TOO_LONG_A_LOOKBACK: io::ErrorKind = io::ErrorKind::OutOfMemory;
const TAR_MARK_OFFSET: u64 = 257;
/// The usual properties, a round length of lookback, and a size or none.
const LZMA_MARK: &str = concat!(
    r"\x5d\x00(?:[^\x00]\x00\x00|\x00[^\x00]\x00|\x00\x00[^\x00])",
    r"(?:\xff{8}|[\x00-\xff]{5}\x00{3})\x00[\x00-\x7f]",
);

/// Takes a part's name, if it has one, and its unpacked bytes.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &mut dyn Read);
/// Visits what starts at a mark. An error means that the mark may have been chance.
type Unpack = fn(&mut Window, Lookback, Visit) -> io::Result<()>;

/// No two marks start with one byte, which is given first. At a `~`, a line may be folded.
const KINDS: [(&[u8], &str, Unpack); 16] = [
    (b"P", r"PK\x03\x04", zip_member),
    (b"u", r"ustar[\x00 ]", tar_member),
    (b"\x1f", r"\x1f\x8b\x08[\x00-\x1f]", |from, _, visit| pass(MultiGzDecoder::new(from), visit)),
    (b"\xfd", r"\xfd7zXZ\x00", xz),
    (b"B", r"BZh[1-9]1AY&SY", bzip2),
    (b"\x28", r"\x28\xb5\x2f\xfd", zstandard),
    (b"\x04", r"\x04\x22\x4d\x18", lz4),
    (b"7", r"7z\xbc\xaf\x27\x1c", seven_zip::archive),
    (b"\x5d", LZMA_MARK, lzma::file),
    (b"s", r"stream\r?\n[\x08\x18\x28\x38\x48\x58\x68\x78]", pdf_stream),
    (b"Cc", r"(?i:content-transfer-encoding:[ \t]{0,8}base64)", attachment),
    (b";", r"(?i:;base64,)", data_address),
    (b"b", r"begin(?:-base64)? [0-7]{3,4} ", uuencoded),
    (b"E", r"E~N~C~O~D~I~N~G~=~(?:B~A~S~E~6~4|[Bb])~(?:;[^:]{0,100})?:", card_value),
    (b"r", r#"raw": ?"[A-Za-z0-9+/_-]{16}"#, raw_mail),
    (b"A", r"ACK\x00\x00\x00[\x02\x03]", git_pack),
];

pub(crate) static MARKS: LazyLock<Regex> =
    LazyLock::new(|| pattern(&KINDS.map(|kind| kind.1).join("|").replace('~', r"(?:\r?\n[ \t])?")));
/// The last is how a string of JSON writes one.
static EMPTY_LINE: LazyLock<Regex> = LazyLock::new(|| pattern(r"\n\r?\n|\r\r|\\n(?:\\r)?\\n"));

pub(crate) fn pattern(shape: &str) -> Regex {
    RegexBuilder::new(shape).unicode(false).build().expect("the tests compile every pattern")
}

/// Whether [`for_each_part`] would try to unpack anything in `bytes`.
pub fn may_have_parts(bytes: &[u8]) -> bool {
    has_mark(bytes)
        || find_long_word(bytes).is_some()
        || wide::byte_order(bytes).is_some()
        || has_column(bytes)
}

/// As [`may_have_parts`], but a word that only looks like base 64 does not count.
pub fn has_mark(bytes: &[u8]) -> bool {
    MARKS.is_match(bytes) || is_zlib(bytes)
}

/// That mark comes by chance everywhere, so it counts only at the start, as in an object of Git.
pub(crate) fn is_zlib(start: &[u8]) -> bool {
    matches!(start, [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..])
}

/// Reads `stream` to its end or its first error, and gives `visit` the name and the bytes of each
/// packed part. It does not look inside those. `depth` is how many parts `stream` lies in.
///
/// Whatever looks like base 64 is a part too, so some parts are noise, and some bytes come twice.
///
/// Says whether it had the memory for every part.
pub fn for_each_part(stream: &mut dyn Read, depth: usize, visit: Visit) -> bool {
    let mut unannounced = Unannounced::default();
    let mut columns = Columns::new(stream);
    let has_opened_all =
        for_each_mark_and_part(&mut columns, depth, Some(&mut unannounced), &mut |_| (), visit);
    unannounced.flush(visit);
    let joined = columns.finish();
    if !joined.is_empty() {
        visit(b"", &mut &joined[..]);
    }
    has_opened_all
}

/// As [`for_each_part`], and lets `peek` look at each mark first, even if nothing there unpacks.
/// Without `unannounced` it opens only what has a mark.
pub(crate) fn for_each_mark_and_part(
    stream: &mut dyn Read,
    depth: usize,
    mut unannounced: Option<&mut Unannounced>,
    peek: &mut dyn FnMut(&mut Window),
    visit: Visit,
) -> bool {
    let lookback = if depth <= OUTER_DEPTH_MAX { OUTER_LOOKBACK } else { INNER_LOOKBACK };
    let (mut window, mut has_opened_all) = (Window::new(stream), true);
    if is_zlib(window.peek(2)) && pass(ZlibDecoder::new(&mut window), visit).is_err() {
        window.go_to(0);
    }
    if unannounced.is_some() {
        wide::open(&mut window, visit);
    }
    while let Some(stop) = window.next_stop(&MARKS) {
        if let Some(unannounced) = &mut unannounced {
            unannounced.open_before(&mut window, stop.position, visit);
        }
        window.go_to(stop.position);
        // A long run of base 64 takes the window too far to come back.
        if stop.mark_bytes.is_none() || window.position() != stop.position {
            continue;
        }
        peek(&mut window);
        let (mark, first) = (window.position(), window.peek(1)[0]);
        let kind = KINDS.iter().find(|kind| kind.0.contains(&first)).expect("it has matched");
        let outcome = (kind.2)(&mut window, lookback, visit).map_err(|error| error.kind());
        has_opened_all &= outcome != Err(TOO_LONG_A_LOOKBACK);
        if outcome.is_err() || window.position() <= mark {
            // The next part may start in what the decompressor has taken.
            window.go_to(mark + 1);
        }
    }
    has_opened_all
}

/// Visits a part that has no name.
pub fn pass(part: impl Read, visit: Visit) -> io::Result<()> {
    pass_named(b"", part, visit)
}

/// Fails unless `visit` has read `part` to its proper end.
fn pass_named(name: &[u8], part: impl Read, visit: Visit) -> io::Result<()> {
    let mut part = Fused { part, end: None };
    visit(name, &mut part);
    Ok(part.end.unwrap_or(Err(io::ErrorKind::InvalidData))?)
}

/// For a decompressor that may read past its end.
fn pass_and_step_back(part: impl Read, visit: Visit) -> io::Result<()> {
    pass(part, visit).and(Err(io::ErrorKind::Other.into()))
}

fn zip_member(from: &mut Window, lookback: Lookback, visit: Visit) -> io::Result<()> {
    let mut header = [0; 30];
    from.read_exact(&mut header)?;
    let short = |at: usize| u16::from_le_bytes([header[at], header[at + 1]]);
    let size = u32::from(short(18)) | u32::from(short(20)) << 16;
    let mut names = vec![0; usize::from(short(26)) + usize::from(short(28))];
    from.read_exact(&mut names)?;
    let (name, is_encrypted) = (&names[..short(26).into()], short(6) & 1 != 0);
    match short(8) {
        _ if is_encrypted => Err(io::ErrorKind::Unsupported.into()),
        // A size that is given after the member is 0 here, and one that is too large all ones.
        0 if size != u32::MAX => pass_named(name, from.take(size.into()), visit),
        8 => pass_named(name, DeflateDecoder::new(from), visit),
        9 => pass_and_step_back(Deflate64Decoder::with_buffer(from), visit),
        14 => {
            let mut settings = [0; 9];
            from.read_exact(&mut settings)?;
            let [_, _, _, _, settings @ ..] = settings;
            let has_end_mark = short(6) & 2 != 0;
            let size = u64::from(short(22)) | u64::from(short(24)) << 16;
            let size = if has_end_mark { lzma::UNKNOWN_SIZE } else { size };
            lzma::stream(from, settings, size, lookback, visit)
        }
        // The other methods have marks of their own.
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

fn tar_member(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    let start = from.position().checked_sub(TAR_MARK_OFFSET).ok_or(io::ErrorKind::InvalidData)?;
    from.go_to(start);
    let mut archive = tar::Archive::new(from);
    // Raw entries keep the library from loading a long name, of any size, into memory.
    let member = archive.entries()?.raw(true).next().ok_or(io::ErrorKind::InvalidData)??;
    let name = member.header().path_bytes().into_owned();
    pass_named(&name, member, visit)
}

fn xz(from: &mut Window, lookback: Lookback, visit: Visit) -> io::Result<()> {
    pass_and_step_back(XzReader::new_mem_limit(from, true, (lookback.bytes >> 10) + 1024), visit)
}

fn bzip2(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    /// What the decoder is given at a time, and more than it holds besides.
    const STEP_BYTES: usize = 32;
    let (position, mut decoded_to) = (Cell::new(from.position()), from.position());
    let steps = ReadWith(|buffer: &mut [u8]| {
        let count = (&mut *from).take(STEP_BYTES as u64).read(buffer);
        position.set(from.position());
        count
    });
    let mut decoder = BzDecoder::new(steps).map_err(io::Error::other)?;
    let next_block = || {
        let block = decoder.read_block().map_err(io::Error::other)?;
        decoded_to = if block.is_some() { position.get() } else { decoded_to };
        Ok(block)
    };
    let _ = pass(Pieces::new(next_block), visit);
    // It decodes streams that follow each other, so going back further would decode them again.
    from.go_to(decoded_to.saturating_sub(2 * STEP_BYTES as u64));
    Ok(())
}

fn zstandard(from: &mut Window, lookback: Lookback, visit: Visit) -> io::Result<()> {
    const LOOKBACK_BYTES_MAX: u64 = 1 << 31;
    // Four bytes come by chance in a large file, so the rest must look like the tool's work too.
    let has_usual_flags = from.peek(5).get(4).is_some_and(|flags| flags & 0x1b == 0);
    match StreamingDecoder::new_with_max_window_size(&mut *from, lookback.bytes.into()) {
        Ok(frame) => return pass(frame, visit),
        Err(FrameDecoderError::WindowSizeTooBig { requested: ..=LOOKBACK_BYTES_MAX, .. }) => {}
        Err(error) => return Err(io::Error::other(error)),
    }
    // A block has a known type and at most 128 KiB.
    let has_block = matches!(from.peek(3), [kind, _, ..=0x10, ..] if kind & 6 != 6);
    Err(if has_usual_flags && has_block { TOO_LONG_A_LOOKBACK } else { io::ErrorKind::Other }
        .into())
}

fn lz4(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    pass(lz4_flex::frame::FrameDecoder::new(from), visit)
}

fn pdf_stream(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    from.skip_until(b'\n')?;
    pass(ZlibDecoder::new(from), visit)
}

fn attachment(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    const HEADER_BYTES_MAX: usize = 8 << 10;
    let ahead = from.peek(HEADER_BYTES_MAX);
    let end = EMPTY_LINE.find(&ahead[..ahead.len().min(HEADER_BYTES_MAX)]).map(|it| it.end());
    from.consume(end.ok_or(io::ErrorKind::InvalidData)?);
    // Behind quotes, that empty line lies after the attachment.
    pass_and_step_back(Pieces::new(|| base64::next_piece(from)), visit)
}

fn data_address(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    from.skip_until(b',')?;
    pass_and_step_back(Pieces::new(|| base64::next_piece(from)), visit)
}

fn uuencoded(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    let is_base64 = from.peek(6).starts_with(b"begin-");
    let mut open = |from: &mut Window, is_json| {
        let lines = uuencoding::Lines::begin(from, is_json);
        let next = || if is_base64 { base64::next_piece(from) } else { lines.next_piece(from) };
        pass_and_step_back(Pieces::new(next), visit)
    };
    // That is a line's end in JSON, or else a part of the file's path.
    if memchr::memmem::find(uuencoding::line_at(from), br"\n").is_some() {
        let (mark, outcome) = (from.position(), open(from, true));
        from.go_to(mark);
        if from.position() != mark {
            return outcome;
        }
    }
    open(from, false)
}

/// A whole mail in a string of JSON, as Gmail gives it to programs.
fn raw_mail(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    from.skip_until(b':')?;
    from.skip_until(b'"')?;
    pass_and_step_back(Pieces::new(|| base64::next_url_piece(from)), visit)
}

/// A file in a calendar's entry or a contact's card.
fn card_value(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    from.skip_until(b':')?;
    pass_and_step_back(Pieces::new(|| base64::next_piece(from)), visit)
}

/// A difference from another object is searched as it is stored.
fn git_pack(from: &mut Window, _: Lookback, visit: Visit) -> io::Result<()> {
    const BY_OFFSET: u8 = 6;
    const BY_NAME: u8 = 7;
    // Skips a number of any length, and gives its first byte.
    let number = |from: &mut Window| {
        let mut bytes = from.bytes();
        let first = bytes.next().ok_or(io::ErrorKind::UnexpectedEof)??;
        if first >= 0x80 {
            bytes.find(|it| !matches!(it, Ok(0x80..)));
        }
        io::Result::Ok(first)
    };
    let mut header = [0; 11];
    from.read_exact(&mut header)?;
    let [.., a, b, c, d] = header;
    (0..u32::from_be_bytes([a, b, c, d])).try_for_each(|_| {
        match number(from)? >> 4 & 7 {
            BY_OFFSET => drop(number(from)?),
            BY_NAME => from.read_exact(&mut [0; 20])?,
            _ => {}
        }
        pass(ZlibDecoder::new(&mut *from), visit)
    })
}

/// Asks a decompressor nothing after its end or its first error.
struct Fused<R> {
    part: R,
    end: Option<Result<(), io::ErrorKind>>,
}

impl<R: Read> Read for Fused<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.end.is_some() || buffer.is_empty() {
            return Ok(0);
        }
        let read = self.part.read(buffer);
        self.end = match &read {
            Ok(count) => (*count == 0).then_some(Ok(())),
            Err(error) => Some(Err(error.kind())),
        };
        read
    }
}

/// Joins the pieces that a function gives.
pub(crate) struct Pieces<F> {
    next: F,
    piece: io::Cursor<Vec<u8>>,
}

impl<F: FnMut() -> io::Result<Option<Vec<u8>>>> Pieces<F> {
    pub fn new(next: F) -> Self {
        Self { next, piece: io::Cursor::default() }
    }
}

impl<F: FnMut() -> io::Result<Option<Vec<u8>>>> Read for Pieces<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.fill_buf()?.is_empty() {
            let Some(piece) = (self.next)()? else { return Ok(0) };
            self.piece = io::Cursor::new(piece);
        }
        self.piece.read(buffer)
    }
}
