//! Asking the stewards what they see: each other's keys, who is down, and the time.
//!
//! A steward could sign a list with keys for one reporter alone, and know that reporter's tokens by
//! them. The other stewards would not have seen those keys.

use std::{io, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use shelf_net::{
    errand::Errand,
    host::Pool,
    identity::ServerId,
    token::{self, Issuer, Period, draw::Draw},
};
use tokio::time::{Instant, timeout};

use super::{
    Wallet,
    circuit::DrawCircuit,
    contents::{Contents, Record},
    holdings::agreed,
};
use crate::carrier::{Failure, Route};

/// Stewards sign hourly, and a clock that differs by less than this does no harm.
const CLOCK_SLACK: Duration = Duration::from_secs(3 * 3600);
/// How long paid work waits to hear from a steward that was down. A later answer still counts.
const ABSENT_PATIENCE: Duration = Duration::from_secs(10);
const ABSENT_ANSWER_MAX: Duration = Duration::from_secs(60);
const ABSENT_INTERVAL: Duration = Duration::from_secs(30);

impl Wallet {
    /// Whether the clock has left the period of the stewards' lists. Either it is ahead, or they
    /// are old.
    pub(super) fn doubts_clock(&self) -> bool {
        let signed_at = self.carrier.directory().signed_at();
        Period::at(self.now().saturating_sub(CLOCK_SLACK)) > Period::at(signed_at)
    }

    /// What the stewards last showed the clock to be ahead by, unless it has been set back since.
    pub(super) fn clock_ahead(&self) -> Duration {
        let ahead = self.news.lock().clock_ahead;
        let corrected = self.host().unix_time().saturating_sub(ahead);
        let is_set_back = corrected + CLOCK_SLACK < self.carrier.directory().signed_at();
        if is_set_back { Duration::ZERO } else { ahead }
    }

    /// Saves each steward's view, and sets the wallet's clock by a majority of them.
    pub(super) async fn ask_views(&self, circuit: &mut DrawCircuit) -> io::Result<()> {
        let roster = self.carrier.directory().current();
        let stewards: Vec<_> = token::published(&roster).collect();
        if stewards.is_empty() {
            return Ok(());
        }
        let answers = circuit.ask(&stewards, |(contact, keys)| {
            Some((contact.id, Draw::for_view(&keys.draw_key, &self.host().random())?))
        });
        let answers = answers.await;
        let views = stewards.iter().zip(answers).filter_map(|((contact, _), answer)| {
            let (channel, bytes) = answer?;
            Some((contact.id, channel.read_view(&bytes)?))
        });
        let views: Vec<_> = views.collect();
        if let Some(time) = agreed(views.iter().map(|(_, it)| it.time), token::majority(&roster)) {
            let time = Duration::from_secs(time).max(self.carrier.directory().signed_at());
            let ahead = self.host().unix_time().saturating_sub(time);
            self.news.lock().clock_ahead = if ahead > CLOCK_SLACK { ahead } else { Duration::ZERO };
        }
        let is_down = |id: &ServerId| {
            views.iter().filter(|(_, it)| it.silent.contains(id)).count()
                >= token::majority(&roster)
        };
        let mut saved = self.saved.lock().await;
        let mut down = saved.state().down.clone();
        if views.len() >= token::majority(&roster) {
            down = stewards.iter().map(|(contact, _)| contact.id).filter(is_down).collect();
        }
        down.retain(|id| views.iter().all(|(answered, _)| answered != id));
        let (mut records, current) = (vec![Record::Down(down)], self.period());
        for (steward, view) in views {
            for period in [current, current.next()] {
                let Some((_, keys)) = view.keys.iter().find(|it| it.0 == period) else { continue };
                let keys = keys.iter().take(2 * roster.issuers().len()).copied().collect();
                records.push(Record::View(period, steward, keys));
            }
        }
        self.record(&mut saved, records).await
    }

    /// Finds out whether a steward whose signature is excused is back, since other reporters'
    /// tokens then have it. The question names no pass, and its answer brings no draw forward.
    pub(crate) async fn ask_the_absent(self: &Arc<Self>) {
        let (work, done) = self.clone().ask_the_absent_here().remote_handle();
        self.host().spawn(Pool::Work, work);
        let mut done = Box::pin(done);
        if timeout(ABSENT_PATIENCE, &mut done).await.is_err() {
            self.host().spawn(Pool::Work, done);
        }
    }

    /// The same, now and then and without waiting, for a publish that takes long.
    pub(super) fn keep_asking_the_absent(self: &Arc<Self>) {
        if self.news.lock().absent_asked_at.is_some_and(|at| at.elapsed() >= ABSENT_INTERVAL) {
            self.host().spawn(Pool::Work, self.clone().ask_the_absent_here());
        }
    }

    async fn ask_the_absent_here(self: Arc<Self>) {
        let excused = self.holdings(self.saved.lock().await.state(), self.period()).excused();
        self.news.lock().absent_asked_at = (!excused.is_empty()).then(Instant::now);
        let ask = async |steward: &Issuer| {
            if timeout(ABSENT_ANSWER_MAX, self.answers(steward)).await == Ok(true) {
                let mut saved = self.saved.lock().await;
                let back = |it: &mut Contents| it.down.retain(|id| *id != steward.contact.id);
                let outcome = saved.rewrite(self.host(), back).await;
                let _ = self.note_write(saved.state(), outcome);
            }
        };
        join_all(Vec::from_iter(excused.iter().map(ask))).await;
    }

    /// It asks through two couriers, or one could hide a steward's return.
    async fn answers(&self, steward: &Issuer) -> bool {
        let (flow, mut route) = (self.carrier.flow(), Route::Any);
        for _ in 0..2 {
            let question = Draw::for_view(&steward.draw_key, &self.host().random());
            let Some((draw, channel)) = question else { break };
            let errand = Errand::Draw { steward: steward.contact.id, draw };
            route = match flow.call(errand, route).await {
                Ok(it) if channel.read_view(&it.bytes).is_some() => return true,
                Ok(it) => Route::Avoid(it.couriers),
                Err(Failure::Refused { courier, .. }) => Route::Avoid(vec![courier]),
                Err(Failure::CourierGone) => Route::Any,
            };
        }
        false
    }
}
