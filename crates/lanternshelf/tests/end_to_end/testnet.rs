//! What scripts rely on in `testnet`.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::{TcpListener, TcpStream},
    process::Command,
    time::Duration,
};

use shelf_testnet::{Node, Testnet};

use shelf_format::COLUMNS;

use crate::support::{Net, eventually, is_alive, kill, process_status, program};

#[test]
fn a_new_network_is_seeded_and_keeps_to_its_allowance() {
    let net = Net::small();
    let census = net.census();
    assert_eq!(census["blocks"], 16 * COLUMNS);
    assert!(net.is_whole(), "{census}");
    for index in 0..12 {
        let files = fs::read_dir(net.server(index)).unwrap();
        let sizes: Vec<_> = files.map(|file| file.unwrap().metadata().unwrap().len()).collect();
        assert!(
            sizes.len() <= 8 && sizes.iter().sum::<u64>() <= Net::SMALL_CAPACITY_BYTES,
            "{sizes:?}"
        );
    }
    let pid = net.server_pid(0);
    net.testnet("up --servers 12").ok();
    assert_eq!(net.server_pid(0), pid);
    net.testnet("up --servers 15").fails_with(&["--servers"]);
    net.testnet("fault kill 0 12").fails_with(&["no server 12"]);
    net.testnet("fault wipe 0").fails_with(&["running", "kill"]);
    assert!(is_alive(pid));
}

#[test]
fn down_ends_frozen_servers_and_never_signals_a_reused_id() {
    let net = Net::small();
    let pids: Vec<_> = (0..12).map(|index| net.server_pid(index)).collect();
    net.fault("pause", [1]);
    eventually("a freeze", || process_status(pids[1], "State").unwrap() == "T");
    kill(pids[0]);
    net.fault("restart", [0]);
    assert!(net.server_pid(0) != pids[0] && is_alive(net.server_pid(0)));

    let mut bystander = Command::new("sleep").arg("600").spawn().unwrap();
    net.fault("kill", [0]);
    fs::write(net.server(0).join("pid"), bystander.id().to_string()).unwrap();
    assert_eq!(net.census()["servers_running"], 11);
    net.fault("kill", [0]);
    net.fault("kill --stewards", [2]);
    net.testnet("down").ok();
    let spared = bystander.try_wait().unwrap().is_none();
    bystander.kill().and_then(|()| bystander.wait()).unwrap();
    assert!(spared);
    eventually("every server ends", || !pids.iter().copied().any(is_alive));
    net.testnet("down").ok();

    let address = Testnet::open(&net.dir()).unwrap().plan.address(Node::Server(3));
    let _squatter = TcpListener::bind(address).unwrap();
    net.testnet("up").fails_with(&["server 3", "port is in use"]);
    assert_eq!(net.census()["servers_running"], 0);
}

#[test]
fn a_cut_is_silent_until_it_is_undone_or_says_what_it_needs() {
    let net = Net::small();
    let plan = Testnet::open(&net.dir()).unwrap().plan;
    let connect = |index, seconds| {
        let address = plan.address(Node::Server(index)).into();
        TcpStream::connect_timeout(&address, Duration::from_secs(seconds))
            .map(drop)
            .map_err(|e| e.kind())
    };
    let cut = net.testnet("fault cut 1 2").output();
    if !cut.status.success() {
        return assert!(String::from_utf8_lossy(&cut.stderr).contains("root and nftables"));
    }
    assert_eq!(connect(1, 1), Err(std::io::ErrorKind::TimedOut));
    net.fault("heal", [1, 3]);
    net.fault("cut --direction out", [3]);
    assert_eq!([0, 1, 3].map(|index| connect(index, 30)), [Ok(()); 3]);
    net.testnet("down").ok();
    assert_eq!(connect(2, 30), Err(std::io::ErrorKind::ConnectionRefused));
}

#[test]
fn a_network_that_cannot_be_made_leaves_nothing_in_the_way() {
    let dir = tempfile::tempdir().unwrap();
    let testnet = |words| program(&format!("testnet {words}")).flag("--dir", dir.path());
    testnet("up --servers 11").fails_with(&["12"]);
    testnet("up --servers 12 --capacity 1000TiB").fails_with(&["disk space", "--capacity"]);
    testnet("up --servers 12 --capacity 1KiB").fails_with(&["capacity"]);
    testnet("census").fails_with(&["no test network", "testnet up"]);
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_killed_benchmark_takes_its_servers_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let bench = program("bench --servers 12 --clients 1 --mode idle --duration 10m");
    let mut bench = bench.env("TMPDIR", dir.path()).begin();
    let started = BufReader::new(bench.stderr.as_mut().unwrap()).lines().next();
    let scratch = dir.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let net = Testnet::open(&scratch.join("net")).unwrap();
    let running = || net.plan.nodes().filter_map(|node| net.pid(node)).count();
    let before = running();
    bench.kill().and_then(|()| bench.wait()).unwrap();
    assert_eq!(before, 15, "{started:?}");
    eventually("the servers end", || running() == 0);
}

#[test]
fn an_interrupted_up_leaves_no_node_running() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().join("net");
    // Under `nohup`, it would inherit that the signal is ignored.
    let mut up = Command::new("env");
    up.args(["--default-signal=HUP", env!("CARGO_BIN_EXE_lanternshelf")]);
    up.args(["testnet", "up", "--servers", "12", "--capacity", "16MiB", "--dir"]).arg(&dir);
    let mut up = up.spawn().unwrap();
    let running = |net: &Testnet| net.plan.nodes().filter_map(|node| net.pid(node)).count();
    while !Testnet::open(&dir).is_ok_and(|net| running(&net) > 0) {
        assert!(up.try_wait().unwrap().is_none());
        std::thread::sleep(Duration::from_millis(1));
    }
    let command = rustix::process::Pid::from_child(&up);
    rustix::process::kill_process(command, rustix::process::Signal::HUP).unwrap();
    let (status, net) = (up.wait().unwrap(), Testnet::open(&dir).unwrap());
    let left = running(&net);
    net.down().unwrap();
    assert_eq!((status.success(), left), (false, 0));
}
