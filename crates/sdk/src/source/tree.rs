//! A surveyed folder as the stream that a publish reads, with its search index and its base.

use std::{io, sync::Arc};

use shelf_format::{FileKey, folder::Units, layout::Base};
use shelf_index::Numbers;

use super::{CHUNK_BYTES, Source, SourceError, Survey};

/// The earlier edition that a folder builds on.
#[derive(Clone)]
pub(crate) struct Edition {
    /// A hash of its key.
    pub(crate) id: blake3::Hash,
    pub(crate) base: Arc<Base>,
    pub(crate) numbers: Arc<Numbers>,
}

impl Source {
    /// Makes the folder a new edition of the one with `key`, which pays only for what differs.
    /// [`Publication::base`](shelf_client::Publication::base) gives `base`, and
    /// [`Browser::index_numbers`](shelf_browse::Browser::index_numbers) gives `numbers`.
    /// Not even an article may then hold a file key, which might open all that was removed.
    pub fn set_base(
        &mut self,
        key: &FileKey,
        base: Base,
        numbers: Numbers,
    ) -> Result<(), SourceError> {
        self.folder().ok_or(SourceError::NoEditions)?;
        self.is_text_searched.take();
        self.is_searched.take();
        self.metered.take();
        let id = blake3::hash(key.expose_text().as_bytes());
        self.edition = Some(Edition { id, base: Arc::new(base), numbers: Arc::new(numbers) });
        self.refuse_plain_keys().inspect_err(|_| self.edition = None)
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
        for block in self.built_index().into_iter().flat_map(|index| index.blocks()) {
            units.search_block(&block?).map_err(SourceError::Cancelled)?;
        }
        units.finish(manifest).map_err(SourceError::Cancelled)
    }
}
