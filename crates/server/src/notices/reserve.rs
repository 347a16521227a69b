//! Shares out the last room for new feeds, so that one pass cannot take it all.
//!
//! It counts the feeds that a pass opens, and not the stamps on the board, because a closing needs
//! no pass and so takes the opener's stamp away.

use std::collections::BTreeMap;

use shelf_format::pass::PassKey;

/// So many passes can each fill their part.
const PARTS: usize = 8;
/// What a new feed takes, with a notice of one share.
const FEED_BYTES: usize = 600;

/// The feeds that each pass has opened here in the reserve, since the start. Only passes that the
/// roster lists get this far.
#[derive(Default)]
pub(super) struct Reserve(BTreeMap<PassKey, usize>);

impl Reserve {
    /// Counts a new feed, unless `pass` has had its part. `bytes` is as much of the reserve as this
    /// holder decides on as an acceptor.
    pub(super) fn take(&mut self, pass: PassKey, bytes: usize) -> bool {
        let opened = self.0.entry(pass).or_default();
        let is_left = *opened < (bytes / PARTS).div_ceil(FEED_BYTES);
        *opened += usize::from(is_left);
        is_left
    }
}
