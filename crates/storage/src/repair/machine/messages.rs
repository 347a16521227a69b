//! What goes into the [`Machine`](super::Machine), and what comes out.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use shelf_format::BlockAddress;
use shelf_net::{identity::ServerId, placement::COPIES, roster::Roster};
use tokio::time::Instant;

use super::{Attempt, Delivery, Fetch, Losses, Ranges, Risk, SearchStep, Sweep, Swept};

/// Work that needs the disk, the network or much time. Each ends in one [`Event`].
pub enum Job {
    /// Ask some guards whether the upgrade from version 0.2 is still under way.
    AskGuards,
    /// Work out what a change of the roster, or a peer's lost disk, means for this store.
    Review(Review),
    /// Count the copies of the blocks in these ranges, and offer those that are missing.
    Survey(Vec<(RangeInclusive<u64>, Attempt)>),
    /// Remove each copy whose provers show that they have the block.
    RemoveSurplus(Vec<Surplus>),
    /// Pull or decode blocks, and store them.
    Fetch(Fetch),
    /// Compare digests with a few co-holders, and have them prove a sample.
    Sweep(Sweep),
    /// Tell every holder that this server has lost blocks.
    Announce,
    /// Read the next few blocks, so that the store finds any rot.
    Scrub { from: u64 },
    /// Ask co-holders for blocks that rotted here.
    ReportDamage(Vec<u64>),
    /// Look through some of the store for blocks whose next column is at risk.
    Search(SearchStep),
    /// Have these blocks decoded if they have no copy. Each comes with the time since its first check.
    Rebuild(Vec<(BlockAddress, Duration)>),
}

/// Something that happened. Those in the second half are the results of [`Job`]s.
pub enum Event {
    RosterChanged(Arc<Roster>),
    /// A peer says that it has lost blocks.
    PeerWiped(ServerId),
    /// The copies of the blocks in these ranges need a survey.
    Check(Ranges),
    /// A copy has become permanent here.
    Saved(u64),
    /// A block that had no saved copy has been saved here from a spare one.
    Restored(BlockAddress),
    /// The store dropped a block that failed its check.
    Damaged(u64),
    SawFullServer,
    /// A peer lists a block that it cannot prove.
    Cheated(ServerId),
    /// A peer lists blocks, and does not answer when it is asked to prove them.
    Stalled(ServerId),

    /// Whether most of those that answered are draining.
    AskedGuards(Option<bool>),
    Reviewed {
        changed: Ranges,
        losses: Losses,
        risk: Risk,
    },
    Surveyed(Surveyed),
    /// Where copies went.
    RemovedSurplus(Ranges),
    Fetched {
        fetch: Fetch,
        deliveries: Vec<Delivery>,
        received: usize,
    },
    Swept(Swept),
    Announced,
    Scrubbed {
        next_from: u64,
        read: usize,
        held: usize,
        next_columns: Vec<BlockAddress>,
    },
    ReportedDamage {
        is_still_missing: bool,
    },
    Searched {
        step: SearchStep,
        next_slot: Option<usize>,
        next_columns: Vec<BlockAddress>,
    },
    /// The blocks that need no more checks, and other lost columns of their stripes.
    RequestedRebuilds {
        settled: Vec<BlockAddress>,
        lost: Vec<BlockAddress>,
    },
}

/// What has changed since the last review.
pub struct Review {
    pub now: Instant,
    pub old: Arc<Roster>,
    pub new: Arc<Roster>,
    pub wiped: Vec<ServerId>,
    /// The holders that were off the roster at the start. A restart forgets the search for their blocks.
    pub absent: Vec<ServerId>,
    /// The earlier losses that still matter.
    pub losses: Losses,
}

/// The result of a survey.
#[derive(Default)]
pub struct Surveyed {
    /// What did not fit into this one, or has surplus copies that may go only later.
    pub postponed: Vec<(RangeInclusive<u64>, Attempt)>,
    pub unsettled: Vec<Unsettled>,
    pub surplus: Vec<Surplus>,
    /// How many blocks it covered.
    pub blocks: usize,
}

/// A range that needs another survey.
pub struct Unsettled {
    pub range: RangeInclusive<u64>,
    pub attempt: Attempt,
    /// Whether a block there lacks a copy, and does not merely have one in the wrong place.
    pub is_short: bool,
}

/// Copies here that three servers ahead of this one say they have.
pub struct Surplus {
    pub positions: Vec<u64>,
    pub provers: [ServerId; COPIES],
}
