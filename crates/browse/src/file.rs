//! One file, wherever it lies.

use std::{ops::Range, slice, sync::Arc};

use bytes::Bytes;
use shelf_document::{Error, Kind};
use shelf_zip::{DEPTH_MAX, Member, ZipError, is_zip_name};

use crate::{
    BrowseError, Browser, Content, Folder, Node, Surroundings, Zip, joined, parsing::Job, split,
};

/// The largest file that is read into memory.
pub const WHOLE_BYTES_MAX: u64 = 128 << 20;

#[derive(Clone)]
pub struct File {
    pub(crate) browser: Browser,
    path: Vec<u8>,
    origin: Origin,
    /// How many zips it lies in.
    depth: usize,
    /// How many bytes of the publication it comes from.
    published_bytes: u64,
    /// The length of [`Self::folder_path`].
    folder_len: usize,
}

#[derive(Clone)]
enum Origin {
    Plain(Content),
    Zipped(Arc<Zip>, Member),
}

impl File {
    pub(crate) fn published(browser: &Browser, path: &[u8], range: Range<u64>) -> Self {
        let (published_bytes, folder_len) = (range.end - range.start, split(path).0.len());
        let origin = Origin::Plain(Content::Published(browser.publication().clone(), range));
        Self {
            browser: browser.clone(),
            path: path.into(),
            origin,
            depth: 0,
            published_bytes,
            folder_len,
        }
    }

    pub fn path(&self) -> &[u8] {
        &self.path
    }

    pub fn name(&self) -> &[u8] {
        match &self.path[..] {
            b"" => self.browser.publication().about().name.as_bytes(),
            path => split(path).1,
        }
    }

    /// The folder that lists it, or the mail that it is attached to.
    pub fn folder_path(&self) -> &[u8] {
        &self.path[..self.folder_len]
    }

    /// What it can name by relative paths.
    pub async fn surroundings(&self) -> Result<Surroundings, BrowseError> {
        let inside = match &self.origin {
            Origin::Zipped(_, member) => member.path().len(),
            Origin::Plain(Content::Published(..)) if !self.path.is_empty() => self.path.len(),
            Origin::Plain(_) => return Ok(Surroundings::new(Vec::new(), Some(Vec::new()))),
        };
        let top = self.browser.folder(&self.path[..self.path.len() - inside]).await?;
        Ok(Surroundings::new(top.path().into(), top.short_list().await?))
    }

    pub fn size(&self) -> u64 {
        match &self.origin {
            Origin::Plain(content) => content.size(),
            Origin::Zipped(_, member) => member.size(),
        }
    }

    /// The zip that holds it directly, and its entry there.
    pub fn member(&self) -> Option<(&Arc<Zip>, &Member)> {
        if let Origin::Zipped(zip, member) = &self.origin { Some((zip, member)) } else { None }
    }

    /// Its verified bytes, to read by ranges. A zip's member is read whole first, for its checksum.
    pub async fn content(&self) -> Result<Content, BrowseError> {
        match &self.origin {
            Origin::Plain(content) => {
                Ok(self.browser.0.files.get(&self.path).map_or(content.clone(), Content::Held))
            }
            Origin::Zipped(..) => self.read_all().await.map(Content::Held),
        }
    }

    /// All of its bytes, verified, up to [`WHOLE_BYTES_MAX`].
    pub async fn read_all(&self) -> Result<Bytes, BrowseError> {
        self.read_all_with(drop).await
    }

    /// As [`read_all`](Self::read_all). `progress` is told the share that has come.
    pub async fn read_all_with(&self, progress: impl Fn(f64)) -> Result<Bytes, BrowseError> {
        let read = async |content: Content| {
            if self.size().max(content.size()) > WHOLE_BYTES_MAX {
                return Err(BrowseError::TooLarge(self.name().into()));
            }
            Ok(content.read(&progress).await?)
        };
        let unpacked = async {
            match self.origin.clone() {
                Origin::Plain(content) => read(content).await,
                Origin::Zipped(zip, member) => {
                    zip.ensure_unpacks(slice::from_ref(&member))?;
                    let packed = read(zip.content.part(member.extent())).await?;
                    Ok(self.browser.0.host.blocking(move || member.unpack(&packed)).await?.into())
                }
            }
        };
        self.browser.0.files.get_or(&self.path, unpacked).await
    }

    /// The folder at `rest` inside this file, or the first file on the way there.
    pub(crate) async fn inside(&self, rest: &[u8]) -> Result<Option<Node>, BrowseError> {
        if !is_zip_name(self.name())
            && matches!(self.kind().await?, Some(Kind::Mail | Kind::Mailbox))
        {
            return Ok(self.attachment(rest).await?.map(Node::File));
        }
        let (browser, zip) = (self.browser.clone(), self.as_zip().await?);
        let Ok(rest) = str::from_utf8(rest) else { return Ok(None) };
        if zip.directory.has_folder(rest) {
            let path = joined(&self.path, rest.as_bytes());
            return Ok(Some(Node::Folder(Folder::zipped(path, zip, rest))));
        }
        let mut ends = rest.match_indices('/').map(|(at, _)| at).chain([rest.len()]);
        Ok(ends.find_map(|end| zip.directory.file(&rest[..end])).map(|member| {
            let path = joined(&self.path, member.path().as_bytes());
            let origin = Origin::Zipped(zip.clone(), member.clone());
            let packed_bytes = member.extent().end - member.extent().start;
            let (published_bytes, folder_len) =
                (self.published_bytes.min(packed_bytes), split(&path).0.len());
            Node::File(Self {
                browser,
                path,
                origin,
                depth: self.depth + 1,
                published_bytes,
                folder_len,
            })
        }))
    }

    /// The attachment with which `rest` starts.
    async fn attachment(&self, rest: &[u8]) -> Result<Option<Self>, BrowseError> {
        let name = rest.split(|byte| *byte == b'/').next().filter(|name| !name.is_empty());
        let name = String::from_utf8_lossy(name.ok_or(BrowseError::NotAFolder)?).into_owned();
        let path = joined(&self.path, name.as_bytes());
        let read = async {
            let mail = self.read_all().await?;
            Ok(self.parse(mail, Job::Attachment(name)).await?.attachment()?)
        };
        let origin = match self.browser.0.files.get_or(&path, read).await {
            Err(BrowseError::Document(Error::NoSuchAttachment)) => return Ok(None),
            bytes => Origin::Plain(Content::Held(bytes?)),
        };
        Ok(Some(Self { browser: self.browser.clone(), path, origin, ..*self }))
    }

    async fn as_zip(&self) -> Result<Arc<Zip>, BrowseError> {
        // A file that was published alone may have been given any name.
        let is_named_so = is_zip_name(self.name());
        if !is_named_so && !self.path.is_empty() {
            return Err(BrowseError::NotAFolder);
        }
        if self.depth >= DEPTH_MAX {
            return Err(ZipError::TooDeep.into());
        }
        match self.browser.0.zips.get_or(&self.path, self.read_directory()).await {
            Err(BrowseError::Zip(ZipError::NotAZip)) if !is_named_so => {
                Err(BrowseError::NotAFolder)
            }
            zip => zip,
        }
    }

    async fn read_directory(&self) -> Result<Arc<Zip>, BrowseError> {
        let content = match &self.origin {
            // Its own members have checksums, so it need not be read whole.
            Origin::Zipped(zip, member) if member.is_stored() => {
                let header = zip.content.part(member.header_range()).read(drop).await?;
                zip.content.part(member.packed_range(&header)?)
            }
            _ => self.content().await?,
        };
        Zip::open(&self.browser.0.host, content, self.published_bytes).await
    }
}
