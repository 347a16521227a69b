//! A publish's place in the line for the network's last room.
//!
//! The line knows a publish by a random ticket. Each ticket is shown only to the couriers of one
//! long-lived leg, so that it links no other (R20).

use shelf_format::Pass;
use shelf_net::{
    errand::{Errand, ROOM_RESERVED_FOR, Refusal, RoomAnswer, RoomRequest},
    identity::ServerId,
    time::{Instant, timeout},
    wire,
};

use crate::carrier::{Carrier, Failure, Route};

#[derive(Default)]
pub(super) struct Reservation {
    /// The latest request, and the path of the circuit that its ticket is for.
    asked: Option<(Carrier, [ServerId; 3], RoomRequest)>,
    /// The stripes that were last reserved, and when.
    reserved: Option<(u32, Instant)>,
    /// Whether that reservation was made for a ticket whose circuit has ended.
    has_moved: bool,
}

impl Reservation {
    /// Asks for `stripes` in all. False if others came first. The line only settles who goes
    /// first, so a courier that does not answer stops no publish.
    pub(super) async fn take(&mut self, carrier: &Carrier, pass: &Pass, stripes: u32) -> bool {
        if self.asked.is_none() {
            let request = RoomRequest { ticket: carrier.host().random(), serial: 0, stripes };
            self.asked =
                carrier.long_lived().first().map(|it| (carrier.clone(), it.path(), request));
        }
        self.send(pass, stripes).await
    }

    /// Keeps the reservation alive, if there is one.
    pub(super) async fn renew(&mut self, pass: &Pass) {
        if self.reserved() > 0 {
            self.send(pass, self.reserved()).await;
        }
    }

    pub(super) async fn give_back(mut self, pass: &Pass) {
        self.send(pass, 0).await;
    }

    /// The stripes that are kept for this publish now.
    pub(super) fn reserved(&self) -> u32 {
        self.reserved.filter(|(_, at)| at.elapsed() < ROOM_RESERVED_FOR).map_or(0, |it| it.0)
    }

    async fn send(&mut self, pass: &Pass, stripes: u32) -> bool {
        let Some((carrier, path, request)) = &mut self.asked else { return true };
        *request = RoomRequest { serial: request.serial + 1, stripes, ..*request };
        let answer = async {
            // It is asked again of the leg's next tail.
            while let Some(circuit) = carrier.long_lived().iter().find(|it| it.path()[1] == path[1])
            {
                // Two couriers could match their circuits by a ticket (R20).
                if circuit.courier() != path[2] {
                    *path = circuit.path();
                    request.ticket = carrier.host().random();
                    self.has_moved = true;
                }
                let flow = carrier.prompt_flow_on(circuit);
                match flow.call(Errand::room(*request, pass), Route::Any).await {
                    Err(Failure::CourierGone) => request.serial += 1,
                    answer => return answer,
                }
            }
            Err(Failure::CourierGone)
        };
        match timeout(ROOM_RESERVED_FOR, answer).await {
            Ok(Ok(answer)) => match wire::decode(&answer.bytes) {
                Ok(RoomAnswer::Reserved) => {
                    (self.reserved, self.has_moved) = (Some((stripes, Instant::now())), false);
                }
                // The old ticket's reservation still stands, and is ours.
                Ok(RoomAnswer::Taken) if self.has_moved && self.reserved() >= stripes => {}
                Ok(RoomAnswer::Taken) => {
                    self.reserved = None;
                    return false;
                }
                Ok(RoomAnswer::Plenty) | Err(_) => {}
            },
            Ok(Err(Failure::CourierGone)) => (self.asked, self.has_moved) = (None, true),
            // The room has shrunk since the last look. One that has its turn goes on.
            Ok(Err(Failure::Refused { refusal: Refusal::Full, .. })) => {
                return self.reserved() >= stripes;
            }
            Ok(Err(Failure::Refused { .. })) | Err(_) => {}
        }
        true
    }
}
