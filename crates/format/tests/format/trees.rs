//! Folders as trees: their lists, their editions, and what a hostile publisher could make.

use std::{collections::BTreeMap, sync::Arc};

use shelf_format::{
    FileKey,
    folder::{Branch, FolderError, Item, Label, Listed, Manifest, Totals, Units, Walk, key_of},
    layout::{Base, Head, Kind, Node, Part, Piece, UNITS_MARK, Unit, Writer},
};

use crate::shelf::{Shelf, noise};

const ALL: std::ops::Range<u64> = 0..u64::MAX;

/// Files by their subfolder and name.
pub type Files = BTreeMap<String, BTreeMap<String, Vec<u8>>>;

pub fn stream(files: &Files, index: &[Vec<u8>]) -> Vec<u8> {
    let (mut manifest, mut stream) = (Manifest::default(), Vec::new());
    let mut units = Units::new(|part| std::io::Write::write_all(&mut stream, part)).unwrap();
    files.keys().for_each(|name| manifest.push_in(None, name.as_bytes(), None).unwrap());
    for (parent, (folder, files)) in files.iter().enumerate() {
        for (name, content) in files {
            let size = content.len() as u64;
            manifest.push_in(Some(parent), name.as_bytes(), Some(size)).unwrap();
            units.begin_file(format!("{folder}/{name}").as_bytes(), size).unwrap();
            units.content(content).unwrap();
        }
    }
    index.iter().for_each(|block| units.search_block(block).unwrap());
    units.finish(&manifest).unwrap();
    stream
}

fn mailboxes(folders: usize, files: usize, size: usize) -> Files {
    let file = |folder, file| (format!("{file}.eml"), noise(&format!("{folder}/{file}"), size));
    let folder = |at| (format!("box {at}"), (0..files).map(|number| file(at, number)).collect());
    (0..folders).map(folder).collect()
}

impl Shelf {
    pub fn publish_tree(&mut self, salt: u8, stream: &[u8], base: Option<&FileKey>) -> FileKey {
        let mut pieces = Base::default();
        base.iter().flat_map(|key| self.opened_by(key)).for_each(|(piece, _)| pieces.add(&piece));
        let writer = Writer::new([salt; 32], "leak".into(), Kind::Folder);
        self.write(writer.with_base(Arc::new(pieces)), stream.chunks(100_001))
    }

    /// Every piece that `key` leads to, and what it holds.
    fn opened_by(&self, key: &FileKey) -> Vec<(Piece, Vec<u8>)> {
        fn walk(shelf: &Shelf, head: &Head, node: &Node, all: &mut Vec<(Piece, Vec<u8>)>) {
            for piece in node.pieces(&ALL) {
                let stored = shelf.read(&piece.span);
                all.push((piece.clone(), head.open_piece(&piece, stored).unwrap()));
                if piece.level > 0 {
                    walk(shelf, head, &head.open_node(&piece, stored).unwrap(), all);
                }
            }
        }
        let (head, mut all) = (self.head(key).unwrap(), Vec::new());
        walk(self, &head, head.top(), &mut all);
        all
    }

    fn list(&self, key: &FileKey) -> Result<Vec<Listed>, FolderError> {
        let (head, mut entries) = (self.head(key).unwrap(), Vec::new());
        let (mut pending, totals) = Branch::all_in(&head)?;
        pending.reverse();
        while let Some(branch) = pending.pop() {
            let (piece, stored) = (&branch.piece, self.read(&branch.piece.span));
            match head.open_node(piece, stored) {
                Ok(node) => pending.extend(branch.below(&node)?.into_iter().rev()),
                Err(_) => entries.extend(branch.entries(&head.open_piece(piece, stored).unwrap())?),
            }
        }
        let mut walk = Walk::below(b"", totals);
        entries.iter().try_for_each(|entry| walk.take(entry).map(drop))?;
        walk.finish().map(|()| entries)
    }

    fn assert_holds(&self, key: &FileKey, files: &Files) {
        let (content, mut found) = (self.fetch(key, ALL).unwrap(), Files::new());
        for entry in self.list(key).unwrap() {
            let [parent, name] = [entry.parent(), entry.name()].map(String::from_utf8_lossy);
            if let Item::File(range) = &entry.item {
                let content = content[range.start as usize..range.end as usize].into();
                found.entry(parent.into()).or_default().insert(name.into(), content);
            }
        }
        assert!(found == *files);
    }

    fn bytes(&self) -> usize {
        self.loads.values().map(|load| load.len()).sum()
    }
}

#[test]
fn an_edition_pays_for_little_and_opens_nothing_that_was_removed() {
    let (mut files, mut shelf) = (mailboxes(100, 2000, 150), Shelf::default());
    let secret = b"the source is Jane Roe";
    files.insert("copy of 7".into(), files["box 7"].clone());
    files.get_mut("box 3").unwrap().insert("1500 Jane Roe.eml".into(), secret.into());
    files.get_mut("box 3").unwrap().get_mut("1501.eml").unwrap().extend(secret);
    let mut index = Vec::from_iter((0..300).map(|block| noise(&block.to_string(), 8000)));
    index[100].extend(secret);
    let first = shelf.publish_tree(1, &stream(&files, &index), None);
    let (old_files, old_bytes) = (files.clone(), shelf.bytes());

    files.get_mut("box 3").unwrap().remove("1500 Jane Roe.eml");
    files.get_mut("box 3").unwrap().get_mut("1501.eml").unwrap().truncate(150);
    index[100].truncate(8000);
    let second = shelf.publish_tree(2, &stream(&files, &index), Some(&first));
    let paid = shelf.bytes() - old_bytes;
    assert!(old_bytes > 30_000_000 && paid < 2 << 20, "{paid} of {old_bytes}");
    shelf.assert_holds(&first, &old_files);
    shelf.assert_holds(&second, &files);

    let holds = |plain: &[u8], part: &[u8]| memchr::memmem::find(plain, part).is_some();
    let (old, new) = (shelf.opened_by(&first), shelf.opened_by(&second));
    assert_eq!(old.iter().filter(|it| holds(&it.1, b"Jane Roe")).count(), 3);
    assert!(!new.iter().any(|it| holds(&it.1, b"Jane Roe")));
    // Nor can a guess at the old text be tested: no salt of the new edition fits its pieces.
    let salt_of = |piece: &Piece, nodes: &[(Piece, Vec<u8>)]| {
        nodes.iter().filter(|it| it.0.level > 0).find_map(|(_, node)| {
            let lengths = memchr::memmem::find(node, &piece_print(piece, nodes))?;
            Some(node[lengths - 16..lengths].to_vec())
        })
    };
    for (piece, _) in old.iter().filter(|it| holds(&it.1, secret)) {
        let salt = salt_of(piece, &old).unwrap();
        assert!(!new.iter().any(|it| holds(&it.1, &salt)));
    }
}

#[test]
fn an_edition_shares_most_units_whatever_the_files_are_called() {
    let units = |top: &str, names: usize, dropped: usize| {
        let mut all = std::collections::HashSet::new();
        let mut units = Units::new(|part| {
            all.insert((blake3::hash(part), part.len()));
            Ok(())
        })
        .unwrap();
        for case in (0..1000).filter(|case| *case != dropped) {
            let path = format!("{top}/case {case}/scan/page{}.tif", case % names);
            units.begin_file(path.as_bytes(), 20_000).unwrap();
            units.content(format!("{case:20000}").as_bytes()).unwrap();
        }
        all
    };
    for names in [1, 2, 7, 1000] {
        let old = units("old", names, usize::MAX);
        for dropped in [3, 500] {
            let paid: usize = units("new", names, dropped).difference(&old).map(|it| it.1).sum();
            assert!(paid < 3 << 20, "{paid} with {names} names");
        }
    }
}

/// What follows a piece's salt in its node.
fn piece_print(piece: &Piece, all: &[(Piece, Vec<u8>)]) -> Vec<u8> {
    let (_, plain) = all.iter().find(|it| it.0.span == piece.span).unwrap();
    blake3::derive_key("lanternshelf 1 print", plain)[..8].into()
}

#[test]
fn loads_have_the_same_lengths_under_any_salt() {
    let stream = stream(&mailboxes(3, 2000, 2000), &[]);
    let lengths = [1, 2].map(|salt| {
        let mut shelf = Shelf::default();
        let first = shelf.publish_tree(salt, &stream, None);
        shelf.publish_tree(salt + 2, &stream, Some(&first));
        let mut lengths = Vec::from_iter(shelf.loads.values().map(|load| load.len()));
        lengths.sort();
        lengths
    });
    assert_eq!(lengths[0], lengths[1]);
    assert!(lengths[0][0] < 30_000, "the same folder again takes only a short root");
}

#[test]
fn hostile_lists_are_refused() {
    let totals = |children, entries, files, bytes| Totals { children, entries, files, bytes };
    let outcome = |leaves: &[(&[u8], Totals, &[u8])]| {
        let mut stream = vec![UNITS_MARK];
        for &(name, totals, leaf) in leaves {
            let label = Some(Box::new(Label { totals, key: key_of(b"", name) }));
            stream.extend(Unit { part: Part::List, bytes: leaf.len(), label }.encode());
            stream.extend(leaf);
        }
        let mut shelf = Shelf::default();
        let key = shelf.publish_tree(1, &stream, None);
        shelf.list(&key).err()
    };
    let (one_file, a) = (totals(1, 1, 1, 0), &b"\0\0\x01\x01a\0"[..]);
    assert_eq!(outcome(&[(b"", one_file, a)]), None);
    assert_eq!(outcome(&[]), None);
    for (leaf, totals, error) in [
        (&b"\0\0\x01\x02..\0"[..], one_file, FolderError::BadName),
        (b"\0\0\x01\x04/etc\0", one_file, FolderError::BadName),
        (b"\0\x04a/..\x01\x01a\0", one_file, FolderError::BadName),
        (b"\x01\x01a\0", one_file, FolderError::Malformed),
        (b"\0\0\x01\x01a\0\x01\x01a\0", totals(2, 2, 2, 0), FolderError::Collision),
        (a, totals(1, 2, 1, 0), FolderError::FalseCount),
        (a, totals(1, u64::MAX, 1, 0), FolderError::TooLarge),
        (b"\0\0\x01\x01a\x05", totals(1, 1, 1, 5), FolderError::FalseCount),
        // A file in a folder that is not listed, a file in a file, and a folder that lacks its file.
        (b"\0\x01x\x01\x01a\0", totals(0, 1, 1, 0), FolderError::FalseCount),
        (b"\0\0\x01\x01a\0\0\x01a\x01\x01b\0", totals(1, 2, 2, 0), FolderError::FalseCount),
        (b"\0\0\x02\x01a\x01\x01\x01\0", totals(1, 1, 0, 0), FolderError::FalseCount),
    ] {
        assert_eq!(outcome(&[(b"", totals, leaf)]), Some(error), "{leaf:?}");
    }
    // One leaf that is listed twice, as in a loop or a bomb.
    for second in [b"a", b"b"] {
        let twice = outcome(&[(b"a", one_file, a), (second, one_file, a)]);
        assert_eq!(twice, Some(FolderError::Collision));
    }
}

#[test]
fn a_stream_that_is_not_of_units_is_noticed() {
    let unit = |part, bytes| Unit { part, bytes, label: None }.encode();
    for units in [
        [unit(Part::Files, 2), vec![1]].concat(),
        [unit(Part::List, 1), vec![1]].concat(),
        [unit(Part::Search, 1), vec![1], unit(Part::Files, 1), vec![1]].concat(),
        vec![255; 10_000],
    ] {
        let mut writer = Writer::new([1; 32], "leak".into(), Kind::Folder);
        writer.push(&[&[UNITS_MARK], &units[..]].concat());
        writer.flush();
        assert!(writer.is_bad());
    }
}
