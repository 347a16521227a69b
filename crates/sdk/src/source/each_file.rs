//! A pass over a source's files in which each thread keeps a confined worker.

use std::{
    path::Path,
    sync::mpsc::sync_channel,
    thread::{self, available_parallelism},
};

use parking_lot::Mutex;

use super::{Source, SourceError, file::Snapshot};

/// Each worker may take 1 GiB.
const THREADS_MAX: usize = 32;
/// How far the others go on past a file that takes long.
const FILES_AHEAD: usize = 8192;
const LONG_BYTES: u64 = 1 << 20;

impl Source {
    /// Does `work` on each of [`Self::files`], on all cores, as the step `doing`. `consume` gets the
    /// results in the files' order, and the work stops when it returns.
    pub fn on_each_file<S: Default, R: Send, T>(
        &self,
        doing: &'static str,
        work: impl Fn(&mut S, &Path) -> R + Sync,
        consume: impl FnOnce(&mut dyn Iterator<Item = R>) -> T,
    ) -> T {
        let count = self.with_content().count();
        self.steps.begin(doing, Some(count as u64));
        let work = |state: &mut S, path: &Path| {
            let result = work(state, path);
            self.steps.advance();
            result
        };
        let (order, in_order) = sync_channel(FILES_AHEAD);
        let jobs = Mutex::new(self.files().map_while(|job| {
            let (answer, result) = sync_channel(1);
            order.send(result).ok().map(|()| (job, answer))
        }));
        let run = || {
            let (mut state, next) = (S::default(), || jobs.lock().next());
            for (path, answer) in std::iter::from_fn(next) {
                let _ = answer.send(work(&mut state, &path));
            }
        };
        thread::scope(|scope| {
            let spawn = |_: &_| thread::Builder::new().spawn_scoped(scope, run).is_ok();
            if (0..threads_for(count)).take_while(spawn).count() == 0 {
                let mut state = S::default();
                return consume(&mut self.files().map(|path| work(&mut state, &path)));
            }
            // No file may be passed over, since it could hold a secret.
            let results = in_order.into_iter().take(count);
            consume(&mut results.map(|result| result.recv().expect("no thread panics")))
        })
    }

    /// Does `work` on each file until one fails. Long files go first, and no thread waits for another.
    pub(super) fn try_each_file<S: Default>(
        &self,
        doing: &'static str,
        work: impl Fn(&mut S, &Path, &Snapshot) -> Result<(), SourceError> + Sync,
    ) -> Result<(), SourceError> {
        let count = self.with_content().count();
        self.steps.begin(doing, Some(count as u64));
        let files =
            |are_long| self.with_content().filter(move |it| (it.1.size > LONG_BYTES) == are_long);
        let jobs = Mutex::new(Some(files(true).chain(files(false)).enumerate()));
        let run = || {
            let mut state = S::default();
            std::iter::from_fn(|| jobs.lock().as_mut()?.next()).find_map(|(place, (path, file))| {
                let failure = work(&mut state, &path, file).err();
                self.steps.advance();
                failure.inspect(|_| *jobs.lock() = None).map(|error| (place, error))
            })
        };
        thread::scope(|scope| {
            let spawn = |_| thread::Builder::new().spawn_scoped(scope, run).ok();
            let others = Vec::from_iter((1..threads_for(count)).map_while(spawn));
            let others = others.into_iter().flat_map(|it| it.join().expect("no thread panics"));
            let first = run().into_iter().chain(others).min_by_key(|(place, _)| *place);
            first.map_or(Ok(()), |(_, error)| Err(error))
        })
    }
}

fn threads_for(files: usize) -> usize {
    available_parallelism().map_or(1, usize::from).min(THREADS_MAX).min(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_result_comes_in_order_and_the_work_stops_with_its_consumer() {
        let folder = tempfile::tempdir().unwrap();
        let count = FILES_AHEAD + 2 * THREADS_MAX;
        (0..count).for_each(|it| std::fs::write(folder.path().join(it.to_string()), "x").unwrap());
        let source = Source::survey(folder.path(), false).unwrap();
        let name = |(): &mut (), path: &Path| path.to_owned();
        assert!(source.on_each_file("", name, |names| names.eq(source.files())));
        assert_eq!(source.steps.now().done, count as u64);
        source.on_each_file("", name, |names| names.next()).unwrap();
        assert!(source.steps.now().done < count as u64);

        source.try_each_file("", |(), _, _| Ok(())).unwrap();
        assert_eq!(source.steps.now().done, count as u64);
        let failure = source.try_each_file("", |(), path, _| Err(SourceError::Secret(path.into())));
        assert!(matches!(failure, Err(SourceError::Secret(path)) if path.ends_with("0")));
        assert!(source.steps.now().done <= THREADS_MAX as u64);
    }
}
