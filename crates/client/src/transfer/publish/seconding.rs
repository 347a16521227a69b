//! Having other operators' servers seal a stripe again, since one courier's receipts may all be
//! from its friends (B3000, B3001). That courier passes the requests on, so no other circuit sees
//! the stripe's name (R20).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use shelf_format::{Pass, StripeName};
use shelf_net::{
    errand::{Errand, Refusal, SecondSeal},
    identity::ServerId,
    roster::Operator,
    time::Instant,
    wire,
};

use super::{
    panel::{Panel, Panelist},
    window::Window,
};
use crate::{
    carrier::{Failure, Route},
    transfer::session::{Session, Trouble},
};

/// If no more of a stripe's blocks lack a rightful holder's receipt, liars could destroy it only
/// by being all the rightful holders of seven others.
const MOVED_COLUMNS_USUAL: usize = 2;
const LEAD_USUAL: usize = 1;
/// For a stripe with more, as in an outage, or when it is parked.
const LEAD_IN_DOUBT: usize = 3;
/// After so many failures another courier is tried. It doubles with each try, a few times.
const FAILURES_FIRST: usize = 8;
const DOUBLINGS_MAX: u32 = 6;
const ASKED_AT_ONCE: usize = 8;
/// An operator that failed one stripe is passed over by the next ones for this long.
const REST: Duration = Duration::from_secs(30);
/// Each that is passed over costs a seal, so a moment's outage must not rest many.
const RESTING_MAX: usize = 3;

/// What the stripes of one publish share.
pub(super) struct Seconders<'a> {
    session: &'a Session,
    window: &'a Window,
    secret: [u8; 32],
    /// Each courier has its own, or two could match their circuits by it (R20).
    by_courier: Mutex<BTreeMap<ServerId, Behind>>,
}

/// What is known of the servers behind one courier.
struct Behind {
    /// That of the roster from which the panel was drawn.
    generation: u64,
    panel: Arc<Panel>,
    /// Which server of each operator last failed, and when.
    failures: BTreeMap<Operator, (ServerId, Instant)>,
}

/// The tries at having one stripe seconded.
pub(super) struct Seconding<'a> {
    seconders: &'a Seconders<'a>,
    name: StripeName,
    permit_key: &'a Pass,
    sealed: BTreeSet<Operator>,
    tries: u32,
}

impl<'a> Seconders<'a> {
    /// `secret` must be the same in every run of a publish, or failing one would bring a new draw.
    pub(super) fn new(session: &'a Session, window: &'a Window, secret: [u8; 32]) -> Self {
        Self { session, window, secret, by_courier: Mutex::default() }
    }

    pub(super) fn begin(&'a self, name: StripeName, permit_key: &'a Pass) -> Seconding<'a> {
        Seconding { seconders: self, name, permit_key, sealed: BTreeSet::new(), tries: 0 }
    }

    /// The panel of `courier`, and those on it who are resting. `None` if it has left the network.
    fn panel_of(&self, courier: ServerId) -> Option<(Arc<Panel>, BTreeSet<Operator>)> {
        let directory = self.session.carrier.directory();
        let generation = directory.generation();
        let mut by_courier = self.by_courier.lock();
        if by_courier.get(&courier).is_none_or(|it| it.generation != generation) {
            let roster = directory.current();
            let panel = Arc::new(Panel::draw(&self.secret, &roster, roster.admitted(&courier)?));
            by_courier.insert(courier, Behind { generation, panel, failures: BTreeMap::new() });
        }
        let Behind { panel, failures, .. } = &by_courier[&courier];
        // One with more servers has its next one asked instead.
        let rests = |it: &&Panelist| {
            it.servers.len() == 1
                && failures.get(&it.operator).is_some_and(|(_, at)| at.elapsed() < REST)
        };
        let resting = panel.panelists.iter().filter(rests).take(RESTING_MAX);
        Some((panel.clone(), resting.map(|it| it.operator).collect()))
    }

    /// The panelist's server after the one that failed last.
    fn server_to_ask(&self, courier: ServerId, panelist: &Panelist) -> ServerId {
        let by_courier = self.by_courier.lock();
        let failed = by_courier[&courier].failures.get(&panelist.operator).map(|it| it.0);
        let after = panelist.servers.iter().skip_while(|it| Some(**it) != failed).nth(1);
        *after.unwrap_or(&panelist.servers[0])
    }

    /// Has a server of `panelist` seal the stripe, and checks its signature.
    async fn ask(
        &self,
        courier: ServerId,
        panelist: &Panelist,
        name: StripeName,
        permit_key: &Pass,
    ) -> Result<Result<(), Refusal>, Trouble> {
        let server = self.server_to_ask(courier, panelist);
        let nonce = self.session.host().random();
        let errand = Errand::second(server, name, nonce, permit_key);
        let is_signed = |seal: SecondSeal| seal.is_by(&server, &name, &nonce);
        let route = Route::Via(courier);
        let refusal = match self.window.run(self.session.call(&errand, &route)).await? {
            Ok(answer) if wire::decode(&answer.bytes).is_ok_and(is_signed) => {
                self.session.succeeded();
                return Ok(Ok(()));
            }
            Err(Failure::Refused { refusal, .. }) => refusal,
            Ok(_) | Err(Failure::CourierGone) => Refusal::Unreachable,
        };
        if let Some(behind) = self.by_courier.lock().get_mut(&courier) {
            behind.failures.insert(panelist.operator, (server, Instant::now()));
        }
        Ok(Err(refusal))
    }
}

impl Seconding<'_> {
    /// Asks the first of `courier`'s panel, without waiting to see that courier's receipts.
    pub(super) async fn start_early(&mut self, courier: ServerId) -> Result<(), Trouble> {
        let Some((panel, resting)) = self.seconders.panel_of(courier) else { return Ok(()) };
        if let Some(first) = panel.panelists.iter().find(|it| !resting.contains(&it.operator))
            && self.seconders.ask(courier, first, self.name, self.permit_key).await?.is_ok()
        {
            self.sealed.insert(first.operator);
        }
        Ok(())
    }

    /// One try through `courier`, whose receipts had `moved_columns` off their rightful holders.
    /// It ends once that courier's panel agrees, or with the refusal that best says why not.
    pub(super) async fn through(
        &mut self,
        courier: ServerId,
        moved_columns: usize,
    ) -> Result<Result<(), Refusal>, Trouble> {
        let Some((panel, resting)) = self.seconders.panel_of(courier) else {
            return Ok(Err(Refusal::Unreachable));
        };
        let lead = if moved_columns > MOVED_COLUMNS_USUAL { LEAD_IN_DOUBT } else { LEAD_USUAL };
        let failures_max = FAILURES_FIRST << self.tries.min(DOUBLINGS_MAX);
        self.tries += 1;

        let is_open = |it: &&Panelist| !self.sealed.contains(&it.operator);
        let (rested, ready): (Vec<_>, Vec<_>) =
            panel.panelists.iter().filter(is_open).partition(|it| resting.contains(&it.operator));
        let mut unasked = ready.into_iter().chain(rested);
        let mut asked = FuturesUnordered::new();
        // Those who have sealed, and those whose answer is still to come.
        let mut hoped_for = self.sealed.clone();
        let mut refusals = Vec::new();
        while !panel.agrees(&self.sealed, lead) {
            while refusals.len() < failures_max
                && asked.len() < ASKED_AT_ONCE
                && !panel.agrees(&hoped_for, lead)
                && let Some(panelist) = unasked.next()
            {
                let operator = panelist.operator;
                hoped_for.insert(operator);
                let answer = self.seconders.ask(courier, panelist, self.name, self.permit_key);
                asked.push(answer.map(move |outcome| (operator, outcome)));
            }
            let Some((operator, outcome)) = asked.next().await else {
                return Ok(Err(most_telling(&refusals)));
            };
            match outcome? {
                Ok(()) => _ = self.sealed.insert(operator),
                Err(refusal) => {
                    hoped_for.remove(&operator);
                    refusals.push(refusal);
                }
            }
        }
        Ok(Ok(()))
    }
}

/// A refusal that says something of the stripe or the network counts if most servers gave it.
fn most_telling(refusals: &[Refusal]) -> Refusal {
    let is_most = |refusal: &Refusal| {
        2 * refusals.iter().filter(|it| *it == refusal).count() > refusals.len()
    };
    refusals.iter().copied().find(is_most).unwrap_or(Refusal::Unreachable)
}
