//! Follows `docs/guides/stewards.md` from nothing to a fetched file, with a process for every machine.

mod years;

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use crate::support::{Run, eventually, program};
use serde_json::Value;
use tempfile::TempDir;

const STEWARDS: [&str; 3] = ["ann", "bo", "cy"];
const HOUSES: [&str; 3] = ["guard", "middle", "courier"];

struct Coalition {
    root: TempDir,
    /// Each machine gets an address of its own in this part of loopback.
    subnet: [u8; 2],
    machines: u8,
    running: BTreeMap<String, Child>,
}

impl Coalition {
    fn new() -> Self {
        let (root, subnet) = (tempfile::tempdir().unwrap(), shelf_runtime::random());
        Self { root, subnet, machines: 0, running: BTreeMap::new() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn next_address(&mut self) -> String {
        self.machines += 1;
        format!("127.{}.{}.{}:7440", self.subnet[0] | 1, self.subnet[1], self.machines)
    }

    fn steward(&self, name: &str, words: &str) -> Run {
        program(&format!("steward {words}")).flag("--dir", self.path(name))
    }

    fn client(&self, words: &str) -> Run {
        program(words).flag("--home", self.path("home"))
    }

    fn start(&mut self, role: &str, name: &str) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanternshelf"));
        command.args([role, "run", "--dir"]).arg(self.path(name)).stderr(Stdio::null());
        self.running.insert(name.into(), command.spawn().unwrap());
    }

    fn kill(&mut self, name: &str) {
        let mut child = self.running.remove(name).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    fn server(&self, name: &str, words: &str) -> Run {
        program(&format!("server {words}")).flag("--dir", self.path(name))
    }

    /// Replaces text in a settings file.
    fn edit(&self, file: &str, old: &str, new: &str) {
        let text = fs::read_to_string(self.path(file)).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(self.path(file), text.replace(old, new)).unwrap();
    }

    fn status(&self, name: &str) -> Value {
        let output = self.steward(name, "status --json").output();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    fn await_present(&self, count: usize) {
        eventually("the roster settles", || {
            let status = self.status("ann");
            let servers = status["servers"].as_array().into_iter().flatten();
            servers.filter(|server| server["standing"] == "present").count() == count
                && status["missing"] == 0
        });
    }

    /// Returns the stewards' cards.
    fn found(&mut self, flags: &str) -> [String; 3] {
        let mut cards = STEWARDS.map(|name| {
            let address = self.next_address();
            self.steward(name, "init").flag("--address", address).ok()
        });
        self.steward("ann", &format!("found {}", cards.concat())).fails_with(&["not a public"]);
        let fingerprints = STEWARDS.map(|name| {
            cards.rotate_left(1);
            self.steward(name, &format!("found --private {flags} {}", cards.concat())).ok()
        });
        assert!(fingerprints.iter().all(|it| *it == fingerprints[0]));
        self.steward("ann", "status").fails_with(&["not running", "steward run"]);
        STEWARDS.iter().for_each(|name| self.start("steward", name));
        for name in STEWARDS {
            eventually("a steward catches up", || self.status(name)["caught_up"] == true);
        }
        cards.map(|card| card.trim().into())
    }

    /// Returns the line that the volunteer sends to the stewards.
    fn volunteer(&mut self, name: &str) -> String {
        let request = program("server init --capacity 16MiB")
            .flag("--dir", self.path(name))
            .flag("--network", self.path("ann/network.toml"))
            .flag("--address", self.next_address())
            .ok();
        self.start("server", name);
        request
    }

    fn start_client(&self, pass: &str) {
        self.client("client stop").ok();
        let start = self.client("client start --lane desk").flag("--pass", self.path(pass));
        start.flag("--network", self.path("network.toml")).ok();
    }
}

impl Drop for Coalition {
    fn drop(&mut self) {
        self.client("client stop").output();
        for child in self.running.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

#[test]
fn stewards_found_a_network_replace_its_pass_and_revoke_a_server() {
    let mut net = Coalition::new();
    let [ann, ..] = net.found("");

    let requests: Vec<_> = (0..12).map(|index| net.volunteer(&format!("s{index}"))).collect();
    for name in STEWARDS {
        if name == "bo" {
            let open = net.steward(name, &format!("second {}", &ann[..8])).output().stdout;
            assert!(String::from_utf8(open).unwrap().contains("middle, under 1.0 GiB"));
        }
        for (index, request) in requests.iter().enumerate() {
            let house = HOUSES[index % 3];
            net.steward(name, &format!("admit {request} --house {house} --operator o{index}")).ok();
        }
        eventually("the others hear of it", || {
            STEWARDS.iter().all(|other| net.status(other)["servers"][11].is_object())
        });
    }
    net.await_present(12);
    let astray = format!("admit {} --house middle --operator O0", requests[1]);
    net.steward("ann", &astray).fails_with(&["guard house"]);

    let issue = |words, file| net.steward("ann", words).flag("--output", net.path(file));
    let pass = issue("pass issue --unlimited", "first.pass").ok();
    issue("pass issue", "first.pass").fails_with(&["exists"]);
    net.steward("bo", &format!("pass accept {pass}")).ok();
    net.steward("bo", "export").flag("--output", net.path("first.pass")).fails_with(&["exists"]);
    let export = || net.steward("bo", "export").flag("--output", net.path("network.toml")).ok();
    eventually("the pass is current", || net.status("bo")["passes"][0]["state"] == "current");
    export();
    let too_many = program("steward seed").flag("--network", net.path("network.toml"));
    too_many.flag("--pass", net.path("first.pass")).fails_with(&["nothing was stored", "--count"]);
    // The roster lists these disks as far larger than they are.
    let too_many = program("steward seed --count 40").flag("--network", net.path("network.toml"));
    too_many
        .flag("--pass", net.path("first.pass"))
        .fails_with(&["nothing was stored", "free room"]);
    let seed = program("steward seed --count 4").flag("--network", net.path("network.toml"));
    seed.flag("--pass", net.path("first.pass")).ok();

    net.start_client("first.pass");
    fs::write(net.path("memo"), "the first file").unwrap();
    let publish = || net.client("publish --yes").arg(net.path("memo"));
    let key = publish().ok();

    let second = issue("pass issue --unlimited --replace", "second.pass").ok();
    net.steward("bo", &format!("pass accept --replace {second}")).ok();
    net.steward("bo", &format!("pass accept {pass}")).fails_with(&["retired"]);
    let card = requests[11].split(' ').next().unwrap();
    STEWARDS[1..].iter().for_each(|name| drop(net.steward(name, "revoke").arg(card).ok()));
    net.await_present(11);
    eventually("the client hears of both", || {
        let status = net.client("client status").json();
        status["servers"] == 11 && status["can_publish"] == false
    });
    publish().fails_with(&["pass"]);
    net.start_client("second.pass");
    publish().ok();
    net.client("fetch").flag("--output", net.path("copy")).input(&key).ok();
    assert_eq!(fs::read(net.path("copy")).unwrap(), b"the first file");
}

#[test]
fn a_steward_that_listens_at_the_wrong_address_fails_its_own_status() {
    let mut net = Coalition::new();
    net.found("--grace 4s");
    let status = |net: &Coalition| net.steward("ann", "status").output();
    eventually("all are well", || status(&net).status.success());
    net.kill("ann");
    net.edit("ann/steward.toml", ":7440", ":7441");
    net.start("steward", "ann");
    eventually("it says so", || {
        let status = status(&net);
        !status.status.success() && String::from_utf8_lossy(&status.stderr).contains("`listen`")
    });
}

/// B1067.
#[test]
fn every_status_fails_while_a_steward_cannot_save() {
    let mut net = Coalition::new();
    let [ann, ..] = net.found("");
    let is_well = || net.steward("bo", "status").output().status.success();
    eventually("the stewards are well", is_well);
    let (journal, aside) = (net.path("ann/decisions"), net.path("aside"));
    // An idle steward writes nothing there.
    fs::rename(&journal, &aside).and_then(|()| fs::create_dir(&journal)).unwrap();
    for name in STEWARDS {
        let status = net.steward(name, "status").output();
        let words = format!("{} cannot write to its disk", &ann[..8]);
        assert!(
            !status.status.success() && String::from_utf8_lossy(&status.stderr).contains(&words)
        );
    }
    fs::remove_dir(&journal).unwrap();
    eventually("they are well again", is_well);
}
