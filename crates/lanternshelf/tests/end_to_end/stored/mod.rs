//! Networks that released versions stored, which every later version must open.
//!
//! Each archive here is a test network's folder, with a reporter's `home` and what else the test
//! needs added. Never change or remove one: when a format changes, add another.

mod kept_stories;
mod leak;
mod making;
mod newsroom;
mod plans;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};

use shelf_admin::volunteer::Folder;
use shelf_format::{Pass, Stripe};
use shelf_runtime::files;
use shelf_store::{FileDisk, Store, StoreKey};
use shelf_testnet::{Node, Testnet, Topology};

use shelf_net::{
    identity::{Contact, ServerId},
    roster::{House, Known, NetworkFile},
};

use crate::support::{Home, Net, contents, eventually, program};

const PUBLICATIONS: [&str; 4] = ["empty", "memo.txt", "ledger.csv", "leak"];

/// Every file's path and bytes. The memo is too short to compress, the ledger is compressed and
/// long enough for a second level of index, and the folder takes two stacks.
fn originals() -> [(&'static str, Vec<u8>); 6] {
    let mut noise = vec![0; 600_000];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    [
        ("empty", Vec::new()),
        ("memo.txt", "The minister knew.".into()),
        ("ledger.csv", "2027-01-05,paid,100\n".repeat(900_000).into()),
        ("leak/empty", Vec::new()),
        ("leak/video.bin", noise),
        ("leak/گزارش/報告.txt", "names are kept exactly\n".repeat(3000).into()),
    ]
}

#[test]
fn the_network_that_version_0_1_stored_gives_back_every_file() {
    let net = Net::unmade();
    let client = unpack(&archive("0.1"), &net);
    assert_blocks_are_where_the_ring_says(&net);
    move_to_free_addresses(&net);
    net.testnet("up").ok();

    // The lane and the pass are the remembered ones.
    client.start("").ok();
    assert_eq!(client.status()["lane"], "newsroom");
    fs::create_dir(client.at("copies")).unwrap();
    for name in PUBLICATIONS {
        let key = fs::read(net.dir().join("keys").join(name)).unwrap();
        client.fetch(&key, client.at("copies").join(name)).ok();
        let listed = client.run("list").input(&key).ok();
        assert!(name == "leak" || listed.ends_with(&format!("\t{name}\n")), "{listed}");
    }
    write_originals(&client);
    assert!(contents(&client.at("copies")) == contents(&client.at("originals")));

    let new = net.file(1000);
    client.assert_fetches(&client.publish(&new), &new);
    net.testnet("down").ok();
}

/// Version 0.2 was killed right after it returned the key of `late.txt`, whose new stripe is on no
/// guard yet. Of the three older stripes one copy is kept, and every other column is on a guard.
/// So nothing can be read unless the guards hand over what they have.
#[test]
fn the_network_that_version_0_2_stored_before_a_handover_survives_a_killed_upgrade() {
    let net = Net::unmade();
    let client = unpack(&archive("0.2"), &net);
    let check = |server| program("server upgrade-check").flag("--dir", net.server(server));
    assert!(check(0).ok().contains("enough room"));
    move_to_free_addresses(&net);
    net.testnet("up").ok();
    net.fault("kill", 0..12);
    net.fault("restart", 0..12);

    let size = |guard| net.server(guard).join("blocks").metadata().unwrap().len();
    eventually("guards free their disks", || (0..12).step_by(3).all(|it| size(it) < 100_000));
    eventually("every block has three holders", || net.is_whole());
    assert_eq!(net.census()["blocks"], 4 * shelf_format::COLUMNS);
    // A guard starts again from what is left of its store.
    net.testnet("down").ok();
    net.testnet("up").ok();
    client.start("").ok();
    let late = "This was published a moment before the upgrade.";
    for (name, text) in [("memo.txt", "The minister knew."), ("late.txt", late)] {
        client.fetch(fs::read(net.dir().join("keys").join(name)).unwrap(), client.at(name)).ok();
        assert_eq!(fs::read_to_string(client.at(name)).unwrap(), text);
    }
    let new = net.file(1000);
    client.assert_fetches(&client.publish(&new), &new);
}

#[test]
fn the_check_before_an_upgrade_says_how_much_room_to_add() {
    let net = Net::unmade();
    unpack(&archive("0.2"), &net);
    let (folder, roster) =
        (Folder::new(net.server(1)), stewards_file(&net, 0).directory().current());
    let identity = folder.identity().unwrap();
    let store = open_store(&net, 1);
    let stripes = (0..).map(|filler| Stripe::padded(&[], &[filler; 32]));
    let mut blocks = stripes.flat_map(|stripe| {
        let stamp = Pass::from_seed([1; 32]).stamp(&stripe.name());
        (0..shelf_format::COLUMNS as u8).map(move |column| stripe.block(column, stamp))
    });
    let mut fill_to = |percent| {
        while 100 * store.len() < percent * store.slots() {
            let block = blocks.next().unwrap();
            let first = roster.ring().candidates(block.address.position(), House::Middle).next();
            if first.unwrap().id() == ServerId::of(&identity) {
                store.put(&[block]).unwrap();
            }
        }
        program("server upgrade-check").flag("--dir", net.server(1))
    };
    assert!(fill_to(40).ok().contains("enough room"));
    fill_to(70).fails_with(&["add 2", "MiB", "nothing is lost"]);
}

/// B1060. The third steward and the servers may know of decisions that these two have missed.
#[test]
fn two_stewards_sign_no_first_snapshot_until_the_servers_are_upgraded() {
    let net = Net::unmade();
    unpack(&archive("0.2"), &net);
    move_to_free_addresses(&net);
    let steward = |index: usize, words: &str| {
        program(&format!("steward {words}"))
            .flag("--dir", net.dir().join(format!("stewards/{index}")))
    };
    let status = || -> serde_json::Value {
        serde_json::from_slice(&steward(0, "status --json").output().stdout).unwrap_or_default()
    };
    // With no saved lists they would count as restored, and wait for that reason.
    for saved in (0..2).map(|it| net.dir().join(format!("stewards/{it}/roster.toml"))) {
        fs::copy(net.dir().join("network.toml"), saved).unwrap();
    }
    net.fault("restart --stewards", 0..2);
    eventually("they hear each other", || status()["stewards_heard"] == 1);
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(status()["caught_up"], false);
    net.fault("restart", 0..12);
    eventually("the servers bring them up to date", || status()["caught_up"] == true);
}

fn archive(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/end_to_end/stored/{version}.zip"))
}

/// Returns the reporter's home.
fn unpack<'a>(archive: &Path, net: &'a Net) -> Home<'a> {
    zip::ZipArchive::new(File::open(archive).unwrap()).unwrap().extract(net.dir()).unwrap();
    let client = net.newcomer("home");
    fs::rename(net.dir().join("home"), &client.path).unwrap();
    client
}

fn open_store(net: &Net, server: usize) -> Store {
    let key = StoreKey::derive(&Folder::new(net.server(server)).identity().unwrap());
    let disk = Arc::new(FileDisk::open(&net.server(server).join("blocks")).unwrap());
    Store::open(disk, &key, shelf_runtime::random()).unwrap()
}

fn write_originals(client: &Home) {
    for (path, bytes) in originals() {
        client.write(&format!("originals/{path}"), bytes);
    }
}

/// Twelve servers are all searched, so a fetch alone would not notice that the ring had changed.
fn assert_blocks_are_where_the_ring_says(net: &Net) {
    let roster = stewards_file(net, 0).directory().current();
    for folder in (0..roster.len()).map(|index| Folder::new(net.server(index))) {
        let member = roster.member(&ServerId::of(&folder.identity().unwrap())).unwrap();
        let survey = folder.scan(|_, block| {
            let first = roster.ring().candidates(block.address.position(), member.house).next();
            assert_eq!(first, Some(member));
        });
        assert_eq!(survey.unwrap().damaged, 0);
    }
}

/// Does what the stewards and volunteers would if every machine got a new address, before any of
/// them runs. Ring points do not depend on addresses, so the blocks stay in place.
fn move_to_free_addresses(net: &Net) {
    let old = Testnet::open(&net.dir()).unwrap();
    let Topology { servers, stewards, capacity, grace_seconds, .. } = old.plan;
    let new = Topology::new(servers, stewards, capacity, grace_seconds).unwrap();
    let readdress = |path: &Path, node| {
        let [from, to] = [&old.plan, &new].map(|plan| plan.address(node).to_string());
        fs::write(path, fs::read_to_string(path).unwrap().replace(&from, &to)).unwrap();
    };
    readdress(&net.dir().join("testnet.toml"), Node::Server(0));
    for node in new.nodes() {
        readdress(&old.folder(node).join(format!("{}.toml", node.role())), node);
    }

    let moved = |contact: &Contact| {
        let node = old.plan.nodes().find(|node| contact.address == old.plan.address(*node).into());
        Contact { address: new.address(node.unwrap()).into(), ..*contact }
    };
    let mut network = files::read_network(&old.network_path()).unwrap().network;
    network.stewards = network.stewards.iter().map(moved).collect();
    let next_list = |index| {
        let key = old.folder(Node::Steward(index)).join("identity.key");
        let key = files::read_identity(&key).unwrap();
        let (known, slot) =
            (stewards_file(net, index).directory().known(), network.steward(&ServerId::of(&key)));
        known
            .old_lists()
            .find(|it| Some(it.steward.into()) == slot)
            .unwrap()
            .moved(&network, &key, moved)
    };
    let known = Known::from_parts(
        network.clone(),
        None,
        Vec::new(),
        (0..stewards).map(next_list).collect(),
    );
    fs::write(old.network_path(), NetworkFile::of(&known.unwrap()).to_toml()).unwrap();
}

/// The lists that a steward has saved, or else the founding ones.
fn stewards_file(net: &Net, index: usize) -> NetworkFile {
    let saved = net.dir().join(format!("stewards/{index}/roster.toml"));
    files::read_network(&if saved.exists() { saved } else { net.dir().join("network.toml") })
        .unwrap()
}
