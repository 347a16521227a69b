//! What an earlier try's payments are worth to a folder whose search index has changed since.
//!
//! It lays the folder out under that try's salt, and looks each load up in the checkpoint.

use std::{collections::BTreeSet, mem, sync::Arc};

use shelf_format::layout::Base;

use super::{
    Meter, Reuse,
    checkpoint::{Records, TAG_BYTES, digest_of},
    meter::StackOf,
    source::CHUNK_BYTES,
};

/// Takes a tree's stream in parts of any length. It compresses them, so its methods block.
pub struct Rehearsal {
    name: String,
    base: Option<Arc<Base>>,
    /// The salt depends on it, so the meter starts once it is whole.
    first_chunk: Vec<u8>,
    meter: Option<Meter>,
    search: Search,
}

/// Which of the loads so far the checkpoint has.
struct Search {
    records: Records,
    found: BTreeSet<[u8; TAG_BYTES]>,
    loads: usize,
    /// How many were found before the first that was not.
    found_in_a_row: usize,
}

impl Rehearsal {
    pub fn of_checkpoint(saved: &[u8], name: &str, base: Option<Arc<Base>>) -> Self {
        let records = Records::in_file(saved);
        let search = Search { records, found: BTreeSet::new(), loads: 0, found_in_a_row: 0 };
        Self { name: name.into(), base, first_chunk: Vec::new(), meter: None, search }
    }

    pub fn push(&mut self, content: &[u8]) {
        if let Some(meter) = &mut self.meter {
            return meter.push_placing(content, &mut self.search.stack_of());
        }
        self.first_chunk.extend_from_slice(content);
        if self.first_chunk.len() >= CHUNK_BYTES {
            self.meter = Some(self.start());
        }
    }

    /// `is_untouched` says whether the disk's times show no change of the folder since the first try.
    pub fn finish(mut self, is_untouched: impl FnOnce() -> bool) -> Reuse {
        let meter = self.meter.take().unwrap_or_else(|| self.start());
        let counts = meter.finish_placing(&mut self.search.stack_of());
        let Search { records, found, found_in_a_row, .. } = self.search;
        let stale = records.sent_but(&found);
        // Up to 0.8 a record did not tell the files from the index. The loads must then show that
        // the files are the same, and for the last files and the names, the disk must.
        let are_files_alike = stale.iter().all(|(sent, _)| sent.names_its_source())
            || found_in_a_row >= counts.of_files_alone && is_untouched();
        // Once a key may be out, only the very same loads share its salt.
        let is_another = records.was_saved() && found_in_a_row < counts.all;
        if found.is_empty() || !are_files_alike || is_another {
            return Reuse::Nothing;
        }
        Reuse::AllBut(stale.iter().filter(|(_, is_paid)| *is_paid).count() as u32)
    }

    fn start(&mut self) -> Meter {
        let read = mem::take(&mut self.first_chunk);
        let salt = self.search.records.salt(&read[..read.len().min(CHUNK_BYTES)]);
        let mut meter = Meter::with_salt(salt, self.name.clone(), self.base.clone());
        meter.push_placing(&read, &mut self.search.stack_of());
        meter
    }
}

impl Search {
    fn stack_of(&mut self) -> impl StackOf {
        |load: &[u8]| {
            let mark = self.records.mark(digest_of(load));
            let is_in_a_row = self.found_in_a_row == self.loads;
            self.loads += 1;
            let (stack, _) = self.records.find(&mark)?;
            self.found.insert(mark.tag);
            self.found_in_a_row += usize::from(is_in_a_row);
            Some(stack)
        }
    }
}
