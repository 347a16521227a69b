//! Tells a visitor what its only guard may have kept from it.

use shelf_net::{
    errand::ROSTER_BYTES_MAX,
    roster::{Directory, Update, Versions},
};

/// What a node with `theirs` lacks, but for updates that there is no room for.
pub fn news(directory: &Directory, theirs: &Versions) -> Vec<Update> {
    let (mut updates, mut room) = (directory.updates_since(theirs), ROSTER_BYTES_MAX);
    updates.retain(|it| room.checked_sub(it.size()).map(|left| room = left).is_some());
    updates
}
