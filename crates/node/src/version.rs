//! Which version of the program a server or steward runs.

use std::{fmt, future::ready, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::Contact,
    rpc::{Call, CallError, Peers, Router},
};

const PATIENCE: Duration = Duration::from_secs(10);

/// Asks for the program's major, minor and patch numbers.
#[derive(Serialize, Deserialize)]
pub struct AskVersion;

impl Call for AskVersion {
    const KIND: u8 = 38;
    type Reply = [u16; 3];
}

/// What asking showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Version {
    /// It speaks another version of the protocol.
    Other,
    Known([u16; 3]),
}

impl Version {
    /// `None` if `peer` gives no answer.
    pub async fn of(peer: &Contact, peers: &Peers) -> Option<Self> {
        match peers.call(peer, &AskVersion, PATIENCE).await {
            Ok(numbers) => Some(Self::Known(numbers)),
            Err(CallError::OtherVersion) => Some(Self::Other),
            Err(_) => None,
        }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Other => f.write_str("another protocol"),
            Self::Known([major, minor, patch]) => write!(f, "{major}.{minor}.{patch}"),
        }
    }
}

pub(crate) fn route(router: &mut Router) {
    router.route::<AskVersion>(|_, AskVersion| ready(own_numbers()));
}

fn own_numbers() -> [u16; 3] {
    let numbers = [
        env!("CARGO_PKG_VERSION_MAJOR"),
        env!("CARGO_PKG_VERSION_MINOR"),
        env!("CARGO_PKG_VERSION_PATCH"),
    ];
    numbers.map(|number| number.parse().expect("our version has small numbers"))
}
