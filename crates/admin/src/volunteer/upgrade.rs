//! The upgrade from version 0.2, whose guards held a third of the copies: `server upgrade-check`
//! before it, and freeing a guard's disk after it.

use std::{collections::BTreeSet, fs, ops::RangeInclusive, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use shelf_net::{
    identity::ServerId,
    placement::{COPIES, HOLDER_HOUSES},
    roster::{Member, Roster},
};
use shelf_server::holder::REPAIR_RESERVE_PERCENT;
use shelf_store::{FileDisk, SLOT_BYTES, Store, StoreKey, disk_bytes_for};

use super::Folder;

/// Covers the error of judging a network by one server, and shares of the ring that are uneven.
const MARGIN: f64 = 1.1;

/// What one server's store says about the whole network. Blocks are spread evenly over the ring.
struct Estimate {
    /// Distinct blocks.
    blocks: f64,
    /// The holders' slots, and how many they need for three copies and the repair reserve.
    slots: f64,
    slots_needed: f64,
}

/// Says whether the holders have room for the guards' copies. It changes nothing and calls nobody,
/// so it works beside a running server of either version.
pub fn check(folder: &Folder) -> Result<()> {
    let (settings, identity) = (folder.settings()?, folder.identity()?);
    let (roster, path) = (folder.directory(&settings)?.current(), folder.file(&settings.blocks));
    let me = roster
        .member(&ServerId::of(&identity))
        .context("the saved roster does not list this server")?;
    let open = || {
        Store::open(
            Arc::new(FileDisk::inspect(&path)?),
            &StoreKey::derive(&identity),
            shelf_runtime::random(),
        )
    };
    let store =
        open().with_context(|| format!("cannot read the block store {}", path.display()))?;
    ensure!(
        !store.is_empty(),
        "this server has no blocks to judge by. Run the check on a middle or courier that has them"
    );

    let holders = || HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
    let operators = holders().map(|member| member.operator).collect::<BTreeSet<_>>().len();
    let Estimate { blocks, slots, slots_needed } = Estimate::new(&roster, me, &store);
    let size = |slots: f64| ByteSize((slots * SLOT_BYTES as f64).ceil() as u64);
    let figures = format!(
        "Judging by this server's share, the network has about {blocks:.0} blocks. Its {} middles and \
         couriers have {}, and need {} for three copies and repair's reserve",
        holders().count(),
        size(slots),
        size(slots_needed)
    );
    ensure!(
        operators >= COPIES,
        "middles and couriers have {operators} operators, and need {COPIES}. Admit another first"
    );
    ensure!(
        slots_needed <= slots,
        "add {} of room among middles and couriers, which is {:.0}% more. {figures}. If you upgrade \
         without it nothing is lost, but guards keep their blocks and publishes are refused",
        size(slots_needed - slots),
        ((slots_needed / slots - 1.0) * 100.0).ceil()
    );
    println!("There is enough room to upgrade. {figures}.");
    Ok(())
}

impl Estimate {
    fn new(roster: &Roster, me: &Member, store: &Store) -> Self {
        // Both versions put a block on the first server of each holder house, and 0.2 on the first guard.
        let first = roster.ring().arcs(&me.id(), 1);
        let width = |arc: &RangeInclusive<u64>| (arc.end() - arc.start()) as f64 / u64::MAX as f64;
        let held: u64 = first.iter().map(|arc| store.summary(arc).count).sum();
        let blocks = held as f64 / first.iter().map(width).sum::<f64>();
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        let points: f64 = holders.map(|member| f64::from(member.points)).sum();
        let usable = 1.0 - REPAIR_RESERVE_PERCENT as f64 / 100.0;
        Self {
            blocks,
            slots: store.slots() as f64 * points / f64::from(me.points),
            slots_needed: blocks * COPIES as f64 * MARGIN / usable,
        }
    }
}

/// Replaces a guard's empty store with the smallest there is, and gives its space back at once.
///
/// A kill at any moment leaves one store or the other.
pub fn free_disk(folder: &Folder) -> Result<()> {
    let (settings, identity) = (folder.settings()?, folder.identity()?);
    let path = folder.file(&settings.blocks).canonicalize()?;
    let new = path.with_added_extension("empty");
    let _ = fs::remove_file(&new);
    let disk = Arc::new(FileDisk::create(&new, disk_bytes_for(1))?);
    Store::create(disk, &StoreKey::derive(&identity), shelf_runtime::random())?;
    let old = fs::File::options().write(true).open(&path)?;
    fs::rename(&new, &path)?;
    fs::File::open(path.parent().unwrap_or(folder.path()))?.sync_all()?;
    // The server still has the old file open, which would keep its space in use.
    Ok(old.set_len(0)?)
}
