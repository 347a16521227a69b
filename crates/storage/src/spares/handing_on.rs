//! Finds another keeper for a copy that a new or moved block has pushed out, if its block needs it (B3802).
//!
//! Disks fill unevenly, so some keepers run out of third copies to give up while most have many.
//! The next keeper learns only who kept the copy before, and it takes no needed copy's place.

use futures::{FutureExt, StreamExt, stream};
use shelf_format::CheckedBlock;
use shelf_store::SpareCopy;
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::{
    Due, Spares,
    calls::{Offer, Urgency, Word},
    giving::CALL_MAX,
    thirds,
};

/// The copies that may wait in memory: 8 MiB. Any more are left to the timetable.
const WAITING_MAX: usize = 256;
const COPIES_AT_ONCE: usize = 8;
const DRAWS: usize = 16;

/// A copy that is no longer on the disk.
pub type Ousted = (Due, CheckedBlock);

pub fn queue() -> (Sender<Ousted>, Receiver<Ousted>) {
    mpsc::channel(WAITING_MAX)
}

impl Spares {
    /// Reads those of `copies` that their blocks need, before they are erased.
    pub(super) async fn save_needed(&self, copies: &[SpareCopy]) {
        let room = self.room();
        let dated =
            copies.iter().filter_map(|it| Some(Due { round: it.round?, position: it.position }));
        for due in Vec::from_iter(dated.filter(|it| room.needs(*it))) {
            let Ok(place) = self.ousted.try_reserve() else { return };
            if let Some(block) = self.on_disk(move |store| store.get_spare(due.position)).await {
                place.send((due, block));
            }
        }
    }

    pub(super) async fn hand_on_ousted(&self, mut inbox: Receiver<Ousted>) {
        let copies = stream::poll_fn(|context| inbox.poll_recv(context));
        copies.for_each_concurrent(COPIES_AT_ONCE, |it| self.hand_on(it).map(drop)).await;
    }

    /// Returns whether another keeper has taken it.
    pub(super) async fn hand_on(&self, (due, block): Ousted) -> bool {
        let (roster, peers) = (self.node.directory.current(), self.node.peers.background());
        let urgency = Urgency::Polite;
        for _ in 0..DRAWS {
            let keeper = self.draw_keeper(due.position, |id| thirds::allows(&roster, due, id));
            let Some(keeper) = keeper else { continue };
            if peers.call(&keeper, &Offer { due, urgency }, CALL_MAX).await != Ok(Word::Send) {
                continue;
            }
            self.pace(1).await;
            if self.send(&keeper, due.round, urgency, block.clone(), CALL_MAX).await == Ok(true) {
                return true;
            }
        }
        false
    }
}
