//! The formats that came with version 0.4: kept stories and spent tokens.
//! Version 0.5 added records to several of them.
//!
//! Tokens lapse with their period. So unit tests also pin the bytes of their records.

use std::{path::Path, sync::Arc, time::SystemTime};

use serde_json::Value;
use shelf_admin::volunteer::Folder;
use shelf_store::{FileDisk, Records, StoreKey};
use shelf_testnet::Node;

use super::{
    archive,
    newsroom::{self, PASSPHRASE, STORY, TITLES, ready_titles, stored_json},
    unpack,
};
use crate::support::{Net, program};

pub const SERVERS: usize = 12;

#[test]
fn the_home_that_version_0_4_stored_gives_its_story_offline() {
    assert_opens_offline(&archive("0.4"));
}

#[test]
fn the_network_that_version_0_4_stored_remembers_what_was_spent() {
    assert_opens_online(&archive("0.4"), |_| {});
}

#[test]
fn what_version_0_5_stored_opens_offline_and_online() {
    assert_opens_offline(&archive("0.5"));
    assert_opens_online(&archive("0.5"), |_| {});
}

/// No server runs, so nothing here can have come from one.
pub fn assert_opens_offline(archive: &Path) {
    let net = Net::unmade();
    let reporter = unpack(archive, &net);
    for server in holders() {
        let disk = Arc::new(FileDisk::open(&net.server(server).join("spent")).unwrap());
        let key = StoreKey::derive(&Folder::new(net.server(server)).identity().unwrap());
        assert!(Records::open(disk, &key, [1; 32]).unwrap().iter().count() > 0);
    }
    let visits = shelf_sdk::home::Home::at(&reporter.path).unwrap().fast_record().unwrap();
    let stored = stored_json(&net, "visits.json");
    let expected = match (stored["linked_at"].as_u64(), stored["starts"].as_u64()) {
        (Some(at), Some(starts)) => serde_json::json!({ "day": at / 86_400, "parts": 16 * starts }),
        _ => stored,
    };
    assert_eq!(serde_json::to_value(visits).unwrap(), expected);

    reporter.run("client start --offline").ok();
    reporter.run("keep").input(PASSPHRASE).ok();
    assert_eq!(ready_titles(&reporter), TITLES);
    reporter.fetch(reporter.run("stories").json()[0]["key"].as_str().unwrap(), "copy").ok();
    assert_eq!(reporter.read("copy"), STORY.as_bytes());
    let added = program("feed address").flag("--feed", net.dir().join("added.feed")).ok();
    let follows = reporter.run("follows").json();
    assert!(follows.as_array().unwrap().iter().any(|it| it["address"] == added.trim()));
}

pub fn assert_opens_online(archive: &Path, check_more: impl FnOnce(&Net)) {
    newsroom::assert_opens(archive, |net| {
        let renews_at = stored_json(net, "allowance.json")["renews_at"].as_u64().unwrap();
        let spent = spent_counts(net);
        if SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() < renews_at {
            assert_eq!(spent, stored_json(net, "spent.json"));
        }
        check_more(net);
    });
}

pub fn holders() -> impl Iterator<Item = usize> {
    (0..SERVERS).filter(|it| Node::Server(*it).is_holder())
}

/// How many spent tokens each holder remembers.
pub fn spent_counts(net: &Net) -> Value {
    let status = |server| program("server status").flag("--dir", net.server(server)).json();
    holders().map(|it| status(it)["metrics"]["witness_spent_tokens"].as_f64().unwrap()).collect()
}
