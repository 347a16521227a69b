//! A home that is started, erased, deleted or crowded at an awkward moment.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::net::UnixStream,
    thread::sleep,
    time::Duration,
};

use lanternshelf::control::{self, Reply, Request};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shelf_runtime::{files, process::PidFile};

use crate::support::{Net, eventually, is_alive};

#[test]
fn erase_needs_consent_and_waits_for_a_start_that_is_writing() {
    let net = Net::shared();
    let client = net.publisher("--offline");
    client.shell("shelf client erase").fails_with(&["no terminal", "--yes"]);
    client.run("client stop").ok();

    // As a start does.
    let turn = File::open(&client.path).unwrap();
    turn.lock().unwrap();
    let mut erase = client.run("client erase --yes").begin();
    sleep(Duration::from_secs(1));
    assert!(erase.try_wait().unwrap().is_none(), "it did not wait");
    client.write("home/saved.pass", "given just now");
    turn.unlock().unwrap();
    assert!(erase.wait().unwrap().success() && !client.path.exists());
}

#[test]
fn a_start_does_not_wait_for_one_that_waits_for_the_network() {
    let net = Net::shared();
    let client = net.newcomer("home");
    // A proxy that never answers.
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut first = client.start(&format!("--socks5 {}", proxy.local_addr().unwrap())).begin();
    eventually("the client runs", || client.run("client status").output().status.success());
    client.start("--offline").fails_with(&["already running online"]);
    assert!(first.try_wait().unwrap().is_none());
    client.run("client stop").ok();
    assert!(!first.wait().unwrap().success());
}

#[test]
fn a_client_whose_home_is_deleted_ends_and_leaves_the_next_home_alone() {
    let net = Net::shared();
    let client = net.reader("");
    let pid = client.pid();
    fs::remove_dir_all(&client.path).unwrap();
    fs::create_dir(&client.path).unwrap();
    let mut waited = 0;
    while is_alive(pid) && waited < 600 {
        sleep(Duration::from_millis(100));
        waited += 1;
    }
    if is_alive(pid) {
        crate::support::kill(pid);
        panic!("it runs on");
    }
    assert_eq!(client.path.read_dir().unwrap().count(), 0);
}

#[test]
fn nothing_is_saved_where_a_guarded_folder_used_to_be() {
    let place = tempfile::tempdir().unwrap();
    let home = place.path().join("home");
    fs::create_dir(&home).unwrap();
    let _guard = PidFile::claim(&home).unwrap().guard(&home);
    files::write_secret(&home.join("follows"), "old").unwrap();
    fs::remove_dir_all(&home).unwrap();
    fs::create_dir(&home).unwrap();
    for name in ["lock", "follows"] {
        fs::write(home.join(name), "new").unwrap();
    }
    files::write_secret(&home.join("follows"), "old").unwrap_err();
    assert_eq!(fs::read(home.join("follows")).unwrap(), b"new");
}

#[test]
fn a_first_start_as_root_leaves_a_shared_folder_to_its_user() {
    // Only root can play both parts.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let (net, place) = (Net::shared(), tempfile::tempdir_in("/tmp").unwrap());
    let mut client = net.newcomer("home");
    client.path = place.path().into();
    client.shell(&format!("cd {:?}; touch notes; chmod 755 .; chown -R 12345 .", client.path)).ok();
    client.start("--offline").flag("--pass", net.dir().join("publish.pass")).ok();
    assert_eq!(client.shell(&format!("find {:?} ! -uid 12345", client.path)).ok(), "");
}

#[test]
fn a_disk_with_no_room_for_another_file_does_not_stop_a_start() {
    let net = Net::shared();
    let client = net.newcomer("home");
    // Not every system lets a user mount a disk of their own.
    if !client.shell("unshare -rm mount -t tmpfs tmpfs .").output().status.success() {
        return;
    }
    let network = net.dir().join("network.toml");
    let steps = format!(
        "set -e; mkdir home; mount -t tmpfs -o nr_inodes=50 tmpfs home
        shelf client start --offline --network {network:?}; shelf client stop
        for name in $(seq 50); do touch home/$name 2>/dev/null || break; done
        shelf client start --offline; shelf client stop"
    );
    client.shell(&format!("unshare -rm {}", client.shell_line(&steps))).ok();
}

#[test]
fn any_number_of_fetches_wait_and_the_status_is_still_given() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let net = Net::shared();
    let writer = net.publisher("--lane newsroom");
    let (key, client) = (writer.publish(net.file(1 << 20)), net.reader(""));
    let fetch = |number: usize| {
        let (key, output) = (key.clone().into(), client.at(&number.to_string()).into());
        let request = Request::Fetch { key, output, only: None, replace: false, umask: 0o077 };
        let mut socket = UnixStream::connect(client.path.join("control")).unwrap();
        let _ = socket.write_all(&control::frame(&(control::VERSION, request)));
        socket
    };
    let mut fetches: Vec<_> = (0..1100).map(fetch).collect();
    client.status();
    let (last, mut length) = (fetches.last_mut().unwrap(), [0; 4]);
    last.read_exact(&mut length).unwrap();
    let mut reply = vec![0; u32::from_le_bytes(length) as usize];
    last.read_exact(&mut reply).unwrap();
    assert!(matches!(control::decode(&reply).unwrap(), Reply::Progress(_)));
}
