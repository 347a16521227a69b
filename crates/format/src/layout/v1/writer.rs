//! Lays a stream into stacks exactly as versions 0.2 to 0.5 did.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use zeroize::Zeroizing;

use super::{ENTRY_BYTES, Entry, FANOUT, deflate, encode_run, pieces_at, top_level};
use crate::{
    layout::{
        NAME_BYTES_MAX, PIECE_BYTES, Root, SIZE_MAX,
        head::{self, About, Coding, Kind},
        node::{Place, RUN_BYTES_MAX},
        piece::Salt,
    },
    stack::Stack,
    stripe::STRIPE_DATA_BYTES,
};

/// The root is given this much where it fits: about a round trip of a visit. It takes more
/// only to save a stack, because a publish ends with the root's upload.
const ROOT_BYTES: usize = 15 * PIECE_BYTES;
/// The same for [`Writer::with_short_root`].
const SHORT_ROOT_BYTES: usize = 4 * PIECE_BYTES;

/// It is used as [`crate::layout::Writer`] is.
pub struct Writer {
    salt: Salt,
    about: About,
    coding: Coding,
    level: u8,
    /// Pieces of this level that are in no load yet.
    waiting: VecDeque<Sealed>,
    waiting_bytes: usize,
    /// The entries of each load of this level.
    loads: Vec<Vec<Entry>>,
    /// The entries of this level that go in the root.
    in_root: Vec<Entry>,
    /// The end of the root stack, which grows towards the head.
    root: Vec<u8>,
    root_bytes_wanted: usize,
}

/// A piece as it is stored, with its line in the index.
struct Sealed {
    entry: Entry,
    bytes: Vec<u8>,
}

impl Writer {
    /// # Panics
    /// If `name` is longer than [`NAME_BYTES_MAX`].
    pub fn new(salt: [u8; 32], name: String, kind: Kind) -> Self {
        assert!(name.len() <= NAME_BYTES_MAX);
        Self {
            salt: Salt(Zeroizing::new(salt)),
            about: About { name, kind, size: 0 },
            coding: Coding::Plain,
            level: 0,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            loads: Vec::new(),
            in_root: Vec::new(),
            root: Vec::new(),
            root_bytes_wanted: ROOT_BYTES,
        }
    }

    /// Cuts the last loads as version 0.3 did, for a publish that has already paid for those.
    pub fn with_short_root(self) -> Self {
        Self { root_bytes_wanted: SHORT_ROOT_BYTES, ..self }
    }

    /// Takes more content, and returns the loads that it completes.
    ///
    /// # Panics
    /// If an earlier call's length was no multiple of [`PIECE_BYTES`], or past [`SIZE_MAX`].
    pub fn push(&mut self, content: &[u8]) -> Vec<Bytes> {
        let mut loads = Vec::new();
        for plain in content.chunks(PIECE_BYTES) {
            let size = self.about.size;
            assert!(size.is_multiple_of(PIECE_BYTES as u64) && size < SIZE_MAX);
            let packed = deflate(plain).inspect(|_| self.coding = Coding::Deflate);
            self.add(size / PIECE_BYTES as u64, plain, packed);
            self.about.size += plain.len() as u64;
            // A stack's worth stays behind, because the root may take it.
            if self.waiting_bytes >= 2 * STRIPE_DATA_BYTES {
                loads.push(self.cut_load(0));
            }
        }
        loads
    }

    /// Returns the last loads of this level. What is in none of them goes in the root.
    pub fn end_level(&mut self) -> Vec<Bytes> {
        let room = STRIPE_DATA_BYTES.saturating_sub(self.root.len() + self.bytes_above_max());
        let spared = room.min(self.root_bytes_wanted);
        let loads =
            std::iter::from_fn(|| (self.waiting_bytes > room).then(|| self.cut_load(spared)));
        let loads = loads.collect();
        let (entries, mut bytes) = join(self.waiting.drain(..));
        bytes.append(&mut self.root);
        (self.in_root, self.root, self.waiting_bytes) = (entries, bytes, 0);
        loads
    }

    /// Takes the stacks that hold this level's loads, in order, and indexes them. Returns the
    /// root, or `None` when the index needs a level of its own.
    ///
    /// # Panics
    /// Unless there is one stack for each load of this level.
    pub fn climb(&mut self, stacks: &[Stack]) -> Option<Root> {
        let mut nodes = self.index(stacks).into_iter();
        if self.level == top_level(self.about.size) {
            let top = nodes.next().unwrap_or_default();
            let head = head::encode(&self.salt, &self.about, self.coding, &top);
            return Some(Root::new(head, mem::take(&mut self.root)));
        }
        self.level += 1;
        (0..).zip(nodes).for_each(|(number, node)| self.add(number, &node, None));
        None
    }

    fn add(&mut self, number: u64, plain: &[u8], packed: Option<Vec<u8>>) {
        let mut bytes = packed.unwrap_or_else(|| plain.to_vec());
        let hash = self.salt.hash(self.level, number, plain);
        self.salt.cipher(&hash, &mut bytes);
        self.waiting_bytes += bytes.len();
        let entry = Entry { hash, stored_bytes: bytes.len() as u16 };
        self.waiting.push_back(Sealed { entry, bytes });
    }

    /// Takes pieces until the stack is full, or no more than `spared` bytes are left.
    fn cut_load(&mut self, spared: usize) -> Bytes {
        let mut room = STRIPE_DATA_BYTES;
        let (entries, bytes) = join(std::iter::from_fn(|| {
            let more = self.waiting_bytes > spared;
            let piece = self.waiting.pop_front_if(|piece| more && piece.bytes.len() <= room)?;
            room -= piece.bytes.len();
            self.waiting_bytes -= piece.bytes.len();
            Some(piece)
        }));
        self.loads.push(entries);
        bytes.into()
    }

    /// An upper bound on the head and on all the nodes that are yet to be made.
    fn bytes_above_max(&self) -> usize {
        let count = |level| pieces_at(level, self.about.size) as usize;
        let loads_max = |bytes: usize| bytes.div_ceil(STRIPE_DATA_BYTES - PIECE_BYTES + 1);
        let mut loads = self.loads.len() + loads_max(self.waiting_bytes);
        let mut total = head::FIXED_BYTES + self.about.name.len();
        for level in self.level..=top_level(self.about.size) {
            // Each load starts a run, and so do the root and each new node.
            let bytes = count(level) * ENTRY_BYTES + (loads + count(level + 1)) * RUN_BYTES_MAX;
            loads = loads_max(bytes);
            total += bytes;
        }
        total
    }

    /// The encoded nodes that list this level.
    fn index(&mut self, stacks: &[Stack]) -> Vec<Vec<u8>> {
        assert_eq!(stacks.len(), self.loads.len());
        let places = stacks.iter().map(|stack| Place::Stack { stack: *stack, offset: 0 });
        let root = (Place::Root { from_end: self.root.len() as u32 }, mem::take(&mut self.in_root));
        let (mut nodes, mut node, mut room) = (Vec::new(), Vec::new(), FANOUT as usize);
        for (mut place, entries) in places.zip(mem::take(&mut self.loads)).chain([root]) {
            let mut rest = &entries[..];
            while !rest.is_empty() {
                let run;
                (run, rest) = rest.split_at(room.min(rest.len()));
                encode_run(place, run, &mut node);
                place = place.after(run.iter().map(|it| u32::from(it.stored_bytes)).sum());
                room -= run.len();
                if room == 0 {
                    node.shrink_to_fit();
                    nodes.push(mem::take(&mut node));
                    room = FANOUT as usize;
                }
            }
        }
        nodes.extend((!node.is_empty()).then_some(node));
        nodes
    }
}

fn join(pieces: impl IntoIterator<Item = Sealed>) -> (Vec<Entry>, Vec<u8>) {
    let (entries, bytes): (_, Vec<_>) =
        pieces.into_iter().map(|piece| (piece.entry, piece.bytes)).unzip();
    (entries, bytes.concat())
}
