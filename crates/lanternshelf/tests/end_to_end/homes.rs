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

use crate::support::{Home, Net, contents, eventually, is_alive};

/// Not every system lets a user make namespaces of their own.
pub fn has_containers(client: &Home) -> bool {
    client.shell("unshare -rmpf mount -t tmpfs tmpfs .").output().status.success()
}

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
    if !has_containers(&client) {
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
        let request =
            Request::Fetch { key, output, only: None, replace: false, umask: 0o077, folder: None };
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

#[test]
fn b5066_fetches_wait_their_turn_where_few_files_may_be_open() {
    let net = Net::shared();
    let (file, client) = (net.file(30_000), net.reader("--lane desk"));
    client.write("key", net.publisher("--lane newsroom").publish(&file));
    let steps = "set -e; shelf client stop; (ulimit -n 320; shelf client start)
        for name in $(seq 250); do shelf fetch --output $name < key & fetches+=($!); done
        shelf client status
        for fetch in ${fetches[@]}; do wait $fetch; done";
    client.shell(steps).ok();
    let content = fs::read(file).unwrap();
    assert!((1..=250).all(|name| client.read(&name.to_string()) == content));
}

#[test]
fn commands_in_a_container_claim_nothing_that_they_have_not_done() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    if !has_containers(&client) {
        return;
    }
    client.write("memo", "text");
    client.write("key", client.publish("memo"));
    let inside = |line: &str| client.shell(&format!("unshare -rmpf {}", client.shell_line(line)));
    inside("shelf client stop").fails_with(&["container"]);
    inside("shelf client erase --yes").fails_with(&["container"]);
    inside("shelf client start --socks5 127.0.0.1:9").fails_with(&["other settings"]);
    client.start("").ok();

    fs::create_dir(client.at("private")).unwrap();
    let fetch = "mount -t tmpfs tmpfs private; shelf fetch --output private/copy <key";
    inside(fetch).fails_with(&["container"]);
    assert!(contents(&client.at("private")).is_empty());
    inside("shelf fetch --output copy <key").ok();
    assert_eq!(client.read("copy"), b"text");
}

#[test]
fn a_start_accepts_only_a_client_that_runs_as_was_asked() {
    let net = Net::shared();
    let client = net.reader("--lane reader");
    let settings = String::from_utf8(client.read("home/client.toml")).unwrap();
    client.write("home/client.toml", settings.replace("\"reader\"", "\"desk\""));
    client.start("--lane desk").fails_with(&["other settings"]);
}

#[test]
fn another_networks_file_takes_nothing_from_a_home() {
    let (net, other) = (Net::shared(), Net::small());
    let (reporter, reader) = (net.publisher("--offline"), net.reader("--offline"));
    let go = |home: &Home| {
        home.run("client stop").ok();
        home.run("client start --offline").flag("--network", other.dir().join("network.toml"))
    };
    let refused = go(&reporter);
    let before = contents(&reporter.path);
    refused.fails_with(&["another network's", "--home"]);
    assert!(contents(&reporter.path) == before);
    go(&reader).ok();

    reporter.write("home/saved-network.toml", "damaged");
    reporter.start("--offline").ok();
    assert_eq!(reporter.status()["has_pass"], true);
}

#[test]
fn a_running_client_takes_in_a_newer_network_file() {
    let net = Net::small();
    let client = net.reader("--offline");
    let server = crate::support::program("server status").flag("--dir", net.server(0)).json();
    let steward = |index: usize, words: &str| {
        let folder = net.dir().join(format!("stewards/{index}"));
        crate::support::program(&format!("steward {words}")).flag("--dir", folder)
    };
    (0..3).for_each(|index| _ = steward(index, "revoke").arg(server["id"].as_str().unwrap()).ok());
    let newer = client.at("newer.toml");
    eventually("the stewards agree", || {
        let _ = fs::remove_file(&newer);
        steward(0, "export").flag("--output", &newer).ok();
        files::read_network(&newer).unwrap().directory().current().len() == 11
    });
    client.run("client start --offline").flag("--network", &newer).ok();
    assert_eq!(client.status()["servers"], 11);
    let saved = files::read_network(&client.at("home/saved-network.toml")).unwrap();
    assert_eq!(saved.directory().current().len(), 11);
}

#[test]
fn erase_wins_against_a_manager_that_restarts_the_client_at_once() {
    let net = Net::shared();
    let client = net.publisher("--offline");
    client.run("client stop").ok();
    let manage = "while [ ! -e over ]; do shelf client run --offline 2>/dev/null; done";
    let managers: Vec<_> = (0..3).map(|_| client.shell(manage).begin()).collect();
    eventually("the client runs", || client.run("client status").output().status.success());
    let erased = client.run("client erase --yes").output();
    client.write("over", "");
    client.run("client stop").output();
    managers.into_iter().for_each(|mut manager| _ = manager.wait());
    assert!(erased.status.success(), "{}", String::from_utf8_lossy(&erased.stderr));
    assert!(!client.path.exists(), "{:?}", contents(&client.path).keys());
}

#[test]
fn a_full_log_ends_no_command() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.run("client stop").ok();
    client.write("memo", "text");
    let steps = "set -e; exec 2>/dev/full; shelf client start; shelf publish --yes memo >key
        \"$PROGRAM\" feed create --output feed --name News >address
        shelf feed post --feed feed --title Memo <key";
    assert_eq!(client.shell(steps).ok(), "1\n");
}

#[test]
fn an_earlier_versions_secret_is_kept_and_marked() {
    let net = Net::shared();
    let client = net.reader("--offline");
    let home = client.hand_over();
    client.write("home/secret", [0x20; 32]);
    client.start("--offline").ok();
    assert_eq!(*home.secret().unwrap(), [0x20; 32]);
    assert!(shelf_format::secrets::are_in(&client.read("home/secret")));
}

#[test]
fn a_stop_fails_if_the_follows_were_not_kept_whoever_started_the_client() {
    let net = Net::shared();
    let client = net.reader("--offline");
    client.run("client stop").ok();
    let mut managed = client.run("client run --offline").begin();
    eventually("it answers", || client.run("client status").output().status.success());
    client.run("keep --size 0").input("correct horse battery").ok();
    // No file can take a folder's name.
    fs::remove_file(client.path.join("kept-follows")).unwrap();
    fs::create_dir(client.path.join("kept-follows")).unwrap();
    client.run("follow").input(crate::feeds::create(&client.at("feed"), "Lantern")).output();
    shelf_runtime::process::signal(&client.path, rustix::process::Signal::STOP).unwrap();
    client.run("client stop").fails_with(&["has stopped", "not kept"]);
    assert!(!managed.wait().unwrap().success());
}

#[test]
fn a_user_who_cannot_enter_a_home_is_not_told_that_no_client_runs() {
    let net = Net::shared();
    let client = net.reader("--offline");
    let is_root = rustix::process::geteuid().is_root();
    let lesser = if is_root { "setpriv --bounding-set=-dac_override,-dac_read_search" } else { "" };
    let stop = client.shell_line("shelf client stop");
    let steps = format!(
        "chmod 0 {0:?}; {lesser} {stop}; code=$?; chmod 700 {0:?}; exit $code",
        client.path
    );
    client.shell(&steps).fails_with(&["cannot tell"]);
}

#[test]
fn a_start_in_a_home_that_has_just_been_moved_leaves_a_client() {
    let net = Net::shared();
    let (client, moved) = (net.reader("--offline"), net.newcomer("moved"));
    let old = client.pid();
    fs::rename(&client.path, &moved.path).unwrap();
    moved.run("client start --offline").ok();
    assert_ne!(moved.pid(), old);
}

#[test]
fn a_home_that_comes_back_with_open_modes_is_closed() {
    use std::os::unix::fs::PermissionsExt;
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.run("client stop").ok();
    client.shell(&format!("chmod -R a+rX {:?}", client.path)).ok();
    client.run("client start --offline").ok();
    for name in ["secret", "saved.pass"] {
        assert_eq!(
            client.path.join(name).metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{name}"
        );
    }
}

#[test]
fn check_refuses_a_line_that_the_terminal_has_cut() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let key = client.publish(net.file(100));
    let line = format!("{} {} {0}\n", key.trim(), "and so on ".repeat(500));
    let script = format!("script --quiet --return --command {} /dev/null", "\"$INNER\"");
    let run = client.shell(&script).env("INNER", client.shell_line("shelf check")).input(line);
    let output = run.output();
    let shown = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success() && shown.contains("cut a long line short"), "{shown}");
}

#[test]
fn an_interrupted_start_leaves_no_client_online() {
    assert!(!client_outlives_its_start(rustix::process::Signal::INT));
}

#[test]
fn nor_does_a_start_whose_terminal_is_closed_or_that_is_told_to_quit() {
    assert!(!client_outlives_its_start(rustix::process::Signal::HUP));
    assert!(!client_outlives_its_start(rustix::process::Signal::QUIT));
}

#[test]
fn a_start_under_nohup_outlasts_its_terminal() {
    let net = Net::shared();
    let (client, mute) =
        (net.newcomer("home"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (home, network) = (&client.path, net.dir().join("network.toml"));
    let flags =
        format!("--home {home:?} --network {network:?} --socks5 {}", mute.local_addr().unwrap());
    let line = format!("echo -n $$ >command; exec nohup \"$PROGRAM\" client start {flags}");
    let mut start = client.shell(&line).begin();
    let _link = mute.accept().unwrap();
    let command = String::from_utf8(client.read("command")).unwrap().parse().unwrap();
    let (pid, command) = (client.pid(), rustix::process::Pid::from_raw(command).unwrap());
    rustix::process::kill_process(command, rustix::process::Signal::HUP).unwrap();
    sleep(Duration::from_secs(1));
    assert!(start.try_wait().unwrap().is_none() && is_alive(pid));
    rustix::process::kill_process(command, rustix::process::Signal::TERM).unwrap();
    assert!(!start.wait().unwrap().success() && !is_alive(pid));
}

fn client_outlives_its_start(signal: rustix::process::Signal) -> bool {
    let net = Net::shared();
    let (client, mute) =
        (net.newcomer("home"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut start = client.start(&format!("--socks5 {}", mute.local_addr().unwrap())).begin();
    let _link = mute.accept().unwrap();
    let (pid, command) = (client.pid(), rustix::process::Pid::from_child(&start));
    rustix::process::kill_process(command, signal).unwrap();
    assert!(!start.wait().unwrap().success());
    is_alive(pid)
}

/// Whether the home names what it has published: with room set aside, with none, and after a start
/// with room on the disk. `None` without containers.
fn publish_on_a_full_disk() -> Option<[bool; 3]> {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let (pass, client) = (net.fresh_path(), net.newcomer("home"));
    if !has_containers(&client) {
        return None;
    }
    net.testnet("pass --allowance 32MiB").flag("--output", &pass).ok();
    let network = net.dir().join("network.toml");
    ["one", "two"].iter().for_each(|name| client.write(name, name));
    // Records can be added to the file, but no second copy of it fits. The second time, no room
    // has been set aside either.
    let steps = format!(
        "set -e; mkdir home; mount -t tmpfs -o size=4m tmpfs home; trap 'shelf client stop' EXIT
        shelf client start --lane desk --network {network:?} --pass {pass:?}
        until shelf client allowance --json | grep -q '\"unspent\":64'; do sleep 0.1; done
        fill() {{ cat /dev/zero >>home/video || truncate -s -12K home/video; }}
        fill; shelf publish --yes one >keys
        cp home/saved-tokens while-full
        rm -f home/saved-room; fill; shelf publish --yes two >>keys
        cp home/saved-tokens unerased
        shelf client stop 2>refusal && exit 1
        rm home/video; shelf client start --offline
        while cmp -s unerased home/saved-tokens; do sleep 0.1; done
        cp home/saved-tokens restarted"
    );
    client.shell(&format!("timeout 120 unshare -rm {}", client.shell_line(&steps))).ok();
    let keys = String::from_utf8(client.read("keys")).unwrap();
    let keys = Vec::from_iter(keys.lines().map(|key| shelf_format::FileKey::find(key).unwrap()));
    let names = |file: &str, key: &shelf_format::FileKey| {
        key.head_span().stack.stripes().iter().any(|stripe| {
            let tag = blake3::derive_key("lanternshelf 2 wallet tag", &stripe.0);
            memchr::memmem::find(&client.read(file), &tag[..16]).is_some()
        })
    };
    assert!(
        String::from_utf8(client.read("refusal")).unwrap().contains("shows what it has published")
    );
    Some(
        [("while-full", 0), ("unerased", 1), ("restarted", 1)]
            .map(|(file, key)| names(file, &keys[key])),
    )
}

#[test]
fn a_full_disk_leaves_no_spent_token_in_the_home() {
    assert!(matches!(publish_on_a_full_disk(), Some([false, true, false]) | None));
}

#[test]
#[should_panic(expected = "B301:")]
fn known_bug_b301_spent_tokens_are_erased_although_no_room_was_set_aside() {
    let names = publish_on_a_full_disk().expect("B301: it cannot be shown without containers");
    assert!(!names[1], "B301: the home names the file");
}
