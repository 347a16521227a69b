//! Reading a range of stripes until the bytes pass their check, and finding out who lied.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use shelf_format::{Span, StripeName, stack};
use shelf_net::identity::ServerId;

use super::{
    early::{Column, EarlyReads},
    session::{Session, Tries, Trouble},
};
use crate::carrier::{Delivered, Route};

/// Call [`next`](Self::next) until the bytes are right, then [`accept`](Self::accept).
pub(super) struct Reading<'a> {
    session: &'a Session,
    stripes: &'a [StripeName],
    bytes: Range<u32>,
    /// What may have brought these bytes already, and where they lie.
    early: Option<(&'a EarlyReads, &'a Span)>,
    failures_max: u32,
    tries: Tries<'a>,
    /// Counts through the couriers, from a random start.
    turn: Option<usize>,
    latest: Vec<Delivered>,
    /// A hash of each column in the rejected answers, and who sent it.
    rejected: Vec<(usize, blake3::Hash, Vec<ServerId>)>,
}

/// Liars in further wrong answers go unnoticed, which keeps the list bounded.
const REJECTED_MAX: usize = 64;

impl<'a> Reading<'a> {
    /// Reads `span`, from `early` if that covers it.
    pub(super) fn of_span(
        session: &'a Session,
        span: &'a Span,
        early: Option<&'a EarlyReads>,
        failures_max: u32,
    ) -> Self {
        let early = early.map(|early| (early, span));
        Self { early, ..Self::new(session, span.stack.stripes(), span.bytes.clone(), failures_max) }
    }

    pub(super) fn new(
        session: &'a Session,
        stripes: &'a [StripeName],
        bytes: Range<u32>,
        failures_max: u32,
    ) -> Self {
        Self {
            session,
            stripes,
            bytes,
            early: None,
            failures_max,
            tries: session.tries_up_to(failures_max),
            turn: None,
            latest: Vec::new(),
            rejected: Vec::new(),
        }
    }

    /// The bytes, unchecked. A further call says that they were wrong, and asks someone else.
    pub(super) async fn next(&mut self) -> Result<Bytes, Trouble> {
        let route = if self.latest.is_empty() { Route::Any } else { self.reject().await? };
        let reads = stack::columns(self.bytes.clone());
        self.latest =
            try_join_all(reads.map(|(column, range)| self.column(column, range, route.clone())))
                .await?;
        Ok(match &self.latest[..] {
            [only] => only.bytes.clone(),
            parts => parts.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat().into(),
        })
    }

    /// The latest bytes were right, which proves that whoever sent others lied. Without that
    /// proof nobody is blamed, or a hostile file could make a guard see circuits change.
    pub(super) fn accept(self) {
        self.session.succeeded();
        for (index, hash, couriers) in self.rejected {
            if blake3::hash(&self.latest[index].bytes) != hash {
                self.session.blame(&couriers);
            }
        }
    }

    /// Chooses one courier for the next try, each in turn: a read that is split over several
    /// could include the liar every time. It is named by avoiding the others, so that the read can
    /// still leave it for a new one if it is slow.
    async fn reject(&mut self) -> Result<Route, Trouble> {
        if let Some((early, span)) = self.early.take() {
            early.discard(span);
        }
        let turn =
            self.turn.map_or_else(|| self.session.host().random::<1>()[0].into(), |turn| turn + 1);
        self.turn = Some(turn);
        let parts = self.latest.iter().enumerate();
        self.rejected
            .extend(parts.map(|(i, part)| (i, blake3::hash(&part.bytes), part.couriers.clone())));
        self.rejected.truncate(REJECTED_MAX);
        self.tries.failed(Trouble::Wrong, Vec::new()).await?;
        let suspected = |id: &ServerId| self.latest.iter().any(|part| part.couriers.contains(id));
        let (fast, steady) = (self.session.flow.visit_couriers(), self.session.carrier.couriers());
        // One fast liar can spoil more than the steady lane would bring in a long time.
        let chosen = if fast.len() > 1 && self.tries.failures() as usize <= fast.len() {
            fast.iter().copied().min_by_key(suspected)
        } else {
            let is_any_clear = !steady.iter().all(suspected);
            let fit = Vec::from_iter(steady.iter().filter(|id| !(is_any_clear && suspected(id))));
            turn.checked_rem(fit.len()).map(|index| *fit[index])
        };
        let mut others = [fast, steady].concat();
        others.retain(|id| Some(*id) != chosen);
        others.sort_by_key(suspected);
        Ok(Route::Avoid(others))
    }

    async fn column(
        &self,
        column: u8,
        range: Range<u32>,
        mut route: Route,
    ) -> Result<Delivered, Trouble> {
        let session = self.session;
        let mut tries = session.tries_up_to(self.failures_max);
        if let Some((early, span)) = self.early
            && let Some(part) = early.take(Column::new(span.stack, column), range.clone()).await?
        {
            return Ok(part);
        }
        loop {
            let read =
                session.send(|flow| flow.read(self.stripes, column, range.clone(), route.clone()));
            if let Some(delivered) = tries.settle(read.await?).await? {
                return Ok(delivered);
            }
            route = tries.route();
        }
    }
}
