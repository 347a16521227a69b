//! What a publisher or a disk controls: keys, heads, indexes, manifests and the slot store.

use std::{io::Write, sync::LazyLock};

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use bech32::{Bech32m, Hrp};
use bytes::Bytes;
use rand::{SeedableRng, rngs::StdRng};
use shelf_format::{
    CheckedBlock, FileKey, Pass, STRIPE_DATA_BYTES, Span, Stripe, StripeName,
    folder::{Branch, Item, Manifest, Units, Walk},
    layout::{Head, Kind, PIECE_BYTES, Writer},
    signing::SigningKey,
    stack::{Stack, columns},
};
use shelf_store::{Disk, Store, StoreKey, disk_bytes_for};

use super::{MIB, Target};
use crate::world::{SimDisk, Snapshot};

pub const KEY: Target = Target {
    name: "key",
    corpus: || {
        let key = publish_head(&mut head(1, 0, &[]));
        let (start, end) = key.split_at(70);
        let wrapped = format!("see <{start}=\r\n> &shy;%0A{}>\u{200b}", end.to_uppercase());
        let pass = Pass::from_seed([1; 32]).expose_text();
        [&*key, &wrapped, &*pass].map(|text| text.as_bytes().to_vec()).into()
    },
    run: |input| {
        let text = String::from_utf8_lossy(input);
        let key = FileKey::find(&text)
            .inspect(|key| assert_eq!(FileKey::find(&key.expose_text()).as_ref(), Ok(key)));
        Pass::parse(&text).is_ok() | key.is_ok()
    },
    fixed_bytes: 4096,
    quick_rounds: 20_000,
};

/// The input is a head in the clear, so its hash is right, as a hostile publisher's would be.
/// The top of the index is part of it, and is parsed as every other node is.
pub const HEAD: Target = Target {
    name: "head",
    corpus: || {
        let run = |place: &[u8], count: u16, stored: u16| {
            let entry = [&[7; 32][..], &stored.to_be_bytes()].concat();
            [place, &count.to_be_bytes(), &entry.repeat(count.into())].concat()
        };
        let elsewhere = [&[1][..], &stack().to_bytes(), &[0; 4]].concat();
        let piece = PIECE_BYTES as u64;
        let two_runs = [run(&elsewhere, 2, piece as u16), run(&[0, 0, 0, 1, 0], 1, 90)].concat();
        vec![
            head(0, 0, &[]),
            head(2 * piece + 500, 1, &two_runs),
            head(
                600,
                2,
                &[&b"\x5a\xd8\x04\0\x2b"[..], &run(&[0, 0, 0, 1, 0], 1, 90), b"\xfe\x03"].concat(),
            ),
            tree_head(),
            head(1 << 25, 0, &run(&elsewhere, 2, 900)),
        ]
    },
    run: |input| {
        if !(1..=PIECE_BYTES).contains(&input.len()) {
            return false;
        }
        let mut stored = input.to_vec();
        let key = FileKey::find(&publish_head(&mut stored)).expect("the key is sound");
        let Ok(head) = Head::open(&key, &stored) else { return false };
        let mut covered = 0;
        for piece in head.top().pieces(&(0..u64::MAX)) {
            assert_eq!(piece.content.start, covered, "pieces leave no gap");
            covered = piece.content.end;
            assert!(piece.span.bytes.end as usize <= STRIPE_DATA_BYTES);
            assert!((1..=3).contains(&columns(piece.span.bytes.clone()).count()));
            let stored = vec![0; piece.span.bytes.len()];
            assert!(head.open_piece(&piece, &stored).is_err(), "no input has such a hash");
        }
        assert_eq!(covered, head.about().size);
        let _ = Branch::all_in(&head);
        true
    },
    // Brotli's window and tables, and one piece.
    fixed_bytes: 4 * MIB,
    quick_rounds: 10_000,
};

/// The input is the size of the contents, then the manifest's records.
pub const MANIFEST: Target = Target {
    name: "manifest",
    corpus: || {
        let mut manifest = Manifest::default();
        let entries = [(0, "a", None), (1, ".b", None), (2, "c", Some(9)), (0, "d.e", Some(0))];
        for (depth, name, size) in entries {
            manifest.push(depth, name.as_bytes(), size).expect("the entries are in order");
        }
        vec![[&[9], &manifest.encode()[5..]].concat()]
    },
    run: |input| {
        let Some((&content_bytes, records)) = input.split_first() else { return false };
        let _ = Manifest::decode(input, input.len() as u64);
        let encoded = [&[1][..], &(records.len() as u32).to_le_bytes(), records].concat();
        let stream_bytes = encoded.len() as u64 + u64::from(content_bytes);
        let Ok(manifest) = Manifest::decode(&encoded, stream_bytes) else { return false };
        for entry in manifest.entries() {
            assert_stays_inside(&manifest.path(entry));
            assert!(manifest.range(entry).end <= stream_bytes);
        }
        true
    },
    fixed_bytes: 4096,
    quick_rounds: 50_000,
};

/// The input is a tree's stream of units, so its hashes are right and its list may be anything.
pub const TREE: Target = Target {
    name: "tree",
    corpus: || vec![tree_stream()],
    run: |input| {
        let Some((key, load)) = publish_tree(input) else { return false };
        let stored = |span: &Span| &load[span.bytes.start as usize..span.bytes.end as usize];
        let head = Head::open(&key, stored(&key.head_span())).expect("the writer's heads open");
        let list = || {
            let (leaves, totals) = Branch::all_in(&head)?;
            let (mut walk, mut manifest) = (Walk::below(b"", totals), Manifest::default());
            for leaf in leaves {
                let plain = head.open_piece(&leaf.piece, stored(&leaf.piece.span));
                for entry in leaf.entries(&plain.expect("the writer's pieces open"))? {
                    assert_stays_inside(&entry.path);
                    assert!(!matches!(&entry.item, Item::File(range) if range.end > totals.bytes));
                    manifest.push_in(walk.take(&entry)?, entry.name(), entry.size())?;
                    assert_eq!(
                        manifest.path(&manifest.entries()[entry.number as usize]),
                        entry.path
                    );
                }
            }
            walk.finish()
        };
        list().is_ok()
    },
    fixed_bytes: 16 * MIB,
    quick_rounds: 5_000,
};

fn assert_stays_inside(path: &[u8]) {
    let escapes = |name: &[u8]| matches!(name, b"" | b"." | b"..") || name.contains(&0);
    assert!(!path.split(|byte| *byte == b'/').any(escapes));
}

fn tree_stream() -> Vec<u8> {
    let (mut manifest, mut stream) = (Manifest::default(), Vec::new());
    let entries =
        [(None, "a", None), (None, "d.e", Some(0)), (Some(0), ".b", None), (Some(2), "c", Some(9))];
    for (parent, name, size) in entries {
        manifest.push_in(parent, name.as_bytes(), size).expect("the entries are in order");
    }
    Units::new(|part| stream.write_all(part))
        .and_then(|mut units| units.content(b"nine more").and_then(|()| units.finish(&manifest)))
        .expect("memory cannot fail");
    stream
}

/// The key and the one load of a small folder.
fn publish_tree(stream: &[u8]) -> Option<(FileKey, Bytes)> {
    let mut writer = Writer::new([5; 32], "leak".into(), Kind::Folder);
    let is_small = writer.push(stream).is_empty() && writer.end_level().is_empty();
    let root = (is_small && !writer.is_bad()).then(|| writer.climb(&[]))??;
    let load = root.load.clone();
    Some((root.into_key(stack()), load))
}

/// Of a folder whose list is one leaf.
fn tree_head() -> Vec<u8> {
    let leaf =
        [&[0, 0, 0, 1, 0, 0, 1][..], &[7; 32], &[0, 6, 0], &[8; 24], &[1, 1, 1, 0, 1, 0]].concat();
    let mut head = head(6, 3, &[&[6][..], &[0; 9], &[6, 0, leaf.len() as u8], &leaf].concat());
    head[32] = Kind::Folder as u8;
    head
}

/// Every page of a store is sealed, so raw mutation would stop at the first tag. The input is
/// instead a list of harms to pages: flip a bit, copy another page over, or go back in time.
pub const STORE: Target = Target {
    name: "store",
    corpus: || vec![vec![0, 1, 9], vec![1, 2, 11, 2, 1, 0], vec![2, 1, 1, 0, 20, 3]],
    run: |input| {
        let Fixture { key, blocks, history } = &*FIXTURE;
        let disk = new_disk(history[history.len() - 1].clone());
        let offset = |page: u8| u64::from(page) * PAGE_BYTES as u64 % disk.len();
        let mut page = [0; PAGE_BYTES];
        for &[harm, at, other] in input.as_chunks().0.iter().take(32) {
            match harm % 3 {
                0 => disk.read_at(offset(at), &mut page).map(|()| page[usize::from(other)] ^= 1),
                1 => disk.read_at(offset(other), &mut page),
                _ => new_disk(history[usize::from(other) % history.len()].clone())
                    .read_at(offset(at), &mut page),
            }
            .and_then(|()| disk.write_at(offset(at), &page))
            .expect("the pages are on the disk");
        }
        let Ok(store) = Store::open(disk, key, [2; 32]) else { return false };
        for block in blocks {
            assert!(store.get(&block.address).ok().flatten().is_none_or(|found| found == *block));
        }
        // Whatever was lost, repair must be able to put it back.
        store.put(blocks).expect("the store has room for every block twice");
        for block in blocks {
            assert_eq!(store.get(&block.address).ok().flatten().as_ref(), Some(block));
        }
        true
    },
    fixed_bytes: 2 * MIB,
    quick_rounds: 1_000,
};

const PAGE_BYTES: usize = 4096;

struct Fixture {
    key: StoreKey,
    blocks: Vec<CheckedBlock>,
    /// The disk after each change.
    history: Vec<Snapshot>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (key, stripe) =
        (StoreKey::derive(&SigningKey::from_seed([1; 32])), Stripe::padded(&[], &[1; 32]));
    let stamp = Pass::from_seed([1; 32]).stamp(&stripe.name());
    let blocks: Vec<_> = (0..3).map(|column| stripe.block(column, stamp)).collect();
    let disk = new_disk(Snapshot::blank(disk_bytes_for(2 * blocks.len())));
    let store = Store::create(disk.clone(), &key, [1; 32]).expect("the disk is sound");
    let mut history = vec![disk.snapshot()];
    for block in &blocks {
        store.put(std::slice::from_ref(block)).expect("there is room");
        history.push(disk.snapshot());
    }
    store.remove(&blocks[0].address).and_then(|()| store.put(&blocks)).expect("there is room");
    history.push(disk.snapshot());
    Fixture { key, blocks, history }
});

fn new_disk(contents: Snapshot) -> std::sync::Arc<SimDisk> {
    SimDisk::new(contents, StdRng::seed_from_u64(0))
}

fn stack() -> Stack {
    Stack::new([1, 2, 3].map(|byte| StripeName([byte; 32]))).expect("the names differ")
}

/// Encrypts any head and returns its key, as a stranger would from `docs/reference/format.md`.
fn publish_head(head: &mut [u8]) -> String {
    let secret = blake3::derive_key("lanternshelf 1 head", head);
    UnboundCipherKey::new(&AES_256, &blake3::derive_key("lanternshelf 1 head key", &secret))
        .and_then(EncryptingKey::ctr)
        .and_then(|key| key.less_safe_encrypt(head, EncryptionContext::Iv128((&[0; 16]).into())))
        .expect("the key has the right length");
    let (head_bytes, used_bytes) = (head.len() as u16, head.len() as u32 + 256);
    let lengths = [&head_bytes.to_be_bytes(), &used_bytes.to_be_bytes()[1..]].concat();
    let body = [&[1], &secret[..], &stack().to_bytes(), &lengths].concat();
    bech32::encode::<Bech32m>(Hrp::parse_unchecked("shelf"), &body).expect("the key is short")
}

/// Salt, kind, coding, size, name and the top of the index.
fn head(size: u64, coding: u8, top: &[u8]) -> Vec<u8> {
    [&[5; 32][..], &[0, coding], &size.to_be_bytes(), &[0, 4], b"memo", top].concat()
}
