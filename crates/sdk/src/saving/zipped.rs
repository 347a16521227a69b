//! Saving what lies inside a zip or a mail.
//!
//! The packed bytes come to the disk first, so that a save resumes like any other.

use std::{
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use shelf_browse::{BrowseError, Content, Member, Zip, ZipError};
use shelf_client::Sink;
use shelf_format::folder::Manifest;

use super::{Fetch, Renamed, SaveError, file::FileSink, partial::Partial, tree::TreeSink};
use crate::Error;

const PACKED: &str = "packed";
const CHUNK_BYTES: usize = 256 << 10;

/// A stretch of a zip.
enum Packed {
    /// With the offset in the zip at which it starts.
    OnDisk(Arc<Partial>, u64),
    Whole(Bytes),
}

impl Fetch<'_> {
    pub(super) async fn held_file(&self, bytes: Bytes) -> Result<Vec<Renamed>, Error> {
        let (file, size) = (self.new_file(bytes.len() as u64).await?, bytes.len() as u64);
        let writing = file.clone();
        self.on_disk(move || writing.write_at(0, &bytes)).await?;
        self.deliver(file, size).await
    }

    pub(super) async fn zipped_file(
        &self,
        zip: &Zip,
        member: &Member,
    ) -> Result<Vec<Renamed>, Error> {
        let members = vec![member.clone()];
        zip.ensure_unpacks(&members).map_err(BrowseError::Zip)?;
        let file = self.new_file(member.size()).await?;
        self.unzip(zip, members, file.clone(), 0).await?;
        self.deliver(file, member.size()).await
    }

    /// Saves the folder at the path `inside` the zip.
    pub(super) async fn zipped_folder(
        &self,
        zip: &Arc<Zip>,
        inside: &str,
    ) -> Result<Vec<Renamed>, Error> {
        let members = zip.directory.below(inside);
        zip.ensure_unpacks(members).map_err(BrowseError::Zip)?;
        let (listed, top, partial) = (zip.clone(), inside.to_owned(), self.partial.clone());
        let manifest = self.service.host().blocking(move || manifest_of(&listed, &top)).await?;
        let tree = Arc::new(self.on_disk(move || TreeSink::lay_out(partial, manifest)).await?);
        let files = members.iter().filter(|member| !member.is_folder()).cloned().collect();
        self.unzip(zip, files, tree.clone(), tree.contents().start).await?;
        self.on_disk(move || tree.deliver()).await
    }

    async fn new_file(&self, size: u64) -> Result<Arc<FileSink>, Error> {
        let file = FileSink::new(self.partial.clone(), Some(0..size));
        self.on_disk(move || file.create(size).map(|()| Arc::new(file))).await
    }

    /// Writes `members` to `sink` end to end, from `offset` on.
    async fn unzip(
        &self,
        zip: &Zip,
        members: Vec<Member>,
        sink: Arc<dyn Sink>,
        offset: u64,
    ) -> Result<(), Error> {
        let extents = members.iter().map(Member::extent);
        let extent = extents.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let packed = self.packed(zip, extent.unwrap_or_default()).await?;
        let running = Arc::new(());
        let watched = Arc::downgrade(&running);
        let unpack = move || packed.unpack(&members, &*sink, offset, &watched);
        self.service.host().blocking(unpack).await.map_err(|error| {
            match error.downcast::<ZipError>() {
                Ok(refusal) => BrowseError::Zip(refusal).into(),
                Err(cause) => SaveError::of(cause, self.output).into(),
            }
        })
    }

    async fn packed(&self, zip: &Zip, extent: Range<u64>) -> Result<Packed, Error> {
        let (publication, whole) = match &zip.content {
            Content::Held(bytes) => return Ok(Packed::Whole(bytes.clone())),
            Content::Published(publication, whole) => (publication, whole),
        };
        let range = whole.start + extent.start..whole.start + extent.end;
        let file = Arc::new(FileSink::new(self.partial.clone(), Some(range.clone())).named(PACKED));
        publication.fetch_range(range, file.clone(), self.progress).await?;
        self.on_disk(move || file.close()).await?;
        Ok(Packed::OnDisk(self.partial.clone(), extent.start))
    }
}

impl Packed {
    /// Stops once nobody holds `running`.
    fn unpack(
        &self,
        members: &[Member],
        sink: &dyn Sink,
        mut offset: u64,
        running: &Weak<()>,
    ) -> io::Result<()> {
        let mut chunk = vec![0; CHUNK_BYTES];
        for member in members {
            let mut unpacked =
                member.open(self.from(member.extent().start)?).map_err(io::Error::other)?;
            while let count @ 1.. = unpacked.read(&mut chunk)? {
                running.upgrade().ok_or(io::ErrorKind::Interrupted)?;
                sink.write_at(offset, &chunk[..count])?;
                offset += count as u64;
            }
        }
        Ok(())
    }

    fn from(&self, offset: u64) -> io::Result<Box<dyn BufRead + '_>> {
        Ok(match self {
            Self::Whole(bytes) => Box::new(&bytes[offset as usize..]),
            Self::OnDisk(partial, start) => {
                let mut file = partial.folder().read(Path::new(PACKED))?;
                file.seek(SeekFrom::Start(offset - start))?;
                Box::new(BufReader::new(file))
            }
        })
    }
}

fn manifest_of(zip: &Zip, inside: &str) -> Result<Manifest, Error> {
    let mut manifest = Manifest::with_long_names();
    for (path, file) in zip.directory.walk(inside) {
        let mut names = path[inside.len()..].trim_start_matches('/').rsplit('/');
        let name = names.next().unwrap_or_default();
        manifest
            .push(names.count(), name.as_bytes(), file.map(Member::size))
            .map_err(Error::ZipName)?;
    }
    Ok(manifest)
}
