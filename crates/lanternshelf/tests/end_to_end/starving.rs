//! A client that shares one processor with many busy programs.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command},
    thread,
    time::Duration,
};

use crate::support::{Home, Net, eventually, process_status, timed};

/// Busy loops on a client's only processor, each in a session of its own as the client is.
struct Crowd(Vec<Child>);

impl Crowd {
    fn around(client: &Home, count: usize) -> Self {
        let allowed = process_status(client.pid(), "Cpus_allowed_list").unwrap();
        let processor = allowed.rsplit(|it: char| !it.is_ascii_digit()).next().unwrap();
        let pin = ["-acp", processor, &client.pid().to_string()];
        assert!(Command::new("taskset").args(pin).output().unwrap().status.success());
        let words = ["taskset", "-c", processor, "sh", "-c", "while kill -0 $PPID; do :; done"];
        Self((0..count).map(|_| Command::new("setsid").args(words).spawn().unwrap()).collect())
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|it| drop(it.kill()));
        self.0.iter_mut().for_each(|it| drop(it.wait()));
    }
}

/// The folders of its first thread, which does work, and of its paced one.
fn threads(client: &Home) -> [PathBuf; 2] {
    let all = PathBuf::from(format!("/proc/{}/task", client.pid()));
    let is_paced = |it: &PathBuf| fs::read(it.join("comm")).is_ok_and(|it| it == b"paced\n");
    let paced = all.read_dir().unwrap().map(|it| it.unwrap().path()).find(is_paced);
    [all.join(client.pid().to_string()), paced.unwrap()]
}

fn number(file: PathBuf, index: usize) -> i64 {
    fs::read_to_string(file).unwrap().split(' ').nth(index).unwrap().parse().unwrap()
}

#[test]
fn b1750_work_gives_way_to_a_beat_that_is_short_of_processor_time() {
    let net = Net::small();
    let (client, file) = (net.publisher("--lane newsroom"), net.file(100_000));
    let key = client.publish(&file);
    let niceness = || threads(&client).map(|it| number(it.join("stat"), 18));
    let ([_, usual], crowd) = (niceness(), Crowd::around(&client, 40));
    thread::sleep(Duration::from_secs(5));
    let work = if shelf_runtime::sessions_have_shares() { 19 } else { usual };
    println!("work should have a niceness of {work}");
    eventually("only its work has given way", || niceness() == [work, usual]);
    drop(crowd);
    client.assert_fetches(&key, &file);
}

#[test]
#[ignore = "B1751: it needs a processor that nothing else uses"]
#[should_panic(expected = "B1751:")]
fn known_bug_b1751_a_starved_beat_waits_no_longer_while_its_client_fetches() {
    let net = Net::small();
    let file = net.file(6_000_000);
    let key = net.publisher("--lane newsroom").publish(&file);
    let client = net.reader("--lane desk");
    let (_crowd, [_, paced]) = (Crowd::around(&client, 20), threads(&client));
    let waited = || number(paced.join("schedstat"), 1);
    let (mut busy, mut idle) = (0, 0);
    for _ in 0..3 {
        let before = waited();
        let (_, span) = timed(|| client.assert_fetches(&key, &file));
        let between = waited();
        thread::sleep(span);
        (busy, idle) = (busy + between - before, idle + waited() - between);
    }
    assert!(busy * 10 < idle * 11, "B1751: it waited {busy} ns against {idle}");
}
