//! Numbers packed in bits, from each byte's lowest.

use crate::{IndexError, Result, ensure};

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    count: u32,
}

impl BitWriter {
    /// Writes the lowest `width` bits of `value`.
    pub fn bits(&mut self, value: u32, width: u32) {
        self.pending |= (u64::from(value) & ((1 << width) - 1)) << self.count;
        self.count += width;
        while self.count >= 8 {
            self.bytes.push(self.pending as u8);
            (self.pending, self.count) = (self.pending >> 8, self.count - 8);
        }
    }

    /// Rice's code: `value >> width` zeros, a one, and the lowest `width` bits.
    pub fn rice(&mut self, value: u32, width: u32) {
        (0..value >> width).for_each(|_| self.bits(0, 1));
        self.bits(1, 1);
        self.bits(value, width);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bits(0, 7);
        self.bytes
    }
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    pending: u64,
    count: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, pending: 0, count: 0 }
    }

    pub fn bits(&mut self, width: u32) -> Result<u32> {
        while self.count < width {
            let byte = self.bytes.split_off_first().ok_or(IndexError::Malformed)?;
            self.pending |= u64::from(*byte) << self.count;
            self.count += 8;
        }
        let value = self.pending & ((1 << width) - 1);
        (self.pending, self.count) = (self.pending >> width, self.count - width);
        Ok(value as u32)
    }

    /// It fails unless the number is below `bound`.
    pub fn rice(&mut self, width: u32, bound: u32) -> Result<u32> {
        let mut value = 0;
        while self.bits(1)? == 0 {
            value += 1 << width;
        }
        value += u64::from(self.bits(width)?);
        ensure(value < bound.into()).map(|()| value as u32)
    }
}
