//! A mailbox of any size. It is read once, as far as is needed to learn where a message lies.

use std::{ops::Range, slice, sync::Arc};

use bytes::Bytes;
use shelf_document::{Doubt, Error, FILE_BYTES_MAX, MailboxSplitter, MessageBounds, MessageStart};
use shelf_zip::Unpacker;

use crate::{BrowseError, Content, File};

/// So much is read at a time.
const STRETCH_BYTES: u64 = 8 << 20;
/// As many as an index can name.
const MESSAGES_MAX: usize = 1 << 24;

/// What is known of a mailbox so far.
#[derive(Default)]
pub(crate) struct Mailbox {
    splitter: MailboxSplitter,
    starts: Vec<MessageStart>,
    stretches: Vec<Stretch>,
    /// At the end of the last stretch, if the mailbox lies in a zip.
    unpacker: Option<Unpacker>,
}

struct Stretch {
    range: Range<u64>,
    /// At its start, if the mailbox lies in a zip, with the bytes of the zip that it takes.
    packed: Option<(Unpacker, Range<u64>)>,
}

impl File {
    /// The part of this mailbox in which the message with this number is written, or seems to be.
    pub(crate) async fn written_message(
        &self,
        number: u64,
    ) -> Result<(Bytes, Option<Doubt>), BrowseError> {
        let new = async { Ok::<_, BrowseError>(Arc::default()) };
        let mailbox = self.browser.0.mailboxes.get_or(self.path(), new).await?;
        let (mut mailbox, mut unused) = (mailbox.lock().await, Bytes::new());
        // Nothing of a zip's member is given before all of it has matched its checksum.
        while mailbox.known_bytes() < self.size()
            && (self.member().is_some() || mailbox.bounds(number).is_none_or(|it| it.end.is_none()))
        {
            unused = mailbox.read_on(self, unused).await?;
        }
        let bounds = mailbox.bounds(number).ok_or(Error::NoSuchAttachment)?;
        let range = bounds.start..bounds.end.unwrap_or(self.size());
        if range.end.saturating_sub(range.start) > FILE_BYTES_MAX {
            return Err(Error::TooMuch.into());
        }
        let mut written = Vec::new();
        for stretch in &mailbox.stretches {
            let shared = range.start.max(stretch.range.start)..range.end.min(stretch.range.end);
            if !shared.is_empty() {
                written.extend_from_slice(&stretch.read(self, shared).await?);
            }
        }
        Ok((written.into(), (!bounds.is_sure).then_some(Doubt::Bounds)))
    }
}

impl Mailbox {
    fn known_bytes(&self) -> u64 {
        self.stretches.last().map_or(0, |last| last.range.end)
    }

    fn bounds(&self, number: u64) -> Option<MessageBounds> {
        MessageBounds::of(self.starts.get(usize::try_from(number.checked_sub(1)?).ok()?..)?)
    }

    /// Takes in one more stretch, or changes nothing. It is given, and gives back, the packed bytes
    /// that have come but are `unused`.
    async fn read_on(&mut self, file: &File, unused: Bytes) -> Result<Bytes, BrowseError> {
        let (start, size) = (self.known_bytes(), file.size());
        let mut unpacker = self.unpacker_for(file).await?;
        let from = unpacker.as_ref().map_or(start, |it| it.packed().start);
        let lacking = from.saturating_add(unused.len() as u64)..from.saturating_add(STRETCH_BYTES);
        let fetched = file.source().part(lacking).read(drop).await?;
        let work = move || {
            let mut unused = Bytes::from([unused, fetched].concat());
            let (bytes, packed) = match &mut unpacker {
                None => (std::mem::take(&mut unused), None),
                Some(unpacker) => {
                    let before = unpacker.clone();
                    let bytes = unpacker.unpack(&unused, STRETCH_BYTES as usize)?;
                    let to = unpacker.packed().start;
                    unused = unused.slice(to.saturating_sub(from) as usize..);
                    (bytes.into(), Some((before, from..to)))
                }
            };
            let range = start..start.saturating_add(bytes.len() as u64);
            if range.is_empty() {
                return Err(Error::Damaged.into());
            }
            Ok::<_, BrowseError>((Stretch { range, packed }, unpacker, bytes, unused))
        };
        let (stretch, unpacker, bytes, unused) = file.browser.0.host.blocking(work).await?;
        let is_last = stretch.range.end == size;
        let (splitter, starts) = file.split(self.splitter.clone(), bytes.clone(), is_last).await?;
        if self.starts.len() > MESSAGES_MAX {
            return Err(Error::TooMuch.into());
        }
        file.browser.0.containers.put(&key_of(file, start), bytes);
        (self.splitter, self.unpacker) = (splitter, unpacker);
        self.starts.extend(starts);
        self.stretches.push(stretch);
        Ok(unused)
    }

    async fn unpacker_for(&self, file: &File) -> Result<Option<Unpacker>, BrowseError> {
        let (Some((zip, member)), None) = (file.member(), &self.unpacker) else {
            return Ok(self.unpacker.clone());
        };
        zip.ensure_unpacks(slice::from_ref(member))?;
        let header = zip.content.part(member.header_range()).read(drop).await?;
        Ok(Some(Unpacker::new(member, &header)?))
    }
}

impl Stretch {
    /// `range` is counted from the start of the mailbox.
    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, BrowseError> {
        let (shared, key) = (&file.browser.0, key_of(file, self.range.start));
        let within = |offset: u64| offset.saturating_sub(self.range.start);
        let whole = match (shared.containers.get(&key), self.packed.clone()) {
            (Some(whole), _) => whole,
            (None, None) => return Ok(file.source().part(range).read(drop).await?),
            (None, Some((mut unpacker, packed))) => {
                let packed = file.source().part(packed).read(drop).await?;
                let length = within(self.range.end) as usize;
                let whole = shared.host.blocking(move || unpacker.unpack(&packed, length)).await?;
                let whole = Some(Bytes::from(whole)).filter(|it| it.len() == length);
                let whole = whole.ok_or(Error::Damaged)?;
                shared.containers.put(&key, whole.clone());
                whole
            }
        };
        Ok(Content::Held(whole).part(within(range.start)..within(range.end)).read(drop).await?)
    }
}

/// No path has a zero byte.
fn key_of(file: &File, offset: u64) -> Vec<u8> {
    [file.path(), b"\0", &offset.to_be_bytes()].concat()
}
