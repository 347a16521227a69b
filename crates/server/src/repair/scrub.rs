//! Reads every block in turn, so that rot is found in blocks that nobody asks for (R12).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, timeout};

use super::{
    Repair,
    calls::Room,
    siblings::{DOUBTS_MAX, next_column},
};

/// 16 blocks a second read 270 GB in six days.
const STEP_BLOCKS: usize = 64;
const STEP_TIME: Duration = Duration::from_secs(4);
/// After a start, and after any rot, this many steps run at 20 MB/s: rot comes in groups.
const HURRIED_STEPS: u32 = 256;
const HURRIED_STEP_TIME: Duration = Duration::from_millis(100);
/// A small store rests this many grace periods between passes.
const REST_GRACES: u32 = 2;
/// Siblings are asked about in bulk, so that each peer is called once for many.
const SIBLINGS_EVERY: Duration = Duration::from_secs(1200);

impl Repair {
    pub(super) async fn scrub(self: Arc<Self>) {
        let rest = self.node.directory.network().grace * REST_GRACES;
        // A server that restarts often must not read the same blocks each time.
        let mut from = u64::from_le_bytes(self.node.host.random());
        let (mut hurried_steps, mut read_since_rest) = (HURRIED_STEPS, 0);
        let (mut siblings, mut asked_at) = (BTreeSet::new(), Instant::now());
        loop {
            let step = move |repair: &Self| {
                let mut positions = repair.store.positions_after(from.., STEP_BLOCKS);
                positions
                    .extend(repair.store.positions_after(..from, STEP_BLOCKS - positions.len()));
                // The store drops and reports what fails its check.
                let intact = positions.iter().filter_map(|it| repair.store.get_at(*it).ok()?);
                let shown = intact.map(|it| it.address).filter(|it| repair.shows(it.position()));
                (shown.map(next_column).collect::<Vec<_>>(), positions)
            };
            let (next_columns, positions) = self.blocking(step).await;
            from = positions.last().map_or(from, |last| last.wrapping_add(1));
            read_since_rest += positions.len();
            self.metrics.scrubbed.inc_by(positions.len() as u64);

            siblings.extend(next_columns);
            // Where servers are full, refused publishes leave stripes with a column short.
            let is_early = read_since_rest >= self.store.len() && self.room() >= Room::Reserve;
            if is_early || asked_at.elapsed() >= SIBLINGS_EVERY || siblings.len() >= DOUBTS_MAX / 2
            {
                self.doubt(std::mem::take(&mut siblings));
                asked_at = Instant::now();
            }

            hurried_steps = hurried_steps.saturating_sub(1);
            let pause = if read_since_rest >= self.store.len() {
                (read_since_rest, hurried_steps) = (0, 0);
                rest.max(STEP_TIME)
            } else if hurried_steps > 0 {
                Duration::ZERO
            } else {
                STEP_TIME
            };
            sleep(HURRIED_STEP_TIME).await;
            if timeout(pause.saturating_sub(HURRIED_STEP_TIME), self.rot_found.notified())
                .await
                .is_ok()
            {
                (read_since_rest, hurried_steps) = (0, HURRIED_STEPS);
            }
        }
    }
}
