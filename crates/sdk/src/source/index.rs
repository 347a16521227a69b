//! Builds a folder's search index. Its words reach the disk only in a [`SealedFile`].

use std::{
    io,
    ops::{ControlFlow, Range},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use shelf_document::{Extracted, Parser};
use shelf_index::{Builder, Counts, Scratch};

use super::{
    Source, SourceError, file::Snapshot, open_surveyed, screening::Screening, sealed::SealedFile,
    unreadable,
};
use crate::home::Home;

const MEMORY_BYTES: usize = 64 << 20;

pub(super) struct BuiltIndex {
    file: SealedFile,
    blocks: Vec<Range<u64>>,
    pub size: u64,
    counts: Counts,
    /// The mark of the version that began its publish, if the index is otherwise the same.
    pub earlier_mark: Mutex<Option<u8>>,
}

impl BuiltIndex {
    pub fn blocks(&self) -> impl Iterator<Item = Result<Vec<u8>, SourceError>> {
        let unreadable = unreadable(Path::new("the search index"));
        let earlier_mark = *self.earlier_mark.lock();
        self.blocks.iter().map(move |place| {
            let mut block = self.file.get(place.clone()).map_err(&unreadable)?;
            if let Some(mark) = earlier_mark.filter(|_| Some(place) == self.blocks.last()) {
                shelf_index::mark_as_earlier(&mut block, mark);
            }
            Ok(block)
        })
    }
}

impl Source {
    /// Has a folder go without a search index. Call it before anything builds one.
    pub fn leave_unindexed(&self) {
        self.index.get_or_init(|| None);
    }

    /// How many files its index covers, and its size in bytes, once it is built.
    pub fn indexed(&self) -> Option<(Counts, u64)> {
        self.built_index().map(|index| (index.counts, index.size))
    }

    pub(super) fn built_index(&self) -> Option<&BuiltIndex> {
        // A publish that an earlier version began goes on in its format.
        self.index.get()?.as_deref().filter(|_| self.earlier_ticket.get().is_none())
    }

    /// Indexes a folder's text. A quote or a publish does this by itself, unless it has been done.
    /// Mail, PDFs and Office files need [`serve_if_worker`](crate::serve_if_worker).
    pub fn build_index(&self, home: &Home) -> Result<(), SourceError> {
        if self.is_text_searched.get().is_some() {
            return Ok(());
        }
        match self.index.get() {
            None if self.folder().is_some() => self.index_files(home)?,
            _ => self.screen_files()?,
        }
        // Each thread's heap would keep its share of the sorter through the whole upload.
        shelf_runtime::trim_memory();
        self.is_text_searched.get_or_init(|| ());
        Ok(())
    }

    fn index_files(&self, home: &Home) -> Result<(), SourceError> {
        // A dry run may have no home yet.
        let folder = Some(home.path()).filter(|it| it.is_dir());
        let folder = folder.map_or_else(std::env::temp_dir, PathBuf::from);
        let failed = |cause| SourceError::CannotIndex { folder: folder.clone(), cause };
        let scratch = SealedFile::create(&folder).map_err(failed)?;
        let builder = Builder::new(&scratch, MEMORY_BYTES);
        self.try_each_file("Indexing", |parser, path, file| {
            self.index_file(&builder, parser, path, file)?.map_err(failed)
        })?;

        self.steps.begin("Sorting the index", None);
        let file = SealedFile::create(&folder).map_err(failed)?;
        let (mut blocks, mut size) = (Vec::new(), 0);
        let numbers = self.edition.as_ref().map(|it| it.numbers.clone()).unwrap_or_default();
        let counts = builder.finish(&numbers, &mut |block| {
            size += block.len() as u64;
            self.steps.advance();
            file.put(block).map(|place| blocks.push(place))
        });
        let counts = counts.map_err(failed)?;
        let index = BuiltIndex { counts, file, blocks, size, earlier_mark: Mutex::default() };
        self.index.get_or_init(|| Some(Arc::new(index)));
        Ok(())
    }

    /// The inner error is the builder's.
    fn index_file(
        &self,
        builder: &Builder,
        parser: &mut Parser,
        path: &Path,
        surveyed: &Snapshot,
    ) -> Result<io::Result<()>, SourceError> {
        let names = path.strip_prefix(&self.path).unwrap_or(path).iter();
        let outer = Vec::from_iter(names.map(|name| name.as_encoded_bytes())).join(&b'/');
        let file = open_surveyed(path).map_err(unreadable(path))?;
        let (mut text, mut kept) = (builder.file(outer.clone()), Ok(()));
        let mut screening = Screening::of(self, path);
        let extracted = parser.extract(&String::from_utf8_lossy(&outer), &file, &mut |told| {
            screening.take(&told);
            match told {
                Extracted::Text(piece) => kept = text.push(&piece),
                Extracted::Missing | Extracted::NoWorker => text.lacks_text(),
                Extracted::Inner(inner) => {
                    let next = builder.file([&outer, inner.as_bytes()].join(&b'/'));
                    kept = std::mem::replace(&mut text, next).finish();
                }
            }
            if kept.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        // Words that stood in the file only for a while must not be published.
        if !surveyed.looks_like(file.metadata()) {
            return Err(SourceError::Changed(path.into()));
        }
        extracted.map_err(unreadable(path))?;
        screening.finish()?;
        Ok(kept.and_then(|()| text.finish()))
    }
}
