//! Why a call failed, as a code that the page has a message for in every language.

use std::error::Error;

use shelf_article::Error as ArticleError;
use shelf_browse::{
    BrowseError, LinkError, ZipError,
    search::{IndexError, QueryError, SearchError},
};
use shelf_client::{FetchError, carrier::HoldError, feeds::FollowError, status::Notice};
use shelf_document::{Doubt, Error as DocumentError, Flaw};
use shelf_format::{KeyError, feed::AddressError, folder::FolderError, printable::printable};
use shelf_net::bridge::LineError;
use shelf_pdf::Error as PdfError;

use crate::Room;

/// A message for the user, with a next step.
#[derive(Debug)]
pub struct Refusal {
    pub cause: Cause,
    pub notice: Notice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Failed,
    /// The network does not answer for now, so the same call may work later.
    Outage,
    /// The page named a call, an item or an entry that does not exist.
    NotFound,
    /// The call's fields are wrong.
    Malformed,
}

/// Finds an error's code.
type Coder = fn(&(dyn Error + 'static)) -> Notice;

/// The errors that have no details of their own, with their codes.
const PLAIN_ERRORS: &[(&dyn Error, &str)] = &[
    (&FetchError::DamagedKey, "error-key-does-not-open"),
    (&FetchError::Newer, "error-file-newer"),
    (&FetchError::Malformed, "error-file-malformed"),
    (&FetchError::Offline, "error-offline"),
    (&FetchError::Busy, "error-busy"),
    (&FetchError::NotFound, "error-not-found"),
    (&FetchError::Unreachable, "error-unreachable"),
    (&FetchError::NotAFolder, "error-key-is-for-a-file"),
    (&FetchError::NoSuchFolder, "error-no-such-folder"),
    (&FetchError::NoBase, "error-no-base"),
    (&KeyError::Missing, "error-no-key"),
    (&KeyError::Damaged, "error-key-damaged"),
    (&KeyError::Newer, "error-key-newer"),
    (&KeyError::Several, "error-several-keys"),
    (&LinkError::Path, "error-link-damaged"),
    (&LinkError::Several, "error-several-links"),
    (&AddressError::Missing, "error-no-address"),
    (&AddressError::Damaged, "error-address-damaged"),
    (&AddressError::Newer, "error-address-newer"),
    (&AddressError::Several, "error-several-addresses"),
    (&FollowError, "error-too-many-follows"),
    (&LineError::None, "error-no-bridge-line"),
    (&LineError::TooMany, "error-too-many-bridges"),
    (&LineError::NoGuard, "error-bridges-lead-nowhere"),
    (&HoldError::NoFaster, "error-no-faster"),
    (&HoldError::NotConnected, "error-not-connected"),
    (&HoldError::HasBegun, "error-hold-has-begun"),
    (&FolderError::Version, "error-folder-newer"),
    (&FolderError::Malformed, "error-folder-malformed"),
    (&FolderError::FalseCount, "error-folder-false-count"),
    (&FolderError::BadName, "error-folder-bad-name"),
    (&FolderError::Collision, "error-folder-collision"),
    (&FolderError::PathTooLong, "error-folder-long-path"),
    (&FolderError::TooLarge, "error-folder-too-large"),
    (&BrowseError::NotAFile, "error-not-a-file"),
    (&BrowseError::NotAFolder, "error-not-a-folder"),
    (&ZipError::NotAZip, "error-no-zip"),
    (&ZipError::Cut, "error-zip-cut"),
    (&ZipError::Damaged, "error-zip-damaged"),
    (&ZipError::Overlap, "error-zip-overlaps"),
    (&ZipError::TooLarge, "error-zip-too-large"),
    (&ZipError::TooDeep, "error-zip-too-deep"),
    (&SearchError::NoIndex, "error-no-index"),
    (&SearchError::TooManyUnchecked, "error-too-many-unchecked"),
    (&QueryError::Empty, "error-query-empty"),
    (&QueryError::TooLong, "error-query-too-long"),
    (&QueryError::Wildcard, "error-query-wildcard"),
    (&QueryError::Exclusion, "error-query-exclusion"),
    (&QueryError::Nearness, "error-query-nearness"),
    (&QueryError::Brackets, "error-query-brackets"),
    (&IndexError::Malformed, "error-index-malformed"),
    (&IndexError::Newer, "error-index-newer"),
    (&IndexError::TooCommon, "error-words-too-common"),
    (&DocumentError::UnknownKind, "error-unknown-kind"),
    (&DocumentError::Damaged, "error-document-damaged"),
    (&DocumentError::TooMuch, "error-document-too-much"),
    (&DocumentError::NoSuchAttachment, "error-no-such-attachment"),
    (&DocumentError::NoWorker, "error-no-document-worker"),
    (&Flaw::Cut, "error-mail-cut"),
    (&Flaw::BadEncoding, "error-mail-encoding"),
    (&Flaw::UnknownEncoding, "error-mail-unknown-encoding"),
    (&Flaw::BadHeaders, "error-mail-headers"),
    (&Flaw::Elsewhere, "error-mail-piece"),
    (&Doubt::Bounds, "error-mailbox-bounds"),
    (&Doubt::Quoting, "error-mailbox-quoting"),
    (&ArticleError::TooLong, "error-article-too-long"),
    (&ArticleError::TooDeep, "error-article-too-deep"),
    (&ArticleError::TooManyNodes, "error-article-parts"),
    (&ArticleError::TooManyTargets, "error-article-links"),
    (&ArticleError::TooManyCells, "error-article-cells"),
    (&ArticleError::TooComplex, "error-article-too-complex"),
    (&ArticleError::NoWorker, "error-no-article-worker"),
    (&PdfError::Damaged, "error-pdf-damaged"),
    (&PdfError::Locked, "error-pdf-locked"),
    (&PdfError::NoSuchPage, "error-no-such-page"),
    (&PdfError::TooMuch, "error-page-too-much"),
    (&PdfError::NotArrived, "error-pdf-not-arrived"),
    (&PdfError::NoWorker, "error-no-pdf-worker"),
];

impl Refusal {
    /// For what only the page is told, so that its words are in the catalogue alone.
    pub fn new(code: &'static str) -> Self {
        Self::because(Cause::Failed, code)
    }

    pub(crate) fn because(cause: Cause, code: &'static str) -> Self {
        Self { cause, notice: Notice::new(code, code) }
    }
}

impl From<Notice> for Refusal {
    fn from(notice: Notice) -> Self {
        Self { cause: Cause::Failed, notice }
    }
}

impl Room {
    /// A failure of the client. If the connection is to blame, it says what is wrong with that.
    pub fn refusal(&self, error: impl Into<anyhow::Error>) -> Refusal {
        self.refusal_by(error.into(), notice_of)
    }

    /// The same, for a caller that knows more errors than [`notice_of`] does.
    pub fn refusal_by(&self, error: anyhow::Error, notice_of: Coder) -> Refusal {
        // By their words, since a transparent wrapper hides an error's type.
        let outages = FetchError::OUTAGES.map(|it| it.to_string());
        let is_outage = error.chain().any(|cause| outages.contains(&cause.to_string()));
        let cause = if is_outage { Cause::Outage } else { Cause::Failed };
        let notice = self.owner.status().blame(&*error);
        Refusal { cause, notice: notice.unwrap_or_else(|| own_notice(&error, notice_of)) }
    }
}

/// An error that was made from a notice keeps it. One that has a notice as its context gives its
/// cause to that as the `reason`.
fn own_notice(error: &anyhow::Error, notice_of: Coder) -> Notice {
    let Some(own) = error.downcast_ref::<Notice>() else { return notice_of(&**error) };
    let whole = Notice { text: format!("{error:#}"), ..own.clone() };
    match error.chain().nth(1) {
        Some(cause) => whole.with("reason", notice_of(cause)),
        None => whole,
    }
}

/// One that has no code keeps its words, and those of its causes.
pub fn notice_of(error: &(dyn Error + 'static)) -> Notice {
    let text = shelf_client::status::causes_of(error).join(": ");
    // By their words here too.
    let plain = PLAIN_ERRORS.iter().find(|(known, _)| known.to_string() == text);
    let notice = plain.map(|(_, code)| coded(code)).or_else(|| with_details(error));
    Notice { text, ..notice.unwrap_or_default() }
}

fn coded(code: &'static str) -> Notice {
    Notice::new(code, "")
}

fn with_details(error: &(dyn Error + 'static)) -> Option<Notice> {
    if let Some(SearchError::Browse(inner)) = error.downcast_ref() {
        return with_details(inner);
    }
    match error.downcast_ref() {
        Some(BrowseError::Fetch(inner)) => with_details(inner),
        Some(BrowseError::Zip(inner)) => with_details(inner),
        Some(BrowseError::Document(inner)) => with_details(inner),
        Some(BrowseError::NoSuchPath(path)) => {
            Some(coded("error-no-such-path").with("name", printable(path)))
        }
        Some(BrowseError::TooLarge(name)) => {
            Some(coded("error-too-large-to-read").with("name", printable(name)))
        }
        _ => (error.downcast_ref().and_then(of_fetch))
            .or_else(|| error.downcast_ref().and_then(of_zip))
            .or_else(|| error.downcast_ref().and_then(of_document))
            .or_else(|| error.downcast_ref().and_then(of_bridges)),
    }
}

fn of_fetch(error: &FetchError) -> Option<Notice> {
    Some(match error {
        FetchError::BadFolder(why) => coded("error-bad-folder").with("reason", notice_of(why)),
        FetchError::Output(why) => coded("error-output").with("reason", why.to_string()),
        _ => return None,
    })
}

fn of_zip(error: &ZipError) -> Option<Notice> {
    let named = |code, name: &String| coded(code).with("name", name.clone());
    Some(match error {
        ZipError::Encrypted(name) => named("error-zip-encrypted", name),
        ZipError::Mismatch(name) => named("error-zip-mismatch", name),
        ZipError::BadName(name) => named("error-zip-bad-name", name),
        ZipError::Duplicate(name) => named("error-zip-duplicate", name),
        ZipError::Method(name, how) => named("error-zip-method", name).with("method", how.clone()),
        ZipError::FalseCount { said, found } => coded("error-zip-false-count")
            .with("said", said.to_string())
            .with("found", found.to_string()),
        ZipError::Bomb { packed, size } => coded("error-zip-bomb")
            .with("packed", packed.to_string())
            .with("size", size.to_string()),
        _ => return None,
    })
}

fn of_document(error: &DocumentError) -> Option<Notice> {
    let (code, reason) = match error {
        DocumentError::Attachment(flaw) => ("error-inexact-attachment", notice_of(flaw)),
        DocumentError::Message(doubt) => ("error-inexact-message", notice_of(doubt)),
        _ => return None,
    };
    Some(coded(code).with("reason", reason))
}

fn of_bridges(error: &LineError) -> Option<Notice> {
    Some(match error {
        LineError::Damaged(number) => coded("error-bridge-damaged").with("number", *number),
        LineError::Version(number) => coded("error-bridge-version").with("number", *number),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_page_says_what_the_commands_say() {
        let catalogue = include_str!("../../web/assets/languages/en.ftl").to_lowercase();
        for (error, code) in PLAIN_ERRORS {
            let words = format!("{error}.").to_lowercase();
            let line = catalogue.lines().find(|it| it.starts_with(&format!("{code} = ")));
            assert!(line.is_some_and(|it| it.ends_with(&words)), "{code}: {words}");
        }
    }

    #[test]
    fn a_wrapped_error_keeps_its_code_and_a_name_is_an_argument() {
        let wrapped = SearchError::Browse(FetchError::NotFound.into());
        assert_eq!(notice_of(&wrapped).code, Some("error-not-found"));
        let missing = notice_of(&BrowseError::NoSuchPath(b"a\x1b".to_vec()));
        let args = coded("").with("name", printable("a\x1b")).args;
        assert_eq!((missing.code, missing.args), (Some("error-no-such-path"), args));
    }

    #[test]
    fn a_notice_as_context_has_its_cause_as_the_reason() {
        let context = Notice::new("error-no-article", "no article");
        let error = anyhow::Error::from(KeyError::Damaged).context(context.clone());
        let whole = Notice { text: format!("no article: {}", KeyError::Damaged), ..context };
        let expected = whole.with("reason", notice_of(&KeyError::Damaged));
        assert_eq!(own_notice(&error, notice_of), expected);
    }

    #[test]
    fn an_error_without_a_code_keeps_all_its_words() {
        let error = anyhow::Error::from(FetchError::NotFound).context("cannot post");
        assert_eq!(notice_of(&*error), Notice::uncoded(format!("{error:#}")));
    }
}
