//! What a retiring holder and the stewards say to each other.

use serde::{Deserialize, Serialize};
use shelf_net::rpc::Call;

/// Tells a steward that the caller takes no more blocks.
#[derive(Serialize, Deserialize)]
pub struct Retiring;

/// Tells a steward that the caller has handed over all that it can.
#[derive(Serialize, Deserialize)]
pub struct Farewell;

/// Asks a server whether that is still so.
#[derive(Serialize, Deserialize)]
pub struct HasRetired;

impl Call for Retiring {
    const KIND: u8 = 107;
    type Reply = ();
}

impl Call for Farewell {
    const KIND: u8 = 101;
    type Reply = ();
}

impl Call for HasRetired {
    const KIND: u8 = 102;
    type Reply = bool;
}
