//! Which blocks repair may store. A copy costs no pass, so the network must know its stripe.

use std::{collections::BTreeSet, sync::Arc};

use futures::{
    StreamExt,
    stream::{self, BoxStream, FuturesUnordered},
};
use shelf_format::{BlockAddress, DATA_COLUMNS};
use shelf_net::{
    identity::ServerId,
    placement::{self, COPIES, HOLDER_HOUSES},
    roster::{House, Member},
};
use tokio::time::Instant;

use super::{CALL_TIMEOUT, Repair, calls::StillHas};
use crate::{
    displaced,
    holder::calls::Held,
    known::{self, Claim, LookUp, Source, Whom},
};

/// Among more operators of holders, two that are lost leave others with every stripe.
const FEW_OPERATORS: usize = 10;

/// Also asks the guards that have blocks left, since all the holders of a block may have become
/// guards. Only a drain leads to that, so no guard learns of a read or a publish (R10).
struct WithGuards<'a>(&'a Arc<Repair>);

/// Asks as version 0.4 does, which counts a word from the source's house as the source's own.
struct AsVersion04<'a> {
    repair: &'a Arc<Repair>,
    source: Member,
}

impl Repair {
    /// Those blocks that `source` may have invented. Each comes with another server that offered it.
    pub(super) async fn invented(
        self: &Arc<Self>,
        blocks: Vec<(BlockAddress, Option<ServerId>)>,
        source: ServerId,
    ) -> Vec<BlockAddress> {
        let roster = self.node.directory.current();
        let Some(&source) = roster.admitted(&source) else {
            return blocks.iter().map(|it| it.0).collect();
        };
        let was_wiped = self.machine.lock().was_wiped(Instant::now());
        if was_wiped && source.house != House::Guard && self.is_network_tiny() {
            return Vec::new();
        }
        let counts = |id| roster.admitted(&id).is_some_and(|it| it.operator != source.operator);
        let unseconded = blocks.into_iter().filter(|(_, other)| !other.is_some_and(counts));
        let unseconded: Vec<_> = unseconded.map(|it| it.0).collect();
        if source.house == House::Guard {
            return Source(source).invented(unseconded, &WithGuards(self), &self.secret).await;
        }
        // Where the source's copy is displaced, the others are likely to be.
        let is_displaced =
            |it: &BlockAddress| !placement::allows(roster.ring(), it.position(), &source.id());
        if unseconded.iter().any(is_displaced) {
            displaced::refresh(&self.node).await;
        }
        let mut invented = Source(source).invented(unseconded, self, &self.secret).await;
        if !invented.is_empty() && self.may_be_last_operator(&source) {
            let stripes = BTreeSet::from_iter(invented.iter().map(|it| it.stripe));
            let claims = self.claims(stripes.into_iter().flat_map(known::columns).collect());
            let held = BTreeSet::from_iter(claims.concat().await.into_iter().map(|it| it.0));
            let columns = |stripe| known::columns(stripe).filter(|it| held.contains(it)).count();
            invented.retain(|it| columns(it.stripe) < DATA_COLUMNS);
        }
        invented
    }

    /// Whether losses may have left whole stripes with the operator of `source` alone. Its own word
    /// must then do, or they would never be repaired.
    fn may_be_last_operator(&self, source: &Member) -> bool {
        let (now, directory) = (Instant::now(), &self.node.directory);
        let (lost, has_just_joined, was_wiped) = {
            let machine = self.machine.lock();
            let lost = machine.departures.operators(now, source.operator);
            (lost, machine.departures.has_just_joined(now), machine.was_wiped(now))
        };
        // A new holder has not seen who was lost, and a revocation does not tell.
        let revoked = || {
            let (roster, lists) = (directory.current(), directory.lists());
            let ids = BTreeSet::from_iter(lists.iter().flat_map(|it| it.revoked()));
            ids.iter().filter(|it| roster.admitted(it).is_none()).count()
        };
        let unseen = if self.has_started_empty && has_just_joined { revoked() } else { 0 };
        // One whose disk is empty in a network with blocks may itself be one of the losses.
        (was_wiped || lost + unseen >= COPIES - 1) && self.has_few_operators()
    }

    /// Whether one operator can have most columns of a stripe.
    pub(super) fn has_few_operators(&self) -> bool {
        let roster = self.node.directory.current();
        let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house));
        BTreeSet::from_iter(holders.map(|it| it.operator)).len() <= FEW_OPERATORS
    }

    /// Those of this server's blocks that a holder on version 0.4 turns down, unless it has just
    /// lost its disk.
    pub(super) async fn refused_by_0_4(
        self: &Arc<Self>,
        blocks: Vec<BlockAddress>,
    ) -> Vec<BlockAddress> {
        let roster = self.node.directory.current();
        // It makes an exception for a house of one.
        let has_houses = HOLDER_HOUSES.iter().all(|house| roster.house(*house).len() > 1);
        let Some(&source) = roster.member(&self.node.id).filter(|_| has_houses) else {
            return Vec::new();
        };
        Source(source).invented(blocks, &AsVersion04 { repair: self, source }, &self.secret).await
    }

    /// Whether there are so few holders that one may be the only one left with a disk.
    fn is_network_tiny(&self) -> bool {
        let roster = self.node.directory.current();
        HOLDER_HOUSES.iter().map(|house| roster.house(*house).len()).sum::<usize>() <= COPIES + 1
    }
}

impl LookUp for Arc<Repair> {
    async fn held(&self, addresses: Vec<BlockAddress>, whom: Whom) -> BTreeSet<BlockAddress> {
        let groups = self.look_up(addresses, whom).await.into_iter();
        groups.filter(|(_, group)| !group.holders(0).is_empty()).map(|it| it.0).collect()
    }

    fn claims(&self, addresses: Vec<BlockAddress>) -> BoxStream<'_, Vec<Claim>> {
        known::claims(&self.node, &self.peers, addresses, Held::Saved, CALL_TIMEOUT)
    }
}

impl LookUp for AsVersion04<'_> {
    async fn held(&self, addresses: Vec<BlockAddress>, _: Whom) -> BTreeSet<BlockAddress> {
        self.repair.held(addresses, Whom::FirstOutside(self.source.house)).await
    }

    fn claims(&self, addresses: Vec<BlockAddress>) -> BoxStream<'_, Vec<Claim>> {
        let Self { repair, source } = self;
        let speaker = |it: &Member| if it.house == source.house { source } else { it }.operator;
        known::claims_by(&repair.node, &repair.peers, addresses, Held::Saved, CALL_TIMEOUT, speaker)
    }
}

impl LookUp for WithGuards<'_> {
    async fn held(&self, addresses: Vec<BlockAddress>, whom: Whom) -> BTreeSet<BlockAddress> {
        self.0.held(addresses, whom).await
    }

    fn claims(&self, addresses: Vec<BlockAddress>) -> BoxStream<'_, Vec<Claim>> {
        let (roster, of_guards) = (self.0.node.directory.current(), FuturesUnordered::new());
        for &guard in roster.house(House::Guard) {
            if !addresses.is_empty() && !self.0.peers.is_suspect(&guard.id()) {
                let addresses = addresses.clone();
                of_guards.push(async move { self.ask(guard, addresses).await.unwrap_or_default() });
            }
        }
        stream::select(self.0.claims(addresses), of_guards).boxed()
    }
}

impl WithGuards<'_> {
    async fn ask(&self, guard: Member, addresses: Vec<BlockAddress>) -> Option<Vec<Claim>> {
        self.0.call(guard.id(), &StillHas(Vec::new())).await??;
        let said = self.0.call(guard.id(), &StillHas(addresses.clone())).await??;
        let held = addresses.into_iter().zip(said).filter(|(_, has)| *has);
        Some(held.map(|(address, _)| (address, guard.operator)).collect())
    }
}
