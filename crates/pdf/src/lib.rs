//! Draws one page of a hostile PDF as a picture, from as few of the file's bytes as it can.
//!
//! All parsing and drawing happen in a worker process that has limits on memory and time, and
//! talks only to its parent. [`Worker`] is the parent's side, and [`serve`] is the worker's.

mod annotations;
mod arrived;
mod beside;
mod blending;
mod borders;
pub mod colour;
mod content;
mod excerpt;
mod fields;
mod layers;
mod needs;
mod numbers;
mod objects;
mod page_tree;
mod render;
mod sparse;
mod strings;
mod text;
mod whole;
mod worker;
mod xref;

use std::ops::Range;

pub use borders::draw_borders;
use bytes::Bytes;
pub use hayro::hayro_syntax as syntax;
use serde::{Deserialize, Serialize};

pub use self::{
    annotations::Note,
    arrived::{Texts, read_arrived},
    beside::{Aside, texts_beside_pages},
    render::{WIDTH_MAX, draw},
    strings::decode_string,
    text::{Covered, Examiner, Gallery, ShownWords, Text, Transcriber, Word},
    whole::{PageText, read_whole},
    worker::{WORKER_COMMAND, Worker, serve, work},
};

/// The most of a file that is fetched for one page.
pub const FETCH_BYTES_MAX: u64 = 128_000_000;

/// What a worker is started for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Task {
    /// To [`draw`] a page.
    Draw(Request),
    /// To [`read_arrived`] pages.
    Read {
        /// The length of the whole PDF.
        file_bytes: u64,
        /// The page to start at.
        from: u32,
    },
}

/// Which page to draw.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The length of the whole PDF.
    pub file_bytes: u64,
    /// Counts from 0.
    pub page: u32,
    /// The picture's width in pixels. A very tall page comes out narrower.
    pub width: u16,
    /// Whether to make sure of the page's number, however much that fetches.
    pub is_thorough: bool,
}

/// A drawn page.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// How many pages the PDF has.
    pub count: u32,
    /// Whether it is known to be the page that was asked for. See [`Request::is_thorough`].
    pub is_number_checked: bool,
    /// The picture.
    pub png: Bytes,
    /// The page's text, in the order of reading.
    pub words: Vec<Word>,
    /// Comments, form entries and the names of attachments.
    pub notes: Vec<Note>,
    /// Whether characters, a picture, a mark or some content had to be left out of the picture.
    pub incomplete: bool,
    /// If the page is a scan or has a large photo, the width that shows every pixel of it.
    pub scan_width: Option<u16>,
}

impl Page {
    /// The page's words, joined.
    pub fn text(&self) -> String {
        text::joined(&self.words)
    }
}

/// What a worker asks for next.
#[derive(Debug, Serialize, Deserialize)]
pub enum Demand {
    /// It cannot go on without these bytes of the file.
    Fetch(Vec<Range<u64>>),
    /// It has drawn the page.
    Done(Page),
    /// It has read some pages.
    Read(Texts),
}

/// Some bytes of the file, after their offset.
pub type Chunk = (u64, Bytes);

/// Why a page was not drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// No page can be found in it.
    #[error("this cannot be shown here: it is damaged, or is not a PDF")]
    Damaged,
    /// It is encrypted, and not with the empty password.
    #[error("this PDF needs a password. Save it, and open it offline in another program")]
    Locked,
    /// The request is past the last page.
    #[error("the PDF has no such page")]
    NoSuchPage,
    /// The page is past a limit, or the worker died of it.
    #[error(
        "this page is too large or too complex to show here. Try another page, or save the file"
    )]
    TooMuch,
    /// It was told that the bytes which it asked for are not there.
    #[error("this part of the PDF has not arrived yet")]
    NotArrived,
    /// The worker did not start, or could not confine itself.
    #[error("PDFs cannot be shown safely on this computer. Restart the client, or save the file")]
    NoWorker,
}
