//! What a volunteer asks their own server.
//!
//! These calls come to the server's usual port from a caller that proves the server's own key, so
//! there is no second socket to protect.

use serde::{Deserialize, Serialize};
use shelf_net::{roster::House, rpc::Call};
pub use shelf_node::late_records::UNREAD_RECORDS;
use shelf_storage::{holder::DiskState, repair::drain::DrainProgress};

/// The name of the gauge that is 1 while a holder has only a guard's store.
pub const NO_STORE: &str = "store_alarm";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// `None` until the stewards admit the server, and after they drop it.
    pub house: Option<House>,
    pub roster_servers: usize,
    pub blocks: usize,
    pub slots: usize,
    /// How many more blocks publishes may add.
    pub publish_room: usize,
    pub disk: DiskState,
    pub retiring: bool,
    /// Those of a retiring server's blocks that nobody needs, as their upload was never finished.
    pub remains: usize,
    /// What a retiring server has yet to hand over, in words.
    pub waits: Vec<String>,
    /// Why its blocks are among that.
    pub delays: Vec<String>,
    /// Set while a guard still has blocks from version 0.2.
    pub drain: Option<DrainProgress>,
}

/// Asks for the status, and the metrics as OpenMetrics text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspect;

/// Starts handing every block over to other servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retire;

impl Call for Inspect {
    const KIND: u8 = 20;
    type Reply = (Status, String);
}

impl Call for Retire {
    const KIND: u8 = 21;
    type Reply = ();
}
