//! One entry of a zip, and how its bytes are unpacked and checked.

use std::{
    io::{self, BufRead, Read},
    ops::Range,
};

use flate2::bufread::DeflateDecoder;
use rawzip::{CompressionMethod, ZipFileHeaderRecord};

use crate::{ZipError, names};

const HEADER_BYTES: usize = 30;
/// With the longest name and extra field.
const HEADER_BYTES_MAX: u64 = HEADER_BYTES as u64 + 2 * u16::MAX as u64;
/// What is unpacked may have this many bytes, and [`GROWTH_MAX`] more for each packed one.
const FREE_BYTES: u64 = 64 << 20;
const GROWTH_MAX: u64 = 200;

/// A file or folder that a zip's directory lists.
#[derive(Clone, Debug)]
pub struct Member {
    path: Box<str>,
    is_folder: bool,
    is_encrypted: bool,
    method: CompressionMethod,
    checksum: u32,
    size: u64,
    packed_size: u64,
    extent: Range<u64>,
}

/// Gives a member's last bytes only once all of them are right.
struct Checked<'a> {
    member: &'a Member,
    unpacked: Box<dyn Read + 'a>,
    tally: Tally,
}

/// What has been unpacked of a member.
#[derive(Clone)]
pub(crate) struct Tally {
    checksum: crc32fast::Hasher,
    wanted: u32,
    pub bytes_left: u64,
}

/// Whether a member starts anywhere in `bytes`. A program that unpacks zips holds only the mark.
pub(crate) fn has_header(bytes: &[u8]) -> bool {
    let is_header = |at: usize| {
        let (header, rest) = bytes.get(at..)?.split_first_chunk::<HEADER_BYTES>()?;
        let [_, _, _, _, ..100, _, _, _, ..100, 0, .., a, b, _, _] = *header else { return None };
        let name = rest.get(..usize::from(u16::from_le_bytes([a, b])))?;
        Some(!name.is_empty() && !name.contains(&0))
    };
    memchr::memmem::find_iter(bytes, b"PK\x03\x04").any(|at: usize| is_header(at) == Some(true))
}

/// Refuses members that together unpack to far more than documents do.
pub fn ensure_no_bomb<'a>(members: impl IntoIterator<Item = &'a Member>) -> Result<(), ZipError> {
    let (packed, size) = members.into_iter().fold((0u64, 0u64), |(packed, size), member| {
        (packed.saturating_add(member.packed_size), size.saturating_add(member.size))
    });
    ensure_fair_growth(packed, size)
}

/// Refuses to make `size` bytes of `packed` ones, if only a bomb grows so.
pub fn ensure_fair_growth(packed: u64, size: u64) -> Result<(), ZipError> {
    let is_bomb = size.saturating_sub(FREE_BYTES) / GROWTH_MAX > packed;
    if is_bomb { Err(ZipError::Bomb { packed, size }) } else { Ok(()) }
}

impl Member {
    pub(crate) fn of(record: &ZipFileHeaderRecord) -> Result<Self, ZipError> {
        let ((path, is_folder), start) = (names::path_of(record)?, record.local_header_offset());
        Ok(Self {
            path: path.into(),
            is_folder,
            is_encrypted: record.flags().is_encrypted(),
            method: record.compression_method(),
            checksum: record.crc32(),
            size: record.uncompressed_size_hint(),
            packed_size: record.compressed_size_hint(),
            extent: start..start,
        })
    }

    /// Ends its extent at or before `next`. False if its bytes do not fit there.
    pub(crate) fn end_by(&mut self, next: u64) -> bool {
        let packed_end = self.extent.start.saturating_add(self.packed_size);
        self.extent.end = packed_end.saturating_add(HEADER_BYTES_MAX).min(next);
        packed_end.saturating_add(HEADER_BYTES as u64) <= next
    }

    /// From the top of the zip, with slashes. No part of it is empty, `.` or `..`.
    pub fn path(&self) -> &str {
        &self.path
    }

    pub fn is_folder(&self) -> bool {
        self.is_folder
    }

    /// Unpacked, as the directory claims. No more than this is ever unpacked.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The bytes of the zip that hold it. They overlap no other member's.
    pub fn extent(&self) -> Range<u64> {
        self.extent.clone()
    }

    /// Fails if the directory alone shows that it will not be unpacked.
    pub fn ensure_opens(&self) -> Result<(), ZipError> {
        if self.is_encrypted {
            return Err(ZipError::Encrypted(names::shown(&self.path)));
        }
        if ![CompressionMethod::STORE, CompressionMethod::DEFLATE].contains(&self.method) {
            return Err(ZipError::Method(names::shown(&self.path), self.method.to_string()));
        }
        ensure_no_bomb([self])
    }

    /// Whether the zip holds its bytes as they are.
    pub fn is_stored(&self) -> bool {
        self.method == CompressionMethod::STORE
            && self.size == self.packed_size
            && !self.is_encrypted
    }

    /// The bytes of the zip that [`packed_range`](Self::packed_range) needs.
    pub fn header_range(&self) -> Range<u64> {
        self.extent.start..self.extent.start.saturating_add(HEADER_BYTES as u64)
    }

    /// Where in the zip its packed bytes lie. All else in the header is ignored.
    pub fn packed_range(&self, header: &[u8]) -> Result<Range<u64>, ZipError> {
        let Some(&[b'P', b'K', 3, 4, .., a, b, c, d]) = header.first_chunk::<HEADER_BYTES>() else {
            return Err(ZipError::Damaged);
        };
        let [name, extra] = [[a, b], [c, d]].map(|length| u64::from(u16::from_le_bytes(length)));
        let start = self.header_range().end.saturating_add(name).saturating_add(extra);
        let range = start..start.saturating_add(self.packed_size);
        if range.end <= self.extent.end { Ok(range) } else { Err(ZipError::Overlap) }
    }

    /// Unpacks it from the bytes of its [`extent`](Self::extent). What has been read is right only
    /// once the end is reached. An error of the zip's making holds a [`ZipError`].
    pub fn open<'a>(&'a self, mut extent: impl BufRead + 'a) -> Result<impl Read + 'a, ZipError> {
        self.ensure_opens()?;
        let mut header = [0; HEADER_BYTES];
        extent.read_exact(&mut header).map_err(|_| ZipError::Damaged)?;
        let skipped = self.packed_range(&header)?.start.saturating_sub(self.header_range().end);
        io::copy(&mut (&mut extent).take(skipped), &mut io::sink())
            .map_err(|_| ZipError::Damaged)?;
        let packed = extent.take(self.packed_size);
        let unpacked: Box<dyn Read> = if self.is_deflated() {
            Box::new(DeflateDecoder::new(packed))
        } else {
            Box::new(packed)
        };
        Ok(Checked { member: self, unpacked, tally: self.tally() })
    }

    /// As [`open`](Self::open), into memory. The caller bounds the [`size`](Self::size).
    pub fn unpack(&self, extent: &[u8]) -> Result<Vec<u8>, ZipError> {
        let mut bytes = Vec::new();
        self.open(extent)?.read_to_end(&mut bytes).map_err(|_| self.mismatch())?;
        Ok(bytes)
    }

    pub(crate) fn is_deflated(&self) -> bool {
        self.method == CompressionMethod::DEFLATE && self.packed_size > 0
    }

    pub(crate) fn tally(&self) -> Tally {
        Tally { checksum: Default::default(), wanted: self.checksum, bytes_left: self.size }
    }

    pub(crate) fn mismatch(&self) -> ZipError {
        ZipError::Mismatch(names::shown(&self.path))
    }
}

impl Tally {
    /// False if these are too many, or are the last and the checksum is another.
    pub fn add(&mut self, bytes: &[u8]) -> bool {
        let Some(left) = self.bytes_left.checked_sub(bytes.len() as u64) else { return false };
        self.checksum.update(bytes);
        self.bytes_left = left;
        left > 0 || self.checksum.clone().finalize() == self.wanted
    }
}

impl Checked<'_> {
    /// `None` if the member is not what the directory says.
    fn read_checked(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let count = (&mut self.unpacked).take(self.tally.bytes_left).read(buffer)?;
        let is_sound = buffer.get(..count).is_some_and(|read| self.tally.add(read))
            && match self.tally.bytes_left {
                0 => self.unpacked.read(&mut [0])? == 0,
                _ => count > 0 || buffer.is_empty(),
            };
        Ok(is_sound.then_some(count))
    }
}

impl Read for Checked<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        use io::ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
        match self.read_checked(buffer) {
            Ok(Some(count)) => Ok(count),
            Err(error) if !matches!(error.kind(), InvalidData | InvalidInput | UnexpectedEof) => {
                Err(error)
            }
            _ => Err(io::Error::new(InvalidData, self.member.mismatch())),
        }
    }
}
