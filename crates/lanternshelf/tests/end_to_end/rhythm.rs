//! P6 from outside the process: a client's link, as a proxy sees it.

use std::{
    collections::BTreeMap,
    f64::consts::TAU,
    thread::sleep,
    time::{Duration, Instant},
};

use shelf_net::lane::Lane;

use crate::support::{
    Net,
    proxy::{Proxy, Record},
};

const SPAN: Duration = Duration::from_secs(20);
const TOLERANCE_MS: f64 = 3.0;

/// One direction of a client's links, over [`SPAN`].
#[derive(Debug)]
struct Rhythm {
    bytes_per_second: f64,
    /// How many records of each size.
    sizes: BTreeMap<usize, usize>,
    /// Between records of the commonest size: the 5th, 50th and 95th percentile.
    gaps_ms: [f64; 3],
    /// Where in the tick those records come on average. A steady delay moves this, and no gap.
    phase_ms: f64,
}

impl Rhythm {
    fn of(records: &[Record], upward: bool, lane: Lane, epoch: Instant) -> Self {
        let end = records[0].at + SPAN;
        let records = records.iter().filter(|record| record.upward == upward && record.at < end);
        let mut sizes = BTreeMap::new();
        records.clone().for_each(|record| *sizes.entry(record.bytes).or_default() += 1);
        let usual = *sizes.iter().max_by_key(|(size, count)| **size * **count).unwrap().0;
        let times = records.clone().filter(|record| record.bytes == usual);
        let times: Vec<_> = times.map(|record| milliseconds(record.at - epoch)).collect();

        let mut gaps: Vec<_> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
        gaps.sort_by(f64::total_cmp);
        let gaps_ms = [5, 50, 95].map(|rank| gaps[gaps.len() * rank / 100]);
        // A mean on the circle, since the commonest time wanders with the link's random delays.
        let radians_per_ms = TAU / milliseconds(lane.tick());
        let sum = |part: fn(f64) -> f64| times.iter().map(|it| part(it * radians_per_ms)).sum();
        let phase_ms = f64::atan2(sum(f64::sin), sum(f64::cos)).rem_euclid(TAU) / radians_per_ms;
        let bytes: usize = records.map(|record| record.bytes).sum();
        Self { bytes_per_second: bytes as f64 / SPAN.as_secs_f64(), sizes, gaps_ms, phase_ms }
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

/// How far apart two times are within the lane's tick.
fn apart(first_ms: f64, second_ms: f64, lane: Lane) -> f64 {
    let tick = milliseconds(lane.tick());
    let ahead = (first_ms - second_ms).rem_euclid(tick);
    ahead.min(tick - ahead)
}

/// Sizes, rate and gaps are compared with an idle client of another network over the same seconds,
/// so that a change in the machine's load is not mistaken for a leak. Each link has a phase of its
/// own, so that is compared with the same link when idle.
#[test]
#[ignore = "measures timing, so it needs a quiet machine"]
fn a_link_looks_the_same_idle_fetching_and_publishing() {
    let [net, other] = [(); 2].map(|()| Net::up("--servers 30 --capacity 47MiB"));
    // A reader's random delays are narrower, so its phase is held closer.
    for (lane, fetched, published, drift_ms) in [
        (Lane::Reader, 750_000, 10_000, TOLERANCE_MS / 2.0),
        (Lane::Desk, 12_000_000, 6_500_000, TOLERANCE_MS),
    ] {
        let file = net.file(fetched);
        let key = net.publisher("--lane newsroom").publish(&file);
        let (proxy, control) = (Proxy::start(), Proxy::start());
        let client = net.publisher(&format!("--lane {lane} --socks5 {}", proxy.address));
        let _idler = other.reader(&format!("--lane {lane} --socks5 {}", control.address));
        sleep(Duration::from_secs(10));
        let states: [(_, &dyn Fn()); 3] = [
            ("idle", &|| sleep(SPAN / 20)),
            ("fetching", &|| _ = client.assert_fetches(&key, &file)),
            ("publishing", &|| _ = client.publish(net.file(published))),
        ];
        let (epoch, mut idle_phases) = (Instant::now(), BTreeMap::new());
        for (state, work) in states {
            let (start, mut records) = (Instant::now(), Vec::new());
            let keep_working = || {
                while start.elapsed() < SPAN + SPAN / 20 {
                    work();
                }
            };
            let idle_records = control.during(|| records = proxy.during(keep_working));
            for (upward, way) in [(true, "up"), (false, "down")] {
                let [seen, idle] =
                    [&records, &idle_records].map(|all| Rhythm::of(all, upward, lane, epoch));
                println!(
                    "{lane}, {way}, {state}: {seen:.1?}; the control's gaps: {:.1?}",
                    idle.gaps_ms
                );
                assert!(seen.sizes.keys().eq(idle.sizes.keys()), "sizes");
                assert!((seen.bytes_per_second / idle.bytes_per_second - 1.0).abs() < 0.01, "rate");
                let mut gaps = seen.gaps_ms.iter().zip(idle.gaps_ms);
                assert!(gaps.all(|(seen, idle)| (seen - idle).abs() < TOLERANCE_MS), "gaps");
                let idle_phase = *idle_phases.entry(way).or_insert(seen.phase_ms);
                assert!(apart(seen.phase_ms, idle_phase, lane) < drift_ms, "phase");
            }
        }
    }
}
