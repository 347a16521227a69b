//! The notices on a server's disk.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};
use shelf_format::{Stamp, feed::Notice};
use shelf_net::rpc::Peers;
use shelf_server::{
    notices::{Notices, Stamped, Stored, stored},
    spread::{Arrival, Tell},
};
use shelf_store::Records;

use super::SimServer;
use crate::world::SimDisk;

#[derive(Clone)]
pub struct HeldNotice {
    pub notice: Notice,
    stamp: Stamp,
    /// The server spreads it.
    pub is_head: bool,
    /// The server has signed for it.
    pub is_pin: bool,
}

impl HeldNotice {
    /// Whether this is `other`, or takes its place.
    pub fn includes(&self, other: &Notice) -> bool {
        self.notice.feed() == other.feed() && self.notice.includes(other)
    }
}

impl SimServer {
    /// What it would start with after a power cut.
    pub fn notices_on_disk(&self) -> Vec<HeldNotice> {
        let disk = SimDisk::new(self.notice_disk.snapshot(), StdRng::from_seed([0; 32]));
        let records = Records::open(disk, &self.store_key(), [0; 32]).expect("the disk is sound");
        let held = |Stored { notice, stamp, is_head, is_pin }| HeldNotice {
            notice,
            stamp,
            is_head,
            is_pin,
        };
        stored(&records).into_iter().map(held).collect()
    }

    /// Tells `holder` of a notice, as if it were new.
    pub async fn replay_notice(&self, holder: &SimServer, held: &HeldNotice) {
        let tell = Tell::<Notices>(
            vec![Stamped { notice: held.notice.clone(), stamp: held.stamp }],
            Arrival::Pushed,
        );
        let peers = Peers::new(self.machine.host(), self.id());
        let _ = peers.call(&holder.member.contact, &tell, Duration::from_secs(5)).await;
    }
}
