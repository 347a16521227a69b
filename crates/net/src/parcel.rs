//! Uploading a load in small parts, for lanes on which a whole one takes minutes.
//!
//! A client sends each **parcel** through any circuit, and a few middles, its **depots**, keep it
//! in memory. The courier that is later given the load's secret collects the parcels, and stores
//! the stripe. Without that secret, no parcel can be matched to another or to the stripe (R20).

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_crypto::{Gcm, ONLY_NONCE};
use shelf_format::{STRIPE_DATA_BYTES, StripeName};

use crate::{
    identity::{Identity, ServerId},
    placement::Placement,
    receipt::{Receipt, StripeReceipts},
    roster::{House, Member, Roster},
    wire,
};

/// The most of a load that one parcel carries.
pub const PART_BYTES_MAX: usize = 4096;
/// With its offset and the cipher's tag.
pub const PARCEL_BYTES_MAX: usize = PART_BYTES_MAX + 32;
/// The most parcels that are sent for one load, lost ones included.
pub const PARCELS_MAX: u16 = 1024;
/// A whole load takes half an hour on `pocket`, and longer beside other transfers.
pub const KEPT_FOR: Duration = Duration::from_secs(3 * 3600);
/// How many depots are given each parcel.
pub const COPIES: usize = 3;

/// How many of them must sign for it.
const COPIES_MIN: usize = 2;
/// The first ones, and those that stand in for them.
const DEPOTS: usize = 2 * COPIES;
const ID_LABEL: &str = "lanternshelf 4 parcel id";
const KEY_LABEL: &str = "lanternshelf 4 parcel key";
const RECEIPT_LABEL: &str = "lanternshelf 4 parcel receipt";

/// Names a parcel, and chooses its depots.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ParcelId([u8; 16]);

/// Some bytes of a load and their offset, encrypted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel {
    pub id: ParcelId,
    pub bytes: Bytes,
}

/// What it takes to find and open the parcels of one load.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shipment {
    secret: [u8; 32],
    /// How many parcels have been made. Some may never have arrived.
    count: u16,
    load_bytes: u32,
}

/// A stripe that is to be made of a shipment's load and two stored stripes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Recipe {
    pub shipment: Shipment,
    pub randomizers: [StripeName; 2],
}

/// What came of storing a [`Recipe`].
#[derive(Serialize, Deserialize)]
pub enum Assembled {
    Stored(StripeReceipts),
    /// No parcel was found with these bytes of the load.
    Lacks(Vec<Range<u32>>),
}

impl ParcelId {
    /// The servers that may keep the parcel, in the order to try them. They are never couriers,
    /// because a courier that brought a parcel could otherwise see who collects it.
    pub fn depots(self, roster: &Roster) -> Vec<Member> {
        let position = u64::from_le_bytes(*self.0.first_chunk().expect("an id is longer"));
        let placement = Placement::of(roster.ring(), position);
        let middles = placement.candidates().iter().filter(|it| it.house == House::Middle);
        middles.take(DEPOTS).map(|it| **it).collect()
    }
}

impl Parcel {
    /// A depot's word that it has this parcel.
    pub fn receipt(&self, identity: &Identity) -> Receipt {
        let signature = identity.sign(RECEIPT_LABEL, &wire::encode(self));
        Receipt { server: ServerId::of(identity), signature }
    }

    /// Whether `receipt` is `depot`'s for this parcel.
    pub fn is_signed(&self, depot: &ServerId, receipt: &Receipt) -> bool {
        receipt.server == *depot
            && depot.signed(RECEIPT_LABEL, &wire::encode(self), &receipt.signature)
    }

    /// Whether enough of its depots have signed for it.
    pub fn is_kept(&self, roster: &Roster, receipts: &[Receipt]) -> bool {
        let (depots, receipts) = (self.id.depots(roster), &receipts[..receipts.len().min(COPIES)]);
        let has_signed = |it: &&Member| receipts.iter().any(|own| self.is_signed(&it.id(), own));
        depots.iter().filter(has_signed).count() >= depots.len().clamp(1, COPIES_MIN)
    }
}

impl Shipment {
    /// `secret` must be random, and is for this load alone.
    pub fn new(secret: [u8; 32], load_bytes: u32) -> Self {
        Self { secret, count: 0, load_bytes }
    }

    /// The load's length, or `None` if a field is out of range.
    pub fn load_bytes(&self) -> Option<usize> {
        let bytes = self.load_bytes as usize;
        (self.count <= PARCELS_MAX && bytes <= STRIPE_DATA_BYTES).then_some(bytes)
    }

    /// The next parcel, unless there are [`PARCELS_MAX`]. Bytes that are sent again get another id
    /// and key, so that they do not link the two circuits.
    pub fn pack(&mut self, offset: u32, part: &[u8]) -> Option<Parcel> {
        let number = Some(self.count).filter(|it| *it < PARCELS_MAX)?;
        self.count += 1;
        let mut bytes = [&offset.to_le_bytes(), part].concat();
        self.key(number).seal(ONLY_NONCE, &[], &mut bytes);
        Some(Parcel { id: self.id(number), bytes: bytes.into() })
    }

    /// The numbers of its parcels.
    pub fn numbers(&self) -> Range<u16> {
        0..self.count
    }

    /// The id of one of them.
    pub fn id(&self, number: u16) -> ParcelId {
        ParcelId(*self.derive(ID_LABEL, number).first_chunk().expect("an id is shorter"))
    }

    /// The offset and the part in a parcel's bytes, unless they are altered or lie beyond the load.
    pub fn unpack(&self, number: u16, bytes: &[u8]) -> Option<(usize, Vec<u8>)> {
        let mut bytes = (bytes.len() <= PARCEL_BYTES_MAX).then(|| bytes.to_vec())?;
        let plain = self.key(number).open(ONLY_NONCE, &[], &mut bytes)?;
        let (offset, part) = plain.split_first_chunk()?;
        let offset = u32::from_le_bytes(*offset) as usize;
        (offset.checked_add(part.len())? <= self.load_bytes()?).then(|| (offset, part.to_vec()))
    }

    /// Each key encrypts one parcel.
    fn key(&self, number: u16) -> Gcm {
        Gcm::new(&self.derive(KEY_LABEL, number))
    }

    fn derive(&self, label: &str, number: u16) -> [u8; 32] {
        blake3::derive_key(label, &[&self.secret[..], &number.to_le_bytes()].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_opens_only_whole_under_its_own_number_and_inside_the_load() {
        let mut shipment = Shipment::new([1; 32], 10);
        let [first, again, beyond] = [6, 6, 7].map(|at| shipment.pack(at, b"memo").unwrap());
        assert!(first.id != again.id && first.bytes != again.bytes);
        assert_eq!(shipment.unpack(0, &first.bytes), Some((6, b"memo".to_vec())));
        assert_eq!(shipment.unpack(1, &first.bytes), None);
        assert_eq!(shipment.unpack(0, &first.bytes[1..]), None);
        assert_eq!(shipment.unpack(2, &beyond.bytes), None);
    }

    #[test]
    fn a_shipment_has_a_bound() {
        let mut shipment = Shipment::new([1; 32], 1);
        let made = std::iter::from_fn(|| shipment.pack(0, b"m")).count();
        assert_eq!((made, shipment.load_bytes()), (PARCELS_MAX.into(), Some(1)));
        assert_eq!(Shipment { count: PARCELS_MAX + 1, ..shipment }.load_bytes(), None);
        assert_eq!(Shipment::new([1; 32], u32::MAX).load_bytes(), None);
    }
}
