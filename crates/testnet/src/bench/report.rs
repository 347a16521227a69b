//! From single fetches to the figures of a run.

use std::{fmt, time::Duration};

use bytesize::ByteSize;
use serde::{Serialize, Serializer};
use shelf_net::lane::Lane;

use super::{Mode, meter::Usage, rush::Rush};

/// A fetch counts for a raid if it overlaps this long after it.
pub const RAID_WINDOW: Duration = Duration::from_secs(10);

/// One fetch or publish. Times count from 1970, so that machines can compare them.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    pub size: u64,
    pub start: f64,
    pub end: f64,
    pub failure: Option<String>,
}

#[derive(Serialize)]
pub struct Report {
    pub mode: Mode,
    pub lane: Lane,
    pub servers: usize,
    pub clients: usize,
    pub seconds: f64,
    pub raids: usize,
    /// Cores that the benchmark itself kept busy. Near its thread count, it is the bottleneck.
    pub bench_cores: f64,
    pub publishes: Option<Waits>,
    pub by_size: Vec<SizeClass>,
    /// The fetches that count: with raids, those that overlap a raid's window.
    pub fetches: Option<Waits>,
    /// The waits of a mode with feeds, each kind apart.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub classes: Vec<Class>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub busiest_holder_calls: Option<Calls>,
    /// Failures among all fetches, whether they count or not.
    pub failures: usize,
    pub cost: Option<ResourceUse>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fast_cost: Option<VisitCost>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rush: Option<Rush>,
}

/// What the servers use for each MB that visitors send and receive.
#[derive(Serialize)]
pub struct VisitCost {
    cpu_ms_per_mb: f64,
    mb_per_mb: f64,
    /// What a visit sent and received on average, before TCP and IP add their headers.
    mb_per_visit: f64,
}

/// The waits for one kind of thing.
#[derive(Serialize)]
pub struct Class {
    name: &'static str,
    #[serde(flatten)]
    waits: Waits,
}

/// Calls that a holder answered.
#[derive(Serialize)]
pub struct Calls {
    pub all: u64,
    pub about_blocks: u64,
}

#[derive(Serialize)]
pub struct SizeClass {
    up_to_bytes: u64,
    #[serde(flatten)]
    waits: Waits,
}

#[derive(Serialize)]
pub struct Waits {
    count: usize,
    failed: usize,
    plain_wait: Spread,
    added_wait: Spread,
}

#[derive(Serialize)]
struct Spread {
    p50: Seconds,
    worst: Seconds,
    p99: Seconds,
}

/// A failure's wait is infinite, which JSON can only spell as the string `"inf"`.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Seconds(f64);

#[derive(Serialize)]
pub struct ResourceUse {
    server_peak_memory_bytes: u64,
    cpu_ms_per_reader_second: f64,
    bytes_per_reader_second: u64,
}

impl Sample {
    pub fn overlaps(&self, raid: f64) -> bool {
        self.end >= raid && self.start <= raid + RAID_WINDOW.as_secs_f64()
    }

    fn wait(&self) -> f64 {
        if self.failure.is_some() { f64::INFINITY } else { self.end - self.start }
    }
}

impl Class {
    /// As [`Waits::of`].
    pub fn of(name: &'static str, samples: &[Sample], rate: f64) -> Option<Self> {
        Some(Self { name, waits: Waits::of(samples, rate)? })
    }
}

impl Waits {
    /// `rate` is the lane's, in file bytes per second.
    pub fn of(samples: &[Sample], rate: f64) -> Option<Self> {
        let added = |sample: &Sample| sample.wait() - sample.size as f64 / rate;
        Some(Self {
            count: samples.len(),
            failed: samples.iter().filter(|sample| sample.failure.is_some()).count(),
            plain_wait: Spread::of(samples.iter().map(Sample::wait).collect())?,
            added_wait: Spread::of(samples.iter().map(added).collect())?,
        })
    }

    /// One class for each power of ten that has samples.
    pub fn by_size(mut samples: Vec<Sample>, rate: f64) -> Vec<SizeClass> {
        let limit = |sample: &Sample| 10_u64.pow((sample.size.max(2) - 1).ilog10() + 1);
        samples.sort_by_key(|sample| sample.size);
        let class = |class: &[Sample]| {
            Some(SizeClass { up_to_bytes: limit(&class[0]), waits: Self::of(class, rate)? })
        };
        samples.chunk_by(|a, b| limit(a) == limit(b)).filter_map(class).collect()
    }
}

impl Spread {
    fn of(mut waits: Vec<f64>) -> Option<Self> {
        waits.sort_by(f64::total_cmp);
        let worst = Seconds(*waits.last()?);
        let rank = |percent: usize| Seconds(waits[(waits.len() * percent).div_ceil(100) - 1]);
        Some(Self { p50: rank(50), p99: rank(99), worst })
    }
}

impl ResourceUse {
    pub fn of(usage: Usage, reader_seconds: f64) -> Self {
        Self {
            server_peak_memory_bytes: usage.peak_memory_bytes,
            cpu_ms_per_reader_second: (usage.cpu.as_micros() as f64 / reader_seconds).round() / 1e3,
            bytes_per_reader_second: (usage.written_bytes as f64 / reader_seconds) as u64,
        }
    }
}

impl VisitCost {
    pub fn of(usage: Usage, client_bytes: u64, visits: usize) -> Self {
        let per_mb = |amount: f64| (amount / (client_bytes as f64 / 1e6) * 100.0).round() / 100.0;
        Self {
            cpu_ms_per_mb: per_mb(usage.cpu.as_secs_f64() * 1e3),
            mb_per_mb: per_mb(usage.written_bytes as f64 / 1e6),
            mb_per_visit: (client_bytes as f64 / visits as f64 / 1e5).round() / 10.0,
        }
    }
}

impl Serialize for Seconds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.is_finite() {
            true => serializer.serialize_f64((self.0 * 1e3).round() / 1e3),
            false => serializer.serialize_str("inf"),
        }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>8.3} {:>7.3} {:>7.3}", self.p50.0, self.p99.0, self.worst.0)
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>6} {:>6} {} {}", self.count, self.failed, self.plain_wait, self.added_wait)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { servers, clients, lane, seconds, raids, bench_cores, .. } = self;
        writeln!(
            f,
            "{servers} servers, {clients} clients on {lane}, {seconds:.0} s, {raids} raids"
        )?;
        writeln!(f, "the benchmark itself used {bench_cores:.1} cores")?;
        if self.fetches.is_some() || self.publishes.is_some() || !self.classes.is_empty() {
            writeln!(f, "{:50}{:^25}{:^25}", "", "plain wait, s", "added wait, s")?;
            writeln!(f, "{:36} count failed{}", "", "      p50     p99   worst".repeat(2))?;
        }
        for class in &self.by_size {
            let size = ByteSize(class.up_to_bytes).display().si().to_string();
            writeln!(f, "up to {size:30}{}", class.waits)?;
        }
        for (name, waits) in [("all fetches", &self.fetches), ("publishes", &self.publishes)] {
            waits.iter().try_for_each(|waits| writeln!(f, "{name:36}{waits}"))?;
        }
        for Class { name, waits } in &self.classes {
            writeln!(f, "{name:36}{waits}")?;
        }
        writeln!(f, "\nfailures: {}", self.failures)?;
        self.rush.iter().try_for_each(|rush| write!(f, "{rush}"))?;
        if let Some(Calls { all, about_blocks }) = self.busiest_holder_calls {
            writeln!(f, "most calls at one holder: {all}, and {about_blocks} about blocks")?;
        }
        if let Some(cost) = &self.cost {
            writeln!(f, "server peak memory: {}", ByteSize(cost.server_peak_memory_bytes))?;
            writeln!(f, "server CPU: {:.3} ms per reader-second", cost.cpu_ms_per_reader_second)?;
            let kilobytes = cost.bytes_per_reader_second as f64 / 1e3;
            writeln!(f, "servers sent: {kilobytes:.1} KB per reader-second")?;
        }
        if let Some(VisitCost { cpu_ms_per_mb, mb_per_mb, mb_per_visit }) = &self.fast_cost {
            writeln!(f, "a visit sent and received {mb_per_visit} MB")?;
            writeln!(
                f,
                "servers, for each MB of a visit: {mb_per_mb} MB, {cpu_ms_per_mb} ms of CPU"
            )?;
        } else if let Some(Waits { added_wait, .. }) = &self.fetches {
            writeln!(f, "added wait p50: {:.3} s", added_wait.p50.0)?;
            writeln!(f, "added wait p99: {:.3} s", added_wait.p99.0)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(size: u64, start: f64, end: f64) -> Sample {
        Sample { size, start, end, failure: None }
    }

    #[test]
    fn failures_wait_for_ever_and_reach_the_p99_above_one_in_a_hundred() {
        let mut samples: Vec<_> = (1..=100).map(|end| sample(500, 0.0, f64::from(end))).collect();
        samples[0].failure = Some("lost".into());
        let added = Waits::of(&samples, 1000.0).unwrap().added_wait;
        assert_eq!(
            serde_json::to_string(&added).unwrap(),
            r#"{"p50":50.5,"worst":"inf","p99":99.5}"#
        );
        samples[1].failure = Some("lost".into());
        assert_eq!(Waits::of(&samples, 1000.0).unwrap().added_wait.p99, Seconds(f64::INFINITY));
    }

    #[test]
    fn a_fetch_counts_if_any_part_of_it_is_in_the_window() {
        for (start, end, counts) in
            [(90.0, 99.0, false), (90.0, 101.0, true), (109.0, 140.0, true), (111.0, 112.0, false)]
        {
            assert_eq!(sample(1, start, end).overlaps(100.0), counts);
        }
    }

    #[test]
    fn a_size_class_ends_at_its_power_of_ten() {
        let samples = [0, 10_000, 10_001, 100_000].map(|size| sample(size, 0.0, 1.0));
        let classes = Waits::by_size(samples.into(), 1.0);
        let counts: Vec<_> = classes.iter().map(|c| (c.up_to_bytes, c.waits.count)).collect();
        assert_eq!(counts, [(10, 1), (10_000, 1), (100_000, 2)]);
    }
}
