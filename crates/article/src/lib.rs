//! Turns a stranger's Markdown or HTML into an article.
//!
//! No markup is passed on. An [`Article`] is built anew from the parsed document, of elements and
//! attributes that can hold no script, form or address. Its styles are passed on unread, for a
//! browser to obey in a frame that may load nothing.

mod allowed;
mod definitions;
mod direction;
mod front_matter;
mod markdown;
mod rebuild;
mod sheets;
mod tables;
mod target;
mod tree;
mod worker;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::{
    sheets::{Sheet, SheetSource},
    target::Target,
    worker::{WORKER_COMMAND, parse_confined, serve, work},
};

/// The longest Markdown or HTML, with any pictures that are embedded in it.
pub const SOURCE_BYTES_MAX: u64 = 4_000_000;
/// How many elements may lie inside each other.
pub const DEPTH_MAX: usize = 100;
/// Elements and runs of text.
pub const NODES_MAX: usize = 200_000;
/// Links, pictures, keys and addresses.
pub const TARGETS_MAX: usize = 5000;
/// The places in tables that all cells cover.
pub const CELLS_MAX: usize = 1_000_000;
/// The rows of each table times its widest row, summed.
pub const GRID_MAX: u64 = 4_000_000;

/// What an article is written in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// CommonMark with tables, footnotes, task lists and struck text.
    Markdown,
    /// A whole document or a part of one.
    Html,
}

/// What a reader is shown.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Article {
    /// The content in order. If it has a title and no styles, that is an `h1` at the start.
    pub parts: Vec<Part>,
    /// What the links, pictures and linked style sheets name.
    pub targets: Vec<Target>,
    /// Of the `html` element.
    pub html: Attributes,
    /// Of the `body` element.
    pub body: Attributes,
    /// Its style sheets, in order.
    pub sheets: Vec<Sheet>,
    /// Whether its author colours, places or hides anything.
    pub is_styled: bool,
    /// Whether a browser would lay it out in quirks mode.
    pub has_quirks: bool,
    /// Whether a script, a control, embedded content or some front matter was dropped.
    pub left_out: bool,
    /// Whether some bytes were no characters.
    pub garbled: bool,
}

/// The list is flat, so that decoding a worker's reply needs no recursion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// Starts an element.
    Start(Tag, Attributes),
    /// Starts a link to the target with this index.
    Link(usize, Attributes),
    /// Ends the innermost element or link.
    End,
    /// Plain characters.
    Text(String),
    /// A picture, by the index of its target.
    Picture(usize, Attributes),
    /// The place of something that is not shown.
    Omission(Omission),
}

/// What an article's source has at a place where the reader is shown nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Omission {
    /// A formula that some browsers would lay out wrongly.
    Formula,
    /// A field, a button or a dialog.
    Control,
    /// A drawing, a frame or an object.
    Embedded,
}

/// The name of an element.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tag {
    /// One of HTML's that only holds text or other elements.
    Html(String),
    /// One of MathML Core's.
    Math(String),
    /// One that may be made only if the browser knows nothing of it.
    Unknown(String),
}

/// By name. None can run or load anything, except that `style` relies on the frame's policy.
pub type Attributes = BTreeMap<String, String>;

/// Why a file is not shown as an article.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// Past [`SOURCE_BYTES_MAX`].
    #[error("this is too long to show as an article: the limit is {} MB", SOURCE_BYTES_MAX / 1_000_000)]
    TooLong,
    /// Past [`DEPTH_MAX`].
    #[error("this cannot be shown as an article: it is nested more than {DEPTH_MAX} deep")]
    TooDeep,
    /// Past [`NODES_MAX`].
    #[error("this cannot be shown as an article: it has over {},000 parts", NODES_MAX / 1000)]
    TooManyNodes,
    /// Past [`TARGETS_MAX`].
    #[error("this cannot be shown as an article: it has over {},000 links and pictures", TARGETS_MAX / 1000)]
    TooManyTargets,
    /// Past [`CELLS_MAX`] or [`GRID_MAX`].
    #[error("this cannot be shown as an article: its tables span over a million cells")]
    TooManyCells,
    /// The worker ran out of time or memory.
    #[error("this is too complex to show as an article")]
    TooComplex,
    /// The worker did not start, or could not confine itself.
    #[error("articles cannot be shown safely on this computer. Restart the client")]
    NoWorker,
}

/// Parses in this process. A stranger's file goes to [`parse_confined`].
pub fn parse(format: Format, source: &[u8]) -> Result<Article, Error> {
    if source.len() as u64 > SOURCE_BYTES_MAX {
        return Err(Error::TooLong);
    }
    let (text, garbled) = shelf_document::decode(source);
    let (html, has_more) = match format {
        Format::Markdown => markdown::to_html(&text),
        Format::Html => (text.into(), false),
    };
    let (nodes, has_quirks) = tree::parse(&html)?;
    tables::check(&nodes)?;
    let article = rebuild::article(&nodes, format)?;
    Ok(Article { garbled, has_quirks, left_out: article.left_out || has_more, ..article })
}
