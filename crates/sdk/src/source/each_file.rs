//! A pass over a source's files in which each thread keeps a confined worker.

use std::{
    path::{Path, PathBuf},
    sync::mpsc::sync_channel,
    thread::{self, available_parallelism},
};

use parking_lot::Mutex;

use super::{Source, file::Snapshot};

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
        self.on_these(self.with_content(), doing, |state, path, _| work(state, path), consume)
    }

    /// The same with the long files first, so that no thread is left alone with one at the end.
    pub(super) fn on_each_snapshot<S: Default, R: Send, T>(
        &self,
        doing: &'static str,
        work: impl Fn(&mut S, &Path, &Snapshot) -> R + Sync,
        consume: impl FnOnce(&mut dyn Iterator<Item = R>) -> T,
    ) -> T {
        let files =
            |are_long| self.with_content().filter(move |it| (it.1.size > LONG_BYTES) == are_long);
        self.on_these(files(true).chain(files(false)), doing, work, consume)
    }

    fn on_these<'a, S: Default, R: Send, T>(
        &self,
        files: impl Iterator<Item = (PathBuf, &'a Snapshot)> + Clone + Send,
        doing: &'static str,
        work: impl Fn(&mut S, &Path, &Snapshot) -> R + Sync,
        consume: impl FnOnce(&mut dyn Iterator<Item = R>) -> T,
    ) -> T {
        let count = self.with_content().count();
        self.steps.begin(doing, Some(count as u64));
        let work = |state: &mut S, path: &Path, file| {
            let result = work(state, path, file);
            self.steps.advance();
            result
        };
        let (order, in_order) = sync_channel(FILES_AHEAD);
        let jobs = Mutex::new(files.clone().map_while(|job| {
            let (answer, result) = sync_channel(1);
            order.send(result).ok().map(|()| (job, answer))
        }));
        let run = || {
            let (mut state, next) = (S::default(), || jobs.lock().next());
            for ((path, file), answer) in std::iter::from_fn(next) {
                let _ = answer.send(work(&mut state, &path, file));
            }
        };
        thread::scope(|scope| {
            let wanted = available_parallelism().map_or(1, usize::from).min(THREADS_MAX).min(count);
            let spawn = |_: &_| thread::Builder::new().spawn_scoped(scope, run).is_ok();
            if (0..wanted).take_while(spawn).count() == 0 {
                let mut state = S::default();
                let alone = |(path, file): (PathBuf, _)| work(&mut state, &path, file);
                return consume(&mut files.map(alone));
            }
            // No file may be passed over, since it could hold a secret.
            let results = in_order.into_iter().take(count);
            consume(&mut results.map(|result| result.recv().expect("no thread panics")))
        })
    }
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
    }
}
