//! Buffers for large batches, which a thread's links share.
//!
//! A link's own would be out of the processor's cache on each tick. The one that another link has
//! just sent is still there.

use std::{cell::RefCell, ops::RangeInclusive};

const BUFFER_BYTES: usize = 64 * 1024;
/// For less, a link keeps its own, since a guard has thousands of those.
const SHARED_BYTES: RangeInclusive<usize> = 6 * 1024..=BUFFER_BYTES;
const SPARES_MAX: usize = 32;

thread_local! {
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// A shared buffer, if one with this `capacity` is too small for so many `bytes`, and that suits them.
pub(super) fn larger(capacity: usize, bytes: usize) -> Option<Vec<u8>> {
    let spare = || SPARES.with_borrow_mut(Vec::pop);
    (capacity < bytes && SHARED_BYTES.contains(&bytes))
        .then(|| spare().unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES)))
}

pub(super) fn is_shared(buffer: &Vec<u8>) -> bool {
    buffer.capacity() == BUFFER_BYTES
}

/// Takes a `batch` that has been sent, if it is a shared one.
pub(super) fn give_back(batch: &mut Vec<u8>) {
    if is_shared(batch) {
        let mut spare = std::mem::take(batch);
        spare.clear();
        SPARES
            .with_borrow_mut(|spares| spares.extend((spares.len() < SPARES_MAX).then_some(spare)));
    }
}
