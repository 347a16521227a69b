//! A zip's directory, checked as a whole and sorted as a tree.

use std::{cell::Cell, cmp::Ordering, io, ops::Range};

use rawzip::{ErrorKind, MAX_CENTRAL_DIRECTORY_RECORD_SIZE, ReaderAt, ZipLocator};

use crate::{DIRECTORY_BYTES_MAX, MEMBERS_MAX, Member, ZipError, member::has_header, names};

/// The record that ends a zip, with the longest comment.
const END_BYTES_MAX: u64 = 22 + u16::MAX as u64;
/// So much of what stands before a zip is searched for members. An unpacking program is shorter.
const FRONT_BYTES_MAX: u64 = 4 << 20;

/// No two of its members overlap or share a path, and no path leads outside it.
#[derive(Debug)]
pub struct Directory {
    /// In the order of a walk that visits siblings in byte order. Folders may be left out.
    members: Vec<Member>,
}

/// What the end of a zip gives.
pub enum Found {
    Directory(Unchecked),
    /// Try again with the bytes from this offset on.
    Needs(u64),
}

/// A directory that may be that of a zip inside the file, if the file's own end is missing.
pub struct Unchecked {
    directory: Directory,
    outside: [Range<u64>; 2],
}

/// What a folder of a zip holds directly.
pub struct Child<'a> {
    pub name: &'a str,
    /// `None` for a subfolder.
    pub file: Option<&'a Member>,
}

/// The end of a zip. It notes the lowest offset that was wanted before it.
struct Tail<'a> {
    start: u64,
    bytes: &'a [u8],
    wanted: Cell<u64>,
}

impl Unchecked {
    /// The bytes before and after the zip that [`check`](Self::check) needs. Most zips have none.
    pub fn outside(&self) -> [Range<u64>; 2] {
        self.outside.clone()
    }

    pub fn check(self, outside: [&[u8]; 2]) -> Result<Directory, ZipError> {
        if outside.into_iter().any(has_header) { Err(ZipError::Cut) } else { Ok(self.directory) }
    }
}

impl Directory {
    /// Reads the directory of a zip of `size` bytes.
    pub fn read(zip: &(impl ReaderAt + ?Sized), size: u64) -> Result<Self, ZipError> {
        let unchecked = Self::read_unchecked(zip, size)?;
        let [before, after] = unchecked.outside().map(|range| {
            let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
            zip.read_exact_at(&mut bytes, range.start).map(|()| bytes).or(Err(ZipError::Damaged))
        });
        unchecked.check([&before?, &after?])
    }

    fn read_unchecked(zip: &(impl ReaderAt + ?Sized), size: u64) -> Result<Unchecked, ZipError> {
        let mut buffer = vec![0; MAX_CENTRAL_DIRECTORY_RECORD_SIZE];
        let locator = ZipLocator::new().max_search_space(END_BYTES_MAX);
        let archive = locator.locate_in_reader(zip, &mut buffer, size);
        let archive = archive.map_err(|(_, error)| match error.kind() {
            ErrorKind::MissingEndOfCentralDirectory => ZipError::NotAZip,
            _ => ZipError::Damaged,
        })?;
        if size.saturating_sub(archive.directory_offset()) > DIRECTORY_BYTES_MAX {
            return Err(ZipError::TooLarge);
        }
        let (mut members, mut records) = (Vec::new(), archive.entries(&mut buffer));
        while let Some(record) = records.next_entry().map_err(|_| ZipError::Damaged)? {
            if members.len() == MEMBERS_MAX {
                return Err(ZipError::TooLarge);
            }
            members.push(Member::of(&record)?);
        }
        // Programs that know no zip64 let the count wrap around.
        let (said, found) = (archive.entries_hint(), members.len() as u64);
        if said != found && said != found % (1 << 16) {
            return Err(ZipError::FalseCount { said, found });
        }
        set_extents(&mut members, archive.directory_offset())?;
        let start = members.first().map_or(archive.eocd_offset(), |first| first.extent().start);
        let outside = [0..start.min(FRONT_BYTES_MAX), archive.end_offset().min(size)..size];
        sort_as_tree(&mut members)?;
        let directory = Self { members };
        // One name can stand for a thousand folders.
        let is_too_large = directory.walk("").nth(MEMBERS_MAX).is_some();
        if is_too_large { Err(ZipError::TooLarge) } else { Ok(Unchecked { directory, outside }) }
    }

    /// As [`read`](Self::read), from the last bytes of the zip.
    pub fn from_tail(bytes: &[u8], size: u64) -> Result<Found, ZipError> {
        let start = size.saturating_sub(bytes.len() as u64);
        let tail = Tail { start, bytes, wanted: start.into() };
        let directory = Self::read_unchecked(&tail, size);
        match tail.wanted.get() {
            wanted if wanted == start || directory.is_ok() => directory.map(Found::Directory),
            wanted if size.saturating_sub(wanted) > DIRECTORY_BYTES_MAX => Err(ZipError::TooLarge),
            wanted => Ok(Found::Needs(wanted)),
        }
    }

    pub fn files(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !member.is_folder())
    }

    /// The file at `path`.
    pub fn file(&self, path: &str) -> Option<&Member> {
        self.member(path).filter(|member| !member.is_folder())
    }

    /// The top is the empty path.
    pub fn has_folder(&self, path: &str) -> bool {
        path.is_empty()
            || self.member(path).is_some_and(Member::is_folder)
            || !self.below(path).is_empty()
    }

    /// All that the zip lists inside the folder at `path`, in the order of a walk.
    pub fn below(&self, path: &str) -> &[Member] {
        let start = self.members.partition_point(|it| tree_order(it.path(), path).is_le());
        let later = self.members.get(start..).unwrap_or_default();
        let count = later.partition_point(|it| inside(path, it.path()).is_some());
        later.get(..count).unwrap_or_default()
    }

    /// What the folder at `path` holds directly, in byte order.
    pub fn children<'a>(&'a self, path: &'a str) -> impl Iterator<Item = Child<'a>> {
        let mut last = "";
        self.below(path).iter().filter_map(move |member| {
            let rest = inside(path, member.path())?;
            let name = rest.split('/').next()?;
            let file = (name == rest && !member.is_folder()).then_some(member);
            (std::mem::replace(&mut last, name) != name).then_some(Child { name, file })
        })
    }

    /// Each path inside the folder at `path`, from the top of the zip, with its member if it is a
    /// file. Every folder comes before what it holds, even if the zip does not list it.
    pub fn walk<'a>(
        &'a self,
        path: &'a str,
    ) -> impl Iterator<Item = (&'a str, Option<&'a Member>)> {
        let mut last = path;
        self.below(path).iter().flat_map(move |member| {
            let (path, before) = (member.path(), std::mem::replace(&mut last, member.path()));
            let before = before.bytes().chain([b'/']);
            let shared = path.bytes().zip(before).take_while(|(a, b)| a == b).count();
            let ends = path.match_indices('/').filter(move |(end, _)| *end >= shared);
            let file = (!member.is_folder()).then_some(member);
            ends.filter_map(move |(end, _)| Some((path.get(..end)?, None))).chain([(path, file)])
        })
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.members
            .iter()
            .map(|member| size_of::<Member>().saturating_add(member.path().len()))
            .sum()
    }

    fn member(&self, path: &str) -> Option<&Member> {
        let index = self.members.binary_search_by(|it| tree_order(it.path(), path));
        self.members.get(index.ok()?)
    }
}

impl ReaderAt for Tail<'_> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.wanted.set(self.wanted.get().min(offset));
        let within = offset.checked_sub(self.start).ok_or(io::ErrorKind::WouldBlock)?;
        self.bytes.read_at(buffer, within)
    }
}

fn set_extents(members: &mut [Member], directory_start: u64) -> Result<(), ZipError> {
    members.sort_unstable_by_key(|member| member.extent().start);
    let mut next = directory_start;
    for member in members.iter_mut().rev() {
        if !member.end_by(next) {
            return Err(if next == directory_start {
                ZipError::Damaged
            } else {
                ZipError::Overlap
            });
        }
        next = member.extent().start;
    }
    Ok(())
}

fn sort_as_tree(members: &mut Vec<Member>) -> Result<(), ZipError> {
    members.retain(|member| !member.path().is_empty());
    members.sort_unstable_by(|a, b| tree_order(a.path(), b.path()));
    members.dedup_by(|a, b| a.is_folder() && b.is_folder() && a.path() == b.path());
    let clash = members.array_windows().find(|[a, b]| {
        a.path() == b.path() || !a.is_folder() && inside(a.path(), b.path()).is_some()
    });
    clash.map_or(Ok(()), |[first, _]| Err(ZipError::Duplicate(names::shown(first.path()))))
}

/// Byte order, but with the slash before all else.
fn tree_order(a: &str, b: &str) -> Ordering {
    let rank = |byte| if byte == b'/' { 0 } else { byte };
    a.bytes().map(rank).cmp(b.bytes().map(rank))
}

/// The rest of `path`, if it lies inside `folder`.
fn inside<'a>(folder: &str, path: &'a str) -> Option<&'a str> {
    if folder.is_empty() { Some(path) } else { path.strip_prefix(folder)?.strip_prefix('/') }
}
