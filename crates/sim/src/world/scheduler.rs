//! Runs every simulated task, in an order that only the seed decides.
//!
//! Tokio supplies the paused clock but does not order our tasks: its `watch` channel wakes
//! receivers in an order drawn from the system's randomness, which would spoil a replay.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::{Future, poll_fn},
    mem,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use futures::{future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use rand::{rngs::StdRng, seq::SliceRandom};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep_until};

use super::trace::Trace;

/// More polls than this without the clock moving means that some task spins.
const POLLS_PER_INSTANT_MAX: u64 = 20_000_000;
const MAIN_TASK: u64 = 0;

/// One run of a machine, from start to kill. Every task belongs to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Life(pub u64);

pub(super) struct Scheduler {
    tasks: Mutex<Tasks>,
    ready: Arc<Ready>,
    alarms: Mutex<BTreeMap<Instant, Vec<Waker>>>,
    trace: Arc<Trace>,
    /// The task that is being polled.
    pub running: Mutex<u64>,
    /// Whether tasks that are ready together run oldest first, and are not shuffled.
    pub keeps_order: Mutex<bool>,
}

#[derive(Default)]
struct Tasks {
    last_id: u64,
    table: FxHashMap<u64, Task>,
    living: BTreeSet<Life>,
    /// For each paused life, the tasks that were woken meanwhile.
    paused: BTreeMap<Life, Vec<u64>>,
    /// Dropped between polls, because a destructor may call back into the world.
    ended: Vec<Task>,
}

struct Task {
    life: Life,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Default)]
struct Ready {
    ids: Mutex<Vec<u64>>,
    driver: AtomicWaker,
}

struct TaskWaker {
    id: u64,
    ready: Arc<Ready>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.ready.push(self.id);
    }
}

impl Ready {
    fn push(&self, id: u64) {
        self.ids.lock().push(id);
        self.driver.wake();
    }
}

impl Scheduler {
    pub fn new(trace: Arc<Trace>) -> Self {
        let (tasks, ready, alarms, running) = Default::default();
        let keeps_order = Mutex::new(trace.is_compared());
        Self { tasks, ready, alarms, trace, running, keeps_order }
    }

    pub fn begin_life(&self) -> Life {
        let mut tasks = self.tasks.lock();
        tasks.last_id += 1;
        let life = Life(tasks.last_id);
        tasks.living.insert(life);
        life
    }

    pub fn spawn(&self, life: Life, future: BoxFuture<'static, ()>) {
        let mut tasks = self.tasks.lock();
        tasks.last_id += 1;
        let id = tasks.last_id;
        tasks.keep(id, Task { life, future, waker: self.waker(id) });
        self.ready.push(id);
    }

    /// No task of `life` is polled again.
    pub fn end_life(&self, life: Life) {
        let tasks = &mut *self.tasks.lock();
        tasks.living.remove(&life);
        tasks.paused.remove(&life);
        let ended = BTreeMap::from_iter(tasks.table.extract_if(|_, task| task.life == life));
        tasks.ended.extend(ended.into_values());
    }

    pub fn pause(&self, life: Life) {
        self.tasks.lock().paused.entry(life).or_default();
    }

    pub fn resume(&self, life: Life) {
        let woken = self.tasks.lock().paused.remove(&life);
        woken.into_iter().flatten().for_each(|id| self.ready.push(id));
    }

    /// Cheaper than a timer for each packet.
    pub fn wake_at(&self, when: Instant, waker: Waker) {
        self.alarms.lock().entry(when).or_default().push(waker);
    }

    /// Runs all tasks until `main` ends.
    pub async fn drive<T>(&self, mut order: StdRng, main: impl Future<Output = T>) -> T {
        let mut main = pin!(main);
        let mut next_alarm = pin!(sleep_until(Instant::now()));
        let main_waker = self.waker(MAIN_TASK);
        let (mut instant, mut polls) = (Instant::now(), 0);
        self.ready.push(MAIN_TASK);
        poll_fn(|driver| {
            let now = Instant::now();
            if mem::replace(&mut instant, now) != now {
                polls = 0;
                self.trace.note_time(now);
            }
            loop {
                self.ring_alarms(now);
                let mut batch = mem::take(&mut *self.ready.ids.lock());
                if batch.is_empty() {
                    break;
                }
                batch.sort_unstable();
                batch.dedup();
                if !*self.keeps_order.lock() {
                    batch.shuffle(&mut order);
                }
                for id in batch {
                    polls += 1;
                    assert!(polls < POLLS_PER_INSTANT_MAX, "a task spins without ever waiting");
                    self.trace.note(id);
                    *self.running.lock() = id;
                    if id != MAIN_TASK {
                        self.poll_task(id);
                    } else if let done @ Poll::Ready(_) =
                        main.as_mut().poll(&mut Context::from_waker(&main_waker))
                    {
                        return done;
                    }
                    self.bury();
                }
            }
            self.ready.driver.register(driver.waker());
            if let Some((&when, _)) = self.alarms.lock().first_key_value() {
                next_alarm.as_mut().reset(when);
                if next_alarm.as_mut().poll(driver).is_ready() {
                    driver.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Drops every task, which breaks the cycle between tasks and their world.
    pub fn shut_down(&self) {
        let lives = self.tasks.lock().living.clone();
        lives.into_iter().for_each(|life| self.end_life(life));
        self.bury();
        self.alarms.lock().clear();
    }

    fn waker(&self, id: u64) -> Waker {
        Arc::new(TaskWaker { id, ready: self.ready.clone() }).into()
    }

    fn ring_alarms(&self, now: Instant) {
        let mut alarms = self.alarms.lock();
        while let Some(due) = alarms.first_entry().filter(|alarm| *alarm.key() <= now) {
            due.remove().into_iter().for_each(Waker::wake);
        }
    }

    fn poll_task(&self, id: u64) {
        let Some(mut task) = self.tasks.lock().take_runnable(id) else { return };
        if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_pending() {
            self.tasks.lock().keep(id, task);
        }
    }

    fn bury(&self) {
        loop {
            let ended = mem::take(&mut self.tasks.lock().ended);
            if ended.is_empty() {
                return;
            }
        }
    }
}

impl Tasks {
    fn keep(&mut self, id: u64, task: Task) {
        if self.living.contains(&task.life) {
            self.table.insert(id, task);
        } else {
            self.ended.push(task);
        }
    }

    fn take_runnable(&mut self, id: u64) -> Option<Task> {
        if let Some(woken) = self.paused.get_mut(&self.table.get(&id)?.life) {
            woken.push(id);
            return None;
        }
        self.table.remove(&id)
    }
}
