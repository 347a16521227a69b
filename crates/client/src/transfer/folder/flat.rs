//! The list of a folder from versions 0.2 to 0.5, sorted as a tree's is.

use std::collections::BTreeMap;

use shelf_format::folder::{FolderError, Item, Listed, Manifest, Totals, key_of, split};

use super::{Content, FetchError};

/// Enough for most manifests, and no more than one verified piece anyway.
const FIRST_READ_BYTES: u64 = 4096;

pub(super) struct Flat {
    manifest: Manifest,
    /// The index in the manifest of each entry of the list.
    order: Vec<usize>,
    totals: BTreeMap<Option<usize>, Totals>,
}

impl Flat {
    pub(super) async fn read(content: &Content) -> Result<(Self, Totals), FetchError> {
        let mut encoded = content.read(0..FIRST_READ_BYTES).await?.to_vec();
        let (length, size) = (Manifest::encoded_len(&encoded)?, content.publication.about().size);
        if length > encoded.len() {
            encoded.extend_from_slice(&content.read(encoded.len() as u64..length as u64).await?);
        }
        encoded.truncate(length);
        let sort = move || {
            let manifest = Manifest::decode(&encoded, size)?;
            let (mut order, totals) =
                (Vec::from_iter(0..manifest.entries().len()), manifest.totals());
            order.sort_by_key(|index| manifest.entries().get(*index).map(|it| it.parent()));
            let all = totals.get(&None).copied().unwrap_or_default();
            Ok((Self { manifest, order, totals }, all))
        };
        content.publication.carrier().host().blocking(sort).await
    }

    /// The number of the first entry whose key is no less than `key`.
    pub(super) fn seek(&self, key: &[u8]) -> u64 {
        self.order.partition_point(|index| &self.key(*index)[..] < key) as u64
    }

    pub(super) fn find(&self, key: &[u8]) -> Option<Listed> {
        self.entry(self.seek(key)).filter(|entry| key_of(entry.parent(), entry.name()) == key)
    }

    pub(super) fn entry(&self, number: u64) -> Option<Listed> {
        let index = *self.order.get(number as usize)?;
        let entry = self.manifest.entries().get(index)?;
        let item = match entry.size() {
            Some(_) => Item::File(self.manifest.range(entry)),
            None => Item::Folder(self.totals.get(&Some(index)).copied().unwrap_or_default()),
        };
        Some(Listed { number, path: self.manifest.path(entry), item })
    }

    /// What is below the folder at `path`, in the order of its contents.
    pub(super) fn manifest(&self, path: &[u8]) -> Result<Manifest, FolderError> {
        let top = self.manifest.find(path, <[u8]>::eq);
        let first = top.map_or(0, |top| top.saturating_add(1));
        let count = self.totals.get(&top).map_or(0, |totals| totals.entries as usize);
        let entries = self.manifest.entries().get(first..first.saturating_add(count));
        let (mut part, entries) = (Manifest::default(), entries.ok_or(FolderError::FalseCount)?);
        part.start_at(entries.first().map_or(0, |entry| self.manifest.range(entry).start));
        for entry in entries {
            let parent = entry.parent().and_then(|parent| parent.checked_sub(first));
            part.push_in(parent, self.manifest.name(entry), entry.size())?;
        }
        Ok(part)
    }

    fn key(&self, index: usize) -> Vec<u8> {
        let path =
            self.manifest.entries().get(index).map(|it| self.manifest.path(it)).unwrap_or_default();
        let (parent, name) = split(&path);
        key_of(parent, name)
    }
}
