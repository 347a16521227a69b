//! The plots about what must last: posts, closings, last copies, tokens and decisions.
//!
//! Each begins calmly, takes random steps of its own kind, lets every fault end, and is then judged.

mod council;
mod fleet;
mod newsroom;
mod reporters;
mod squatter;

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use self::{council::Council, fleet::Fleet, newsroom::Newsroom, reporters::Reporters};
use super::{
    Bug, CourierLie, Story,
    faults::Fault,
    one_of,
    stage::{Must, Stage},
};
use crate::{
    ClusterSpec,
    check::{Promise, Verdict, notices, tokens},
};

const SECOND: Duration = Duration::from_secs(1);

/// What a story is played with.
struct Play<'a> {
    stage: &'a Stage,
    /// Whether at most a tenth of the servers have been at fault so far.
    is_calm: Cell<bool>,
    notices: RefCell<notices::Watch>,
    tokens: Arc<Mutex<tokens::Watch>>,
    council: Council,
    fleet: Fleet,
    newsroom: Newsroom,
    reporters: Reporters,
}

pub fn adapt(plan: &mut ClusterSpec, story: Story, rng: &mut impl Rng) {
    plan.servers = match story {
        Story::Newsday => one_of(rng, &[12, 12, 21, 30]),
        Story::Upheaval | Story::Refill => one_of(rng, &[12, 12, 12, 15, 21]),
        _ => 12,
    };
    plan.slots = story.slots(plan.servers);
    plan.newcomers = match story {
        Story::Upheaval => one_of(rng, &[3, 6, 12]),
        Story::Refill => one_of(rng, &[0, 3]),
        Story::Squatting => 3,
        _ => 0,
    };
    plan.grace = Duration::from_secs(one_of(rng, &[5, 5, 10, 20]));
    let few = [[1, 2], [2, 1], [2, 2], [3, 3]].map(Some);
    let share_with_few = if story == Story::Refill { 0.8 } else { 0.2 };
    plan.operators = one_of(rng, &few).filter(|_| rng.random_bool(share_with_few));
    // An operator that is left with one server must fit every block on it, or "full" is true.
    if plan.operators.is_some() {
        plan.slots = story.slots(12) * 8 / 3;
    }
    // A refill must last long enough to be interrupted.
    plan.limits.repair_rate = (story == Story::Refill).then(|| one_of(rng, &[100_000, 400_000]));
}

pub async fn tell(story: Story, stage: &Stage) {
    // Clients come and go too quickly for P6 to be judged.
    stage.note_unsettled(None, Duration::MAX);
    let play = Play {
        stage,
        is_calm: true.into(),
        notices: Default::default(),
        tokens: Default::default(),
        council: Council::new(&stage.cluster),
        fleet: Fleet::new(&stage.cluster),
        newsroom: Newsroom::new(&stage.cluster),
        reporters: Reporters::new(&stage.cluster),
    };
    let watch = async {
        loop {
            play.look_at_rows();
            sleep(SECOND).await;
        }
    };
    tokio::select! {
        biased;
        () = play.tell(story) => {}
        () = watch => {}
    }
}

impl Play<'_> {
    async fn tell(&self, story: Story) {
        let Some(key) = self.draw_and_publish().await else {
            return self.fail(Promise::Service, "the first draw or publish failed".to_owned());
        };
        self.set_story(key);
        self.post(Must::Succeed).await;
        match story {
            Story::Newsday => self.newsday().await,
            Story::Upheaval => self.upheaval().await,
            Story::Refill => self.refill().await,
            Story::Squatting => self.squat().await,
            _ => self.succession().await,
        }
        self.stage.say("every fault ends".to_owned());
        self.wake_stewards();
        self.recover().await;
        self.judge_rows().await;
        self.judge_feeds().await;
        self.judge_tokens().await;
    }

    async fn newsday(&self) {
        let (cluster, is_over) = (&self.stage.cluster, Cell::new(false));
        let strike = async |_| {
            use Fault::*;
            let kinds = [Kill, PowerCut, Pause, Isolate, Cuts, SlowDisk, Wipe, Rollback];
            while !is_over.get() {
                let rng = &mut self.rng();
                let fault = one_of(rng, &[&kinds[..], &[Courier(CourierLie::Refuses)]].concat());
                let mut victims = self.holders();
                victims.retain(|it| fault.suits(it) && self.stage.fault_of(it).is_none());
                let victim = one_of(rng, &victims);
                let harm = |kind| _ = (fault == kind).then(|| self.note_harm(victim));
                harm(Wipe);
                fault.strike(self.stage, victim, SECOND * rng.random_range(1..30)).await;
                harm(Rollback);
                // A server is at fault until it has caught up.
                sleep(5 * SECOND).await;
            }
        };
        let work = async {
            for _ in 0..2 {
                self.post(Must::Succeed).await;
            }
            self.spend_from_copy().await;
            if self.rng().random() || self.stage.bug.is_some() {
                for _ in 0..self.rng().random_range(1..=3) {
                    self.close(Must::Succeed).await;
                }
            }
            is_over.set(true);
        };
        join(join_all((0..cluster.plan.servers / 10).map(strike)), work).await;
    }

    async fn upheaval(&self) {
        let rng = &mut self.rng();
        if rng.random_ratio(3, 4) {
            self.back_up();
            self.post(Must::Succeed).await;
        }
        for _ in 0..rng.random_range(1..=4) {
            match rng.random_range(0..10) {
                0..=3 => self.swap_holders().await,
                4 => self.lose_disks().await,
                5 => self.cut_all_power().await,
                6 => self.grow().await,
                7 => {
                    self.grow().await;
                    self.retire().await;
                }
                8 => {
                    self.swap_holders().await;
                    self.grow().await;
                }
                _ => self.restore_stewards().await,
            }
            let must = if self.is_calm.get() { Must::Succeed } else { Must::Try };
            let closes = rng.random_ratio(if self.may_be_closed() { 4 } else { 1 }, 6);
            if closes { self.close(must).await } else { self.post(must).await }
        }
    }

    async fn refill(&self) {
        for _ in 0..self.rng().random_range(1..=2) {
            self.interrupt_refill().await;
        }
    }

    async fn succession(&self) {
        let rng = &mut self.rng();
        for _ in 0..rng.random_range(5..=10) {
            match rng.random_range(0..12) {
                0..=2 => self.decide_something().await,
                3..=4 => self.order_by_minority().await,
                5..=6 => self.restore_stewards().await,
                7 => self.change_council().await,
                8 => self.draw_from_more_homes().await,
                9 => self.stop_pass().await,
                _ => self.stop_some_stewards(),
            }
        }
        if self.stage.bug.is_some() {
            self.decide_something().await;
            self.order_by_minority().await;
            self.draw_from_more_homes().await;
            self.draw_from_more_homes().await;
        }
    }

    fn rng(&self) -> StdRng {
        self.stage.cluster.world.rng()
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.stage.bug == Some(bug)
    }

    fn fail(&self, promise: Promise, detail: String) {
        self.stage.judge(promise, Err(detail));
    }
}

/// Repeats `check` until it passes, or for `limit`.
async fn within(limit: Duration, mut check: impl FnMut() -> Verdict) -> Verdict {
    let end = Instant::now() + limit;
    loop {
        match check() {
            Err(_) if Instant::now() < end => sleep(SECOND).await,
            verdict => return verdict,
        }
    }
}

/// Waits until `holds`, or for `limit`, and says whether it does.
async fn wait_until(limit: Duration, mut holds: impl FnMut() -> bool) -> bool {
    within(limit, || holds().then_some(()).ok_or(String::new())).await.is_ok()
}
