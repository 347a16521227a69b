//! How healthy a publication is, by the copies that couriers can see of its blocks.

use std::collections::BTreeSet;

use futures::{
    StreamExt, TryStreamExt,
    future::ready,
    stream::{self, BoxStream},
};
use serde::{Deserialize, Serialize};
use shelf_format::{COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::{
    copy_counts::{CopyCount, CopyCounts},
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
/// Those of 32 GiB. Past it, a repeated stripe is counted again.
const REMEMBERED_MAX: usize = 200_000;

/// What couriers reported. Nothing proves their reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub stripes: u64,
    /// Stripes that can be read, but lack a copy of some block.
    pub degraded: u64,
    /// Stripes whose holders say that they lack too many columns to rebuild them.
    pub unreadable: u64,
    /// Stripes of which too few holders answered to tell.
    pub unchecked: u64,
    /// The fewest columns seen of any checked stripe.
    pub columns_min: u8,
}

/// What is known of the copies of each column of a stripe.
pub(super) struct Copies(CopyCounts);

/// The answer to a question about a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Yes,
    /// Not even if every holder that did not answer has its copy.
    No,
    /// It depends on holders that did not answer.
    Unknown,
}

pub(super) fn stripes(
    publication: &Publication,
) -> BoxStream<'static, Result<StripeName, FetchError>> {
    let mut seen = BTreeSet::new();
    let unseen = move |name: &StripeName| {
        if seen.len() == REMEMBERED_MAX {
            seen.clear();
        }
        ready(seen.insert(*name))
    };
    let names = publication.stacks().map_ok(|stack| stream::iter(*stack.stripes()).map(Ok));
    names.try_flatten().try_filter(unseen).boxed()
}

pub(super) async fn health(publication: &Publication) -> Result<Health, FetchError> {
    let session = &Session::new(publication.carrier());
    let mut reports = stripes(publication)
        .map_ok(|name| async move { Ok::<_, FetchError>(Copies::confirmed(session, name).await?) })
        .try_buffer_unordered(CHECKS_AT_ONCE)
        .boxed();
    let mut health =
        Health { stripes: 0, degraded: 0, unreadable: 0, unchecked: 0, columns_min: COLUMNS as u8 };
    while let Some(report) = reports.try_next().await? {
        health.add(&report);
    }
    Ok(health)
}

impl Health {
    fn add(&mut self, copies: &Copies) {
        self.stripes += 1;
        match copies.can_rebuild() {
            Finding::Unknown => return self.unchecked += 1,
            Finding::No => self.unreadable += 1,
            Finding::Yes => self.degraded += u64::from(full_columns(copies.seen()) < COLUMNS),
        }
        self.columns_min = self.columns_min.min(columns(copies.seen()) as u8);
    }
}

impl Copies {
    /// What is known when couriers answer, but none will say.
    const UNKNOWN: Self = Self(CopyCounts([CopyCount { seen: 0, unknown: COPIES as u8 }; COLUMNS]));

    /// One courier's word.
    pub(super) async fn of(session: &Session, name: StripeName) -> Result<Self, Trouble> {
        Ok(Self::ask(session, name, Route::Any).await?.0)
    }

    /// As [`Self::of`], but it takes two couriers to say that the stripe cannot be sealed.
    pub(super) async fn confirmed(session: &Session, name: StripeName) -> Result<Self, Trouble> {
        let (first, by) = Self::ask(session, name, Route::Any).await?;
        if first.can_seal() == Finding::Yes {
            return Ok(first);
        }
        let (second, _) = Self::ask(session, name, Route::Avoid(by)).await?;
        Ok(Self(CopyCounts(std::array::from_fn(|column| {
            let (one, other) = (first.0.0[column], second.0.0[column]);
            let seen = one.seen.max(other.seen);
            CopyCount { seen, unknown: one.at_best().max(other.at_best()) - seen }
        }))))
    }

    async fn ask(
        session: &Session,
        name: StripeName,
        mut route: Route,
    ) -> Result<(Self, Vec<ServerId>), Trouble> {
        let mut tries = session.tries_up_to(FAILURES_MAX);
        loop {
            let copies = match tries.ask(Errand::Check { name }, route).await {
                Ok(Some((counts, by))) => return Ok((Self(counts), by)),
                Ok(None) => {
                    route = tries.route();
                    continue;
                }
                Err(Trouble::Refused(Refusal::NotFound)) => Self(CopyCounts::default()),
                Err(Trouble::Refused(_) | Trouble::Wrong) => Self::UNKNOWN,
                Err(stall) => return Err(stall),
            };
            return Ok((copies, tries.last_failed().to_vec()));
        }
    }

    pub(super) fn can_rebuild(&self) -> Finding {
        self.find(|counts| columns(counts) >= DATA_COLUMNS)
    }

    /// Whether a seal could put back what is missing. Holders take such copies only if the stripe
    /// can be decoded without any one operator, which columns with two copies show.
    pub(super) fn can_seal(&self) -> Finding {
        self.find(|counts| counts.iter().filter(|it| **it > 1).count() >= DATA_COLUMNS)
    }

    /// Whether every copy was seen.
    pub(super) fn is_whole(&self) -> bool {
        full_columns(self.seen()) == COLUMNS
    }

    /// Whether five copies in six were seen. Losing so few keeps no stripe from being sealed.
    pub(super) fn is_well(&self) -> bool {
        let seen: usize = self.seen().map(|seen| COPIES.min(seen.into())).iter().sum();
        6 * seen >= 5 * COLUMNS * COPIES
    }

    /// Whether five in eight of its holders answered, as they do when a third of all is gone.
    pub(super) fn few_are_silent(&self) -> bool {
        8 * self.0.0.iter().map(|it| usize::from(it.unknown)).sum::<usize>() <= 3 * COLUMNS * COPIES
    }

    fn find(&self, is_enough: impl Fn([u8; COLUMNS]) -> bool) -> Finding {
        if is_enough(self.seen()) {
            Finding::Yes
        } else if is_enough(self.0.0.map(CopyCount::at_best)) {
            Finding::Unknown
        } else {
            Finding::No
        }
    }

    fn seen(&self) -> [u8; COLUMNS] {
        self.0.0.map(|it| it.seen)
    }
}

fn columns(counts: [u8; COLUMNS]) -> usize {
    counts.iter().filter(|it| **it > 0).count()
}

fn full_columns(counts: [u8; COLUMNS]) -> usize {
    counts.iter().filter(|it| usize::from(**it) >= COPIES).count()
}
