//! The codes of a failure to save a file, or to keep follows.

use shelf_client::status::Notice;
use shelf_sdk::{KeepError, saving::SaveError};

use super::{about, coded, notice_of};

pub fn of_save(error: &SaveError) -> Option<Notice> {
    Some(match error {
        SaveError::Exists(path) => about("error-save-exists", path),
        SaveError::BadName(path) => about("error-save-bad-name", path),
        SaveError::NoSuchEntry => coded("error-save-no-such-entry"),
        SaveError::Deleted(path) => about("error-save-deleted", path),
        SaveError::InUse => coded("error-save-in-use"),
        SaveError::FileTooLarge(path) => about("error-save-too-large", path),
        SaveError::Silent(path) => about("error-save-silent-disk", path),
        SaveError::DiskFull { output, cause } => {
            about("error-save-disk-full", output).with("reason", cause.to_string())
        }
        SaveError::Disk { output, cause } => {
            about("error-save-disk", output).with("reason", cause.to_string())
        }
        // Only a name that is typed after a command can cause these.
        SaveError::NoName | SaveError::TwoEntries => return None,
    })
}

pub fn of_keeping(error: &KeepError) -> Notice {
    match error {
        KeepError::Short => coded("error-kept-short-passphrase"),
        KeepError::Garbled => coded("error-kept-garbled-passphrase"),
        KeepError::Wrong => coded("error-kept-wrong-passphrase"),
        KeepError::Newer => coded("error-kept-newer"),
        KeepError::Locked => coded("error-kept-locked"),
        KeepError::TooLarge => coded("error-kept-too-large"),
        KeepError::File(why) => coded("error-kept-follows-file").with("reason", why.clone()),
        KeepError::Stories(why) => coded("error-kept-stories-file").with("reason", why.clone()),
        KeepError::Unsaved(why) => coded("error-kept-unsaved").with("reason", why.clone()),
        KeepError::Follow(inner) => notice_of(inner),
    }
}
