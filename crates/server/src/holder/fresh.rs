//! Which stripes no second file uses yet. None of it ever reaches the disk (R2, R14).
//!
//! One holder tracks each stripe. It is *fresh* from its handover until another file reuses it.

use std::time::Duration;

use shelf_format::StripeName;
use tokio::time::Instant;

use super::expiring::Expiring;

const UPLOADS_MAX: usize = 65_536;
/// A slow publish may be sealed long after its stripes stopped counting as staged.
const UPLOAD_FOR: Duration = Duration::from_secs(24 * 3600);
const FRESH_MAX: usize = 16_384;
const FRESH_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// How long each offer keeps a stripe from other publishers. The first is short, since a client that
/// stops never uses its stock. Later ones grow, or a long publish would keep meeting its own choices.
const LEASES: [Duration; 3] =
    [Duration::from_secs(15), Duration::from_secs(45), Duration::from_secs(180)];

pub struct Fresh {
    /// Stripes that are not handed over yet.
    uploads: Expiring<StripeName, ()>,
    fresh: Expiring<StripeName, Lease>,
}

struct Lease {
    until: Instant,
    offers: usize,
}

impl Fresh {
    pub fn new() -> Self {
        Self {
            uploads: Expiring::new(UPLOADS_MAX, UPLOAD_FOR),
            fresh: Expiring::new(FRESH_MAX, FRESH_FOR),
        }
    }

    pub fn note_upload(&mut self, stripe: StripeName) {
        self.uploads.insert(stripe, ());
    }

    pub fn is_upload(&mut self, stripe: &StripeName) -> bool {
        self.uploads.get(stripe).is_some()
    }

    pub fn note_seal(&mut self, stripe: &StripeName) {
        // Had it never been offered, this would only be its own publisher trying again.
        if self.fresh.get(stripe).is_some_and(|lease| lease.offers > 0) {
            self.fresh.remove(stripe);
        }
    }

    /// Says whether the stripe is new.
    pub fn note_handover(&mut self, stripe: StripeName) -> bool {
        let is_new = self.uploads.remove(&stripe).is_some();
        if is_new {
            self.fresh.insert(stripe, Lease { until: Instant::now(), offers: 0 });
        }
        is_new
    }

    /// Up to `count` fresh stripes that no other publisher is using, the least offered first.
    pub fn lease(&mut self, count: usize) -> Vec<StripeName> {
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
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const STRIPE: StripeName = StripeName([1; 32]);

    #[tokio::test(start_paused = true)]
    async fn a_stripe_is_fresh_from_its_handover_until_a_file_reuses_it() {
        let mut fresh = Fresh::new();
        fresh.note_upload(STRIPE);
        fresh.note_seal(&STRIPE);
        assert!(fresh.lease(1).is_empty());

        fresh.note_handover(STRIPE);
        fresh.note_seal(&STRIPE);
        assert_eq!(fresh.lease(2), [STRIPE]);
        assert!(fresh.lease(1).is_empty());

        advance(LEASES[0]).await;
        assert_eq!(fresh.lease(1), [STRIPE]);
        fresh.note_seal(&STRIPE);
        fresh.note_handover(STRIPE);
        advance(LEASES[2]).await;
        assert!(fresh.lease(1).is_empty());
    }
}
