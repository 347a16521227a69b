//! How healthy a publication is, by the copies that couriers can see of its blocks.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, future::ready, stream};
use serde::{Deserialize, Serialize};
use shelf_format::{COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    placement::COPIES,
};

use super::{
    fetch::{FetchError, Publication},
    session::{Session, Trouble},
};
use crate::carrier::Route;

const CHECKS_AT_ONCE: usize = 128;
const FAILURES_MAX: u32 = 3;
/// More than the largest file has. Past it, a repeated stripe is counted again.
const REMEMBERED_MAX: usize = 200_000;

/// What couriers reported. Nothing proves their reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub stripes: u64,
    /// Stripes that can be read, but lack a copy of some block.
    pub degraded: u64,
    /// Stripes of which too few columns were seen to rebuild them.
    pub unreadable: u64,
    /// Stripes that no courier reported on.
    pub unchecked: u64,
    /// The fewest columns seen of any checked stripe.
    pub columns_min: u8,
}

/// The copies seen of each column of a stripe.
pub(super) struct Copies(Vec<u8>);

pub(super) async fn health(publication: &Publication) -> Result<Health, FetchError> {
    let session = Session::new(publication.carrier());
    let mut seen = BTreeSet::new();
    let unseen = move |name: &StripeName| {
        if seen.len() == REMEMBERED_MAX {
            seen.clear();
        }
        ready(seen.insert(*name))
    };
    let names = publication.stacks().map_ok(|stack| stream::iter(*stack.stripes()).map(Ok));
    let session = &session;
    let mut reports = names
        .try_flatten()
        .try_filter(unseen)
        .map_ok(|name| async move { Ok::<_, FetchError>(Copies::of(session, name).await?) })
        .try_buffer_unordered(CHECKS_AT_ONCE)
        .boxed();
    let mut health =
        Health { stripes: 0, degraded: 0, unreadable: 0, unchecked: 0, columns_min: COLUMNS as u8 };
    while let Some(report) = reports.try_next().await? {
        health.add(report);
    }
    Ok(health)
}

impl Health {
    fn add(&mut self, report: Option<Copies>) {
        self.stripes += 1;
        let Some(copies) = report else {
            self.unchecked += 1;
            return;
        };
        self.columns_min = self.columns_min.min(copies.columns() as u8);
        if !copies.can_rebuild() {
            self.unreadable += 1;
        } else if copies.0.iter().any(|seen| usize::from(*seen) < COPIES) {
            self.degraded += 1;
        }
    }
}

impl Copies {
    /// `None` if couriers answer, but none will say.
    pub(super) async fn of(session: &Session, name: StripeName) -> Result<Option<Self>, Trouble> {
        Ok(Self::ask(session, name, Route::Any).await?.map(|(copies, _)| copies))
    }

    /// As [`Self::of`], but it takes two couriers to say that the stripe cannot be sealed.
    pub(super) async fn confirmed(
        session: &Session,
        name: StripeName,
    ) -> Result<Option<Self>, Trouble> {
        match Self::ask(session, name, Route::Any).await? {
            Some((copies, by)) if !copies.can_seal() => {
                let second = Self::ask(session, name, Route::Avoid(by)).await?;
                let most = |(other, _): (Self, _)| {
                    Self(other.0.into_iter().zip(copies.0).map(|(a, b)| a.max(b)).collect())
                };
                Ok(second.map(most))
            }
            report => Ok(report.map(|(copies, _)| copies)),
        }
    }

    async fn ask(
        session: &Session,
        name: StripeName,
        mut route: Route,
    ) -> Result<Option<(Self, Vec<ServerId>)>, Trouble> {
        let mut tries = session.tries_up_to(FAILURES_MAX);
        loop {
            match tries.ask::<Vec<u8>>(Errand::Check { name }, route).await {
                Ok(Some((mut copies, by))) => {
                    copies.resize(COLUMNS, 0);
                    return Ok(Some((Self(copies), by)));
                }
                Ok(None) => route = tries.route(),
                Err(Trouble::Refused(Refusal::NotFound)) => {
                    return Ok(Some((Self(vec![0; COLUMNS]), tries.last_failed().to_vec())));
                }
                Err(Trouble::Refused(_) | Trouble::Wrong) => return Ok(None),
                Err(stall) => return Err(stall),
            }
        }
    }

    pub(super) fn can_rebuild(&self) -> bool {
        self.columns() >= DATA_COLUMNS
    }

    /// Whether a seal could put back what is missing. Holders take such copies only if the
    /// middles have four of its columns, which four blocks with all their copies show.
    pub(super) fn can_seal(&self) -> bool {
        self.can_rebuild()
            && self.0.iter().filter(|seen| usize::from(**seen) >= COPIES).count() >= 4
    }

    /// Whether five copies in six were seen. Losing so few keeps no stripe from being sealed.
    pub(super) fn is_well(&self) -> bool {
        let seen: usize = self.0.iter().map(|seen| COPIES.min((*seen).into())).sum();
        6 * seen >= 5 * COLUMNS * COPIES
    }

    fn columns(&self) -> usize {
        self.0.iter().filter(|seen| **seen > 0).count()
    }
}
