//! The codes of a failure to make a feed, or to post to one.

use shelf_client::{feeds::PostError, status::Notice};
use shelf_format::feed::{Label, LabelError, SecretError};
use shelf_sdk::FeedFileError;

use super::{about, because, coded, notice_of};

pub fn of_post(error: &PostError) -> Option<Notice> {
    // An entry's label is text, since it may have to be typed as it stands.
    let entry = |code, entry: &dyn ToString| coded(code).with("entry", entry.to_string());
    Some(match error {
        PostError::Title => coded("error-post-title"),
        PostError::SecretInTitle => coded("error-post-secret-in-title"),
        PostError::Copies => coded("error-post-copies"),
        PostError::NoSuchEntry(label) => entry("error-post-no-such-entry", label),
        PostError::Shared(entries) => coded("error-post-shared-number")
            .with("choices", entries.iter().map(choice).reduce(either).unwrap_or_default()),
        PostError::Outdated { label, newest } => {
            entry("error-post-outdated", label).with("newest", newest.to_string())
        }
        PostError::Tangled(number) => entry("error-post-tangled", number),
        PostError::Contested(label) => entry("error-post-contested", label),
        PostError::Gap(number) => entry("error-post-gap", number),
        PostError::FewerCopies(number) => entry("error-post-fewer-copies", number),
        PostError::Corrected { number, by } => {
            entry("error-post-corrected", number).with("by", by.to_string())
        }
        PostError::MaybeCorrected { label, by, own } => entry("error-post-maybe-corrected", label)
            .with("by", by.to_string())
            .with("own", own.to_string()),
        PostError::Closed => coded("error-post-closed"),
        PostError::Spoiled => coded("error-post-spoiled"),
        PostError::Newer => coded("error-post-newer"),
        PostError::NoQuorum => coded("error-post-no-quorum"),
        PostError::Unread => coded("error-post-unread"),
        PostError::Contended => coded("error-post-contended"),
        PostError::Full => coded("error-post-full"),
        PostError::Unconfirmed => coded("error-post-unconfirmed"),
        PostError::Story(why) => because("error-post-story", why),
        PostError::Publish(inner) => notice_of(inner),
        // Only the commands post several entries at once, or close a feed.
        PostError::Entries
        | PostError::Twice(..)
        | PostError::PartlyPosted(_)
        | PostError::Unknown
        | PostError::Changed => return None,
    })
}

/// One of the entries that share a number, with the entry that it corrects.
fn choice((label, corrected): &(Label, Option<Label>)) -> Notice {
    let entry = match corrected {
        Some(old) => coded("error-post-choice-correction").with("old", old.to_string()),
        None => coded("error-post-choice"),
    };
    entry.with("entry", label.to_string())
}

fn either(first: Notice, second: Notice) -> Notice {
    coded("error-post-either").with("first", first).with("second", second)
}

pub fn of_secret(error: &SecretError) -> Notice {
    coded(match error {
        SecretError::Missing => "error-no-feed-secret",
        SecretError::Damaged => "error-feed-secret-damaged",
        SecretError::Newer => "error-feed-secret-newer",
        SecretError::Name => "error-feed-name",
        SecretError::SecretInName => "error-secret-in-feed-name",
    })
}

pub fn of_feed_file(error: &FeedFileError) -> Notice {
    match error {
        FeedFileError::Exists(path) => about("error-feed-file-exists", path),
        FeedFileError::Io(path, why) => {
            about("error-feed-file-unwritten", path).with("reason", why.to_string())
        }
    }
}

pub fn of_label(_: &LabelError) -> Notice {
    coded("error-bad-label")
}
