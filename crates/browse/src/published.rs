//! The folders of the publication itself.

use shelf_client::Publication;
use shelf_format::folder::{self, Item, Listed};

use crate::{BrowseError, Browser, File, Folder, Node, Row, folder::Totals};

pub(crate) struct Published(pub shelf_client::Folder);

#[derive(Clone)]
pub(crate) struct Subtree {
    whole: shelf_client::Folder,
    path: Vec<u8>,
    totals: folder::Totals,
}

impl Published {
    pub async fn open(publication: &Publication) -> Result<Self, BrowseError> {
        Ok(Self(shelf_client::Folder::open(publication).await?))
    }

    pub fn file_bytes(&self) -> u64 {
        self.0.totals().bytes
    }

    /// The folder at `path`, or the first file on the way there.
    pub async fn find(&self, browser: &Browser, path: &[u8]) -> Result<Option<Node>, BrowseError> {
        let found = match path {
            b"" => Some((Vec::new(), Item::Folder(self.0.totals()))),
            _ => self.0.reach(path).await?.map(|(entry, _)| (entry.path, entry.item)),
        };
        Ok(found.map(|(path, item)| match item {
            Item::File(range) => Node::File(File::published(browser, &path, range)),
            Item::Folder(totals) => {
                let tree = Subtree { whole: self.0.clone(), path: path.clone(), totals };
                Node::Folder(Folder::published(path, tree))
            }
        }))
    }
}

impl Subtree {
    pub fn totals(&self) -> Totals {
        let folder::Totals { children, entries, bytes, .. } = self.totals;
        Totals { children, entries, bytes }
    }

    pub async fn children(&self, skip: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
        rows(
            self.whole.children(&self.path, skip, count).await?,
            self.totals.children.saturating_sub(skip),
            count,
        )
    }

    pub async fn walk(&self, skip: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
        rows(
            self.whole.below(&self.path, skip, count).await?,
            self.totals.entries.saturating_sub(skip),
            count,
        )
    }
}

/// `count` entries were asked for, where the folder's totals say that `left` follow.
fn rows(entries: Vec<Listed>, left: u64, count: usize) -> Result<Vec<Row>, BrowseError> {
    if entries.len() as u64 != left.min(count as u64) {
        return Err(folder::FolderError::FalseCount.into());
    }
    Ok(entries.into_iter().map(|entry| Row { size: entry.size(), path: entry.path }).collect())
}
