//! Asking the stewards what they see: each other's keys, who is down, and the time.
//!
//! A steward could sign a list with keys for one reporter alone, and know that reporter's tokens by
//! them. The other stewards would not have seen those keys.

use std::{io, time::Duration};

use shelf_net::{
    identity::ServerId,
    token::{self, Period, draw::Draw},
};

use super::{Wallet, circuit::DrawCircuit, contents::Record, holdings::agreed};

/// Stewards sign hourly, and a clock that differs by less than this does no harm.
const CLOCK_SLACK: Duration = Duration::from_secs(3 * 3600);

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
        let messages = stewards.iter().map(|(contact, keys)| {
            Some((contact.id, Draw::for_view(&keys.draw_key, &self.host().random())?))
        });
        let answers = circuit.ask(messages.collect()).await;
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
        if views.len() >= token::majority(&roster) {
            let ids = stewards.iter().map(|(contact, _)| contact.id);
            *self.down.lock() = ids.filter(is_down).collect();
        }
        let (mut records, current) = (Vec::new(), self.period());
        for (steward, view) in views {
            for period in [current, current.next()] {
                let Some((_, keys)) = view.keys.iter().find(|it| it.0 == period) else { continue };
                let keys = keys.iter().take(2 * roster.issuers().len()).copied().collect();
                records.push(Record::View(period, steward, keys));
            }
        }
        self.record(&mut *self.saved.lock().await, records).await
    }
}
