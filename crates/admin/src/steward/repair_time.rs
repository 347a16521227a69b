//! What `steward status` says of whether the loss of a tenth would be repaired in time (P4).

use std::time::Duration;

use shelf_net::{roster::Directory, safety::FleetSize};
use shelf_server::{
    repair::{share_to_send, time_for_repair},
    steward::Surveyed,
    usage::RepairMeans,
};

/// Why repair would be late, if it would, by what all `holders` have said.
pub fn problem(directory: &Directory, holders: &[Surveyed]) -> Option<String> {
    let (roster, grace) = (directory.current(), directory.network().grace);
    let means = Vec::from_iter(holders.iter().filter_map(|it| {
        let (means, port) = (it.means?, it.holder.peak_rate());
        Some(RepairMeans { rate: Some(means.rate.unwrap_or(port).min(port)), ..means })
    }));
    let mut points =
        Vec::from_iter(roster.holders().map(|it| u64::from(roster.ring().tenth().points_of(it))));
    points.sort_unstable();
    let (left, lost) =
        points.split_at(points.len().saturating_sub(FleetSize(roster.len()).tenth().max(1)));
    let seconds = share_to_send(lost.iter().sum(), left.iter().sum()) * seconds_for_all(&means);
    judge(seconds, grace)
}

fn judge(seconds: f64, grace: Duration) -> Option<String> {
    let times = seconds / time_for_repair(grace).as_secs_f64();
    (times > 1.0).then(|| {
        format!(
            "Repairing the loss of a tenth of the servers would take about {:.0} minutes, and must \
             take 30 at most. Ask the slowest holders to raise `bandwidth`, or `repair_rate` if \
             they have set it, or admit more holders",
            ((seconds + grace.as_secs_f64()) / 60.0).ceil()
        )
    })
}

/// How long the holders would take to send as much as they store. A block has two sources, so the
/// slowest need send only what they share among themselves, and one liar changes nothing.
fn seconds_for_all(means: &[RepairMeans]) -> f64 {
    let own = |it: &RepairMeans| it.stored as f64 / it.rate.unwrap_or(u64::MAX).max(1) as f64;
    let mut seconds = Vec::from_iter(means.iter().map(own));
    seconds.sort_by(|a, b| b.total_cmp(a));
    let (mut longest, mut pace) = (0.0, 0.0);
    for (slower, own) in seconds.iter().enumerate() {
        pace += 1.0 / own;
        let shared = slower as f64 / (seconds.len() - 1).max(1) as f64;
        longest = f64::max(longest, shared * (slower + 1) as f64 / pace);
    }
    longest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_disks_need_half_of_each_port_and_a_few_slow_holders_do_not_matter() {
        let verdict = |slow: usize, percent: u64| {
            let rate = |index| Some(1_250_000 * if index < slow { percent } else { 70 });
            let means = (0..20).map(|it| RepairMeans { stored: 400_000_000_000, rate: rate(it) });
            let seconds = share_to_send(3, 17) * seconds_for_all(&Vec::from_iter(means));
            judge(seconds, Duration::from_secs(300))
        };
        assert!(verdict(20, 25).unwrap().contains("about 54 minutes"));
        assert_eq!([verdict(20, 50), verdict(1, 0), verdict(3, 10)], [None, None, None]);
        assert!(verdict(10, 10).is_some());
    }
}
