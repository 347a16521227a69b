//! Lets every holder know that one has lost blocks. Its co-holders would not be enough, since a
//! block that lost all its copies has none. Guards hear of an emptied disk too, so that visits give way.
//!
//! In a large fleet the stewards carry the news, so that no holder dials all the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{House, Member, SERVERS_MAX},
    rpc::Router,
};
use shelf_node::{
    calls::repair::{REPORT_KEPT_FOR, ReportLoss, Reported},
    stagger,
};
use tokio::time::{Instant, sleep};

use super::{
    CALL_TIMEOUT, Repair,
    calls::Refill,
    each,
    machine::{Event, back_off},
};
use crate::spares::{Spares, calls::Emptied};

const TRIES: u32 = 5;

/// Which stewards have passed on each report, since the first did. The roster bounds it.
#[derive(Default)]
pub struct Hearsay(BTreeMap<(ServerId, ReportLoss), (Instant, BTreeSet<ServerId>)>);

impl Hearsay {
    /// Returns the reports that a `majority` has now passed on. One steward cannot invent any.
    fn add(&mut self, steward: ServerId, news: Reported, majority: usize) -> Reported {
        self.0.retain(|_, (since, _)| since.elapsed() < REPORT_KEPT_FOR);
        for report in news.0 {
            let (_, stewards) = self.0.entry(report).or_insert((Instant::now(), BTreeSet::new()));
            stewards.insert(steward);
        }
        let agreed = self.0.extract_if(.., |_, (_, stewards)| stewards.len() >= majority);
        Reported(agreed.map(|(report, _)| report).collect())
    }
}

impl Repair {
    pub(super) async fn announce_loss(&self) -> Event {
        log::info!("blocks are missing here; asking the other servers for them");
        // A holder also lacks blocks when it has missed some publishes.
        let was_emptied = Spares::of(&self.holder).is_some_and(|it| it.was_emptied());
        let report = ReportLoss { was_emptied };
        let is_small = stagger::window(&self.node.directory.current()) == Duration::ZERO;
        if is_small || !self.tell_stewards(report).await {
            futures::join!(self.tell_holders(report), self.tell_guards(report));
        }
        sleep(self.node.directory.network().grace / 2).await;
        Event::Announced
    }

    /// For a holder that learns only later that it has lost its spare copies too.
    pub(crate) async fn announce_old_disk(&self) {
        self.announce_loss().await;
    }

    /// Whether every steward will pass it on. With fewer, a lying one could keep it from a majority.
    async fn tell_stewards(&self, report: ReportLoss) -> bool {
        let network = self.node.directory.network();
        let calls = network.stewards.iter().map(|it| self.peers.call(it, &report, CALL_TIMEOUT));
        let replies = join_all(Vec::from_iter(calls)).await;
        !replies.is_empty() && replies.iter().all(|it| *it == Ok(true))
    }

    async fn tell_holders(&self, report: ReportLoss) {
        let (roster, grace) = (self.node.directory.current(), self.node.directory.network().grace);
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        let mut untold: Vec<_> = holders.map(Member::id).collect();
        for tries in 1..=TRIES {
            let tell =
                |peer| async move { self.tell(peer, report).await.is_none().then_some(peer) };
            untold = each(untold, tell).await.into_iter().flatten().collect();
            sleep(back_off(grace, tries + 1)).await;
        }
    }

    async fn tell_guards(&self, report: ReportLoss) {
        let roster = self.node.directory.current();
        let guards = roster.house(House::Guard).iter().filter(|_| report.was_emptied);
        each(guards, |guard| self.peers.call(&guard.contact, &report, CALL_TIMEOUT)).await;
    }

    async fn tell(&self, peer: ServerId, report: ReportLoss) -> Option<()> {
        self.call(peer, &Refill).await?;
        if report.was_emptied {
            self.call(peer, &Emptied).await;
        }
        Some(())
    }

    pub(super) fn route_reported(self: &Arc<Self>, router: &mut Router) {
        let repair = self.clone();
        router.route::<Reported>(move |peer, news| {
            repair.hear(peer, news);
            ready(())
        });
        let repair = self.clone();
        router.route::<ReportLoss>(move |peer, report| {
            repair.give_way_to(peer, report);
            ready(false)
        });
    }

    fn hear(&self, steward: ServerId, mut news: Reported) {
        let (network, roster) = (self.node.directory.network(), self.node.directory.current());
        if network.steward(&steward).is_none() {
            return;
        }
        news.0.truncate(SERVERS_MAX);
        news.0.retain(|(holder, _)| roster.admitted(holder).is_some());
        let Reported(agreed) = self.hearsay.lock().add(steward, news, network.majority());
        for (holder, report) in agreed {
            if self.node.house() == Some(House::Guard) {
                self.give_way_to(holder, report);
                continue;
            }
            self.handle(Event::PeerWiped(holder));
            if let Some(spares) = Spares::of(&self.holder).filter(|_| report.was_emptied) {
                spares.note_emptied(holder);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::signing::PublicKey;

    use super::*;

    #[test]
    fn a_report_counts_once_two_stewards_of_three_have_passed_it_on_alike() {
        let id = |byte| ServerId(PublicKey([byte; 32]));
        let mut hearsay = Hearsay::default();
        let mut hear = |steward, was_emptied| {
            let news = Reported(vec![(id(9), ReportLoss { was_emptied })]);
            hearsay.add(id(steward), news, 2).0.len()
        };
        let heard = [hear(1, true), hear(1, true), hear(2, false), hear(3, false), hear(1, false)];
        assert_eq!(heard, [0, 0, 0, 1, 0]);
    }
}
