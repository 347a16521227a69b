//! What the stewards say about one server or pass.

use std::{fmt, net::SocketAddr, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    AndPort, Zone,
    identity::{Contact, ServerId},
};

/// Ring points of a server with its network's usual capacity.
pub const POINTS_USUAL: u16 = 512;
pub const POINTS_MAX: u16 = 4096;
/// 1 Gbit/s in bytes a second. A server admitted under format version 1 has this bandwidth.
pub const BANDWIDTH_USUAL: u64 = 125_000_000;
/// The most that a server can be admitted with: 100 Gbit/s.
pub const BANDWIDTH_MAX: u64 = 100 * BANDWIDTH_USUAL;

/// A server's one place in every circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum House {
    Guard,
    Middle,
    Courier,
}

/// Stands for the person or group that runs a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Operator(pub [u8; 4]);

/// An admitted server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Member {
    pub contact: Contact,
    pub house: House,
    /// Its share of the ring.
    pub points: u16,
    pub operator: Operator,
    /// Drawn by a steward after the server chose its key, so trying many keys gains it nothing.
    pub salt: [u8; 8],
    /// The bytes a second that the stewards count on it to send all month, from 1 to [`BANDWIDTH_MAX`].
    pub bandwidth: u64,
    /// `None` for a zone of its own.
    pub zone: Option<Zone>,
    /// An IPv6 address if the contact's is IPv4, or the other way round.
    pub other_address: Option<SocketAddr>,
    /// The bytes a second that its line can send for a while, if that is more than `bandwidth`.
    pub port: Option<u64>,
}

/// A [`Member`] as it is signed, stored and sent.
#[derive(Serialize, Deserialize)]
struct Encoded {
    contact: Contact,
    house: House,
    points: u16,
    operator: Operator,
    salt: [u8; 8],
    bandwidth: u64,
    zone: Option<Zone>,
    rest: AndPort<SocketAddr>,
}

/// What the roster says about a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Present,
    /// Admitted, but not heard from for the grace period. It is taken back when it returns.
    Silent,
    /// Never admitted, or revoked.
    Stranger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PassState {
    Current,
    /// Adds nothing new, but its stripes are still repaired.
    Retired,
    Unknown,
}

impl House {
    pub const ALL: [Self; 3] = [Self::Guard, Self::Middle, Self::Courier];

    pub fn index(self) -> usize {
        self as usize
    }

    /// The house of a circuit's next hop.
    pub fn next(self) -> Option<Self> {
        Self::ALL.get(self.index() + 1).copied()
    }
}

impl fmt::Display for House {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["guard", "middle", "courier"][self.index()])
    }
}

impl FromStr for House {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = |house: &Self| house.to_string().eq_ignore_ascii_case(text.trim());
        Self::ALL.into_iter().find(named).ok_or("a house is guard, middle or courier")
    }
}

impl Operator {
    /// Case and spacing do not matter, so that stewards who type a name alike agree.
    pub fn named(name: &str) -> Self {
        let name = name.to_lowercase().split_whitespace().collect::<Vec<_>>().join(" ");
        let [a, b, c, d, ..] = blake3::derive_key("lanternshelf 1 operator", name.as_bytes());
        Self([a, b, c, d])
    }
}

impl fmt::Display for Operator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", u32::from_be_bytes(self.0))
    }
}

impl Member {
    /// A server of the usual size that is its operator's only one.
    pub fn new(contact: Contact, house: House, salt: [u8; 8]) -> Self {
        let operator = Operator::named(&contact.id.to_string());
        Self {
            contact,
            house,
            points: POINTS_USUAL,
            operator,
            salt,
            bandwidth: BANDWIDTH_USUAL,
            zone: None,
            other_address: None,
            port: None,
        }
    }

    /// The most bytes a second that it can send: its port's, or with none listed its bandwidth.
    pub fn peak_rate(&self) -> u64 {
        self.port.unwrap_or(self.bandwidth)
    }

    pub fn id(&self) -> ServerId {
        self.contact.id
    }

    /// Whether the two could be lost together. A server with no zone shares one only with itself.
    pub fn shares_zone(&self, other: &Self) -> bool {
        self.zone.is_some() && self.zone == other.zone || self.id() == other.id()
    }

    /// Whether the two differ at most in what can change in place: addresses, sizes and zone.
    pub fn is_same_admission(&self, other: &Self) -> bool {
        let fixed = |it: &Self| (it.id(), it.house, it.operator, it.salt);
        fixed(self) == fixed(other)
    }

    /// The least disk allowance that earns its points, in a network whose usual one is `usual_bytes`.
    pub fn capacity(&self, usual_bytes: u64) -> u64 {
        (usual_bytes / u64::from(POINTS_USUAL)).saturating_mul(self.points.into())
    }

    /// Ring points for a disk allowance, in a network whose usual one is `usual_bytes`.
    pub fn points_for(capacity_bytes: u64, usual_bytes: u64) -> u16 {
        let points = u128::from(capacity_bytes) * u128::from(POINTS_USUAL);
        (points / u128::from(usual_bytes.max(1))).clamp(1, POINTS_MAX.into()) as u16
    }
}

/// Whether a server may be listed with this [bandwidth](Member::bandwidth) and [port](Member::port).
pub fn are_rates_sound(bandwidth: u64, port: Option<u64>) -> bool {
    (1..=BANDWIDTH_MAX).contains(&bandwidth)
        && port.is_none_or(|port| bandwidth < port && port <= BANDWIDTH_MAX)
}

impl Serialize for Member {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self { contact, house, points, operator, salt, bandwidth, zone, other_address, port } =
            *self;
        let rest = AndPort::join(other_address, port);
        Encoded { contact, house, points, operator, salt, bandwidth, zone, rest }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let Encoded { contact, house, points, operator, salt, bandwidth, zone, rest } =
            Encoded::deserialize(from)?;
        let (other_address, port) = rest.split();
        Ok(Self { contact, house, points, operator, salt, bandwidth, zone, other_address, port })
    }
}
