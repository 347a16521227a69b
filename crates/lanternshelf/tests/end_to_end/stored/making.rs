//! Makes a new archive. Noise does not compress, so it keeps only what a reader cannot do without.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Cursor, Write},
    path::Path,
    sync::Arc,
};

use shelf_admin::volunteer::Folder;
use shelf_format::BlockAddress;
use shelf_net::{identity::ServerId, placement};
use shelf_runtime::{Reach, Threads};
use shelf_store::{Disk, FileDisk, Records, SLOT_BYTES, Store, StoreKey};
use shelf_testnet::{Node, Testnet};
use zip::{ZipWriter, write::SimpleFileOptions};

use super::{
    kept_stories::{SERVERS, holders, spent_counts},
    leak::{self, EDITIONS, WITH_HINTS, WITH_SPARE, ZIP, ZIPPED, ZONES},
    newsroom::{FEED_NAME, PASSPHRASE, STORY, TITLES, ready_titles, steward},
    open_store,
    plans::{self, BOOKMARK, SAVED, SITE, SPARE_ROUND, WITH_DATED_SPARE, WITH_PLAN, WITH_SITE},
    stewards_file,
};
use crate::support::{Home, Net, contents, eventually, program};

/// The holders up to this one are five of eight, which is a feed's quorum.
const LAST_WITH_NOTICES: usize = 7;
/// Records lie in pages of this size, and the store ends with a spare one.
const PAGE_BYTES: u64 = 4096;

#[test]
#[ignore = "makes an archive for a new release"]
fn a_network_is_stored_in_the_target_folder() {
    let net = Net::up(&format!(
        "--servers {SERVERS} --capacity 12MiB --grace 20s --zones {ZONES} --bridges 1"
    ));
    net.fault("kill", 0..SERVERS);
    net.fault("wipe", 0..SERVERS);
    net.fault("restart", 0..SERVERS);
    let seed = program("steward seed --count 2").flag("--network", net.dir().join("network.toml"));
    seed.flag("--pass", net.dir().join("publish.pass")).ok();
    replace_a_steward(&net);
    list_a_port(&net);
    let export = steward(&net, 0, "export").flag("--output", net.dir().join(WITH_SITE));
    export.flag("--site", SITE).ok();
    program("server apply --capacity 11MiB").flag("--dir", net.server(1)).ok();

    publish_a_leak(&net);
    let bridged = net.newcomer("bridged");
    bridged
        .start("--lane desk --no-front-page")
        .flag("--bridges", net.dir().join("bridges.txt"))
        .ok();
    bridged.run("client stop").ok();
    fs::rename(&bridged.path, net.dir().join("bridged")).unwrap();

    let (reporter, pass) = (net.newcomer("home"), net.fresh_path());
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).ok();
    reporter.start("--lane desk --no-front-page --no-steady").flag("--pass", pass).ok();
    run_a_feed(&net, &reporter);
    let allowance = reporter.run("client allowance --json").ok();
    fs::write(net.dir().join("allowance.json"), allowance).unwrap();
    follow_while_locked(&net, &reporter);
    let visits = shelf_sdk::home::Home::at(&reporter.path).unwrap().fast_record().unwrap();
    fs::write(net.dir().join("visits.json"), serde_json::to_string(&visits).unwrap()).unwrap();
    let all_agree = || spent_counts(&net).as_array().unwrap().windows(2).all(|it| it[0] == it[1]);
    eventually("every witness has every token", all_agree);
    assert!(spent_counts(&net)[0].as_f64() > Some(0.0));
    fs::write(net.dir().join("spent.json"), spent_counts(&net).to_string()).unwrap();
    fs::rename(&reporter.path, net.dir().join("home")).unwrap();
    let has_saved = |server| net.server(server).join("roster.toml").exists();
    eventually("the servers save the roster", || (0..SERVERS).all(has_saved));
    net.testnet("down").ok();
    fill_savings(&net);
    grow_until_it_has_hints(&net, WITH_HINTS);
    holders().for_each(|it| thin(&net, it));

    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("stored.zip");
    let mut archive = ZipWriter::new(File::create(&path).unwrap());
    let options = SimpleFileOptions::default().unix_permissions(0o600);
    for (name, bytes) in contents(&net.dir()) {
        if let Some(bytes) = bytes.filter(|_| !name.ends_with("pid")) {
            archive.start_file_from_path(name, options).unwrap();
            archive.write_all(&bytes).unwrap();
        }
    }
    archive.finish().unwrap();
    plans::assert_opens(&path);
    println!("stored in {}", path.display());
}

/// Gives steward 2 a new key, as after a theft. `network.toml` still names the old one.
fn replace_a_steward(net: &Net) {
    let (testnet, node) = (Testnet::open(&net.dir()).unwrap(), Node::Steward(2));
    let old = stewards_file(net, 0).network.stewards[2].id;
    net.fault("kill --stewards", [2]);
    fs::remove_dir_all(testnet.folder(node)).unwrap();
    let card = steward(net, 2, &format!("init --address {}", testnet.plan.address(node))).ok();
    fs::copy(testnet.network_path(), testnet.folder(node).join("network.toml")).unwrap();
    net.fault("restart --stewards", [2]);
    for voter in 0..2 {
        steward(net, voter, &format!("change replace {old} {card}")).ok();
    }
    // The command fails while the newcomer catches up, and prints all the same.
    let status = || steward(net, 2, "status --json").output().stdout;
    eventually("it takes office", || {
        serde_json::from_slice(&status()).is_ok_and(|it: serde_json::Value| it["caught_up"] == true)
    });
}

/// Gives one guard a monthly plan and a faster port, which the stewards approve.
fn list_a_port(net: &Net) {
    let path = net.server(WITH_PLAN).join("server.toml");
    let settings = fs::read_to_string(&path).unwrap();
    let others = Vec::from_iter(settings.lines().filter(|it| !it.starts_with("bandwidth")));
    let plan = "bandwidth = \"1000 TB/month\"\nport_speed = \"10 Gbit/s\"";
    fs::write(&path, format!("{plan}\n{}\n", others.join("\n"))).unwrap();
    net.fault("kill", [WITH_PLAN]);
    net.fault("restart", [WITH_PLAN]);
    program("server apply").flag("--dir", net.server(WITH_PLAN)).ok();
    for voter in 0..2 {
        let queue = steward(net, voter, "queue").json();
        let number = &queue.as_array().unwrap().last().unwrap()["number"];
        steward(net, voter, &format!("approve {number}")).ok();
    }
    eventually("it is in force", || (0..3).all(|it| plans::lists_the_port(net, it)));
}

/// A server would take days to save this much.
fn fill_savings(net: &Net) {
    let written = shelf_runtime::run(Threads::ONE, async |machine| {
        let host = machine.client_host(Reach::direct(true));
        Ok(plans::savings_file(net).write(&host, SAVED).await?)
    });
    written.unwrap();
}

/// Posts a story and a correction, makes the feed the front page, and keeps it followed.
fn run_a_feed(net: &Net, reporter: &Home) {
    let feed = net.dir().join("lantern.feed");
    let address = program("feed create").flag("--output", &feed).flag("--name", FEED_NAME).ok();
    for voter in 0..2 {
        steward(net, voter, &format!("front-page {address}")).ok();
    }
    reporter.write("memo.txt", STORY);
    let key = reporter.publish("memo.txt");
    for (title, flags) in TITLES.into_iter().zip(["", "--replaces 1"]) {
        let post = reporter.run(&format!("feed post {flags}")).flag("--feed", &feed);
        post.flag("--title", title).input(&key).ok();
    }
    reporter.run("follow").input(address).ok();
    eventually("the stories arrive", || ready_titles(reporter) == TITLES);
    reporter.run("keep --size 64KiB").input(PASSPHRASE).ok();
}

/// Two editions of one folder, of which the second builds on the first.
fn publish_a_leak(net: &Net) {
    let (reporter, mut base) = (net.publisher("--lane desk"), None);
    for edition in EDITIONS {
        for (path, text) in leak::originals(edition) {
            reporter.write(&format!("{edition}/{path}"), text);
        }
        let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
        zip.start_file(ZIPPED.0, SimpleFileOptions::default()).unwrap();
        zip.write_all(ZIPPED.1.as_bytes()).unwrap();
        reporter.write(&format!("{edition}/{ZIP}"), zip.finish().unwrap().into_inner());

        let mut publish = reporter.run("publish --yes").arg(edition);
        if let Some(key) = &base {
            publish = publish.flag("--base", key);
        }
        fs::write(base.insert(net.dir().join(format!("{edition}.txt"))), publish.ok()).unwrap();
    }
}

fn grow_until_it_has_hints(net: &Net, server: usize) {
    let path = net.server(server).join("server.toml");
    let settings = fs::read_to_string(&path).unwrap();
    let old = settings.lines().find(|line| line.starts_with("capacity")).unwrap();
    fs::write(&path, settings.replace(old, "capacity = \"200MiB\"")).unwrap();
    program("server resize").flag("--dir", net.server(server)).ok();
    let store = open_store(net, server);
    (0..store.hint_pages()).for_each(|page| store.mend_hints(page));
}

/// Leaves the client stopped, with a follow in `kept-changes`.
fn follow_while_locked(net: &Net, reporter: &Home) {
    let create = program("feed create --name Added").flag("--output", net.dir().join("added.feed"));
    reporter.run("client stop").ok();
    reporter.run("client start --offline").ok();
    reporter.run("follow").input(create.ok()).ok();
    reporter.run("client stop").ok();
}

/// Leaves one copy of the even data columns and the parity, and zeros in the free slots. Only a
/// quorum of the holders keep their notices.
fn thin(net: &Net, server: usize) {
    let folder = Folder::new(net.server(server));
    let (identity, roster) =
        (folder.identity().unwrap(), stewards_file(net, 0).directory().current());
    let is_kept = |address: &BlockAddress| {
        let first = placement::holders(roster.ring(), address.position())[0];
        let is_odd_data = address.column % 2 == 1 && address.column < 16;
        first.id() == ServerId::of(&identity) && !is_odd_data
    };
    let disk = Arc::new(FileDisk::open(&net.server(server).join("blocks")).unwrap());
    let key = StoreKey::derive(&identity);
    let store = Store::open(disk.clone(), &key, shelf_runtime::random()).unwrap();
    let hint_slot = (store.hint_pages() > 0).then_some(0);
    let (mut kept, mut last) = (BTreeSet::from_iter(hint_slot), None);
    let survey = folder.scan(|slot, block| match is_kept(&block.address) {
        true => {
            kept.insert(u64::from(slot));
            last = Some(block.clone());
        }
        false => store.remove(&block.address).unwrap(),
    });
    let slots = survey.unwrap().slots as u64;
    let first_slot = disk.len() - PAGE_BYTES - slots * SLOT_BYTES as u64;
    for slot in (0..slots).filter(|slot| !kept.contains(slot)) {
        disk.write_at(first_slot + slot * SLOT_BYTES as u64, &[0; SLOT_BYTES]).unwrap();
    }
    // So small a fleet gives none by itself, and keeps no bookmark.
    match server {
        WITH_SPARE => store.put_spare(&last.unwrap(), None).unwrap(),
        WITH_DATED_SPARE => {
            store.put_spare(&last.unwrap(), Some(SPARE_ROUND)).unwrap();
            store.set_spare_note(&BOOKMARK).unwrap();
        }
        _ => {}
    }
    ["notices", "spent"]
        .iter()
        .for_each(|name| zero_free_pages(&net.server(server).join(name), &key));
    if server > LAST_WITH_NOTICES {
        fs::remove_file(net.server(server).join("notices")).unwrap();
    }
}

/// A page is free if the file has as many records without it.
fn zero_free_pages(path: &Path, key: &StoreKey) {
    let disk = Arc::new(FileDisk::open(path).unwrap());
    let count = || Records::open(disk.clone(), key, [1; 32]).unwrap().iter().count();
    let (all, mut page) = (count(), [0; PAGE_BYTES as usize]);
    for offset in (0..disk.len()).step_by(page.len()) {
        disk.read_at(offset, &mut page).unwrap();
        disk.write_at(offset, &[0; PAGE_BYTES as usize]).unwrap();
        if count() < all {
            disk.write_at(offset, &page).unwrap();
        }
    }
}
