//! All the text of a file, and of the files inside it, for searching.

use std::{
    cell::RefCell,
    io::{self, BufReader, Cursor, Read, Seek, SeekFrom},
};

use serde::{Deserialize, Serialize};
use shelf_zip::{Directory, ReaderAt, is_zip_name};

use crate::{
    Coverage, Error, Kind, Result,
    charset::decode_stream,
    escapes::{Codes, Unescaper},
    kind::START_BYTES,
    mail::{Mail, messages},
    markup::Stripper,
    office,
    pages::Pages,
    read_whole,
    rereading::Rereader,
    sheets,
    wrapping::Unwrapper,
};

/// How many mails and zips may lie inside each other.
const DEPTH_MAX: usize = 12;
/// What may be unpacked from a file at first, and for each of its bytes. It stops a bomb.
const UNPACKED_BYTES_FIRST: u64 = 64 << 20;
const UNPACKED_BYTES_PER_BYTE: u64 = 200;
/// What a file inside another counts for, beside its bytes.
pub const FILE_COST: u64 = 1024;
const TEXT_CHUNK_BYTES: usize = 256 << 10;

/// What is told of a file. Its own text comes first, and then each file that lies inside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extracted {
    /// More of the current file's text. A word may go on in the next piece.
    Text(String),
    /// Some or all of the current file could not be read.
    Missing,
    /// What follows is of the attachment or member with this path in the outermost file.
    Inner(String),
    /// The current file is left unread only because no confined worker could be had.
    NoWorker,
}

/// How many bytes may be unpacked from a file of `size` bytes, and how much text it may give.
pub fn allowance(size: u64) -> u64 {
    size.saturating_mul(UNPACKED_BYTES_PER_BYTE).saturating_add(UNPACKED_BYTES_FIRST)
}

/// A walk through one file.
pub struct Extraction<'a> {
    /// Whether to go on to the files inside it.
    pub with_inner: bool,
    /// Whether to leave out the kinds whose parsers need confining.
    pub is_cautious: bool,
    pub bytes_left: u64,
    pub tell: &'a mut dyn FnMut(Extracted),
}

/// Where a file lies.
#[derive(Clone, Copy, Default)]
struct Place<'a> {
    path: &'a str,
    depth: usize,
    zips: usize,
}

impl Extraction<'_> {
    pub fn run(self, name: &str, mut file: impl Read + Seek) {
        let (mut rereader, out) = (Rereader::default(), self.tell);
        let tell = &mut |told| match told {
            Extracted::Text(text) => rereader.push(&text, &mut |it| tell_text(it, out)),
            Extracted::Missing | Extracted::NoWorker => out(told),
            Extracted::Inner(_) => {
                rereader.finish(&mut |it| tell_text(it, out));
                out(told);
            }
        };
        let mut walk = Extraction { tell, ..self };
        let read = match is_zip_name(name) {
            true => walk.zip(Place::default(), &mut file),
            false => walk.file(name, Place::default(), &mut file),
        };
        walk.note(read.unwrap_or(Coverage::Partial));
        rereader.finish(&mut |it| tell_text(it, out));
    }

    fn file(&mut self, name: &str, place: Place, file: &mut dyn Read) -> Result<Coverage> {
        if is_zip_name(name) {
            return self.zip(place, &mut Cursor::new(read_whole(file)?));
        }
        if let Some(name) = name.strip_suffix(".gz").filter(|it| !it.ends_with(".gz")) {
            let mut unpacked = flate2::read::MultiGzDecoder::new(file).take(self.bytes_left);
            let allowed = unpacked.limit();
            // No path leads into it, so only its own text can be found.
            let with_inner = std::mem::replace(&mut self.with_inner, false);
            let read = self.file(name, place, &mut unpacked);
            self.with_inner = with_inner;
            self.spend(allowed - unpacked.limit())?;
            return Ok(read? & Coverage::whole_if(unpacked.limit() > 0));
        }
        let mut start = Vec::with_capacity(START_BYTES);
        if file.take(START_BYTES as u64).read_to_end(&mut start)? == 0 {
            return Ok(Coverage::Whole);
        }
        let file = start.chain(file);
        Ok(match Kind::of_file(name, &start)? {
            kind @ (Kind::Text | Kind::Csv) => {
                let mut unescaper = Unescaper::of(name, &crate::decode(&start).0);
                let mut unwrapper = Unwrapper::default();
                // A table's rows do not run on.
                let mut tell = |text: String| {
                    self.text(&if kind == Kind::Csv { text } else { unwrapper.push(&text) });
                };
                let mut codes = Codes::default();
                let is_garbled = decode_stream(&start, file, |text| {
                    codes.push(text);
                    tell(unescaper.push(text));
                })?;
                tell(unescaper.finish());
                Coverage::whole_if(!is_garbled) & codes.coverage()
            }
            Kind::Html => {
                let (mut stripper, mut codes) = (Stripper::new(false), Codes::default());
                let is_garbled = decode_stream(&start, file, |text| {
                    codes.push(text);
                    self.text(&stripper.push(text));
                })?;
                self.text(&stripper.finish());
                Coverage::whole_if(!is_garbled) & codes.coverage()
            }
            _ if self.is_cautious => {
                (self.tell)(Extracted::NoWorker);
                return Err(Error::NoWorker);
            }
            Kind::Mail => self.mail(place, &read_whole(file)?)?,
            Kind::Mailbox => {
                messages(BufReader::with_capacity(64 << 10, file)).try_for_each(|it| {
                    it.and_then(|(name, bytes)| self.attachment(place, &name, &bytes))
                })?;
                Coverage::Whole
            }
            Kind::Word => {
                let (draft, coverage) = office::read(&read_whole(file)?, 0)?;
                self.text(&draft.searched());
                coverage
            }
            Kind::Sheets => sheets::search(&read_whole(file)?, 0, &mut |it| self.text(it))?,
            Kind::Pdf => {
                let mut pages = Pages::default();
                let read =
                    shelf_pdf::read_whole(read_whole(file)?, |it| self.text(&pages.text(it)));
                self.text(&pages.finish().concat());
                Coverage::whole_if(read.map_err(|_| Error::Damaged)?)
            }
        })
    }

    fn mail(&mut self, place: Place, bytes: &[u8]) -> Result<Coverage> {
        let mail = Mail::parse(bytes)?;
        self.text(&mail.text());
        // Its own verdict is told before the files inside it.
        self.note(mail.coverage);
        for attached in &mail.attachments {
            let name = &attached.name.listed;
            self.inner(place, name, attached.size() as u64, |walk, place| {
                let read = walk.file(name, place, &mut &*attached.readable())?;
                Ok(read & Coverage::whole_if(attached.exact().is_ok()))
            })?;
        }
        Ok(Coverage::Whole)
    }

    fn zip(&mut self, place: Place, file: &mut dyn ReadSeek) -> Result<Coverage> {
        if place.zips == shelf_zip::DEPTH_MAX {
            return Err(Error::TooMuch);
        }
        let place = Place { zips: place.zips + 1, ..place };
        let size = file.seek(SeekFrom::End(0))?;
        let directory =
            Directory::read(&Seeking(RefCell::new(file)), size).map_err(|_| Error::Damaged)?;
        for member in directory.files() {
            self.inner(place, member.path(), member.size(), |walk, place| {
                let extent = member.extent();
                file.seek(SeekFrom::Start(extent.start))?;
                let room = (extent.end - extent.start).clamp(1, 256 << 10) as usize;
                let opened = member.open(BufReader::with_capacity(room, &mut *file));
                walk.file(member.path(), place, &mut opened.map_err(|_| Error::Damaged)?)
            })?;
        }
        Ok(Coverage::Whole)
    }

    fn attachment(&mut self, place: Place, name: &str, mut bytes: &[u8]) -> Result {
        let size = bytes.len() as u64;
        self.inner(place, name, size, |walk, place| walk.file(name, place, &mut bytes))
    }

    /// Tells of the file `name` inside the one at `outer`. It fails if no more can be listed.
    fn inner(
        &mut self,
        outer: Place,
        name: &str,
        size: u64,
        read: impl FnOnce(&mut Self, Place) -> Result<Coverage>,
    ) -> Result {
        let path = &if outer.depth == 0 { name.into() } else { format!("{}/{name}", outer.path) };
        if !self.with_inner {
            return Err(Error::TooMuch);
        }
        self.spend(FILE_COST)?;
        (self.tell)(Extracted::Inner(path.clone()));
        let place = Place { path, depth: outer.depth + 1, ..outer };
        let is_allowed = place.depth <= DEPTH_MAX && self.spend(size).is_ok();
        let coverage = if is_allowed { read(self, place).ok() } else { None };
        self.note(coverage.unwrap_or(Coverage::Partial));
        Ok(())
    }

    fn spend(&mut self, bytes: u64) -> Result {
        self.bytes_left = self.bytes_left.checked_sub(bytes).ok_or(Error::TooMuch)?;
        Ok(())
    }

    fn text(&mut self, text: &str) {
        tell_text(text, self.tell);
    }

    fn note(&mut self, coverage: Coverage) {
        if coverage.is_partial() {
            (self.tell)(Extracted::Missing);
        }
    }
}

fn tell_text(mut text: &str, tell: &mut dyn FnMut(Extracted)) {
    while !text.is_empty() {
        let (piece, rest) = text.split_at(text.floor_char_boundary(TEXT_CHUNK_BYTES));
        tell(Extracted::Text(piece.into()));
        text = rest;
    }
}

trait ReadSeek: Read + Seek {}

impl<T: Read + Seek> ReadSeek for T {}

struct Seeking<'a>(RefCell<&'a mut dyn ReadSeek>);

impl ReaderAt for Seeking<'_> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut file = self.0.borrow_mut();
        file.seek(SeekFrom::Start(offset))?;
        file.read(buffer)
    }
}
