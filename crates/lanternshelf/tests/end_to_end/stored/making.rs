//! Makes a new archive. Noise does not compress, so it keeps only what a reader cannot do without.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    path::Path,
    sync::Arc,
};

use shelf_admin::volunteer::Folder;
use shelf_format::{BlockAddress, Pass};
use shelf_net::roster::House;
use shelf_store::{Disk, FileDisk, SLOT_BYTES, Store, StoreKey};
use zip::{ZipWriter, write::SimpleFileOptions};

use super::{PUBLICATIONS, assert_opens, write_originals};
use crate::support::{Net, contents, eventually, program};

const SERVERS: usize = 12;
/// The store ends with a spare header of this size.
const PAGE_BYTES: u64 = 4096;

#[test]
#[ignore = "makes an archive for a new release"]
fn a_network_is_stored_in_the_target_folder() {
    let net = Net::up(&format!("--servers {SERVERS} --capacity 8MiB"));
    net.fault("kill", 0..SERVERS);
    net.fault("wipe", 0..SERVERS);
    net.fault("restart", 0..SERVERS);
    let seed = program("steward seed --count 2").flag("--network", net.dir().join("network.toml"));
    seed.flag("--pass", net.dir().join("publish.pass")).ok();
    retire_a_pass(&net);

    let client = net.publisher("--lane newsroom");
    write_originals(&client);
    fs::create_dir(net.dir().join("keys")).unwrap();
    for name in PUBLICATIONS {
        let key = client.publish(client.at("originals").join(name));
        fs::write(net.dir().join("keys").join(name), key).unwrap();
    }
    client.run("client stop").ok();
    fs::rename(&client.path, net.dir().join("home")).unwrap();
    net.testnet("down").ok();
    (0..SERVERS).for_each(|server| thin(&net, server));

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
    assert_opens(&path);
    println!("stored in {}", path.display());
}

/// Gives the stewards and the servers newer lists to save than the founding ones.
fn retire_a_pass(net: &Net) {
    let id = shelf_net::identity::ServerId(Pass::from_seed(shelf_runtime::random()).key().0);
    for steward in 0..3 {
        for verb in ["accept", "retire"] {
            let folder = net.dir().join(format!("stewards/{steward}"));
            program(&format!("steward pass {verb} {id}")).flag("--dir", folder).ok();
        }
    }
    let has_saved = |server| net.server(server).join("roster.toml").exists();
    eventually("the servers save the roster", || (0..SERVERS).all(has_saved));
}

/// Leaves one copy of the even data columns and the parity, and zeros in the free slots.
fn thin(net: &Net, server: usize) {
    let is_kept = |address: &BlockAddress| {
        let keeper = [House::Middle, House::Courier][usize::from(address.column / 2 % 2)];
        let is_odd_data = address.column % 2 == 1 && address.column < 16;
        server % 3 == keeper.index() && !is_odd_data
    };
    let folder = Folder::new(net.server(server));
    let disk = Arc::new(FileDisk::open(&net.server(server).join("blocks")).unwrap());
    let key = StoreKey::derive(&folder.identity().unwrap());
    let store = Store::open(disk.clone(), &key, shelf_runtime::random()).unwrap();
    let mut kept = BTreeSet::new();
    let survey = folder.scan(|slot, block| match is_kept(&block.address) {
        true => _ = kept.insert(u64::from(slot)),
        false => store.remove(&block.address).unwrap(),
    });
    let slots = survey.unwrap().slots as u64;
    let first_slot = disk.len() - PAGE_BYTES - slots * SLOT_BYTES as u64;
    for slot in (0..slots).filter(|slot| !kept.contains(slot)) {
        disk.write_at(first_slot + slot * SLOT_BYTES as u64, &[0; SLOT_BYTES]).unwrap();
    }
}
