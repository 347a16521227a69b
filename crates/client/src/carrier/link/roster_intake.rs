//! Takes in the roster updates of one link.
//!
//! Which of them fit tells how old our lists are, and so when we were last online. The link must
//! not show that: no update ends it, and none is checked on the thread that keeps its beat.

use std::sync::Arc;

use shelf_net::{
    host::{Host, Pool, Task},
    link::{
        LinkError,
        frame::{PIECE_IS_LAST, PIECE_OF_RECAP},
    },
    roster::{Directory, UPDATE_BYTES_MAX, Update},
    wire,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// The most that waits to be checked. Updates beyond it are dropped, and come again in the recap.
const WAITING_BYTES_MAX: usize = 2 * UPDATE_BYTES_MAX;
/// What an update takes in the queue, besides its own bytes.
const OVERHEAD_BYTES: usize = 128;

pub struct RosterIntake {
    directory: Directory,
    /// The news and the recap, whose pieces are interleaved.
    partial: [Partial; 2],
    room: Arc<Semaphore>,
    queue: mpsc::UnboundedSender<(Vec<u8>, OwnedSemaphorePermit)>,
    _checker: Task,
}

/// The pieces so far of one update.
#[derive(Default)]
struct Partial {
    length: usize,
    bytes: Vec<u8>,
    /// Whether its start showed that it holds nothing new, so that the rest need not be kept.
    is_known: bool,
}

impl RosterIntake {
    pub fn new(host: &Host, directory: &Directory) -> Self {
        let (queue, mut waiting) = mpsc::unbounded_channel::<(Vec<u8>, _)>();
        let ours = directory.clone();
        let check = async move {
            while let Some((bytes, _room)) = waiting.recv().await {
                let Ok(update) = wire::decode::<Update>(&bytes) else { continue };
                take_in(&ours, update).await;
            }
        };
        Self {
            directory: directory.clone(),
            partial: Default::default(),
            room: Arc::new(Semaphore::new(WAITING_BYTES_MAX)),
            queue,
            _checker: host.spawn_owned(Pool::Work, check),
        }
    }

    /// Takes the body of a `Roster` frame.
    pub fn take(&mut self, body: &[u8]) -> Result<(), LinkError> {
        let (flags, piece) = body.split_first().ok_or(LinkError::Violation)?;
        let update = &mut self.partial[usize::from(flags & PIECE_OF_RECAP != 0)];
        update.length += piece.len();
        if update.length > UPDATE_BYTES_MAX {
            return Err(LinkError::Violation);
        }
        if !update.is_known {
            update.bytes.extend(piece);
            update.is_known = self.directory.known().has_update(&update.bytes);
        }
        if flags & PIECE_IS_LAST != 0
            && let Partial { bytes, is_known: false, .. } = std::mem::take(update)
            && let Ok(room) =
                self.room.clone().try_acquire_many_owned((bytes.len() + OVERHEAD_BYTES) as u32)
        {
            let _ = self.queue.send((bytes, room));
        }
        Ok(())
    }
}

/// Applies `update` if the stewards signed it and it fits.
pub async fn take_in(directory: &Directory, update: Update) {
    let _ = match update.is_decision() {
        true => directory.save_first(|it| it.apply(update.clone())).await,
        false => directory.apply(update),
    };
}
