//! The codes of a failure to review, clean or publish.

use shelf_clean::{Error as CleanError, Refusal};
use shelf_client::{PublishError, status::Notice};
use shelf_format::printable::{printable, printable_path};
use shelf_sdk::source::SourceError;

use super::{about, because, coded};

pub fn of_publish(error: &PublishError) -> Option<Notice> {
    Some(match error {
        PublishError::NoPass => coded("error-publish-no-pass"),
        PublishError::PassRefused => coded("error-publish-pass-refused"),
        PublishError::Wallet(inner) => inner.notice(),
        PublishError::NoWitnesses => coded("error-publish-no-witnesses"),
        PublishError::NetworkFull => coded("error-publish-network-full"),
        PublishError::RoomTaken => coded("error-publish-room-taken"),
        PublishError::Reclaimed => coded("error-publish-reclaimed"),
        PublishError::Offline => coded("error-offline"),
        PublishError::Busy => coded("error-publish-busy"),
        PublishError::Unreachable => coded("error-publish-unreachable"),
        PublishError::NoRandomizers => coded("error-publish-unseeded"),
        PublishError::OneCourier => coded("error-publish-one-courier"),
        PublishError::TooFewReceipts => coded("error-publish-few-receipts"),
        PublishError::OldServers => coded("error-publish-old-servers"),
        PublishError::UnderWay => coded("error-under-way"),
        PublishError::CostRose => coded("error-publish-cost-rose"),
        PublishError::OtherContent => coded("error-publish-other-content"),
        PublishError::TooLarge => coded("error-publish-too-large"),
        PublishError::BaseLost => coded("error-publish-base-lost"),
        PublishError::NameTooLong => coded("error-publish-long-name"),
        PublishError::Source(why) => coded("error-publish-unread").with("reason", why.to_string()),
        PublishError::Checkpoint(why) => {
            coded("error-publish-no-record").with("reason", why.to_string())
        }
        // Only a command seeds.
        PublishError::Rationed => return None,
    })
}

pub fn of_source(error: &SourceError) -> Option<Notice> {
    Some(match error {
        SourceError::Unreadable { path, cause } => {
            about("error-source-unreadable", path).with("reason", cause.to_string())
        }
        SourceError::Changed(path) => about("error-source-changed", path),
        SourceError::Removed(path) => about("error-source-removed", path),
        SourceError::Secret(path) => about("error-source-secret", path),
        SourceError::Unsearched(path) => about("error-source-unsearched", path),
        SourceError::Home(path) => about("error-source-home", path),
        SourceError::HoldsKey(path) => about("error-source-holds-key", path),
        SourceError::Folder { path, cause } => {
            because("error-source-folder", cause).with("path", printable_path(path))
        }
        SourceError::TooLarge => coded("error-publish-too-large"),
        SourceError::BadPattern(why) => coded("error-bad-pattern").with("reason", why.to_string()),
        SourceError::LongPatterns => coded("error-long-patterns"),
        SourceError::ExcludeInside { pattern, path } => {
            about("error-pattern-inside", path).with("pattern", printable(pattern))
        }
        SourceError::ExcludeUnlisted { pattern, path } => about("error-pattern-unlisted", path)
            .with("pattern", printable(pattern))
            .with("whole", format!("/**/{}", printable(pattern.trim_start_matches("**/")))),
        SourceError::NoEditions => coded("error-source-no-editions"),
        SourceError::CannotIndex { folder, cause } => {
            about("error-source-unindexed", folder).with("reason", cause.to_string())
        }
        // Its advice is for the maker of an app.
        SourceError::NoWorker(_) => return None,
        // Only the commands publish a pipe or a program's output, or stop at a price or a signal.
        SourceError::PackedInPipe
        | SourceError::EmptyPipe
        | SourceError::UsedPipe
        | SourceError::OverAllowance
        | SourceError::CannotHold { .. }
        | SourceError::CannotRun { .. }
        | SourceError::CommandFailed { .. }
        | SourceError::Unaffordable(_)
        | SourceError::Cancelled(_) => return None,
    })
}

pub fn of_cleaning(error: &CleanError) -> Option<Notice> {
    Some(match error {
        CleanError::Refused(Refusal::OtherFormat) => coded("error-clean-other-format"),
        CleanError::Refused(Refusal::Damaged) => coded("error-clean-damaged"),
        CleanError::Refused(Refusal::TooLarge) => coded("error-clean-too-large"),
        CleanError::Refused(Refusal::Unlisted(name)) => {
            coded("error-clean-unlisted").with("name", printable(name))
        }
        CleanError::Refused(Refusal::Layout) => coded("error-clean-layout"),
        CleanError::Refused(Refusal::BrokeOff) => coded("error-clean-broke-off"),
        CleanError::StillHolds(left) => coded("error-clean-still-holds").with("left", left.clone()),
        CleanError::NeedsRecoding { hidden, command } => {
            let notice = coded("error-clean-needs-recoding").with("hidden", hidden.clone());
            notice.with("command", command.clone())
        }
        CleanError::Changed => coded("error-clean-changed"),
        CleanError::NotAFile => coded("error-clean-not-a-file"),
        // These are the system's words.
        CleanError::Disk(_) => return None,
    })
}
