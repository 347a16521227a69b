//! One slot: a sealed label, then the block's data under a key that only the label holds.
//!
//! A slot shares no page with another and can be checked alone, so a torn write harms no other.

use std::io;

use bytes::Bytes;
use rand::{Rng, RngCore, rngs::StdRng};
use serde::{Deserialize, Serialize};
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

impl Volume<'_> {
    pub fn write_block(&self, slot: u32, block: &CheckedBlock, rng: &mut StdRng) -> io::Result<()> {
        let offset = self.layout.slot_offset(slot);
        let mut bytes = vec![0; SLOT_BYTES];
        let (label_page, data) = bytes.split_at_mut(PAGE_BYTES);
        data.copy_from_slice(&block.data);
        let data_key = rng.random();
        let data_tag = page::encrypt(&data_key, data);
        let Block { address, proof, stamp, .. } = **block;
        let label = postcard::to_stdvec(&Label { address, proof, stamp, data_key, data_tag });
        label_page.copy_from_slice(&self.key.seal(offset, &label.expect("a label encodes"), rng));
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
        let offset = self.layout.slot_offset(slot);
        let mut page = [0; PAGE_BYTES];
        self.disk.read_at(offset, &mut page)?;
        Ok(self.label(offset, &mut page)?.address)
    }

    /// Overwrites the label. Without its key, the data is noise.
    pub fn erase(&self, slot: u32, rng: &mut StdRng) -> io::Result<()> {
        let mut noise = [0; PAGE_BYTES];
        rng.fill_bytes(&mut noise);
        self.disk.write_at(self.layout.slot_offset(slot), &noise)
    }

    fn label(&self, offset: u64, page: &mut [u8]) -> Result<Label, StoreError> {
        let content = self.key.open(offset, page).ok_or(StoreError::Damaged)?;
        postcard::from_bytes(content).map_err(|_| StoreError::Damaged)
    }
}
