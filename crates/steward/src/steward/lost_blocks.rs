//! Passes on to every server which holders have lost blocks.
//!
//! A steward has a connection to each holder anyway. Without it, each wiped holder would have to
//! dial all the others.

use std::{collections::BTreeMap, future::ready, sync::Arc};

use shelf_net::{
    identity::{Contact, ServerId},
    rpc::Router,
};
use shelf_node::calls::repair::{REPORT_KEPT_FOR, ReportLoss, Reported};
use tokio::time::Instant;

use super::{
    Shared,
    probes::{TELL_TIMEOUT, is_holder},
};

/// The latest report of each holder. The roster bounds it.
#[derive(Default)]
pub(super) struct LossReports {
    by_holder: BTreeMap<ServerId, Entry>,
    /// How many reports there have been.
    count: u64,
}

struct Entry {
    number: u64,
    at: Instant,
    report: ReportLoss,
}

impl LossReports {
    fn add(&mut self, holder: ServerId, report: ReportLoss) {
        self.count += 1;
        self.by_holder.insert(holder, Entry { number: self.count, at: Instant::now(), report });
    }

    /// The recent reports that followed the first `told`.
    fn after(&mut self, told: u64) -> Reported {
        self.by_holder.retain(|_, it| it.at.elapsed() < REPORT_KEPT_FOR);
        let news = self.by_holder.iter().filter(|(_, it)| it.number > told);
        Reported(news.map(|(holder, it)| (*holder, it.report)).collect())
    }
}

impl Shared {
    pub(super) fn loss_route(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<ReportLoss>(move |peer, report| {
            let is_taken = is_holder(&shared.directory.current(), &peer);
            if is_taken {
                shared.loss_reports.lock().add(peer, report);
            }
            ready(is_taken)
        });
    }

    /// `told` is how many reports the peer has heard from us.
    pub(super) async fn tell_losses(&self, peer: &Contact, told: &mut u64) {
        let (news, count) = {
            let mut reports = self.loss_reports.lock();
            (reports.after(*told), reports.count)
        };
        if !news.0.is_empty()
            && self.directory.current().member(&peer.id).is_some()
            && self.peers.call(peer, &news, TELL_TIMEOUT).await.is_ok()
        {
            *told = count;
        }
    }
}
