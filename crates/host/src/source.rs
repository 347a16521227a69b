//! Where a connection comes from, for sharing a listener fairly. It is never logged or saved (R15).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
};

use serde::{Deserialize, Serialize};

/// One subscriber, as far as a listener can tell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    bridge: Option<Bridge>,
    /// An IPv4 address, an IPv6 /48, since one subscriber is often given that many, or a bridge's
    /// stand-in for either.
    address: IpAddr,
}

/// A bridge, as its guard knows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bridge {
    pub id: BridgeId,
    /// How much of the guard its readers may hold together.
    pub percent: u8,
}

pub type BridgeId = [u8; 8];

impl Source {
    pub fn behind(bridge: Bridge, masked: [u8; 16]) -> Self {
        Self { bridge: Some(bridge), address: masked.into() }
    }

    pub fn bridge(self) -> Option<Bridge> {
        self.bridge
    }

    /// A stand-in that tells sources apart, and shows nothing without `mask`.
    pub fn masked(self, mask: &[u8; 32]) -> [u8; 16] {
        let hash = blake3::keyed_hash(mask, self.address.to_string().as_bytes());
        std::array::from_fn(|at| hash.as_bytes()[at])
    }
}

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 80 << 80).into()),
            address => address,
        };
        Self { bridge: None, address }
    }
}

/// A bounded set of unfinished connections, in which a flood displaces only itself.
pub struct Waiting<T> {
    by_source: BTreeMap<Source, VecDeque<(u64, T)>>,
    len: usize,
    capacity: usize,
    arrivals: u64,
}

impl<T> Waiting<T> {
    /// An empty set with room for `capacity`.
    pub fn new(capacity: usize) -> Self {
        Self { by_source: BTreeMap::new(), len: 0, capacity, arrivals: 0 }
    }

    /// Adds `item`. When there are too many it drops those that are done, and if none is, gives up
    /// the oldest of the source that has most.
    pub fn push(&mut self, source: Source, item: T, is_done: impl Fn(&T) -> bool) -> Option<T> {
        self.arrivals += 1;
        self.by_source.entry(source).or_default().push_back((self.arrivals, item));
        self.len += 1;
        if self.len <= self.capacity {
            return None;
        }
        self.by_source.values_mut().for_each(|queue| queue.retain(|(_, item)| !is_done(item)));
        self.len = self.by_source.values().map(VecDeque::len).sum();
        let mut oldest = None;
        if self.len > self.capacity {
            let size = |queue: &&mut VecDeque<(u64, T)>| {
                (queue.len(), queue.front().map(|(arrival, _)| Reverse(*arrival)))
            };
            oldest = self.by_source.values_mut().max_by_key(size).and_then(VecDeque::pop_front);
            self.len -= 1;
        }
        self.by_source.retain(|_, queue| !queue.is_empty());
        oldest.map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(text: &str) -> Source {
        text.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn one_subscribers_addresses_are_one_source() {
        assert!(source("2001:db8:1:2::3") == source("2001:db8:1:ffff::9"));
        assert!(source("2001:db8:1::") != source("2001:db8:2::"));
        assert!(source("::ffff:192.0.2.1") == source("192.0.2.1"));
        assert!(source("::ffff:192.0.2.1") != source("::ffff:192.0.2.2"));
    }

    #[test]
    fn a_flood_displaces_only_its_own_oldest() {
        let mut waiting = Waiting::new(4);
        waiting.push(source("192.0.2.1"), 0, |_| false);
        for item in 1..100 {
            waiting.push(source("192.0.2.2"), item, |item| *item == 98);
        }
        let left: Vec<_> = waiting.by_source.values().flatten().map(|(_, item)| *item).collect();
        assert_eq!(left, [0, 96, 97, 99]);
    }
}
