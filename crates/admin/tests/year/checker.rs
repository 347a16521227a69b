//! Counts the copies on the disks, and judges the status by them.

use std::{collections::BTreeSet, time::Duration};

use shelf_format::{BlockAddress, StripeName};
use shelf_net::placement::COPIES;
use shelf_server::spares::Due;
use shelf_sim::cluster::{SimServer, addresses};
use tokio::time::{Instant, sleep};

use crate::fleet::{Fleet, GRACE};

/// P4's 30 minutes are six real grace periods. This allows twelve, since fixed waits do not shrink with them.
const REPAIR_TIME: Duration = GRACE.saturating_mul(12);
/// A growth in steps takes longest.
const CALM_WITHIN: Duration = Duration::from_secs(30 * 60);
/// For how long the status must pass, so that whatever holders notice late is watched too.
const CALM_FOR: Duration = GRACE.saturating_mul(2);
const LOOK_EVERY: Duration = Duration::from_secs(4);
/// A spare copy lasts for as many rounds as a block has copies.
const ROUNDS_KEPT: u32 = COPIES as u32;

/// A broken promise, with the number of blocks that show it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Breach {
    RepairIsLate(usize),
    PassesWithoutSavedCopies(usize),
    PassesWithoutSpareCopies(usize),
    NeverPasses,
}

pub struct Checker {
    blocks: BTreeSet<BlockAddress>,
    /// The spare copies that went with their disks. Nobody knows which those were, so nobody gives
    /// them again one by one (B3381).
    destroyed: Vec<Due>,
    pub breaches: Vec<(String, Breach)>,
}

impl Checker {
    pub fn new(fleet: &Fleet) -> Self {
        let mut checker =
            Self { blocks: BTreeSet::new(), destroyed: Vec::new(), breaches: Vec::new() };
        checker.note_stripes(&fleet.cluster.seed_stripes);
        checker
    }

    pub fn note_stripes(&mut self, stripes: &[StripeName]) {
        self.blocks.extend(stripes.iter().copied().flat_map(addresses));
    }

    /// Call it just before the disk of `keeper` is lost.
    pub fn note_destroyed(&mut self, keeper: &SimServer) {
        let copies = keeper.spare_copies().into_iter();
        let dues = copies.filter_map(|it| Some(Due { round: it.round?, position: it.position }));
        self.destroyed.extend(dues);
    }

    /// Looks again and again, until all has been well for a while.
    pub async fn watch_until_calm(&mut self, fleet: &Fleet, when: &str) {
        let began = Instant::now();
        let (mut whole_at, mut troubled_at) = (began, began);
        let mut breaches = Vec::new();
        while troubled_at.elapsed() < CALM_FOR {
            let status = fleet.status().await;
            let (problems, short) = (status.problems(), self.short_of_saved_copies(fleet));
            if problems.is_empty() {
                let spare =
                    if status.has_no_spares { 0 } else { self.short_of_spare_copies(fleet) };
                breaches.extend((short > 0).then_some(Breach::PassesWithoutSavedCopies(short)));
                breaches.extend((spare > 0).then_some(Breach::PassesWithoutSpareCopies(spare)));
            }
            if short == 0 {
                whole_at = Instant::now();
            } else if whole_at.elapsed() > REPAIR_TIME {
                breaches.push(Breach::RepairIsLate(short));
                break;
            }
            if short > 0 || !problems.is_empty() || fleet.is_changing() {
                troubled_at = Instant::now();
            }
            if began.elapsed() > CALM_WITHIN {
                // A growth that does not settle leaves no copy short (B5534).
                println!("{problems:?}, and the fleet is growing: {}", fleet.is_changing());
                breaches.extend((!problems.is_empty()).then_some(Breach::NeverPasses));
                break;
            }
            sleep(LOOK_EVERY).await;
        }
        breaches.dedup();
        let (holders, took) = (fleet.holders().count(), began.elapsed());
        println!("{when}: {holders} holders, calm after {took:.0?}, with {breaches:?}");
        self.breaches.extend(breaches.into_iter().map(|it| (when.to_owned(), it)));
    }

    fn short_of_saved_copies(&self, fleet: &Fleet) -> usize {
        let stores = Vec::from_iter(fleet.holders().map(SimServer::store));
        let copies = |block| stores.iter().filter(|it| it.contains(block)).count();
        self.blocks.iter().filter(|it| copies(it) < COPIES).count()
    }

    /// It also counts a keeper that stands in for a holder of the block, as one may for an hour (B3802).
    fn short_of_spare_copies(&self, fleet: &Fleet) -> usize {
        let stores = Vec::from_iter(fleet.holders().map(SimServer::store));
        let ended = Due::at(fleet.date()).rounds_earlier(ROUNDS_KEPT);
        let copies = |block: &BlockAddress| {
            let position = block.position();
            let kept = stores.iter().filter(|it| it.has_spare(position));
            let destroyed = self.destroyed.iter().filter(|it| it.position == position);
            kept.count() + destroyed.filter(|it| **it >= ended).count()
        };
        for block in self.blocks.iter().filter(|it| copies(it) < COPIES) {
            let position = block.position();
            let keepers = fleet.holders().filter(|it| it.store().has_spare(position));
            let copies = keepers.flat_map(SimServer::spare_copies);
            let rounds =
                Vec::from_iter(copies.filter(|it| it.position == position).flat_map(|it| it.round));
            let due = Due::at(fleet.date()).last_for(position).round;
            println!("the block at {position:x} has the rounds {rounds:?}, and {due} is due");
        }
        self.blocks.iter().filter(|it| copies(it) < COPIES).count()
    }
}
