//! One slot: a sealed label, then the block's data under a key that only the label holds.
//!
//! A slot shares no page with another and can be checked alone, so a torn write harms no other.

use std::io;

use bytes::Bytes;
use rand::{Rng, RngCore, rngs::StdRng};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_format::{Block, BlockAddress, CheckedBlock, Proof, Stamp};

use crate::{
    Disk, StoreError, StoreKey,
    disk::Device,
    layout::{Layout, SLOT_BYTES},
    page::{self, PAGE_BYTES, TAG_BYTES},
};

/// A disk, with what it takes to make sense of it.
#[derive(Clone, Copy)]
pub struct Volume<'a> {
    pub disk: &'a dyn Disk,
    pub key: &'a StoreKey,
    pub layout: Layout,
}

/// A label fills less of its page than this, and the rest is zeros.
pub const LABEL_BYTES_MAX: usize = 512;

/// All that is kept about a block. Each field is a fixed number of plain bytes.
#[derive(Serialize, Deserialize)]
struct Label {
    address: BlockAddress,
    proof: Proof,
    stamp: Stamp,
    data_key: [u8; 32],
    data_tag: [u8; TAG_BYTES],
}

/// What follows the label, in its page. The variant's number is the version of that part.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Dating {
    /// Zeros: a saved block, or a spare copy from version 0.6 or 0.7.
    Undated,
    /// A spare copy, with the round of the timetable in which it was due.
    Round(u32),
}

impl Volume<'_> {
    pub fn write_block(&self, slot: u32, block: &CheckedBlock, rng: &mut StdRng) -> io::Result<()> {
        self.write_dated(slot, block, Dating::Undated, rng)
    }

    pub fn write_dated(
        &self,
        slot: u32,
        block: &CheckedBlock,
        dating: Dating,
        rng: &mut StdRng,
    ) -> io::Result<()> {
        let offset = self.layout.slot_offset(slot);
        let mut bytes = vec![0; SLOT_BYTES];
        let (label_page, data) = bytes.split_at_mut(PAGE_BYTES);
        data.copy_from_slice(&block.data);
        let data_key = rng.random();
        let data_tag = page::encrypt(&data_key, data);
        let Block { address, proof, stamp, .. } = **block;
        let label = Label { address, proof, stamp, data_key, data_tag };
        let content = postcard::to_stdvec(&(label, dating)).expect("a label encodes");
        label_page.copy_from_slice(&self.key.seal(offset, &content, rng));
        self.disk.write_at(offset, &bytes)
    }

    pub fn read_block(&self, slot: u32) -> Result<CheckedBlock, StoreError> {
        self.read_block_at(self.layout.slot_offset(slot))
    }

    /// Like [`Self::read_block`], from the device itself. The slot must have been synced.
    pub fn read_back(&self, slot: u32) -> Result<CheckedBlock, StoreError> {
        Volume { disk: &Device(self.disk), ..*self }.read_block(slot)
    }

    pub fn read_block_at(&self, offset: u64) -> Result<CheckedBlock, StoreError> {
        let mut bytes = vec![0; SLOT_BYTES];
        self.disk.read_at(offset, &mut bytes)?;
        let (label_page, data) = bytes.split_at_mut(PAGE_BYTES);
        let Label { address, proof, stamp, data_key, data_tag } = self.label(offset, label_page)?;
        if !page::decrypt(&data_key, data, &data_tag) {
            return Err(StoreError::Damaged);
        }
        let data = Bytes::from(bytes).slice(PAGE_BYTES..);
        Block { address, proof, stamp, data }.check().map_err(|_| StoreError::Damaged)
    }

    pub fn read_address(&self, slot: u32) -> Result<BlockAddress, StoreError> {
        let mut page = self.read_label_page(slot)?;
        Ok(self.label(self.layout.slot_offset(slot), &mut page)?.address)
    }

    /// The page that has the slot's label, still sealed.
    pub fn read_label_page(&self, slot: u32) -> io::Result<[u8; PAGE_BYTES]> {
        let mut page = [0; PAGE_BYTES];
        self.disk.read_at(self.layout.slot_offset(slot), &mut page)?;
        Ok(page)
    }

    /// What that page says, if it opens with this key. A dating of a later version counts as damage.
    pub fn open_label_page(
        &self,
        slot: u32,
        mut page: [u8; PAGE_BYTES],
    ) -> Result<(BlockAddress, Dating), StoreError> {
        let offset = self.layout.slot_offset(slot);
        let (label, dating): (Label, Dating) = self.unseal(offset, &mut page)?;
        Ok((label.address, dating))
    }

    /// Overwrites the label. Without its key, the data is noise.
    pub fn erase(&self, slot: u32, rng: &mut StdRng) -> io::Result<()> {
        let mut noise = [0; PAGE_BYTES];
        rng.fill_bytes(&mut noise);
        self.disk.write_at(self.layout.slot_offset(slot), &noise)
    }

    fn label(&self, offset: u64, page: &mut [u8]) -> Result<Label, StoreError> {
        self.unseal(offset, page)
    }

    fn unseal<T: DeserializeOwned>(&self, offset: u64, page: &mut [u8]) -> Result<T, StoreError> {
        let content = self.key.open(offset, page).ok_or(StoreError::Damaged)?;
        postcard::from_bytes(content).map_err(|_| StoreError::Damaged)
    }
}
