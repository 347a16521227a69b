//! A zip whose directory has been read.

use std::sync::Arc;

use bytes::Bytes;
use shelf_client::Likely;
use shelf_net::host::Host;
use shelf_zip::{Directory, Found, Member, ZipError};

use crate::{BrowseError, Content};

/// The first read takes this share of a zip, within these bounds. If that holds the whole
/// directory, it saves a round trip.
const FIRST_READ_SHARE: u64 = 512;
const FIRST_READ_BYTES: (u64, u64) = (4 << 10, 64 << 10);

pub struct Zip {
    pub content: Content,
    pub directory: Directory,
    /// The published bytes that it comes from: fewer than its own, if it was packed itself.
    pub(crate) published_bytes: u64,
}

impl Zip {
    pub(crate) async fn open(
        host: &Host,
        content: Content,
        published_bytes: u64,
    ) -> Result<Arc<Self>, BrowseError> {
        content.read_ahead(Likely::Anywhere);
        let (size, mut tail) = (content.size(), Bytes::new());
        let (least, most) = FIRST_READ_BYTES;
        let mut start = size.saturating_sub((size / FIRST_READ_SHARE).clamp(least, most));
        loop {
            let missing = start..size.saturating_sub(tail.len() as u64);
            tail = [content.part(missing).read(drop).await?, tail].concat().into();
            let bytes = tail.clone();
            match host.blocking(move || Directory::from_tail(&bytes, size)).await? {
                Found::Needs(offset) => start = offset,
                Found::Directory(found) => {
                    let [before, after] = found.outside().map(|it| content.part(it).read(drop));
                    let directory = found.check([&before.await?, &after.await?])?;
                    return Ok(Arc::new(Self { content, directory, published_bytes }));
                }
            }
        }
    }

    /// Fails if the directory shows that one of `members` will not be unpacked, or that they are a
    /// bomb. Zips inside each other get no more room to grow than one.
    pub fn ensure_unpacks(&self, members: &[Member]) -> Result<(), ZipError> {
        let files = || members.iter().filter(|member| !member.is_folder());
        files().try_for_each(Member::ensure_opens)?;
        shelf_zip::ensure_no_bomb(files())?;
        shelf_zip::ensure_fair_growth(
            self.published_bytes,
            files().map(Member::size).fold(0, u64::saturating_add),
        )
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.directory.memory_bytes().saturating_add(self.content.memory_bytes())
    }
}
