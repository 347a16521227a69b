//! The way to the stewards: circuits that carry nothing else, since a steward knows whose draw it
//! is and which courier brought it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shelf_net::{
    errand::Errand,
    identity::ServerId,
    time::timeout,
    token::draw::{Channel, Draw},
};

use crate::carrier::{Carrier, Failure, Flow, Route};

/// A circuit is replaced well before this, unless the client is offline.
const CALL_PATIENCE: Duration = Duration::from_secs(150);
/// Circuits in a row that may end with nothing gained.
const CIRCUITS_MAX: usize = 4;

/// A question, the steward that it is for, and the channel that reads the answer.
pub(super) type Message = (ServerId, (Draw, Channel));

pub(super) struct DrawCircuit {
    carrier: Carrier,
    circuit: Option<Flow>,
}

struct CircuitEnded;

impl DrawCircuit {
    pub(super) fn new(carrier: Carrier) -> Self {
        Self { carrier, circuit: None }
    }

    /// Waits for a circuit, unless it has one.
    pub(super) async fn open(&mut self) -> &Flow {
        match self.circuit.take() {
            Some(circuit) => self.circuit.insert(circuit),
            None => self.circuit.insert(self.carrier.private_flow().await),
        }
    }

    /// Sends a message for each subject, side by side. An answer is `None` if that steward gave none.
    /// Each try is encrypted anew, or it would link two circuits (R20).
    pub(super) async fn ask<T>(
        &mut self,
        subjects: &[T],
        encrypt: impl Fn(&T) -> Option<Message>,
    ) -> Vec<Option<(Channel, Bytes)>> {
        let mut answers: Vec<_> = subjects.iter().map(|_| Err(CircuitEnded)).collect();
        let mut fruitless = 0;
        while fruitless < CIRCUITS_MAX {
            let flow = self.open().await;
            let open = subjects.iter().zip(&mut answers).filter(|(_, answer)| answer.is_err());
            let ended = join_all(open.map(|(subject, answer)| {
                let message = encrypt(subject);
                async move {
                    *answer = send(flow, message).await;
                    answer.is_ok()
                }
            }));
            let ended = ended.await;
            if !ended.contains(&false) {
                break;
            }
            fruitless = if ended.contains(&true) { 0 } else { fruitless + 1 };
            self.circuit = None;
        }
        answers.into_iter().map(|answer| answer.ok()?).collect()
    }
}

async fn send(
    flow: &Flow,
    message: Option<Message>,
) -> Result<Option<(Channel, Bytes)>, CircuitEnded> {
    let Some((steward, (draw, channel))) = message else { return Ok(None) };
    let errand = Errand::Draw { steward, draw };
    match timeout(CALL_PATIENCE, flow.call(errand, Route::Any)).await {
        Ok(Ok(delivered)) => Ok(Some((channel, delivered.bytes))),
        Ok(Err(Failure::Refused { .. })) => Ok(None),
        Ok(Err(Failure::CourierGone)) | Err(_) => Err(CircuitEnded),
    }
}
