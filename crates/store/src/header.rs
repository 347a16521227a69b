//! The header and its spare, which say how many slots there are.
//!
//! The disk's length does not say it: a store that is being resized has noise after its end.

use std::io;

use rand::rngs::StdRng;
use shelf_format::BLOCK_BYTES;

use crate::{
    Disk, StoreError, StoreKey,
    layout::{Layout, SLOTS_PER_PAGE, disk_bytes_for, slots_in},
    page::PAGE_BYTES,
    slot::Volume,
    table::{FREE, UNKNOWN},
};

const VERSION: u32 = 1;
/// How many of the table's entries are looked for among the slots.
const SAMPLES: usize = 8;
/// How many slots are searched for a label, before the disk is taken for someone else's.
const SLOTS_SEARCHED: usize = 4096;

impl Layout {
    /// Reads either copy of the header. Without a spare, one bad sector would cost every block.
    pub fn read(disk: &dyn Disk, key: &StoreKey) -> Result<Self, StoreError> {
        let largest = Self { slots: slots_in(disk.len()) };
        if largest.slots == 0 {
            return Err(StoreError::NotOurs);
        }
        match read_header(disk, key, 0) {
            Err(error @ (StoreError::Io(_) | StoreError::NotOurs)) => {
                recover(Volume { disk, key, layout: largest }, error)
            }
            // A shrink has cut the file, and its write of this header never reached the device.
            Err(StoreError::Truncated)
                if largest.is_header_at(disk, key, largest.header_offsets()[1])? =>
            {
                Ok(largest)
            }
            outcome => outcome,
        }
    }

    /// Writes each copy of the header that is missing, damaged or outdated.
    pub fn write(self, disk: &dyn Disk, key: &StoreKey, rng: &mut StdRng) -> io::Result<()> {
        let is_wrong = |offset: &u64| !self.is_header_at(disk, key, *offset).unwrap_or(false);
        let mut wrong = self.header_offsets().into_iter().filter(is_wrong);
        wrong.try_for_each(|offset| self.write_header(disk, key, offset, rng))
    }

    /// Writes one copy of the header.
    pub fn write_header(
        self,
        disk: &dyn Disk,
        key: &StoreKey,
        offset: u64,
        rng: &mut StdRng,
    ) -> io::Result<()> {
        disk.write_at(offset, &key.seal(offset, self.fields().as_flattened(), rng))
    }

    /// Writes the second header with `note` after it. The first stays whole whatever happens.
    pub fn write_note(
        self,
        disk: &dyn Disk,
        key: &StoreKey,
        note: &[u8],
        rng: &mut StdRng,
    ) -> io::Result<()> {
        let [_, offset] = self.header_offsets();
        let len = u8::try_from(note.len()).map_err(|_| io::Error::other("the note is too long"))?;
        let content = [self.fields().as_flattened(), &[len], note].concat();
        disk.write_at(offset, &key.seal(offset, &content, rng))
    }

    /// What [`Self::write_note`] wrote, unless that header has been damaged or replaced since.
    pub fn read_note(self, disk: &dyn Disk, key: &StoreKey) -> Option<Vec<u8>> {
        let [_, offset] = self.header_offsets();
        let mut page = [0; PAGE_BYTES];
        disk.read_at(offset, &mut page).ok()?;
        let rest = key.open(offset, &mut page)?.strip_prefix(self.fields().as_flattened())?;
        let (len, note) = rest.split_first()?;
        Some(note[..usize::from(*len)].to_vec())
    }

    fn fields(self) -> [[u8; 4]; 3] {
        [VERSION, BLOCK_BYTES as u32, self.slots as u32].map(u32::to_le_bytes)
    }

    /// Whether the page at `offset` is this layout's header.
    pub fn is_header_at(self, disk: &dyn Disk, key: &StoreKey, offset: u64) -> io::Result<bool> {
        match read_header(disk, key, offset) {
            Err(StoreError::Io(error)) => Err(error),
            header => Ok(header.is_ok_and(|layout| layout == self)),
        }
    }
}

/// Finds the layout of a store whose first header failed with `error`. It never guesses: under a
/// wrong layout every block would look damaged, and be dropped.
fn recover(largest: Volume, error: StoreError) -> Result<Layout, StoreError> {
    let Volume { disk, key, layout } = largest;
    let has_spare =
        |it: &Layout| it.is_header_at(disk, key, it.header_offsets()[1]).unwrap_or(false);
    let with_pages = |pages: usize| {
        let slots = (pages - 1) * SLOTS_PER_PAGE + 1..=layout.slots.min(pages * SLOTS_PER_PAGE);
        slots.rev().map(|slots| Layout { slots })
    };
    let (mut samples, mut pages_seen, mut is_used) = (Vec::new(), 0, false);
    for page in 0..layout.table_pages() {
        let Ok(Some(entries)) = largest.read_table_page(page) else { continue };
        pages_seen = page + 1;
        is_used |= entries.iter().any(|entry| *entry != FREE);
        let used =
            largest.slots_of(page).zip(entries).filter(|it| ![FREE, UNKNOWN].contains(&it.1));
        samples.extend(used.take(SAMPLES - samples.len()));
        if samples.len() == SAMPLES {
            break;
        }
    }
    if let Some(pages) = table_pages_shown_by(largest, &samples) {
        let spare = with_pages(pages).find(has_spare);
        return spare.or(with_pages(pages).next()).ok_or(error);
    }
    if has_spare(&layout) {
        return Ok(layout);
    }
    if pages_seen == 0 && !has_sealed_page(largest) {
        return Err(error);
    }
    let is_empty = !is_used && pages_seen == layout.table_pages();
    let spare = (pages_seen > 0).then(|| with_pages(pages_seen).find(has_spare)).flatten();
    // A growth erases the table while the spare is still at the old end, which may be anywhere.
    let anywhere = || (1..layout.slots).rev().map(|slots| Layout { slots }).find(has_spare);
    spare.or(is_empty.then_some(layout)).or_else(anywhere).ok_or(StoreError::SizeInDoubt)
}

/// Whether any page near the start was sealed with this key, however long the table is.
fn has_sealed_page(Volume { disk, key, layout }: Volume) -> bool {
    let end = layout.slot_offset(layout.slots.min(SLOTS_SEARCHED) as u32);
    (0..end).step_by(PAGE_BYTES).any(|offset| {
        let mut page = [0; PAGE_BYTES];
        disk.read_at(offset, &mut page).is_ok() && key.open(offset, &mut page).is_some()
    })
}

/// The table's length in pages: the one under which most of these slots hold these positions.
fn table_pages_shown_by(largest: Volume, samples: &[(usize, u64)]) -> Option<usize> {
    let (mut most, mut best) = (0, None);
    for pages in (1..=largest.layout.table_pages()).rev() {
        let volume = Volume { layout: Layout { slots: pages * SLOTS_PER_PAGE }, ..largest };
        let holds = |(slot, position): &&(usize, u64)| {
            volume.read_address(*slot as u32).is_ok_and(|found| found.position() == *position)
        };
        let matches = samples.iter().filter(holds).count();
        if matches > most {
            (most, best) = (matches, Some(pages));
        }
        if 2 * most > samples.len() {
            break;
        }
    }
    best
}

fn read_header(disk: &dyn Disk, key: &StoreKey, offset: u64) -> Result<Layout, StoreError> {
    let mut page = [0; PAGE_BYTES];
    disk.read_at(offset, &mut page)?;
    let (fields, _) = key.open(offset, &mut page).ok_or(StoreError::NotOurs)?.as_chunks();
    let [version, block_bytes, slots] = [0, 1, 2].map(|at| u32::from_le_bytes(fields[at]));
    if version != VERSION || block_bytes as usize != BLOCK_BYTES {
        return Err(StoreError::Version(version));
    }
    if disk_bytes_for(slots as usize) > disk.len() {
        return Err(StoreError::Truncated);
    }
    Ok(Layout { slots: slots as usize })
}
