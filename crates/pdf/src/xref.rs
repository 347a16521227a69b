//! The file's index of objects, read only as far as each look-up needs (ISO 32000-1, 7.5).

use std::{collections::BTreeSet, ops::Range};

use hayro::hayro_syntax::{
    object::{Array, Dict, Stream},
    reader::{Reader, ReaderContext, ReaderExt},
};

use crate::{
    objects::{integer, keyword, next, stored_at},
    sparse::{Sparse, Stop},
};

/// `startxref` lies this near the end.
const TAIL_BYTES: u64 = 1024;
const TABLE_ENTRY_BYTES: u64 = 20;
/// Enough for `xref`, `trailer`, or a subsection's two numbers and the white space around them.
const LINE_BYTES: u64 = 40;

/// Where an object is.
#[derive(Clone, Copy)]
pub enum Place {
    /// At this offset of the file.
    Offset(u64),
    /// Inside an object stream.
    Packed { stream: u32, index: u32 },
}

/// The sections read so far, newest first.
#[derive(Default)]
pub struct Xref {
    sections: Vec<Section>,
    /// Sections that are known of and not read yet. The last is the newest.
    unread: Vec<u64>,
    seen: BTreeSet<u64>,
}

struct Section {
    trailer: Vec<u8>,
    /// Each range of object numbers, with the offset of its first entry.
    subsections: Vec<(Range<u64>, u64)>,
    /// A stream's entries and the widths of their fields. A table's entries stay in the file.
    decoded: Option<(Vec<u8>, [usize; 3])>,
}

impl Xref {
    /// The newest trailer.
    pub fn trailer(&mut self, file: &Sparse) -> Result<&[u8], Stop> {
        if self.sections.is_empty() {
            let tail = file.at(file.size().saturating_sub(TAIL_BYTES), TAIL_BYTES)?;
            let found = memchr::memmem::rfind(tail, b"startxref").ok_or(Stop::Damaged)?;
            let offset = next::<usize>(&mut Reader::new_with(tail, found + "startxref".len()));
            self.unread = vec![offset.ok_or(Stop::Damaged)? as u64];
            self.read_section(file)?;
        }
        Ok(&self.sections[0].trailer)
    }

    /// `None` if the object is deleted or never was.
    pub fn find(&mut self, file: &Sparse, number: u32) -> Result<Option<Place>, Stop> {
        let mut index = 0;
        while index < self.sections.len() || self.read_section(file)? {
            let section = &self.sections[index];
            match section.find(file, number.into())? {
                // A hybrid file's table calls an object free to hide it from old readers.
                Some(None) if section.dict().contains_key("XRefStm") => {}
                Some(place) => return Ok(place),
                None => {}
            }
            index += 1;
        }
        Ok(None)
    }

    /// False if all have been read.
    fn read_section(&mut self, file: &Sparse) -> Result<bool, Stop> {
        let Some(&offset) = self.unread.last() else { return Ok(false) };
        let mut start = Reader::new(file.at(offset, LINE_BYTES)?);
        let section = if keyword(&mut start, "xref") {
            Section::of_table(file, offset + start.offset() as u64)?
        } else {
            Section::of_stream(stored_at(file, offset, |_| Ok(None))?.body).ok_or(Stop::Damaged)?
        };
        self.seen.extend(self.unread.pop());
        let older = ["Prev", "XRefStm"].map(|key| integer(&section.dict(), key));
        self.unread.extend(older.into_iter().flatten().filter(|it| !self.seen.contains(it)));
        self.sections.push(section);
        Ok(true)
    }
}

impl Section {
    /// Steps over the entries, which have a fixed length, so that they need not be fetched.
    fn of_table(file: &Sparse, mut offset: u64) -> Result<Self, Stop> {
        let mut subsections = Vec::new();
        loop {
            let mut line = Reader::new(file.at(offset, LINE_BYTES)?);
            if keyword(&mut line, "trailer") {
                let dict = |bytes| next::<Dict<'_>>(&mut Reader::new(bytes));
                let trailer = file.parse(offset + line.offset() as u64, &["startxref"], dict)?;
                return Ok(Self { trailer: trailer.data().into(), subsections, decoded: None });
            }
            let (first, count) =
                next::<u32>(&mut line).zip(next::<u32>(&mut line)).ok_or(Stop::Damaged)?;
            line.skip_white_spaces();
            offset += line.offset() as u64;
            subsections.push((first.into()..u64::from(first) + u64::from(count), offset));
            offset += u64::from(count) * TABLE_ENTRY_BYTES;
        }
    }

    fn of_stream(body: &[u8]) -> Option<Self> {
        let stream: Stream<'_> = Reader::new(body).read_indirect(&ReaderContext::dummy())?;
        let dict = stream.dict();
        let widths = dict.get::<[u8; 3]>("W")?.map(usize::from);
        let index = match dict.get::<Array<'_>>("Index") {
            Some(index) => index.iter::<u32>().collect(),
            None => vec![0, dict.get("Size")?],
        };
        let (mut subsections, mut offset) = (Vec::new(), 0);
        for pair in index.as_chunks().0 {
            let [first, count] = pair.map(u64::from);
            subsections.push((first..first + count, offset));
            offset += count * widths.iter().sum::<usize>() as u64;
        }
        let decoded = Some((stream.decoded().ok()?.into_owned(), widths));
        Some(Self { trailer: dict.data().into(), subsections, decoded })
    }

    fn dict(&self) -> Dict<'_> {
        next(&mut Reader::new(&self.trailer)).unwrap_or_default()
    }

    /// `None` if the object is not listed, and `Some(None)` if it is listed as free.
    fn find(&self, file: &Sparse, number: u64) -> Result<Option<Option<Place>>, Stop> {
        let listed = self.subsections.iter().find(|(numbers, _)| numbers.contains(&number));
        let Some((numbers, start)) = listed else { return Ok(None) };
        let row = number - numbers.start;
        let place = match &self.decoded {
            Some((entries, widths)) => {
                let offset = start + row * widths.iter().sum::<usize>() as u64;
                entries.get(offset as usize..).and_then(|entry| stream_entry(entry, *widths))
            }
            None => table_entry(file.at(start + row * TABLE_ENTRY_BYTES, TABLE_ENTRY_BYTES)?),
        };
        place.map(Some).ok_or(Stop::Damaged)
    }
}

fn table_entry(entry: &[u8]) -> Option<Option<Place>> {
    let offset = str::from_utf8(entry.get(..10)?).ok()?.parse().ok()?;
    match entry.get(17)? {
        b'n' => Some((offset > 0).then_some(Place::Offset(offset))),
        b'f' => Some(None),
        _ => None,
    }
}

fn stream_entry(mut entry: &[u8], widths: [usize; 3]) -> Option<Option<Place>> {
    let mut field = |width| {
        Some(entry.split_off(..width)?.iter().fold(0, |sum: u64, it| sum << 8 | u64::from(*it)))
    };
    let kind = if widths[0] == 0 { 1 } else { field(widths[0])? };
    let (first, second) = (field(widths[1])?, field(widths[2])?);
    Some(match kind {
        1 => (first > 0).then_some(Place::Offset(first)),
        2 => Some(Place::Packed { stream: first.try_into().ok()?, index: second.try_into().ok()? }),
        _ => None,
    })
}
