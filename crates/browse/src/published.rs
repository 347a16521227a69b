//! The folders of the publication itself.

use std::sync::Arc;

use shelf_client::Publication;
use shelf_format::folder::{Manifest, PREFIX_BYTES};
use shelf_net::host::Host;

use crate::{BrowseError, Browser, File, Folder, Node, Row, folder::Totals};

pub(crate) struct Published(Arc<Manifest>);

#[derive(Clone)]
pub(crate) struct Subtree(Arc<Manifest>, Option<usize>);

impl Published {
    pub async fn open(host: &Host, publication: &Publication) -> Result<Self, BrowseError> {
        let length = Manifest::encoded_len(&publication.read_bytes(0..PREFIX_BYTES as u64).await?)?;
        let (encoded, size) =
            (publication.read_bytes(0..length as u64).await?, publication.about().size);
        Ok(Self(Arc::new(host.blocking(move || Manifest::decode(&encoded, size)).await?)))
    }

    pub fn file_bytes(&self) -> u64 {
        Subtree(self.0.clone(), None).totals().bytes
    }

    /// The folder at `path`, or the first file on the way there.
    pub async fn find(&self, browser: &Browser, path: &[u8]) -> Result<Option<Node>, BrowseError> {
        let folder =
            |top| Node::Folder(Folder::published(path.into(), Subtree(self.0.clone(), top)));
        let mut top = None;
        for end in (1..=path.len()).filter(|end| path.get(*end).is_none_or(|it| *it == b'/')) {
            let Some(index) = self.0.find(&path[..end], |a, b| a == b) else { return Ok(None) };
            let entry = &self.0.entries()[index];
            if entry.size().is_some() {
                return Ok(Some(Node::File(File::published(
                    browser,
                    &path[..end],
                    self.0.range(entry),
                ))));
            }
            top = Some(index);
        }
        Ok(Some(folder(top)))
    }
}

impl Subtree {
    pub fn totals(&self) -> Totals {
        let entries = &self.0.entries()[self.0.below(self.1)];
        Totals {
            children: entries.iter().filter(|it| it.parent() == self.1).count() as u64,
            entries: entries.len() as u64,
            bytes: entries.iter().filter_map(|it| it.size()).sum(),
        }
    }

    pub async fn children(&self, skip: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
        let entries =
            self.0.entries()[self.0.below(self.1)].iter().filter(|it| it.parent() == self.1);
        Ok(entries
            .skip(skip as usize)
            .take(count)
            .map(|it| Row { path: self.0.path(it), size: it.size() })
            .collect())
    }

    pub async fn walk(&self, skip: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
        let entries = self.0.entries()[self.0.below(self.1)].iter();
        Ok(entries
            .skip(skip as usize)
            .take(count)
            .map(|it| Row { path: self.0.path(it), size: it.size() })
            .collect())
    }
}
