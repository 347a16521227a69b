//! The file of kept stories. It has the size that the reader set, and looks like noise all through.
//!
//! Each page is noise, or a sealed part of one story that says which part it is. There is no index
//! to go stale, so a crash or a damaged page costs only the stories that it touches.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    path::PathBuf,
    time::SystemTime,
};

use shelf_client::feeds::{Arrived, KEPT_PAGE_BYTES as PAGE_BYTES, KEPT_PART_BYTES, StoryName};
use shelf_runtime::{disk, random};

use super::cipher::{Cipher, OVERHEAD_BYTES};
use crate::home::{Home, STORIES};

const VERSION: u8 = 1;
const TEXT_BYTES: usize = PAGE_BYTES - OVERHEAD_BYTES;
/// What is left after the version, the story's name and length, and the part's number.
const PART_BYTES: usize = TEXT_BYTES - 1 - size_of::<StoryName>() - 4 - 4;
const _: () = assert!(PART_BYTES == KEPT_PART_BYTES, "what is fetched ahead must fit the file");
/// The file is read, grown and cut by this many pages at a time.
const RUN_PAGES: usize = 256;

pub(super) struct StoryFile {
    path: PathBuf,
    cipher: Cipher,
    pages: usize,
    /// The pages of each story that is whole.
    stories: BTreeMap<StoryName, Vec<usize>>,
    /// Pages that hold a part of a story which is no longer kept.
    stale: BTreeSet<usize>,
    /// Pages that could not be read, and the parts that may belong with them. They may open next
    /// time, so they are written only when no other page is free.
    unread: BTreeSet<usize>,
}

/// The parts of one story that have been found, by their number, each with its page.
type Parts = BTreeMap<u32, (usize, Vec<u8>)>;

type Stories = BTreeMap<StoryName, Vec<u8>>;

impl StoryFile {
    /// Gives every story that can be read. The file need not exist.
    pub(super) fn open(home: &Home, key: &[u8; 32]) -> io::Result<(Self, Stories)> {
        let path = home.path().join(STORIES);
        match File::open(&path) {
            Ok(file) => {
                let read = |bytes: &mut [u8], at| disk::read_at(&file, bytes, at);
                Ok(Self::read(path, key, file.metadata()?.len(), read))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Ok(Self::read(path, key, 0, |_, _| Ok(())))
            }
            Err(error) => Err(error),
        }
    }

    fn read(
        path: PathBuf,
        key: &[u8; 32],
        bytes: u64,
        read_at: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    ) -> (Self, Stories) {
        let (stories, stale, unread) = Default::default();
        let pages = (bytes / PAGE_BYTES as u64) as usize;
        let mut this = Self { path, cipher: Cipher::new(key), pages, stories, stale, unread };
        let mut whole = BTreeMap::new();
        for ((name, length), parts) in this.read_parts(read_at) {
            let count = length.div_ceil(PART_BYTES);
            if parts.keys().copied().eq(0..count as u32) && !whole.contains_key(&name) {
                let (pages, parts): (Vec<_>, Vec<_>) = parts.into_values().unzip();
                pages.iter().for_each(|page| _ = this.stale.remove(page));
                let mut story = parts.concat();
                story.truncate(length);
                this.stories.insert(name, pages);
                whole.insert(name, story);
            }
        }
        if this.has_unread() {
            this.unread.append(&mut this.stale);
        }
        (this, whole)
    }

    /// Whether the disk failed to give some of it.
    pub(super) fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// The stories that are whole on the disk.
    pub(super) fn names(&self) -> BTreeSet<StoryName> {
        self.stories.keys().copied().collect()
    }

    /// Its size on the disk.
    pub(super) fn bytes(&self) -> u64 {
        (self.pages * PAGE_BYTES) as u64
    }

    /// Keeps as many of the first of `arrived` as fit in `bytes`, and wipes all other stories.
    pub(super) fn save(&mut self, bytes: u64, arrived: Vec<Arrived>) -> io::Result<()> {
        let stories = arrived.iter().map(|it| (it.name, it.bytes_max(), || it.encode()));
        self.save_encoded(bytes, stories)
    }

    /// Frees some of a full disk, but no page that holds a story. Says whether it did.
    pub(super) fn give_way(&mut self) -> bool {
        let last_used = self.stories.values().flatten().chain(&self.unread).max();
        let pages = self.pages.saturating_sub(RUN_PAGES).max(last_used.map_or(0, |last| last + 1));
        pages < self.pages && self.file().and_then(|file| self.cut(&file, pages)).is_ok()
    }

    /// Each story comes with the most that its encoding can take.
    fn save_encoded(
        &mut self,
        bytes: u64,
        stories: impl Iterator<Item = (StoryName, usize, impl Fn() -> Vec<u8>)>,
    ) -> io::Result<()> {
        let file = self.file()?;
        if let Err(error) = self.resize(&file, bytes) {
            log::warn!("the file of kept stories keeps its size: {error}");
        }
        let (mut room, mut names, mut chosen) = (self.pages, BTreeSet::new(), Vec::new());
        for (name, bytes_max, encode) in stories {
            // The file may have been cut to just the pages that its stories take.
            let pages = self.stories.get(&name).map_or(bytes_max.div_ceil(PART_BYTES), Vec::len);
            if let Some(left) = room.checked_sub(pages)
                && names.insert(name)
            {
                room = left;
                chosen.push((name, encode));
            }
        }
        self.drop_stories(|name, _| !names.contains(name));

        let used: BTreeSet<usize> = self.stories.values().flatten().copied().collect();
        let mut free = Vec::from_iter((0..self.pages).filter(|page| !used.contains(page)));
        free.sort_by_key(|page| self.unread.contains(page));
        chosen.retain(|(name, _)| !self.stories.contains_key(name));
        let written = self.write(&file, &chosen, free);
        if written.is_err() {
            // After a failed flush, the next succeeds without writing these.
            self.drop_stories(|name, _| chosen.iter().any(|(new, _)| new == name));
        }
        written
    }

    fn write(
        &mut self,
        file: &File,
        stories: &[(StoryName, impl Fn() -> Vec<u8>)],
        free: Vec<usize>,
    ) -> io::Result<()> {
        let mut free = free.into_iter();
        for (name, encode) in stories {
            self.write_story(file, *name, &encode(), &mut free)?;
        }
        while let Some(&page) = self.stale.first() {
            write_noise(file, page, 1)?;
            self.stale.remove(&page);
        }
        // Otherwise the file's time would be that of the last new story.
        file.set_modified(SystemTime::now())?;
        file.sync_all()
    }

    fn write_story(
        &mut self,
        file: &File,
        name: StoryName,
        story: &[u8],
        free: &mut impl Iterator<Item = usize>,
    ) -> io::Result<()> {
        let (length, mut pages) = ((story.len() as u32).to_le_bytes(), Vec::new());
        for (number, part) in (0u32..).zip(story.chunks(PART_BYTES)) {
            let page = free.next().ok_or(io::ErrorKind::StorageFull)?;
            let fields = [&[VERSION][..], &name, &length, &number.to_le_bytes(), part];
            self.unread.remove(&page);
            self.stale.insert(page);
            disk::write_at(file, &self.cipher.seal(&[], &fields, TEXT_BYTES), offset(page))?;
            pages.push(page);
        }
        pages.iter().for_each(|page| _ = self.stale.remove(page));
        self.stories.insert(name, pages);
        Ok(())
    }

    /// Every page that opens counts as stale until its story is known to be whole.
    fn read_parts(
        &mut self,
        mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    ) -> BTreeMap<(StoryName, usize), Parts> {
        let (mut found, mut run) = (BTreeMap::<_, Parts>::new(), Vec::new());
        for first in (0..self.pages).step_by(RUN_PAGES) {
            run.resize(RUN_PAGES.min(self.pages - first) * PAGE_BYTES, 0);
            let is_read = read_at(&mut run, offset(first)).is_ok();
            for (page, sealed) in (first..).zip(run.chunks_mut(PAGE_BYTES)) {
                if !is_read && read_at(sealed, offset(page)).is_err() {
                    self.unread.insert(page);
                } else if let Some((story, number, part)) =
                    self.cipher.open(&[], sealed).and_then(fields)
                {
                    self.stale.insert(page);
                    found.entry(story).or_default().insert(number, (page, part.to_vec()));
                }
            }
        }
        found
    }

    /// Grows with noise, but never to more than half of the room that the disk would have without it.
    fn resize(&mut self, file: &File, bytes: u64) -> io::Result<()> {
        let free = self.path.parent().and_then(disk::room).map_or(u64::MAX, |room| room.bytes);
        let bytes_max = self.bytes().max(self.bytes().saturating_add(free) / 2);
        let wanted = (bytes.min(bytes_max) / PAGE_BYTES as u64) as usize;
        self.cut(file, wanted.min(self.pages))?;
        while self.pages < wanted {
            let count = RUN_PAGES.min(wanted - self.pages);
            write_noise(file, self.pages, count)?;
            self.pages += count;
        }
        Ok(())
    }

    fn cut(&mut self, file: &File, pages: usize) -> io::Result<()> {
        file.set_len(offset(pages))?;
        self.pages = pages;
        self.drop_stories(|_, used| used.iter().any(|page| *page >= pages));
        self.stale.retain(|page| *page < pages);
        self.unread.retain(|page| *page < pages);
        Ok(())
    }

    fn drop_stories(&mut self, is_dropped: impl Fn(&StoryName, &[usize]) -> bool) {
        let dropped = self.stories.extract_if(.., |name, pages| is_dropped(name, pages));
        self.stale.extend(dropped.flat_map(|(_, pages)| pages));
    }

    /// Opens the file, and forgets the pages that it has lost, as when someone has deleted it.
    fn file(&mut self) -> io::Result<File> {
        let file = disk::private_options().write(true).create(true).open(&self.path)?;
        shelf_runtime::process::ensure_claimed(&self.path)?;
        let pages = (file.metadata()?.len() / PAGE_BYTES as u64) as usize;
        self.cut(&file, pages.min(self.pages)).map(|()| file)
    }
}

/// A page's story with its length, the part's number, and the part.
fn fields(text: &[u8]) -> Option<((StoryName, usize), u32, &[u8])> {
    let (name, rest) = text.strip_prefix(&[VERSION])?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (number, part) = rest.split_first_chunk()?;
    Some(((*name, u32::from_le_bytes(*length) as usize), u32::from_le_bytes(*number), part))
}

fn write_noise(file: &File, first: usize, pages: usize) -> io::Result<()> {
    let mut noise = vec![0; pages * PAGE_BYTES];
    blake3::Hasher::new_keyed(&random()).finalize_xof().fill(&mut noise);
    disk::write_at(file, &noise, offset(first))
}

fn offset(page: usize) -> u64 {
    (page * PAGE_BYTES) as u64
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const KEY: [u8; 32] = [7; 32];
    const BYTES: u64 = 20 * PAGE_BYTES as u64;

    /// Story `n` takes `n` pages.
    fn story(number: u8) -> Vec<u8> {
        (0..usize::from(number) * PART_BYTES - 5).map(|at| at as u8 ^ number).collect()
    }

    fn save(home: &Home, bytes: u64, numbers: &[u8]) -> Vec<u8> {
        let stories = numbers.iter().map(|&it| ([it; 16], story(it).len(), move || story(it)));
        StoryFile::open(home, &KEY).unwrap().0.save_encoded(bytes, stories).unwrap();
        fs::read(home.path().join(STORIES)).unwrap()
    }

    fn kept(home: &Home) -> Vec<u8> {
        let (_, stories) = StoryFile::open(home, &KEY).unwrap();
        assert!(stories.iter().all(|(name, bytes)| *bytes == story(name[0])));
        stories.keys().map(|name| name[0]).collect()
    }

    #[test]
    fn it_keeps_the_first_stories_that_fit_and_wipes_the_others_at_one_size() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        for (offered, fitting) in [
            (&[][..], &[][..]),
            (&[9, 8, 8, 7, 3], &[3, 8, 9]),
            (&[21, 10, 9, 8, 1], &[1, 9, 10]),
            (&[2], &[2]),
        ] {
            let file = save(&home, BYTES, offered);
            assert_eq!((file.len() as u64, &kept(&home)[..]), (BYTES, fitting));
            assert!(file.chunks(16).all(|it| it != [0; 16]));
            assert!(StoryFile::open(&home, &KEY).unwrap().0.stale.is_empty());
        }
        assert!(StoryFile::open(&home, &[8; 32]).unwrap().1.is_empty());
        save(&home, BYTES, &[12, 2, 5]);
        assert_eq!(save(&home, BYTES / 2, &[12, 2, 5]).len() as u64, BYTES / 2);
        assert_eq!(kept(&home), [2, 5]);
    }

    #[test]
    fn a_save_that_is_cut_off_anywhere_spares_the_stories_that_stay() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        let (old, new) = (save(&home, BYTES, &[6, 4, 9]), save(&home, BYTES, &[7, 4, 5, 3]));
        for cut in (0..old.len()).step_by(1500) {
            for torn in [[&old[..cut], &new[cut..]], [&new[..cut], &old[cut..]]] {
                fs::write(home.path().join(STORIES), torn.concat()).unwrap();
                assert!(kept(&home).contains(&4));
                save(&home, BYTES, &[7, 4, 5, 3]);
                assert_eq!(kept(&home), [3, 4, 5, 7]);
            }
        }
    }

    #[test]
    fn a_page_that_cannot_be_read_erases_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        for (failures, readable) in [(1, &[3, 4, 6][..]), (usize::MAX, &[3, 6])] {
            save(&home, BYTES, &[]);
            let (file, mut failures) = (save(&home, BYTES, &[6, 4, 3]), failures);
            let read_at = |bytes: &mut [u8], at: u64| {
                let range = at as usize..at as usize + bytes.len();
                if range.contains(&(7 * PAGE_BYTES)) && failures > 0 {
                    failures -= 1;
                    return Err(io::Error::other("a bad sector"));
                }
                bytes.copy_from_slice(&file[range]);
                Ok(())
            };
            let (mut opened, read) =
                StoryFile::read(home.path().join(STORIES), &KEY, BYTES, read_at);
            assert!(read.keys().map(|name| &name[0]).eq(readable));
            let offered = [5].iter().chain(readable);
            let offered = offered.map(|&it| ([it; 16], story(it).len(), move || story(it)));
            opened.save_encoded(BYTES, offered).unwrap();
            assert_eq!(kept(&home), [3, 4, 5, 6]);
        }
    }

    #[test]
    fn a_full_disk_takes_only_pages_that_hold_no_story() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        save(&home, BYTES, &[6, 4]);
        let (mut file, _) = StoryFile::open(&home, &KEY).unwrap();
        while file.give_way() {}
        assert_eq!((file.bytes(), kept(&home)), (BYTES / 2, vec![4, 6]));
    }

    #[test]
    fn a_file_that_was_cut_to_its_stories_keeps_them_at_the_next_save() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        save(&home, BYTES, &[6, 4]);
        let (mut file, _) = StoryFile::open(&home, &KEY).unwrap();
        while file.give_way() {}
        // The most that each can take is a page more than it does.
        let offered = [6, 4].map(|it| ([it; 16], story(it).len() + 10, move || story(it)));
        file.save_encoded(file.bytes(), offered.into_iter()).unwrap();
        assert_eq!(kept(&home), [4, 6]);
    }
}
