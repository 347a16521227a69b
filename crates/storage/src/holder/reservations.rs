//! Shares out a network's last room, first come first served (R17).
//!
//! Publishes that each need a part of it would otherwise all stop just short of their end. Couriers
//! ask only while the room is contested, and all ask the same two holders.

use std::time::Duration;

use shelf_net::errand::{ROOM_RESERVED_FOR, Refusal, RoomRequest};
use shelf_node::expiring::Expiring;

const TICKETS_MAX: usize = 4096;
const SERIALS_MAX: usize = 65_536;
const SERIALS_FOR: Duration = Duration::from_secs(24 * 3600);
/// The room is only an estimate until the others' copies have found their places. So its end is
/// promised only to a publish that is alone, or among files of one stripe, which waste no more.
const SLACK_STRIPES: u64 = 1;

type Ticket = [u8; 16];

/// The stripes that are reserved for each running publish.
pub struct Reservations {
    reserved: Expiring<Ticket, u32>,
    /// The latest granted request of each ticket, so that no replay keeps a reservation alive.
    serials: Expiring<Ticket, u32>,
}

impl Reservations {
    pub fn new() -> Self {
        Self {
            reserved: Expiring::new(TICKETS_MAX, ROOM_RESERVED_FOR),
            serials: Expiring::new(SERIALS_MAX, SERIALS_FOR),
        }
    }

    /// Grants a request that fits in `room` beside the other reservations. A reservation is never
    /// cut back, but a publish that is refused more loses all, so that the next one can grow.
    pub fn grant(&mut self, request: RoomRequest, room: u32) -> Result<(), Refusal> {
        let RoomRequest { ticket, serial, stripes } = request;
        if self.serials.get(&ticket).is_some_and(|latest| serial <= *latest) {
            return Err(Refusal::Busy);
        }
        let before = self.reserved.remove(&ticket).unwrap_or(0);
        let others: u64 = self.reserved.oldest_first().map(|(_, it)| u64::from(*it)).sum();
        let are_all_small = stripes <= 1 && self.reserved.oldest_first().all(|(_, it)| *it <= 1);
        let slack = if others > 0 && !are_all_small { SLACK_STRIPES } else { 0 };
        if stripes > before && others + slack + u64::from(stripes) > room.into() {
            return Err(Refusal::Full);
        }
        self.serials.insert(ticket, serial);
        self.reserved.insert(ticket, stripes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn room_is_reserved_once_and_comes_back() {
        let mut reservations = Reservations::new();
        let mut ask = |ticket, serial, stripes, room| {
            reservations.grant(RoomRequest { ticket: [ticket; 16], serial, stripes }, room)
        };
        assert_eq!([ask(1, 0, 6, 10), ask(2, 0, 4, 10)], [Ok(()), Err(Refusal::Full)]);
        assert_eq!([ask(2, 1, 3, 10), ask(1, 1, 6, 0)], [Ok(()), Ok(())]);
        assert_eq!([ask(2, 2, 4, 10), ask(1, 2, 10, 10)], [Err(Refusal::Full), Ok(())]);

        advance(ROOM_RESERVED_FOR).await;
        assert_eq!([ask(1, 2, 10, 10), ask(3, 0, 10, 10)], [Err(Refusal::Busy), Ok(())]);
        assert_eq!([ask(3, 1, 0, 10), ask(4, 0, 10, 10)], [Ok(()), Ok(())]);
    }
}
