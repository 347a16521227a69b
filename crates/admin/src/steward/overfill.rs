//! What `steward status` says to a network that is fuller than publishes may make one.
//!
//! Versions up to 0.7 filled four fifths of each disk, and the loss of servers fills the rest further.

use std::net::Ipv4Addr;

use bytesize::ByteSize;
use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{Directory, Member},
};
use shelf_server::{holder::PUBLISH_FILL_PERCENT, steward::Report};

use super::advice::Outlook;
use crate::volunteer::Settings;

/// With less of the publishes' room taken, the disks must be larger than the roster says.
const ROOM_USED_PERCENT_MIN: u64 = 90;

/// The present holders' disks, in bytes, as far as their points on the ring stand for them.
#[derive(Clone, Copy, Default)]
struct Disks {
    /// What volunteers give as `capacity`.
    capacity: u64,
    /// The part of that which is for blocks.
    stores: u64,
}

/// How much disk to add, if the holders are past the fill at which publishes stop.
pub fn advice(directory: &Directory, report: &Report) -> Option<String> {
    Outlook::of_room(report).filter(|it| it.percent_used() >= ROOM_USED_PERCENT_MIN)?;
    let usage = report.usage?;
    let roster = directory.current();
    let mut disks = Disks::default();
    for holder in HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house)) {
        let points = roster.ring().tenth().points_of(holder);
        let capacity = Member { points, ..*holder }.capacity(directory.network().usual_capacity);
        disks.capacity += capacity;
        disks.stores += Settings::new((Ipv4Addr::LOCALHOST, 0).into(), capacity).store_bytes();
    }
    // The servers that did not answer are taken to be like the rest.
    let used = usage.room.used as f64 * roster.len() as f64 / usage.servers.max(1) as f64;
    in_words(used, disks)
}

fn in_words(used: f64, disks: Disks) -> Option<String> {
    let percent = (100.0 * used / disks.stores.max(1) as f64).round();
    let excess = percent / PUBLISH_FILL_PERCENT as f64 - 1.0;
    (excess > 0.0).then(|| {
        format!(
            "The holders are {percent}% full, and publishes stop at {PUBLISH_FILL_PERCENT}% so that \
             every block has room for spare copies. Stored files stay, and are repaired. To publish \
             again, add over {} of capacity to the {} in use, as middles and couriers alike",
            ByteSize((excess * disks.capacity as f64) as u64),
            ByteSize(disks.capacity)
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_network_past_the_limit_is_told_how_much_to_add() {
        let disks = Disks { capacity: 110 << 30, stores: 100 << 30 };
        let said = |gib: u64| in_words((gib << 30) as f64, disks);
        assert_eq!([said(0), said(55)], [None, None]);
        let text = said(80).unwrap();
        assert!(text.contains("80% full") && text.contains("add over 50.0 GiB"), "{text}");
    }
}
