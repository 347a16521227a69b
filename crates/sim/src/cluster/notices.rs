//! The notices on a server's disk.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};
use shelf_net::rpc::Peers;
use shelf_server::{
    notices::{Notices, Stamped, Stored, stored},
    spread::{Arrival, Tell},
};
use shelf_store::Records;

use super::SimServer;
use crate::world::SimDisk;

impl SimServer {
    /// What it would start with after a power cut.
    pub fn notices_on_disk(&self) -> Vec<Stored> {
        let disk = SimDisk::new(self.notice_disk.snapshot(), StdRng::from_seed([0; 32]));
        stored(&Records::open(disk, &self.store_key(), [0; 32]).expect("the disk is sound"))
    }

    /// Tells `holder` of a notice, as if it were new.
    pub async fn tell(&self, holder: &SimServer, notice: Stamped) {
        let tell = Tell::<Notices>(vec![notice], Arrival::Pushed);
        let peers = Peers::new(self.machine.host(), self.id());
        let _ = peers.call(&holder.member.contact, &tell, Duration::from_secs(5)).await;
    }
}
