//! One bug for each checker, planted from outside: in a disk, on the wire or in a result.

use std::{
    collections::BTreeSet,
    io,
    mem::take,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::ready};
use shelf_client::{FetchError, feeds};
use shelf_net::{
    errand::{Errand, SecondSeal},
    host::Purpose,
    receipt::{Receipt, Stage, StripeReceipts},
    roster::House,
    rpc::Call,
    wire,
};
use shelf_server::{
    holder::calls::{Confirm, Get, MimicGet},
    repair::calls::Pull,
};
use shelf_store::Disk;
use tokio::time::sleep;

use super::Story;
use crate::{
    Cluster, Packet, World,
    check::Promise,
    cluster::{Lie, SimServer, addresses},
    world::{SimDisk, Tap},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// One server signs receipts without flushing its disk.
    SkipsSync,
    /// A fetch loses its last byte.
    Truncates,
    /// After the first publish, holders' answers to reads come 70 seconds late.
    SlowReads,
    /// The same from 15 seconds into the run.
    SlowReadsLater,
    /// Repair never gets a block across.
    NeverRepairs,
    /// Every server notes a stripe's name in the padding of its spare header.
    NotesNames,
    /// A client's batches leave 1 ms late while any courier is reading a block.
    LateWhenBusy,
    /// A server that has filled half its disk makes room by dropping a saved block.
    Evicts,
    /// As `LateWhenBusy`, while a guard that no client has met is down.
    LateBesideDeadGuard,
    /// Holders sign final receipts, and leave their copies marked as unsaved.
    SealsInNameOnly,
    /// Every upload is permanent at once.
    KeepsRemains,
    /// As `LateWhenBusy`, on a visit's link alone.
    VisitLateWhenBusy,
    /// A visit's link ends when any courier reads a block.
    VisitEndsWhenBusy,
    /// One holder's file of notices is erased, again and again.
    ForgetsNotices,
    /// Every disk seems to hold each notice that there has been.
    KeepsEveryNotice,
    /// A follower does not list the oldest entry.
    DropsAnEntry,
    /// Every post is confirmed as number 1.
    RepeatsNumbers,
    /// Repair never gets a block across, in a story with last copies.
    LeavesLastCopies,
    /// Holders' budgets for unpaid copies are full again after 15 s.
    RefillsBudgets,
    /// A draw gives each home the whole allowance.
    SignsTwice,
    /// Every holder forgets which tokens are spent.
    ForgetsTokens,
    /// In the end no token is taken.
    SpoilsTokens,
    /// Stewards vote for what nobody ordered.
    DecidesUnasked,
    /// A steward goes back to the roster of the founding, and stays there.
    UndoesDecisions,
    /// Stewards second whatever a minority orders.
    FollowsAnyVote,
}

struct NeverSyncs(Arc<SimDisk>);

struct NotesName(Arc<SimDisk>, [u8; 32]);

impl Bug {
    pub const ALL: [(Self, Promise); 13] = [
        (Self::SkipsSync, Promise::P1),
        (Self::Truncates, Promise::P2),
        (Self::SlowReads, Promise::P3),
        (Self::SlowReadsLater, Promise::P3),
        (Self::NeverRepairs, Promise::P4),
        (Self::NotesNames, Promise::P5),
        (Self::LateWhenBusy, Promise::P6),
        (Self::Evicts, Promise::P7),
        (Self::LateBesideDeadGuard, Promise::P6),
        (Self::SealsInNameOnly, Promise::R17),
        (Self::KeepsRemains, Promise::R17),
        (Self::VisitLateWhenBusy, Promise::P6),
        (Self::VisitEndsWhenBusy, Promise::P6),
    ];

    /// The bugs of [`Story::LASTING`], each with a story that shows it.
    pub const LASTING: [(Self, Story, &[Promise]); 13] = {
        use Promise::*;
        [
            (Self::ForgetsNotices, Story::Newsday, &[F1, F3, F6]),
            (Self::KeepsEveryNotice, Story::Newsday, &[F4]),
            (Self::DropsAnEntry, Story::Refill, &[F2]),
            (Self::DropsAnEntry, Story::Newsday, &[Closing]),
            (Self::RepeatsNumbers, Story::Newsday, &[F5]),
            (Self::LeavesLastCopies, Story::Refill, &[C1]),
            (Self::RefillsBudgets, Story::Squatting, &[C2]),
            (Self::SignsTwice, Story::Succession, &[T1]),
            (Self::ForgetsTokens, Story::Succession, &[T3]),
            (Self::SpoilsTokens, Story::Succession, &[T4]),
            (Self::DecidesUnasked, Story::Succession, &[N1]),
            (Self::UndoesDecisions, Story::Succession, &[N2, N3]),
            (Self::FollowsAnyVote, Story::Succession, &[N4]),
        ]
    };

    /// Whether it shows only on a full network, or only before the first raid.
    pub fn needs_flood(self) -> bool {
        matches!(
            self,
            Self::Evicts | Self::LateBesideDeadGuard | Self::SealsInNameOnly | Self::KeepsRemains
        )
    }

    /// The bug lasts as long as the result.
    pub(super) fn plant(self, cluster: &Cluster) -> Option<Tap> {
        let (world, middle) = (&cluster.world, &cluster.servers[1]);
        match self {
            Self::SkipsSync => middle.restart_on(Arc::new(NeverSyncs(middle.disk.clone()))),
            Self::NotesNames => cluster.servers.iter().for_each(|server| {
                let name = cluster.seed_stripes[0].0;
                server.restart_on(Arc::new(NotesName(server.disk.clone(), name)));
            }),
            Self::Evicts => {
                drop(middle.machine.spawn(evict(cluster.servers.clone(), cluster.seed_stripes[0])))
            }
            Self::SlowReads | Self::SlowReadsLater => {
                let is_timed = self == Self::SlowReadsLater;
                let mut slow_from = if is_timed { Duration::from_secs(15) } else { Duration::MAX };
                return Some(world.tap(move |packet| {
                    // A publish may still read randomizers after its first stripe is saved.
                    if is_call::<Confirm>(packet) && !is_timed {
                        slow_from = slow_from.min(packet.at + Duration::from_secs(3));
                    }
                    // A read may share its packet with an earlier call.
                    if packet.calls::<Get>().count() > 0 && packet.at >= slow_from {
                        packet.delay = Duration::from_secs(70);
                    }
                }));
            }
            Self::NeverRepairs | Self::LeavesLastCopies => {
                // A pull may share its packet with an earlier call.
                return Some(world.tap(|it| it.reset = it.calls::<Pull>().count() > 0));
            }
            Self::SealsInNameOnly => cluster
                .house(House::Courier)
                .for_each(|it| it.set_courier_lie(Some(signs_for_holders(cluster)))),
            Self::KeepsRemains => cluster
                .house(House::Courier)
                .for_each(|it| it.set_courier_lie(Some(seals_each_upload(cluster)))),
            Self::VisitLateWhenBusy => {
                return Some(on_busy_visit(world, |packet| {
                    packet.delay = Duration::from_millis(1)
                }));
            }
            Self::VisitEndsWhenBusy => {
                return Some(on_busy_visit(world, |packet| packet.reset = true));
            }
            Self::LateWhenBusy | Self::LateBesideDeadGuard => {
                let busy = AtomicBool::new(false);
                return Some(world.tap(move |packet| {
                    busy.fetch_or(
                        is_call::<Get>(packet) || is_call::<MimicGet>(packet),
                        Ordering::Relaxed,
                    );
                    let is_up = packet.purpose == Some(Purpose::ClientLink) && packet.from_dialler;
                    if is_up && busy.swap(false, Ordering::Relaxed) {
                        packet.delay = Duration::from_millis(1);
                    }
                }));
            }
            // The stories plant the rest, at the moment when each matters.
            _ => {}
        }
        None
    }

    pub(super) fn after_following(self, stories: &mut Vec<feeds::Story>) {
        stories.retain(|it| self != Self::DropsAnEntry || it.number > 1);
    }

    pub(super) fn after_fetch(self, fetched: &mut Result<Bytes, FetchError>) {
        if let (Self::Truncates, Ok(bytes)) = (self, fetched) {
            bytes.truncate(bytes.len().saturating_sub(1));
        }
    }
}

fn is_call<C: Call>(packet: &Packet) -> bool {
    packet.call_kind() == Some(C::KIND)
}

/// Harms what a client next sends on a visit's link, after each read of a block.
fn on_busy_visit(world: &World, harm: fn(&mut Packet)) -> Tap {
    let (mut links, mut is_busy) = (BTreeSet::new(), false);
    world.tap(move |packet| {
        is_busy |= is_call::<Get>(packet) && !links.is_empty();
        if packet.visit_asked().is_some() {
            links.insert(packet.connection);
        } else if packet.from_dialler && links.contains(&packet.connection) && take(&mut is_busy) {
            harm(packet);
        }
    })
}

/// Answers a seal and its second with the servers' own signatures, and tells them nothing.
fn signs_for_holders(cluster: &Cluster) -> Lie {
    let servers = cluster.servers.clone();
    Arc::new(move |honest, errand| {
        if let Errand::Second { server, name, nonce, .. } = errand {
            let second = servers.iter().find(|it| it.id() == server).expect("it is admitted");
            let seal = SecondSeal::new(&second.identity, &name, &nonce);
            return ready(Ok(wire::encode(&seal).into())).boxed();
        }
        let Errand::Seal { name, nonce, .. } = errand else {
            return async move { honest.answer(errand).await }.boxed();
        };
        let mut receipts = StripeReceipts::default();
        for address in addresses(name) {
            for holder in servers.iter().filter(|it| it.store().contains(&address)).take(3) {
                let receipt = Receipt::sign(&holder.identity, &address, &nonce, Stage::Sealed);
                receipts.add(address.column, receipt);
            }
        }
        ready(Ok(wire::encode(&receipts).into())).boxed()
    })
}

fn seals_each_upload(cluster: &Cluster) -> Lie {
    let pass = cluster.pass.clone();
    Arc::new(move |honest, errand| {
        let seal = match errand {
            Errand::Store { name, nonce, .. } => Some(Errand::seal(name, nonce, &pass)),
            _ => None,
        };
        let answer = async move {
            let answer = honest.answer(errand).await;
            if let Some(seal) = seal {
                honest.answer(seal).await?;
            }
            answer
        };
        answer.boxed()
    })
}

/// The first middle drops one block. One with a fourth copy would be no eviction.
async fn evict(servers: Vec<SimServer>, oldest: shelf_format::StripeName) {
    let store = servers[1].store();
    let copies = |at: &_| servers.iter().filter(|it| it.store().contains(at)).count();
    loop {
        let victim = addresses(oldest).find(|at| store.contains(at) && copies(at) == 3);
        if let Some(victim) = victim.filter(|_| 2 * store.len() >= store.slots()) {
            store.remove(&victim).expect("the disk is sound");
            return;
        }
        sleep(Duration::from_secs(1)).await;
    }
}

impl Disk for NeverSyncs {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn len(&self) -> u64 {
        self.0.len()
    }
}

impl Disk for NotesName {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.write_at(self.len() - 100, &self.1)?;
        self.0.sync()
    }

    fn len(&self) -> u64 {
        self.0.len()
    }
}
