//! How many seals are under way at once.
//!
//! A seal that runs out of time starts again from nothing. So if slow holders are given too many,
//! none ever ends.

use parking_lot::Mutex;
use shelf_net::{
    errand::{ANSWER_WITHIN, Refusal},
    time::Instant,
};
use tokio::sync::Semaphore;

use crate::{carrier::Failure, transfer::session::Trouble};

const SIZE_MIN: usize = 4;

/// Shrinks by one for each errand that runs out of time, and grows by one for each answer.
pub(super) struct Window {
    places: Semaphore,
    size: Mutex<usize>,
    size_max: usize,
}

impl Window {
    pub(super) fn new(size: usize) -> Self {
        Self { places: Semaphore::new(size), size: size.into(), size_max: size }
    }

    pub(super) async fn run<T>(
        &self,
        call: impl Future<Output = Result<Result<T, Failure>, Trouble>>,
    ) -> Result<Result<T, Failure>, Trouble> {
        let place = self.places.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let (outcome, mut size) = (call.await?, self.size.lock());
        match outcome {
            Ok(_) if *size < self.size_max => {
                *size += 1;
                self.places.add_permits(1);
            }
            Err(Failure::Refused { refusal: Refusal::Unreachable, .. })
                if *size > SIZE_MIN && began.elapsed() > ANSWER_WITHIN / 2 =>
            {
                *size -= 1;
                place.forget();
            }
            _ => {}
        }
        Ok(outcome)
    }
}
