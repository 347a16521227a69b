//! In English, the page says what the commands say.

use std::{error::Error, io, path::PathBuf};

use shelf_browse::{BrowseError, ZipError, search::SearchError};
use shelf_clean::{Error as CleanError, Refusal};
use shelf_client::{
    Cost, FetchError, PublishError,
    feeds::PostError,
    status::{Argument, Notice},
    wallet::{Balance, DrawState, WalletError},
};
use shelf_format::{
    feed::{Label, LabelError, SecretError},
    folder::FolderError,
};
use shelf_sdk::{
    Error as SdkError, FeedFileError, KeepError, saving::SaveError, source::SourceError,
};

use super::notice_of;

const CATALOGUE: &str = include_str!("../../assets/languages/en.ftl");

/// The notice's English message, filled in. It must use each argument, and lack none.
fn filled(notice: &Notice) -> String {
    let code = notice.code.unwrap_or_else(|| panic!("no code: {notice}"));
    let line = CATALOGUE.lines().find_map(|it| it.strip_prefix(&format!("{code} = ")));
    let mut message = line.unwrap_or_else(|| panic!("no message: {code}")).to_owned();
    for (name, value) in &notice.args {
        let slot = format!("{{ ${name} }}");
        assert!(message.contains(&slot), "{code} does not use {name}");
        let value = match value {
            Argument::Count(count) => count.to_string(),
            Argument::Text(text) => text.clone(),
            Argument::Notice(inner) => filled(inner),
        };
        message = message.replace(&slot, &value);
    }
    message
}

/// A message is a whole sentence, so only its capitals and its last stop may differ.
fn assert_alike(notice: &Notice) {
    let words = |text: &str| text.trim_end_matches('.').to_lowercase();
    assert_eq!(words(&filled(notice)), words(&notice.text));
}

fn assert_all_alike<E: Error + 'static>(errors: impl IntoIterator<Item = E>) {
    errors.into_iter().for_each(|error| assert_alike(&notice_of(&error)));
}

fn path() -> PathBuf {
    "a/b".into()
}

fn cause() -> io::Error {
    io::Error::other("no room")
}

#[test]
fn reading() {
    use ZipError::*;
    let name = || "a".to_owned();
    let zips = [
        FalseCount { said: 1, found: 2 },
        Bomb { packed: 1, size: 2 },
        BadName(name()),
        Duplicate(name()),
        Encrypted(name()),
        Mismatch(name()),
        Method(name(), "14".into()),
    ];
    assert_all_alike(zips.clone().map(|it| SdkError::Inside(it.into())));
    assert_all_alike(zips.map(|it| SearchError::Browse(it.into())));
    let fetches = [FetchError::BadFolder(FolderError::Collision), FetchError::Output(cause())];
    assert_all_alike(fetches.map(BrowseError::from));
}

#[test]
fn saving() {
    use SaveError::*;
    assert_all_alike([Exists, BadName, Deleted, FileTooLarge, Silent].map(|it| it(path())));
    let full = DiskFull { output: path(), cause: cause() };
    let disk = Disk { output: path(), cause: cause() };
    assert_all_alike([NoSuchEntry, InUse, full, disk].map(SdkError::Save));
    assert_all_alike([SdkError::BadFolder, SdkError::ZipName].map(|it| it(FolderError::BadName)));
}

#[test]
fn keeping() {
    use KeepError::*;
    assert_all_alike([Short, Garbled, Wrong, Newer, Locked, TooLarge]);
    assert_all_alike([File, Stories, Unsaved].map(|it| it("no room".into())));
}

#[test]
fn publishing() {
    use PublishError::*;
    assert_all_alike([NoPass, PassRefused, NoWitnesses, NetworkFull, RoomTaken, Reclaimed]);
    assert_all_alike([Offline, Busy, Unreachable, NoRandomizers, OneCourier, TooFewReceipts]);
    assert_all_alike([OldServers, UnderWay, CostRose, OtherContent, TooLarge, BaseLost]);
    assert_all_alike([NameTooLong, Source(cause()), Checkpoint(cause())].map(SdkError::Publish));
}

#[test]
fn reviewing() {
    use SourceError::*;
    assert_all_alike([Changed, Removed, Secret, Unsearched, Home, HoldsKey].map(|it| it(path())));
    assert_all_alike([
        TooLarge,
        LongPatterns,
        NoEditions,
        Unreadable { path: path(), cause: cause() },
        Folder { path: path(), cause: FolderError::TooLarge },
        ExcludeInside { pattern: "x".into(), path: path() },
        ExcludeUnlisted { pattern: "**/x".into(), path: path() },
        CannotIndex { folder: path(), cause: cause() },
    ]);
    assert_all_alike([SdkError::Stopped { cause: Changed(path()), spent: 3 }]);
}

#[test]
fn cleaning() {
    use Refusal::*;
    let refusals = [OtherFormat, Damaged, TooLarge, Unlisted(*b"abcd"), Layout, BrokeOff];
    assert_all_alike(refusals.map(CleanError::Refused));
    let holds = CleanError::StillHolds("a time".into());
    let hides = CleanError::NeedsRecoding { hidden: "a frame".into(), command: "ffmpeg".into() };
    assert_all_alike([holds, hides, CleanError::Changed, CleanError::NotAFile]);
}

#[test]
fn posting() {
    use PostError::*;
    let [label, by, own] = [1, 2, 3].map(Label::from);
    assert_all_alike([Title, SecretInTitle, Copies, Closed, Spoiled, Newer, NoQuorum, Unread]);
    assert_all_alike([Contended, Full, Unconfirmed, Tangled(1), Gap(1), FewerCopies(1)]);
    assert_all_alike([
        NoSuchEntry(label),
        Contested(label),
        Shared(vec![(label, None), (by, Some(own))]),
        Outdated { label, newest: by },
        Corrected { number: 1, by },
        MaybeCorrected { label, by, own },
        Story(FetchError::NotFound),
        Publish(PublishError::Busy),
    ]);
}

#[test]
fn making_a_feed() {
    use SecretError::*;
    assert_all_alike([Missing, Damaged, Newer, Name, SecretInName]);
    assert_all_alike([FeedFileError::Exists(path()), FeedFileError::Io(path(), cause())]);
    assert_all_alike([LabelError]);
}

#[test]
fn passes() {
    use DrawState::*;
    use WalletError::{Disk, Refused, StandsOut, Unchecked};
    assert_all_alike([Refused, StandsOut, Unchecked, Disk(cause())].map(PublishError::Wallet));
    assert_alike(&Cost::without_client(3).notice());
    for supply in [Drawing, Drawn, NotGranted, Unreachable, WrongDate, Unsaved] {
        for (coming, copied, hours) in [(0, 0, 5), (4, 1, 100)] {
            let balance = Balance {
                supply,
                coming,
                copied,
                elsewhere: 2,
                standing_out: 3,
                clock_ahead_seconds: hours * 3600,
                ..Balance::default()
            };
            balance.notices().iter().for_each(assert_alike);
        }
    }
}
