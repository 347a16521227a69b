//! Errands that ask holders what they have, and move no blocks: Pick and Check.

use std::collections::BTreeSet;

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::Rng;
use shelf_format::{BlockAddress, COLUMNS, StripeName};
use shelf_net::{
    copy_counts::{CopyCount, CopyCounts},
    errand::{PICK_COUNT_MAX, Refusal},
    permit::Permit,
    placement::{COPIES, HOLDER_HOUSES, Placement},
    roster::{House, Member, Roster},
    rpc::CallError,
};
use shelf_node::displaced;
use shelf_storage::{
    gathering::gather::{Gatherer, READ_CALL_MAX},
    holder::calls::{Has, Held, PickRandomizers},
    known::Inquiry,
};
use tokio::time::timeout;

/// A pick draws on up to this many holders at once, so that no one of them chooses it all.
const SOURCES_AT_ONCE: usize = 8;
const SOURCES_PER_HOUSE_MAX: usize = 12;
/// A publisher asks for one name at a time. So many holders in turn are asked for a fresh one.
const SOURCES_FOR_FRESH: usize = 4;

/// Up to `count` distinct stripes, fresh ones first.
pub async fn pick(
    gatherer: &Gatherer,
    count: u8,
    permit: Permit,
) -> Result<Vec<StripeName>, Refusal> {
    if !(1..=PICK_COUNT_MAX).contains(&count) {
        return Err(Refusal::Malformed);
    }
    let wanted = usize::from(count);
    let roster = gatherer.node.directory.current();
    // Fresh stripes are known in the courier house only, so middles are a reserve.
    let couriers = sources(gatherer, &roster, House::Courier);
    let at_once = couriers.len().clamp(1, SOURCES_AT_ONCE).min(wanted);
    let mut sources = couriers.into_iter().chain(sources(gatherer, &roster, House::Middle));
    // An offer leases its fresh stripes, so no holder is asked for more than its share.
    let offer = PickRandomizers { count: count.div_ceil(at_once as u8), permit };
    let share = usize::from(offer.count);
    let ask = |source| real_offers(gatherer, source, &offer);
    let mut offers: FuturesUnordered<_> = sources.by_ref().take(at_once).map(ask).collect();
    let (mut picked, mut seen) = (Vec::new(), BTreeSet::new());
    let mut answers = 0;
    let is_enough = |picked: &[(StripeName, bool)], answers| {
        let is_fresh = picked.iter().any(|(_, fresh)| *fresh);
        picked.len() >= wanted && (wanted > 1 || is_fresh || answers >= SOURCES_FOR_FRESH)
    };
    while !is_enough(&picked, answers) && !offers.is_empty() {
        match timeout(gatherer.stats.latency.patience(false), offers.next()).await {
            Ok(Some(Ok(offered))) => {
                answers += 1;
                picked.extend(offered.into_iter().filter(|(name, _)| seen.insert(*name)));
                let is_coming = !offers.is_empty() && picked.len() + offers.len() * share >= wanted;
                if is_coming || is_enough(&picked, answers) {
                    continue;
                }
            }
            Err(_) if !picked.is_empty() => break,
            _ => {}
        }
        offers.extend(sources.next().map(ask));
    }
    picked.sort_by_key(|(_, fresh)| !fresh);
    let all_sources: usize =
        HOLDER_HOUSES.map(|it| roster.house(it).len().min(SOURCES_PER_HOUSE_MAX)).iter().sum();
    match picked.len() {
        0 if 2 * answers > all_sources => Err(Refusal::NotFound),
        0 => Err(Refusal::Unreachable),
        _ => Ok(picked.into_iter().take(wanted).map(|(name, _)| name).collect()),
    }
}

/// Holders from a random place on the ring, which weights them by what they hold.
fn sources(gatherer: &Gatherer, roster: &Roster, house: House) -> Vec<Member> {
    let holders = roster.ring().candidates(gatherer.node.host.rng().random(), house);
    let sound =
        |it: &Member| !gatherer.peers.is_suspect(&it.id()) && !gatherer.stats.is_cheat(&it.id());
    holders.take(SOURCES_PER_HOUSE_MAX).copied().filter(sound).collect()
}

/// What `source` offers, less any stripes that a seal could not complete. By offering some that it
/// has made up, it could fail every publish. An error means that none of its offers was shown good.
async fn real_offers(
    gatherer: &Gatherer,
    source: Member,
    offer: &PickRandomizers,
) -> Result<Vec<(StripeName, bool)>, CallError> {
    let mut offered = gatherer.ask(&source.contact, offer).await?;
    if offered.is_empty() {
        return Ok(offered);
    }
    offered.truncate(offer.count.into());
    let inquiry = Inquiry { node: &gatherer.node, peers: &gatherer.peers, least: Held::Saved };
    let verdicts = join_all(offered.iter().map(|(name, _)| inquiry.is_whole(*name))).await;
    let mut verdicts = verdicts.into_iter();
    offered.retain(|_| verdicts.next() == Some(true));
    if offered.is_empty() { Err(CallError::Unreachable) } else { Ok(offered) }
}

/// For each column, how many operators say that they hold it, and how many more might.
pub async fn check(gatherer: &Gatherer, stripe: StripeName) -> CopyCounts {
    let roster = gatherer.node.directory.current();
    let columns = (0..COLUMNS as u8).map(|column| BlockAddress { stripe, column });
    let counts = join_all(columns.map(|address| copies(gatherer, &roster, address))).await;
    CopyCounts(std::array::from_fn(|column| counts[column]))
}

async fn copies(gatherer: &Gatherer, roster: &Roster, address: BlockAddress) -> CopyCount {
    let placement = Placement::of(roster.ring(), address.position());
    // `None` is no answer.
    let has = async |holder: &&Member| {
        // A suspect may be back, but is not worth a long wait.
        let is_suspect = gatherer.peers.is_suspect(&holder.id());
        let limit = if is_suspect { gatherer.stats.latency.patience(false) } else { READ_CALL_MAX };
        let answer = timeout(limit, gatherer.ask(&holder.contact, &Has { address })).await;
        (**holder, answer.ok().and_then(Result::ok).map(|it| it != Held::No))
    };
    let holding = |answers: &[(Member, Option<bool>)]| {
        BTreeSet::from_iter(answers.iter().filter_map(|(it, has)| (*has)?.then_some(it.operator)))
    };
    let (holders, fallbacks) = placement.candidates().split_at(placement.holders().len());
    let mut answers = join_all(holders.iter().map(has)).await;
    if holding(&answers).len() < COPIES {
        displaced::refresh(&gatherer.node).await;
        let places = gatherer.node.displaced.places(roster, address.position());
        answers.extend(join_all(places[holders.len()..].iter().map(has)).await);
    }
    // Silent fallbacks are left out. They are many, and a saved stripe can do without them (R16).
    let silent = answers.iter().filter(|(it, has)| has.is_none() && !fallbacks.contains(&it));
    let seen = holding(&answers).len().min(COPIES);
    CopyCount { seen: seen as u8, unknown: silent.count().min(COPIES - seen) as u8 }
}
