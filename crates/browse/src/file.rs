//! One file, wherever it lies.

use std::{ops::Range, slice, sync::Arc};

use bytes::Bytes;
use shelf_document::{Detached, Doubt, Error, FILE_BYTES_MAX, Kind, message_number};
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
    /// What its mail says of an attached text.
    pub(crate) charset: Option<String>,
    /// See [`Detached::envelope`].
    pub(crate) envelope: Bytes,
    /// With one, only a parser gets its bytes.
    doubt: Option<Doubt>,
}

#[derive(Clone)]
enum Origin {
    Plain(Content),
    Zipped(Arc<Zip>, Member),
}

impl File {
    pub(crate) fn published(browser: &Browser, path: &[u8], range: Range<u64>) -> Self {
        let (published_bytes, folder_len) =
            (range.end.saturating_sub(range.start), split(path).0.len());
        let origin = Origin::Plain(Content::Published(browser.publication().clone(), range));
        Self {
            browser: browser.clone(),
            path: path.into(),
            origin,
            depth: 0,
            published_bytes,
            folder_len,
            charset: None,
            envelope: Bytes::new(),
            doubt: None,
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
        self.path.get(..self.folder_len).unwrap_or_default()
    }

    /// What it can name by relative paths.
    pub async fn surroundings(&self) -> Result<Surroundings, BrowseError> {
        let inside = match &self.origin {
            Origin::Zipped(_, member) => member.path().as_bytes(),
            Origin::Plain(Content::Published(..)) if !self.path.is_empty() => &self.path,
            Origin::Plain(_) => return Ok(Surroundings::new(Vec::new(), Some(Vec::new()))),
        };
        let top = self.browser.folder(self.path.strip_suffix(inside).unwrap_or_default()).await?;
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

    /// What it is read from: its own bytes, or its zip's.
    pub(crate) fn source(&self) -> &Content {
        match &self.origin {
            Origin::Plain(content) => content,
            Origin::Zipped(zip, _) => &zip.content,
        }
    }

    /// Fails for a message, or a part of one, that its mailbox leaves in doubt. That can be searched
    /// and shown, but its bytes are not given.
    pub fn ensure_exact(&self) -> Result<(), BrowseError> {
        self.doubt.map_or(Ok(()), |doubt| Err(Error::Message(doubt).into()))
    }

    /// Its verified bytes, to read by ranges. A zip's member is read whole first, for its checksum.
    pub async fn content(&self) -> Result<Content, BrowseError> {
        self.ensure_exact()?;
        self.content_to_parse().await
    }

    pub(crate) async fn content_to_parse(&self) -> Result<Content, BrowseError> {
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
        self.ensure_exact()?;
        self.read_to_parse(progress).await
    }

    pub(crate) async fn read_to_parse(&self, progress: impl Fn(f64)) -> Result<Bytes, BrowseError> {
        self.browser.0.files.get_or(&self.path, self.read_up_to(WHOLE_BYTES_MAX, progress)).await
    }

    /// Its verified bytes, if they were read whole and are still in memory.
    pub fn kept(&self) -> Option<Bytes> {
        self.ensure_exact().ok()?;
        self.browser.0.files.get(&self.path).or(self.browser.0.containers.get(&self.path))
    }

    async fn read_up_to(&self, most: u64, progress: impl Fn(f64)) -> Result<Bytes, BrowseError> {
        if let Some(kept) = self.kept() {
            return Ok(kept);
        }
        let read = async |content: Content| {
            if self.size().max(content.size()) > most {
                return Err(BrowseError::TooLarge(self.name().into()));
            }
            Ok(content.read(&progress).await?)
        };
        match self.origin.clone() {
            Origin::Plain(content) => read(content).await,
            Origin::Zipped(zip, member) => {
                zip.ensure_unpacks(slice::from_ref(&member))?;
                let packed = read(zip.content.part(member.extent())).await?;
                Ok(self.browser.0.host.blocking(move || member.unpack(&packed)).await?.into())
            }
        }
    }

    /// The folder at `rest` inside this file, or the first file on the way there.
    pub(crate) async fn inside(&self, rest: &[u8]) -> Result<Option<Node>, BrowseError> {
        if let Some(kind) = self.mail_kind().await? {
            return Ok(self.detach(kind, rest).await?.map(Node::File));
        }
        let (browser, zip) = (self.browser.clone(), self.as_zip().await?);
        let Ok(rest) = str::from_utf8(rest) else { return Ok(None) };
        if zip.directory.has_folder(rest) {
            let path = joined(&self.path, rest.as_bytes());
            return Ok(Some(Node::Folder(Folder::zipped(path, zip, rest))));
        }
        let mut ends = rest.match_indices('/').map(|(at, _)| at).chain([rest.len()]);
        Ok(ends.find_map(|end| zip.directory.file(rest.get(..end)?)).map(|member| {
            let path = joined(&self.path, member.path().as_bytes());
            let origin = Origin::Zipped(zip.clone(), member.clone());
            let packed_bytes = member.extent().end.saturating_sub(member.extent().start);
            let (published_bytes, folder_len) =
                (self.published_bytes.min(packed_bytes), split(&path).0.len());
            Node::File(Self {
                browser,
                path,
                origin,
                depth: self.depth.saturating_add(1),
                charset: None,
                envelope: Bytes::new(),
                doubt: None,
                published_bytes,
                folder_len,
            })
        }))
    }

    /// Its kind, if it is a mail or a mailbox.
    async fn mail_kind(&self) -> Result<Option<Kind>, BrowseError> {
        let is_unsure = self.member().is_some() && self.size() > WHOLE_BYTES_MAX;
        let kind = match Kind::of(self.name()) {
            _ if is_zip_name(self.name()) => None,
            // So large a member cannot be looked into first. If it is no mailbox, its start shows that.
            None if is_unsure => Some(Kind::Mailbox),
            None if self.browser.0.mailboxes.get(&self.path).is_some() => Some(Kind::Mailbox),
            _ => self.kind().await?,
        };
        Ok(kind.filter(|kind| matches!(kind, Kind::Mail | Kind::Mailbox)))
    }

    /// The attachment or message with which `rest` starts.
    async fn detach(&self, kind: Kind, rest: &[u8]) -> Result<Option<Self>, BrowseError> {
        let name = rest.split(|byte| *byte == b'/').next().filter(|name| !name.is_empty());
        let Ok(name) = str::from_utf8(name.ok_or(BrowseError::NotAFolder)?) else {
            return Ok(None);
        };
        let (shared, path) = (&self.browser.0, joined(&self.path, name.as_bytes()));
        let read = async {
            let ((outer, doubt), job) = match (kind, &self.origin) {
                (Kind::Mailbox, _) => {
                    let number = message_number(name).ok_or(Error::NoSuchAttachment)?;
                    (self.written_message(number).await?, Job::Message(name.into()))
                }
                (_, Origin::Plain(Content::Held(mail))) => {
                    ((mail.clone(), None), Job::Attachment(name.into()))
                }
                _ => {
                    let mail =
                        shared.containers.get_or(&self.path, self.read_up_to(FILE_BYTES_MAX, drop));
                    ((mail.await?, None), Job::Attachment(name.into()))
                }
            };
            let detached = self.parse(outer, job).await?.detached()?;
            let inherited = self.doubt.filter(|_| !detached.is_self_contained);
            Ok(Detached { doubt: doubt.or(detached.doubt).or(inherited), ..detached })
        };
        let Detached { bytes, charset, envelope, doubt, .. } =
            match shared.detached.get_or(&path, read).await {
                Err(BrowseError::Document(Error::NoSuchAttachment)) => return Ok(None),
                detached => detached?,
            };
        let (browser, origin) = (self.browser.clone(), Origin::Plain(Content::Held(bytes)));
        Ok(Some(Self { browser, path, origin, charset, envelope: envelope.into(), doubt, ..*self }))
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
            Origin::Zipped(..) => Content::Held(self.read_up_to(FILE_BYTES_MAX, drop).await?),
            Origin::Plain(_) => self.content_to_parse().await?,
        };
        Zip::open(&self.browser.0.host, content, self.published_bytes).await
    }
}
