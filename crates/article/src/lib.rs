//! Turns a stranger's Markdown or HTML into an article.
//!
//! No markup is passed on. An [`Article`] is built anew from the parsed document, and its types
//! have no way to hold a script, a style, a form or an address that a browser would load.

mod definitions;
mod direction;
mod formula;
mod front_matter;
mod markdown;
mod rebuild;
mod styles;
mod tables;
mod target;
mod tree;
mod worker;

use serde::{Deserialize, Serialize};

pub use self::{
    direction::Direction,
    target::Target,
    worker::{WORKER_COMMAND, parse_confined, serve},
};

/// The longest Markdown or HTML, with any pictures that are embedded in it.
pub const SOURCE_BYTES_MAX: u64 = 4_000_000;
/// How many elements may lie inside each other.
pub const DEPTH_MAX: usize = 100;
/// Elements and runs of text.
pub const NODES_MAX: usize = 200_000;
/// Links, pictures, keys and addresses.
pub const TARGETS_MAX: usize = 5000;
/// Rows times columns, over all tables.
pub const CELLS_MAX: usize = 1_000_000;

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
    /// The content in order. If it has a title, that is an `h1` at the start.
    pub parts: Vec<Part>,
    /// What the links and pictures name.
    pub targets: Vec<Target>,
    /// The direction and language of the whole.
    pub attributes: Attributes,
    /// Whether a script, a control, embedded content or some front matter was dropped.
    pub left_out: bool,
    /// Whether it has styles, of which only a little is obeyed.
    pub unstyled: bool,
    /// Whether some bytes were not Unicode.
    pub garbled: bool,
}

/// The list is flat, so that decoding a worker's reply needs no recursion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// Starts an element.
    Start(Tag, Attributes),
    /// Starts a link to the target with this index.
    Link(usize),
    /// Ends the innermost element or link.
    End,
    /// Plain characters.
    Text(String),
    /// The index of a picture's target, and its description.
    Picture(usize, String),
    /// A place that a link can lead to.
    Anchor(String),
    /// The place of something that is not shown.
    Omission(Omission),
}

/// What an article's source has at a place where the reader is shown nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Omission {
    /// Text that its author hid.
    Hidden,
    /// A formula that does not fit on a line.
    Formula,
    /// A field, a button or a dialog.
    Control,
    /// A drawing, a frame or an object.
    Embedded,
}

/// The only elements that an article can have. Each means what it does in HTML.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[rustfmt::skip]
pub enum Tag {
    H1, H2, H3, H4, H5, H6, P, Div, Blockquote, Pre, Hr, Br, Figure, Figcaption,
    Ul, Ol, Li, Dl, Dt, Dd, Table, Caption, Thead, Tbody, Tfoot, Tr, Th, Td,
    Span, Em, Strong, I, B, U, S, Del, Ins, Mark, Small, Sub, Sup, Code, Q, Cite, Bdi, Ruby, Rt, Rp,
}

/// The only attributes that an element can have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// As the author gave it, or as most of the letters run.
    pub dir: Option<Direction>,
    /// Chooses fonts and hyphens.
    pub lang: Option<String>,
    /// Of a table's cell.
    pub align: Option<Align>,
    /// The columns and rows that a cell covers.
    pub span: Option<(u16, u16)>,
    /// A list's first number.
    pub start: Option<i32>,
    /// The number of a list's item.
    pub value: Option<i32>,
    /// How a list or an item is numbered: `1`, `a`, `A`, `i` or `I`.
    pub numerals: Option<char>,
    /// Whether a list counts down.
    pub reversed: bool,
}

/// Where a cell's text lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Align {
    Left,
    Center,
    Right,
}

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
    /// Past [`CELLS_MAX`].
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
    let (text, _, garbled) = encoding_rs::UTF_8.decode(source);
    let (html, has_more) = match format {
        Format::Markdown => markdown::to_html(&text),
        Format::Html => (text.into(), false),
    };
    let article = rebuild::article(&tree::parse(&html)?)?;
    tables::check(&article.parts)?;
    Ok(Article { garbled, left_out: article.left_out || has_more, ..article })
}
