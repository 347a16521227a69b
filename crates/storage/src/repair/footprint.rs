//! Where on the ring some holders have, had or will get copies.
//!
//! It is asked one position at a time, which costs the same for three holders as for three hundred.
//! So a server's work after a raid follows its own blocks, and not the size of the fleet.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use shelf_net::{
    identity::ServerId,
    placement::{self, HOLDER_HOUSES},
    ring::{DEPTH, Ring},
    roster::Member,
};

use super::machine::Ranges;

/// Why a server may have a copy of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Holder,
    /// It may have taken the copy that a full or silent holder did not.
    Candidate,
}

/// Some holders, and the rings by which they have copies.
#[derive(Clone)]
pub struct Footprint {
    pub servers: BTreeSet<ServerId>,
    /// Never empty. Candidates are those of the first.
    rings: Arc<[Ring]>,
    counts_candidates: bool,
}

impl Footprint {
    /// Where `servers` are holders on any of `rings`.
    pub fn of_holders(servers: impl IntoIterator<Item = ServerId>, rings: Vec<Ring>) -> Self {
        Self {
            servers: BTreeSet::from_iter(servers),
            rings: rings.into(),
            counts_candidates: false,
        }
    }

    /// The same, and where they are candidates.
    pub fn with_candidates(self) -> Self {
        Self { counts_candidates: true, ..self }
    }

    /// Whether `other` counts the same roles.
    pub fn is_like(&self, other: &Self) -> bool {
        self.counts_candidates == other.counts_candidates
    }

    /// Those of the servers that have `role` at `position`. One may be listed twice.
    pub fn at(&self, position: u64, role: Role) -> Vec<&Member> {
        let mut found = Vec::new();
        let is_ours = |member: &&Member| self.servers.contains(&member.id());
        for ring in self.rings_for(role) {
            match role {
                Role::Holder => {
                    let holders = placement::holders(ring, position).into_iter();
                    found.extend(holders.filter(is_ours));
                }
                Role::Candidate => {
                    for house in HOLDER_HOUSES {
                        let candidates = ring.candidates(position, house).take(DEPTH);
                        found.extend(candidates.filter(is_ours));
                    }
                }
            }
        }
        found
    }

    /// Whether any of the servers has either role at `position`.
    pub fn covers(&self, position: u64) -> bool {
        [Role::Holder, Role::Candidate].into_iter().any(|it| !self.at(position, it).is_empty())
    }

    /// The run of positions around `position` for which the answers are the same.
    pub fn segment(&self, position: u64) -> RangeInclusive<u64> {
        let segments = self.rings.iter().map(|ring| placement::segment(ring, position));
        segments
            .fold(0..=u64::MAX, |all, it| *all.start().max(it.start())..=*all.end().min(it.end()))
    }

    /// For each of the servers, everywhere that it has `role`. That takes a millisecond for each.
    pub fn ranges(&self, role: Role) -> impl Iterator<Item = Ranges> {
        self.servers.iter().map(move |id| {
            let on_ring = |ring| match role {
                Role::Holder => placement::segments_of(ring, id),
                Role::Candidate => ring.arcs(id, DEPTH),
            };
            self.rings_for(role).flat_map(on_ring).collect()
        })
    }

    /// How many of a block's candidates are among the servers, on average.
    pub fn mean_candidates(&self) -> f64 {
        let Some(ring) = self.rings_for(Role::Candidate).next() else { return 0.0 };
        DEPTH as f64 * HOLDER_HOUSES.map(|it| ring.share_of(it, &self.servers)).iter().sum::<f64>()
    }

    /// Each ring comes with its unbounded one, since copies may lie by either.
    fn rings_for(&self, role: Role) -> impl Iterator<Item = &Ring> {
        let count = match role {
            Role::Holder => self.rings.len(),
            Role::Candidate => self.counts_candidates.into(),
        };
        self.rings[..count].iter().flat_map(|ring| [Some(ring), ring.unbounded()]).flatten()
    }
}
