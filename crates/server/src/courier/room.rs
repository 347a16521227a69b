//! Room: tells a publish whether it fits, before it uploads.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::IteratorRandom;
use shelf_format::COLUMNS;
use shelf_net::{
    errand::{Refusal, RoomAnswer, RoomRequest},
    permit::Permit,
    placement::{self, COPIES, HOLDER_HOUSES},
    roster::{Member, Roster},
};
use tokio::time::{sleep, timeout};

use super::gather::Gatherer;
use crate::holder::calls::{Promise, Slots, Spare};

/// Holders asked for their room. The others are taken to be like them.
const SAMPLE_MAX: usize = 48;
/// The last slots lie with too few holders to be used.
const USABLE_PERCENT: u64 = 99;
/// With less than 2 GiB free, publishes take turns. With more, promises count for nothing, so
/// nobody can block publishing merely by asking.
const SHORT_STRIPES: u64 = 4096;
/// How long the first keeper's promises to others may take to reach the second.
const KEEPER_LAG: Duration = Duration::from_millis(300);
const KEEPER_CALL_MAX: Duration = Duration::from_secs(1);

/// Whether the publish fits beside those that asked before it.
pub async fn ask(
    gatherer: &Gatherer,
    request: RoomRequest,
    permit: Permit,
) -> Result<RoomAnswer, Refusal> {
    let roster = gatherer.node.directory.current();
    let answers = sample(gatherer, &roster).await;
    if answers.len() < COPIES {
        return Err(Refusal::Unreachable);
    }
    let points = holders(&roster).map(|it| u64::from(it.points)).sum();
    let room = stripes(&answers, points, |slots| slots.usable);
    if stripes(&answers, points, |slots| slots.free) >= SHORT_STRIPES {
        return (u64::from(request.stripes) <= room)
            .then_some(RoomAnswer::Plenty)
            .ok_or(Refusal::Full);
    }
    let call = Promise { request, permit, room: room.try_into().unwrap_or(u32::MAX) };
    match promise(gatherer, &roster, &call).await {
        Ok(()) => Ok(RoomAnswer::Promised),
        Err(_) if request.stripes <= call.room => Ok(RoomAnswer::Taken),
        Err(refusal) => Err(refusal),
    }
}

/// Two holders keep the promises, and either may grant one. The first decides the order. The
/// second refuses what the first rightly refused, and nothing else, since each notes all grants.
async fn promise(gatherer: &Gatherer, roster: &Roster, call: &Promise) -> Result<(), Refusal> {
    let placement = placement::Placement::of(roster.ring(), 0);
    let keepers = placement.choose(|it| !gatherer.peers.is_suspect(&it.id()));
    let (mut answers, mut asked) = (Vec::new(), call.clone());
    for keeper in keepers.iter().take(2) {
        match answers[..] {
            [Ok(())] => asked.room = u32::MAX,
            [Err(Refusal::Full)] => sleep(KEEPER_LAG).await,
            _ => {}
        }
        let answer = gatherer.peers.call(&keeper.contact, &asked, KEEPER_CALL_MAX).await;
        answers.push(answer.unwrap_or(Err(Refusal::Unreachable)));
    }
    if let [Err(Refusal::Full), Ok(())] = answers[..] {
        asked.room = u32::MAX;
        let _ = gatherer.peers.call(&keepers[0].contact, &asked, KEEPER_CALL_MAX).await;
    }
    match answers[..] {
        _ if answers.contains(&Ok(())) => Ok(()),
        [Err(Refusal::Full), Err(Refusal::Full)] => Err(Refusal::Full),
        // Promises only settle who goes first, so a publish does not fail for want of one.
        _ => (call.request.stripes <= call.room).then_some(()).ok_or(Refusal::Full),
    }
}

/// The answers of some holders. Once most have come, the rest get only the usual time.
async fn sample(gatherer: &Gatherer, roster: &Roster) -> Vec<(Member, Slots)> {
    let sound = holders(roster).filter(|it| !gatherer.peers.is_suspect(&it.id()));
    let sample = sound.choose_multiple(&mut gatherer.node.host.rng(), SAMPLE_MAX);
    let ask = async |it: &Member| Some((*it, gatherer.ask(&it.contact, &Spare).await.ok()?));
    let mut replies: FuturesUnordered<_> = sample.iter().copied().map(ask).collect();
    let mut answers = Vec::new();
    while answers.len() < COPIES.max(sample.len() / 2)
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

fn holders(roster: &Roster) -> impl Iterator<Item = &Member> {
    HOLDER_HOUSES.iter().flat_map(|house| roster.house(*house))
}

/// How many stripes fit on holders with `points` in all, judging by `answers`.
fn stripes(answers: &[(Member, Slots)], points: u64, count: fn(&Slots) -> u64) -> u64 {
    let mut by_operator = BTreeMap::new();
    for (member, slots) in answers {
        // Blocks fall at random, so disks fill unevenly. A stripe no longer fits once most are full.
        let slots = count(slots) - count(slots).isqrt() / 2;
        *by_operator.entry(member.operator).or_default() += u128::from(slots);
    }
    let mut rooms: Vec<u128> = by_operator.into_values().collect();
    rooms.sort_unstable_by(|a, b| b.cmp(a));
    // An operator holds one copy of a block at most, however much room it has or claims to have.
    let without =
        |largest: usize| rooms.iter().skip(largest).sum::<u128>() / (COPIES - largest) as u128;
    let blocks = (0..COPIES).map(without).min().unwrap_or(0);
    let sampled: u128 = answers.iter().map(|(member, _)| u128::from(member.points)).sum();
    let blocks = blocks * u128::from(points * USABLE_PERCENT) / (100 * sampled.max(1));
    (blocks / COLUMNS as u128).try_into().unwrap_or(u64::MAX)
}
