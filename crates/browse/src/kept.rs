//! What was read last, by path, so that going back or further costs the lane nothing.

use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const VALUES_MAX: usize = 64;
/// Besides the newest value, which stays whatever its size.
const BYTES_MAX: usize = 16 << 20;

pub(crate) struct Kept<T> {
    values: Mutex<LruCache<Vec<u8>, Arc<OnceCell<T>>>>,
    bytes_of: fn(&T) -> usize,
}

impl<T: Clone> Kept<T> {
    pub fn new(bytes_of: fn(&T) -> usize) -> Self {
        Self { values: Mutex::new(LruCache::unbounded()), bytes_of }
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
        let mut values = self.values.lock();
        values.put(path.into(), cell);
        let mut bytes = 0;
        let fitting = values.iter().skip(1).take(VALUES_MAX).take_while(|(_, cell)| {
            bytes += cell.get().map_or(0, self.bytes_of);
            bytes <= BYTES_MAX
        });
        for _ in 1 + fitting.count()..values.len() {
            values.pop_lru();
        }
        value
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
        let kept = Kept::new(|size: &usize| *size);
        let read = |path, size| kept.get_or(path, async move { Ok::<_, ()>(size) }).now_or_never();
        read(b"small", 1);
        read(b"large", BYTES_MAX + 1);
        assert_eq!(read(b"large", 0), Some(Ok(BYTES_MAX + 1)));
        assert_eq!(read(b"small", 0), Some(Ok(1)));
        assert_eq!(kept.get(b"large"), None);
    }
}
