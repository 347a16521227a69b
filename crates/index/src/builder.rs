//! Builds an index from files that come in any order, and from any number of threads.
//!
//! The result depends only on the paths and their text, so that a publish can resume.

use std::{
    io,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_format::passages::{BREAK, GUESSED};

use crate::{
    FILES_MAX, Numbers, Scratch,
    lists::{self, Posting, Term, WEIGHTS},
    paths,
    sorter::Sorter,
    table::TableWriter,
    words::{Splitter, Word},
};

/// Terms are gathered apart by their keys' first bits, so that threads seldom wait.
const SHARDS: usize = 32;
/// A file with more different terms is counted in parts.
const PART_TERMS_MAX: usize = 14_000;

/// How much of a publication an index covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The files that have words in it.
    pub indexed: u32,
    /// The files of which some or all could not be read.
    pub unread: u64,
}

pub struct Builder<'a> {
    scratch: &'a dyn Scratch,
    memory_bytes: usize,
    /// Until the end, a file's number is its place in the order of arrival.
    terms: Vec<Mutex<Sorter<'a>>>,
    paths: Mutex<Sorter<'a>>,
    arrived: AtomicU32,
    unread: AtomicU64,
}

impl<'a> Builder<'a> {
    /// It holds about `memory_bytes`, and puts the rest in `scratch`.
    pub fn new(scratch: &'a dyn Scratch, memory_bytes: usize) -> Self {
        let sorter = || Mutex::new(Sorter::new(scratch, memory_bytes / SHARDS));
        let terms = std::iter::repeat_with(sorter).take(SHARDS).collect();
        Self { scratch, memory_bytes, terms, paths: sorter(), arrived: 0.into(), unread: 0.into() }
    }

    /// Begins the file at `path`.
    pub fn file(&self, path: Vec<u8>) -> FileText<'_, 'a> {
        let (splitter, tally) = Default::default();
        let path = Some(path).filter(|path| paths::is_valid(path));
        FileText { builder: self, is_whole: path.is_some(), path, number: None, splitter, tally }
    }

    /// Passes on the index, block by block.
    pub fn finish(
        self,
        numbers: &Numbers,
        out: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<Counts> {
        self.terms.iter().try_for_each(|sorter| sorter.lock().set_aside())?;
        let arrived = self.arrived.into_inner();
        let mut counts = Counts { indexed: 0, unread: self.unread.into_inner() };
        let mut final_numbers = vec![0; arrived as usize];
        let sorter = || Sorter::new(self.scratch, self.memory_bytes / 8);
        let (mut by_number, mut new) = (sorter(), sorter());
        let mut give = |file: u32, path: &[u8], arrivals: &[Posting]| {
            counts.indexed += 1;
            arrivals.iter().for_each(|arrival| final_numbers[arrival.file as usize] = file);
            let key = [&file.to_be_bytes(), path].concat();
            by_number.add(&key, Posting { file, ..Posting::default() })
        };
        // Numbers that are not used cost room, so high ones are not kept.
        let mut is_free = vec![true; FILES_MAX.min(2 * arrived) as usize];
        self.paths.into_inner().drain(|path, arrivals| {
            let take = |file: &u32| is_free.get_mut(*file as usize).is_some_and(std::mem::take);
            match numbers.of(path).filter(take) {
                Some(file) => give(file, path, arrivals),
                None => arrivals.iter().try_for_each(|arrival| new.add(path, *arrival)),
            }
        })?;
        // A moved file gets its number back from the end of its path.
        let mut left = numbers.left_over(&is_free);
        for end in 0..if left.is_empty() { 0 } else { paths::ENDS } {
            std::mem::replace(&mut new, sorter()).drain(|path, arrivals| {
                let end = paths::ends(path)[end];
                let mut alike = left.extract_if((end, 0)..=(end, u32::MAX), |_| true);
                match alike.find(|it| std::mem::take(&mut is_free[it.1 as usize])) {
                    Some((_, file)) => give(file, path, arrivals),
                    None => arrivals.iter().try_for_each(|arrival| new.add(path, *arrival)),
                }
            })?;
        }
        // Renamed files that keep their order get theirs back too.
        let mut free = (0..).zip(is_free).filter_map(|(file, is_free)| is_free.then_some(file));
        new.drain(|path, arrivals| {
            give(free.next().expect("there is one for each"), path, arrivals)
        })?;

        let mut table = TableWriter::new(out);
        for sorter in self.terms {
            sorter.into_inner().drain(|key, list| {
                list.iter_mut().for_each(|it| it.file = final_numbers[it.file as usize]);
                list.sort_unstable_by_key(|posting| posting.file);
                list.dedup_by(join_parts);
                let mut entries = lists::entries(key, list).into_iter();
                entries.try_for_each(|(key, value)| table.push(key, &value))
            })?;
        }
        write_paths(by_number, &mut table)?;
        table.finish(counts).map(|()| counts)
    }
}

/// Adds `part` to `kept` if they are of the same file.
fn join_parts(part: &mut Posting, kept: &mut Posting) -> bool {
    if part.file == kept.file {
        kept.followers |= part.followers;
        kept.is_guess &= part.is_guess;
        kept.weight = kept.weight.max(part.weight);
    }
    part.file == kept.file
}

fn write_paths(by_number: Sorter, table: &mut TableWriter) -> io::Result<()> {
    let (mut group, mut last) = (Vec::new(), 0);
    let mut write = |file, group: Vec<_>| match group.is_empty() {
        true => Ok(()),
        false => table.push(paths::key(file), &paths::encode(&group)),
    };
    by_number.drain(|key, files| {
        if files[0].file / paths::GROUP != last / paths::GROUP {
            write(last, std::mem::take(&mut group))?;
        }
        last = files[0].file;
        group.resize((last % paths::GROUP) as usize, Vec::new());
        group.push(key[size_of::<u32>()..].into());
        Ok(())
    })?;
    write(last, group)
}

/// Takes one file's text, in pieces.
#[must_use = "the file counts only once it is finished"]
pub struct FileText<'b, 'a> {
    builder: &'b Builder<'a>,
    /// `None` if the index cannot hold it.
    path: Option<Vec<u8>>,
    number: Option<u32>,
    is_whole: bool,
    splitter: Splitter,
    tally: Tally,
}

impl FileText<'_, '_> {
    pub fn push(&mut self, mut text: &str) -> io::Result<()> {
        while !text.is_empty() {
            let (piece, rest) = text.split_at(text.floor_char_boundary(4096));
            for passage in piece.split_inclusive([GUESSED, BREAK]) {
                self.splitter.push(passage, &mut |word| self.tally.add(word));
                self.tally.is_in_guess |= passage.ends_with(GUESSED);
                self.tally.is_in_guess &= !passage.ends_with(BREAK);
            }
            self.hand_in()?;
            text = rest;
        }
        Ok(())
    }

    /// Notes that some or all of the file could not be read.
    pub fn lacks_text(&mut self) {
        self.is_whole = false;
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.splitter.finish(&mut |word| self.tally.add(word));
        self.tally.end_part();
        self.builder.unread.fetch_add((!self.is_whole).into(), Relaxed);
        self.hand_in()
    }

    fn hand_in(&mut self) -> io::Result<()> {
        let done = std::mem::take(&mut self.tally.done);
        let Some(path) = self.path.as_ref().filter(|_| !done.is_empty()) else { return Ok(()) };
        let file = self.number.unwrap_or_else(|| self.builder.arrived.fetch_add(1, Relaxed));
        if file >= FILES_MAX {
            return Err(io::Error::other("there are too many files for a search index"));
        }
        if self.number.replace(file).is_none() {
            self.builder.paths.lock().add(path, Posting { file, ..Posting::default() })?;
        }
        let mut keyed = Vec::from_iter(done.into_iter().map(|(term, it)| (lists::key(&term), it)));
        let shard = |key: &[u8]| usize::from(key[0]) * SHARDS / 256;
        // Each file starts at another shard, so that threads do not queue behind each other.
        keyed.sort_unstable_by_key(|(key, _)| (shard(key) + file as usize * 13) % SHARDS);
        for terms in keyed.chunk_by(|one, other| shard(&one.0) == shard(&other.0)) {
            let mut sorter = self.builder.terms[shard(&terms[0].0)].lock();
            terms.iter().try_for_each(|(key, it)| sorter.add(key, Posting { file, ..*it }))?;
        }
        Ok(())
    }
}

/// Counts the terms of one part of a file.
#[derive(Default)]
struct Tally {
    places: HashMap<Term, u32>,
    seen: Vec<Seen>,
    words: u64,
    /// The last word's place, if it has followers.
    leader: Option<usize>,
    last_unspaced: String,
    /// Whether the words that come are those of a guessed passage.
    is_in_guess: bool,
    /// Of the parts that have ended.
    done: Vec<(Term, Posting)>,
}

struct Seen {
    count: u32,
    class: u16,
    followers: u16,
    is_guess: bool,
}

impl Tally {
    fn add(&mut self, word: Word) {
        let term = lists::term(word.folded, "");
        if self.seen.len() >= PART_TERMS_MAX {
            self.follow(lists::class(&term));
            self.end_part();
        }
        self.words += 1;
        let place = self.count(term);
        self.follow(self.seen[place].class);
        if word.is_joined {
            self.count(lists::term(&self.last_unspaced, word.folded));
        }
        match word.is_unspaced {
            true => word.folded.clone_into(&mut self.last_unspaced),
            false => self.leader = Some(place),
        }
    }

    fn follow(&mut self, class: u16) {
        if let Some(leader) = self.leader.take() {
            self.seen[leader].followers |= class;
        }
    }

    fn count(&mut self, term: Term) -> usize {
        let place = *self.places.entry(term).or_insert_with_key(|term| {
            self.seen.push(Seen {
                count: 0,
                class: lists::class(term),
                followers: 0,
                is_guess: true,
            });
            self.seen.len() as u32 - 1
        }) as usize;
        self.seen[place].count = self.seen[place].count.saturating_add(1);
        self.seen[place].is_guess &= self.is_in_guess;
        place
    }

    fn end_part(&mut self) {
        // The format has no way to say that nothing follows a word.
        self.follow(1);
        // The length counts in coarse steps, so that a small edit seldom changes every weight.
        let length_steps = (self.words / 256).max(1).ilog(8);
        self.done.extend(self.places.drain().map(|(term, place)| {
            let Seen { count, followers, is_guess, .. } = self.seen[place as usize];
            let weight = count.ilog2().saturating_sub(length_steps).min(WEIGHTS - 1) as u8;
            (term, Posting { file: 0, followers, weight, is_guess })
        }));
        self.seen.clear();
        self.words = 0;
    }
}
