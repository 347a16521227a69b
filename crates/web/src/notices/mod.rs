//! The codes of the errors that only the program has. `shelf_reading` has those of the site too.
//!
//! Each `match` names every variant, so a new error does not build until it has a code, or is said
//! to have none.

mod posting;
mod publishing;
mod saving;
#[cfg(test)]
mod tests;

use std::{error::Error, path::Path};

use shelf_client::{status::Notice, wallet::Amount};
use shelf_format::printable::printable_path;
use shelf_sdk::Error as SdkError;

/// One that has no code keeps its words, and those of its causes.
pub fn notice_of(error: &(dyn Error + 'static)) -> Notice {
    let shared = shelf_reading::notice_of(error);
    let own = (error.downcast_ref().and_then(of_sdk))
        .or_else(|| error.downcast_ref().and_then(saving::of_save))
        .or_else(|| error.downcast_ref().map(saving::of_keeping))
        .or_else(|| error.downcast_ref().and_then(publishing::of_publish))
        .or_else(|| error.downcast_ref().and_then(publishing::of_source))
        .or_else(|| error.downcast_ref().and_then(publishing::of_cleaning))
        .or_else(|| error.downcast_ref().and_then(posting::of_post))
        .or_else(|| error.downcast_ref().map(posting::of_secret))
        .or_else(|| error.downcast_ref().map(posting::of_feed_file))
        .or_else(|| error.downcast_ref().map(posting::of_label));
    match own {
        Some(own) => Notice { text: shared.text, ..own },
        None => shared,
    }
}

fn of_sdk(error: &SdkError) -> Option<Notice> {
    Some(match error {
        SdkError::Fetch(inner) => notice_of(inner),
        SdkError::Publish(inner) => notice_of(inner),
        SdkError::Source(inner) => notice_of(inner),
        SdkError::Save(inner) => notice_of(inner),
        SdkError::Inside(inner) => notice_of(inner),
        SdkError::Stopped { cause, spent } => {
            because("error-stopped-part-way", cause).with("amount", Amount(*spent))
        }
        SdkError::BadFolder(why) => because("error-folder-unsaved", why),
        SdkError::ZipName(why) => because("error-zip-part-unsaved", why),
        SdkError::NotAFolder => coded("error-key-is-for-a-file"),
        // These come from a start, which the commands report.
        SdkError::Home(_) | SdkError::NoCircuit | SdkError::LaneRefused(_) => return None,
    })
}

fn coded(code: &'static str) -> Notice {
    Notice::new(code, "")
}

fn because(code: &'static str, reason: &(dyn Error + 'static)) -> Notice {
    coded(code).with("reason", notice_of(reason))
}

fn about(code: &'static str, path: &Path) -> Notice {
    coded(code).with("path", printable_path(path))
}
