//! The formats that came with version 0.8: port speeds, savings, a network's site, dated spare
//! copies, and search indexes that know which files they lack.
//!
//! A holder's bookmark and a home's day of scouting lapse, so tests beside their code pin their bytes.

use std::{fs, path::Path, sync::Arc};

use serde_json::Value;
use shelf_runtime::RecordsAt;
use shelf_server::savings::{Levels, SavingsFile};

use super::{
    archive,
    leak::{self, EDITIONS},
    newsroom::steward,
    open_store, unpack,
};
use crate::support::{Net, eventually, program};

/// The guard that has a monthly plan and a faster port.
pub const WITH_PLAN: usize = 0;
pub const PORT_BYTES_A_SECOND: u64 = 1_250_000_000;
/// A quarter full, and three quarters.
pub const SAVED: Levels = Levels { repair: 16, links: 48 };
pub const WITH_DATED_SPARE: usize = 8;
pub const SPARE_ROUND: u32 = 2314;
/// What that holder's store has as its note: a bookmark in the same round.
pub const BOOKMARK: [u8; 14] = [1, 0x8a, 0x12, 9, 3, 0, 2, 0, 1, 0, 4, 0, 5, 0];
pub const SITE: &str = "https://example.org/read/";
/// The network file that names the site.
pub const WITH_SITE: &str = "with-site.toml";

#[test]
fn what_version_0_8_stored_opens_whole() {
    assert_opens(&archive("0.8"));
}

pub fn assert_opens(archive: &Path) {
    let net = Net::unmade();
    unpack(archive, &net);
    assert_eq!(savings_file(&net).levels(), SAVED);
    let store = open_store(&net, WITH_DATED_SPARE);
    let spares = Vec::from_iter((0..store.slots() as u32).filter_map(|it| store.recover_spare(it)));
    assert_eq!(Vec::from_iter(spares.iter().map(|it| it.round)), [Some(SPARE_ROUND)]);
    assert!(store.get_spare(spares[0].position).is_some());
    assert_eq!(store.spare_note(), BOOKMARK);

    leak::assert_opens(archive, |net| {
        assert_the_plan_is_kept(net);
        assert_the_site_and_the_index_are_read(net);
    });
}

pub fn savings_file(net: &Net) -> SavingsFile {
    SavingsFile::open(Arc::new(RecordsAt(net.server(WITH_PLAN).join("savings"))))
}

pub fn lists_the_port(net: &Net, index: usize) -> bool {
    // The command fails while a steward catches up, and prints all the same.
    let printed = steward(net, index, "status --all --json").output().stdout;
    let status: Value = serde_json::from_slice(&printed).unwrap_or_default();
    let mut servers = status["servers"].as_array().into_iter().flatten();
    servers.any(|it| it["port"] == PORT_BYTES_A_SECOND)
}

fn assert_the_plan_is_kept(net: &Net) {
    eventually("the stewards list the port", || (0..3).all(|it| lists_the_port(net, it)));
    let status = program("server status").flag("--dir", net.server(WITH_PLAN)).json();
    assert_eq!(status["metrics"]["savings_links_percent"].as_f64(), Some(75.0));
}

fn assert_the_site_and_the_index_are_read(net: &Net) {
    let reader = net.newcomer("with-site");
    reader.run("client start --lane desk").flag("--network", net.dir().join(WITH_SITE)).ok();
    let key = fs::read(net.dir().join(format!("{}.txt", EDITIONS[1]))).unwrap();
    reader.run("qr").flag("--link", SITE).input(&key).ok();
    reader.run("qr --link https://example.com/").input(&key).fails_with(&[SITE]);
    // Of an older index, a search says that any file may lack words.
    let found = reader.run("search --no-snippets n1234").input(&key).json();
    assert!(found["total"] == 1 && found["not_indexed"] == 0, "{found}");
}
