//! The formats that came with version 0.6: folders as trees, search indexes, editions, zones,
//! bridges, spare copies and hints.
//!
//! Its notices, stewards' tables and record of visits take the place of older formats, so the older
//! checks open those. Slots and checkpoints lapse, so tests beside their code pin their bytes too.

use std::{cell::RefCell, collections::BTreeSet, fs, path::Path};

use serde_json::Value;

use super::{archive, kept_stories, newsroom::steward, open_store, unpack};
use crate::support::{Net, contents, eventually};

pub const ZONES: usize = 4;
/// The only store that is large enough for hints.
pub const WITH_HINTS: usize = 11;
pub const WITH_SPARE: usize = 10;
pub const EDITIONS: [&str; 2] = ["first", "second"];
pub const ZIP: &str = "mail/2024.zip";
/// The zip's only member, and its text.
pub const ZIPPED: (&str, &str) = ("march/memo.txt", "Shred the manifest.");

/// The paths and texts of an edition, but for its zip. The list is too long for one node.
pub fn originals(edition: &str) -> Vec<(String, String)> {
    let note = |it| (format!("notes/{}/{it}.txt", it % 3), format!("Invoice n{it} was paid."));
    let others = [
        ("ledger.csv".into(), "2027-01-05,due,100\n".repeat(50_000)),
        ("گزارش/報告.txt".into(), "وزیر 大臣は知っていた".into()),
        (format!("{edition}.txt"), format!("Only the {edition} edition has this.")),
    ];
    (0..1500).map(note).chain(others).collect()
}

#[test]
fn what_version_0_6_stored_opens_whole() {
    assert_opens(&archive("0.6"), |_| {});
}

/// The same kinds of file, with a steward's ledger and homes as 0.7 writes them.
#[test]
fn what_version_0_7_stored_opens_whole() {
    assert_opens(&archive("0.7"), |_| {});
}

/// `check_more` gets the running network.
pub fn assert_opens(archive: &Path, check_more: impl FnOnce(&Net)) {
    let net = Net::unmade();
    unpack(archive, &net);
    assert_hints_match_labels(&net);
    let store = open_store(&net, WITH_SPARE);
    let spares = (0..store.slots() as u32).filter_map(|slot| store.recover_spare(slot));
    assert_eq!(spares.filter_map(|copy| store.get_spare(copy.position)).count(), 1);

    kept_stories::assert_opens_offline(archive);
    kept_stories::assert_opens_online(archive, |net| {
        assert_zones_are_kept(net);
        assert_editions_come_by_the_bridge(net);
        check_more(net);
    });
}

fn assert_hints_match_labels(net: &Net) {
    let (store, hints) = (open_store(net, WITH_HINTS), RefCell::new(BTreeSet::new()));
    // This is asked about each hint, and then about its label.
    store.search_next_columns(0, |hint| {
        assert_eq!(store.unread(), 0, "a page of hints did not open");
        hints.borrow_mut().insert(hint);
        true
    });
    assert!(store.len() > 1 && hints.take().len() == store.len());
}

fn assert_zones_are_kept(net: &Net) {
    // The command fails while a steward catches up, and prints all the same.
    let mut status = Value::Null;
    eventually("the steward answers", || {
        status = serde_json::from_slice(&steward(net, 0, "status --json").output().stdout)
            .unwrap_or_default();
        status["servers"].is_array()
    });
    let zones = status["servers"].as_array().unwrap().iter().map(|it| it["zone"].as_str().unwrap());
    assert_eq!(BTreeSet::from_iter(zones).len(), ZONES);
}

fn assert_editions_come_by_the_bridge(net: &Net) {
    let reader = net.newcomer("bridged");
    fs::rename(net.dir().join("bridged"), &reader.path).unwrap();
    reader.run("client start").ok();
    assert_eq!(reader.status()["bridged_guards"], 1);
    for edition in EDITIONS {
        let key = fs::read(net.dir().join(format!("{edition}.txt"))).unwrap();
        let in_zip = format!("{ZIP}/{}", ZIPPED.0);
        for (word, path) in [
            ("n1234", "notes/1/1234.txt"),
            ("大臣", "گزارش/報告.txt"),
            ("edition", &format!("{edition}.txt")),
            ("shred", &in_zip),
        ] {
            assert_eq!(reader.run("search --no-snippets").arg(word).input(&key).ok().trim(), path);
        }
        let memo = format!("{edition}-memo");
        reader.fetch(&key, &memo).flag("--only", in_zip).ok();
        assert_eq!(reader.read(&memo), ZIPPED.1.as_bytes());

        reader.fetch(&key, edition).ok();
        let mut copy = contents(&reader.at(edition));
        for (path, text) in originals(edition) {
            assert_eq!(copy.remove(Path::new(&path)), Some(Some(text.into())), "{path}");
        }
        copy.retain(|_, bytes| bytes.is_some());
        assert!(copy.keys().eq([Path::new(ZIP)]));
    }
}
