//! `lanternshelf server`, run as a volunteer would.

use std::{
    fs,
    io::{ErrorKind::WouldBlock, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::unix::fs::{FileExt, PermissionsExt},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::Arc,
    thread::sleep,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use shelf_admin::volunteer::{Folder, Report};
use shelf_format::{CheckedBlock, Pass, STRIPE_DATA_BYTES, Stripe};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    roster::{House, Network, NetworkFile},
};
use shelf_server::holder::DiskState;
use shelf_store::{Disk, FileDisk, Records, Store, StoreKey};
use tempfile::TempDir;

use crate::support::{Net, eventually, program};

const CAPACITY: u64 = 4 << 20;

struct Volunteer {
    home: TempDir,
    address: SocketAddr,
    metrics: SocketAddr,
}

struct Running(Child);

impl Volunteer {
    /// A new server in a network whose one steward is down.
    fn new() -> Self {
        let home = tempfile::tempdir().unwrap();
        let ports = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, metrics, steward] = ports.map(|port| port.local_addr().unwrap());
        let steward = Contact { id: ServerId::of(&Identity::from_seed([1; 32])), address: steward };
        let network = Network::new(vec![steward], Duration::from_secs(20), true);
        fs::write(home.path().join("network.toml"), NetworkFile::bare(network).to_toml()).unwrap();
        let volunteer = Self { home, address, metrics };
        let card = volunteer.ok(&volunteer.init());
        assert!(card.split(' ').next().unwrap().parse::<Contact>().is_ok(), "{card}");
        volunteer
    }

    fn init(&self) -> String {
        let Self { address, metrics, .. } = self;
        format!(
            "init --network network.toml --address {address} --capacity {CAPACITY} --metrics {metrics}"
        )
    }

    fn file(&self, name: &str) -> PathBuf {
        self.home.path().join("my server").join(name)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanternshelf"));
        command.current_dir(&self.home).arg("server").args(words.split(' '));
        command.args(["--dir", "my server"]);
        command
    }

    /// Standard output on success, standard error on failure.
    fn attempt(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn ok(&self, words: &str) -> String {
        self.attempt(words).unwrap()
    }

    #[track_caller]
    fn fails(&self, words: &str, reason: &str) {
        let error = self.attempt(words).unwrap_err();
        assert!(error.contains(reason), "{error}");
    }

    fn start(&self) -> Running {
        let running = Running(self.command("run").stderr(Stdio::null()).spawn().unwrap());
        eventually("the server answers", || self.attempt("status --json").is_ok());
        running
    }

    fn report(&self) -> Report {
        serde_json::from_str(&self.ok("status --json")).unwrap()
    }

    fn key(&self) -> StoreKey {
        StoreKey::derive(&Folder::new(self.file("")).identity().unwrap())
    }

    fn plant(&self, stripe: &Stripe) {
        self.store().put(&[first_block(stripe)]).unwrap();
    }

    fn store(&self) -> Store {
        // A child that another test has forked keeps the last lock until it runs its program.
        let mut disk = None;
        eventually("the store is free", || {
            disk = FileDisk::open(&self.file("blocks")).ok();
            disk.is_some()
        });
        Store::open(Arc::new(disk.unwrap()), &self.key(), [0; 32]).unwrap()
    }

    fn set_capacity(&self, capacity: u64) {
        let folder = Folder::new(self.file(""));
        let mut settings = folder.settings().unwrap();
        settings.capacity = Some(capacity);
        folder.save_settings(&settings).unwrap();
    }

    /// Makes a store as large as version 0.3 did, in which holes stand for the noise.
    fn make_store_of_0_3(&self, capacity: u64) {
        self.set_capacity(capacity);
        let size = Folder::new(self.file("")).settings().unwrap().store_bytes_max();
        fs::remove_file(self.file("blocks")).unwrap();
        let disk = WithHoles(FileDisk::create(&self.file("blocks"), size).unwrap());
        Store::create(Arc::new(disk), &self.key(), [1; 32]).unwrap();
    }

    /// Makes a file of 1 MiB, with `pages` of records that the server never forgets.
    fn make_records(&self, name: &str, pages: u8) {
        let disk = FileDisk::create(&self.file(name), 1 << 20).unwrap();
        Records::format(&disk, [1; 32]).unwrap();
        let mut records = Records::open(Arc::new(disk), &self.key(), [2; 32]).unwrap();
        let record = |it| [&[100; 4000][..], &[it]].concat().into();
        records.put((0..pages).map(record).collect()).unwrap();
    }

    fn bytes_used(&self) -> u64 {
        let files = fs::read_dir(self.file("")).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    }

    fn scrape(&self, host: &str) -> String {
        let mut stream = TcpStream::connect(self.metrics).unwrap();
        write!(stream, "GET /metrics HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")
            .unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).unwrap();
        reply
    }
}

fn first_block(stripe: &Stripe) -> CheckedBlock {
    stripe.block(0, Pass::from_seed([1; 32]).stamp(&stripe.name()))
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_new_server_runs_within_its_allowance_and_reports() {
    let volunteer = Volunteer::new();
    volunteer.fails("status", "not running");
    volunteer.fails(&volunteer.init(), "already holds a server");
    volunteer.plant(&Stripe::padded(&[], &[1; 32]));
    for name in ["server.toml", "identity.key", "network.toml"] {
        let text = fs::read_to_string(volunteer.file(name)).unwrap();
        fs::write(volunteer.file(name), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }

    let _running = volunteer.start();
    let report = volunteer.report();
    assert!(report.status.blocks == 1 && report.status.house.is_none() && report.bytes_sent > 0);
    volunteer.fails("status", "do not list this server");
    volunteer.fails("apply --operator heron", "reached 0 of 1 stewards");
    volunteer.fails("run", "already running");
    volunteer.fails("reset --yes", "already running");
    volunteer.fails("check", "not serving yet");
    assert!(
        volunteer
            .scrape(&volunteer.metrics.to_string())
            .contains("\nlanternshelf_holder_blocks 1\n")
    );
    assert!(volunteer.scrape("rebound.example").starts_with("HTTP/1.1 403"));

    assert!((CAPACITY * 3 / 4..CAPACITY).contains(&volunteer.bytes_used()));
    for secret in ["identity.key", "blocks", "server.log"] {
        assert_eq!(volunteer.file(secret).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}

#[test]
fn a_missing_or_foreign_store_never_becomes_a_new_one() {
    let volunteer = Volunteer::new();
    let mut running = volunteer.start();
    fs::remove_file(volunteer.file("blocks")).unwrap();
    eventually("the server stops", || {
        running.0.try_wait().unwrap().is_some_and(|status| !status.success())
    });
    assert!(fs::read_to_string(volunteer.file("server.log")).unwrap().contains("ALARM"));
    volunteer.fails("run", "Is its disk mounted?");
    assert!(!volunteer.file("blocks").exists());

    fs::copy(Volunteer::new().file("blocks"), volunteer.file("blocks")).unwrap();
    volunteer.fails("run", "another identity");
    volunteer.fails("reset", "--yes");
    volunteer.ok("reset --yes");
    volunteer.plant(&Stripe::padded(&[], &[1; 32]));
    volunteer.fails("reset", "would destroy 1 blocks");
}

/// B1323.
#[test]
fn a_server_that_is_made_again_with_its_key_keeps_its_blocks() {
    let volunteer = Volunteer::new();
    volunteer.plant(&Stripe::padded(&[], &[1; 32]));
    fs::remove_file(volunteer.file("server.toml")).unwrap();
    // A child that another test has forked may still have the lock.
    eventually("it is made", || volunteer.attempt(&volunteer.init()).is_ok());
    volunteer.fails("reset", "would destroy 1 blocks");
}

/// B1322.
#[test]
fn what_was_asked_for_ahead_stays_in_later_requests_until_it_is_withdrawn() {
    let volunteer = Volunteer::new();
    let asked = |words: &str| {
        volunteer.fails(words, "reached 0 of 1");
        let request = fs::read_to_string(volunteer.file("request.json")).unwrap();
        ["127.0.0.9:9", ":9000000,"].map(|it| request.contains(it))
    };
    assert_eq!(asked("apply --address 127.0.0.9:9"), [true, false]);
    assert_eq!(asked("apply --capacity 9000000"), [true, true]);
    assert_eq!(asked("apply --zone heron"), [true, true]);
    assert_eq!(asked(&format!("apply --address {}", volunteer.address)), [false, true]);

    // B1581. It is started with the new capacity, and later goes back. With no store, that start ends.
    let old = Folder::new(volunteer.file("")).settings().unwrap().capacity.unwrap();
    volunteer.set_capacity(9_000_000);
    fs::rename(volunteer.file("blocks"), volunteer.file("aside")).unwrap();
    volunteer.fails("run", "blocks");
    fs::rename(volunteer.file("aside"), volunteer.file("blocks")).unwrap();
    volunteer.set_capacity(old);
    assert_eq!(asked("apply"), [false, false]);
}

#[test]
fn mistakes_are_named() {
    let volunteer = Volunteer::new();
    let good = fs::read_to_string(volunteer.file("server.toml")).unwrap();
    for (old, new, reason) in [
        ("1000 Mbit/s", "1000 Mb/s", "not a clear rate"),
        ("\nbandwidth =", "\nbandwith =", "unknown field `bandwith`"),
        ("\"4 MiB\"", "\"2 MiB\"", "larger capacity"),
        ("metrics = \"127.0.0.1", "metrics = \"0.0.0.0", "loopback"),
    ] {
        assert!(good.contains(old), "the server would start, and never end");
        fs::write(volunteer.file("server.toml"), good.replace(old, new)).unwrap();
        volunteer.fails("run", reason);
    }
    fs::write(volunteer.file("server.toml"), good).unwrap();
    let _taken = TcpListener::bind(volunteer.address).unwrap();
    volunteer.fails("run", "the port is in use");
}

#[test]
fn a_server_with_nobody_to_hand_over_to_is_never_safe_to_switch_off() {
    let volunteer = Volunteer::new();
    volunteer.plant(&Stripe::padded(&[], &[1; 32]));
    let running = volunteer.start();
    let mut retire = volunteer.command("retire");
    let mut retire = Running(retire.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    eventually("retiring starts", || volunteer.file("retiring").exists());
    sleep(Duration::from_secs(3));
    drop(running);
    assert!(!retire.0.wait().unwrap().success());
    assert_eq!(retire.0.stdout.take().unwrap().read(&mut [0]).unwrap(), 0);

    let running = volunteer.start();
    assert!(volunteer.report().status.retiring && volunteer.report().status.blocks == 1);
    volunteer.ok("retire --cancel");
    drop(running);
    let _running = volunteer.start();
    assert!(!volunteer.report().status.retiring);
}

#[test]
fn the_audit_finds_what_does_not_belong() {
    let volunteer = Volunteer::new();
    volunteer.plant(&Stripe::padded(&[], &[1; 32]));
    let clean = volunteer.ok("audit");
    assert!(clean.contains("1 intact") && !clean.contains("NOT"), "{clean}");

    volunteer.plant(&Stripe::encode(vec![b'a'; STRIPE_DATA_BYTES].into()));
    fs::write(volunteer.file("notes\x1b.txt"), "").unwrap();
    let report = volunteer.ok("audit");
    assert!(report.contains("pieces look like noise") && report.contains("1 blocks do NOT"));
    assert!(report.contains("NOT THE SERVER'S") && !report.contains('\x1b'), "{report}");
}

#[test]
fn b5039_the_audit_counts_and_tests_spare_copies_and_knows_the_servers_own_files() {
    let volunteer = Volunteer::new();
    let patterned = Stripe::encode(vec![b'a'; STRIPE_DATA_BYTES].into());
    volunteer.store().put_spare(&first_block(&patterned), Some(7)).unwrap();
    for name in ["request.json", "ahead.json"] {
        fs::write(volunteer.file(name), "").unwrap();
    }
    let report = volunteer.ok("audit");
    assert!(report.contains("0 intact") && report.contains("servers' blocks: 1."), "{report}");
    assert!(report.contains("1 blocks do NOT") && report.contains("last ran"), "{report}");
    assert!(!report.contains("NOT THE SERVER'S"), "{report}");
}

#[test]
fn b5024_unfinished_requests_for_metrics_are_ended_and_keep_no_scrape_out() {
    let volunteer = Volunteer::new();
    let _running = volunteer.start();
    let begin = |_| {
        let mut stream = TcpStream::connect(volunteer.metrics).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nNote: ").unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let held = Vec::from_iter((0..100).map(begin));
    assert!(volunteer.scrape("localhost").contains("\nlanternshelf_start_time_seconds "));
    let is_open = |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == WouldBlock);
    eventually("all are ended", || !held.iter().any(is_open));
}

#[test]
fn a_retired_server_leaves_three_copies_of_everything() {
    let net = Net::small();
    let before = net.census();
    let said = program("server retire").flag("--dir", net.server(1)).ok();
    assert!(said.contains("safe to switch off"), "{said}");
    net.fault("kill", [1]);
    let after = net.census();
    assert_eq!((&after["blocks"], &after["under_replicated"]), (&before["blocks"], &0.into()));
}

#[test]
fn a_store_with_a_bad_header_grows_with_its_blocks() {
    let volunteer = Volunteer::new();
    volunteer.plant(&Stripe::padded(&[], &[1; 32]));
    let blocks = fs::File::options().write(true).open(volunteer.file("blocks")).unwrap();
    blocks.write_all_at(&[0; 16], 100).unwrap();
    volunteer.set_capacity(200 << 20);
    assert!(volunteer.ok("resize").contains("all its blocks (1)"));
    assert!(volunteer.ok("audit").contains("1 intact"));
}

#[test]
fn a_suspended_growth_overwrites_nothing_when_it_resumes() {
    const LARGE: u64 = 400 << 20;
    let volunteer = Volunteer::new();
    let running = volunteer.start();
    let length = || fs::metadata(volunteer.file("blocks")).unwrap().len();
    let before = length();
    volunteer.set_capacity(LARGE);
    let mut job = Running(volunteer.command("resize").spawn().unwrap());
    let pid = Pid::from_child(&job.0);
    let signal = |signal| kill_process(pid, signal).unwrap();
    while job.0.try_wait().unwrap().is_none() && length() == before {
        std::thread::yield_now();
    }
    signal(Signal::STOP);
    drop(running);
    volunteer.ok("resize");
    (1..9).for_each(|seed| volunteer.plant(&Stripe::padded(&[], &[seed; 32])));
    signal(Signal::CONT);
    job.0.wait().unwrap();
    assert!(volunteer.ok("audit").contains("8 intact"));
}

#[test]
fn a_growth_that_is_given_up_takes_no_room_after_a_restart() {
    let volunteer = Volunteer::new();
    let running = volunteer.start();
    volunteer.set_capacity(4 * CAPACITY);
    assert!(volunteer.ok("resize").contains("one step is left"));
    drop(running);
    volunteer.set_capacity(CAPACITY);
    let _running = volunteer.start();
    assert!(volunteer.bytes_used() < CAPACITY);
}

#[test]
fn a_store_as_large_as_version_0_3_made_it_leaves_room_for_the_other_files() {
    const LARGE: u64 = 2100 << 20;
    let volunteer = Volunteer::new();
    volunteer.make_store_of_0_3(LARGE);
    (1..20).for_each(|seed| volunteer.plant(&Stripe::padded(&[], &[seed; 32])));

    let _running = volunteer.start();
    assert!(volunteer.bytes_used() + (1 << 20) < LARGE);
    let report = volunteer.report();
    assert_eq!((report.status.blocks, report.alarms().len()), (19, 0));
}

#[test]
fn a_shrunk_store_leaves_room_for_records_that_cannot_shrink() {
    for (pages, is_resized) in [(200, true), (200, false), (2, true)] {
        let volunteer = Volunteer::new();
        let store_bytes = || volunteer.file("blocks").metadata().unwrap().len();
        let planned = store_bytes();
        volunteer.plant(&Stripe::padded(&[], &[1; 32]));
        ["notices", "spent"].iter().for_each(|name| volunteer.make_records(name, pages));
        if is_resized {
            volunteer.set_capacity(4 * CAPACITY);
            volunteer.ok("resize");
            volunteer.set_capacity(CAPACITY);
            volunteer.ok("resize");
        }
        let _running = volunteer.start();
        assert!(volunteer.bytes_used() < CAPACITY, "{pages} {is_resized}");
        assert_eq!(store_bytes() == planned, pages == 2);
        let report = volunteer.report();
        assert_eq!((report.status.blocks, report.alarms().len()), (1, 0));
    }
}

/// Writes only single pages.
struct WithHoles(FileDisk);

impl Disk for WithHoles {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        self.0.read_at(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        if bytes.len() == 4096 { self.0.write_at(offset, bytes) } else { Ok(()) }
    }

    fn sync(&self) -> std::io::Result<()> {
        self.0.sync()
    }

    fn len(&self) -> u64 {
        self.0.len()
    }
}

#[test]
fn a_roster_that_cannot_be_saved_is_an_alarm_until_it_is_saved() {
    let net = Net::up("--servers 12 --capacity 16MiB --grace 4s");
    let (folder, status) =
        (net.server(1), || program("server status").flag("--dir", net.server(1)));
    let capacity = Folder::new(&folder).settings().unwrap().allowance();
    fs::File::create(folder.join("stray")).unwrap().set_len(capacity).unwrap();
    let _ = fs::remove_file(folder.join("roster.toml"));
    net.fault("kill", [0]);
    let says = |text| String::from_utf8_lossy(&status().output().stdout).contains(text);
    eventually("the alarm is raised", || says("cannot save its roster"));
    assert!(!status().output().status.success());
    fs::remove_file(folder.join("stray")).unwrap();
    eventually("the alarm ends", || status().output().status.success());
    assert!(folder.join("roster.toml").exists());
}

/// B3026.
#[test]
fn a_server_that_is_not_listed_raises_an_alarm_and_one_that_is_does_not() {
    let volunteer = Volunteer::new();
    let _running = volunteer.start();
    assert_eq!(volunteer.report().count("unlisted_alarm"), Some(1));
    let net = Net::small();
    let listed = program("server status").flag("--dir", net.server(1)).json();
    assert_eq!(listed["metrics"]["unlisted_alarm"], 0);
}

/// B3026. Its unit restarts it only after a failure.
#[test]
fn a_hangup_is_logged_and_is_a_failure() {
    let volunteer = Volunteer::new();
    // The tests themselves may run under `nohup`.
    let mut command = Command::new("env");
    command.arg("--default-signal=HUP").arg(env!("CARGO_BIN_EXE_lanternshelf"));
    command.args(["server", "run", "--dir"]).arg(volunteer.file("")).stderr(Stdio::null());
    let mut running = Running(command.spawn().unwrap());
    // This page is served only once the server listens for signals.
    eventually("it serves its metrics", || {
        let Ok(mut page) = TcpStream::connect(volunteer.metrics) else { return false };
        page.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").is_ok()
            && page.read(&mut [0]).is_ok_and(|count| count == 1)
    });
    kill_process(Pid::from_child(&running.0), Signal::HUP).unwrap();
    assert_eq!(running.0.wait().unwrap().code(), Some(1));
    assert!(fs::read_to_string(volunteer.file("server.log")).unwrap().contains("SIGHUP"));
}

#[test]
fn a_holder_that_cannot_make_its_notices_raises_an_alarm() {
    let net = Net::small();
    let (notices, status) =
        (net.server(1).join("notices"), || program("server status").flag("--dir", net.server(1)));
    net.fault("kill", [1]);
    fs::remove_file(&notices).unwrap();
    fs::create_dir(&notices).unwrap();
    net.fault("restart", [1]);
    let says = |text| String::from_utf8_lossy(&status().output().stdout).contains(text);
    eventually("the alarm is raised", || says("cannot write `notices`"));
    assert!(!status().output().status.success());
}

#[test]
fn a_holder_with_a_guards_store_raises_an_alarm_until_it_is_resized() {
    let net = Net::small();
    let (folder, run) = (Folder::new(net.server(1)), |it| program(it).flag("--dir", net.server(1)));
    let settings = folder.settings().unwrap();
    let mut as_guard = settings.clone();
    as_guard.capacity = None;
    net.fault("kill", [1]);
    folder.save_settings(&as_guard).and_then(|()| folder.wipe()).unwrap();
    folder.save_settings(&settings).unwrap();
    net.fault("restart", [1]);
    let says = |text| String::from_utf8_lossy(&run("server status").output().stdout).contains(text);
    eventually("the alarm is raised", || says("store of one slot"));
    assert!(["server status", "server check"].iter().all(|it| !run(it).output().status.success()));
    net.fault("kill", [1]);
    run("server resize").ok();
    net.fault("restart", [1]);
    eventually("the alarm ends", || run("server status").output().status.success());
}

#[test]
fn a_holder_that_was_a_guard_since_it_started_does_not_blame_its_disk() {
    let net = Net::small();
    let folder = Folder::new(net.server(1));
    let id = ServerId::of(&folder.identity().unwrap());
    let card = Contact { id, address: folder.settings().unwrap().listen };
    let report = || -> Report {
        let status = program("server status --json").flag("--dir", net.server(1));
        serde_json::from_slice(&status.output().stdout).unwrap()
    };
    let make = |house: House| {
        for steward in 0..3 {
            program(&format!("steward admit {card} --house {house} --capacity 16MiB"))
                .flag("--operator", format!("a {house}"))
                .flag("--dir", net.dir().join(format!("stewards/{steward}")))
                .ok();
        }
        eventually("it has moved", || report().status.house == Some(house));
    };
    make(House::Guard);
    eventually("its disk is free", || report().metrics["store_freed"].as_u64() == Some(1));
    make(House::Middle);
    net.publisher("--lane newsroom").publish(net.file(1000));
    let report = report();
    assert_eq!((report.status.disk, report.status.publish_room), (DiskState::Good, 0));
    assert!(matches!(report.alarms()[..], [alarm] if alarm.contains("store of one slot")));
}

#[test]
fn init_keeps_an_identity_that_was_put_into_the_folder() {
    let volunteer = Volunteer::new();
    let identity = fs::read(volunteer.file("identity.key")).unwrap();
    for entry in fs::read_dir(volunteer.file("")).unwrap() {
        let path = entry.unwrap().path();
        if !path.ends_with("identity.key") {
            fs::remove_file(path).unwrap();
        }
    }
    volunteer.ok(&volunteer.init());
    let _running = volunteer.start();
    assert_eq!(fs::read(volunteer.file("identity.key")).unwrap(), identity);
}

#[test]
fn a_server_that_starts_during_a_check_gets_its_port() {
    let volunteer = Volunteer::new();
    // The check listens in the server's place while it waits for this steward.
    let file = shelf_runtime::files::read_network(&volunteer.file("network.toml")).unwrap();
    let steward = TcpListener::bind(file.network.stewards[0].address).unwrap();
    let mut check = volunteer.command("check");
    let _check = Running(check.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let call = steward.accept().unwrap();
    let mut running = Running(volunteer.command("run").stderr(Stdio::null()).spawn().unwrap());
    eventually("the server has begun", || volunteer.file("spent").exists());
    sleep(Duration::from_millis(500));
    drop((call, steward));
    eventually("the server answers", || {
        assert!(running.0.try_wait().unwrap().is_none(), "the server has ended");
        volunteer.attempt("status --json").is_ok()
    });
}

#[test]
fn a_server_gives_up_its_store_only_once_the_stewards_say_that_it_is_still_a_guard() {
    let net = Net::small();
    let folder = Folder::new(net.server(0));
    net.testnet("fault kill --stewards 0 1 2").ok();
    net.fault("kill", [0]);
    let mut settings = folder.settings().unwrap();
    settings.capacity = Some(CAPACITY);
    folder.save_settings(&settings).and_then(|()| folder.wipe()).unwrap();
    net.fault("restart", [0]);
    let is_whole = || net.server(0).join("blocks").metadata().unwrap().len() > CAPACITY / 2;
    sleep(Duration::from_secs(3));
    assert!(is_whole());
    net.testnet("fault restart --stewards 0 1 2").ok();
    eventually("the guard's disk is free", || !is_whole());
}
