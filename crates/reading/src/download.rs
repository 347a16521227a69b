//! A file, or a folder as a zip, in one run of verified bytes, for a reader who has no disk of ours.

use std::{cell::RefCell, collections::HashSet, io::Write, ops::Range};

use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use rawzip::ZipArchiveWriter;
use shelf_browse::{BrowseError, Browser, Content, Folder, Node, below, split};
use shelf_client::FetchError;
use shelf_format::windows_names::legal_on_windows;

use crate::{Answer, Choice, Refusal, Room, names};

/// Whoever takes a download's bytes.
pub trait Receiver {
    /// Nothing more is asked of the network until this returns.
    fn take(&self, bytes: &[u8]) -> impl Future<Output = ()>;
    /// The network has failed. If this returns, the download goes on from where it was.
    fn wait_after(&self, failure: &str) -> impl Future<Output = ()>;
}

pub struct Download {
    /// Safe on any disk.
    pub name: String,
    /// Of its files. A zip adds its own records.
    pub size: u64,
    browser: Browser,
    node: Node,
}

/// What goes into a zip under one path.
enum Packed {
    Folder,
    Published(Range<u64>),
    /// By its path in the publication.
    InZip(Vec<u8>),
}

/// Reads ranges of some content. While each follows the last, one fetch serves them all.
struct Cursor {
    content: Content,
    position: u64,
    unread: Bytes,
    stream: Option<BoxStream<'static, Result<Bytes, FetchError>>>,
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

    pub async fn download(&self, choice: &Choice) -> Answer<Download> {
        let (item, path) = self.chosen(choice)?;
        let node = item.browser.find(&path).await.map_err(|error| self.refusal(error))?;
        let top = item.publication().about().name.as_bytes();
        let name = if path.is_empty() { top } else { split(&path).1 };
        let (ending, size) = match &node {
            Node::File(file) => ("", file.size()),
            Node::Folder(folder) => (".zip", folder.totals().bytes),
        };
        let name = names::save_name((names::save_name(name) + ending).as_bytes());
        Ok(Download { name, size, browser: item.browser.clone(), node })
    }
}

impl Download {
    /// Only if this succeeds has `receiver` got all of it.
    pub async fn send(&self, room: &Room, receiver: &impl Receiver) -> Answer<()> {
        let sent = match &self.node {
            Node::Folder(folder) => self.send_zip(folder, room, receiver).await,
            Node::File(file) => match file.content().await {
                Err(error) => Err(error.into()),
                Ok(content) => {
                    let (mut cursor, mut range) = (Cursor::new(content), 0..file.size());
                    while let Some(bytes) = cursor.next(&mut range, room, receiver).await {
                        receiver.take(&bytes).await;
                    }
                    Ok(())
                }
            },
        };
        sent.map_err(|error| match error.downcast_ref() {
            Some(BrowseError::TooLarge(_)) => Refusal::new(
                "a file of over 128 MiB cannot be taken out of its zip here. Save the whole zip",
            ),
            _ => room.refusal(error),
        })
    }

    async fn send_zip(
        &self,
        folder: &Folder,
        room: &Room,
        receiver: &impl Receiver,
    ) -> anyhow::Result<()> {
        let entries = self.entries_of(folder).await?;
        let ends = entries.iter().map(|(_, packed)| match packed {
            Packed::Published(range) => range.end,
            _ => 0,
        });
        let (publication, end) = (self.browser.publication().clone(), ends.max().unwrap_or(0));
        let mut published = Cursor::new(Content::Published(publication, 0..end));
        let (written, mut taken) = (Written::default(), folders_among(&entries));
        let mut zip = ZipArchiveWriter::new(&written);
        for (path, packed) in entries {
            let (cursor, mut range) = match packed {
                Packed::Folder => {
                    let path = legal_path(&path) + "/";
                    if taken.insert(path.clone()) {
                        zip.new_dir(path.as_str()).create()?;
                    }
                    continue;
                }
                Packed::Published(range) => (&mut published, range),
                Packed::InZip(path) => {
                    let file = self.browser.file(path).await?;
                    (&mut Cursor::new(file.content().await?), 0..file.size())
                }
            };
            let path = free_path(&legal_path(&path), &mut taken);
            let (mut entry, config) = zip.new_file(path.as_str()).start()?;
            let mut content = config.wrap(&mut entry);
            while let Some(bytes) = cursor.next(&mut range, room, receiver).await {
                content.write_all(&bytes)?;
                receiver.take(&written.0.take()).await;
            }
            let (_, checksum) = content.finish()?;
            entry.finish(checksum)?;
        }
        zip.finish()?;
        receiver.take(&written.0.take()).await;
        Ok(())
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
        Ok(Vec::from_iter(folder.walk(0, usize::MAX).await?.into_iter().map(|row| {
            let path = below(folder.path(), &row.path).unwrap_or(&row.path).to_vec();
            (path, row.size.map_or(Packed::Folder, |_| Packed::InZip(row.path)))
        })))
    }
}

impl Cursor {
    fn new(content: Content) -> Self {
        Self { content, position: 0, unread: Bytes::new(), stream: None }
    }

    /// Takes some bytes off the start of `range`, until it is empty.
    async fn next(
        &mut self,
        range: &mut Range<u64>,
        room: &Room,
        receiver: &impl Receiver,
    ) -> Option<Bytes> {
        if range.is_empty() {
            return None;
        }
        if range.start != self.position {
            (self.position, self.unread, self.stream) = (range.start, Bytes::new(), None);
        }
        while self.unread.is_empty() {
            let rest = || self.content.part(range.start..u64::MAX).stream();
            let failure = match self.stream.get_or_insert_with(rest).try_next().await {
                Ok(Some(bytes)) => {
                    self.unread = bytes;
                    continue;
                }
                Ok(None) => "the publication is shorter than its list of files says".into(),
                Err(error) => room.refusal(error).message,
            };
            self.stream = None;
            receiver.wait_after(&failure).await;
        }
        let count = range.end.saturating_sub(range.start).min(self.unread.len() as u64);
        range.start = range.start.saturating_add(count);
        self.position = range.start;
        Some(self.unread.split_to(count as usize))
    }
}

impl Write for &Written {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// A zip may be unpacked on any system, where a backslash or a colon could lead out of its folder.
fn legal_path(path: &[u8]) -> String {
    let path = String::from_utf8_lossy(path);
    Vec::from_iter(path.split('/').filter(|name| !name.is_empty()).map(legal_on_windows)).join("/")
}

/// A file with one of these paths would keep that folder from being unpacked.
fn folders_among(entries: &[(Vec<u8>, Packed)]) -> HashSet<String> {
    let folders = entries.iter().filter(|(_, packed)| matches!(packed, Packed::Folder));
    folders.map(|(path, _)| legal_path(path).to_lowercase()).collect()
}

/// No file may replace another, even on a disk that ignores case.
fn free_path(path: &str, taken: &mut HashSet<String>) -> String {
    let (folder, name) = path.split_at(path.rfind('/').map_or(0, |slash| slash.saturating_add(1)));
    let (stem, ending) = names::split(name);
    let numbered = (taken.len().saturating_add(1)..)
        .map(|number| format!("{folder}{stem} ({number}){ending}"));
    let mut paths = std::iter::once(path.to_owned()).chain(numbered);
    paths.find(|path| taken.insert(path.to_lowercase())).expect("the numbers do not end")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_path_leaves_the_zip_or_replaces_another() {
        let mut taken = HashSet::new();
        let published = [&b"a/..\\x.txt"[..], b"a/..:x.txt", b"A/.._X.txt", b"/c:/\xff"];
        let paths = published.map(|path| free_path(&legal_path(path), &mut taken));
        assert_eq!(paths, ["a/.._x.txt", "a/.._x (2).txt", "A/.._X (3).txt", "c_/\u{fffd}"]);
    }

    #[test]
    fn no_file_takes_a_folders_path() {
        let mut taken = folders_among(&["Notes", "q?"].map(|path| (path.into(), Packed::Folder)));
        assert_eq!(
            ["notes", "q_"].map(|path| free_path(path, &mut taken)),
            ["notes (3)", "q_ (4)"]
        );
    }
}
