//! Lays a stream of unknown length into stacks.
//!
//! The root stack is written last, and is filled with the end of the content. A reader asks for all
//! of it at once, so its lane stays busy while it learns from the head what to ask for next.
//!
//! Where loads and nodes end depends only on the content and the base, never on the salt or the
//! stacks. So a dry run counts exactly what a publish pays (R24).

mod loads;
mod sealing;

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use zeroize::Zeroizing;

use self::{
    loads::Loads,
    sealing::{Made, Sealer, Uncoded},
};
use super::{
    Base, NAME_BYTES_MAX, PIECE_BYTES, Part, UNIT_BYTES, UNITS_MARK, Unit, coding,
    head::{self, About, Coding, Kind},
    node::{Entry, RUN_BYTES_MAX},
    piece::{Salt, print_of},
    put_varying,
    unit::BadUnit,
};
use crate::{StripeName, hashing::Hash, key::FileKey, stack::Stack};

/// Content that waits, so that many cores can compress it at once.
const BATCH_BYTES: u64 = 64 * UNIT_BYTES as u64;
/// The most that a file's pieces take of its head, and those of each part of a tree.
const FILE_TOP_BYTES: usize = 22_000;
const TREE_TOP_BYTES: [usize; 4] = [7000, 6000, 600, 17_500];
/// What a head has besides its name and its nodes.
const HEAD_BYTES_MAX: usize = head::FIXED_BYTES + 7 + 4 * (7 + 1 + 3);
/// A node ends once it is this long, which leaves room for the longest entry.
const NODE_BYTES_FULL: usize = 60_000;
/// An entry without its label, and a label without its key.
const ENTRY_BYTES_MAX: usize = 32 + 2 + 7 + 24;
const LABEL_BYTES_MAX: usize = 4 * 10 + 2;

const _: () = {
    let [files, search, search_root, list] = TREE_TOP_BYTES;
    assert!(HEAD_BYTES_MAX + NAME_BYTES_MAX + files + search + search_root + list <= PIECE_BYTES);
};

/// Turns content into *loads*: the ciphertext for one stack each.
///
/// [`push`](Self::push) the content. Then call [`end_level`](Self::end_level) and
/// [`climb`](Self::climb) in turn until the root comes out.
pub struct Writer {
    sealer: Sealer,
    about: About,
    base: Arc<Base>,
    /// Less than a unit.
    input: Vec<u8>,
    is_bad: bool,
    batch: Vec<Uncoded>,
    loads: Loads,
    parts: [Ladder; 4],
    /// Of all pieces, as they are stored.
    stored_bytes: u64,
    /// Where in the base the next piece is likely to be.
    base_at: usize,
    reused: BTreeSet<[StripeName; 3]>,
}

/// The index of one part, as far as it is made.
#[derive(Default)]
struct Ladder {
    level: u8,
    /// The pieces of that level that no node lists yet, and the nodes that list the others.
    lines: VecDeque<Line>,
    above: VecDeque<Line>,
    content_bytes: u64,
}

struct Line {
    entry: Entry,
    /// Where its content starts.
    offset: u64,
    home: Home,
}

#[derive(Clone, Copy)]
enum Home {
    /// At this position of the loads.
    New(u64),
    /// This piece of the base.
    Old(usize),
}

/// The last load, and the secret that will be in the key.
pub struct Root {
    pub load: Bytes,
    secret: Zeroizing<Hash>,
    head_bytes: u16,
}

impl Writer {
    /// Pieces get their nodes once this many later loads are made, so memory does not grow with
    /// them. By then the writer must know their stack: see [`placed`](Self::placed).
    pub const LOADS_UNPLACED_MAX: usize = 512;

    /// A folder's content is a stream of [`Unit`]s.
    ///
    /// # Panics
    /// If `name` is longer than [`NAME_BYTES_MAX`].
    pub fn new(salt: [u8; 32], name: String, kind: Kind) -> Self {
        assert!(name.len() <= NAME_BYTES_MAX);
        Self {
            sealer: Sealer { salt: Salt(Zeroizing::new(salt)), is_tree: false },
            about: About { name, kind, size: 0 },
            base: Arc::default(),
            input: Vec::new(),
            is_bad: false,
            batch: Vec::new(),
            loads: Loads::default(),
            parts: Default::default(),
            stored_bytes: 0,
            base_at: 0,
            reused: BTreeSet::new(),
        }
    }

    /// Makes a tree a new edition of `base`.
    pub fn with_base(self, base: Arc<Base>) -> Self {
        Self { base, ..self }
    }

    /// Takes more content, and returns the loads that it completes.
    pub fn push(&mut self, content: &[u8]) -> Vec<Bytes> {
        let (mut input, mut loads) = (mem::take(&mut self.input), Vec::new());
        input.extend_from_slice(content);
        let mut rest = &input[..];
        if (self.about.kind, self.about.size, self.sealer.is_tree) == (Kind::Folder, 0, false)
            && let [UNITS_MARK, units @ ..] = rest
        {
            (self.sealer.is_tree, rest) = (true, units);
        }
        while !self.is_bad {
            match self.take_unit(&mut rest) {
                Ok(Some((unit, plain))) => loads.extend(self.add_unit(unit, plain)),
                Ok(None) => {
                    self.input = rest.to_vec();
                    break;
                }
                Err(BadUnit) => self.is_bad = true,
            }
        }
        loads
    }

    /// Returns the loads that no further content could change. Call it only after the last push.
    pub fn flush(&mut self) -> Vec<Bytes> {
        let rest = mem::take(&mut self.input);
        self.is_bad |= self.sealer.is_tree && !rest.is_empty();
        let mut loads = Vec::new();
        if !rest.is_empty() && !self.is_bad {
            loads =
                self.add_unit(Unit { part: Part::Files, bytes: rest.len(), label: None }, &rest);
        }
        loads.extend(self.seal_batch());
        loads
    }

    /// Whether a tree's stream broke the rules for units. It must then get no key.
    pub fn is_bad(&self) -> bool {
        self.is_bad
    }

    /// Returns the last loads of this level. What is in none of them goes in the root.
    pub fn end_level(&mut self) -> Vec<Bytes> {
        let mut loads = self.flush();
        loads.extend(self.loads.cut_all(self.bytes_above()));
        loads
    }

    /// How many loads come before the first that has any of a tree's index or list. Call it once
    /// the first level has ended, and before the first climb.
    pub fn loads_of_files_alone(&self) -> usize {
        let mut later = self.parts[Part::Search as usize..].iter().flat_map(|it| &it.lines);
        let first = later.find_map(|line| match line.home {
            Home::New(position) => Some(position),
            Home::Old(_) => None,
        });
        first.map_or(self.loads.count(), |position| self.loads.cut_at(position))
    }

    /// Takes the stacks that hold the next loads, in order.
    pub fn placed(&mut self, stacks: &[Stack]) {
        self.loads.placed(stacks);
    }

    /// Takes the stacks of the remaining loads, and indexes them. Returns the root, or `None` when
    /// the index needs a level of its own.
    ///
    /// # Panics
    /// Unless every load then has its stack.
    pub fn climb(&mut self, stacks: &[Stack]) -> Option<Root> {
        self.placed(stacks);
        assert!(self.loads.are_all_placed());
        let mut is_done = true;
        for part in self.parts_in_use() {
            if !self.fits_head(part, 0) {
                self.make_nodes(part, None);
                let ladder = &mut self.parts[part as usize];
                (ladder.lines, is_done) = (mem::take(&mut ladder.above), false);
                ladder.level += 1;
            }
        }
        is_done.then(|| Root::new(self.head(), mem::take(&mut self.loads.root)))
    }

    /// The stripes of the base that the new edition needs.
    pub fn reused(&self) -> impl Iterator<Item = StripeName> {
        self.reused.iter().flatten().copied()
    }

    fn take_unit<'a>(&self, input: &mut &'a [u8]) -> Result<Option<(Unit, &'a [u8])>, BadUnit> {
        if !self.sealer.is_tree {
            let unit = Unit { part: Part::Files, bytes: UNIT_BYTES, label: None };
            return Ok(input.split_off(..UNIT_BYTES).map(|plain| (unit, plain)));
        }
        let is_over = |part| self.parts[part as usize + 1..].iter().any(|it| it.content_bytes > 0);
        match Unit::take(input)? {
            Some((unit, _)) if is_over(unit.part) => Err(BadUnit),
            unit => Ok(unit),
        }
    }

    fn add_unit(&mut self, unit: Unit, plain: &[u8]) -> Vec<Bytes> {
        self.parts[unit.part as usize].content_bytes += plain.len() as u64;
        self.batch.push(Uncoded { unit, offset: self.about.size, plain: plain.to_vec() });
        self.about.size += plain.len() as u64;
        let is_due = self.about.size - self.batch[0].offset >= BATCH_BYTES
            || self.batch.len() == 1 && coding::is_noise(plain);
        if is_due { self.seal_batch() } else { Vec::new() }
    }

    fn seal_batch(&mut self) -> Vec<Bytes> {
        let (batch, mut loads) = (mem::take(&mut self.batch), Vec::new());
        let sealed = self.sealer.seal_all(&batch, &self.base);
        for (Uncoded { unit, mut offset, plain }, pieces) in batch.into_iter().zip(sealed) {
            let mut plain = &plain[..];
            for mut made in pieces {
                if let Made::Old(number) = &mut made
                    && let Entry { content_bytes, own: Some(own), .. } = *self.base.entry(*number)
                {
                    let plain = &plain[..content_bytes as usize];
                    *number = self.base.find(0, plain, own.print, self.base_at).unwrap_or(*number);
                    self.base_at = *number + 1;
                }
                let mut line = self.line(made, offset);
                line.entry.label.clone_from(&unit.label);
                plain = &plain[line.entry.content_bytes as usize..];
                offset += line.entry.content_bytes;
                self.stored_bytes += u64::from(line.entry.stored_bytes);
                self.parts[unit.part as usize].lines.push_back(line);
                while let Some(load) = self.loads.cut_full() {
                    loads.push(load);
                    let placed = self.loads.start_of_last(Self::LOADS_UNPLACED_MAX);
                    if placed > 0 {
                        self.make_nodes(Part::Files, Some(placed));
                    }
                }
            }
        }
        loads
    }

    fn line(&mut self, made: Made, offset: u64) -> Line {
        match made {
            Made::New(entry, sealed) => {
                Line { entry, offset, home: Home::New(self.loads.add(sealed)) }
            }
            Made::Old(number) => {
                self.reused.insert(*self.base.stack(number).stripes());
                Line { entry: self.base.entry(number).clone(), offset, home: Home::Old(number) }
            }
        }
    }

    /// Lists a part's pieces in nodes: all of them, or whole nodes' worth of those before `position`.
    fn make_nodes(&mut self, part: Part, position: Option<u64>) {
        let (fanout, level) = (self.fanout(part), self.parts[part as usize].level);
        loop {
            let lines = &mut self.parts[part as usize].lines;
            let count = node_length(lines, fanout);
            let is_early = |position| {
                let is_late = |it: &Line| matches!(it.home, Home::New(at) if at >= position);
                count == lines.len() || lines.range(..count).any(is_late)
            };
            if count == 0 || position.is_some_and(is_early) {
                return;
            }
            let lines = Vec::from_iter(lines.drain(..count));
            let line = self.node(&lines, level);
            self.parts[part as usize].above.push_back(line);
        }
    }

    /// Stores the node that lists `lines`, unless the base has that very node.
    fn node(&mut self, lines: &[Line], level: u8) -> Line {
        let (plain, offset) = (self.encode(lines, level), lines[0].offset);
        let entries = || lines.iter().map(|line| &line.entry);
        let prints = Vec::from_iter(entries().filter_map(|it| it.own).flat_map(|own| own.print));
        let print = self.sealer.is_tree.then(|| print_of(&prints));
        let made = match print.and_then(|print| self.base.find(level + 1, &plain, print, 0)) {
            Some(number) => Made::Old(number),
            None => self.sealer.seal((level + 1, offset), &plain, print, plain.clone()),
        };
        let mut line = self.line(made, offset);
        self.stored_bytes += u64::from(line.entry.stored_bytes);
        line.entry.content_bytes = entries().map(|it| it.content_bytes).sum();
        line.entry.label = entries().filter_map(|it| it.label.clone()).reduce(|mut all, next| {
            all.totals += next.totals;
            all
        });
        line
    }

    /// About how many pieces a node lists. Small nodes make a lookup short, so a tree's are as small
    /// as lets the head list them all.
    fn fanout(&self, part: Part) -> usize {
        let needed = || (self.top_bytes(part) * 2 / self.top_bytes_max(part)).next_power_of_two();
        match part {
            _ if !self.sealer.is_tree => 512,
            Part::Files => 128,
            Part::Search | Part::SearchRoot => needed().clamp(32, 64),
            Part::List => needed().clamp(32, 512),
        }
    }

    fn parts_in_use(&self) -> impl Iterator<Item = Part> + use<> {
        Part::ALL.into_iter().take(if self.sealer.is_tree { Part::ALL.len() } else { 1 })
    }

    fn top_bytes_max(&self, part: Part) -> usize {
        if self.sealer.is_tree { TREE_TOP_BYTES[part as usize] } else { FILE_TOP_BYTES }
    }

    /// Whether the head can list a part's pieces, if they take `extra` bytes more.
    fn fits_head(&self, part: Part, extra: usize) -> bool {
        self.parts[part as usize].above.is_empty()
            && self.top_bytes(part) + extra <= self.top_bytes_max(part)
    }

    /// At most the length of one node for all of a part's pieces, if those that wait stay together.
    fn top_bytes(&self, part: Part) -> usize {
        let Ladder { level, lines, .. } = &self.parts[part as usize];
        let (mut entry, mut last) = (Vec::new(), None);
        let bytes = lines.iter().map(|line| {
            entry.clear();
            line.entry.encode(*level, &mut entry);
            let goes_on = last.replace(line).is_some_and(|last| self.follows(last, line));
            entry.len() + if goes_on { 0 } else { RUN_BYTES_MAX }
        });
        bytes.sum()
    }

    /// The room that the root keeps: enough for the head, and likely for all nodes to come.
    fn bytes_above(&self) -> usize {
        let runs = self.loads.cuts_to_come() * RUN_BYTES_MAX;
        let nodes = self.parts_in_use().map(|part| self.top_bytes(part)).sum::<usize>() + runs;
        match self.parts_in_use().all(|part| self.fits_head(part, runs)) {
            true => nodes + HEAD_BYTES_MAX + self.about.name.len(),
            false => nodes + PIECE_BYTES,
        }
    }

    fn follows(&self, last: &Line, next: &Line) -> bool {
        match (last.home, next.home) {
            (Home::Old(last), Home::Old(next)) => self.base.follows(last, next),
            (Home::New(start), Home::New(next)) => {
                start + u64::from(last.entry.stored_bytes) == next
                    && self.loads.cut_at(start) == self.loads.cut_at(next)
            }
            _ => false,
        }
    }

    fn encode(&self, lines: &[Line], level: u8) -> Vec<u8> {
        let mut node = Vec::new();
        for run in lines.chunk_by(|last, next| self.follows(last, next)) {
            let place = match run[0].home {
                Home::New(position) => self.loads.place(position),
                Home::Old(number) => self.base.place(number),
            };
            place.encode(run.len(), &mut node);
            run.iter().for_each(|line| line.entry.encode(level, &mut node));
        }
        node
    }

    fn head(&mut self) -> Vec<u8> {
        let mut tops = Vec::new();
        put_varying(&self.stored_bytes, &mut tops);
        for part in self.parts_in_use() {
            let Ladder { level, lines, content_bytes, .. } =
                mem::take(&mut self.parts[part as usize]);
            put_varying(&(content_bytes, level, self.encode(&Vec::from(lines), level)), &mut tops);
        }
        match &self.sealer {
            Sealer { salt, is_tree: false } => {
                head::encode(salt, &self.about, Coding::Brotli, &tops)
            }
            Sealer { salt, .. } => {
                head::encode(&salt.for_tree_head(), &self.about, Coding::Tree, &tops)
            }
        }
    }
}

/// How many of `lines` the next node lists. In a tree their content decides, so that the nodes
/// after a change soon end where the earlier edition's did.
fn node_length(lines: &VecDeque<Line>, fanout: usize) -> usize {
    let mut bytes = 0;
    let is_last = |(count, line): (usize, &Line)| {
        let Some(own) = line.entry.own else { return count == fanout };
        let label_bytes = line.entry.label.as_ref().map_or(0, |it| LABEL_BYTES_MAX + it.key.len());
        bytes += RUN_BYTES_MAX + ENTRY_BYTES_MAX + label_bytes;
        let is_chosen = u64::from_be_bytes(own.print).is_multiple_of(fanout as u64 / 2);
        count >= fanout / 2 && is_chosen || count == 2 * fanout || bytes >= NODE_BYTES_FULL
    };
    (1..).zip(lines).position(is_last).map_or(lines.len(), |last| last + 1)
}

impl Root {
    /// From the plain head, and what follows it in its stack.
    pub(super) fn new(mut load: Vec<u8>, mut rest: Vec<u8>) -> Self {
        let (secret, head_bytes) = (head::seal(&mut load), load.len() as u16);
        load.append(&mut rest);
        Self { load: load.into(), secret, head_bytes }
    }

    /// The file's key, given the stack that holds this load.
    pub fn into_key(self, root: Stack) -> FileKey {
        let used_bytes = self.load.len() as u32;
        FileKey { secret: self.secret, root, head_bytes: self.head_bytes, used_bytes }
    }
}
