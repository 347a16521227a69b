//! Dials the guards that [`GuardSet`](super::guard_set::GuardSet) asks for, and runs their links.

use std::{
    future::poll_fn,
    io::{
        self,
        ErrorKind::{ConnectionRefused, InvalidData, Unsupported},
    },
    mem::replace,
    sync::Arc,
    task::Poll,
};

use futures::{
    StreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
    task::AtomicWaker,
};
use rand::Rng;
use shelf_net::{
    entry,
    host::Purpose,
    identity::ServerId,
    link::{self, LinkError},
    time::{Instant, sleep, timeout},
};

use super::{
    Shared,
    guard_link::GuardLink,
    guard_set::Loss,
    paths::{self, Guard},
    timing::{DIAL_TIMEOUT, REVIEW_INTERVAL, STEP_UP_AFTER},
};

/// Keeps the links, on a lower lane while servers have no room for the client's own.
/// `generation` is that of the roster that the list of guards was made from.
pub async fn supervise(shared: Arc<Shared>, mut generation: u64) {
    let (mut links, mut steps_up_at) = (FuturesUnordered::new(), None);
    let (mut woke_at, mut handles) = (shared.woke_at(), Vec::<(Guard, AbortHandle)>::new());
    loop {
        let now = Instant::now();
        // The guards have hung up. Finding that out link by link would pass for their failure (R9).
        if replace(&mut woke_at, shared.woke_at()) != woke_at {
            links.clear();
            let lane = *shared.step.lock();
            shared.guards.lock().wake(lane, now);
        }
        if generation != shared.directory.generation() {
            generation = shared.directory.generation();
            let old = shared.guards.lock().ids();
            renew(&shared, &old);
        }
        let lower = shared.step.lock().lower();
        let lower = lower.filter(|_| shared.guards.lock().should_step_down(now));
        if let Some(lane) = lower.or(steps_up_at.filter(|at| *at <= now).map(|_| shared.lane)) {
            steps_up_at = lower.map(|_| now + shared.host.rng().random_range(STEP_UP_AFTER));
            links.clear();
            *shared.step.lock() = lane;
            shared.guards.lock().change_lane(lane, now);
        }
        let online_at = shared.guards.lock().online_at;
        let is_visiting = shared.is_visiting(online_at.unwrap_or(now), now);
        let (dials, is_settled, was_alone) = {
            let mut guards = shared.guards.lock();
            guards.is_visiting = is_visiting;
            (guards.dial(now), guards.is_settled(now), guards.keeps_alone(now))
        };
        let is_over = |guard: &Guard| dials.contains(guard) || !shared.guards.lock().wants(guard);
        handles.extract_if(.., |(guard, _)| is_over(guard)).for_each(|(_, it)| it.abort());
        for guard in dials {
            let (link, handle) = abortable(keep(&shared, guard));
            links.push(link);
            handles.push((guard, handle));
        }
        let waking =
            poll_fn(|_| if shared.woke_at() == woke_at { Poll::Pending } else { Poll::Ready(()) });
        // The links are polled just before, so this sees at once what they have found.
        let trouble = poll_fn(|_| {
            let guards = shared.guards.lock();
            match guards.is_recall_due() || was_alone && !guards.keeps_alone(Instant::now()) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        });
        tokio::select! {
            biased;
            () = waking => {}
            Some(_) = links.next() => {}
            () = trouble => {}
            () = sleep(REVIEW_INTERVAL[usize::from(is_settled)]) => {}
        }
    }
}

/// Makes the list of guards from `old` and the present roster.
pub fn renew(shared: &Shared, old: &[ServerId]) {
    let (Shared { secret, lane, bridged, .. }, roster) = (shared, shared.directory.current());
    let can_reach = |id: &_| !shared.by_web || shared.directory.web_address(id).is_some();
    let guards = match bridged.is_empty() {
        true => paths::renewed_among(old, secret, &roster, *lane, can_reach),
        // The reader chose these, so a blocker can steer it to no other (R9).
        false => {
            paths::guards_among(secret, &roster, *lane, bridged.len(), |id| bridged.contains(id))
        }
    };
    shared.guards.lock().set_guards(guards, Instant::now());
}

async fn keep(shared: &Arc<Shared>, guard: Guard) {
    let Err(end) = dial_and_run(shared, guard).await;
    let loss = match end {
        LinkError::Refused => Loss::Full,
        LinkError::Io(error) if error.kind() == Unsupported => Loss::OtherVersion,
        // Nothing listens there, TLS found another key, or it is no guard.
        LinkError::Io(error) if matches!(error.kind(), ConnectionRefused | InvalidData) => {
            Loss::Gone
        }
        _ => Loss::Other,
    };
    shared.guards.lock().lost(&guard, loss, shared.host.rng().random(), Instant::now());
}

async fn dial_and_run(
    shared: &Arc<Shared>,
    guard: Guard,
) -> Result<std::convert::Infallible, LinkError> {
    let lane = *shared.step.lock();
    let dial = async {
        let mut stream = shared.host.dial(&guard.contact, Purpose::ClientLink).await?;
        let asked_at = Instant::now();
        entry::enter(&shared.host, &mut *stream, lane).await?;
        Ok::<_, LinkError>((stream, asked_at.elapsed()))
    };
    let (mut stream, round_trip) = timeout(DIAL_TIMEOUT, dial).await.map_err(io::Error::from)??;
    let waker = Arc::new(AtomicWaker::new());
    shared.guards.lock().linked(&guard, waker.clone(), Instant::now());
    stream.hold_batches(0);
    Err(link::run(stream, &mut GuardLink::new(shared.clone(), guard, lane, round_trip), &waker)
        .await)
}
