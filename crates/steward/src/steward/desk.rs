//! A steward's two books, and their file. Nothing leaves them that is not on the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shelf_net::{
    host::Host,
    identity::{Identity, ServerId},
    records::{Saved, State},
    roster::{
        Book, Directory, Entry, Hash, Poll, Reason, Row, Shelf, Stance, Table, TableName, Vote,
    },
};
use tokio::{
    sync::watch,
    task::yield_now,
    time::{Instant, timeout},
};

use super::{OrderError, exchange::Fellow};

/// How long an order waits for the other stewards.
pub(super) const ORDER_PATIENCE: Duration = Duration::from_secs(2);
/// Entries that are checked without a break, and sent in one reply.
pub(super) const PAGE_ENTRIES: usize = 500;
/// The file is written afresh once it has doubled, and grown by this many entries.
const SLACK_ENTRIES: usize = 1024;

/// All that the books have taken in, in order. Other stewards read on from where they had got to.
#[derive(Default)]
pub struct Journal {
    pub(super) entries: Vec<(Shelf, Entry)>,
    /// Whether what the steward had voted for before 0.6 is among them.
    pub(super) has_carried: bool,
}

impl State for Journal {
    /// `None` sets `has_carried`.
    type Record = Option<(Shelf, Entry)>;

    fn apply(&mut self, record: Self::Record) {
        match record {
            Some(entry) => self.entries.push(entry),
            None => self.has_carried = true,
        }
    }

    fn records(&self) -> Vec<Self::Record> {
        self.entries.iter().cloned().map(Some).chain(self.has_carried.then_some(None)).collect()
    }
}

/// Held while the books change.
pub(super) struct Pen {
    pub journal: Saved<Journal>,
    /// Changes when the journal is numbered afresh.
    pub numbering: u64,
    pub stances: [Stance; 2],
    written_afresh: usize,
    /// When the journal last could not be written.
    pub failed_at: Option<Instant>,
    /// The directory's snapshots that the book has been offered.
    offered: BTreeSet<TableName>,
}

pub struct Desk {
    pub(super) host: Host,
    pub(super) id: ServerId,
    identity: Arc<Identity>,
    pub(super) directory: Directory,
    books: Mutex<[Book; 2]>,
    pub(super) pen: tokio::sync::Mutex<Pen>,
    observed: Mutex<Vec<Vote>>,
    /// A steward that has not caught up signs no table (R5).
    pub(super) caught_up: AtomicBool,
    /// Counts changes that the other stewards should hear of.
    pub(super) revision: watch::Sender<u64>,
    pub(super) fellows: watch::Sender<BTreeMap<ServerId, Fellow>>,
}

impl Desk {
    pub(super) fn new(
        host: Host,
        identity: Arc<Identity>,
        directory: Directory,
        journal: Saved<Journal>,
    ) -> Arc<Self> {
        let (stances, written_afresh, offered) = Default::default();
        let numbering = u64::from_le_bytes(host.random());
        let desk = Arc::new(Self {
            books: Mutex::new(read(&journal, &directory)),
            pen: tokio::sync::Mutex::new(Pen {
                journal,
                numbering,
                stances,
                written_afresh,
                failed_at: None,
                offered,
            }),
            id: ServerId::of(&identity),
            observed: Mutex::default(),
            caught_up: AtomicBool::new(false),
            revision: watch::Sender::default(),
            fellows: watch::Sender::default(),
            host,
            identity,
            directory,
        });
        desk.show_snapshot();
        desk
    }

    pub(crate) fn book<T>(&self, shelf: Shelf, look: impl FnOnce(&mut Book) -> T) -> T {
        look(&mut self.books.lock()[shelf as usize])
    }

    /// Every row of the roster that is decided, whether or not it is in force yet.
    pub(super) fn table(&self) -> Arc<Table> {
        self.book(Shelf::Roster, |book| book.table().clone())
    }

    /// Our number in votes and lists, while we are a steward.
    pub(super) fn signer(&self) -> Option<u8> {
        self.directory.network().steward(&self.id).map(|signer| signer as u8)
    }

    /// Our votes that wait for a majority.
    pub(super) fn own_votes(&self, shelf: Shelf) -> Vec<Vote> {
        let signer = self.signer();
        self.book(shelf, |book| {
            signer.into_iter().flat_map(|it| book.votes_of(it)).cloned().collect()
        })
    }

    /// The hashes of both tables, which stay so while the pen is held. `None` if the roster's lacks
    /// what the last council left.
    pub(super) fn hashes(&self, _held: &Pen) -> Option<[Hash; 2]> {
        let mut books = self.books.lock();
        books[Shelf::Roster as usize].is_seated().then(|| books.each_mut().map(Book::hash))
    }

    /// Votes, and returns once that is saved.
    pub(super) async fn cast(
        &self,
        pen: &mut Pen,
        rows: Vec<(Row, Reason)>,
    ) -> Result<(), OrderError> {
        let (signer, now) =
            (self.signer().ok_or(OrderError::NotSteward)?, self.host.unix_time().as_secs());
        let numbered = rows.into_iter().map(|(row, reason)| {
            let subject = row.fact.subject();
            let last = self.book(subject.shelf(), |book| {
                book.votes_on(subject).find(|it| it.steward == signer).map(|it| it.serial)
            });
            // Following the clock keeps a restored steward from reusing a number.
            (last.map_or(now, |it| now.max(it.saturating_add(1))), reason, row)
        });
        let (numbered, network, identity) =
            (Vec::from_iter(numbered), self.directory.network(), self.identity.clone());
        let sign = move |(serial, reason, row): (_, _, Row)| {
            Some((
                row.fact.subject().shelf(),
                Entry::Vote(Vote::new(&network, &identity, serial, reason, row)?),
            ))
        };
        let votes =
            self.host.blocking(move || numbered.into_iter().filter_map(sign).collect()).await;
        self.take(votes).await;
        self.settle(pen).await.map_err(|_| OrderError::Disk)
    }

    /// Votes for what a version before 0.6 had stored, unless that is done.
    pub(super) async fn carry_over(&self, votes: &[(Row, Reason)]) -> Result<(), OrderError> {
        let (mut pen, signer) = (self.pen.lock().await, self.signer());
        if !pen.journal.state().has_carried {
            // A vote that we have cast since stands.
            let is_new = |(row, _): &&(Row, Reason)| {
                let on = row.fact.subject();
                self.book(on.shelf(), |book| book.votes_on(on).all(|it| Some(it.steward) != signer))
            };
            let votes = votes.iter().filter(is_new).cloned().collect();
            self.cast(&mut pen, votes).await?;
            pen.journal.add(&self.host, vec![None]).await.map_err(|_| OrderError::Disk)?;
        }
        Ok(())
    }

    /// Replaces the votes that we cast by ourselves.
    pub(super) async fn observe(&self, rows: Vec<Row>) {
        let (old, network) = (self.observed.lock().clone(), self.directory.network());
        if !old.iter().map(|it| &it.row).eq(&rows) {
            let sign = |row| Vote::new(&network, &self.identity, 0, Reason::Observed, row);
            let vote = |row| old.iter().find(|it| it.row == row).cloned().or_else(|| sign(row));
            *self.observed.lock() = rows.into_iter().filter_map(vote).collect();
        }
        // A failure has been logged, and the next call tries again.
        let _ = self.settle(&mut *self.pen.lock().await).await;
    }

    /// The caller holds the pen, and settles afterwards.
    pub(super) async fn take(&self, entries: Vec<(Shelf, Entry)>) {
        for (count, (shelf, entry)) in (1..).zip(entries) {
            if let Err(error) = self.book(shelf, |book| book.take(entry)) {
                log::debug!("passing over a vote, since {error}");
            }
            if count % PAGE_ENTRIES == 0 {
                yield_now().await;
            }
        }
    }

    /// Signs the tables, saves what is new, and only then shows it. If it cannot be saved, the
    /// books go back to what is on the disk.
    pub(super) async fn settle(&self, pen: &mut Pen) -> io::Result<()> {
        self.follow_directory(pen);
        // The first snapshot ends the lists from before 0.6, so ours must say who is silent by then.
        let may_sign = self.caught_up.load(Ordering::Acquire)
            && self.directory.list_of(&self.id).is_some()
            && Poll::new(&self.directory.known()).pledge_of(&self.id).is_none();
        let mut records = Vec::new();
        let stances = Shelf::ALL.map(|shelf| {
            let observed =
                if shelf == Shelf::Roster { self.observed.lock().clone() } else { Vec::new() };
            self.book(shelf, |book| {
                let stance = book.stand(&self.identity, observed, may_sign);
                records.extend(book.unsaved().into_iter().map(|it| Some((shelf, it))));
                stance
            })
        });
        let is_news = !records.is_empty() || stances != pen.stances;
        if !records.is_empty()
            && let Err(error) = pen.journal.add(&self.host, records).await
        {
            log::error!("cannot save the stewards' decisions: {error}");
            *self.books.lock() = read(&pen.journal, &self.directory);
            pen.offered.clear();
            pen.failed_at = Some(Instant::now());
            return Err(error);
        }
        pen.stances = stances;
        self.show_snapshot();
        self.follow_directory(pen);
        self.shorten_journal(pen).await;
        self.revision.send_if_modified(|count| {
            *count += u64::from(is_news);
            is_news
        });
        Ok(())
    }

    /// Waits a little until all that is decided is in force.
    pub(crate) async fn in_force(&self) {
        let is_settled = |_: &u64| self.books.lock().iter().all(|it| it.table() == it.settled());
        let _ = timeout(ORDER_PATIENCE, self.revision.subscribe().wait_for(is_settled)).await;
        // A snapshot is shown only once it is saved.
        drop(self.pen.lock().await);
    }

    /// Puts the newest snapshot in force. The journal must have it.
    fn show_snapshot(&self) {
        let newest = self.book(Shelf::Roster, |book| book.snapshots().last().cloned());
        let held = self.directory.versions().snapshot;
        if let Some(snapshot) =
            newest.filter(|it| !it.seal().mark.is_handover && Some(it.seal().mark) > held)
        {
            let _ = self.directory.apply(snapshot.since(0).into());
        }
    }

    /// Gives the books what the directory has.
    pub(super) fn follow_directory(&self, pen: &mut Pen) {
        let known = self.directory.known();
        let carried = known.old_lists().next().map(|_| known.table());
        let [roster, grants] = &mut *self.books.lock();
        roster.follow(known.network(), carried);
        grants.follow(known.network(), None);
        let snapshots = || known.snapshot().into_iter().chain(known.rival());
        pen.offered.retain(|name| snapshots().any(|it| it.seal().mark == *name));
        for snapshot in snapshots() {
            if roster.wants(&snapshot.seal().mark) && pen.offered.insert(snapshot.seal().mark) {
                let _ = roster.take(Entry::Snapshot(snapshot.since(0)));
                roster.follow(known.network(), carried);
            }
        }
    }

    async fn shorten_journal(&self, pen: &mut Pen) {
        if pen.journal.state().entries.len() > 2 * pen.written_afresh + SLACK_ENTRIES {
            let of = |shelf| {
                self.book(shelf, |book| book.entries()).into_iter().map(move |it| (shelf, it))
            };
            let entries = Vec::from_iter(Shelf::ALL.into_iter().flat_map(of));
            (pen.written_afresh, pen.numbering) = (entries.len(), pen.numbering.wrapping_add(1));
            // If it fails, the old file stays, and the next record brings another try.
            let _ = pen.journal.rewrite(&self.host, |journal| journal.entries = entries).await;
        }
    }
}

fn read(journal: &Saved<Journal>, directory: &Directory) -> [Book; 2] {
    Shelf::ALL.map(|shelf| {
        let entries = journal.state().entries.iter().filter(|it| it.0 == shelf);
        Book::new(shelf, directory.network(), entries.map(|it| &it.1))
    })
}
