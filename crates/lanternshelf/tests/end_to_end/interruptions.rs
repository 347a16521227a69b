//! A client whose line pauses, or whose machine sleeps.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{
    Net,
    proxy::{Proxy, busiest},
};

const SECOND: Duration = Duration::from_secs(1);

/// Whether a pause changes a new reader's guard, or makes it dial one or send a burst.
fn reacts_to_a_pause(net: &Net, pause: Duration) -> bool {
    let proxy = Proxy::start();
    let _reader = net.reader(&format!("--socks5 {}", proxy.address));
    thread::sleep(5 * SECOND);
    let watch = |pause| {
        let records = proxy.during(|| {
            proxy.hold(pause);
            thread::sleep(5 * SECOND - pause);
        });
        let guards = BTreeSet::from_iter(records.iter().map(|it| it.server));
        let sent: usize = records.iter().filter(|it| it.upward).map(|it| it.bytes).sum();
        ((busiest(&records), guards), sent)
    };
    let ((before, calm_bytes), (after, bytes)) = (watch(Duration::ZERO), watch(pause));
    before != after || bytes > calm_bytes + 2000
}

#[test]
#[ignore = "needs a quiet machine"]
fn a_pause_of_the_line_changes_no_guard_and_causes_no_burst() {
    let net = Net::up("--servers 18 --capacity 24MiB");
    let reactions = [300, 700, 1500].map(|millis| {
        thread::scope(|scope| {
            let attempt = || reacts_to_a_pause(&net, Duration::from_millis(millis));
            let tries = [(); 12].map(|()| scope.spawn(attempt));
            tries.into_iter().map(|it| usize::from(it.join().unwrap())).sum::<usize>()
        })
    });
    assert_eq!(reactions, [0; 3]);
}

#[test]
#[ignore = "sleeps for two minutes"]
fn a_fetch_and_a_publish_go_on_after_two_minutes_of_sleep() {
    let net = Net::up("--servers 12 --capacity 187MiB --grace 10m");
    let (old, new) = (net.file(4_000_000), net.file(4_000_001));
    let client = net.publisher("--lane desk");
    let copy = net.fresh_path();
    let fetch = client.fetch(client.publish(&old), &copy).begin();
    let publish = client.run("publish --yes").arg(&new).begin();
    let pids = [client.pid(), fetch.id(), publish.id()].map(|it| Pid::from_raw(it as i32).unwrap());
    thread::sleep(3 * SECOND);
    for (signal, wait) in [(Signal::STOP, 120 * SECOND), (Signal::CONT, Duration::ZERO)] {
        pids.iter().rev().for_each(|pid| kill_process(*pid, signal).unwrap());
        thread::sleep(wait);
    }
    assert!(!copy.exists(), "the fetch was over before the sleep");
    let [_, key] = [fetch, publish].map(|command| {
        let output = command.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    });
    assert!(fs::read(copy).unwrap() == fs::read(old).unwrap());
    client.assert_fetches(&key, &new);
}
