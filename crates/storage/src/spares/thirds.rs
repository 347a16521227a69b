//! Keeps a block's three spare copies on three keepers, in a small fleet (B3802).
//!
//! A keeper may not say that it has a block already (C5), so two givers that draw it leave one copy.
//! So each block splits the holders into thirds of its own, and each giver draws from another.
//! Whoever has the key can work the thirds out, though not the keeper in each.

use shelf_net::{identity::ServerId, placement::COPIES, roster::Roster};

use super::{Due, holder_count};

/// Among more, a raider's tenth has servers to spare for guessing, and the thirds would help it
/// more than the odd shared keeper does. `scripts/thirds_odds.py` has the figures.
const HOLDERS_MAX: usize = 300;

/// Whether `keeper` is one of those from which the giver of `copy` draws.
pub fn allows(roster: &Roster, copy: Due, keeper: &ServerId) -> bool {
    holder_count(roster) > HOLDERS_MAX || third_of(copy.position, keeper) == copy.giver()
}

fn third_of(position: u64, keeper: &ServerId) -> usize {
    let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 1 thirds of keepers");
    let hash = hasher.update(keeper.as_bytes()).update(&position.to_le_bytes()).finalize();
    let [low, high, ..] = *hash.as_bytes();
    usize::from(u16::from_le_bytes([low, high])) % COPIES
}
