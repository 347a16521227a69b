//! Gives the beat all of its process's share of a processor, once that share runs short (R7).
//!
//! Linux divides a processor between sessions or groups first, and then between their threads. So
//! work of equal weight takes up to half from the beat, which then skips ticks only while busy.

use std::{fs, path::Path, time::Duration};

use rustix::process::{Pid, setpriority_process};
use tokio::time::{Instant, sleep};

const PERIOD: Duration = Duration::from_secs(2);
/// The share of its time that the beat may spend waiting for a processor. Ticks are lost from 0.8.
const WAITING_MAX: f64 = 0.3;
const NICEST: i32 = 19;

/// Run it on a process's only paced thread.
///
/// Work never rises again, which would need a privilege.
pub(crate) async fn watch() {
    // Beside busy programs of its own group work would all but stop, and hold up the beat too.
    if !sessions_have_shares() || session() != Some(std::process::id()) {
        return;
    }
    while let Some(before) = time_waited() {
        let began = Instant::now();
        sleep(PERIOD).await;
        let waited = time_waited().unwrap_or_default().saturating_sub(before);
        if waited > began.elapsed().mul_f64(WAITING_MAX) {
            lower_other_threads();
        }
    }
}

/// Whether a session that this process begins gets a share of its own. A control group overrides that.
pub fn sessions_have_shares() -> bool {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let has = |name| Path::new("/sys/fs/cgroup").join(name).exists();
    let names_cpu = |text: &&str| text.split([':', ',', ' ', '\n']).any(|it| it == "cpu");
    // A container takes its own group for the root. These files tell the two apart.
    let is_in_root = match read("/proc/self/cgroup").lines().find(names_cpu) {
        Some(version_1) => version_1.ends_with(":/") && has("cpu/release_agent"),
        None => {
            has("cgroup.controllers")
                && !has("cgroup.type")
                && !names_cpu(&read("/sys/fs/cgroup/cgroup.subtree_control").as_str())
        }
    };
    is_in_root && read("/proc/sys/kernel/sched_autogroup_enabled") == "1\n"
}

/// It is zero if its leader is in another namespace, on which rustix's `getsid` panics.
fn session() -> Option<u32> {
    let status = fs::read_to_string("/proc/self/stat").ok()?;
    status.rsplit_once(") ")?.1.split(' ').nth(3)?.parse().ok()
}

/// For how long the calling thread has been ready to run, and had no processor.
fn time_waited() -> Option<Duration> {
    let counts = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    counts.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

fn lower_other_threads() -> Option<()> {
    let own = fs::read_link("/proc/thread-self").ok()?;
    let names = fs::read_dir("/proc/self/task").ok()?.flatten().map(|it| it.file_name());
    for name in names.filter(|it| !own.ends_with(it)) {
        let thread = Pid::from_raw(name.to_str()?.parse().ok()?)?;
        // It may have ended.
        let _ = setpriority_process(Some(thread), NICEST);
    }
    Some(())
}
