//! What one holder keeps of a feed: the latest notices, which it spreads, and the pins that it signed for.
//!
//! A pin is never dropped. It only passes to a notice that includes it (F1).

use shelf_format::feed::{LATEST_MAX, Notice, latest_notices};
use shelf_net::wire;
use shelf_node::spread::Digest;

use super::Stamped;

/// Open notices that a holder has signed for. Past this, it signs only for one that takes a pin over.
pub const PINS_MAX: usize = LATEST_MAX;

#[derive(Clone, Default)]
pub(super) struct Holding(pub Vec<Held>);

#[derive(Clone)]
pub(super) struct Held {
    pub stamped: Stamped,
    pub digest: Digest,
    pub state_hash: [u8; 32],
    pub bytes: usize,
    pub is_pin: bool,
    /// Among the latest of all the notices.
    pub is_latest: bool,
    /// Among the latest of those whose release time has come.
    pub is_shown: bool,
    /// Whether it is either, or will be shown at the next release time.
    pub is_spread: bool,
}

impl Held {
    pub fn new(stamped: Stamped, is_pin: bool) -> Self {
        let (digest, bytes) = (stamped.digest(), wire::encode(&stamped).len());
        let (state_hash, [is_latest, is_shown, is_spread]) =
            (stamped.notice.state_hash(), [false; 3]);
        Self { stamped, digest, state_hash, bytes, is_pin, is_latest, is_shown, is_spread }
    }

    pub fn notice(&self) -> &Notice {
        &self.stamped.notice
    }

    /// Whether the feed's state rests on it.
    pub fn is_live(&self) -> bool {
        self.is_latest || self.is_pin
    }
}

impl Holding {
    pub fn notices(&self, chosen: impl Fn(&Held) -> bool) -> impl Iterator<Item = &Notice> {
        self.0.iter().filter(move |it| chosen(it)).map(Held::notice)
    }

    pub fn latest(&self) -> impl Iterator<Item = &Notice> {
        self.notices(|it| it.is_latest)
    }

    pub fn is_closed(&self) -> bool {
        self.latest().any(|it| it.closed.is_some())
    }

    /// Whether a latest notice or a pin includes `notice`, or no post can merge it any more.
    pub fn keeps(&self, notice: &Notice) -> bool {
        self.is_closed() || self.notices(Held::is_live).any(|it| it.includes(notice))
    }

    /// The shares of room that the feed has paid for.
    pub fn shares(&self) -> u8 {
        self.latest().map(Notice::shares).max().unwrap_or(0)
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|it| it.bytes).sum()
    }

    /// Takes a checked notice, and returns it if it is new and stays.
    pub fn take(&mut self, mut stamped: Stamped, is_pin: bool, now: u64) -> Option<Stamped> {
        let digest = stamped.digest();
        let has_it = |this: &Self| this.0.iter().any(|it| it.digest == digest);
        if has_it(self) {
            return None;
        }
        // A closing needs no pass, so it keeps the stamp that let its feed in.
        let is_second = |it: &Notice| !it.is_first_version();
        if stamped.notice.closed.is_some() && is_second(&stamped.notice) {
            let earlier = self.0.iter().find(|it| it.is_latest && is_second(it.notice()));
            stamped.stamp = earlier.map_or(stamped.stamp, |it| it.stamped.stamp);
        }
        self.0.push(Held::new(stamped.clone(), is_pin));
        self.settle(now);
        has_it(self).then_some(stamped)
    }

    /// Pins the held notice that includes `notice`, unless that makes over `pins_max`.
    pub fn pin(&mut self, notice: &Notice, pins_max: usize) -> bool {
        let pins = self.notices(|it| it.is_pin).count();
        let Some(heir) = self.heir_of(notice).map(|at| &mut self.0[at]) else { return false };
        heir.is_pin |= pins < pins_max && notice.closed.is_none();
        // A closing goes only for one that includes it, so it needs no pin.
        heir.is_pin || notice.closed.is_some() && heir.is_latest
    }

    /// The first release time that a notice waits for.
    pub fn next_release_time(&self, now: u64) -> Option<u64> {
        self.notices(|_| true).map(|it| it.edition).filter(|it| *it > now).min()
    }

    /// Passes pins on, and drops the notices that are not needed at `now`.
    pub fn settle(&mut self, now: u64) {
        self.0.sort_by_key(|it| (it.notice().rank(), it.digest));
        for at in 0..self.0.len() {
            if std::mem::take(&mut self.0[at].is_pin) {
                let heir = self.heir_of(self.0[at].notice()).unwrap_or(at);
                self.0[heir].is_pin = true;
            }
        }
        // A busy feed must appear even to a holder whose clock is slow.
        let times = [now, self.next_release_time(now).unwrap_or(now), u64::MAX];
        let [shown, next, all] = times.map(|time| {
            let latest = latest_notices(self.notices(|it| it.notice().edition <= time));
            Vec::from_iter(self.0.iter().map(|it| latest.contains(&it.notice())))
        });
        for (at, held) in self.0.iter_mut().enumerate() {
            (held.is_shown, held.is_latest) = (shown[at], all[at]);
            held.is_spread = shown[at] || next[at] || all[at];
        }
        self.0.retain(|it| it.is_spread || it.is_pin);
    }

    /// The place of the highest notice that includes `notice`.
    fn heir_of(&self, notice: &Notice) -> Option<usize> {
        let mut heirs = (0..self.0.len()).filter(|at| self.0[*at].notice().includes(notice));
        let first = heirs.next()?;
        // Notices of one rank are in no order here.
        Some(heirs.fold(first, |best, at| {
            if self.0[best].notice().includes(self.0[at].notice()) { best } else { at }
        }))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use shelf_format::{
        Pass, StripeName,
        feed::{FeedSecret, Pointer, parents},
    };

    use super::*;

    /// Posters read one holder and reach a few, old notices are replayed, and disks are rolled back.
    #[test]
    fn holders_keep_what_they_sign_for_within_their_bound_and_come_to_agree() {
        let secret = FeedSecret::new([1; 32], "News").unwrap();
        let stamp = Pass::from_seed([2; 32]).stamp(&StripeName([3; 32]));
        let take = |holder: &mut Holding, notice: &Notice| {
            holder.take(Stamped { notice: notice.clone(), stamp }, false, u64::MAX);
        };
        for seed in 0..12 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let [mut holders, mut backups] = [(); 2].map(|()| vec![Holding::default(); 8]);
            // Each notice with itself and its ancestors as bits, and the bits that each holder owes.
            let (mut made, mut owed) = (Vec::<(Notice, u128)>::new(), [0u128; 8]);
            let bits = |made: &[(Notice, u128)], holder: &Holding| {
                let held =
                    made.iter().filter(|it| holder.0.iter().any(|held| *held.notice() == it.0));
                held.fold(0, |bits, it| bits | it.1)
            };
            while made.len() < 128 {
                let [one, other] = [(); 2].map(|()| rng.random_range(0..8usize));
                match rng.random_range(0..20) {
                    0..12 => {
                        let read = Vec::from_iter(
                            parents(holders[one].notices(|_| true)).into_iter().cloned(),
                        );
                        let notice =
                            secret.notice(&read, made.len() as u64 * 9, &Pointer::default(), None);
                        let own = 1 << made.len();
                        made.push((notice.clone(), own | bits(&made, &holders[one])));
                        for at in [one, if seed % 2 == 0 { other } else { one }] {
                            take(&mut holders[at], &notice);
                            owed[at] |= if holders[at].pin(&notice, PINS_MAX) { own } else { 0 };
                        }
                    }
                    12..15 => {
                        holders[other].clone().latest().for_each(|it| take(&mut holders[one], it))
                    }
                    15..18 => made.choose(rng).iter().for_each(|it| take(&mut holders[one], &it.0)),
                    18 => backups[one] = holders[one].clone(),
                    _ => (holders[one], owed[one]) = (backups[one].clone(), 0),
                }
                for (holder, owed) in holders.iter().zip(owed) {
                    assert_eq!(owed & !bits(&made, holder), 0, "F1, seed {seed}");
                    assert!(holder.0.len() <= LATEST_MAX + PINS_MAX, "F4, seed {seed}");
                }
            }
            for (one, other) in (0..4 * 64).map(|it| (it % 8, it / 8 % 8)) {
                holders[other].clone().latest().for_each(|it| take(&mut holders[one], it));
            }
            assert!(
                holders.iter().all(|it| it.latest().eq(holders[0].latest())),
                "F3, seed {seed}"
            );
        }
    }

    #[test]
    fn a_notice_is_shown_until_the_release_time_of_the_next_and_a_slow_clock_only_delays_them() {
        let secret = FeedSecret::new([1; 32], "News").unwrap();
        let stamp = Pass::from_seed([2; 32]).stamp(&StripeName([3; 32]));
        let (mut holder, mut parents) = (Holding::default(), Vec::new());
        for now in 10..30 {
            parents = vec![secret.notice(&parents, now + 3, &Pointer::default(), None)];
            holder.take(Stamped { notice: parents[0].clone(), stamp }, false, now);
            let shown = holder.notices(|it| it.is_shown).map(|it| it.edition).max();
            assert!(
                holder.0.len() <= 3
                    && (now < 13 || shown.is_some_and(|it| (now - 3..=now).contains(&it)))
            );
        }
    }
}
