//! What a reader is shown of a text, a mail, a Word file or a table.

use shelf_document::{Document, Error, Kind, START_BYTES, Shown};

use crate::{BrowseError, File, parsing::Job};

/// Of a longer text or CSV file, only so much is fetched before the reader asks for the rest.
pub const FIRST_BYTES: u64 = 250_000;

pub enum Showing {
    Whole(Shown),
    /// The first [`FIRST_BYTES`].
    Start(Shown),
    /// A PDF, which is drawn page by page.
    Pages,
}

impl File {
    /// By its name, or else by its first bytes.
    pub async fn kind(&self) -> Result<Option<Kind>, BrowseError> {
        if let Some(kind) = Kind::of(self.name()) {
            return Ok(Some(kind));
        }
        let start = self.content_to_parse().await?.part(0..START_BYTES as u64).read(drop).await?;
        Ok(self.parse(start, Job::Kind).await?.kind())
    }

    /// Markup is shown as its source. `progress` is told the share that has come.
    pub async fn show(&self, whole: bool, progress: impl Fn(f64)) -> Result<Showing, BrowseError> {
        let kind = self.kind().await?.ok_or(Error::UnknownKind)?;
        let is_lines = matches!(kind, Kind::Text | Kind::Html | Kind::Csv);
        let show = if kind == Kind::Html { Job::ShowSource } else { Job::Show };
        if kind == Kind::Pdf {
            return Ok(Showing::Pages);
        }
        if whole || !is_lines || self.size() <= FIRST_BYTES {
            let parsed = self.parse(self.read_to_parse(progress).await?, show).await?;
            return Ok(Showing::Whole(parsed.shown()?));
        }
        let start = self.content_to_parse().await?.part(0..FIRST_BYTES).read(progress).await?;
        let mut shown = self.parse(start.slice(..clean_end(&start)), show).await?.shown()?;
        if let Document::Tables(tables) = &mut shown.document {
            // The cut may have shortened a number in the last row.
            tables.iter_mut().for_each(|table| drop(table.rows.pop()));
        }
        Ok(Showing::Start(shown))
    }
}

/// Where to cut the start of a text, so that no character of UTF-8 is split.
fn clean_end(start: &[u8]) -> usize {
    match str::from_utf8(start) {
        Err(error) if error.error_len().is_none() => error.valid_up_to(),
        _ => start.len(),
    }
}
