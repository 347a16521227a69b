//! When a keeper lets it be seen that it has a copy.
//!
//! Whoever is asked for a block first asks its public holders, keeper or not, and hands on what they
//! send. So while one of them serves, a keeper does and says what any other server would. Before it
//! shows a copy it passes the block on, so taking all who have shown themselves never takes the last.

use std::{collections::BTreeMap, hash::Hash, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, join_all},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use shelf_format::{Block, BlockAddress, COLUMNS, CheckedBlock};
use shelf_net::{identity::ServerId, placement, roster::Operator, rpc::Busy};
use shelf_node::{Node, bucket::TokenBucket, expiring::Expiring};
use tokio::time::Instant;

use super::{
    Spares,
    calls::{Seek, Urgency},
    ledger::Claim,
};
use crate::holder::calls::Get;

/// How long a public holder has to send a block.
const PUBLIC_CALL_MAX: Duration = Duration::from_secs(2);
const PASS_ON_CALL_MAX: Duration = Duration::from_millis(1500);
/// The longest that an honest answer to a [`Seek`] takes.
pub const SEEK_CALL_MAX: Duration = Duration::from_secs(9);
/// With one new keeper, a spy would be the last in line after a dozen questions.
pub(super) const NEW_KEEPERS: usize = 2;
/// Keepers that are tried for each of them.
const DRAWS: usize = 3;
const PASSED_ON_FOR: Duration = Duration::from_secs(600);
/// For how long the public holders' answer stands for all who ask.
const LOOK_FOR: Duration = Duration::from_secs(10);
/// Until repair has put the block back (P4).
const SHELTERED_FOR: Duration = Duration::from_secs(1800);
const REMEMBERED_MAX: usize = 256;
/// The blocks that one server may seek each second, and for how long it can save them up.
const SEEK_RATE: u64 = 2;
const SEEK_BURST: Duration = Duration::from_secs(120);
/// A block that its public holders did send counts as this many.
const FALSE_ALARM: usize = 16;
/// An operator's favours are this many times its share of the free slots.
const FAVOUR_SHARES: usize = 2;
/// Favours that count against no operator are for one slot in this many.
const FAVOURS_ONE_IN: usize = 64;
const FAVOURS_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// Beyond an operator's share, so that a small disk serves a few whole stripes.
const FAVOURS_MIN: usize = 4 * COLUMNS + 8;

type Once<T> = Shared<BoxFuture<'static, T>>;

pub struct Showing {
    rations: Mutex<BTreeMap<ServerId, TokenBucket>>,
    looks: Mutex<Expiring<BlockAddress, Once<Option<CheckedBlock>>>>,
    passed_on: Mutex<Expiring<u64, Once<()>>>,
    /// Blocks that a courier has found, so that the next need not search.
    sheltered: Mutex<Expiring<BlockAddress, CheckedBlock>>,
    /// The copies that were passed on or saved for each operator. They may be its own inventions.
    favours: Mutex<BTreeMap<Account, (Instant, usize)>>,
}

/// Whom a copy that is passed on or saved counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    Of(Operator),
    /// All copies that turn out to be last ones only when they end. Any invented block is so, so
    /// this is small. One saved column is enough for repair to save its stripe.
    Ended,
}

impl Showing {
    pub fn new() -> Self {
        Self {
            rations: Mutex::default(),
            looks: Mutex::new(Expiring::new(REMEMBERED_MAX, LOOK_FOR)),
            passed_on: Mutex::new(Expiring::new(REMEMBERED_MAX, PASSED_ON_FOR)),
            sheltered: Mutex::new(Expiring::new(REMEMBERED_MAX, SHELTERED_FOR)),
            favours: Mutex::default(),
        }
    }
}

/// The block, if one of its rightful holders sends it. No excuse counts, as any may be a lie.
pub async fn ask_public_holders(node: Arc<Node>, address: BlockAddress) -> Option<CheckedBlock> {
    let (roster, call) = (node.directory.current(), Get { address });
    let holders = placement::holders(roster.ring(), address.position()).into_iter();
    let mut replies = FuturesUnordered::from_iter(
        holders.map(|it| node.peers.call(&it.contact, &call, PUBLIC_CALL_MAX)),
    );
    while let Some(reply) = replies.next().await {
        let block = reply.ok().flatten().filter(|it| it.address == address);
        if let Some(Ok(block)) = block.map(Block::check) {
            return Some(block);
        }
    }
    None
}

impl Spares {
    pub(super) async fn seek(
        self: Arc<Self>,
        peer: ServerId,
        Seek(mut addresses): Seek,
    ) -> Result<Vec<Block>, Busy> {
        let asker = self.node.directory.current().admitted(&peer).ok_or(Busy)?.operator;
        addresses.truncate(COLUMNS);
        self.try_spend(peer, addresses.len()).then_some(()).ok_or(Busy)?;
        let find = async |address| match self.look(address).await {
            Some(block) => {
                self.with_ration(peer, |ration, now| ration.take(now, FALSE_ALARM));
                Some(block)
            }
            None => self.show(address, asker).await,
        };
        let found = join_all(addresses.into_iter().map(find)).await;
        Ok(found.into_iter().flatten().map(CheckedBlock::into_inner).collect())
    }

    pub(super) fn shelter(&self, peer: ServerId, block: Block) {
        let roster = self.node.directory.current();
        if placement::allows(roster.ring(), block.address.position(), &self.node.id)
            && self.try_spend(peer, 1)
            && let Ok(block) = block.check()
        {
            self.showing.sheltered.lock().insert(block.address, block.unstamped().detached());
        }
    }

    /// A block that readers may have from here, though nobody may count on it.
    pub fn sheltered(&self, address: &BlockAddress) -> Option<CheckedBlock> {
        self.showing.sheltered.lock().get(address).cloned()
    }

    fn try_spend(&self, peer: ServerId, blocks: usize) -> bool {
        self.with_ration(peer, |it, now| {
            (it.available(now) >= blocks).then(|| it.take(now, blocks))
        })
        .is_some()
    }

    fn with_ration<T>(
        &self,
        peer: ServerId,
        act: impl FnOnce(&mut TokenBucket, Instant) -> T,
    ) -> T {
        // Its clock runs ahead, so that a ration starts full.
        let new = || TokenBucket::new(SEEK_RATE, SEEK_BURST, self.started);
        act(
            self.showing.rations.lock().entry(peer).or_insert_with(new),
            Instant::now() + SEEK_BURST,
        )
    }

    fn look(&self, address: BlockAddress) -> Once<Option<CheckedBlock>> {
        once(&self.showing.looks, address, ask_public_holders(self.node.clone(), address))
    }

    async fn show(
        self: &Arc<Self>,
        address: BlockAddress,
        asker: Operator,
    ) -> Option<CheckedBlock> {
        let position = Some(address.position()).filter(|it| self.store.has_spare(*it))?;
        let block = self.on_disk(move |store| store.get_spare(position)).await?;
        let is_passed_on = self.showing.passed_on.lock().get(&position).is_some();
        (block.address == address && (is_passed_on || self.grant_favour(Account::Of(asker))))
            .then_some(())?;
        self.pass_on(&block).await;
        self.metrics.shown.inc();
        Some(block)
    }

    /// Gives the block to new keepers, and forgets who they are.
    pub(super) fn pass_on(self: &Arc<Self>, block: &CheckedBlock) -> Once<()> {
        let give = |(spares, block): (Arc<Self>, CheckedBlock)| async move {
            let position = block.address.position();
            // It ranks with the block's newest copy.
            let round = spares.room().target.last_for(position).round;
            for _ in 0..DRAWS {
                let Some(to) = spares.draw_keeper(position, |_| true) else { continue };
                let sent =
                    spares.send(&to, round, Urgency::PassedOn, block.clone(), PASS_ON_CALL_MAX);
                if sent.await == Ok(true) {
                    return;
                }
            }
        };
        let all =
            join_all(std::iter::repeat_n((self.clone(), block.clone()), NEW_KEEPERS).map(give));
        once(&self.showing.passed_on, block.address.position(), all.map(drop))
    }

    pub(super) fn grant_favour(&self, account: Account) -> bool {
        let roster = self.node.directory.current();
        // Nobody knows who gave the copies that were on the disk at the start. Losing a third of
        // the fleet orphans one in 27, but losing its founders while it grows may orphan them all.
        let share = match account {
            Account::Of(Claim::UNKNOWN) if roster.is_growing() => self.store.slots(),
            Account::Of(Claim::UNKNOWN) | Account::Ended => self.store.slots() / FAVOURS_ONE_IN,
            Account::Of(it) => self.shares.of(&roster, it, FAVOUR_SHARES * self.room().claims),
        };
        let (now, mut favours) = (Instant::now(), self.showing.favours.lock());
        favours.retain(|_, (since, _)| now < *since + FAVOURS_FOR);
        let (_, count) = favours.entry(account).or_insert((now, 0));
        *count += 1;
        *count <= FAVOURS_MIN + share
    }
}

/// Runs `work`, unless it has lately been started for `key`.
fn once<K: Hash + Eq, T: Clone>(
    all: &Mutex<Expiring<K, Once<T>>>,
    key: K,
    work: impl Future<Output = T> + Send + 'static,
) -> Once<T> {
    let mut all = all.lock();
    all.get(&key).cloned().unwrap_or_else(|| {
        let work = work.boxed().shared();
        all.insert(key, work.clone());
        work
    })
}
