//! What defines a network.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use data_encoding::HEXLOWER_PERMISSIVE;

use crate::{
    Chain, Member, WebAddress,
    address::is_public,
    identity::{Contact, ServerId},
    wire,
};

/// The most stewards at one time.
pub const STEWARDS_MAX: usize = 15;
const GRACE_MAX: Duration = Duration::from_secs(7 * 86_400);
/// The newest format of `network.toml`.
pub const FILE_VERSION: u32 = 4;
pub const CAPACITY_USUAL: u64 = 256 << 30;

/// A network's fixed settings, and its stewards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Network {
    /// Fixed at the founding. Lists and ring points are bound to it.
    pub id: [u8; 32],
    /// The present stewards.
    pub stewards: Vec<Contact>,
    /// How long a server may be silent before it leaves the roster.
    pub grace: Duration,
    /// Whether loopback and private addresses may be dialled.
    pub private: bool,
    /// The bytes of disk that earn the usual number of ring points. A fleet whose servers all had
    /// only a few points would fill unevenly, and refuse files while mostly empty.
    pub usual_capacity: u64,
    /// Where the reader in a browser is served. Links for chats lead there.
    pub site: Option<WebAddress>,
    pub chain: Chain,
}

#[derive(Debug, thiserror::Error)]
pub enum BadNetwork {
    #[error("it is not a network file: {0}")]
    Syntax(String),
    #[error("it has format version {0}; this program reads up to {FILE_VERSION}, so upgrade it")]
    Version(u32),
    #[error("it must name between 1 and {STEWARDS_MAX} different stewards")]
    Stewards,
    #[error("a steward that was removed can return only with a new key")]
    FormerSteward,
    #[error("the stewards have changed as often as they can")]
    ChainFull,
    #[error("the grace period must be between 1 second and 7 days")]
    Grace,
    #[error("{0} is not a public address, and the network is not marked private")]
    Address(SocketAddr),
    #[error("the site must be a public address that begins with https://")]
    Site,
    #[error("its {0} is damaged; get a fresh copy of the file")]
    Damaged(&'static str),
    #[error("its roster snapshot cannot be used, since {0}; get a fresh copy of the file")]
    Snapshot(crate::BadUpdate),
}

impl Network {
    /// A new network, whose id comes from its first stewards' keys.
    pub fn new(stewards: Vec<Contact>, grace: Duration, private: bool) -> Self {
        let ids: Vec<_> = stewards.iter().map(|steward| steward.id).collect();
        let id = blake3::derive_key("lanternshelf 1 network id", &wire::encode(&ids));
        Self {
            id,
            stewards,
            grace,
            private,
            usual_capacity: CAPACITY_USUAL,
            site: None,
            chain: Chain::default(),
        }
    }

    /// For people to compare. It covers all that no signature does, and outlasts amendments.
    pub fn fingerprint(&self) -> String {
        let Self { id, grace, private, usual_capacity, site, chain: _, stewards: _ } = self;
        let founders = self.founders();
        let mut facts = wire::encode(&(id, founders, grace.as_secs(), private, usual_capacity));
        facts.extend(site.iter().flat_map(|it| it.page().into_bytes()));
        let hash = blake3::derive_key("lanternshelf 1 network fingerprint", &facts);
        hash[..16]
            .chunks(2)
            .map(|pair| HEXLOWER_PERMISSIVE.encode(pair))
            .collect::<Vec<_>>()
            .join("-")
    }

    /// How many stewards must agree.
    pub fn majority(&self) -> usize {
        self.stewards.len() / 2 + 1
    }

    /// Whether this steward joined after the founding.
    pub fn is_newcomer(&self, id: &ServerId) -> bool {
        self.founders().iter().all(|it| it.id != *id)
    }

    /// The private-address rule. A roster names no server that breaks it.
    pub fn may_dial(&self, address: SocketAddr) -> bool {
        self.private || is_public(address.ip())
    }

    /// The same rule for a web address, which on a public network must also use HTTPS.
    pub fn may_open(&self, address: &WebAddress) -> bool {
        self.private || address.is_secure() && address.is_public()
    }

    /// Whether stewards may list `text` as a guard's web address.
    pub fn may_list(&self, text: &str) -> bool {
        let is_sound = |it: WebAddress| self.may_open(&it) && it.to_string() == text;
        text.len() <= WebAddress::LISTED_BYTES_MAX && text.parse().is_ok_and(is_sound)
    }

    /// Whether each of the server's addresses may be dialled.
    pub fn may_dial_all(&self, member: &Member) -> bool {
        self.may_dial(member.contact.address)
            && member.other_address.is_none_or(|it| self.may_dial(it))
    }

    /// Whether the settings and the stewards are usable.
    pub fn check(&self) -> Result<(), BadNetwork> {
        if !(Duration::from_secs(1)..=GRACE_MAX).contains(&self.grace) {
            return Err(BadNetwork::Grace);
        }
        if self.site.as_ref().is_some_and(|it| !self.may_open(it)) {
            return Err(BadNetwork::Site);
        }
        self.check_stewards(&self.stewards)
    }

    pub(crate) fn check_stewards(&self, stewards: &[Contact]) -> Result<(), BadNetwork> {
        let ids: BTreeSet<_> = stewards.iter().map(|steward| steward.id).collect();
        if ids.len() != stewards.len() || !(1..=STEWARDS_MAX).contains(&ids.len()) {
            return Err(BadNetwork::Stewards);
        }
        match stewards.iter().find(|steward| !self.may_dial(steward.address)) {
            Some(steward) => Err(BadNetwork::Address(steward.address)),
            None => Ok(()),
        }
    }
}
