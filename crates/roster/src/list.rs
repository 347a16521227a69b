//! What one steward sees now: how each server stands, and the time. A list decides nothing for good.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;

use crate::{
    Backing, BadUpdate, Network, SERVERS_MAX, STEWARDS_MAX,
    identity::{Identity, ServerId},
    wire,
};

const LABEL: &str = "lanternshelf 6 list";
/// A server can be silent, retiring, and either new or away. One that waits has four at most.
const TAGS_MAX: usize = 4 * SERVERS_MAX + STEWARDS_MAX;

/// The start of a server's or steward's id. Nobody can make a key that has another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; 12]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    pub version: u64,
    /// Seconds since 1970 by the steward's clock.
    pub signed_at: u64,
    /// The servers that have not answered for the grace period, and the stewards lately down. Under
    /// other tags, also those that [retire](Tag::of_retiring), are [new](Tag::of_new) or are
    /// [away](Tag::of_away).
    pub silent: BTreeSet<Tag>,
    /// Its part in a change of stewards. Servers keep it, so that it outlasts the steward's disk.
    pub backing: Option<Backing>,
}

/// A list with its signature, which is checked when it enters [`crate::Known`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedList {
    pub steward: u8,
    pub list: Arc<List>,
    signature: Signature,
}

/// Brings one steward's list up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Amended {
    /// The new list, with only those silent who have not been so throughout.
    pub signed: SignedList,
    /// Those who are silent no more. `None` when `signed` is the whole list.
    pub returned: Option<BTreeSet<Tag>>,
}

impl Tag {
    pub fn of(id: &ServerId) -> Self {
        Self(*id.as_bytes().first_chunk().expect("an id has 32 bytes"))
    }

    /// In a list, it says that the holder `id` retires. To version 0.6 it names nobody.
    pub fn of_retiring(id: &ServerId) -> Self {
        Self::masked(id, 0xff)
    }

    /// In a list, it says that blocks have yet to spread to `id`. To version 0.7 it names nobody.
    pub fn of_new(id: &ServerId) -> Self {
        Self::masked(id, 0x55)
    }

    /// In a list, it says that the silent server `id` has left. To version 0.7 it names nobody.
    pub fn of_away(id: &ServerId) -> Self {
        Self::masked(id, 0xaa)
    }

    /// All together, they say that `id` waits for its turn to join. Version 0.8 takes it to be
    /// away, and so has the same ring.
    pub fn of_waiting(id: &ServerId) -> [Self; 3] {
        [Self::of(id), Self::of_new(id), Self::of_away(id)]
    }

    /// In a list, it says that the waiting server `id` does not answer, and so gets no turn. To
    /// version 0.8 it names nobody.
    pub fn of_unheard(id: &ServerId) -> Self {
        Self::masked(id, 0x33)
    }

    fn masked(id: &ServerId, mask: u8) -> Self {
        Self(Self::of(id).0.map(|byte| byte ^ mask))
    }
}

impl List {
    pub fn is_silent(&self, id: &ServerId) -> bool {
        self.silent.contains(&Tag::of(id))
    }

    pub fn is_waiting(&self, id: &ServerId) -> bool {
        Tag::of_waiting(id).iter().all(|it| self.silent.contains(it))
    }

    /// Whether it says that the server does not answer. One that waits is called silent even if it does.
    pub fn misses(&self, id: &ServerId) -> bool {
        self.is_silent(id) && (!self.is_waiting(id) || self.silent.contains(&Tag::of_unheard(id)))
    }

    /// Signs it as the next version, at `now` since 1970. `None` if `steward` is not one.
    pub fn sign(
        mut self,
        network: &Network,
        steward: &Identity,
        now: Duration,
    ) -> Option<SignedList> {
        let signer = network.steward(&ServerId::of(steward))?;
        self.signed_at = now.as_secs();
        // Following the clock keeps a steward that lost its last list from reusing a number.
        self.version = self.version.saturating_add(1).max(self.signed_at);
        let signature = steward.sign(LABEL, &wire::encode(&(network.id, &self)));
        Some(SignedList { steward: signer as u8, list: Arc::new(self), signature })
    }
}

impl SignedList {
    pub(crate) fn check(&self, network: &Network) -> Result<(), BadUpdate> {
        let steward = network.steward_in(self.steward.into()).ok_or(BadUpdate::Forged)?;
        if !steward.id.signed(LABEL, &wire::encode(&(network.id, &self.list)), &self.signature) {
            return Err(BadUpdate::Forged);
        }
        let is_sound = self.list.silent.len() <= TAGS_MAX
            && self.list.backing.as_ref().is_none_or(|it| it.stewards.len() <= STEWARDS_MAX);
        is_sound.then_some(()).ok_or(BadUpdate::Damaged)
    }

    /// The difference that fits each of the `earlier` lists, or with none the whole list.
    pub(crate) fn since(&self, earlier: &[Self]) -> Amended {
        let (silent, sets) = (&self.list.silent, || earlier.iter().map(|it| &it.list.silent));
        if earlier.is_empty() {
            return Amended { signed: self.clone(), returned: None };
        }
        let returned = sets().flat_map(|old| old.difference(silent)).copied().collect();
        let silent = sets().flat_map(|old| silent.difference(old)).copied().collect();
        let list = List { silent, backing: self.list.backing.clone(), ..*self.list };
        Amended { signed: Self { list: Arc::new(list), ..*self }, returned: Some(returned) }
    }
}

impl Amended {
    /// The list that it makes of `old`. Its signature is not checked.
    pub fn applied_to(mut self, old: Option<&SignedList>) -> SignedList {
        if let Some((old, returned)) = old.zip(self.returned) {
            let still = old.list.silent.difference(&returned);
            Arc::make_mut(&mut self.signed.list).silent.extend(still);
        }
        self.signed
    }
}
