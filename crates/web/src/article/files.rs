//! The files that an article may use: those of its own publication, or of the draft in review.

use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_article::Format;
use shelf_client::Kind;
use shelf_format::{folder::Manifest, printable::printable};
use shelf_sdk::source::Source;

use super::paths::FRONT_NAMES;
use crate::{
    Site,
    api::Refusal,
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

pub enum Files {
    Published(Arc<Item>),
    Draft(Arc<Source>),
}

pub struct File {
    entry: Option<usize>,
    /// From the top of the folder. Empty for a single file.
    pub path: Vec<u8>,
    pub name: String,
    pub size: u64,
}

impl Files {
    pub fn at(site: &Site, place: &Place) -> Result<Self, Refusal> {
        match place {
            Place::Item(id) => site.shelf.find(id).map(Self::Published),
            Place::Review(id) => site.reviewed_source(id).map(Self::Draft),
        }
    }

    /// Whether reading asks nothing of the network.
    pub fn is_here(&self) -> bool {
        match self {
            Self::Published(item) => item.publication.has_arrived(),
            Self::Draft(_) => true,
        }
    }

    /// The single file if it is an article, or the folder's index.
    pub fn front(&self) -> Option<File> {
        let front = self.single().or_else(|| self.index());
        front.filter(|file| names::article_format(&file.name).is_some())
    }

    pub fn file(&self, entry: Option<usize>) -> Result<File, Refusal> {
        let file = entry.map_or_else(|| self.single(), |index| self.entry(index));
        file.ok_or_else(|| Refusal::new("the folder has no such file"))
    }

    /// The entries of all the folder's style sheets, if the article is HTML, and then of all its
    /// pictures. `None` if they are too much to fetch unasked.
    pub fn few_files(&self, format: Format) -> Option<Vec<usize>> {
        let (manifest, mut files, mut bytes) = (self.manifest()?, Vec::new(), 0);
        for (index, entry) in manifest.entries().iter().enumerate() {
            let name = String::from_utf8_lossy(manifest.name(entry)).to_ascii_lowercase();
            let is_picture = names::presentation(&name).0 == Some(Viewer::Image);
            let is_used = is_picture || format == Format::Html && name.ends_with(".css");
            let Some(size) = entry.size().filter(|_| is_used) else { continue };
            files.push((is_picture, index));
            bytes += size;
            if files.len() > UNASKED_FILES_MAX || bytes > UNASKED_BYTES_MAX {
                return None;
            }
        }
        files.sort_unstable();
        Some(files.into_iter().map(|(_, index)| index).collect())
    }

    /// The caller bounds the size.
    pub async fn read(&self, site: &Site, file: &File) -> Result<Bytes, Refusal> {
        match self {
            Self::Published(item) => {
                let content = item.read(item.part(file.entry)?.range).await;
                content.map_err(|error| site.refusal(error))
            }
            Self::Draft(source) => {
                let (source, entry) = (source.clone(), file.entry);
                let content = site.service.host().blocking(move || source.read_file(entry)).await;
                content.map(Bytes::from).map_err(|error| site.refusal(error))
            }
        }
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        match self {
            Self::Published(item) => item.listing.get().map(|listing| &listing.manifest),
            Self::Draft(source) => source.folder().map(|survey| &survey.manifest),
        }
    }

    fn single(&self) -> Option<File> {
        let (name, size) = match self {
            Self::Published(item) => {
                let about = item.publication.about();
                (about.kind != Kind::Folder).then(|| (about.name.clone(), about.size))?
            }
            Self::Draft(source) if source.folder().is_some() => return None,
            Self::Draft(source) => (source.name.clone(), source.size()?),
        };
        Some(File { entry: None, path: Vec::new(), name: names::save_name(name.as_bytes()), size })
    }

    pub fn entry(&self, index: usize) -> Option<File> {
        let manifest = self.manifest()?;
        let entry = manifest.entries().get(index)?;
        let path = manifest.path(entry);
        Some(File { entry: Some(index), name: printable(&path), path, size: entry.size()? })
    }

    fn index(&self) -> Option<File> {
        let manifest = self.manifest()?;
        let find = |name: &str| manifest.find(name.as_bytes(), <[u8]>::eq_ignore_ascii_case);
        FRONT_NAMES.into_iter().find_map(|name| self.entry(find(name)?))
    }
}

impl File {
    /// As a row of a folder's list has it.
    pub fn describe(&self) -> Value {
        let viewer = names::presentation(&self.name).0;
        json!({ "entry": self.entry, "name": self.name, "size": self.size, "viewer": viewer })
    }
}
