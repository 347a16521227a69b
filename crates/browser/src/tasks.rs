//! Runs tasks, jobs and timers on the worker's one thread.
//!
//! Links go first, and work that follows demand runs one step at a time between them (R7).

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    time::Duration,
};

use futures::future::BoxFuture;
use shelf_net::{
    host::Pool,
    time::{Instant, ring},
};
use wasm_bindgen::prelude::*;

/// After this long, the worker takes in what its sockets and the page have sent.
const TURN: Duration = Duration::from_millis(3);

type Step = Box<dyn FnOnce()>;

thread_local! {
    static READY: RefCell<[VecDeque<Step>; 2]> = RefCell::default();
    /// Whether a turn is running, or has been asked for at once.
    static IS_DUE: Cell<bool> = Cell::default();
}

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    /// Replaces any earlier request that still waits for its time.
    #[wasm_bindgen(js_name = turnIn)]
    fn turn_in(milliseconds: f64);
}

pub(crate) fn spawn(pool: Pool, task: BoxFuture<'static, ()>) {
    let schedule = move |task: async_task::Runnable| push(pool, Box::new(|| _ = task.run()));
    let (first, handle) = async_task::spawn(task, schedule);
    handle.detach();
    first.schedule();
}

pub(crate) fn push(pool: Pool, step: Step) {
    READY.with_borrow_mut(|ready| ready[pool as usize].push_back(step));
    ask_for_turn();
}

#[wasm_bindgen(js_name = takeTurn)]
pub fn take_turn() {
    IS_DUE.set(true);
    let start = Instant::now();
    while start.elapsed() < TURN {
        let next_timer = ring(ask_for_turn);
        let steps = READY.with_borrow_mut(|ready| {
            let work = ready[Pool::Work as usize].pop_front();
            Vec::from_iter(ready[Pool::Paced as usize].drain(..).chain(work))
        });
        if steps.is_empty() {
            IS_DUE.set(false);
            if let Some(at) = next_timer {
                turn_in((at - Instant::now()).as_secs_f64() * 1e3);
            }
            return;
        }
        steps.into_iter().for_each(|step| step());
    }
    turn_in(0.0);
}

fn ask_for_turn() {
    if !IS_DUE.replace(true) {
        turn_in(0.0);
    }
}
