//! Whether a feed has some posts already, and whether it may take them if not.

use shelf_format::feed::{Entry, Label, Version};

use super::{Post, PostError, Posted, history::History};

/// Refuses a step with a post that would repeat an earlier one of it, or hide its correction.
pub(super) fn check_among(posts: &[Post]) -> Result<(), PostError> {
    for (at, later) in posts.iter().enumerate() {
        let clashes = |earlier: &Post| match (earlier.replaces, later.replaces) {
            (_, None) => earlier.title.trim() == later.title.trim() && earlier.key == later.key,
            (Some(first), Some(second)) => first.agrees_with(&second),
            (None, Some(_)) => false,
        };
        if let Some(earlier) = posts[..at].iter().position(clashes) {
            return Err(PostError::Twice(earlier + 1, at + 1));
        }
    }
    Ok(())
}

impl History {
    /// The places of `posts`, if it has them in a row.
    pub(super) fn find(&self, posts: &[Post]) -> Option<Vec<usize>> {
        let row_from = |first: u64| {
            let best = |(number, post): (u64, &Post)| {
                self.at(number).filter_map(|(at, it)| Some((post.likeness(it)?, at))).max()
            };
            (first..).zip(posts).map(best).collect::<Option<Vec<_>>>()
        };
        let best = self.entries.iter().filter_map(|it| row_from(it.0)).max()?;
        Some(best.into_iter().map(|(_, at)| at).collect())
    }

    pub(super) fn posted(&self, at: usize) -> Posted {
        Posted { number: self.entries[at].0, edition: self.entries[at].1.edition }
    }

    /// Refuses to print a number for entries that followers do not take for current.
    pub(super) fn check_standing(&self, places: &[usize]) -> Result<(), PostError> {
        let mut versions = places.iter().map(|at| self.versions[*at]);
        match versions.find(|it| it.replaced_by.is_some() && !places.contains(&it.current)) {
            Some(old) => Err(self.doubt(old).unwrap_or(PostError::Corrected {
                number: old.label.number,
                by: self.versions[old.current].label,
            })),
            None => Ok(()),
        }
    }

    /// The refusal for `old`, if a correction of its current version could withdraw another story.
    fn doubt(&self, old: Version) -> Option<PostError> {
        old.last_sure.map(|own| PostError::MaybeCorrected {
            label: old.label,
            by: self.versions[old.current].label,
            own: self.versions[own].label,
        })
    }

    /// Refuses new `posts` unless each is new, and corrects nothing or one current entry. Gives the
    /// entries that they correct, as far as it has them.
    pub(super) fn check_new(&self, posts: &[Post]) -> Result<Vec<Option<&Entry>>, PostError> {
        let last = self.pointer.last();
        let check = |(before, post): (u64, &Post)| {
            if let Some(places) = self.find(std::slice::from_ref(post)) {
                return Err(PostError::PartlyPosted(self.entries[places[0]].0));
            }
            match post.replaces {
                // Posts of one step may correct each other.
                Some(label) if !(last + 1..=before).contains(&label.number) => self.current(label),
                _ => Ok(None),
            }
        };
        (last..).zip(posts).map(check).collect()
    }

    /// The entry that `label` means, unless that may be in the gap.
    fn current(&self, label: Label) -> Result<Option<&Entry>, PostError> {
        let mut meant =
            Vec::from_iter(self.at(label.number).filter(|(_, it)| label.fits(label.number, it)));
        meant.sort_by_key(|(at, _)| self.versions[*at].label);
        meant.dedup_by_key(|(at, _)| self.versions[*at].label);
        match meant[..] {
            [] if (1..=self.gap.unwrap_or(0)).contains(&label.number) => Ok(None),
            [] => Err(PostError::NoSuchEntry(label)),
            [(at, entry)] => match self.versions[at] {
                old if old.replaced_by.is_none() || old.last_sure == Some(at) => Ok(Some(entry)),
                old => Err(self.doubt(old).unwrap_or(PostError::Outdated {
                    label,
                    newest: self.versions[old.current].label,
                })),
            },
            _ => {
                let choice =
                    |&(at, it): &(usize, &Entry)| (self.versions[at].label, it.corrected());
                Err(PostError::Shared(meant.iter().map(choice).collect()))
            }
        }
    }
}

impl Post {
    /// `None` unless it repeats `entry`. Else whether both correct the same, and `entry` has the copies.
    /// A correction's text is no new story just because its command has lost `replaces`.
    fn likeness(&self, entry: &Entry) -> Option<(bool, bool)> {
        let is_exact = match (self.replaces, entry.corrected()) {
            (Some(own), Some(its)) => own.agrees_with(&its),
            (own, its) => own == its,
        };
        let repeats = entry.title.trim() == self.title.trim()
            && entry.keys[0] == self.key
            && (is_exact || self.replaces.is_none());
        repeats.then_some((is_exact, entry.keys.len() >= self.copies))
    }
}
