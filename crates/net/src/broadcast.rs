//! What a guard sends all its clients alike: every feed's newest titles, and an index by which a
//! follower knows that none was left out. `docs/reference/feeds.md` specifies it.
//!
//! The index has a row for each feed's state. The guard's *panel* of holders signs it each minute.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_format::{
    feed::{Brief, FeedId, Notice},
    signing::Signature,
};

use crate::{
    identity::{Identity, ServerId},
    proposals::seats,
    roster::{Member, Roster},
    wire,
};

/// How often a guard has its index signed.
pub const ROUND: Duration = Duration::from_secs(60);
/// A signature counts while its time is this near to the client's, in seconds.
pub const FRESH_SECONDS: u64 = 300;
/// Twice what the fullest holder has.
pub const ROWS_MAX: usize = 1 << 19;
/// A holder whose index differs from the guard's in more rows is left out.
pub const DIFFERENCES_MAX: usize = 32;
/// The longest encoded [`Item`].
pub const ITEM_BYTES_MAX: usize = 4096;
/// A tenth of the operators have most of one panel in a thousand.
pub const PANEL: usize = 9;

const ROWS_LABEL: &str = "lanternshelf 6 feed index";
const STATE_BITS: u32 = 24;
/// Set in the rows that are all hash.
const LONG: Row = 1 << 63;
/// A notice may reach the panel so many seconds after its release time.
const SPREAD_SECONDS: u64 = 5;

/// Three bytes of a feed's id and three of its state. See [`rows`] for the exceptions.
pub type Row = u64;

/// One message of the stream.
#[derive(Clone, Serialize, Deserialize)]
pub enum Item {
    Head(LatestNotice),
    Add(Rows),
    Remove(Rows),
    /// The link fell too far behind, and gets the index anew.
    Clear,
    /// The signatures of this hour's panel on the present rows. A slow link may not have all yet.
    Seals {
        hour: u64,
        seals: Vec<Seal>,
    },
}

/// A latest notice of a feed, in its short form if it is the only one and has that.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum LatestNotice {
    Brief(Brief),
    Whole(Box<Notice>),
}

/// Rising rows, each as its distance from the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rows(Vec<u64>);

/// One holder's signature on its own index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seal {
    /// The start of a hash of its id.
    signer: [u8; 4],
    /// In seconds since 1970.
    pub time: u64,
    signature: Signature,
    /// The rows that only the holder has, or only the guard.
    pub differences: Rows,
}

/// A hash of a feed's latest notices.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct State(u64);

/// An index that most of a panel have signed.
#[derive(Clone)]
pub struct Index {
    rows: Arc<[Row]>,
    /// For each signer.
    differences: Vec<Vec<Row>>,
    most: usize,
    /// Most signed at this time or later.
    pub time: u64,
}

/// Whether a follower has a feed's newest state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Current,
    Behind,
    Unknown,
}

/// The holders that sign the index of `guard` in one hour since 1970. It cannot choose them.
pub fn panel(roster: &Roster, guard: &ServerId, hour: u64) -> Vec<Member> {
    let mut panel = seats(roster, FeedId(start_of_hash(&wire::encode(&(guard, hour))))).0;
    panel.truncate(PANEL);
    panel
}

/// The index of `feeds`, which are in order, each with whether it is closed.
///
/// Anyone could give a feed the short row of another's old state, and a thief could give a post
/// that of a closing. So feeds that start alike, and closed ones, get a row with no state and a long one.
pub fn rows(feeds: &[(FeedId, State, bool)]) -> Vec<Row> {
    let mut rows = Vec::new();
    for alike in feeds.chunk_by(|one, other| stem(one.0) == stem(other.0)) {
        match *alike {
            [(feed, state, false)] => rows.push(state.short(feed)),
            _ => rows.extend(alike.iter().map(|it| it.1.long(it.0)).chain([stem(alike[0].0)])),
        }
    }
    rows.sort_unstable();
    rows.dedup();
    rows
}

/// Whether rising `rows` may have `feed`.
pub fn lists(rows: &[Row], feed: FeedId) -> bool {
    !rows_of(rows, feed).is_empty()
}

/// The rows that are in only one of two rising lists.
pub fn differences(one: &[Row], other: &[Row]) -> Vec<Row> {
    let mut both = [one, other].concat();
    // This sort merges runs, so it takes linear time.
    both.sort();
    both.chunk_by(Row::eq).filter(|it| it.len() == 1).map(|it| it[0]).collect()
}

impl LatestNotice {
    pub fn feed(&self) -> FeedId {
        match self {
            Self::Brief(brief) => brief.feed(),
            Self::Whole(notice) => notice.feed(),
        }
    }

    pub fn release_time(&self) -> u64 {
        match self {
            Self::Brief(brief) => brief.edition,
            Self::Whole(notice) => notice.edition,
        }
    }
}

impl Rows {
    /// `rows` must rise.
    pub fn new(rows: impl IntoIterator<Item = Row>) -> Self {
        let mut last = 0;
        Self(rows.into_iter().map(|row| row - std::mem::replace(&mut last, row)).collect())
    }

    /// They never fall, whoever sent them.
    pub fn iter(&self) -> impl Iterator<Item = Row> {
        self.0.iter().scan(0, |row: &mut Row, gap| {
            *row = row.checked_add(*gap)?;
            Some(*row)
        })
    }
}

impl Seal {
    pub fn new(holder: &Identity, time: u64, rows: &[Row]) -> Self {
        let signature = holder.sign(ROWS_LABEL, &statement(time, rows));
        Self { signer: tag(&ServerId::of(holder)), time, signature, differences: Rows::new([]) }
    }

    /// Whether `holder` signed `rows`, but for the differences, and lately.
    pub fn covers(&self, holder: &ServerId, rows: &[Row], now: u64) -> bool {
        let own = || differences(rows, &Vec::from_iter(self.differences.iter()));
        self.signer == tag(holder)
            && self.time.abs_diff(now) <= FRESH_SECONDS
            // A row that is listed twice would count as a difference, and not be signed as one.
            && self.differences.iter().is_sorted_by(|one, next| one < next)
            && holder.signed(ROWS_LABEL, &statement(self.time, &own()), &self.signature)
    }
}

impl State {
    /// That of the latest notices with these [hashes](Notice::state_hash), if there are any.
    pub fn of(hashes: impl IntoIterator<Item = [u8; 32]>) -> Option<Self> {
        let mut hashes = Vec::from_iter(hashes);
        hashes.sort_unstable();
        (!hashes.is_empty()).then(|| Self(u64::from_le_bytes(start_of_hash(hashes.as_flattened()))))
    }

    fn short(self, feed: FeedId) -> Row {
        stem(feed) | (self.0 % (1 << STATE_BITS)).max(1)
    }

    fn long(self, feed: FeedId) -> Row {
        (self.0 ^ u64::from_le_bytes(start_of_hash(&feed.0))) | LONG
    }
}

impl Index {
    /// `None` unless most of `panel` have lately signed `rows`, which must rise.
    pub fn check(rows: Vec<Row>, seals: &[Seal], panel: &[Member], now: u64) -> Option<Self> {
        let seal_of =
            |it: &Member| seals.iter().take(PANEL).find(|seal| seal.covers(&it.id(), &rows, now));
        let (mut sound, most) =
            (Vec::from_iter(panel.iter().filter_map(seal_of)), panel.len() / 2 + 1);
        sound.sort_by_key(|seal| std::cmp::Reverse(seal.time));
        let differences = sound.iter().map(|seal| seal.differences.iter().collect()).collect();
        Some(Self { time: sound.get(most - 1)?.time, rows: rows.into(), differences, most })
    }

    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// Judges the `known` state of a feed, with its release time.
    pub fn standing(&self, feed: FeedId, known: Option<(State, u64)>, now: u64) -> Standing {
        let says = |differences: &&Vec<Row>| {
            let has = |row| self.rows.binary_search(&row).is_ok() != differences.contains(&row);
            let Some((state, release_time)) = known else {
                let mut own = rows_of(&self.rows, feed).iter().chain(rows_of(differences, feed));
                return !own.any(|row| has(*row));
            };
            // A thief's post must not pass for newer than the closing.
            let since = self.time.saturating_sub(SPREAD_SECONDS)..=self.time + 2 * ROUND.as_secs();
            has(state.short(feed))
                || has(state.long(feed))
                || since.contains(&release_time) && !has(stem(feed))
        };
        match self.differences.iter().filter(says).count() {
            _ if self.time.abs_diff(now) > FRESH_SECONDS => Standing::Unknown,
            ayes if ayes >= self.most => Standing::Current,
            ayes if self.differences.len() - ayes >= self.most => Standing::Behind,
            _ => Standing::Unknown,
        }
    }
}

/// A feed's row with no state.
fn stem(FeedId([a, b, c, ..]): FeedId) -> Row {
    Row::from(u32::from_be_bytes([0, a, b, c])) << STATE_BITS
}

fn rows_of(rows: &[Row], feed: FeedId) -> &[Row] {
    let [start, end] =
        [0, 1 << STATE_BITS].map(|it| rows.partition_point(|row| *row < stem(feed) + it));
    &rows[start..end]
}

fn statement(time: u64, rows: &[Row]) -> Vec<u8> {
    Vec::from_iter([time].iter().chain(rows).map(|it| it.to_le_bytes())).into_flattened()
}

fn tag(holder: &ServerId) -> [u8; 4] {
    start_of_hash(&wire::encode(holder))
}

fn start_of_hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};
    use crate::{identity::Contact, roster::House};

    const NOW: u64 = 1_000_000;

    fn feed(number: u32) -> FeedId {
        FeedId(start_of_hash(&number.to_le_bytes()))
    }

    fn state(number: u32) -> State {
        State::of([start_of_hash(&number.to_be_bytes())]).unwrap()
    }

    fn member(number: u8) -> Member {
        let id = ServerId::of(&Identity::from_seed([number; 32]));
        Member::new(Contact { id, address: ([127, 0, 0, 1], 1).into() }, House::Middle, [number; 8])
    }

    /// The seals of holders with these `lists`, for a guard that sends `rows`.
    fn seals(rows: &[Row], lists: &[&Vec<Row>]) -> Vec<Seal> {
        let seal = |(at, list): (u8, &&Vec<Row>)| Seal {
            differences: Rows::new(differences(rows, list)),
            ..Seal::new(&Identity::from_seed([at; 32]), NOW, list)
        };
        (0..).zip(lists).map(seal).collect()
    }

    fn check(rows: &[Row], seals: &[Seal]) -> Option<Index> {
        Index::check(rows.to_vec(), seals, &Vec::from_iter((0..5).map(member)), NOW)
    }

    #[test]
    fn a_feed_takes_five_bytes() {
        let mut feeds = Vec::from_iter((0..50_000).map(|it| (feed(it), state(it), false)));
        feeds.sort_by_key(|it| it.0);
        let (rows, known) = (rows(&feeds), |it| Some((state(it), 0)));
        assert!(wire::encode(&Rows::new(rows.clone())).len() < 255_000);
        let index = check(&rows, &seals(&rows, &[&rows; 3])).unwrap();
        for it in 0..50_000 {
            let standings =
                [known(it), known(it + 1), None].map(|own| index.standing(feed(it), own, NOW));
            assert_eq!(standings, [Current, Behind, Behind]);
        }
    }

    #[test]
    fn most_of_the_panel_decide_whatever_rows_the_guard_sends() {
        let [old, new] = [1, 2].map(|it| rows(&[(feed(0), state(it), false)]));
        for sent in [&old, &new, &Vec::new()] {
            let standings = |lists: &[&Vec<Row>], now| {
                let index = check(sent, &seals(sent, lists)).unwrap();
                [None, Some(1), Some(2)]
                    .map(|it| index.standing(feed(0), it.map(|it| (state(it), 0)), now))
            };
            assert_eq!(standings(&[&old, &old, &new, &new, &new], NOW), [Behind, Behind, Current]);
            assert_eq!(standings(&[&old, &old, &new], NOW), [Behind, Unknown, Unknown]);
            assert_eq!(standings(&[&Vec::new(); 3], NOW), [Current, Behind, Behind]);
            assert_eq!(standings(&[&new; 5], NOW + FRESH_SECONDS + 1), [Unknown; 3]);
        }
    }

    #[test]
    fn a_guard_cannot_change_rows_or_count_a_signer_twice() {
        let [old, new] = [1, 2].map(|it| rows(&[(feed(0), state(it), false)]));
        let mut genuine = seals(&new, &[&new; 5]);
        assert!(check(&new, &genuine).is_some() && check(&old, &genuine).is_none());
        assert!(check(&new, &vec![genuine[0].clone(); 5]).is_none());
        genuine.iter_mut().for_each(|it| it.differences = Rows::new([old[0]; 2]));
        assert!(check(&new, &genuine).is_none());
    }

    #[test]
    fn a_twin_feed_or_a_thiefs_post_does_not_pass_for_the_newest_state() {
        let (mut twin, like_old) = (feed(0), State(state(1).0 ^ 1 << 40));
        twin.0[15] ^= 1;
        let twins = rows(&[(feed(0), state(2), false), (twin, like_old, false)]);
        for rows in [twins, rows(&[(feed(0), like_old, true)])] {
            let index = check(&rows, &seals(&rows, &[&rows; 5])).unwrap();
            assert_eq!(index.standing(feed(0), Some((state(1), NOW)), NOW), Behind);
        }
    }
}
