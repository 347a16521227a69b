//! A PDF's pages as pictures. A confined worker draws each, and is given only the pieces it asks for.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    ops::Range,
    pin::pin,
    process::Command,
    sync::Arc,
    time::Duration,
};

use axum::Json;
use bytes::Bytes;
use data_encoding::BASE64;
use futures::{StreamExt, TryStreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shelf_browse::Content;
use shelf_client::FetchError;
use shelf_format::{layout::PIECE_BYTES, printable::is_unprintable};
pub use shelf_pdf::serve as serve_as_worker;
use shelf_pdf::{Chunk, Demand, Error, FETCH_BYTES_MAX, Page, Request, Task, WIDTH_MAX, Worker};
use tokio::time::timeout;

use super::{
    api::{Answer, Refusal, Shared},
    shelf::{Choice, Item},
};

/// The argument with which this program must run [`serve_as_worker`].
pub const WORKER_COMMAND: &str = "draw-pdf";

const PIECE: u64 = PIECE_BYTES as u64;
/// 32 MiB. Pages share the index and the fonts, so the next page is quicker than the first.
const PIECES_KEPT: NonZeroUsize = NonZeroUsize::new(1024).expect("not zero");
/// Separate reads that are on their way at once.
const READS_MAX: usize = 8;
/// How long a worker keeps its turn while it waits for the network.
const TURN_PATIENCE: Duration = Duration::from_secs(1);
const PLACES_KEPT: NonZeroUsize = NonZeroUsize::new(1000).expect("not zero");

/// What the page's PDF readers share.
pub struct Drawing {
    /// One worker runs at a time, which bounds the memory.
    turn: tokio::sync::Mutex<()>,
    /// Each page that is being made holds a clone.
    pages: Arc<()>,
    /// By item and piece number.
    pieces: Mutex<LruCache<(String, u64), Bytes>>,
    progress: Mutex<Fetched>,
    /// The page that was last shown, by the hash of a key and a path. Never stored (R21).
    places: Mutex<LruCache<blake3::Hash, u32>>,
}

/// The bytes that the current pages have taken from the network, of those known to be needed.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Fetched {
    done: u64,
    total: u64,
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

pub async fn page(site: Shared, Json(wanted): Json<Wanted>) -> Answer {
    let (item, file) = site.chosen_file(&wanted.file).await?;
    let content = item.content(&file).await.map_err(|error| site.refusal(error))?;
    let counted = site.drawing.pages.clone();
    if Arc::strong_count(&counted) == 2 {
        *site.drawing.progress.lock() = Fetched::default();
    }
    let document = blake3::Hasher::new()
        .update(item.key.expose_text().as_bytes())
        .update(file.path())
        .finalize();
    let index = wanted.page.or(site.drawing.places.lock().get(&document).copied()).unwrap_or(0);
    let is_thorough =
        wanted.thorough || item.publication().has_arrived() || matches!(content, Content::Held(_));
    let request =
        Request { file_bytes: file.size(), page: index, width: wanted.width, is_thorough };
    if let Some(fast) = site.service.client().carrier().fast_start_for_fetches()
        && let Content::Published(_, range) = &content
    {
        let ends = ends_of(range, fast.lane.down_rate());
        site.drawing.pieces(&item, ends).await.map_err(|error| site.refusal(error))?;
    }
    let page = draw(&site, &item, &content, request).await?;
    site.drawing.places.lock().put(document, index);
    Ok(Json(describe(index, page)))
}

/// A worker that would wait long for the network gives up its turn, and another starts afterwards.
async fn draw(
    site: &Shared,
    item: &Item,
    content: &Content,
    request: Request,
) -> Result<Page, Refusal> {
    // The shared pieces may not last from one worker to the next.
    let mut held = BTreeMap::<u64, Bytes>::new();
    'workers: while held.len() as u64 <= FETCH_BYTES_MAX / PIECE {
        let turn = site.drawing.turn.lock().await;
        let (mut worker, mut step) = Worker::start(worker_command()?, Task::Draw(request)).await?;
        let mut pieces_left = FETCH_BYTES_MAX / PIECE;
        while let Demand::Fetch(ranges) = step {
            let file = match content {
                Content::Published(_, range) => range,
                Content::Held(bytes) => {
                    step = worker.supply(held_under(bytes, &ranges, &mut pieces_left)?).await?;
                    continue;
                }
            };
            let numbers = pieces_under(file, &ranges, &mut pieces_left)?;
            let missing = numbers.iter().copied().filter(|it| !held.contains_key(&(it * PIECE)));
            let mut coming = pin!(site.drawing.pieces(item, missing.collect()));
            let Ok(pieces) = timeout(TURN_PATIENCE, &mut coming).await else {
                drop((worker, turn));
                held.extend(coming.await.map_err(|error| site.refusal(error))?);
                continue 'workers;
            };
            held.extend(pieces.map_err(|error| site.refusal(error))?);
            let pieces = numbers.iter().filter_map(|it| held.get_key_value(&(it * PIECE)));
            step = worker
                .supply(pieces.map(|(at, it)| clip((*at, it.clone()), file)).collect())
                .await?;
        }
        let Demand::Done(page) = step else { return Err(Error::Damaged.into()) };
        return Ok(page);
    }
    Err(Error::TooMuch.into())
}

/// The text of pages whose bytes are here already. Unasked, a search fetches no more.
pub async fn texts(site: Shared, Json(searched): Json<Searched>) -> Answer {
    let (item, file) = site.chosen_file(&searched.file).await?;
    let content = match searched.whole {
        true => item.read(&file).await.map(Content::Held),
        false => item.content(&file).await,
    };
    let content = content.map_err(|error| site.refusal(error))?;
    let _turn = site.drawing.turn.lock().await;
    let task = Task::Read { file_bytes: file.size(), from: searched.from };
    let (mut worker, mut step) = Worker::start(worker_command()?, task).await?;
    while let Demand::Fetch(ranges) = step {
        let pieces_left = &mut (FETCH_BYTES_MAX / PIECE);
        let chunks = match &content {
            Content::Held(bytes) => held_under(bytes, &ranges, pieces_left).unwrap_or_default(),
            Content::Published(_, file) => {
                let numbers = pieces_under(file, &ranges, pieces_left).unwrap_or_default();
                let pieces = site.drawing.arrived(&item, numbers).await;
                pieces.into_iter().map(|it| clip(it, file)).collect()
            }
        };
        step = worker.supply(chunks).await?;
    }
    let Demand::Read(mut texts) = step else { return Err(Error::Damaged.into()) };
    texts.pages.iter_mut().for_each(|(_, text)| clean(text));
    Ok(Json(json!(texts)))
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
        Self { turn, pages, pieces: Mutex::new(LruCache::new(PIECES_KEPT)), progress, places }
    }
}

impl Drawing {
    pub fn progress(&self) -> Fetched {
        *self.progress.lock()
    }

    /// Drops what is kept of an item that has been closed.
    pub fn forget(&self, item: &str) {
        let mut pieces = self.pieces.lock();
        let keys = pieces.iter().map(|(key, _)| key).filter(|(id, _)| id == item);
        for key in keys.cloned().collect::<Vec<_>>() {
            pieces.pop(&key);
        }
    }

    /// As [`Self::pieces`] if that needs no network, and else none.
    async fn arrived(&self, item: &Item, numbers: BTreeSet<u64>) -> Vec<Chunk> {
        if item.publication().has_arrived() {
            return self.pieces(item, numbers).await.unwrap_or_default();
        }
        let pieces = self.pieces.lock();
        let kept =
            |number| Some((number * PIECE, pieces.peek(&(item.id.clone(), number))?.clone()));
        numbers.into_iter().map(kept).collect::<Option<_>>().unwrap_or_default()
    }

    /// The pieces with these numbers, at their offsets in the publication.
    async fn pieces(&self, item: &Item, numbers: BTreeSet<u64>) -> Result<Vec<Chunk>, FetchError> {
        let (mut chunks, mut runs) = (Vec::new(), Vec::<Range<u64>>::new());
        for number in numbers {
            let offset = number * PIECE;
            if let Some(piece) = self.pieces.lock().get(&(item.id.clone(), number)) {
                chunks.push((offset, piece.clone()));
                continue;
            }
            self.progress.lock().total += PIECE;
            match runs.last_mut() {
                Some(run) if run.end == offset => run.end += PIECE,
                _ => runs.push(offset..offset + PIECE),
            }
        }
        let reads = stream::iter(runs).map(|run| self.read(item, run)).buffered(READS_MAX);
        chunks.extend(reads.try_concat().await?);
        Ok(chunks)
    }

    /// Keeps each piece as it comes, so that a reader who turns away and back loses nothing.
    async fn read(&self, item: &Item, run: Range<u64>) -> Result<Vec<Chunk>, FetchError> {
        let (mut offset, mut chunks) = (run.start, Vec::new());
        let mut parts = item.publication().read(run);
        // Each part is a whole number of pieces.
        while let Some(part) = parts.try_next().await? {
            for piece in part.chunks(PIECE_BYTES).map(Bytes::copy_from_slice) {
                self.pieces.lock().put((item.id.clone(), offset / PIECE), piece.clone());
                self.progress.lock().done += PIECE;
                chunks.push((offset, piece));
                offset += PIECE;
            }
        }
        Ok(chunks)
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::new(error.to_string())
    }
}

fn worker_command() -> Result<Command, Error> {
    shelf_confine::worker(WORKER_COMMAND).map_err(|_| Error::NoWorker)
}

/// The pieces at each end of the PDF at `file` that `rate` brings in a third of a second. Most of what
/// a first page needs is there, and finding it step by step would take a round trip for each step.
fn ends_of(file: &Range<u64>, rate: u64) -> BTreeSet<u64> {
    let (all, count) = (file.start / PIECE..file.end.div_ceil(PIECE), (rate / 3 / PIECE) as usize);
    all.clone().take(count).chain(all.rev().take(count)).collect()
}

/// The publication's pieces that hold `ranges` of the PDF at `file`. The worker is not trusted.
fn pieces_under(
    file: &Range<u64>,
    ranges: &[Range<u64>],
    pieces_left: &mut u64,
) -> Result<BTreeSet<u64>, Error> {
    let within = |offset: u64| file.start.saturating_add(offset).min(file.end);
    let mut ranges: Vec<_> = ranges.iter().map(|it| within(it.start)..within(it.end)).collect();
    ranges.sort_by_key(|range| range.start);
    let mut numbers = BTreeSet::new();
    for range in ranges.iter().filter(|range| !range.is_empty()) {
        let first = numbers.last().map_or(0, |last| last + 1).max(range.start / PIECE);
        for number in first..range.end.div_ceil(PIECE) {
            *pieces_left = pieces_left.checked_sub(1).ok_or(Error::TooMuch)?;
            numbers.insert(number);
        }
    }
    if numbers.is_empty() { Err(Error::Damaged) } else { Ok(numbers) }
}

/// The pieces that hold `ranges` of a PDF that is in memory.
fn held_under(
    pdf: &Bytes,
    ranges: &[Range<u64>],
    pieces_left: &mut u64,
) -> Result<Vec<Chunk>, Error> {
    let numbers = pieces_under(&(0..pdf.len() as u64), ranges, pieces_left)?;
    let piece = |start: usize| (start as u64, pdf.slice(start..pdf.len().min(start + PIECE_BYTES)));
    Ok(numbers.into_iter().map(|number| piece(number as usize * PIECE_BYTES)).collect())
}

/// The part of a piece that belongs to the PDF, at its offset there.
fn clip((offset, piece): Chunk, file: &Range<u64>) -> Chunk {
    let (start, end) = (offset.max(file.start), (offset + piece.len() as u64).min(file.end));
    (start - file.start, piece.slice((start - offset) as usize..(end - offset) as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_start_guesses_and_only_inside_the_file() {
        assert_eq!(ends_of(&(PIECE + 1..9 * PIECE), 6 * PIECE), [1, 2, 7, 8].into());
        assert_eq!(ends_of(&(0..10), 27 * PIECE), [0].into());
        assert!(ends_of(&(0..9 * PIECE), PIECE / 2).is_empty());
    }

    #[test]
    fn a_worker_gets_only_its_own_file_and_only_so_much() {
        let (file, mut pieces_left) = (PIECE + 10..4 * PIECE - 5, 4);
        let numbers = pieces_under(&file, &[PIECE..u64::MAX, 0..1, 0..2], &mut pieces_left);
        assert_eq!(numbers, Ok([1, 2, 3].into()));
        assert_eq!(pieces_under(&file, &[0..1, 1..PIECE], &mut pieces_left), Err(Error::TooMuch));
        let piece = Bytes::from(vec![0; PIECE_BYTES]);
        let extent = |(offset, bytes): Chunk| (offset, bytes.len() as u64);
        assert_eq!(extent(clip((PIECE, piece.clone()), &file)), (0, PIECE - 10));
        assert_eq!(extent(clip((3 * PIECE, piece), &file)), (2 * PIECE - 10, PIECE - 5));
    }
}
