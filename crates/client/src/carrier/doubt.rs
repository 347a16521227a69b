//! Finds out who is to blame when a leg in lockstep is late: its guard, or its middle.
//!
//! A client that took its guard's word for a middle's death could be made to start afresh, which
//! couriers would see. So it asks the middle through a warm guard. If the middle answers, the active
//! guard is left, and the legs resume. Only a leg whose middle does not answer is given up.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use shelf_circuit::resume::Proof;
use shelf_net::{
    link::{
        Outbox,
        frame::{CircuitId, Frame, Kind},
    },
    time::Instant,
};

use super::timing::{self, LINE_PAUSE};

/// A guard has room for so many beside its legs.
const OPEN_MAX: usize = 4;

/// The warm guard knows how far away middles are, and says when one has not answered. This is for
/// a warm guard that is silent itself.
const GUARD_SILENCE_MAX: Duration = Duration::from_millis(900);

/// One question to a middle.
pub struct Question {
    /// The body of a `Resume` frame.
    request: Vec<u8>,
    proof: Proof,
    pub asked_at: Instant,
    /// What an answer should take: the guard may have to dial the middle first.
    usual_time: Duration,
    /// When the middle answered, or `None` if it cannot.
    answer: OnceLock<Option<Instant>>,
}

/// What has come of a question so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Until this time.
    Open(Instant),
    /// If the leg is still late at this time, its guard is to blame.
    MiddleLives(Instant),
    MiddleIsGone,
}

/// The questions that a warm link has passed on.
#[derive(Default)]
pub struct Questions(BTreeMap<CircuitId, Arc<Question>>);

impl Question {
    /// `round_trip` is that of the warm link.
    pub fn new(request: Vec<u8>, proof: Proof, round_trip: Duration, now: Instant) -> Arc<Self> {
        let (usual_time, answer) = (4 * round_trip, OnceLock::new());
        Arc::new(Self { request, proof, asked_at: now, usual_time, answer })
    }

    pub fn verdict(&self, now: Instant) -> Verdict {
        let given_up_at = self.asked_at + self.usual_time * 2 + GUARD_SILENCE_MAX;
        match self.answer.get() {
            // A slow answer shows that our own line had paused.
            Some(Some(at)) => Verdict::MiddleLives(
                *at + timing::catch_up_time((*at - self.asked_at).saturating_sub(self.usual_time)),
            ),
            None if now < given_up_at => Verdict::Open(given_up_at),
            _ => Verdict::MiddleIsGone,
        }
    }
}

impl Questions {
    pub fn ask(&mut self, question: Arc<Question>, id: CircuitId, outbox: &mut Outbox) {
        if self.0.len() < OPEN_MAX {
            outbox.push(Kind::Resume, id, &[&question.request]);
            self.0.insert(id, question);
        }
    }

    /// Says whether the frame was about one of them.
    pub fn handle_frame(&mut self, frame: &Frame<'_>, now: Instant) -> bool {
        let is_answer = matches!(frame.kind, Kind::Resumed | Kind::Close);
        let Some(question) = self.0.get(&frame.circuit).filter(|_| is_answer) else { return false };
        question.answer.get_or_init(|| (question.proof == *frame.body).then_some(now));
        self.0.remove(&frame.circuit).is_some()
    }

    /// Closes those that have had no answer.
    pub fn expire(&mut self, outbox: &mut Outbox, now: Instant) {
        for (id, _) in self.0.extract_if(.., |_, it| now > it.asked_at + it.usual_time + LINE_PAUSE)
        {
            outbox.push(Kind::Close, id, &[&[0]]);
        }
    }
}
