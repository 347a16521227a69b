//! The network's time, for a client whose own clock is too wrong to tell a fresh index from an old one.
//!
//! A guard could replay an old index, so its word on the time counts for nothing. Couriers answer
//! through circuits, which it can neither read nor replay. No follow plays a part here (R20).

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use shelf_net::{
    errand::Errand,
    notices::{FeedErrand, ReleaseTimes, SKEW_MAX},
    proposals::PostErrand,
    time::{Instant, sleep, timeout},
    wire,
};

use crate::carrier::{Carrier, Route};

/// Couriers of so many operators must agree, and be most of those who answer.
const OPERATORS: usize = 4;
const CHECK: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(20);
/// A courier's answer counts for this long, and it is not asked again meanwhile.
const ROUND: Duration = Duration::from_secs(20 * 60);

/// Runs for as long as the client does. It asks only while guards send an index of another time.
pub(super) async fn keep_right(carrier: Carrier) {
    let (mut answers, mut round) = (BTreeMap::new(), (Instant::now(), carrier.heard().woke_at));
    loop {
        sleep(CHECK).await;
        let woke_at = carrier.heard().woke_at;
        if round.0.elapsed() > ROUND || round.1 != woke_at {
            (answers, round) = (BTreeMap::new(), (Instant::now(), woke_at));
        }
        if !carrier.heard().doubts_clock {
            continue;
        }
        if answers.is_empty() {
            // As with a lookup, a guard must not choose the moment.
            let delay = ReleaseTimes::period(&carrier.directory().network())
                .mul_f64(carrier.host().rng().random());
            sleep(delay).await;
        }
        for courier in carrier.couriers() {
            let operator = carrier.directory().current().member(&courier).map(|it| it.operator);
            let Some(operator) = operator.filter(|it| !answers.contains_key(it)) else { continue };
            let (flow, errand) =
                (carrier.flow(), Errand::Feed(FeedErrand::Propose(PostErrand::Clock)));
            if let Ok(Ok(reply)) = timeout(PATIENCE, flow.call(errand, Route::Via(courier))).await
                && let Ok(time) = wire::decode::<Duration>(&reply.bytes)
                && let Ok(time) = u32::try_from(time.as_secs())
            {
                answers.insert(
                    operator,
                    i64::from(time) - carrier.host().unix_time().as_secs() as i64,
                );
            }
        }
        let mut heard = carrier.heard();
        if let Some(seconds) =
            agreed(answers.values().copied().collect()).filter(|_| heard.woke_at == woke_at)
        {
            (heard.clock_behind, heard.doubts_clock) = (seconds, false);
        }
    }
}

fn agreed(mut answers: Vec<i64>) -> Option<i64> {
    answers.sort_unstable();
    let middle = *answers.get(answers.len() / 2)?;
    let near = answers.iter().filter(|it| it.abs_diff(middle) <= SKEW_MAX.as_secs()).count();
    (near >= OPERATORS && 2 * near > answers.len()).then_some(middle)
}

#[cfg(test)]
mod tests {
    use super::agreed;

    #[test]
    fn three_couriers_cannot_set_the_time_and_two_cannot_keep_it_from_being_set() {
        assert_eq!(agreed(vec![-900; 3]), None);
        assert_eq!(agreed(vec![-900, -900, -900, 0, 1]), None);
        assert_eq!(agreed(vec![3600, 3601, -5, 3599, 1 << 30, 3600]), Some(3600));
    }
}
