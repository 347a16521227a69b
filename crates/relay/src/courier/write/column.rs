//! Gets three receipts for one block, in one round.
//!
//! It asks the holders that placement chooses, and lets it choose again whenever one fails or falls
//! silent. Earlier requests stay open, so a slow holder can still sign.
//!
//! Fallbacks' receipts do not settle a seal while a holder ahead of them lacks the block. Liars could
//! sign for it, and keep honest holders out by withholding it or denying that it exists. So such a
//! holder is passed over only once it has been sent the block with two receipts as proof.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use shelf_net::{
    errand::{ANSWER_WITHIN, Refusal},
    identity::ServerId,
    placement::{COPIES, PER_HOUSE, Placement},
    receipt::{FAR_COLUMNS_MAX, Receipt},
    roster::{Member, Roster},
    safety::FleetSize,
};
use shelf_storage::gathering::gather::Gatherer;
use tokio::time::{Instant, timeout};

use super::{
    StripeWrite,
    request::{Failure, Proof, Request, STALLED_AFTER, Step},
};

/// Moving on too soon leaves a surplus copy, so writes are more patient than reads by this much.
const WRITE_SLACK: Duration = Duration::from_millis(80);
/// Asking distant holders one by one can outlast the errand. A search that many of them have
/// turned away says "full" or "not found" after this long, or the client would not learn why.
const SEARCH_MAX: Duration = ANSWER_WITHIN.saturating_sub(Duration::from_secs(1));
const MANY_REFUSALS: usize = 2 * COPIES;

/// The receipts for one block.
pub struct Signed {
    pub receipts: Vec<Receipt>,
    /// How many are from its rightful holders.
    pub rightful: usize,
    /// Whether all are from the largest tenth of the servers.
    pub is_exposed: bool,
    /// Where the copies would be if only full holders were passed over.
    pub unhurried: Vec<ServerId>,
    /// Those of them that failed or were too slow.
    pub missed: Vec<ServerId>,
    pub met_full: bool,
}

/// The search for one block's holders, and what each has said.
struct Column<'a> {
    write: &'a StripeWrite<'a>,
    roster: &'a Roster,
    position: u64,
    placement: Placement<'a>,
    is_far: bool,
    began: Instant,
    /// The latest request to each.
    asked: BTreeMap<ServerId, Arc<Request<'a>>>,
    signed: BTreeMap<ServerId, Receipt>,
    refused: BTreeMap<ServerId, Refusal>,
    /// The last refusal that said more than "unreachable".
    refusal: Refusal,
}

pub async fn place(write: &StripeWrite<'_>, number: u8) -> Result<Signed, Refusal> {
    let roster = write.writer.gatherer.node.directory.current();
    let proof = Proof::default();
    let mut column = Column::new(write, &roster, write.address(number).position());
    let mut answers = FuturesUnordered::new();
    loop {
        column.note_stalls();
        let signers = column.signers();
        let mut requests = Vec::new();
        if let [first, second, ..] = signers[..] {
            *proof.lock() = Some([first, second].map(|it| column.signed[&it.id()]));
            requests = column.offer_again();
        }
        if signers.len() < COPIES {
            for holder in column.choose()? {
                if !column.asked.contains_key(&holder.id()) {
                    requests.push(column.begin(Request::new(write, number, holder, &proof)));
                }
            }
        } else if column.is_settled() {
            return Ok(column.finish(&signers));
        }
        answers.extend(requests.into_iter().map(async |request| {
            let outcome = request.run().await;
            (request, outcome)
        }));
        match timeout(WRITE_SLACK / 2, answers.next()).await {
            Ok(Some((request, outcome))) => column.note_answer(&request, outcome)?,
            Ok(None) => return Err(column.refusal),
            Err(_) => {}
        }
    }
}

impl<'a> Column<'a> {
    fn new(write: &'a StripeWrite<'a>, roster: &'a Roster, position: u64) -> Self {
        Self {
            write,
            roster,
            position,
            placement: Placement::of(roster.ring(), position),
            is_far: false,
            began: Instant::now(),
            asked: BTreeMap::new(),
            signed: BTreeMap::new(),
            refused: BTreeMap::new(),
            refusal: Refusal::Unreachable,
        }
    }

    fn begin(&mut self, request: Request<'a>) -> Arc<Request<'a>> {
        let (id, request) = (request.holder.id(), Arc::new(request));
        self.refused.remove(&id);
        self.asked.insert(id, request.clone());
        request
    }

    fn note_answer(
        &mut self,
        request: &Arc<Request<'a>>,
        outcome: Result<Receipt, Failure>,
    ) -> Result<(), Refusal> {
        let id = request.holder.id();
        match outcome {
            Ok(receipt) => {
                self.refused.remove(&id);
                self.signed.insert(id, receipt);
            }
            Err(Failure::Ours(refusal)) => return Err(refusal),
            // The holder has been asked again since, and that answer counts.
            Err(_) if self.has_signed(&id) || !Arc::ptr_eq(request, &self.asked[&id]) => {}
            Err(Failure::Theirs(refusal)) => {
                self.refused.insert(id, refusal);
                if refusal != Refusal::Unreachable {
                    self.refusal = refusal;
                }
            }
        }
        Ok(())
    }

    /// Only a wait that nobody else can have caused counts, or liars could give honest holders a bad name.
    fn note_stalls(&self) {
        let writer = self.write.writer;
        for (id, request) in &self.asked {
            if matches!(request.step(), Step::Asked | Step::Proven)
                && request.waited() >= STALLED_AFTER
                && !self.has_signed(id)
                && !self.refused.contains_key(id)
                && !writer.gatherer.peers.is_suspect(id)
                && !writer.stalls.contains(id)
            {
                writer.stalls.note(*id, FleetSize::of(self.roster));
            }
        }
    }

    /// Asks again those who did not take the block without a proof. There must be one by now.
    fn offer_again(&mut self) -> Vec<Arc<Request<'a>>> {
        let is_kept_out = |request: &&Arc<Request>| {
            let id = request.holder.id();
            request.step() == Step::Unproven && !self.is_full(&id) && !self.is_usable(&id)
        };
        let again = Vec::from_iter(self.asked.values().filter(is_kept_out).map(|it| it.again()));
        again.into_iter().map(|request| self.begin(request)).collect()
    }

    /// Whether no holder ahead of the signers lacks the block and may still take it.
    fn is_settled(&self) -> bool {
        let is_awaited = |id: &ServerId| match self.asked.get(id).map(|it| it.step()) {
            None | Some(Step::Asked) => false,
            Some(Step::Fetching) => true,
            Some(Step::Unproven | Step::Proven) => self.is_usable(id),
        };
        let due = self.placement.choose(|it| self.has_signed(&it.id()) || is_awaited(&it.id()));
        due.iter().all(|it| self.has_signed(&it.id()))
    }

    /// The holders that should have been asked by now. It fails if too few are left.
    fn choose(&mut self) -> Result<Vec<&'a Member>, Refusal> {
        // "Not found" means that nobody vouches for the block, as when liars have parked it. Only a
        // new upload helps.
        for refusal in [Refusal::Full, Refusal::NotFound] {
            let count = self.refused.values().filter(|it| **it == refusal).count();
            if count >= MANY_REFUSALS && self.began.elapsed() >= SEARCH_MAX {
                return Err(refusal);
            }
        }
        let mut chosen = self.placement.choose(|it| self.is_usable(&it.id()));
        if chosen.len() == COPIES {
            return Ok(chosen);
        }
        if self.look_further(&chosen) {
            return self.choose();
        }
        // Too few sound holders are left, so all the others get a chance.
        let peers = &self.write.writer.gatherer.peers;
        let is_left = |it: &Member| {
            let id = it.id();
            let has_fallen_silent = self.asked.contains_key(&id) && peers.is_suspect(&id);
            self.has_signed(&id) || !self.refused.contains_key(&id) && !has_fallen_silent
        };
        if self.placement.choose(is_left).len() < COPIES {
            return Err(self.refusal);
        }
        let is_new = |it: &&&Member| self.placement.may_join(&chosen, it);
        let others = Vec::from_iter(self.placement.candidates().iter().filter(is_new));
        chosen.extend(others);
        Ok(chosen)
    }

    /// Takes in more candidates, since only `chosen` are usable. Says whether there are any.
    fn look_further(&mut self, chosen: &[&Member]) -> bool {
        let ring = self.roster.ring();
        // Only silence is a reason for all copies to go deeper, since readers are slow to look there.
        if self.refusal == Refusal::Unreachable {
            let before = mem::replace(&mut self.placement, Placement::deep(ring, self.position));
            return before != self.placement;
        }
        // No sample of the room shows that one block's candidates in a house are all full.
        let goes_far = chosen.len() == PER_HOUSE
            && self.refusal == Refusal::Full
            && chosen[0].house == chosen[1].house
            && self.placement.is_rightful(ring, chosen[0])
            && !mem::replace(&mut self.is_far, true)
            && self.write.far.fetch_add(1, Relaxed) < FAR_COLUMNS_MAX;
        if goes_far {
            self.placement = Placement::wide(ring, self.position);
        }
        goes_far
    }

    fn finish(&self, signers: &[&Member]) -> Signed {
        let (ring, peers) = (self.roster.ring(), &self.write.writer.gatherer.peers);
        let unhurried = self.placement.choose(|it| !self.is_full(&it.id()));
        let unhurried = Vec::from_iter(unhurried.into_iter().map(Member::id));
        let is_missed = |id: &&ServerId| {
            !self.has_signed(id) && (self.asked.contains_key(*id) || peers.is_suspect(id))
        };
        Signed {
            receipts: signers.iter().map(|it| self.signed[&it.id()]).collect(),
            rightful: signers.iter().filter(|it| self.placement.is_rightful(ring, it)).count(),
            is_exposed: ring.tenth().has_all(signers),
            missed: unhurried.iter().filter(is_missed).copied().collect(),
            unhurried,
            met_full: self.refused.values().any(|it| *it == Refusal::Full),
        }
    }

    fn signers(&self) -> Vec<&'a Member> {
        self.placement.choose(|it| self.has_signed(&it.id()))
    }

    fn has_signed(&self, id: &ServerId) -> bool {
        self.signed.contains_key(id)
    }

    fn is_full(&self, id: &ServerId) -> bool {
        self.refused.get(id) == Some(&Refusal::Full)
    }

    /// Whether the holder has signed, or is likely to. One that is merely slow keeps its turn:
    /// another copy would only add to the load.
    fn is_usable(&self, id: &ServerId) -> bool {
        let writer = self.write.writer;
        let Gatherer { peers, stats, .. } = &writer.gatherer;
        let is_sound = || {
            let patience = stats.latency.patience(peers.is_connected(id)) + WRITE_SLACK;
            let wait_max = if writer.stalls.contains(id) { patience } else { STALLED_AFTER };
            !peers.is_deaf(id, patience)
                && !stats.is_cheat(id)
                && self.asked.get(id).is_none_or(|it| it.waited() < wait_max)
        };
        self.has_signed(id) || !self.refused.contains_key(id) && is_sound()
    }
}
