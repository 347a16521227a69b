//! How much of a guard each source holds, and who gives way when it is crowded.
//!
//! Nothing is limited while there is room. When a newcomer finds none, a source that holds far more
//! than the newcomer's loses its newest links, and may not open others for a while.
//! Only a bridge has a fixed share, which holds for all of its readers together.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::source::{Bridge, Source};
use tokio::{sync::oneshot, time::Instant};

/// All of a guard, in the unit of a link's weight.
pub const WHOLE: u64 = 1 << 40;
/// A source that holds no more than this never loses a link. It is about 300 readers at a guard
/// of the usual size, which is room for a Tor exit or a campus.
const SAFE_SHARE: u64 = WHOLE / 8;
/// A source that holds more than this of a guard that others use too is dominant.
const DOMINANT_SHARE: u64 = WHOLE / 2;
/// A source gives way only to one that would still hold under half as much.
const RATIO: u64 = 2;
/// It then loses this part of what it holds, so that the next newcomers find room at once.
const CUT: u64 = 8;
const CAPPED_FOR: Duration = Duration::from_secs(30);

/// The links of one guard, by source.
#[derive(Default)]
pub struct Sources(Mutex<Table>);

#[derive(Default)]
struct Table {
    holdings: BTreeMap<Source, Holding>,
    serials: u64,
}

#[derive(Default)]
struct Holding {
    weight: u64,
    /// By age.
    links: BTreeMap<u64, Link>,
    /// The most that it may hold, and until when.
    cap: Option<(u64, Instant)>,
}

struct Link {
    weight: u64,
    runs_legs: bool,
    /// Dropping it ends the link.
    _ender: oneshot::Sender<()>,
}

/// What a client finds no room in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shortage {
    /// The guard, where any link that ends frees some. The client's own would add this weight.
    Here(u64),
    /// Middles or couriers, where only a link that runs legs does.
    FurtherOn,
}

/// One link's entry, which is removed on drop.
pub struct Place {
    sources: Arc<Sources>,
    source: Source,
    serial: u64,
}

impl Sources {
    /// Whether `source` may not add `weight`: it has lately had to give way, or its bridge is full.
    pub fn is_capped(&self, source: Source, weight: u64) -> bool {
        self.0.lock().is_capped(source, weight)
    }

    /// Whether the bridge of `source`, if any, has `weight` to spare for a visit. Visits stay within
    /// a third of its share, so that they shut no steady link out.
    pub fn can_lend(&self, source: Source, weight: u64) -> bool {
        let kept = |bridge: Bridge| WHOLE / 100 * u64::from(bridge.percent) / 3 * 2;
        source.bridge().is_none_or(|bridge| !self.is_capped(source, weight + kept(bridge)))
    }

    /// Whether some source would give way if `source` needed room for `weight`.
    pub fn can_make_room(&self, source: Source, weight: u64) -> bool {
        self.0.lock().greediest(source, weight).is_some()
    }

    /// Has the greediest source give way to `source`, and returns how many links that ended.
    pub fn make_room(&self, source: Source, shortage: Shortage) -> u64 {
        let mut table = self.0.lock();
        let giver = match shortage {
            Shortage::Here(weight) => table.greediest(source, weight),
            // It may be shutting out the newcomers of other guards, where it holds too little to give way.
            Shortage::FurtherOn if table.is_dominant(source) => {
                table.holdings.get_mut(&source).map(|it| (it, DOMINANT_SHARE))
            }
            Shortage::FurtherOn => table.greediest(source, 0),
        };
        let Some((holding, floor)) = giver else { return 0 };
        let (target, mut ended) = (floor.max(holding.weight - holding.weight / CUT), 0);
        while holding.weight > target
            && let Some(serial) = holding.next_to_go(shortage)
        {
            holding.weight -= holding.links.remove(&serial).map_or(0, |it| it.weight);
            ended += 1;
        }
        holding.cap = Some((holding.weight, Instant::now() + CAPPED_FOR));
        ended
    }

    /// Enters a new link, which must end when the receiver does.
    pub fn add(self: &Arc<Self>, source: Source, weight: u64) -> (Place, oneshot::Receiver<()>) {
        let (mut table, (ender, ended)) = (self.0.lock(), oneshot::channel());
        table.serials += 1;
        let serial = table.serials;
        let holding = table.holdings.entry(source).or_default();
        holding.weight += weight;
        holding.links.insert(serial, Link { weight, runs_legs: false, _ender: ender });
        (Place { sources: self.clone(), source, serial }, ended)
    }
}

impl Table {
    fn is_dominant(&self, source: Source) -> bool {
        let own = self.holdings.get(&source);
        self.holdings.len() > 1 && own.is_some_and(|it| it.weight > DOMINANT_SHARE)
    }

    fn is_capped(&self, source: Source, weight: u64) -> bool {
        let own = self.holdings.get(&source);
        let fills_bridge = |bridge: Bridge| {
            let readers = Source::behind(bridge, [0; 16])..=Source::behind(bridge, [0xff; 16]);
            let held = weight + self.holdings.range(readers).map(|it| it.1.weight).sum::<u64>();
            let share = WHOLE / 100 * u64::from(bridge.percent);
            // Half is kept for those who hold little, so that one address cannot shut the rest out.
            let is_modest = own.map_or(0, |it| it.weight) <= share / CUT;
            held > if is_modest { share } else { share / 2 }
        };
        own.is_some_and(|it| it.is_capped(weight)) || source.bridge().is_some_and(fills_bridge)
    }

    /// The source that would give way, and the weight that it would keep in any case.
    fn greediest(&mut self, source: Source, weight: u64) -> Option<(&mut Holding, u64)> {
        let own = self.holdings.get(&source).map_or(0, |holding| holding.weight);
        let floor = SAFE_SHARE.max(RATIO * (own + weight));
        let several = self.holdings.values_mut().filter(|holding| holding.links.len() > 1);
        several.max_by_key(|it| it.weight).filter(|it| it.weight > floor).map(|it| (it, floor))
    }
}

impl Holding {
    /// Its newest link that frees any room. Its oldest stays, however heavy, so that a lone fast
    /// client is not displaced.
    fn next_to_go(&self, shortage: Shortage) -> Option<u64> {
        let frees_room = |link: &Link| link.runs_legs || shortage != Shortage::FurtherOn;
        let (serial, _) = self.links.iter().rfind(|(_, link)| frees_room(link))?;
        self.links.range(..serial).next().map(|_| *serial)
    }

    fn is_capped(&self, weight: u64) -> bool {
        self.cap.is_some_and(|(cap, until)| self.weight + weight > cap && Instant::now() < until)
    }
}

impl Place {
    pub fn source(&self) -> Source {
        self.source
    }

    /// Whether its source holds over half of a guard that others use too.
    pub fn is_dominant(&self) -> bool {
        self.sources.0.lock().is_dominant(self.source)
    }

    /// Changes the link's weight, unless that would take its source past a cap.
    pub fn set_weight(&self, weight: u64) -> bool {
        let mut table = self.sources.0.lock();
        let link = table.holdings.get(&self.source).and_then(|it| it.links.get(&self.serial));
        let Some(old) = link.map(|it| it.weight) else { return false };
        if weight > old && table.is_capped(self.source, weight - old) {
            return false;
        }
        let holding = table.holdings.entry(self.source).or_default();
        holding.weight = holding.weight - old + weight;
        holding.links.entry(self.serial).and_modify(|link| link.weight = weight);
        true
    }

    pub fn set_runs_legs(&self, runs_legs: bool) {
        let mut table = self.sources.0.lock();
        let holding = table.holdings.get_mut(&self.source);
        if let Some(link) = holding.and_then(|it| it.links.get_mut(&self.serial)) {
            link.runs_legs = runs_legs;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut table = self.sources.0.lock();
        let Some(holding) = table.holdings.get_mut(&self.source) else { return };
        holding.weight -= holding.links.remove(&self.serial).map_or(0, |it| it.weight);
        if holding.links.is_empty() {
            table.holdings.remove(&self.source);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    const LINK: u64 = WHOLE / 64;

    fn source(number: u8) -> Source {
        IpAddr::from([192, 0, 2, number]).into()
    }

    fn fill(sources: &Arc<Sources>, from: u8, links: usize) -> Vec<(Place, oneshot::Receiver<()>)> {
        (0..links).map(|_| sources.add(source(from), LINK)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_greediest_loses_its_newest_links_and_cannot_take_the_room_back_at_once() {
        let sources = Arc::new(Sources::default());
        let (mut modest, mut greedy) = (fill(&sources, 1, 16), fill(&sources, 2, 48));
        assert_eq!(sources.make_room(source(2), Shortage::Here(LINK)), 0);
        assert_eq!(sources.make_room(source(3), Shortage::Here(LINK)), 6);
        let is_open = |link: &mut (Place, oneshot::Receiver<()>)| {
            link.1.try_recv() == Err(oneshot::error::TryRecvError::Empty)
        };
        assert!(modest.iter_mut().chain(&mut greedy[..42]).all(is_open));
        assert!(!greedy[42..].iter_mut().any(is_open));
        assert!(sources.is_capped(source(2), LINK) && !greedy[0].0.set_weight(2 * LINK));
        assert!(!sources.is_capped(source(1), LINK));
        tokio::time::sleep(CAPPED_FOR).await;
        assert!(!sources.is_capped(source(2), LINK));
        drop((modest, greedy));
        assert!(sources.0.lock().holdings.is_empty());
    }

    #[tokio::test]
    async fn b5260_only_links_that_run_legs_give_way_for_room_further_on() {
        let sources = Arc::new(Sources::default());
        let mut greedy = fill(&sources, 1, 16);
        greedy[..8].iter().for_each(|(place, _)| place.set_runs_legs(true));
        assert_eq!(sources.make_room(source(2), Shortage::FurtherOn), 2);
        let has_ended =
            |at: &usize| greedy[*at].1.try_recv() == Err(oneshot::error::TryRecvError::Closed);
        assert_eq!(Vec::from_iter((0..16).filter(has_ended)), [6, 7]);
    }

    #[tokio::test]
    async fn b5260_a_dominant_source_that_finds_middles_full_gives_way_down_to_half_the_guard() {
        let sources = Arc::new(Sources::default());
        let greedy = fill(&sources, 1, 60);
        greedy.iter().for_each(|(place, _)| place.set_runs_legs(true));
        let refuse = |_| sources.make_room(source(1), Shortage::FurtherOn);
        assert_eq!((0..20).map(refuse).sum::<u64>(), 0, "nobody else is here");
        let _modest = fill(&sources, 2, 1);
        assert_eq!((0..20).map(refuse).sum::<u64>(), 60 - 32);
    }

    #[tokio::test]
    async fn a_bridges_readers_share_its_cap_and_one_cannot_take_it_all() {
        let sources = Arc::new(Sources::default());
        let reader = |id, number| Source::behind(Bridge { id: [id; 8], percent: 26 }, [number; 16]);
        let enter = |it| (!sources.is_capped(it, LINK)).then(|| sources.add(it, LINK));
        let greedy = Vec::from_iter((0..64).filter_map(|_| enter(reader(1, 0))));
        let mut modest = Vec::from_iter((1..64).filter_map(|it| enter(reader(1, it))));
        assert_eq!((greedy.len(), modest.len()), (8, 8));
        assert!(!modest[0].0.set_weight(2 * LINK));
        assert!(enter(reader(2, 0)).is_some() && enter(source(1)).is_some());
        modest.pop();
        assert!(enter(reader(1, 99)).is_some());
    }

    #[tokio::test]
    async fn no_number_of_newcomers_takes_a_source_below_its_safe_share() {
        let sources = Arc::new(Sources::default());
        let _links = (fill(&sources, 1, 30), sources.add(source(2), WHOLE / 2));
        let ended: u64 =
            (3..200).map(|number| sources.make_room(source(number), Shortage::Here(LINK))).sum();
        assert_eq!(ended, 30 - 8);
    }
}
