//! Heads that a hostile publisher could make: their hashes are right, and their content is not.

use proptest::{
    collection::vec,
    prelude::*,
    test_runner::{Config, RngSeed},
};
use zeroize::Zeroizing;

use super::{
    head::{self, Coding},
    node::Place,
    piece::Salt,
    v1::{Entry, FANOUT, encode_run},
    *,
};
use crate::{FileKey, STRIPE_DATA_BYTES, Stack, StripeName};

const PIECE: u64 = PIECE_BYTES as u64;

fn stack() -> Stack {
    Stack::new([1, 2, 3].map(|byte| StripeName([byte; 32]))).unwrap()
}

fn salt() -> Salt {
    Salt(Zeroizing::new([7; 32]))
}

fn plain_head(size: u64, coding: Coding, top: &[u8]) -> Vec<u8> {
    head::encode(&salt(), &About { name: "n".into(), kind: Kind::File, size }, coding, top)
}

fn open(mut plain: Vec<u8>) -> Result<Head, OpenError> {
    let (secret, head_bytes) = (head::seal(&mut plain), plain.len() as u16);
    Head::open(&FileKey { secret, root: stack(), head_bytes, used_bytes: 50_000 }, &plain)
}

fn run(place: Place, lengths: &[u16]) -> Vec<u8> {
    let entry = |stored_bytes: &u16| Entry { hash: [0; 32], stored_bytes: *stored_bytes };
    let mut node = Vec::new();
    encode_run(place, &lengths.iter().map(entry).collect::<Vec<_>>(), &mut node);
    node
}

fn at(offset: u32) -> Place {
    Place::Stack { stack: stack(), offset }
}

#[test]
fn an_index_must_list_exactly_the_files_pieces_inside_their_stacks() {
    let end = STRIPE_DATA_BYTES as u32;
    assert!(open(plain_head(10, Coding::Plain, &run(at(end - 10), &[10]))).is_ok());
    let cases = [
        ("a size with no pieces", 10, Vec::new()),
        ("pieces with no size", 0, run(at(0), &[10])),
        ("too few pieces", PIECE + 1, run(at(0), &[10])),
        ("too many pieces", 10, run(at(0), &[10, 10])),
        ("an empty run", 10, [run(at(0), &[]), run(at(0), &[10])].concat()),
        ("an empty piece", 10, run(at(0), &[0])),
        ("an overlong piece", 10, run(at(0), &[u16::MAX])),
        ("past the stack's end", 10, run(at(end - 9), &[10])),
        ("an offset that would wrap", 10, run(at(u32::MAX), &[10])),
        ("before the root's start", 10, run(Place::Root { from_end: 50_001 }, &[10])),
        ("past the root's used bytes", 10, run(Place::Root { from_end: 9 }, &[10])),
        ("too large a file", u64::MAX, run(at(0), &[10])),
    ];
    for (case, size, top) in cases {
        let error = open(plain_head(size, Coding::Plain, &top)).err();
        assert_eq!(error, Some(OpenError::Malformed), "{case}");
    }
}

#[test]
fn an_unknown_kind_or_coding_asks_for_a_newer_program() {
    for (field, unknown) in [(32, 2), (33, 4)] {
        let mut plain = plain_head(0, Coding::Plain, &[]);
        plain[field] = unknown;
        assert_eq!(open(plain).err(), Some(OpenError::Newer));
    }
}

#[test]
fn a_piece_never_expands_past_its_share_of_the_size() {
    let open_as = |content: &[u8], coding| {
        let (hash, mut stored) = (salt().hash(0, 0, content), v1::deflate(content).unwrap());
        salt().cipher(&hash, &mut stored);
        let mut top = Vec::new();
        encode_run(at(0), &[Entry { hash, stored_bytes: stored.len() as u16 }], &mut top);
        let head = open(plain_head(PIECE, coding, &top)).unwrap();
        head.open_piece(&head.top().pieces(&(0..1))[0], &stored).map(|plain| plain.len())
    };
    assert_eq!(open_as(&[0; PIECE_BYTES], Coding::Deflate), Ok(PIECE_BYTES));
    assert_eq!(open_as(&[0; PIECE_BYTES], Coding::Plain), Err(OpenError::Malformed));
    assert_eq!(open_as(&vec![0; 500 * PIECE_BYTES], Coding::Deflate), Err(OpenError::Wrong));
    assert_eq!(open_as(&[0; PIECE_BYTES - 1], Coding::Deflate), Err(OpenError::Wrong));
}

proptest! {
    #![proptest_config(Config { cases: 5000, rng_seed: RngSeed::Fixed(1), ..Config::default() })]

    #[test]
    fn an_altered_head_is_refused_or_points_inside_stacks(
        size in prop_oneof![Just(3 * PIECE), Just(3 * PIECE * FANOUT), Just(SIZE_MAX / FANOUT * 3)],
        changes in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let top = [run(at(0), &[900, 900]), run(Place::Root { from_end: 900 }, &[900])].concat();
        let mut plain = plain_head(size, Coding::Deflate, &top);
        for (index, byte) in changes {
            *index.get_mut(&mut plain) = byte;
        }
        let Ok(head) = open(plain) else { return Ok(()) };
        let mut covered = 0;
        for piece in head.top().pieces(&(0..u64::MAX)) {
            prop_assert!(piece.span.bytes.end as usize <= STRIPE_DATA_BYTES);
            prop_assert!(head.open_piece(&piece, &vec![0; piece.span.bytes.len()]).is_err());
            prop_assert_eq!(piece.content.start, covered);
            covered = piece.content.end;
        }
        prop_assert_eq!(covered, head.about().size);
    }
}
