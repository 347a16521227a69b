//! Whether the disk can be trusted, and the alarm when it cannot.

use std::{collections::BTreeSet, io, mem, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// After a failed write, others go straight to the next holder for this long.
const WRITE_PAUSE: Duration = Duration::from_secs(5);
const DAMAGE_ALARM_FOR: Duration = Duration::from_secs(24 * 3600);
/// A disk that has lost new copies in this many periods takes none for [`LOSSES_COUNT_FOR`]. One
/// spell of rot shows in two at most.
const LOSSY_PERIODS_MAX: u32 = 3;
const LOSSES_COUNT_FOR: Duration = Duration::from_secs(3600);
const DAMAGED_KEPT_MAX: usize = 4096;
/// Each kind of trouble gets one line in this time, however often it happens (R15).
const LOG_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    Good,
    /// A block was found damaged in the last day, or one cannot be read now.
    LosingBlocks,
    /// The last write failed, or new copies keep getting lost.
    RefusingWrites,
    /// It hangs, or none of it can be read.
    NotAnswering,
    /// It is so far behind with its work that publishes pass it by.
    Slow,
}

#[derive(Default)]
pub struct Health {
    failed_write: Trouble,
    damage: Trouble,
    unreadable: Trouble,
    slowness: Trouble,
    /// The positions written in this period, and in the one before.
    written: [BTreeSet<u64>; 2],
    /// Where damage was found. A copy that is there now is a replacement.
    damaged: BTreeSet<u64>,
    /// Whether a new copy or a replacement was lost in this period.
    is_period_lossy: bool,
    lossy_periods: u32,
    lost_write: Trouble,
}

#[derive(Default)]
struct Trouble {
    last: Option<Instant>,
    logged: Option<Instant>,
}

impl Health {
    pub fn wrote(&mut self) {
        self.failed_write.last = None;
    }

    pub fn write_failed(&mut self, error: &io::Error) {
        if self.failed_write.is_news() {
            log::error!("ALARM: the disk refuses writes ({error}). Stored blocks are still served");
        }
    }

    pub fn has_failed_write(&self) -> bool {
        self.failed_write.last.is_some()
    }

    pub fn note_unreadable(&mut self) {
        if self.unreadable.is_news() {
            log::error!("ALARM: the disk will not read some blocks. They are served once it does");
        }
    }

    pub fn note_slow(&mut self) {
        if self.slowness.is_news() {
            log::error!("ALARM: the disk is too slow, so new blocks go to other servers");
        }
    }

    pub fn note_written(&mut self, positions: Vec<u64>) {
        self.written[0].extend(positions);
    }

    /// The positions written in the period before this one.
    pub fn written_before(&self) -> Vec<u64> {
        self.written[1].iter().copied().collect()
    }

    pub fn is_period_lossy(&self) -> bool {
        self.is_period_lossy
    }

    pub fn end_period(&mut self) {
        self.written[1] = mem::take(&mut self.written[0]);
        if !within(self.lost_write.last, 2 * LOSSES_COUNT_FOR) {
            self.lossy_periods = 0;
        }
        if mem::take(&mut self.is_period_lossy) {
            self.lossy_periods += 1;
            self.lost_write.last = Some(Instant::now());
            if self.loses_writes() && self.lost_write.is_news() {
                log::error!(
                    "ALARM: the disk loses what is written. It takes no blocks for an hour"
                );
            }
        }
    }

    pub fn found_damage(&mut self, position: u64) {
        if self.damaged.len() == DAMAGED_KEPT_MAX {
            self.damaged.pop_last();
        }
        self.is_period_lossy |=
            !self.damaged.insert(position) || self.written.iter().any(|it| it.contains(&position));
        self.raise_damage_alarm();
    }

    pub fn raise_damage_alarm(&mut self) {
        if self.damage.is_news() {
            log::error!("ALARM: the disk has damaged blocks. Repair replaces them");
        }
    }

    pub fn may_write(&self) -> bool {
        !within(self.failed_write.last, WRITE_PAUSE) && !self.loses_writes()
    }

    pub fn state(&self, has_unreadable: bool, is_behind: bool) -> DiskState {
        if self.failed_write.last.is_some() || self.loses_writes() {
            DiskState::RefusingWrites
        } else if has_unreadable || within(self.damage.last, DAMAGE_ALARM_FOR) {
            DiskState::LosingBlocks
        } else if is_behind {
            DiskState::Slow
        } else {
            DiskState::Good
        }
    }

    fn loses_writes(&self) -> bool {
        self.lossy_periods >= LOSSY_PERIODS_MAX && within(self.lost_write.last, LOSSES_COUNT_FOR)
    }
}

impl Trouble {
    /// Records one occurrence, and says whether to log it.
    fn is_news(&mut self) -> bool {
        self.last = Some(Instant::now());
        let news = !within(self.logged, LOG_INTERVAL);
        if news {
            self.logged = self.last;
        }
        news
    }
}

fn within(event: Option<Instant>, span: Duration) -> bool {
    event.is_some_and(|at| at.elapsed() < span)
}
