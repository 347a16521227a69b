//! The two calls between the seats of a group, and their answers.

use std::{future::ready, marker::PhantomData, sync::Arc};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    roster::House,
    rpc::{Call, Router},
    seats::{Group, SeatsId},
};

use super::{Handover, Stage, Summary, Table, history::LastSeats};

/// Asks how far a server has come in some groups, each with the seats that the caller sees.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct AskProgress<T>(pub Vec<(Group, SeatsId)>, pub PhantomData<T>);

impl<T: Table> Call for AskProgress<T> {
    const KIND: u8 = T::KINDS[0];
    /// One for each group, in order. `None` if the server has never had a seat in it.
    type Reply = Vec<Option<Progress>>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Progress {
    /// `None` if the server's disk has never been informed.
    pub last: Option<LastSeats>,
    /// `None` if the server sees other seats than the caller, and so may still vote in those.
    pub stage: Option<Stage>,
    /// Only for a caller that has a seat, so that no one server can time every publish.
    pub summary: Option<Summary>,
}

/// Asks for the entries of a group that follow `after`.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct AskEntries<T: Table> {
    pub group: Group,
    pub after: Option<T::Entry>,
}

impl<T: Table> Call for AskEntries<T> {
    const KIND: u8 = T::KINDS[1];
    /// `None` if the caller has no seat in the group.
    type Reply = Option<Vec<T::Entry>>;
}

impl<T: Table> Handover<T> {
    pub(super) fn routes(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.route::<AskProgress<T>>(move |peer, AskProgress(groups, _)| {
            let house = this.node.directory.current().admitted(&peer).map(|it| it.house);
            let count = house.filter(|it| *it != House::Guard).map_or(0, |_| Group::all().count());
            let progress = |(group, seats)| this.progress(&peer, group, seats);
            ready(groups.into_iter().take(count).map(progress).collect::<Vec<_>>())
        });
        let this = self.clone();
        router.route::<AskEntries<T>>(move |peer, AskEntries { group, after }| {
            let has_seat = this.with_group(group, |it| it.seats.include(&peer)) == Some(true);
            ready(has_seat.then(|| this.table.page(group, after.as_ref())))
        });
    }

    fn progress(&self, peer: &ServerId, group: Group, seats: SeatsId) -> Option<Progress> {
        let (last, stage, has_seat) = self.with_group(group, |it| {
            // No vote is asked of a server that has lost its seat, yet it must learn of its heirs.
            if it.seats.id() == seats && it.seats.include(peer) && !it.seats.include(&self.node.id)
            {
                self.begin(it);
            }
            let last = it.history.as_ref().map(|history| history.seats().clone());
            (last, (it.seats.id() == seats).then_some(it.stage), it.seats.include(peer))
        })?;
        // Read last, so that it has every vote that was cast in older seats.
        Some(Progress { last, stage, summary: has_seat.then(|| self.table.summary(group)) })
    }
}
