//! The roster updates for one client, cut into pieces that no handshake waits long behind.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use shelf_net::{
    link::frame::{PIECE_IS_LAST, PIECE_OF_RECAP},
    roster::{Directory, Recap, Update, Versions},
    wire,
};
use tokio::time::Instant;

const PIECE_BYTES_MAX: usize = 512;
/// A client never says that an update did not fit, so the recap is repeated after this rest.
const RECAP_REST: Duration = Duration::from_secs(60);

pub struct RosterFeed {
    /// What the client will have once `updates` have arrived.
    versions: Versions,
    /// The directory's generation when that was last worked out.
    generation: Option<u64>,
    updates: VecDeque<Update>,
    /// The rest of the update that is on its way.
    unsent: Bytes,
    recap: RecapFeed,
}

struct RecapFeed {
    recap: Recap,
    rests_until: Instant,
    unsent: Bytes,
    /// What this round of the recap was made from.
    made_from: Option<Versions>,
}

pub struct Piece {
    pub flags: u8,
    pub bytes: Bytes,
}

impl RosterFeed {
    pub fn new(directory: &Directory, now: Instant) -> Self {
        let (recap, unsent, made_from) = Default::default();
        let recap = RecapFeed { recap, rests_until: now, unsent, made_from };
        Self {
            versions: directory.versions(),
            generation: None,
            updates: VecDeque::new(),
            unsent: Bytes::new(),
            recap,
        }
    }

    /// The next piece of what is new.
    pub fn next_piece(&mut self, directory: &Directory) -> Option<Piece> {
        if self.unsent.is_empty() {
            self.unsent = wire::encode(&self.next_update(directory)?).into();
        }
        Some(Piece::cut(&mut self.unsent, PIECE_BYTES_MAX, 0))
    }

    /// Up to `room` bytes of the recap, unless news is waiting.
    pub fn recap_piece(
        &mut self,
        directory: &Directory,
        room: usize,
        now: Instant,
    ) -> Option<Piece> {
        let is_free = room > 0 && self.unsent.is_empty() && self.updates.is_empty();
        let feed = Some(&mut self.recap).filter(|it| is_free && now >= it.rests_until)?;
        if feed.unsent.is_empty() {
            feed.made_from.get_or_insert_with(|| directory.versions());
            let Some(update) = feed.recap.next(directory) else {
                (feed.recap, feed.made_from, feed.rests_until) =
                    (Recap::default(), None, now + RECAP_REST);
                return None;
            };
            feed.unsent = update;
        }
        let piece = Piece::cut(&mut feed.unsent, room, PIECE_OF_RECAP);
        if let Some(made_from) = feed.made_from.as_ref().filter(|_| feed.unsent.is_empty()) {
            // A client that needed this update could not use the news that overtook it.
            self.updates = directory.updates_since(made_from).into();
        }
        Some(piece)
    }

    fn next_update(&mut self, directory: &Directory) -> Option<Update> {
        let generation = Some(directory.generation());
        if self.updates.is_empty() && self.generation != generation {
            // Read first: if the roster changes meanwhile, an update is repeated and never missed.
            let newest = directory.versions();
            self.updates = directory.updates_since(&self.versions).into();
            (self.versions, self.generation) = (newest, generation);
        }
        self.updates.pop_front()
    }
}

impl Piece {
    pub fn cut(unsent: &mut Bytes, room: usize, flags: u8) -> Self {
        let bytes = unsent.split_to(unsent.len().min(room).min(PIECE_BYTES_MAX));
        Self { flags: if unsent.is_empty() { flags | PIECE_IS_LAST } else { flags }, bytes }
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::Pass;
    use shelf_net::{
        identity::{Contact, Identity, ServerId},
        roster::{self, Fact, House, Member, Network, NetworkFile},
    };

    use super::*;

    fn contact(number: u8) -> Contact {
        let id = ServerId::of(&Identity::from_seed([number; 32]));
        Contact { id, address: ([127, 0, 0, 1], number.into()).into() }
    }

    #[test]
    fn news_overtakes_the_recap_and_also_reaches_a_client_that_needs_all_of_that() {
        let (steward, now) = (Identity::from_seed([0; 32]), Instant::now());
        let network = Network::new(vec![contact(0)], Duration::from_secs(20), true);
        let members =
            Vec::from_iter((1..60).map(|n| Member::new(contact(n), House::Guard, [0; 8])));
        let pass = Pass::from_seed([0; 32]).key();
        let file = roster::found(network, [&steward], &members, pass, Duration::ZERO).unwrap();
        let (guard, current) = (file.directory(), file.directory());
        let empty = NetworkFile::bare(file.network.clone()).directory();
        let mut feed = RosterFeed::new(&guard, now);
        let mut partial = [Vec::new(), Vec::new()];
        let mut send = |batches| {
            for _ in 0..batches {
                let piece = feed.next_piece(&guard).or_else(|| feed.recap_piece(&guard, 50, now));
                let Some(Piece { flags, bytes }) = piece else { continue };
                let update = &mut partial[usize::from(flags & PIECE_OF_RECAP != 0)];
                update.extend(bytes);
                if flags & PIECE_IS_LAST != 0 {
                    let update: Update = wire::decode(&std::mem::take(update)).unwrap();
                    let _ = [&current, &empty].map(|client| client.apply(update.clone()));
                }
            }
        };
        send(10);
        guard.decide([&steward], [Fact::Revoked(members[0].id())]).unwrap();
        send(1);
        assert!(current.table() == guard.table() && empty.current().is_empty());
        send(200);
        assert_eq!(empty.to_file(), guard.to_file());
    }
}
