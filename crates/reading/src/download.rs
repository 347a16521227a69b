//! A file, or a folder as a zip, in one run of verified bytes, for a reader who has no disk of ours.

use std::{cell::RefCell, future::ready, io::Write, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use rawzip::ZipArchiveWriter;
use shelf_browse::{
    BrowseError, Browser, Content, File, Folder, Member, Node, WHOLE_BYTES_MAX, Zip, below, split,
};
use shelf_client::status::Notice;
use shelf_format::{folder::FolderError, printable::printable};

use crate::{Answer, Choice, Refusal, Room, cursor::Cursor, names, zip_names::saved_paths};

/// A hostile folder can have a million names to change, and the list goes out with every poll.
const RENAMED_MAX: usize = 1000;

/// Verified bytes, in order.
pub type Parts = BoxStream<'static, Answer<Bytes>>;

/// Whoever takes a download's bytes.
pub trait Receiver {
    /// Nothing more is asked of the network until this returns.
    fn take(&self, bytes: &[u8]) -> impl Future<Output = ()>;
    /// As `take`, for bytes that end with this range of the content. A receiver that begins to keep
    /// later is given only the parts that are still to come, and can make the others from these.
    fn take_content(&self, bytes: &[u8], _content: Range<u64>) -> impl Future<Output = ()> {
        self.take(bytes)
    }
    /// The network has failed. If this returns, the download goes on from where it was.
    fn wait_after(&self, failure: &Refusal) -> impl Future<Output = ()>;

    /// Whether it keeps the content's parts, for a later download of the same. If so, it is given
    /// all that it lacks of them before [`take`](Self::take) gets anything more.
    fn is_keeping(&self) -> bool {
        false
    }

    fn has(&self, _number: u64) -> impl Future<Output = bool> {
        ready(false)
    }

    /// So many more bytes of the next part have come. It may hold the download up, as `take` does.
    fn count_for_keeping(&self, _bytes: usize) -> impl Future<Output = ()> {
        ready(())
    }

    /// If it has no room, it stops keeping.
    fn keep(&self, _number: u64, _part: &[u8]) -> impl Future<Output = ()> {
        ready(())
    }

    /// Exactly what was kept, or nothing.
    fn recall(&self, _number: u64) -> impl Future<Output = Option<Bytes>> {
        ready(None)
    }
}

pub struct Download {
    /// Safe on any disk.
    pub name: String,
    /// Of its files. A zip adds its own records.
    pub size: u64,
    /// About how many bytes the network sends for it, if that is known.
    pub stored_bytes: Option<u64>,
    browser: Browser,
    node: Node,
}

/// What goes into a zip under one path.
enum Packed {
    Folder,
    Published(Range<u64>),
    InZip(Arc<Zip>, Member),
}

/// What a zip's writer has written, until it is passed on.
#[derive(Default)]
struct Written(RefCell<Vec<u8>>);

impl Room {
    /// All of a picture, film or sound, and the only type that it may be given.
    pub async fn media(&self, choice: &Choice) -> Answer<(&'static str, Bytes)> {
        let (item, file) = self.chosen_file(choice).await?;
        let bytes = item.read(&file).await.map_err(|error| self.refusal(error))?;
        Ok((names::presentation(&names::save_name(file.name())).1, bytes))
    }

    /// A file's bytes from the offset `from` on, for a player.
    pub async fn stream(self: Arc<Self>, choice: &Choice, from: u64) -> Answer<Parts> {
        let (item, file) = self.chosen_file(choice).await?;
        let content = item.content(&file).await.map_err(|error| self.refusal(error))?;
        let parts = content.part(from..u64::MAX).stream();
        Ok(parts.map_err(move |error| self.refusal(error)).boxed())
    }

    pub async fn download(&self, choice: &Choice) -> Answer<Download> {
        let (item, path) = self.chosen(choice)?;
        let node = item.browser.find(&path).await.map_err(|error| self.refusal(error))?;
        let top = item.publication().about().name.as_bytes();
        let name = if path.is_empty() { top } else { split(&path).1 };
        let (ending, size) = match &node {
            Node::File(file) => {
                file.ensure_exact().map_err(|error| self.refusal(error))?;
                ("", file.size())
            }
            Node::Folder(folder) => (".zip", folder.totals().bytes),
        };
        let name = names::save_name((names::save_name(name) + ending).as_bytes());
        let stored_bytes = item.publication().stored_bytes().filter(|_| path.is_empty());
        Ok(Download { name, size, stored_bytes, browser: item.browser.clone(), node })
    }
}

impl Download {
    /// Only if this succeeds has `receiver` got all of it. It lists the names that had to be changed.
    pub async fn send(&self, room: &Room, receiver: &impl Receiver) -> Answer<Vec<Notice>> {
        let sent = match &self.node {
            Node::Folder(folder) => self.send_zip(folder, room, receiver).await,
            Node::File(file) => send_file(file, room, receiver).await.map(|()| Vec::new()),
        };
        sent.map_err(|error| match error.downcast_ref() {
            Some(BrowseError::TooLarge(_)) => Refusal::new("error-too-large-in-zip"),
            _ => room.refusal(error),
        })
    }

    async fn send_zip(
        &self,
        folder: &Folder,
        room: &Room,
        receiver: &impl Receiver,
    ) -> anyhow::Result<Vec<Notice>> {
        let entries = self.entries_of(folder).await?;
        let ranges = || {
            entries.iter().filter_map(|(_, packed)| match packed {
                Packed::Published(range) if !range.is_empty() => Some(range),
                _ => None,
            })
        };
        let start = ranges().map(|range| range.start).min().unwrap_or(0);
        let end = ranges().map(|range| range.end).max().unwrap_or(0);
        let publication = self.browser.publication().clone();
        let mut published = Cursor::keeping(Content::Published(publication, start..end));
        let (written, mut renamed) = (Written::default(), Vec::new());
        let mut saved = saved_paths(entries.iter().map(|(path, _)| path.as_slice()));
        let mut zip = ZipArchiveWriter::new(&written);
        for (own, packed) in &entries {
            let path = saved.remove(own.as_slice()).ok_or(FolderError::Collision)?;
            if path.as_bytes() != own {
                renamed.push((printable(own), printable(&path)));
            }
            let (cursor, mut range) = match packed {
                Packed::Folder => {
                    zip.new_dir(format!("{path}/").as_str()).create()?;
                    continue;
                }
                Packed::Published(range) => (
                    &mut published,
                    range.start.saturating_sub(start)..range.end.saturating_sub(start),
                ),
                Packed::InZip(from, member) => (
                    &mut Cursor::new(unpacked(from, member, Cursor::new, room, receiver).await?),
                    0..member.size(),
                ),
            };
            let (mut entry, config) = zip.new_file(path.as_str()).start()?;
            let mut content = config.wrap(&mut entry);
            while let Some(bytes) = cursor.next(&mut range, room, receiver).await {
                content.write_all(&bytes)?;
                cursor.pass_on(&written.0.take(), &bytes, receiver).await;
            }
            let (_, checksum) = content.finish()?;
            entry.finish(checksum)?;
        }
        zip.finish()?;
        receiver.take(&written.0.take()).await;
        Ok(renaming_notices(renamed))
    }

    /// By their paths in `folder`.
    async fn entries_of(&self, folder: &Folder) -> anyhow::Result<Vec<(Vec<u8>, Packed)>> {
        let Some((zip, inside)) = folder.zip() else {
            let list = self.browser.tree().await?.manifest(folder.path()).await?;
            return Ok(Vec::from_iter(list.entries().iter().map(|entry| {
                let file = entry.size().map(|_| Packed::Published(list.range(entry)));
                (list.path(entry), file.unwrap_or(Packed::Folder))
            })));
        };
        zip.ensure_unpacks(zip.directory.below(inside))?;
        Ok(Vec::from_iter(zip.directory.walk(inside).map(|(path, file)| {
            let path = below(inside.as_bytes(), path.as_bytes()).unwrap_or(path.as_bytes());
            (path.into(), file.map_or(Packed::Folder, |it| Packed::InZip(zip.clone(), it.clone())))
        })))
    }
}

/// As many lines as the page lists about `names`, each as it was published and as it was saved.
pub fn renaming_notices(names: Vec<(String, String)>) -> Vec<Notice> {
    let more = names.len().saturating_sub(RENAMED_MAX);
    let lines = names.into_iter().take(RENAMED_MAX).map(|(name, saved)| {
        let line = Notice::new("warning-renamed", format!("{name} as {saved}"));
        line.with("name", name).with("saved", saved)
    });
    let rest = Notice::new("warning-more-renamed", format!("and {more} more")).with("count", more);
    lines.chain((more > 0).then_some(rest)).collect()
}

async fn send_file(file: &File, room: &Room, receiver: &impl Receiver) -> anyhow::Result<()> {
    let content = match (file.kept(), file.member()) {
        (Some(bytes), _) => Content::Held(bytes),
        (None, Some((zip, member))) => {
            unpacked(zip, member, Cursor::keeping, room, receiver).await?
        }
        (None, None) => file.content().await?,
    };
    let (mut cursor, mut range) = (Cursor::keeping(content), 0..file.size());
    while let Some(bytes) = cursor.next(&mut range, room, receiver).await {
        cursor.pass_on(&bytes, &bytes, receiver).await;
    }
    Ok(())
}

/// A member's verified bytes. Its packed ones come through a [`Cursor`], so an outage loses none.
async fn unpacked(
    zip: &Zip,
    member: &Member,
    cursor_over: fn(Content) -> Cursor,
    room: &Room,
    receiver: &impl Receiver,
) -> Result<Content, BrowseError> {
    zip.ensure_unpacks(std::slice::from_ref(member))?;
    let content = zip.content.part(member.extent());
    if member.size().max(content.size()) > WHOLE_BYTES_MAX {
        return Err(BrowseError::TooLarge(member.path().into()));
    }
    let (mut range, mut cursor, mut packed) = (0..content.size(), cursor_over(content), Vec::new());
    while let Some(bytes) = cursor.next(&mut range, room, receiver).await {
        packed.extend_from_slice(&bytes);
        cursor.keep_earlier(&packed, receiver).await;
    }
    let member = member.clone();
    Ok(Content::Held(room.host().blocking(move || member.unpack(&packed)).await?.into()))
}

impl Write for &Written {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
