//! What the parts of a run print, and the clock that they share.

use std::time::{Duration, SystemTime};

use rand::Rng;
use serde::Serialize;
use shelf_net::lane::Lane;

/// What a client waited for.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Activity {
    /// From its start until its lane runs.
    Join,
    /// A file of the catalog.
    Fetch,
    /// The file that everyone asks for.
    Headline,
    /// From a story's release time until it is ready in memory.
    Story,
    /// A visitor's wait from its start until its lane runs.
    Arrival,
    /// A megabyte that a visitor asks for at some time.
    Visit,
    /// The megabyte that all of a wave of visitors ask for at once.
    Rush,
    /// The same megabyte, counted from the visitor's start.
    Whole,
    /// These repeat the last two for visitors who came with an old network file.
    OldRush,
    OldWhole,
    Publish,
    Post,
}

#[derive(Serialize)]
struct Event<'a> {
    activity: Activity,
    lane: Lane,
    size: u64,
    start: f64,
    end: f64,
    failure: Option<&'a str>,
}

/// Prints an activity that has just ended.
pub fn record(activity: Activity, lane: Lane, size: u64, start: f64, failure: Option<String>) {
    print(&Event { activity, lane, size, start, end: now(), failure: failure.as_deref() });
}

/// Prints one line of JSON.
pub fn print(line: &impl Serialize) {
    println!("{}", serde_json::to_string(line).expect("numbers and strings always encode"));
}

/// Unix time, which the machines have in common.
pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// Returns at once if that Unix time has passed.
pub async fn sleep_until(time: f64) {
    tokio::time::sleep(Duration::try_from_secs_f64(time - now()).unwrap_or_default()).await;
}

/// The time to the next of some events that come at random, `mean` seconds apart.
pub fn gap(rng: &mut impl Rng, mean: f64) -> f64 {
    -mean * (1.0 - rng.random::<f64>()).ln()
}
