//! A PDF's pages as pictures. A confined worker draws each, and is given only the pieces it asks for.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    ops::Range,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use data_encoding::BASE64;
use lru::LruCache;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_browse::{Content, Fetched, File, PIECE};
use shelf_format::printable::is_unprintable;
use shelf_net::time::timeout;
use shelf_pdf::{
    Demand, Error, FETCH_BYTES_MAX, Page, Request, Task, WIDTH_MAX, WORKER_COMMAND, Worker,
};

use super::{Answer, Refusal, Room, shelf::Choice};

/// How long a worker keeps its turn while it waits for the network.
const TURN_PATIENCE: Duration = Duration::from_secs(1);
const PLACES_KEPT: NonZeroUsize = NonZeroUsize::new(1000).expect("not zero");

/// What the page's PDF readers share.
pub struct Drawing {
    /// One worker runs at a time, which bounds the memory.
    turn: tokio::sync::Mutex<()>,
    /// Each page that is being made holds a clone.
    pages: Arc<()>,
    /// Of the pages that are being made.
    progress: Mutex<Fetched>,
    /// The page that was last shown, by the hash of a key and a path. Never stored (R21).
    places: Mutex<LruCache<blake3::Hash, u32>>,
}

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(flatten)]
    file: Choice,
    /// If there is none, the one that was last shown, or the first.
    page: Option<u32>,
    width: u16,
    /// Whether the reader has asked to make sure of the pages' numbers.
    #[serde(default)]
    thorough: bool,
}

#[derive(Deserialize)]
pub struct Searched {
    #[serde(flatten)]
    file: Choice,
    from: u32,
    /// Whether the reader has asked to fetch all of the file for the search.
    #[serde(default)]
    whole: bool,
}

pub async fn page(room: Arc<Room>, wanted: Wanted) -> Answer {
    let (item, file) = room.chosen_file(&wanted.file).await?;
    let content = item.content(&file).await.map_err(|error| room.refusal(error))?;
    let counted = room.drawing.pages.clone();
    if Arc::strong_count(&counted) == 2 {
        *room.drawing.progress.lock() = Fetched::default();
    }
    let document = blake3::Hasher::new()
        .update(item.key.expose_text().as_bytes())
        .update(file.path())
        .finalize();
    let index = wanted.page.or(room.drawing.places.lock().get(&document).copied()).unwrap_or(0);
    let is_thorough =
        wanted.thorough || item.publication().has_arrived() || matches!(content, Content::Held(_));
    let request =
        Request { file_bytes: file.size(), page: index, width: wanted.width, is_thorough };
    if let Some(visit) = room.owner.client().carrier().visit_for_fetches() {
        let ends = ends_of(file.size(), visit.lane.down_rate());
        file.pieces(ends, &room.drawing.progress).await.map_err(|error| room.refusal(error))?;
    }
    let page = draw(&room, &file, request).await?;
    room.drawing.places.lock().put(document, index);
    Ok(describe(index, page))
}

/// A worker that would wait long for the network gives up its turn, and another starts afterwards.
async fn draw(room: &Room, file: &File, request: Request) -> Result<Page, Refusal> {
    // The shared pieces may not last from one worker to the next.
    let mut held = BTreeMap::<u64, Bytes>::new();
    'workers: while held.len() as u64 <= FETCH_BYTES_MAX / PIECE {
        let turn = room.drawing.turn.lock().await;
        let (mut worker, mut step) = Worker::start(worker_command()?, Task::Draw(request)).await?;
        let mut pieces_left = FETCH_BYTES_MAX / PIECE;
        while let Demand::Fetch(ranges) = step {
            let numbers = pieces_under(file.size(), &ranges, &mut pieces_left)?;
            let missing =
                numbers.iter().copied().filter(|it| !held.contains_key(&it.saturating_mul(PIECE)));
            let mut coming = pin!(file.pieces(missing.collect(), &room.drawing.progress));
            let Ok(pieces) = timeout(TURN_PATIENCE, &mut coming).await else {
                drop((worker, turn));
                held.extend(coming.await.map_err(|error| room.refusal(error))?);
                continue 'workers;
            };
            held.extend(pieces.map_err(|error| room.refusal(error))?);
            let pieces =
                numbers.iter().filter_map(|it| held.get_key_value(&it.saturating_mul(PIECE)));
            step = worker.supply(pieces.map(|(at, it)| (*at, it.clone())).collect()).await?;
        }
        let Demand::Done(page) = step else { return Err(Error::Damaged.into()) };
        return Ok(page);
    }
    Err(Error::TooMuch.into())
}

/// The text of pages whose bytes are here already. Unasked, a search fetches no more.
pub async fn texts(room: Arc<Room>, searched: Searched) -> Answer {
    let (item, file) = room.chosen_file(&searched.file).await?;
    if searched.whole || file.member().is_some() {
        item.read(&file).await.map_err(|error| room.refusal(error))?;
    }
    let _turn = room.drawing.turn.lock().await;
    let task = Task::Read { file_bytes: file.size(), from: searched.from };
    let (mut worker, mut step) = Worker::start(worker_command()?, task).await?;
    while let Demand::Fetch(ranges) = step {
        let numbers = pieces_under(file.size(), &ranges, &mut (FETCH_BYTES_MAX / PIECE));
        let pieces = file.arrived_pieces(numbers.unwrap_or_default()).await;
        step = worker.supply(pieces.unwrap_or_default()).await?;
    }
    let Demand::Read(mut texts) = step else { return Err(Error::Damaged.into()) };
    texts.pages.iter_mut().flat_map(|(_, it)| [&mut it.shown, &mut it.readings]).for_each(clean);
    let pages = texts.pages.chunk_by(|a, b| b.0.checked_sub(a.0) == Some(1)).flat_map(|run| {
        let readings = Vec::from_iter(run.iter().map(|it| &*it.1.readings));
        run.iter().zip(shelf_document::passages_by_page(&readings))
    });
    let pages = pages.map(|((index, text), [readings, carried])| {
        json!([index, text.shown, { "readings": readings, "carried": carried, "isWhole": text.is_whole }])
    });
    Ok(json!({ "pages": Vec::from_iter(pages), "next": texts.next }))
}

fn describe(index: u32, mut page: Page) -> Value {
    let notes = page.notes.iter_mut().flat_map(|note| [&mut note.label, &mut note.text]);
    page.words.iter_mut().map(|word| &mut word.text).chain(notes).for_each(clean);
    json!({
        "page": index, "count": page.count, "isNumberChecked": page.is_number_checked,
        "png": BASE64.encode(&page.png),
        "text": page.text(), "words": page.words, "notes": page.notes,
        "incomplete": page.incomplete, "scanWidth": page.scan_width.map(|it| it.min(WIDTH_MAX)),
    })
}

fn clean(text: &mut String) {
    text.retain(|character| "\n\t".contains(character) || !is_unprintable(character));
}

impl Default for Drawing {
    fn default() -> Self {
        let (turn, pages, progress) = Default::default();
        let places = Mutex::new(LruCache::new(PLACES_KEPT));
        Self { turn, pages, progress, places }
    }
}

impl Drawing {
    pub fn progress(&self) -> Value {
        let Fetched { done, total } = *self.progress.lock();
        json!({ "done": done, "total": total })
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        crate::notice_of(&error).into()
    }
}

fn worker_command() -> Result<shelf_confine::Command, Error> {
    shelf_confine::worker(WORKER_COMMAND).map_err(|_| Error::NoWorker)
}

/// The pieces at each end of a PDF that `rate` brings in a third of a second. Most of what
/// a first page needs is there, and finding it step by step would take a round trip for each step.
fn ends_of(size: u64, rate: u64) -> BTreeSet<u64> {
    let (all, count) = (0..size.div_ceil(PIECE), (rate / 3 / PIECE) as usize);
    all.clone().take(count).chain(all.rev().take(count)).collect()
}

/// The pieces that hold `ranges` of a PDF. The worker is not trusted.
fn pieces_under(
    size: u64,
    ranges: &[Range<u64>],
    pieces_left: &mut u64,
) -> Result<BTreeSet<u64>, Error> {
    let mut ranges: Vec<_> = ranges.iter().map(|it| it.start..it.end.min(size)).collect();
    ranges.sort_by_key(|range| range.start);
    let mut numbers = BTreeSet::new();
    for range in ranges.iter().filter(|range| !range.is_empty()) {
        let first =
            numbers.last().map_or(0, |last: &u64| last.saturating_add(1)).max(range.start / PIECE);
        for number in first..range.end.div_ceil(PIECE) {
            *pieces_left = pieces_left.checked_sub(1).ok_or(Error::TooMuch)?;
            numbers.insert(number);
        }
    }
    if numbers.is_empty() { Err(Error::Damaged) } else { Ok(numbers) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_visit_guesses_and_only_inside_the_file() {
        assert_eq!(ends_of(8 * PIECE + 1, 6 * PIECE), [0, 1, 7, 8].into());
        assert_eq!(ends_of(10, 27 * PIECE), [0].into());
        assert!(ends_of(9 * PIECE, PIECE / 2).is_empty());
    }

    #[test]
    fn a_worker_gets_only_its_own_file_and_only_so_much() {
        let (size, mut pieces_left) = (3 * PIECE - 5, 4);
        let numbers = pieces_under(size, &[PIECE..u64::MAX, 0..1, 0..2], &mut pieces_left);
        assert_eq!(numbers, Ok([0, 1, 2].into()));
        assert_eq!(
            pieces_under(size, &[0..1, 1..PIECE + 1], &mut pieces_left),
            Err(Error::TooMuch)
        );
    }
}
