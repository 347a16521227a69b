//! How a source finds the checkpoint of an earlier try.
//!
//! The ticket comes of what only this disk knows of the source, so once that is deleted nobody can
//! work the ticket out again, not even from the published file.

use std::{collections::BTreeSet, fs::Metadata, io, path::Path, time::SystemTime};

use shelf_client::{Likeness, Rehearsal, Reuse, Ticket};
use shelf_runtime::disk::touched;

use super::{Source, SourceError, Survey, file::Snapshot};
use crate::{
    checkpoint::{self, Past},
    home::Home,
};

/// Which files' times and numbers are in a ticket that names one state of a source.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stamps {
    /// A shell empties the key's file anew for each try.
    OfFilesWithContent,
    AsIn0_5,
    /// With numbers that last only until the disk is mounted again.
    AsIn0_4,
}

impl Source {
    /// Names this source for a resume. A pipe has none.
    ///
    /// It stays the same when the source is touched, renamed or written to, if the disk keeps a
    /// fine time of each file's creation. Elsewhere it names this exact state. Each selection of
    /// a source has its own, so that publishing one leaves the others' paid work and keys alone.
    pub fn ticket(&self) -> Option<Ticket> {
        let whole = self.ticket_of_any_selection()?;
        if self.earlier_ticket.get().is_some() || self.is_from_0_6.get().is_some() {
            return Some(whole);
        }
        let mut ticket = blake3::Hasher::new_derive_key("lanternshelf 7 selection ticket");
        let is_own_name = self.path.file_name().is_some_and(|it| it.to_string_lossy() == self.name);
        let name = if is_own_name { "" } else { &self.name };
        ticket.update(&whole).update(blake3::hash(name.as_bytes()).as_bytes());
        if let Some(Survey { choice, .. }) = self.folder() {
            let is_unindexed = matches!(self.index.get(), Some(None));
            ticket.update(&[choice.hidden.into(), is_unindexed.into()]);
            for pattern in BTreeSet::from_iter(choice.excludes.patterns()) {
                ticket.update(blake3::hash(pattern.as_bytes()).as_bytes());
            }
        }
        Some(ticket.finalize().into())
    }

    /// Version 0.6 used it as it is.
    fn ticket_of_any_selection(&self) -> Option<Ticket> {
        // Even one stack is resumed, since its token may have been spent.
        self.size()?;
        let ticket = self.earlier_ticket.get().copied().or_else(|| self.lasting_ticket());
        let ticket = ticket.unwrap_or_else(|| self.exact_ticket(Stamps::OfFilesWithContent));
        // With another base, the same content makes other loads.
        Some(
            self.edition
                .as_ref()
                .map_or(ticket, |it| blake3::keyed_hash(&ticket, it.id.as_bytes()).into()),
        )
    }

    /// Settles the ticket, and says what a publish can use of the checkpoint that `home` has under
    /// it. That reads as much of the source as was sent.
    pub fn resume_in(&self, home: &Home) -> Result<Reuse, SourceError> {
        if self.size().is_some() && self.edition.is_none() && home.checkpoints_path().exists() {
            let mut earlier =
                [Stamps::AsIn0_5, Stamps::AsIn0_4].into_iter().map(|it| self.exact_ticket(it));
            if let Some(ticket) = earlier.find(|it| checkpoint::peek(home, it).is_some()) {
                self.earlier_ticket.get_or_init(|| ticket);
            }
        }
        self.build_index(home)?;
        let reuse_under = |ticket: Option<Ticket>| {
            let saved = checkpoint::peek(home, &ticket?)?;
            Some(self.reuse_of(&saved, checkpoint::past(home, &ticket?)))
        };
        if let Some(own) = reuse_under(self.ticket()) {
            return own;
        }
        match reuse_under(self.ticket_of_any_selection()).transpose()? {
            // It may be another selection's.
            None | Some(Reuse::Nothing) => Ok(Reuse::ALL),
            Some(reuse) => {
                self.is_from_0_6.get_or_init(|| ());
                Ok(reuse)
            }
        }
    }

    /// The ticket of what has taken this source's place, as an editor's new file does, if that can
    /// go on from this source's checkpoint.
    pub fn successor_in(&self, home: &Home) -> Option<Ticket> {
        let ticket = self.ticket()?;
        let saved = checkpoint::peek(home, &ticket)?;
        let choice = self.folder().map(|survey| survey.choice.clone()).unwrap_or_default();
        let mut successor = Self::survey_with(&self.path, choice, &self.steps).ok()?;
        successor.edition.clone_from(&self.edition);
        successor.index.clone_from(&self.index);
        successor.name.clone_from(&self.name);
        let its_own = successor.ticket().filter(|it| *it != ticket)?;
        // What 0.5 began does not say what it has sent.
        let can_go_on = self.earlier_ticket.get().is_none()
            && successor.reuse_of(&saved, checkpoint::past(home, &ticket)).ok()? != Reuse::Nothing;
        can_go_on.then_some(its_own)
    }

    fn reuse_of(&self, saved: &[u8], past: Past) -> Result<Reuse, SourceError> {
        // More may have gone up than a copy lists, and any edit may have been in that.
        // Where the ticket names one state of the source, there was no edit.
        let is_exact = self.earlier_ticket.get().is_some() || self.lasting_ticket().is_none();
        if !is_exact && past.copied_at.is_some_and(|it| !self.is_untouched_since(it)) {
            return Ok(Reuse::Nothing);
        }
        let likeness = self.likeness_to(saved)?;
        if !likeness.needs_rehearsal() {
            return Ok(likeness.reuse());
        }
        // An index that differs only in its version's mark goes on as it began, and costs nothing.
        if let Some(index) = self.built_index() {
            for mark in shelf_index::EARLIER_MARKS {
                let before = index.earlier_mark.lock().replace(mark);
                match self.likeness_to(saved)?.reuse() {
                    Reuse::Nothing => *index.earlier_mark.lock() = before,
                    reuse => return Ok(reuse),
                }
            }
        }
        let mut rehearsal = Rehearsal::of_checkpoint(saved, &self.name, self.base());
        self.read(&mut |part| {
            rehearsal.push(part);
            Ok(())
        })?;
        let is_untouched =
            |(begun, last)| self.is_older_than(begun) && self.is_untouched_since(last);
        Ok(rehearsal.finish(|| past.span.is_some_and(is_untouched)))
    }

    /// Whether the source and all in it were last written before `time`. A new name changes its folder.
    fn is_older_than(&self, time: SystemTime) -> bool {
        self.has_only_entries(|_, found| found.modified().is_ok_and(|it| it < time))
    }

    /// The same by the time that no program can set back. A new name or mode changes that too.
    fn is_untouched_since(&self, time: i64) -> bool {
        self.has_only_entries(|path, found| touched(path, found) <= time)
    }

    fn has_only_entries(&self, is_fit: impl Fn(&Path, &Metadata) -> bool) -> bool {
        let inside = self.folder().into_iter().flat_map(|survey| {
            (0..survey.manifest.entries().len()).map(|it| survey.path(&self.path, it))
        });
        let mut paths = inside.chain([self.path.clone()]);
        paths.all(|path| path.metadata().is_ok_and(|found| is_fit(&path, &found)))
    }

    fn likeness_to(&self, saved: &[u8]) -> Result<Likeness, SourceError> {
        let mut likeness = Likeness::to_checkpoint(saved, &self.name, self.kind());
        let read = self.read(&mut |part| {
            likeness.push(part);
            if likeness.needs_more() { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        });
        match read {
            Ok(()) | Err(SourceError::Cancelled(_)) => Ok(likeness),
            Err(error) => Err(error),
        }
    }

    /// A folder outlasts its files, so its largest file is part of its ticket.
    fn lasting_ticket(&self) -> Option<Ticket> {
        let mut ticket = blake3::Hasher::new_derive_key("lanternshelf 6 source ticket");
        if let Some(survey) = self.folder() {
            ticket.update(&survey.origin?);
        }
        let largest = self.files_as_surveyed().filter(|it| it.size > 0).max_by_key(|it| it.size)?;
        Some(ticket.update(&largest.origin()?).finalize().into())
    }

    fn exact_ticket(&self, stamps: Stamps) -> Ticket {
        let mut ticket = blake3::Hasher::new_derive_key(match stamps {
            Stamps::OfFilesWithContent => "lanternshelf 6 exact source ticket",
            Stamps::AsIn0_5 | Stamps::AsIn0_4 => "lanternshelf 2 source ticket",
        });
        ticket.update(self.path.as_os_str().as_encoded_bytes()).update(&[0]);
        ticket.update(&self.folder().map(|survey| survey.manifest.encode()).unwrap_or_default());
        let is_blank = self.files_as_surveyed().all(|it| it.size == 0);
        for file in self.files_as_surveyed() {
            if file.size > 0 || is_blank || stamps != Stamps::OfFilesWithContent {
                file.add_to(&mut ticket, stamps == Stamps::AsIn0_4);
            }
        }
        ticket.update(self.name.as_bytes()).finalize().into()
    }

    fn files_as_surveyed(&self) -> impl Iterator<Item = &Snapshot> {
        let single = if let super::Content::File(file) = &self.content { Some(file) } else { None };
        let listed = self.folder().into_iter().flat_map(|survey| survey.files_depth_first());
        single.into_iter().chain(listed.map(|(_, file)| file))
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, time::UNIX_EPOCH};

    use super::{
        super::{Choice, Content, Excludes},
        *,
    };

    #[test]
    fn a_publish_that_0_4_or_0_5_began_from_a_card_keeps_its_ticket() {
        for stamps in [Stamps::AsIn0_4, Stamps::AsIn0_5] {
            let folder = tempfile::tempdir().unwrap();
            let (home, path) =
                (Home::at(&folder.path().join("home")).unwrap(), folder.path().join("a"));
            home.create().unwrap();
            fs::write(&path, "text").unwrap();
            let mut source = Source::survey(&path, false).unwrap();
            let Content::File(file) = &mut source.content else { unreachable!() };
            file.is_renumbered = true;
            // Spelled out, since homes hold checkpoints under it.
            let mut earlier = blake3::Hasher::new_derive_key("lanternshelf 2 source ticket");
            earlier.update(path.canonicalize().unwrap().as_os_str().as_encoded_bytes());
            file.add_to(earlier.update(&[0]), stamps == Stamps::AsIn0_4);
            let earlier: Ticket = earlier.update(b"a").finalize().into();
            source.resume_in(&home).unwrap();
            assert_ne!(source.ticket(), Some(earlier));

            fs::create_dir(home.checkpoints_path()).unwrap();
            let name = checkpoint::name(&home.secret().unwrap(), &earlier);
            fs::write(home.checkpoints_path().join(name), "notes").unwrap();
            source.resume_in(&home).unwrap();
            assert_eq!(source.ticket(), Some(earlier));
        }
    }

    #[test]
    fn each_selection_has_its_own_ticket_and_goes_on_with_what_0_6_began() {
        let [folder, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(folder.path().join("memo"), "text").unwrap();
        let select = |hidden, patterns: &[&str]| {
            let patterns = Vec::from_iter(patterns.iter().map(ToString::to_string));
            let choice =
                Choice { hidden, excludes: Excludes::new(&patterns).unwrap(), ..Choice::default() };
            Source::survey_with(folder.path(), choice, &Default::default()).unwrap()
        };
        let [plain, unindexed, mut named] = [(); 3].map(|()| select(false, &[]));
        unindexed.leave_unindexed();
        named.name = "Part one".into();
        let all = [&plain, &unindexed, &named, &select(true, &[]), &select(false, &["a", "b"])];
        assert_eq!(BTreeSet::from(all.map(Source::ticket)).len(), all.len());
        assert_eq!(select(false, &["b/", "./a"]).ticket(), all[4].ticket());

        let (home, earlier) = (Home::at(home.path()).unwrap(), plain.lasting_ticket().unwrap());
        home.create().unwrap();
        fs::create_dir(home.checkpoints_path()).unwrap();
        let name = checkpoint::name(&home.secret().unwrap(), &earlier);
        fs::write(home.checkpoints_path().join(name), "").unwrap();
        plain.resume_in(&home).unwrap();
        assert_eq!(plain.ticket(), Some(earlier));
    }

    #[test]
    fn b5051_an_index_that_0_7_built_alike_keeps_its_mark_so_that_all_that_was_sent_counts() {
        let [folder, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(folder.path().join("memo"), "The minutes were never sent.").unwrap();
        let [old, new] = [(); 2].map(|()| {
            let source = Source::survey(folder.path(), false).unwrap();
            source.build_index(&Home::at(home.path()).unwrap()).unwrap();
            source
        });
        let stream = |source: &Source| {
            let mut stream = Vec::new();
            source.read(&mut |part| io::Write::write_all(&mut stream, part)).unwrap();
            stream
        };
        *old.built_index().unwrap().earlier_mark.lock() = Some(1);
        let sent = stream(&old);
        assert_ne!(stream(&new), sent);

        // A checkpoint of version 4, with one load that was made from all of that.
        let record = |start: &[u8], filler| [start, &[filler; 141][start.len()..]].concat();
        let tag = blake3::derive_key("lanternshelf 6 sent tag", &[1; 16]);
        let length = (sent.len() as u64).to_be_bytes();
        let note = [&tag[..16], &length, blake3::hash(&sent).as_bytes()].concat();
        let saved = [record(&[4], 9), record(&note, 0), record(&[1; 16], 9)].concat();
        assert_eq!(new.reuse_of(&saved, Past::default()).unwrap(), Reuse::ALL);
        assert_eq!(stream(&new), sent);
    }

    #[test]
    fn b5422_a_folder_is_touched_once_any_file_or_folder_in_it_has_changed() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["", "a", "a/memo"].map(|it| folder.path().join(it));
        fs::create_dir(&paths[1]).unwrap();
        fs::write(&paths[2], "text").unwrap();
        let source = Source::survey(folder.path(), false).unwrap();
        let day = |number: u64| UNIX_EPOCH + std::time::Duration::from_secs(number * 86_400);
        let date = |path, number| fs::File::open(path).unwrap().set_modified(day(number)).unwrap();
        for changed in &paths {
            paths.iter().for_each(|path| date(path, 1));
            assert!(source.is_older_than(day(2)));
            date(changed, 3);
            assert!(!source.is_older_than(day(2)), "{changed:?}");
        }
    }

    #[test]
    #[cfg(unix)]
    fn b5422_an_edit_that_puts_the_files_time_back_is_seen() {
        let folder = tempfile::tempdir().unwrap();
        let memo = folder.path().join("memo");
        fs::write(&memo, "text").unwrap();
        let (source, before) =
            (Source::survey(folder.path(), false).unwrap(), memo.metadata().unwrap());
        let last = touched(&memo, &before);
        assert!(source.is_untouched_since(last));
        // The disk's clock moves in steps.
        while touched(&memo, &memo.metadata().unwrap()) == last {
            fs::write(&memo, "XXXX").unwrap();
            fs::File::open(&memo).unwrap().set_modified(before.modified().unwrap()).unwrap();
        }
        assert!(!source.is_untouched_since(last));
    }

    #[test]
    fn a_folder_keeps_its_ticket_when_its_key_file_is_emptied_and_loses_it_with_its_files() {
        let folder = tempfile::tempdir().unwrap();
        let (memo, key) = (folder.path().join("memo"), folder.path().join("key.txt"));
        let tickets = |day: u64| {
            let time = UNIX_EPOCH + std::time::Duration::from_secs(day * 86_400);
            fs::File::create(&key).unwrap().set_modified(time).unwrap();
            let source = Source::survey(folder.path(), false).unwrap();
            [source.ticket().unwrap(), source.exact_ticket(Stamps::OfFilesWithContent)]
        };
        fs::write(&memo, "text").unwrap();
        let first = tickets(1);
        assert_eq!(tickets(2), first);
        // Someone who has the published file puts it back. The old one keeps its number from it.
        let _old = fs::File::open(&memo).unwrap();
        fs::remove_file(&memo).unwrap();
        fs::write(&memo, "text").unwrap();
        assert!(tickets(1).iter().all(|it| !first.contains(it)));
    }
}
