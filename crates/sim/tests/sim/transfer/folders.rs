//! Folders that are read by parts, and their editions.

use std::{collections::BTreeSet, io::Write, sync::Arc};

use futures::TryStreamExt;
use shelf_client::{Client, Draft, Folder, Kind, Meter, Progress, PublishError};
use shelf_format::{
    FileKey, StripeName,
    folder::{Item, Manifest, Units},
    layout::Base,
    ranged::Ranged,
};
use shelf_net::{
    errand::{Errand, Refusal},
    lane::Lane,
};
use shelf_sim::World;

use super::rig::{File, Rig};

/// `folders` subfolders with `files` of `size` bytes each, and a subfolder `in` with as many.
fn manifest(folders: usize, files: usize, size: u64) -> Manifest {
    let mut manifest = Manifest::default();
    (0..folders)
        .for_each(|at| manifest.push_in(None, format!("box {at:03}").as_bytes(), None).unwrap());
    for folder in 0..folders {
        let inner = manifest.entries().len();
        manifest.push_in(Some(folder), b"in", None).unwrap();
        for (parent, file) in
            [folder, inner].into_iter().flat_map(|it| (0..files).map(move |file| (it, file)))
        {
            manifest
                .push_in(Some(parent), format!("mail {file:05}.eml").as_bytes(), Some(size))
                .unwrap();
        }
    }
    manifest
}

fn content(path: &[u8], size: u64) -> Vec<u8> {
    let mut content = vec![0; size as usize];
    blake3::Hasher::new().update(path).finalize_xof().fill(&mut content);
    content
}

/// The tree's stream, in which the file at `changed` holds other bytes.
fn tree(manifest: &Manifest, changed: &[u8]) -> Vec<u8> {
    let mut stream = Vec::new();
    let mut units = Units::new(|part| stream.write_all(part)).unwrap();
    for (path, size) in
        manifest.entries().iter().filter_map(|it| Some((manifest.path(it), it.size()?)))
    {
        units.begin_file(&path, size).unwrap();
        units.content(&content(if path == changed { b"" } else { &path }, size)).unwrap();
    }
    (0..200).for_each(|block| units.search_block(&[block; 1000]).unwrap());
    units.finish(manifest).unwrap();
    stream
}

async fn publish(
    client: &Client,
    stream: &[u8],
    base: Option<Arc<Base>>,
) -> Result<FileKey, PublishError> {
    let draft = Draft { base, ..Draft::new("leak", Kind::Folder) };
    client.publish_from(draft, || Some(stream), &Progress::default()).await
}

async fn open(client: &Client, key: &FileKey) -> Folder {
    Folder::open(&client.open(key).await.unwrap()).await.unwrap()
}

async fn stripes(client: &Client, key: &FileKey) -> BTreeSet<StripeName> {
    let stacks: Vec<_> = client.open(key).await.unwrap().stacks().try_collect().await.unwrap();
    stacks.iter().flat_map(|stack| *stack.stripes()).collect()
}

#[test]
fn a_screen_or_a_path_of_a_large_folder_takes_a_few_small_reads() {
    World::run(1, async |world| {
        let (rig, manifest) = (Rig::new(&world, 4, 582), manifest(100, 1500, 0));
        let key = publish(&rig.publisher(Lane::Newsroom).await, &tree(&manifest, b""), None)
            .await
            .unwrap();
        let reader = rig.client(Lane::Desk, None).await;
        for path in ["box 000", "box 041/in", "box 099/in"] {
            rig.heard();
            let screen = open(&reader, &key).await.children(path.as_bytes(), 0, 100).await.unwrap();
            let expected = (0..).map(|file| format!("{path}/mail {file:05}.eml").into_bytes());
            let files = Vec::from_iter(screen.iter().filter(|it| it.size().is_some()));
            assert!(
                files.len() >= 99 && files.iter().zip(expected).all(|(it, path)| it.path == path)
            );
            assert!(rig.bytes_read() < 20_000);
        }
        let folder = open(&reader, &key).await;
        let (file, rest) = folder.reach(b"box 077/in/mail 01499.eml/a/b").await.unwrap().unwrap();
        assert_eq!((file.name(), &rest[..]), (&b"mail 01499.eml"[..], &b"a/b"[..]));
        assert!(rig.bytes_read() < 20_000);
        assert_eq!(folder.find(b"box 077/in/mail 01500.eml").await.unwrap(), None);
        assert_eq!(folder.children(b"box 077", 1450, 100).await.unwrap().len(), 51);
        assert!(folder.manifest(b"").await.unwrap().encode() == manifest.encode());
        let blocks = folder.index().unwrap().read_many(&[7000..7001, 199_999..200_000]).await;
        assert_eq!(blocks.unwrap(), [&[7][..], &[199]]);
    });
}

#[test]
fn a_folder_of_0_5_reads_as_a_tree_does_and_so_does_a_copy_of_either() {
    World::run(2, async |world| {
        let (rig, manifest) = (Rig::new(&world, 4, 582), manifest(3, 4, 10));
        let client = rig.publisher(Lane::Newsroom).await;
        let mut flat = manifest.encode();
        for entry in manifest.depth_first().map(|(index, _)| &manifest.entries()[index]) {
            flat.extend(content(&manifest.path(entry), entry.size().unwrap_or(0)));
        }
        // A checkpoint of version 3 has the publish go on in the layout of 0.5.
        let begun = Arc::new(File(vec![3; shelf_client::CHECKPOINT_HEADER_BYTES].into()));
        let draft = Draft { checkpoint: Some(begun), ..Draft::new("leak", Kind::Folder) };
        let old = client.publish(draft, &flat[..], &Progress::default()).await.unwrap();
        let mut keys = vec![old, publish(&client, &tree(&manifest, b""), None).await.unwrap()];
        for key in keys.clone() {
            let source: Vec<_> =
                client.open(&key).await.unwrap().source().try_collect().await.unwrap();
            keys.push(publish(&client, &source.concat(), None).await.unwrap());
        }
        for key in keys {
            let folder = open(&client, &key).await;
            let all: Vec<_> = folder.walk(b"").try_collect().await.unwrap();
            let paths = manifest.entries().iter().map(|entry| manifest.path(entry));
            assert!(all.iter().map(|entry| entry.path.clone()).eq(paths));
            for entry in &all {
                assert_eq!(folder.find(&entry.path).await.unwrap().as_ref(), Some(entry));
                let children = all.iter().filter(|it| it.parent() == entry.path).skip(1);
                assert!(folder.children(&entry.path, 1, 99).await.unwrap().iter().eq(children));
                if let Item::File(range) = &entry.item {
                    let bytes = folder.publication().read_bytes(range.clone()).await.unwrap();
                    assert_eq!(bytes, content(&entry.path, 10));
                }
            }
            let part = folder.manifest(b"./box 001/").await.unwrap();
            assert_eq!(part.entries().len(), 9);
            for entry in part.entries().iter().filter(|it| it.size().is_some()) {
                let found = folder.find(&[&b"box 001/"[..], &part.path(entry)].concat()).await;
                assert_eq!(found.unwrap().unwrap().item, Item::File(part.range(entry)));
            }
        }
    });
}

#[test]
fn an_edition_stores_what_it_is_quoted_and_gets_no_key_without_receipts_for_the_rest() {
    World::run(3, async |world| {
        let (rig, manifest) = (Rig::new(&world, 4, 582), manifest(4, 50, 10_000));
        let client = rig.publisher(Lane::Newsroom).await;
        let first = publish(&client, &tree(&manifest, b""), None).await.unwrap();
        let base = Some(Arc::new(client.open(&first).await.unwrap().base().await.unwrap()));
        let stream = tree(&manifest, b"box 002/mail 00007.eml");
        let mut meter = Meter::with_base("leak", Kind::Folder, base.clone()).unwrap();
        meter.push(&stream);
        rig.heard();
        let second = publish(&client, &stream, base.clone()).await.unwrap();
        let (mut stored, mut sealed) = (BTreeSet::new(), BTreeSet::new());
        for (_, errand) in rig.heard() {
            match errand {
                Errand::Store { name, .. } => stored.insert(name),
                Errand::Seal { name, .. } => sealed.insert(name),
                _ => false,
            };
        }
        assert_eq!((stored.len(), meter.finish()), (1, 1));
        assert!(sealed.len() > 8 && sealed == stripes(&client, &second).await);

        let lost = *sealed.intersection(&stripes(&client, &first).await).next().unwrap();
        rig.meddle(move |_, errand, answer| match errand {
            Errand::Seal { name, .. } | Errand::Check { name } if *name == lost => {
                Err(Refusal::NotFound)
            }
            _ => answer,
        });
        assert!(matches!(publish(&client, &stream, base).await, Err(PublishError::BaseLost)));
    });
}
