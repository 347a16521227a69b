//! A bounded map whose entries last a fixed time.

use std::{hash::Hash, time::Duration};

use lru::LruCache;
use tokio::time::Instant;

pub struct Expiring<K, V> {
    /// Ordered by when they were inserted, and so by when they end.
    entries: LruCache<K, (Instant, V)>,
    len_max: usize,
    lifetime: Duration,
}

impl<K: Hash + Eq, V> Expiring<K, V> {
    pub fn new(len_max: usize, lifetime: Duration) -> Self {
        // A bounded `LruCache` would take all its memory at once.
        Self { entries: LruCache::unbounded(), len_max, lifetime }
    }

    /// When the map is full, the oldest entry makes way.
    pub fn insert(&mut self, key: K, value: V) {
        self.entries.put(key, (Instant::now() + self.lifetime, value));
        if self.entries.len() > self.len_max {
            self.entries.pop_lru();
        }
    }

    pub fn get(&mut self, key: &K) -> Option<&V> {
        self.live().peek(key).map(|(_, value)| value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.live().pop(key).map(|(_, value)| value)
    }

    /// How many entries have not ended.
    pub fn count(&mut self) -> usize {
        self.live().len()
    }

    /// Drops all but the newest `len`.
    pub fn truncate(&mut self, len: usize) {
        while self.entries.len() > len {
            self.entries.pop_lru();
        }
    }

    pub fn oldest_first(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.live().iter_mut().rev().map(|(key, (_, value))| (key, value))
    }

    fn live(&mut self) -> &mut LruCache<K, (Instant, V)> {
        let now = Instant::now();
        while self.entries.peek_lru().is_some_and(|(_, (end, _))| *end <= now) {
            self.entries.pop_lru();
        }
        &mut self.entries
    }
}
