//! Reads what leaks contain: text, HTML, mail, Word files, spreadsheets, PDFs and zips of them.
//!
//! One parser for each kind gives both the [`Document`] that a reader is shown and the text that
//! is searched. A [`Parser`] runs them in a confined process.

mod charset;
pub mod colours;
mod coverage;
mod escapes;
mod extract;
mod flow;
mod kind;
mod level;
mod links;
mod mail;
mod margins;
mod markup;
mod office;
mod pages;
mod rereading;
mod sheets;
mod show;
mod tables;
mod worker;
mod wrapping;

pub use charset::decode;
use coverage::Coverage;
pub use extract::Extracted;
pub use kind::{Kind, START_BYTES};
pub use mail::{
    Doubt, Flaw, MailboxSplitter, MessageBounds, MessageStart, message_number, parse_headers,
    readable,
};
pub use office::centimetres;
pub use pages::passages_by_page;
use serde::{Deserialize, Serialize};
pub use worker::{Detached, Parser, serve_if_worker, time_to_read};

/// The largest file that is parsed in memory. Text, HTML, mailboxes and zips are searched at any size.
pub const FILE_BYTES_MAX: u64 = 256_000_000;
/// The most text that is shown of one file.
pub const SHOWN_BYTES_MAX: usize = 4_000_000;
/// The most cells that are shown of one file's tables.
pub const SHOWN_CELLS_MAX: usize = 500_000;
/// The most attachments, or messages of a mailbox, that are listed.
pub const SHOWN_ATTACHMENTS_MAX: usize = 20_000;

/// What a reader is shown of a file. All its strings are a stranger's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    pub document: Document,
    /// Whether something is missing: it is past a limit, is damaged, or is in an unknown charset.
    pub is_cut: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Document {
    Text(String),
    /// A mailbox has only attachments, which are its messages.
    Mail {
        headers: Vec<(String, String)>,
        body: String,
        attachments: Vec<Attachment>,
    },
    Tables(Vec<Table>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// It has no slash, and no other attachment of the mail has it.
    pub name: String,
    pub size: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Table {
    /// A sheet's name. A CSV file has none.
    pub name: String,
    pub is_hidden: bool,
    /// From A1 on. They may differ in length.
    pub rows: Vec<Vec<String>>,
    /// The row, column and other spellings of each cell that a search also finds by those.
    pub spellings: Vec<(usize, usize, Vec<String>)>,
    /// The label and text of each comment, text box, header and footer.
    pub notes: Vec<(String, String)>,
}

/// Why a file is not shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("this kind of file cannot be shown here. Save it, and open it offline")]
    UnknownKind,
    #[error("this cannot be shown: it is damaged, needs a password, or is not what its name says")]
    Damaged,
    #[error("this cannot be shown: it is too large or too complex. Save it, and open it offline")]
    TooMuch,
    #[error("the mail has no such attachment")]
    NoSuchAttachment,
    #[error("this attachment cannot be taken out exactly: {0}. Save the whole mail instead")]
    Attachment(Flaw),
    #[error("this cannot be taken out exactly: {0}. Save the whole mailbox instead")]
    Message(Doubt),
    #[error("documents cannot be shown safely on this computer. Restart the client")]
    NoWorker,
}

impl From<std::io::Error> for Error {
    fn from(_: std::io::Error) -> Self {
        Self::Damaged
    }
}

type Result<T = (), E = Error> = std::result::Result<T, E>;

/// All of a file that must be parsed in memory.
fn read_whole(file: impl std::io::Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    std::io::Read::read_to_end(&mut file.take(FILE_BYTES_MAX + 1), &mut bytes)?;
    if bytes.len() as u64 > FILE_BYTES_MAX { Err(Error::TooMuch) } else { Ok(bytes) }
}
