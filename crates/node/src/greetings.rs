//! Takes connections from anyone, and keeps only so many that have not said what they want.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use shelf_net::{
    host::{Accepted, Host, Pool},
    source::Waiting,
};
use tokio::time::sleep;

/// How long a caller may take to say what it wants, and a client to solve a puzzle.
pub const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Past this the address with most silent callers loses its oldest.
const GREETINGS_MAX: usize = 1024;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Runs `greet` on each connection. It may be cut short, so it spawns whatever should last.
pub async fn greet_all<F>(host: &Host, greet: impl Fn(Accepted) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let mut greetings = Waiting::new(GREETINGS_MAX);
    loop {
        let Ok(accepted) = host.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        // The task holds a clone of `running` until it ends.
        let (source, running) = (accepted.source, Arc::new(()));
        let held = running.clone();
        let task = host.spawn_owned(Pool::Work, greet(accepted).map(move |()| drop(held)));
        greetings.push(source, (task, running), |(_, running)| Arc::strong_count(running) == 1);
    }
}
