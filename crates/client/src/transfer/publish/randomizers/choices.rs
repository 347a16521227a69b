//! Which of the offered stripes to take. One that is used already comes last.

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use shelf_net::errand::{PICK_COUNT_MAX, Refusal};

use super::{Choice, Drawn, Picker, Randomizer, Tried, VAIN_PICKS_MAX};
use crate::{carrier::Route, transfer::session::Trouble};

/// Asking for more than one name would lease fresh stripes and waste them, so it is done only
/// after a name that this publish has used.
const WIDE_PICK: u8 = 8;
/// Unused names of one wide offer that must all fail, before a used one is taken in their place.
const SIFTED_MAX: usize = 8;

impl Picker {
    pub(super) async fn choose_two(&self) -> Result<(Choice, Choice), Trouble> {
        let couriers = self.session.carrier.couriers();
        if couriers.len() < 2 || self.appointed.is_some() {
            return self.partnered(self.choose(Route::Any, None).await?).await;
        }
        let mut routes =
            couriers.choose_multiple(&mut self.session.host().rng(), 2).copied().map(Route::Via);
        let mut choose = || self.choose(routes.next().unwrap_or_default(), None);
        let (first, second) = futures::future::try_join(choose(), choose()).await?;
        if second.goes_with(Some(first)) {
            return Ok((first, second));
        }
        self.partnered(first).await
    }

    pub(super) async fn partnered(&self, first: Choice) -> Result<(Choice, Choice), Trouble> {
        Ok((first, self.choose(Route::Avoid(vec![first.by]), Some(first)).await?))
    }

    /// A stripe that differs from `other`, from a courier that did not choose `other`.
    async fn choose(&self, mut route: Route, other: Option<Choice>) -> Result<Choice, Trouble> {
        // In a store that is used up, a narrow pick would only cost a round trip.
        let is_used_up = self.drawn.lock().is_used_up;
        let (mut tries, mut count) = (self.picking.tries(), if is_used_up { WIDE_PICK } else { 1 });
        loop {
            let (offer, by) = self.offer(count, &mut route, other, &mut tries).await?;
            if let Some(choice) = self.claim_unused(&offer, count > 1) {
                return Ok(choice);
            }
            if let Some(wider) = self.drawn.lock().wider_than(count) {
                count = wider;
                continue;
            }
            let outside = self.outside_offer(by, other).await?;
            let unused = outside.and_then(|(offer, _)| self.claim_unused(&offer, true));
            if let Some(choice) = unused.or_else(|| self.repeat(&offer, other)) {
                return Ok(choice);
            }
            tries.failed(Trouble::Refused(Refusal::NotFound), vec![by]).await?;
        }
    }

    /// For when downloads keep failing. It goes through the widest offer in an order of its own, so
    /// that made-up names cause a repeat only where the store has little else (R2).
    pub(super) async fn sift(
        &self,
        mut route: Route,
        other: Option<Choice>,
    ) -> Result<(Choice, Tried<Randomizer>), Trouble> {
        let (mut tries, mut outside) = (self.picking.tries(), None);
        loop {
            let is_outside = outside.is_some();
            let (mut offer, by) = match outside.take() {
                Some(offer) => offer,
                None => self.offer(PICK_COUNT_MAX, &mut route, other, &mut tries).await?,
            };
            offer.shuffle(&mut self.session.host().rng());
            let has_circuit = || self.session.carrier.couriers().contains(&by);
            let (mut failure, had_circuit) = (None, has_circuit());
            for _ in 0..SIFTED_MAX {
                let Some(choice) = self.claim_unused(&offer, true) else { break };
                match self.download(choice).await? {
                    Ok(good) => return Ok((choice, Ok(good))),
                    // The rest of a liar's offer would use up the time that its successor needs.
                    Err(why) if had_circuit && !has_circuit() => return Ok((choice, Err(why))),
                    Err(why) => failure = Some((choice, Err(why))),
                }
                offer.retain(|it| it.name != choice.name);
            }
            // A store that is used up offers the used names too.
            offer.retain(|it| !self.drawn.lock().is_unused(&it.name));
            let looks_used_up = failure.is_none() || !offer.is_empty();
            if looks_used_up && !is_outside {
                outside = self.outside_offer(by, other).await?;
                if outside.is_some() {
                    continue;
                }
            }
            if looks_used_up && let Some(choice) = self.repeat(&offer, other) {
                return Ok((choice, self.download(choice).await?));
            }
            match failure {
                Some(failure) => return Ok(failure),
                None => tries.failed(Trouble::Refused(Refusal::NotFound), vec![by]).await?,
            }
        }
    }

    /// Passes over what this client has just chosen elsewhere, unless there is nothing else.
    fn claim_unused(&self, offer: &[Choice], last_chance: bool) -> Option<Choice> {
        let mut drawn = self.drawn.lock();
        let unused = || offer.iter().filter(|choice| drawn.is_unused(&choice.name));
        let novel = unused().find(|choice| self.stock.note_choice(choice.name));
        let choice = *novel.or_else(|| unused().find(|_| last_chance))?;
        drawn.used.insert(choice.name);
        drawn.is_used_up = false;
        Some(choice)
    }

    /// The store is too small for this file. A stripe in memory at least saves a download.
    fn repeat(&self, offer: &[Choice], other: Option<Choice>) -> Option<Choice> {
        let mut drawn = self.drawn.lock();
        let kept = drawn.kept.iter().map(|(kept, ..)| *kept);
        let kept =
            kept.filter(|choice| choice.goes_with(other)).choose(&mut self.session.host().rng());
        let offered = || offer.iter().find(|choice| !drawn.own.contains(&choice.name)).copied();
        kept.or_else(offered)
            .inspect(|_| (drawn.repeats, drawn.is_used_up) = (drawn.repeats + 1, true))
    }
}

impl Drawn {
    /// How many names to ask for, after a pick of `count` gave nothing unused.
    fn wider_than(&mut self, count: u8) -> Option<u8> {
        match count {
            1 => Some(WIDE_PICK),
            WIDE_PICK => (self.vain_picks < VAIN_PICKS_MAX).then_some(PICK_COUNT_MAX),
            _ => {
                self.vain_picks += 1;
                None
            }
        }
    }
}
