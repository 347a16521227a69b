//! Which guards and paths a client may use. They follow from its secret and the roster alone,
//! so no failure, forced or not, ever leads to a new draw (R9).

use std::{collections::BTreeSet, time::Duration};

use shelf_net::{
    identity::{Contact, ServerId},
    lane::{CIRCUITS_PER_LINK, Lane, WARM_LINKS},
    roster::{House, Member, Roster},
    rush::USUAL_GUARDS,
};

use super::weights::Weights;

/// Paths through each guard. With 10% of the fleet down, all six fail 5 times in 100,000.
pub const PATHS_PER_GUARD: usize = 6;
/// A visit's legs: a pair at each of its middles, and one more beside those that run.
pub const LEGS_PER_VISIT: usize = MIDDLES_PER_VISIT * CIRCUITS_PER_LINK + 1;

/// Couriers that the tails on one path go to.
pub const COURIERS_PER_PATH: usize = 6;

/// The length of the list of guards, unless bridges make it.
pub const GUARDS: usize = 8;
/// All that a guard can steer a visit to, by refusing the others.
const MIDDLES_PER_VISIT: usize = 3;
/// A guard's zone is avoided only if the couriers or ushers elsewhere are so many, and have this share
/// of the weight. Otherwise a few servers in a zone of their own would see every fetch.
const ELSEWHERE_MIN: usize = 4;
const ELSEWHERE_SHARE_MIN: f64 = 1.0 / 3.0;
const DAY: u64 = 24 * 60 * 60;

/// A place in the list of guards. A lane with many links lists a small network's guards again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Guard {
    pub contact: Contact,
    pub repeat: u8,
}

/// The hops after a guard: a visit's usher, a leg's middle, and the first courier that it tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub usher: Option<ServerId>,
    pub middle: ServerId,
    pub courier: ServerId,
}

impl Path {
    /// Whether it is the same as `other` as far as the middle.
    pub fn has_leg_of(&self, other: &Self) -> bool {
        (self.usher, self.middle) == (other.usher, other.middle)
    }
}

/// The client's guards, best first. Silent ones keep their places.
pub fn guards(secret: &[u8; 32], roster: &Roster, lane: Lane) -> Vec<Guard> {
    guards_among(secret, roster, lane, GUARDS, |_| true)
}

/// The same for a client that can reach only some. Whoever lists them has no say in their order.
/// It has `most` of them, unless the lane has many links.
pub fn guards_among(
    secret: &[u8; 32],
    roster: &Roster,
    lane: Lane,
    most: usize,
    can_reach: impl Fn(&ServerId) -> bool,
) -> Vec<Guard> {
    let [usual, later] = both_races(secret, b"guard", roster, House::Guard, &can_reach);
    // Places beyond the usual list are for lanes with many links, which need steady rates.
    let mut ranked = Vec::from_iter(usual.iter().copied().take(USUAL_GUARDS));
    fill_up(&mut ranked, later, GUARDS);
    fill_up(&mut ranked, usual, most.max(2 * lane.links()));
    let count = most.min(ranked.len()).max(if lane.links() > 1 { 2 * lane.links() } else { 0 });
    let repeats = (0..=u8::MAX).flat_map(|repeat| {
        ranked.iter().map(move |member| Guard { contact: member.contact, repeat })
    });
    repeats.take(count).collect()
}

/// The list of a client whose guards were `old`, under today's roster. A newcomer only fills a gap.
/// Otherwise every new guard would get a chance at every client, and change its links (R7, R9).
pub fn renewed(old: &[ServerId], secret: &[u8; 32], roster: &Roster, lane: Lane) -> Vec<Guard> {
    renewed_among(old, secret, roster, lane, |_| true)
}

/// The same for a client that can reach only some.
pub fn renewed_among(
    old: &[ServerId],
    secret: &[u8; 32],
    roster: &Roster,
    lane: Lane,
    can_reach: impl Fn(&ServerId) -> bool,
) -> Vec<Guard> {
    let fresh = guards_among(secret, roster, lane, GUARDS, &can_reach);
    let mut list: Vec<Guard> = Vec::new();
    for member in old.iter().filter(|id| can_reach(id)).filter_map(|id| roster.admitted(id)) {
        let repeat = list.iter().filter(|it| it.contact.id == member.id()).count() as u8;
        let is_wanted = member.house == House::Guard && (repeat == 0 || lane.links() > 1);
        list.extend(is_wanted.then_some(Guard { contact: member.contact, repeat }));
    }
    let newcomers: Vec<_> = fresh.iter().filter(|guard| !list.contains(guard)).collect();
    list.extend(newcomers);
    list.truncate(fresh.len());
    span_zones(&mut list, secret, roster, can_reach);
    list
}

/// The best guards beyond a client's `own`. It asks them for nothing but the roster.
pub fn runners_up(
    own: &[Guard],
    secret: &[u8; 32],
    roster: &Roster,
    can_reach: impl Fn(&ServerId) -> bool,
) -> Vec<Guard> {
    let is_other = |id: &ServerId| can_reach(id) && own.iter().all(|it| it.contact.id != *id);
    guards_among(secret, roster, Lane::Reader, GUARDS, is_other)
}

/// If all the guards that a client links to are in one zone, the last gives its place to the best
/// of another. That one must rank well by itself, or a zone of one server would have every client.
fn span_zones(
    list: &mut Vec<Guard>,
    secret: &[u8; 32],
    roster: &Roster,
    can_reach: impl Fn(&ServerId) -> bool,
) {
    let Some(first) = list.first().and_then(|it| roster.admitted(&it.contact.id)) else { return };
    let is_apart =
        |guard: &Guard| roster.admitted(&guard.contact.id).is_some_and(|it| !it.shares_zone(first));
    if list.get(..=WARM_LINKS).is_none_or(|linked| linked.iter().any(is_apart)) {
        return;
    }
    let ranked =
        race(secret, b"guard", roster, House::Guard).into_iter().filter(|it| can_reach(&it.id()));
    let ranked = ranked.take(2 * GUARDS).map(|it| Guard { contact: it.contact, repeat: 0 });
    if let Some(other) = list.iter().copied().chain(ranked).find(is_apart) {
        list.remove(list.iter().position(|it| *it == other).unwrap_or(list.len() - 1));
        list.insert(WARM_LINKS, other);
    }
}

/// The servers of `house` to avoid behind `guard`, since one provider would see what both do.
pub fn too_near(roster: &Roster, guard: &Guard, house: House) -> BTreeSet<ServerId> {
    let (guard, house) = (roster.admitted(&guard.contact.id), roster.admitted_in(house));
    let (near, far): (Vec<Member>, _) =
        house.iter().partition(|it| guard.is_some_and(|guard| guard.shares_zone(it)));
    let weights = Weights::of(house);
    let weight = |members: &[Member]| members.iter().map(|it| weights.weight(it)).sum::<f64>();
    let can_avoid =
        far.len() >= ELSEWHERE_MIN && weight(&far) >= weight(house) * ELSEWHERE_SHARE_MIN;
    near.iter().filter(|_| can_avoid).map(Member::id).collect()
}

/// Paths are drawn again once a day, at a moment that differs between clients.
pub fn day(secret: &[u8; 32], unix_time: Duration) -> u64 {
    (unix_time.as_secs() + score(secret, b"day", &[]) % DAY) / DAY
}

/// The only paths that the client will try through `guard` on `day`.
pub fn paths(secret: &[u8; 32], roster: &Roster, guard: &Guard, day: u64) -> Vec<Path> {
    let draw = path_draw(guard, day);
    let weights = Weights::of(roster.admitted_in(House::Middle));
    let middles = ranked(secret, roster, &draw, &weights, &guard.contact.id);
    through(middles, secret, roster, guard, &draw)
}

/// The same on `field`, with middles from the whole house. That lane has so few clients that a
/// neighbour of their guard would name them to a courier and a watcher of the lines.
pub fn of_field(secret: &[u8; 32], roster: &Roster, guard: &Guard, day: u64) -> Vec<Path> {
    let draw = [b"field", &path_draw(guard, day)[..]].concat();
    let mut middles = race(secret, &draw, roster, House::Middle);
    middles.retain(|it| roster.member(&it.id()).is_some());
    middles.truncate(2 * GUARDS);
    through(middles, secret, roster, guard, &draw)
}

/// A steady link's paths through the best of `middles`.
fn through(
    middles: Vec<Member>,
    secret: &[u8; 32],
    roster: &Roster,
    guard: &Guard,
    draw: &[u8],
) -> Vec<Path> {
    let weights = Weights::of(roster.admitted_in(House::Courier));
    let middles = far_first(middles, roster, guard);
    let too_near = too_near(roster, guard, House::Courier);
    let mut paths: Vec<Path> = Vec::new();
    for middle in middles.iter().map(Member::id).cycle().take(PATHS_PER_GUARD) {
        let draw = [draw, middle.as_bytes()].concat();
        let least_used = ranked(secret, roster, &draw, &weights, &middle)
            .iter()
            .map(|courier| Path { usher: None, middle, courier: courier.id() })
            .filter(|path| !paths.contains(path))
            .min_by_key(|path| {
                let uses = paths.iter().filter(|used| used.courier == path.courier).count();
                (too_near.contains(&path.courier), uses)
            });
        paths.extend(least_used);
    }
    paths
}

/// Puts the middles of the guard's zone last. One still gets the last path, if one other zone's
/// loss would take them all.
fn far_first(mut middles: Vec<Member>, roster: &Roster, guard: &Guard) -> Vec<Member> {
    let too_near = too_near(roster, guard, House::Middle);
    middles.sort_by_key(|it| too_near.contains(&it.id()));
    if let Some((used, rest)) = middles.split_at_mut_checked(PATHS_PER_GUARD - 1)
        && !too_near.is_empty()
        && used.iter().all(|it| it.shares_zone(&used[0]))
    {
        rest.sort_by_key(|it| it.shares_zone(&used[0]));
    }
    middles
}

/// The same for a visit: any middles, each behind an usher of its own, and with paths for a link's
/// running legs and a spare. Their couriers only tell the paths apart, since each tail's is drawn anew.
pub fn of_visit(secret: &[u8; 32], roster: &Roster, guard: &Guard, day: u64) -> Vec<Path> {
    let (ushers, middles) = visit_relays(secret, roster, guard, day);
    ushered(roster, &ushers, &middles)
}

/// The paths of a visit whose legs began behind `first`, and have gone on through `guard`. That
/// one's own only make up for middles that it rules out, so it has no more to choose from (R9).
pub fn of_moved_visit(
    secret: &[u8; 32],
    roster: &Roster,
    first: &Guard,
    guard: &Guard,
    day: u64,
) -> Vec<Path> {
    let mut paths = of_visit(secret, roster, first, day);
    if first.contact.id == guard.contact.id {
        return paths;
    }
    let unfit = unfit_behind(roster, guard);
    paths.retain(|path| path.usher.iter().chain([&path.middle]).all(|id| !unfit.contains(id)));
    let kept = BTreeSet::from_iter(paths.iter().map(|path| path.middle));
    let mut middles = kept.clone();
    for path in of_visit(secret, roster, guard, day) {
        if middles.len() < MIDDLES_PER_VISIT {
            middles.insert(path.middle);
        }
        if middles.contains(&path.middle) && !kept.contains(&path.middle) {
            paths.push(path);
        }
    }
    paths
}

/// The servers that a leg may not bring with it to `guard`: those that would hide nothing from its
/// operator or its provider.
pub fn unfit_behind(roster: &Roster, guard: &Guard) -> BTreeSet<ServerId> {
    let operator = roster.admitted(&guard.contact.id).map(|it| it.operator);
    let guards = roster.admitted_in(House::Guard).iter();
    let related = guards.filter(|it| Some(it.operator) == operator).map(Member::id);
    let near = House::ALL.into_iter().flat_map(|house| too_near(roster, guard, house));
    near.chain(related).chain([guard.contact.id]).collect()
}

/// What a visit tries once all of those have failed: the middles of the steady paths. Its fetches
/// would go to them anyway, so whoever forces the failures gets no further choice (R9).
pub fn fallbacks(secret: &[u8; 32], roster: &Roster, guard: &Guard, day: u64) -> Vec<Path> {
    let (ushers, own) = visit_relays(secret, roster, guard, day);
    let mut seen = BTreeSet::from_iter(own);
    let middles = paths(secret, roster, guard, day).into_iter().map(|path| path.middle);
    ushered(roster, &ushers, &Vec::from_iter(middles.filter(|it| seen.insert(*it))))
}

/// A visit's ushers and middles.
fn visit_relays(
    secret: &[u8; 32],
    roster: &Roster,
    guard: &Guard,
    day: u64,
) -> (Vec<Member>, Vec<ServerId>) {
    let draw = [b"visit", &path_draw(guard, day)[..]].concat();
    let [ushers, middles] = [House::Guard, House::Middle].map(|house| {
        let is_present = |id: &ServerId| roster.member(id).is_some();
        best_behind(both_races(secret, &draw, roster, house, is_present), roster, guard, house)
    });
    (ushers, middles.iter().map(Member::id).collect())
}

fn ushered(roster: &Roster, ushers: &[Member], middles: &[ServerId]) -> Vec<Path> {
    let (couriers, mut paths) = (roster.admitted_in(House::Courier), Vec::new());
    // The second round gives each middle another's usher, or three failures could leave no path.
    for round in 0..ushers.len().clamp(1, 2) {
        for (rank, &middle) in middles.iter().enumerate() {
            let usher = ushers.iter().cycle().nth(rank + round).map(Member::id);
            for (leg, courier) in couriers.iter().take(CIRCUITS_PER_LINK + 1).enumerate() {
                let is_later = round > 0 || rank > 0 && leg >= CIRCUITS_PER_LINK;
                paths.push((is_later, Path { usher, middle, courier: courier.id() }));
            }
        }
    }
    // A link builds the first seven: three legs at one middle, and two at each of the others.
    paths.sort_by_key(|(is_later, _)| *is_later);
    paths.into_iter().map(|(_, path)| path).collect()
}

/// The best to stand behind `guard`: one of the `usual` order, and the rest of the `later`. An usher or
/// middle hides nothing from its own operator or provider. A network with one guard has no usher at all.
fn best_behind(
    [usual, later]: [Vec<Member>; 2],
    roster: &Roster,
    guard: &Guard,
    house: House,
) -> Vec<Member> {
    let operator = roster.admitted(&guard.contact.id).map(|it| it.operator);
    let too_near = too_near(roster, guard, house);
    let drawbacks = |it: &Member| (Some(it.operator) == operator, too_near.contains(&it.id()));
    let mut ranked = Vec::new();
    // One zone's loss should not take them all. As with guards, the last must rank well by itself.
    for (mut order, count) in [(usual, 1), (later, 2 * GUARDS)] {
        order.retain(|it| it.id() != guard.contact.id);
        order.sort_by_key(drawbacks);
        fill_up(&mut ranked, order, count);
    }
    if let [first, second, others @ ..] = &mut ranked[..] {
        others.sort_by_key(|it| (drawbacks(it), it.shares_zone(first) && it.shares_zone(second)));
    }
    ranked.truncate(MIDDLES_PER_VISIT);
    ranked
}

/// The only couriers that tails on `path` will go to on `day`, in order.
pub fn couriers(
    secret: &[u8; 32],
    roster: &Roster,
    guard: &Guard,
    day: u64,
    path: &Path,
) -> Vec<ServerId> {
    let draw = [&path_draw(guard, day)[..], path.middle.as_bytes()].concat();
    let weights = Weights::of(roster.admitted_in(House::Courier));
    let others =
        ranked(secret, roster, &draw, &weights, &path.middle).into_iter().map(|it| it.id());
    let (mut others, too_near) = (Vec::from_iter(others), too_near(roster, guard, House::Courier));
    others.retain(|id| *id != path.courier);
    others.sort_by_key(|id| too_near.contains(id));
    // One of those stays on the list, for the day that every other zone is down.
    if let Some(at) = others.iter().position(|id| too_near.contains(id)) {
        others.swap(at, at.min(COURIERS_PER_PATH - 2));
    }
    [path.courier].into_iter().chain(others).take(COURIERS_PER_PATH).collect()
}

/// A number from 0 to 1 for one path, which spreads what its legs would otherwise do together.
pub fn share(secret: &[u8; 32], guard: &ServerId, path: &Path) -> f64 {
    let subject = [*guard, path.middle, path.courier].map(|id| *id.as_bytes());
    score(secret, b"share", subject.as_flattened()) as f64 / u64::MAX as f64
}

fn path_draw(guard: &Guard, day: u64) -> Vec<u8> {
    [b"path", &guard.contact.id.as_bytes()[..], &[guard.repeat], &day.to_le_bytes()].concat()
}

/// All of a house, by an exponential race: each comes first in proportion to its weight.
pub(crate) fn race(secret: &[u8; 32], draw: &[u8], roster: &Roster, house: House) -> Vec<Member> {
    let house = roster.admitted_in(house);
    race_by(&Weights::of(house), secret, draw, house)
}

/// Those of a house that `fit`, in the order for first choices and in that for later ones. Both have
/// the same lots, so they differ only where servers burst.
fn both_races(
    secret: &[u8; 32],
    draw: &[u8],
    roster: &Roster,
    house: House,
    fit: impl Fn(&ServerId) -> bool,
) -> [Vec<Member>; 2] {
    let house = roster.admitted_in(house);
    let runners = Vec::from_iter(house.iter().copied().filter(|it| fit(&it.id())));
    [Weights::of, Weights::in_a_rush]
        .map(|weights| race_by(&weights(house), secret, draw, &runners))
}

fn race_by(weights: &Weights, secret: &[u8; 32], draw: &[u8], runners: &[Member]) -> Vec<Member> {
    let mut ranked = runners.to_vec();
    sort_by(&mut ranked, |it| -(-lot(secret, draw, it)).ln_1p() / weights.weight(it));
    ranked
}

/// Adds the first of `order` that `list` lacks, until it has `count`.
fn fill_up(list: &mut Vec<Member>, order: Vec<Member>, count: usize) {
    let listed = BTreeSet::from_iter(list.iter().map(Member::id));
    let others = order.into_iter().filter(|it| !listed.contains(&it.id()));
    list.extend(others.take(count.saturating_sub(listed.len())));
}

/// The neighbours of `from`. Each is among the first few about in proportion to its weight.
fn ranked(
    secret: &[u8; 32],
    roster: &Roster,
    draw: &[u8],
    weights: &Weights,
    from: &ServerId,
) -> Vec<Member> {
    let mut members = roster.neighbours(from);
    sort_by(&mut members, |it| lot(secret, draw, it) / weights.weight(it));
    members
}

/// Sorts by a key that is never negative, so that its bits are in the same order.
fn sort_by(members: &mut [Member], key: impl Fn(&Member) -> f64) {
    members.sort_by_cached_key(|member| key(member).to_bits());
}

/// A number from 0 to 1 that only this client can work out.
fn lot(secret: &[u8; 32], draw: &[u8], member: &Member) -> f64 {
    (score(secret, draw, member.id().as_bytes()) >> 11) as f64 / (1u64 << 53) as f64
}

fn score(secret: &[u8; 32], draw: &[u8], subject: &[u8]) -> u64 {
    let hash = blake3::Hasher::new_keyed(secret).update(draw).update(subject).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
pub mod tests {
    use std::{net::SocketAddr, sync::Arc};

    use shelf_format::Pass;
    use shelf_net::{
        identity::Identity,
        roster::{self, Network},
    };

    use super::*;

    const SECRET: [u8; 32] = [9; 32];

    fn contact(number: u8) -> Contact {
        let id = ServerId::of(&Identity::from_seed([number; 32]));
        Contact { id, address: SocketAddr::from(([127, 0, 0, 1], number.into())) }
    }

    /// A roster of `servers`, of which those that `is_silent` picks have gone silent.
    pub fn roster(servers: u8, is_silent: impl Fn(&ServerId) -> bool) -> Arc<Roster> {
        let (steward, now) = (Identity::from_seed([0; 32]), Duration::ZERO);
        let network = Network::new(vec![contact(0)], Duration::from_secs(20), true);
        let member = |number| Member::new(contact(number), House::ALL[number as usize % 3], [0; 8]);
        let members: Vec<_> = (1..=servers).map(member).collect();
        let pass = Pass::from_seed([0; 32]).key();
        let file = roster::found(network, [&steward], &members, pass, now).unwrap();
        let directory = file.directory();
        directory
            .set_silent(&steward, members.iter().map(Member::id).filter(is_silent), now)
            .unwrap();
        directory.current()
    }

    #[test]
    fn guards_follow_from_the_secret_and_outages_draw_no_new_ones() {
        let whole = roster(90, |_| false);
        let mine = guards(&SECRET, &whole, Lane::Reader);
        assert_eq!(mine.len(), GUARDS);
        assert_ne!(guards(&[8; 32], &whole, Lane::Reader), mine);
        assert_eq!(guards(&SECRET, &whole, Lane::Archive)[..GUARDS], mine);

        let raided = roster(90, |id| mine.iter().any(|guard| guard.contact.id == *id));
        assert_eq!(guards(&SECRET, &raided, Lane::Reader), mine);
    }

    #[test]
    fn a_client_takes_a_new_guard_only_to_fill_a_gap() {
        let (young, grown) = (roster(30, |_| false), roster(240, |_| false));
        let mine = guards(&SECRET, &young, Lane::Reader);
        assert_ne!(guards(&SECRET, &grown, Lane::Reader), mine);
        let mut ids: Vec<_> = mine.iter().map(|guard| guard.contact.id).collect();
        assert_eq!(renewed(&ids, &SECRET, &grown, Lane::Reader), mine);
        assert_eq!(renewed(&ids, &SECRET, &grown, Lane::Archive)[..GUARDS], mine);

        ids[0] = contact(255).id;
        let list = renewed(&ids, &SECRET, &grown, Lane::Reader);
        assert_eq!(list[..GUARDS - 1], mine[1..]);
        assert!(list.len() == GUARDS && list.iter().all(|guard| guard.contact.id != ids[0]));
    }

    #[test]
    fn among_equal_servers_the_order_is_that_of_the_keyed_hash_as_in_older_homes() {
        let roster = roster(90, |_| false);
        let mut ids: Vec<_> = roster.house(House::Guard).iter().map(Member::id).collect();
        ids.sort_by_key(|id| score(&SECRET, b"guard", id.as_bytes()));
        let mine = guards(&SECRET, &roster, Lane::Reader);
        assert!(mine.iter().map(|guard| &guard.contact.id).eq(&ids[..GUARDS]));
    }

    #[test]
    fn b5025_first_choices_follow_steady_rates_and_later_ones_go_to_servers_that_burst() {
        let network = Network::new(vec![contact(0)], Duration::from_secs(20), true);
        // Half of the servers have nine tenths of the steady rate.
        let member = |number: u8| Member {
            bandwidth: if number.is_multiple_of(2) { 9_000_000 } else { 1_000_000 },
            port: (!number.is_multiple_of(2)).then_some(10_000_000),
            ..Member::new(contact(number), House::ALL[number as usize % 3], [0; 8])
        };
        let members = Vec::from_iter((1..=240).map(member));
        let (steward, pass) = (Identity::from_seed([0; 32]), Pass::from_seed([0; 32]).key());
        let file = roster::found(network, [&steward], &members, pass, Duration::ZERO).unwrap();
        let roster = file.directory().current();

        // For each of the eight guards, three ushers and three middles: how often it bursts.
        let mut counts = [0; GUARDS + 2 * MIDDLES_PER_VISIT];
        for secret in (0..100).map(|it| [it; 32]) {
            let guards = guards(&secret, &roster, Lane::Reader);
            let (ushers, middles) = visit_relays(&secret, &roster, &guards[0], 0);
            let ids = guards.iter().map(|it| it.contact.id);
            let ids = ids.chain(ushers.iter().map(Member::id)).chain(middles);
            for (count, id) in counts.iter_mut().zip(ids) {
                *count += u32::from(roster.admitted(&id).unwrap().port.is_some());
            }
        }
        let firsts = [0, 1, 2, GUARDS, GUARDS + MIDDLES_PER_VISIT];
        for (place, count) in counts.into_iter().enumerate() {
            let expected = if firsts.contains(&place) { 2..=22 } else { 80..=100 };
            assert!(expected.contains(&count), "{counts:?}");
        }
    }

    #[test]
    fn a_small_network_gives_what_it_has_and_an_empty_one_nothing() {
        let small = roster(3, |_| false);
        let [guard] = guards(&SECRET, &small, Lane::Reader)[..] else { panic!("one guard") };
        assert_eq!(paths(&SECRET, &small, &guard, 0).len(), 1);
        assert_eq!(guards(&SECRET, &small, Lane::Archive).len(), 16);
        assert!(guards(&SECRET, &roster(0, |_| false), Lane::Archive).is_empty());
        assert!(paths(&SECRET, &roster(3, |_| true), &guard, 0).is_empty());
    }

    #[test]
    fn paths_share_no_hop_are_allowed_and_last_a_day() {
        let roster = roster(90, |_| false);
        let guard = guards(&SECRET, &roster, Lane::Reader)[0];
        let today = paths(&SECRET, &roster, &guard, 7);
        let hops: BTreeSet<_> = today.iter().flat_map(|path| [path.middle, path.courier]).collect();
        assert_eq!(hops.len(), 2 * PATHS_PER_GUARD);
        for Path { middle, courier, .. } in &today {
            assert!(roster.may_relay(&guard.contact.id, middle));
            assert!(roster.may_relay(middle, courier));
        }
        assert_ne!(paths(&SECRET, &roster, &guard, 8), today);

        let hours = (0..24).map(|hour| day(&SECRET, Duration::from_secs(hour * 3600)));
        assert!(hours.collect::<BTreeSet<_>>().len() <= 2);
        assert_eq!(day(&SECRET, Duration::from_secs(DAY)), day(&SECRET, Duration::ZERO) + 1);
    }
}
