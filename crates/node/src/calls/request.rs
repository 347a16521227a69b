//! What a volunteer asks of the stewards, and how a steward hears it from the server.

use std::net::SocketAddr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shelf_net::{
    roster::{AndPort, House, Listing, Member, Network, Zone},
    rpc::Call,
};

/// What a volunteer wants the roster to say of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Request {
    /// Higher in each later request.
    #[serde(default)]
    pub serial: u64,
    pub address: SocketAddr,
    /// Bytes of disk, or `None` for a server that offers none and so can only be a guard.
    pub capacity: Option<u64>,
    /// Bytes a second.
    pub bandwidth: u64,
    /// `None` leaves it as it is listed.
    pub zone: Option<Zone>,
    /// In the other IP version.
    pub other_address: Option<SocketAddr>,
    /// Where browsers reach it. Only a guard's is listed.
    pub web_address: Option<String>,
    /// Bytes a second, if its line can send more than `bandwidth` for a while.
    pub port: Option<u64>,
}

/// A [`Request`] as it is sent, and stored in a steward's queue.
#[derive(Serialize, Deserialize)]
struct Encoded {
    serial: u64,
    address: SocketAddr,
    capacity: Option<u64>,
    bandwidth: u64,
    zone: Option<Zone>,
    other_address: Option<SocketAddr>,
    rest: AndPort<String>,
}

/// Asks a server for its volunteer's latest request, if there is one. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct AskRequest;

impl Call for AskRequest {
    const KIND: u8 = 143;
    type Reply = Option<Request>;
}

impl Request {
    /// `listing` with all that it asks for. Every field that a volunteer sets goes through here.
    pub fn applied_to(&self, network: &Network, mut listing: Listing) -> Listing {
        let member = &mut listing.member;
        member.contact.address = self.address;
        member.points = Member::points_for(self.capacity.unwrap_or(0), network.usual_capacity);
        member.bandwidth = self.bandwidth;
        member.port = self.port;
        member.zone = self.zone.or(member.zone);
        member.other_address = self.other_address;
        listing.web_address = self.web_address.clone().filter(|_| member.house == House::Guard);
        listing
    }

    /// Whether `listing` says all that it asks for. A move may be still to come, and a guard's
    /// points count for nothing.
    pub fn is_granted(&self, network: &Network, listing: &Listing) -> bool {
        let mut wanted = self.applied_to(network, listing.clone());
        if listing.moving_to == Some(self.address) {
            wanted.member.contact = listing.member.contact;
        }
        if listing.member.house == House::Guard {
            wanted.member.points = listing.member.points;
        }
        wanted == *listing
    }

    /// Whether a vote to put `wanted` in place of `listed` is for this very request.
    pub fn is_behind(&self, network: &Network, listed: &Listing, wanted: &Listing) -> bool {
        let moves_to = wanted.moving_to.filter(|it| Some(*it) != listed.moving_to);
        self.is_granted(network, wanted) && moves_to.is_none_or(|it| it == self.address)
    }
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self { serial, address, capacity, bandwidth, zone, other_address, web_address, port } =
            self.clone();
        let rest = AndPort::join(web_address, port);
        Encoded { serial, address, capacity, bandwidth, zone, other_address, rest }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let Encoded { serial, address, capacity, bandwidth, zone, other_address, rest } =
            Encoded::deserialize(from)?;
        let (web_address, port) = rest.split();
        Ok(Self { serial, address, capacity, bandwidth, zone, other_address, web_address, port })
    }
}
