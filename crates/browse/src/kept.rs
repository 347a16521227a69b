//! What was read last, by path, so that going back or further costs the lane nothing.

use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// What a value counts for at least, which bounds their number.
const COST_MIN: usize = 256 << 10;

pub(crate) struct Kept<T> {
    values: Mutex<LruCache<Vec<u8>, Arc<OnceCell<T>>>>,
    /// Besides the newest value, which stays whatever its size.
    bytes_max: usize,
    bytes_of: fn(&T) -> usize,
}

impl<T: Clone> Kept<T> {
    pub fn new(bytes_max: usize, bytes_of: fn(&T) -> usize) -> Self {
        Self { values: Mutex::new(LruCache::unbounded()), bytes_max, bytes_of }
    }

    pub fn get(&self, path: &[u8]) -> Option<T> {
        self.values.lock().get(path)?.get().cloned()
    }

    /// Those who ask for one path at once share one `read`.
    pub async fn get_or<E>(
        &self,
        path: &[u8],
        read: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let cell = self.values.lock().get_or_insert(path.into(), Arc::default).clone();
        let value = cell.get_or_try_init(|| read).await.cloned();
        self.keep(path, cell);
        value
    }

    pub fn put(&self, path: &[u8], value: T) {
        self.keep(path, Arc::new(value.into()));
    }

    fn keep(&self, path: &[u8], cell: Arc<OnceCell<T>>) {
        let mut values = self.values.lock();
        values.put(path.into(), cell);
        let mut bytes = 0usize;
        let too_old = values.iter().skip(1).skip_while(|(_, cell)| {
            bytes = bytes.saturating_add(cell.get().map_or(0, self.bytes_of).max(COST_MIN));
            bytes <= self.bytes_max
        });
        for _ in 0..too_old.count() {
            values.pop_lru();
        }
    }

    pub fn clear(&self) {
        self.values.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_newest_stays_and_older_ones_only_while_they_fit() {
        const BYTES_MAX: usize = 16 << 20;
        let kept = Kept::new(BYTES_MAX, |size: &usize| *size);
        let read = |path, size| kept.get_or(path, async move { Ok::<_, ()>(size) }).now_or_never();
        read(b"small", 1);
        read(b"large", BYTES_MAX + 1);
        assert_eq!(read(b"large", 0), Some(Ok(BYTES_MAX + 1)));
        assert_eq!(read(b"small", 0), Some(Ok(1)));
        assert_eq!(kept.get(b"large"), None);
    }
}
