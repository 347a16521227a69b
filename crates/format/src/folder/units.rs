//! Cuts a folder into the units that the layout stores.
//!
//! Names and content decide where the cuts fall, and positions do not. So a change moves only the
//! cuts near it, and a new edition finds its other units among the pieces of the old one.

use std::{collections::HashSet, io};

use super::{Label, Manifest, Totals, key_of, list::Record, split};
use crate::layout::{PIECE_BYTES, Part, UNIT_BYTES, UNITS_MARK, Unit, put_varying};

/// Files share units in runs of about this length. A file that grows moves the rest of its run.
const RUN_BYTES: u64 = 512 << 10;
/// Once so much of a run has names that it had before, names may never end it.
const REPEATED_BYTES_MAX: u64 = 2 * RUN_BYTES;
/// A leaf has at least the first length, and then ends after about the second more.
const LEAF_BYTES: (usize, u64) = (10 << 10, 6 << 10);

/// Takes each file in the manifest's order, then any search index, and then the list. It passes on
/// the stream that a [`Writer`](crate::layout::Writer) takes, in parts of up to [`UNIT_BYTES`].
pub struct Units<F> {
    send: F,
    part: Part,
    pending: Vec<u8>,
    stretch: Stretch,
}

/// The files since the last cut that a name chose.
#[derive(Default)]
struct Stretch {
    names: HashSet<u64>,
    repeated_bytes: u64,
    /// The last one's, where content must choose the cuts.
    content: Option<blake3::Hasher>,
}

impl<F: FnMut(&[u8]) -> io::Result<()>> Units<F> {
    pub fn new(mut send: F) -> io::Result<Self> {
        send(&[UNITS_MARK])?;
        Ok(Self { send, part: Part::Files, pending: Vec::new(), stretch: Stretch::default() })
    }

    /// Call it before each file's content.
    pub fn begin_file(&mut self, path: &[u8], size: u64) -> io::Result<()> {
        // Two names tell most files apart, and stay the same when a folder above them is renamed.
        let names = &path[split(split(path).0).0.len()..];
        let (name, last) = (draw(blake3::hash(names)), self.stretch.content.take());
        if is_chosen(name, size, RUN_BYTES) {
            self.stretch = Stretch::default();
            return self.cut(None);
        }
        let stretch = &mut self.stretch;
        if stretch.repeated_bytes > REPEATED_BYTES_MAX {
            stretch.content = Some(blake3::Hasher::new());
        } else if size > 0 && !stretch.names.insert(name) {
            stretch.repeated_bytes += size;
        }
        match last {
            Some(last) if is_chosen(draw(last.finalize()), last.count(), RUN_BYTES) => {
                self.cut(None)
            }
            _ => Ok(()),
        }
    }

    pub fn content(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        if let Some(content) = &mut self.stretch.content {
            content.update(bytes);
        }
        while let Some(rest_of_unit) = bytes.split_off(..UNIT_BYTES - self.pending.len()) {
            self.pending.extend_from_slice(rest_of_unit);
            self.cut(None)?;
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
    }

    /// Takes a block of the search index, which will share no piece with another.
    pub fn search_block(&mut self, block: &[u8]) -> io::Result<()> {
        block.chunks(UNIT_BYTES).try_for_each(|unit| {
            self.cut(None)?;
            self.part = Part::Search;
            self.pending.extend_from_slice(unit);
            Ok(())
        })
    }

    /// Ends the stream with the list. The manifest must be in the list's order.
    pub fn finish(mut self, manifest: &Manifest) -> io::Result<()> {
        if self.part == Part::Search {
            self.part = Part::SearchRoot;
        }
        self.cut(None)?;
        self.part = Part::List;
        let held = manifest.totals();
        let (mut label, mut last_key) = (None::<Label>, Vec::new());
        let (mut parent, mut path) = (None, Vec::new());
        for (index, entry) in manifest.entries().iter().enumerate() {
            if label.is_none() || entry.parent() != parent {
                parent = entry.parent();
                path = parent.map(|it| manifest.path(&manifest.entries()[it])).unwrap_or_default();
                put_varying(&Record::In(&path), &mut self.pending);
            }
            let name = manifest.name(entry);
            let record = match entry.size() {
                Some(size) => Record::File(name, size),
                None => Record::Folder(name, held.get(&Some(index)).copied().unwrap_or_default()),
            };
            put_varying(&record, &mut self.pending);
            let key = key_of(&path, name);
            let begun = label.get_or_insert_with(|| {
                let shared = key.iter().zip(&last_key).take_while(|(a, b)| a == b).count();
                Label { totals: Totals::default(), key: key[..key.len().min(shared + 1)].into() }
            });
            begun.totals += Totals::of_entry(entry.size(), parent.is_none());
            let is_full = self.pending.len() > PIECE_BYTES - super::KEY_BYTES_MAX;
            let weight = name.len() as u64 + 4;
            if is_full
                || self.pending.len() > LEAF_BYTES.0
                    && is_chosen(draw(blake3::hash(&key)), weight, LEAF_BYTES.1)
            {
                self.cut(label.take())?;
            }
            last_key = key;
        }
        self.cut(label)
    }

    fn cut(&mut self, label: Option<Label>) -> io::Result<()> {
        if !self.pending.is_empty() {
            let unit =
                Unit { part: self.part, bytes: self.pending.len(), label: label.map(Box::new) };
            (self.send)(&unit.encode())?;
            (self.send)(&self.pending)?;
            self.pending.clear();
        }
        Ok(())
    }
}

fn draw(hash: blake3::Hash) -> u64 {
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// True with a chance of `weight` in `of`.
fn is_chosen(draw: u64, weight: u64, of: u64) -> bool {
    draw % of < weight
}
