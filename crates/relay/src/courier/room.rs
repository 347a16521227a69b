//! Measure and Room: tell a publish how much fits, and whose turn it is when not all do.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use shelf_net::{
    errand::{Refusal, RoomAnswer, RoomRequest},
    permit::Permit,
    placement::{self, COPIES},
    receipt::Nonce,
    room::{self, SignedSlots, Vacancy},
    roster::{Member, Roster},
    rpc::Call,
};
use shelf_storage::{
    gathering::gather::Gatherer,
    holder::calls::{FreeRoom, ReserveRoom, SignedFreeRoom},
};
use tokio::time::{sleep, timeout};

/// How long the first holder's reservations for others may take to reach the second.
const HOLDER_LAG: Duration = Duration::from_millis(300);
const HOLDER_CALL_MAX: Duration = Duration::from_secs(1);

/// The holders' signed word on their room. It shows uploads under way only if room is contested.
pub async fn measure(gatherer: &Gatherer, nonce: Nonce) -> Result<Vec<SignedSlots>, Refusal> {
    let roster = gatherer.node.directory.current();
    let answers = ask_sample(gatherer, &roster, &nonce, &SignedFreeRoom(nonce)).await;
    let slots: Vec<_> = answers.iter().map(|(holder, [_, whole])| (*holder, whole.slots)).collect();
    let vacancy = Vacancy::of(&roster, &slots);
    let shown = answers.iter().map(|(_, both)| both[usize::from(vacancy.is_contested())]);
    Ok(if vacancy.is_ample() { Vec::new() } else { shown.collect() })
}

/// Whether the publish fits beside those that asked before it.
pub async fn ask(
    gatherer: &Gatherer,
    request: RoomRequest,
    permit: Permit,
) -> Result<RoomAnswer, Refusal> {
    let roster = gatherer.node.directory.current();
    let answers = ask_sample(gatherer, &roster, &gatherer.node.host.random(), &FreeRoom).await;
    if answers.len() < COPIES {
        return Err(Refusal::Unreachable);
    }
    let vacancy = Vacancy::of(&roster, &answers);
    // Asking costs nothing, so until paid uploads compete it must neither show nor stop a publish.
    if !vacancy.is_contested() && request.stripes > 0 {
        return (request.stripes <= vacancy.usable)
            .then_some(RoomAnswer::Plenty)
            .ok_or(Refusal::Full);
    }
    let call = ReserveRoom { request, permit, room: vacancy.usable };
    match reserve_room(gatherer, &roster, &call).await {
        Ok(()) => Ok(RoomAnswer::Reserved),
        Err(_) if request.stripes <= call.room => Ok(RoomAnswer::Taken),
        Err(refusal) => Err(refusal),
    }
}

/// Two holders keep the reservations, and either may grant one. The first decides the order. The
/// second refuses what the first rightly refused, and nothing else, since each notes all grants.
async fn reserve_room(
    gatherer: &Gatherer,
    roster: &Roster,
    call: &ReserveRoom,
) -> Result<(), Refusal> {
    let placement = placement::Placement::of(roster.ring(), 0);
    let holders = placement.choose(|it| !gatherer.peers.is_suspect(&it.id()));
    let (mut answers, mut asked) = (Vec::new(), call.clone());
    for holder in holders.iter().take(2) {
        match answers[..] {
            [Ok(())] => asked.room = u32::MAX,
            [Err(Refusal::Full)] => sleep(HOLDER_LAG).await,
            _ => {}
        }
        let answer = gatherer.peers.call(&holder.contact, &asked, HOLDER_CALL_MAX).await;
        answers.push(answer.unwrap_or(Err(Refusal::Unreachable)));
    }
    if let [Err(Refusal::Full), Ok(())] = answers[..] {
        asked.room = u32::MAX;
        let _ = gatherer.peers.call(&holders[0].contact, &asked, HOLDER_CALL_MAX).await;
    }
    match answers[..] {
        _ if answers.contains(&Ok(())) => Ok(()),
        [Err(Refusal::Full), Err(Refusal::Full)] => Err(Refusal::Full),
        // Reservations only settle who goes first, so a publish does not fail for want of one.
        _ => (call.request.stripes <= call.room).then_some(()).ok_or(Refusal::Full),
    }
}

/// The answers of some holders. Once most have come, the rest get only the usual time.
async fn ask_sample<C: Call>(
    gatherer: &Gatherer,
    roster: &Roster,
    nonce: &Nonce,
    call: &C,
) -> Vec<(Member, C::Reply)> {
    let sample = room::sample(roster, nonce);
    let sound = sample.iter().filter(|it| !gatherer.peers.is_suspect(&it.id()));
    let ask = async |it: &Member| Some((*it, gatherer.ask(&it.contact, call).await.ok()?));
    let mut replies: FuturesUnordered<_> = sound.map(ask).collect();
    let mut answers = Vec::new();
    while answers.len() < room::answers_min(sample.len())
        && let Some(reply) = replies.next().await
    {
        answers.extend(reply);
    }
    let rest = async {
        while let Some(reply) = replies.next().await {
            answers.extend(reply);
        }
    };
    let _ = timeout(gatherer.stats.latency.patience(false), rest).await;
    answers
}
