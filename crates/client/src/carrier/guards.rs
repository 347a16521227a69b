//! Dials the guards that [`GuardSet`](super::guard_set::GuardSet) asks for, and runs their links.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered, task::AtomicWaker};
use rand::Rng;
use shelf_net::{
    host::Purpose,
    link::{self, LinkError},
};
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep, timeout},
};

use super::{
    Shared,
    guard_link::GuardLink,
    paths::{self, Guard},
};

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Generous, because a SOCKS5 proxy may have to build a circuit of its own first.
const DIAL_TIMEOUT: Duration = Duration::from_secs(15);

pub async fn supervise(shared: Arc<Shared>) {
    let mut links = FuturesUnordered::new();
    let (mut generation, mut guards) = (None, Vec::new());
    loop {
        let now = Instant::now();
        let current = Some(shared.directory.generation());
        if generation != current {
            generation = current;
            guards =
                paths::renewed(&guards, &shared.secret, &shared.directory.current(), shared.lane);
            shared.guards.lock().set_guards(guards.clone(), now);
        }
        let dials = shared.guards.lock().dial(now);
        links.extend(dials.into_iter().map(|guard| keep(&shared, guard)));
        tokio::select! {
            biased;
            Some(()) = links.next() => {}
            () = sleep(REVIEW_INTERVAL) => {}
        }
    }
}

async fn keep(shared: &Arc<Shared>, guard: Guard) {
    let Err(end) = dial_and_run(shared, guard).await;
    let refused = matches!(end, LinkError::Refused);
    shared.guards.lock().lost(&guard, refused, shared.host.rng().random(), Instant::now());
}

async fn dial_and_run(
    shared: &Arc<Shared>,
    guard: Guard,
) -> Result<std::convert::Infallible, LinkError> {
    let dial = shared.host.dial(&guard.contact, Purpose::ClientLink);
    let mut stream = timeout(DIAL_TIMEOUT, dial).await.map_err(io::Error::from)??;
    stream.write_u8(shared.lane as u8).await?;
    stream.hold_batches(0);
    let waker = Arc::new(AtomicWaker::new());
    shared.guards.lock().linked(&guard, waker.clone(), Instant::now());
    Err(link::run(stream, &mut GuardLink::new(shared.clone(), guard), &waker).await)
}
