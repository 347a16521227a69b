//! The wallet's clock, which the stewards correct.

use std::time::Duration;

use shelf_net::token::{self, Period, draw::Draw};

use super::{Wallet, circuit::DrawCircuit, holdings::agreed};

/// Stewards sign hourly, and a clock that differs by less than this does no harm.
const CLOCK_SLACK: Duration = Duration::from_secs(3 * 3600);

impl Wallet {
    /// Whether the clock has left the period of the stewards' last word. Either it is ahead, or
    /// that is old.
    pub(super) fn doubts_clock(&self) -> bool {
        let known = self.carrier.directory().signed_at().max(self.news.lock().told_time);
        Period::at(self.now().saturating_sub(CLOCK_SLACK)) > Period::at(known)
    }

    /// What the stewards last showed the clock to be ahead by, unless it has been set back since.
    pub(super) fn clock_ahead(&self) -> Duration {
        let ahead = self.news.lock().clock_ahead;
        let corrected = self.host().unix_time().saturating_sub(ahead);
        let is_set_back = corrected + CLOCK_SLACK < self.carrier.directory().signed_at();
        if is_set_back { Duration::ZERO } else { ahead }
    }

    /// Sets the wallet's clock by a majority of the stewards. The question names no pass.
    pub(super) async fn ask_the_time(&self, circuit: &mut DrawCircuit) {
        let roster = self.carrier.directory().current();
        let stewards: Vec<_> = token::published(&roster).collect();
        if stewards.is_empty() {
            return;
        }
        let answers = circuit.ask(&stewards, |(contact, keys)| {
            Some((contact.id, Draw::for_time(&keys.draw_key, &self.host().random())?))
        });
        let answers = answers.await.into_iter().flatten();
        let times = answers.filter_map(|(channel, bytes)| channel.read_time(&bytes));
        if let Some(time) = agreed(times, token::majority(&roster)) {
            let time = Duration::from_secs(time).max(self.carrier.directory().signed_at());
            self.news.lock().told_time = time;
            let ahead = self.host().unix_time().saturating_sub(time);
            self.news.lock().clock_ahead = if ahead > CLOCK_SLACK { ahead } else { Duration::ZERO };
            self.recount(self.saved.lock().await.state());
        }
    }
}
