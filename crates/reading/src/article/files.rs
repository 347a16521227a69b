//! The files that an article may use: those of its own publication, or of the draft in review.

use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use shelf_article::Format;
use shelf_browse::{Row, Surroundings, front_among};
use shelf_client::status::Notice;
use shelf_format::folder::{self, Manifest};

use crate::{
    Refusal, Room,
    entries::{Entries, Entry},
    names::{self, Viewer},
    shelf::Item,
};

const UNASKED_BYTES_MAX: u64 = 5_000_000;
const UNASKED_FILES_MAX: usize = 50;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Place {
    Item(String),
    Review(String),
}

/// A file or folder that is about to be published.
pub trait Draft: Send + Sync {
    fn name(&self) -> &str;
    fn size(&self) -> Option<u64>;
    /// `None` for a single file.
    fn manifest(&self) -> Option<&Manifest>;
    /// The single file, or one of the manifest's. It may block.
    fn read_file(&self, entry: Option<usize>) -> anyhow::Result<Vec<u8>>;
}

/// A draft whose articles the page may ask for.
pub struct Preview {
    id: String,
    draft: Box<dyn Draft>,
    entries: Entries,
}

impl Room {
    /// Shows `draft` under `id`, in the place of the last one, while the result is kept.
    pub fn preview(&self, id: String, draft: Box<dyn Draft>) -> Arc<Preview> {
        let preview = Arc::new(Preview { id, draft, entries: Entries::default() });
        *self.preview.lock() = Arc::downgrade(&preview);
        preview
    }
}

impl Preview {
    pub const OUTDATED: &str = "error-summary-outdated";
}

pub enum Files {
    Published(Arc<Item>),
    Draft(Arc<Preview>),
}

impl Files {
    pub fn at(room: &Room, place: &Place) -> Result<Self, Refusal> {
        match place {
            Place::Item(id) => room.shelf.find(id).map(Self::Published),
            Place::Review(id) => {
                let preview = room.preview.lock().upgrade().filter(|it| it.id == *id);
                preview.map(Self::Draft).ok_or(Refusal::new(Preview::OUTDATED))
            }
        }
    }

    pub fn entries(&self) -> &Entries {
        match self {
            Self::Published(item) => &item.entries,
            Self::Draft(preview) => &preview.entries,
        }
    }

    /// Whether reading asks nothing of the network.
    pub fn is_here(&self) -> bool {
        match self {
            Self::Published(item) => item.publication().has_arrived(),
            Self::Draft(..) => true,
        }
    }

    /// The single file, or the folder's index.
    pub async fn front(&self) -> anyhow::Result<Option<Entry>> {
        let path = match self {
            Self::Published(item) => item.browser.front().await?.map(|file| file.path().into()),
            Self::Draft(preview) if preview.draft.manifest().is_none() => Some(Vec::new()),
            Self::Draft(preview) => {
                let top = Vec::from_iter(
                    rows_of(&*preview.draft).filter(|row| !row.path.contains(&b'/')),
                );
                front_among(&top).map(|row| row.path.clone())
            }
        };
        let Some(path) = path else { return Ok(None) };
        self.file(&path).await.map(Some)
    }

    pub async fn file(&self, path: &[u8]) -> anyhow::Result<Entry> {
        let (name, size) = match self {
            Self::Published(item) => {
                (item.publication().about().name.as_str(), item.browser.file(path).await?.size())
            }
            Self::Draft(preview) => (preview.draft.name(), in_draft(&*preview.draft, path)?.1),
        };
        let name =
            if path.is_empty() { names::save_name(name.as_bytes()).into() } else { path.to_vec() };
        Ok(self.entries().describe(path, &name, Some(size)))
    }

    pub async fn surroundings(&self, path: &[u8]) -> anyhow::Result<Surroundings> {
        match self {
            Self::Published(item) => Ok(item.browser.file(path).await?.surroundings().await?),
            Self::Draft(preview) => {
                Ok(Surroundings::new(Vec::new(), Some(rows_of(&*preview.draft).collect())))
            }
        }
    }

    /// The entries of all the style sheets in `list`, if the article is HTML, and then of all the
    /// pictures. `None` if they are too much to fetch unasked.
    pub fn few_files(&self, list: &[Row], format: Format) -> Option<Vec<usize>> {
        let (mut files, mut bytes) = (Vec::new(), 0u64);
        for row in list {
            let name = String::from_utf8_lossy(&row.path).to_ascii_lowercase();
            let is_picture = names::presentation(&name).0 == Some(Viewer::Image);
            let is_used = is_picture || format == Format::Html && name.ends_with(".css");
            let Some(size) = row.size.filter(|_| is_used) else { continue };
            files.push((is_picture, &row.path));
            bytes = bytes.saturating_add(size);
            if files.len() > UNASKED_FILES_MAX || bytes > UNASKED_BYTES_MAX {
                return None;
            }
        }
        files.sort_by_key(|(is_picture, _)| *is_picture);
        files.into_iter().map(|(_, path)| self.entries().number(path)).collect()
    }

    /// The caller bounds the size.
    pub async fn read(&self, room: &Room, path: &[u8]) -> anyhow::Result<Bytes> {
        match self {
            Self::Published(item) => {
                let file = item.browser.file(path).await?;
                Ok(file.readable(item.read(&file).await?).await?)
            }
            Self::Draft(preview) => {
                let (preview, (entry, _)) = (preview.clone(), in_draft(&*preview.draft, path)?);
                Ok(room.host().blocking(move || preview.draft.read_file(entry)).await?.into())
            }
        }
    }
}

fn rows_of(draft: &dyn Draft) -> impl Iterator<Item = Row> {
    draft.manifest().into_iter().flat_map(|manifest| {
        let row = |entry: &folder::Entry| Row { path: manifest.path(entry), size: entry.size() };
        manifest.entries().iter().map(row)
    })
}

/// The number and the size of the file at `path`.
fn in_draft(draft: &dyn Draft, path: &[u8]) -> anyhow::Result<(Option<usize>, u64)> {
    let found = match draft.manifest() {
        None => draft.size().map(|size| (None, size)),
        Some(_) => {
            let found = rows_of(draft).enumerate().find(|(_, row)| row.path == path);
            found.and_then(|(number, row)| Some((Some(number), row.size?)))
        }
    };
    found.ok_or_else(|| {
        anyhow::anyhow!(Notice::new("error-no-such-file", "the folder has no such file"))
    })
}
