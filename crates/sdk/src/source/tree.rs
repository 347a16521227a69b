//! A surveyed folder as the stream that a publish reads, with its search index and its base.

use std::{io, sync::Arc};

use shelf_format::{FileKey, folder::Units, layout::Base};

use super::{CHUNK_BYTES, Source, SourceError, Survey};

/// A folder's search index. The same files must give the same blocks, or no publish could resume.
pub trait IndexBlocks: Send + Sync {
    fn size(&self) -> u64;

    /// Passes on each block. It is called once for each pass over the source.
    fn read(&self, block: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()>;
}

/// The earlier edition that a folder builds on.
#[derive(Clone)]
pub(crate) struct Edition {
    /// A hash of its key.
    pub(crate) id: blake3::Hash,
    pub(crate) base: Arc<Base>,
}

impl Source {
    /// Stores this index inside the folder.
    pub fn set_index(&mut self, index: Arc<dyn IndexBlocks>) {
        self.metered.take();
        self.index = Some(index);
    }

    /// Makes the folder a new edition of the one with `key`, which pays only for what differs.
    /// [`Publication::base`](shelf_client::Publication::base) gives `base`.
    pub fn set_base(&mut self, key: &FileKey, base: Base) -> Result<(), SourceError> {
        self.folder().ok_or(SourceError::NoEditions)?;
        self.metered.take();
        let id = blake3::hash(key.expose_text().as_bytes());
        self.edition = Some(Edition { id, base: Arc::new(base) });
        Ok(())
    }

    pub(crate) fn base(&self) -> Option<Arc<Base>> {
        self.edition.as_ref().map(|edition| edition.base.clone())
    }

    pub(super) fn read_folder(
        &self,
        survey: &Survey,
        send: &mut impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), SourceError> {
        let manifest = &survey.manifest;
        if self.earlier_ticket.get().is_some() {
            let list = manifest.encode();
            list.chunks(CHUNK_BYTES).try_for_each(&mut *send).map_err(SourceError::Cancelled)?;
            return survey
                .files_depth_first()
                .try_for_each(|(index, file)| file.read(&survey.path(&self.path, index), send));
        }
        let mut units = Units::new(send).map_err(SourceError::Cancelled)?;
        for (index, file) in &survey.files {
            let path = manifest.path(&manifest.entries()[*index]);
            units.begin_file(&path, file.size).map_err(SourceError::Cancelled)?;
            file.read(&survey.path(&self.path, *index), &mut |part| units.content(part))?;
            self.steps.advance();
        }
        if let Some(index) = &self.index {
            let mut is_cancelled = false;
            let read =
                index.read(&mut |it| units.search_block(it).inspect_err(|_| is_cancelled = true));
            read.map_err(|cause| match is_cancelled {
                true => SourceError::Cancelled(cause),
                false => SourceError::Unreadable { path: "the search index".into(), cause },
            })?;
        }
        units.finish(manifest).map_err(SourceError::Cancelled)
    }
}
