//! The formats that came with version 0.3: feeds, reporters' passes and a change of stewards.

use std::{fs, net::TcpListener, path::Path};

use serde_json::Value;
use shelf_admin::volunteer::Folder;
use shelf_net::{identity::ServerId, placement};
use shelf_runtime::files;
use shelf_testnet::{Node, Testnet};

use super::{archive, stewards_file, unpack};
use crate::support::{Home, Net, Run, eventually, program};

pub const FEED_NAME: &str = "The Lantern";
/// The second entry corrects the first.
pub const TITLES: [&str; 2] = ["Minister met lobbyist", "وزیر: on Tuesday"];
pub const STORY: &str = "The minister knew.";
pub const PASSPHRASE: &str = "correct horse, café";

#[test]
fn the_network_that_version_0_3_stored_keeps_its_feed_its_pass_and_its_new_steward() {
    assert_opens(&archive("0.3"), |_| {});
}

/// `check_more` gets the running network, before anything new is spent.
pub fn assert_opens(archive: &Path, check_more: impl FnOnce(&Net)) {
    // Declared first, so that it outlasts the servers.
    let _turn;
    let net = Net::unmade();
    let reporter = unpack(archive, &net);
    _turn = reserve_addresses(&net);
    assert_blocks_are_with_their_first_holders(&net);
    net.testnet("up").ok();

    // The newcomer has only the founding file, in which the feed and the new steward are unknown.
    let newcomer = net.reader("--lane desk");
    eventually("the front page arrives", || ready_titles(&newcomer) == TITLES);
    let first = &newcomer.run("stories").json()[1];
    assert!(first["feed"] == FEED_NAME && first["replaced_by"] == 2, "{first}");
    let key = first["key"].as_str().unwrap();
    newcomer.fetch(key, "copy").ok();
    assert_eq!(newcomer.read("copy"), STORY.as_bytes());

    let successor = files::read_identity(&net.dir().join("stewards/2/identity.key")).unwrap();
    let names_successor = |path: &Path| {
        let stewards = files::read_network(path).unwrap().network.stewards;
        stewards.iter().any(|steward| steward.id == ServerId::of(&successor))
    };
    steward(&net, 2, "export").flag("--output", newcomer.at("new.toml")).ok();
    assert!(names_successor(&newcomer.at("new.toml")));
    assert!(!names_successor(&net.dir().join("network.toml")));

    reporter.run("client start").ok();
    assert_allowance_is_as_stored(&net, &reporter);
    check_more(&net);
    assert_eq!(reporter.run("follows").json(), Value::Array(Vec::new()));
    reporter.run("keep").input(PASSPHRASE).ok();
    assert_eq!(reporter.run("stories").json()[0]["title"], TITLES[1]);
    let post =
        reporter.run("feed post --title Later").flag("--feed", net.dir().join("lantern.feed"));
    assert_eq!(post.input(key).ok().trim(), "3");
    eventually("repair restores what was left out", || net.is_whole());
}

/// Oldest first.
pub fn ready_titles(home: &Home) -> Vec<String> {
    let stories = home.run("stories").json();
    let ready = stories.as_array().unwrap().iter().rev().filter(|story| story["ready"] == true);
    ready.map(|story| story["title"].as_str().unwrap().into()).collect()
}

pub fn stored_json(net: &Net, name: &str) -> Value {
    serde_json::from_slice(&fs::read(net.dir().join(name)).unwrap()).unwrap()
}

pub fn steward(net: &Net, index: usize, words: &str) -> Run {
    program(&format!("steward {words}")).flag("--dir", net.dir().join(format!("stewards/{index}")))
}

/// The addresses are in signed records, so they stay, and runs on one machine take turns at them.
fn reserve_addresses(net: &Net) -> TcpListener {
    let mut address = Testnet::open(&net.dir()).unwrap().plan.address(Node::Server(0));
    address.set_port(address.port() - 1);
    let mut turn = None;
    eventually("another run of this test ends", || {
        turn = TcpListener::bind(address).ok();
        turn.is_some()
    });
    turn.unwrap()
}

/// Twelve servers are all searched, so a fetch alone would not notice that placement had changed.
fn assert_blocks_are_with_their_first_holders(net: &Net) {
    let roster = stewards_file(net, 0).directory().current();
    for folder in (0..roster.len()).map(|index| Folder::new(net.server(index))) {
        let id = ServerId::of(&folder.identity().unwrap());
        let survey = folder.scan(|_, block| {
            assert_eq!(placement::holders(roster.ring(), block.address.position())[0].id(), id);
        });
        assert_eq!(survey.unwrap().damaged, 0);
    }
}

/// What was spent stays spent until the period ends. After that, the stewards' ledgers renew it.
fn assert_allowance_is_as_stored(net: &Net, reporter: &Home) {
    let stored = stored_json(net, "allowance.json");
    assert!(stored["left_bytes"].as_u64() < stored["total_bytes"].as_u64());
    let listed = format!("{}:4MiB\n", stored["pass_id"].as_str().unwrap());
    (0..3).for_each(|index| assert_eq!(steward(net, index, "pass list").ok(), listed));
    eventually("the allowance is as expected", || {
        let now = reporter.run("client allowance").json();
        let is_renewed = now["renews_at"] != stored["renews_at"];
        now["left_bytes"] == stored[if is_renewed { "total_bytes" } else { "left_bytes" }]
    });
}
