//! Which stripes this holder offers as randomizers. None of it reaches the disk (R2, R14).
//!
//! A guard can stall its client, and pick randomizers through a client of its own. So a new stripe
//! is offered only from the next *release*: a moment that is the same for the whole network.
//! Separate random waits would not do, since the shortest of many is hardly a wait.

use std::{collections::BTreeSet, time::Duration};

use rand::rngs::StdRng;
use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_node::expiring::Expiring;
use tokio::time::Instant;

use super::Holder;

/// A stripe should have a second file well within ten minutes.
const RELEASE_PERIOD_MAX: Duration = Duration::from_secs(150);
/// Past this, further copies are offered at once. It is 8 GiB in one period.
const RECENT_MAX: usize = 1 << 18;
const FRESH_MAX: usize = 16_384;
const FRESH_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// How long an offer keeps a stripe from other publishers, the first time and later. Both are short,
/// since a client that stops never uses its stock.
const LEASES: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(30)];
/// Draws for each stripe wanted. Some fall on a block that may not be offered, or on a repeat.
const DRAWS_PER_OFFER: usize = 8;
/// Positions searched in memory when the draws fail.
const SCAN_MAX: usize = 8192;

/// The time between two releases, in a network with this grace period.
pub fn release_period(grace: Duration) -> Duration {
    (grace / 2).clamp(Duration::from_millis(1), RELEASE_PERIOD_MAX)
}

/// What awaits the next release, and the *fresh* stripes: those that only one file uses.
pub struct Randomizers {
    /// The copies saved since the last release.
    recent: BTreeSet<u64>,
    /// The new stripes among them that this holder keeps track of.
    sealed: Vec<StripeName>,
    next_release: Option<Instant>,
    fresh: Expiring<StripeName, Lease>,
}

struct Lease {
    until: Instant,
    offers: usize,
}

impl Randomizers {
    pub fn new() -> Self {
        let fresh = Expiring::new(FRESH_MAX, FRESH_FOR);
        Self { recent: BTreeSet::new(), sealed: Vec::new(), next_release: None, fresh }
    }

    /// Holds a copy back for `wait`, or until the release that is already due. A `new` stripe
    /// becomes fresh then.
    pub fn note_saved(&mut self, position: u64, new: Option<StripeName>, wait: Duration) {
        self.release();
        self.next_release.get_or_insert(Instant::now() + wait);
        if self.recent.len() < RECENT_MAX && self.recent.insert(position) {
            self.sealed.extend(new);
        }
    }

    /// Notes that a file was sealed with this stripe in it.
    pub fn note_use(&mut self, stripe: &StripeName) {
        // Had it never been offered, this would most likely be its own publisher trying again.
        if self.fresh.get(stripe).is_some_and(|lease| lease.offers > 0) {
            self.fresh.remove(stripe);
        }
    }

    /// Up to `count` fresh stripes that no other publisher is using, the least offered first.
    fn lease(&mut self, count: usize) -> Vec<StripeName> {
        self.release();
        let now = Instant::now();
        let mut free: Vec<_> =
            self.fresh.oldest_first().filter(|(_, it)| it.until <= now).collect();
        free.sort_by_key(|(_, lease)| lease.offers);
        let lease = |(stripe, lease): (&StripeName, &mut Lease)| {
            lease.until = now + LEASES[lease.offers.min(LEASES.len() - 1)];
            lease.offers += 1;
            *stripe
        };
        free.into_iter().take(count).map(lease).collect()
    }

    fn release(&mut self) {
        let now = Instant::now();
        if self.next_release.take_if(|due| *due <= now).is_some() {
            self.recent.clear();
            for stripe in self.sealed.drain(..) {
                self.fresh.insert(stripe, Lease { until: now, offers: 0 });
            }
        }
    }
}

impl Holder {
    /// The date is read only here, and the wait is timed without it, so no jump can lengthen one.
    pub(super) fn wait_for_release(&self) -> Duration {
        let period = release_period(self.node.directory.network().grace);
        let past = self.node.host.unix_time().as_nanos() % period.as_nanos();
        period - Duration::from_nanos(past as u64)
    }

    /// Fresh stripes first, then a uniform choice, so that no stripe is reused for being popular.
    /// It reads the disk.
    pub(super) fn choose_randomizers(
        &self,
        count: usize,
        mut rng: StdRng,
    ) -> Vec<(StripeName, bool)> {
        let fresh = self.randomizers.lock().lease(count);
        let mut offers: Vec<_> = fresh.into_iter().map(|stripe| (stripe, true)).collect();
        let draws = std::iter::repeat_with(|| self.store.random_position(&mut rng));
        let draws: Vec<u64> = draws.take(count * DRAWS_PER_OFFER).flatten().collect();
        // During a large publish on a young network, nearly every draw is unsaved.
        let neighbours = draws.first().into_iter().flat_map(|start| {
            let after = self.store.positions_after(*start.., SCAN_MAX);
            let wrapped = self.store.positions_after(..*start, SCAN_MAX - after.len());
            after.into_iter().chain(wrapped)
        });
        // A network's first seeds are offered at once, or its first publish would have to wait.
        let unsaved = self.unsaved.lock().len();
        let is_new = self.store.len() <= unsaved + self.randomizers.lock().recent.len() + COLUMNS;
        let may_offer = |at: &u64| {
            !self.is_unsaved(*at) && (is_new || !self.randomizers.lock().recent.contains(at))
        };
        let allowed = draws.iter().copied().chain(neighbours).filter(may_offer);
        for position in allowed.take(count * DRAWS_PER_OFFER) {
            if offers.len() == count {
                break;
            }
            if let Ok(Some(BlockAddress { stripe, .. })) = self.store.address_at(position)
                && offers.iter().all(|(offered, _)| *offered != stripe)
            {
                offers.push((stripe, false));
            }
        }
        offers
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const STRIPE: StripeName = StripeName([1; 32]);
    const MINUTE: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn a_stripe_is_fresh_from_its_release_until_a_file_reuses_it() {
        let mut randomizers = Randomizers::new();
        randomizers.note_saved(7, Some(STRIPE), MINUTE);
        advance(MINUTE / 2).await;
        randomizers.note_saved(8, None, MINUTE);
        assert!(randomizers.lease(1).is_empty() && randomizers.recent.len() == 2);

        advance(MINUTE / 2).await;
        randomizers.note_use(&STRIPE);
        assert_eq!(randomizers.lease(2), [STRIPE]);
        assert!(randomizers.lease(1).is_empty() && randomizers.recent.is_empty());

        advance(LEASES[0]).await;
        assert_eq!(randomizers.lease(1), [STRIPE]);
        randomizers.note_use(&STRIPE);
        advance(LEASES[1]).await;
        assert!(randomizers.lease(1).is_empty());
    }
}
