//! The way to the stewards: circuits that carry nothing else, since a steward knows whose draw it
//! is and which courier brought it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shelf_net::{
    errand::Errand,
    identity::ServerId,
    token::draw::{Channel, Draw},
};
use tokio::time::timeout;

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

    /// Sends the messages side by side. An answer is `None` if that steward gave none.
    pub(super) async fn ask(
        &mut self,
        messages: Vec<Option<Message>>,
    ) -> Vec<Option<(Channel, Bytes)>> {
        let mut answers: Vec<_> = messages.iter().map(|_| Err(CircuitEnded)).collect();
        let mut fruitless = 0;
        while fruitless < CIRCUITS_MAX {
            let flow = self.open().await;
            let open = messages.iter().zip(&mut answers).filter(|(_, answer)| answer.is_err());
            let ended = join_all(open.map(|(message, answer)| async move {
                *answer = send(flow, message.as_ref()).await;
                answer.is_ok()
            }));
            let ended = ended.await;
            if !ended.contains(&false) {
                break;
            }
            fruitless = if ended.contains(&true) { 0 } else { fruitless + 1 };
            self.circuit = None;
        }
        let join = |(message, answer): (Option<Message>, Result<Option<_>, _>)| {
            let (_, (_, channel)) = message?;
            Some((channel, answer.ok()??))
        };
        messages.into_iter().zip(answers).map(join).collect()
    }
}

async fn send(flow: &Flow, message: Option<&Message>) -> Result<Option<Bytes>, CircuitEnded> {
    let Some((steward, (draw, _))) = message else { return Ok(None) };
    let errand = Errand::Draw { steward: *steward, draw: draw.clone() };
    match timeout(CALL_PATIENCE, flow.call(errand, Route::Any)).await {
        Ok(Ok(delivered)) => Ok(Some(delivered.bytes)),
        Ok(Err(Failure::Refused { .. })) => Ok(None),
        Ok(Err(Failure::CourierGone)) | Err(_) => Err(CircuitEnded),
    }
}
