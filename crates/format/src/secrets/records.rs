//! Knows a wallet or a steward's ledger at any offset, by a record that each of them has.

use std::ops::RangeInclusive;

use memchr::memmem;

use super::{Overlap, RECORD_CHECKSUM_BYTES};

/// More than the longest of [`RECORDS`].
const KEPT_BYTES: usize = 3 << 10;

struct Record {
    /// Bytes that it always has.
    mark: &'static [u8],
    /// How far they may lie from the start of its length.
    offsets: RangeInclusive<usize>,
    lengths: RangeInclusive<usize>,
}

const RECORDS: [Record; 2] = [
    // A wallet's account, which is saved before any token: the rest of its length, and its index.
    Record { mark: b"\0\0\0\x03", offsets: 1..=1, lengths: 77..=89 },
    // A ledger's RSA key, by the start of PKCS #8.
    Record { mark: b"\x02\x01\0\x30\x0d\x06\x09", offsets: 12..=16, lengths: 1000..=2600 },
];

/// Whether the stream has such a record by the end of `piece`.
pub(super) fn ends_in(piece: &[u8], before: &mut Overlap) -> bool {
    let bytes = before.join(piece, KEPT_BYTES);
    RECORDS.iter().any(|record| {
        memmem::find_iter(bytes, record.mark).any(|at| {
            let mut starts = record.offsets.clone().filter_map(|offset| at.checked_sub(offset));
            starts.any(|start| starts_with_record(&bytes[start..], &record.lengths))
        })
    })
}

/// Whether `bytes` start with one of `lengths`, so many bytes, and their checksum.
pub(super) fn starts_with_record(bytes: &[u8], lengths: &RangeInclusive<usize>) -> bool {
    let Some((length, rest)) = bytes.split_first_chunk() else { return false };
    let length = u32::from_le_bytes(*length) as usize;
    lengths.contains(&length)
        && rest.split_at_checked(length).is_some_and(|(record, rest)| {
            let checksum = rest.get(..RECORD_CHECKSUM_BYTES);
            checksum.is_some_and(|it| blake3::hash(record).as_bytes().starts_with(it))
        })
}
