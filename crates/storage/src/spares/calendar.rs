//! The date that spare copies go by. It is the server's own only while most holders agree with it,
//! so a wrong clock erases nothing and skips nothing.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::{rngs::StdRng, seq::IteratorRandom};
use shelf_net::{placement::HOLDER_HOUSES, rpc::CallError};
use tokio::time::Instant;

use super::{
    Spares,
    calls::{AskBearings, Bearings},
    giving::CALL_MAX,
    lead::{Lead, median},
};

/// Clocks that differ by less agree.
const TOLERANCE: Duration = Duration::from_secs(3600);
/// If a tenth of the fleet lies, it is most of so many for one holder in 30,000.
const HOLDERS_ASKED: usize = 15;

pub struct Calendar {
    /// The date that was last agreed, and when. From then on the timers tell it.
    agreed: Mutex<Option<(Duration, Instant)>>,
    /// Draws the same holders each time, or liars would get a new chance at every question.
    sample: StdRng,
    /// The middle one of their leads, and when they were last asked.
    usual_lead: Mutex<Option<(Lead, Instant)>>,
}

impl Calendar {
    pub fn new(sample: StdRng) -> Self {
        Self { agreed: Mutex::default(), sample, usual_lead: Mutex::default() }
    }

    /// `None` unless they have been asked since `time`.
    pub fn usual_lead_since(&self, time: Instant) -> Option<Lead> {
        self.usual_lead.lock().filter(|(_, at)| *at >= time).map(|(lead, _)| lead)
    }

    fn agreed_date(&self) -> Option<Duration> {
        self.agreed.lock().map(|(date, at)| date + at.elapsed())
    }
}

/// `own`, unless it is far from `agreed`.
fn corrected(own: Duration, agreed: Option<Duration>) -> Duration {
    agreed.filter(|it| it.abs_diff(own) > TOLERANCE).unwrap_or(own)
}

impl Spares {
    /// The best date that it has. Nothing ends or is given until [`Self::check_date`] has passed.
    pub(super) fn date(&self) -> Duration {
        corrected(self.node.host.unix_time(), self.calendar.agreed_date())
    }

    /// Asks other holders for the date at first, and whenever the clock has left it. Returns
    /// whether the date is known.
    pub(super) async fn check_date(&self) -> bool {
        let (own, agreed) = (self.node.host.unix_time(), self.calendar.agreed_date());
        if agreed.is_none_or(|it| it.abs_diff(own) > TOLERANCE) {
            self.take_bearings().await;
        }
        self.is_date_known()
    }

    pub(super) fn is_date_known(&self) -> bool {
        self.calendar.agreed_date().is_some()
    }

    /// Learns the date from other holders, and returns their leads. `None` unless most answer.
    pub(super) async fn take_bearings(&self) -> Option<Vec<Lead>> {
        let (roster, peers) = (self.node.directory.current(), self.node.peers.background());
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        let others = holders.filter(|it| it.id() != self.node.id);
        let asked = others.choose_multiple(&mut self.calendar.sample.clone(), HOLDERS_ASKED);
        let calls = asked.iter().map(|it| peers.call(&it.contact, &AskBearings, CALL_MAX));
        let mut replies = join_all(Vec::from_iter(calls)).await;
        // A holder that has yet to be upgraded has answered, and counts as agreeing.
        replies.retain(|it| matches!(it, Ok(_) | Err(CallError::Unsupported)));
        if 2 * replies.len() < asked.len() {
            return None;
        }
        let own = self.node.host.unix_time();
        let dates = replies.iter().map(|it| it.as_ref().map_or(own, Bearings::date));
        let date = corrected(own, median(dates.chain([own])));
        *self.calendar.agreed.lock() = Some((date, Instant::now()));
        self.compare_age_with(
            median(replies.iter().flatten().map(|it| it.steady_date)).unwrap_or_default(),
        );
        let mut leads = Vec::from_iter(replies.into_iter().flatten().map(|it| it.lead));
        leads.sort_by_key(|it| it.applied_to(date));
        *self.calendar.usual_lead.lock() =
            median(0..leads.len()).map(|middle| (leads[middle], Instant::now()));
        Some(leads)
    }
}
