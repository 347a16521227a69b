//! Asking couriers for the names of stored stripes.

use shelf_format::StripeName;
use shelf_net::{
    errand::{Errand, PICK_COUNT_MAX, Refusal, SignedPick},
    identity::ServerId,
    permit::{Action, Permit},
    time::{Instant, sleep},
};

use super::{Choice, Picker, VAIN_PICKS_MAX};
use crate::{
    carrier::{Failure, Route, timing},
    transfer::{
        publish::{appointed::Appointed, seconds::SECONDS_MAX},
        session::{Tries, Trouble},
    },
};

impl Picker {
    /// Up to `count` stripes that go with `other`, and the courier that offers them.
    pub(super) async fn offer(
        &self,
        count: u8,
        route: &mut Route,
        other: Option<Choice>,
        tries: &mut Tries<'_>,
    ) -> Result<(Vec<Choice>, ServerId), Trouble> {
        if let Some(appointed) = &self.appointed {
            return self.appointed_offer(appointed, count, other, tries).await;
        }
        loop {
            match other {
                _ if tries.failures() == 0 => {}
                Some(other) => self.judge(tries, other),
                None => *route = tries.route(),
            }
            let picked = match other.and_then(|other| self.stock.seconds.of_lone(other.by)) {
                Some(second) => self.pick_via(second, count, Route::Any, tries).await?,
                None => self.pick(count, route, tries).await?,
            };
            let Some((names, couriers)) = picked else { continue };
            let Some(&by) =
                couriers.first().filter(|by| other.is_none_or(|other| other.by != **by))
            else {
                tries.failed(Trouble::Refused(Refusal::Busy), couriers).await?;
                continue;
            };
            let offer = names.iter().take(count.into()).map(|name| Choice { name: *name, by });
            return Ok((offer.filter(|choice| choice.goes_with(other)).collect(), by));
        }
    }

    /// The same from the first appointed courier that did not choose `other`.
    async fn appointed_offer(
        &self,
        appointed: &Appointed,
        count: u8,
        other: Option<Choice>,
        tries: &mut Tries<'_>,
    ) -> Result<(Vec<Choice>, ServerId), Trouble> {
        loop {
            let may_pick = |it: &ServerId| other.is_none_or(|other| other.by != *it);
            let by = appointed.in_turn().into_iter().find(may_pick);
            let by = by.ok_or(Trouble::Refused(Refusal::Unreachable))?;
            let Some((names, _)) = self.pick_via(by, count, tries.route(), tries).await? else {
                appointed.note_unreached(by, tries.last_failed());
                continue;
            };
            let offer = names.into_iter().take(count.into()).map(|name| Choice { name, by });
            return Ok((offer.filter(|choice| choice.goes_with(other)).collect(), by));
        }
    }

    /// The widest offer of a courier that no circuit ends at, since `by` alone must not be able to
    /// make the store look used up (R2). It is asked through another courier, if there is one, and
    /// through the next circuit's if neither passes it on.
    pub(super) async fn outside_offer(
        &self,
        by: ServerId,
        other: Option<Choice>,
    ) -> Result<Option<(Vec<Choice>, ServerId)>, Trouble> {
        loop {
            let objections = |it: &ServerId| (self.drawn.lock().blockers.contains(it), *it == by);
            let via = self.session.carrier.couriers().into_iter().min_by_key(objections);
            let Some(via) = via.filter(|_| self.drawn.lock().repeats < VAIN_PICKS_MAX) else {
                return Ok(None);
            };
            let mut seconds = match &self.appointed {
                // The first two are the pair's own.
                Some(appointed) => appointed.in_turn().into_iter().take(2 + SECONDS_MAX).collect(),
                None => self.stock.seconds.behind(via),
            };
            let mut tries = self.picking.tries();
            let may_pick = |it: &ServerId| *it != by && other.is_none_or(|other| other.by != *it);
            // Among four couriers, those two may be all that were drawn.
            if !seconds.is_empty() && !seconds.iter().any(may_pick) {
                seconds.push(via);
            }
            seconds.retain(may_pick);
            let mut is_blocked = !seconds.is_empty();
            for by in seconds {
                let picked = self.pick_via(by, PICK_COUNT_MAX, Route::Via(via), &mut tries).await?;
                is_blocked &= picked.is_none();
                let names = picked.into_iter().flat_map(|it| it.0).take(PICK_COUNT_MAX.into());
                let offer = names.map(|name| Choice { name, by }).filter(|it| it.goes_with(other));
                let offer = Vec::from_iter(offer);
                if !offer.is_empty() {
                    return Ok(Some((offer, by)));
                }
            }
            if !is_blocked || !self.outwait(via).await {
                return Ok(None);
            }
        }
    }

    /// Notes that `blocker` passed no pick on, and waits for a circuit to a courier that has not
    /// failed so. Only the timer brings one (R7). False if a turn has ever gone by without one.
    async fn outwait(&self, blocker: ServerId) -> bool {
        let (carrier, lane) = (&self.session.carrier, self.session.carrier.lane());
        let turn = lane.turn().end + 4 * timing::round_trip(lane);
        self.drawn.lock().blockers.insert(blocker);
        let began = Instant::now();
        loop {
            {
                let mut drawn = self.drawn.lock();
                drawn.has_waited_in_vain |= carrier.awake_since(began) >= turn;
                // With nothing used, nothing can be repeated.
                if drawn.has_waited_in_vain || drawn.used.is_empty() {
                    return false;
                }
                if carrier.couriers().iter().any(|it| !drawn.blockers.contains(it)) {
                    return true;
                }
            }
            sleep(lane.tick()).await;
        }
    }

    /// One try. "Not found" is an empty offer, so that it too can end in a repeat.
    async fn pick(
        &self,
        count: u8,
        route: &Route,
        tries: &mut Tries<'_>,
    ) -> Result<Option<(Vec<StripeName>, Vec<ServerId>)>, Trouble> {
        let permit_key = self.stock.payer.permit_key().await;
        match self.picking.call(&Errand::pick(count, &permit_key), route).await? {
            Err(Failure::Refused { refusal: Refusal::NotFound, courier }) => {
                Ok(Some((Vec::new(), vec![courier])))
            }
            outcome => tries.decode(outcome).await,
        }
    }

    /// One try at a pick by `courier`, which the circuit's own courier passes on.
    async fn pick_via(
        &self,
        courier: ServerId,
        count: u8,
        route: Route,
        tries: &mut Tries<'_>,
    ) -> Result<Option<(Vec<StripeName>, Vec<ServerId>)>, Trouble> {
        let permit = Permit::new(&*self.stock.payer.permit_key().await, Action::Pick);
        let nonce = self.session.host().random();
        let errand = Errand::PickVia { courier, count, nonce, permit };
        let Some((pick, senders)) = tries.ask::<SignedPick>(errand, route).await? else {
            self.stock.seconds.pass_over(courier);
            return Ok(None);
        };
        match pick.names(&courier, &nonce) {
            Some(names) => Ok(Some((names, vec![courier]))),
            None => tries.failed(Trouble::Wrong, senders).await.map(|()| None),
        }
    }
}
