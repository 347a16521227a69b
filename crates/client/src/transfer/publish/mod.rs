//! Publishing, in two phases.
//!
//! First each new stripe is *staged*: uploaded as three copies that may still give way to others.
//! After the last upload every stripe is *sealed*, in one shuffled burst, which makes it permanent.
//! Another operator's server *seconds* each seal, so that no key rests on one courier's word.

mod appointed;
mod checkpoint;
mod layout;
mod losses;
mod meter;
mod panel;
mod payer;
mod permits;
mod plan;
mod randomizers;
mod receipts;
mod rehearsal;
mod reservation;
mod resume;
mod room;
mod sealing;
mod seconding;
mod seconds;
mod sent;
mod share;
mod shipping;
mod source;
mod staging;
mod stock;
mod tickets;
mod window;
mod work;
mod yielding;

use std::{collections::BTreeSet, io, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use shelf_format::{
    FileKey, STRIPE_DATA_BYTES, StripeName,
    layout::{Base, Kind, NAME_BYTES_MAX, SIZE_MAX, Writer},
};
use shelf_net::{
    errand::{Refusal, upload_kept_for},
    host::Task,
    roster::PassState,
    time::Instant,
};
use tokio::sync::Semaphore;

pub(crate) use self::payer::Payer;
pub use self::{
    appointed::PickerDraw,
    checkpoint::{CHECKPOINT_HEADER_BYTES, Checkpoint},
    meter::Meter,
    plan::{Cost, Plan},
    rehearsal::Rehearsal,
    sent::{Likeness, Reuse},
    tickets::{Checkpoints, CheckpointsInMemory, Ticket},
    work::Work,
};
use self::{
    losses::Losses,
    randomizers::Picker,
    receipts::stage_noise,
    room::Room,
    shipping::Shipper,
    source::{Reader, Source},
    staging::Staging,
    stock::Stock,
    tickets::{Tickets, voucher_alias},
};
use super::{
    progress::Progress,
    session::{Session, Trouble},
};
use crate::{carrier::Carrier, wallet::WalletError};

/// The most that one publish holds, with its list and its search index.
pub const PUBLISH_BYTES_MAX: u64 = SIZE_MAX;
/// Further publishes wait for one of these to end, or for its source to stall.
const RUNNING_MAX: usize = 12;
/// Stacks in the making, over all publishes. Each takes up to 2 MiB.
const STACKS_MAX: usize = 44;
const SEEDS_AT_ONCE: usize = 16;
/// Loads that all publishes together may read ahead, to learn early whether they fit: 64 MiB.
const LOADS_AHEAD_MAX: usize = 128;

// A publish holds one place for its root while it waits for others.
const _: () = assert!(STACKS_MAX > RUNNING_MAX);
const _: () = assert!(
    2 * (LOADS_AHEAD_MAX + staging::STACKS_PER_LINK * shelf_net::lane::Lane::Archive.links())
        < Writer::LOADS_UNPLACED_MAX
);

/// What is to be published, apart from its content.
#[derive(Clone)]
pub struct Draft {
    pub name: String,
    pub kind: Kind,
    /// Lets a later publish of the same content skip what this one uploaded and paid for.
    pub ticket: Option<Ticket>,
    /// What it can use of the ticket's checkpoint, if the content may have changed. See [`Likeness`].
    pub reuse: Reuse,
    /// The tokens that the reporter was told it would cost. It is refused if it would cost more.
    pub due_max: Option<u32>,
    /// Lets it resume without a ticket, for a caller that keeps the checkpoint itself.
    pub checkpoint: Option<Arc<dyn Checkpoint>>,
    /// The least that the content takes once compressed, or 0 if that is not known. With it, a
    /// large publish that cannot fit is refused at its start.
    pub stored_bytes_min: u64,
    /// Stripes that are used as randomizers only if the network offers no others.
    pub avoid: BTreeSet<StripeName>,
    /// For one of several copies, which must not all have their randomizers from one courier.
    pub pickers: Option<PickerDraw>,
    /// The earlier edition of a folder, whose unchanged pieces are not stored again.
    pub base: Option<Arc<Base>>,
}

impl Draft {
    /// A draft that cannot be resumed, and whose size is not known.
    pub fn new(name: impl Into<String>, kind: Kind) -> Self {
        Self {
            name: name.into(),
            kind,
            ticket: None,
            reuse: Reuse::ALL,
            due_max: None,
            checkpoint: None,
            stored_bytes_min: 0,
            avoid: BTreeSet::new(),
            pickers: None,
            base: None,
        }
    }

    /// The same draft, for content that is known to take this many stripes.
    pub fn of_stripes(self, stripes: u32) -> Self {
        Self { stored_bytes_min: u64::from(stripes) * STRIPE_DATA_BYTES as u64, ..self }
    }

    /// What is known of its cost. The rest is checked as the content is read.
    pub fn plan(&self) -> Plan {
        // Only a publish can say what the caller's own checkpoint has paid for.
        let stripes = if self.checkpoint.is_some() { 0 } else { self.stripes_min() };
        Plan::reusing(stripes, self.ticket, self.reuse)
    }

    fn stripes_min(&self) -> u32 {
        self.stored_bytes_min.div_ceil(STRIPE_DATA_BYTES as u64).try_into().unwrap_or(u32::MAX)
    }
}

/// Why a publish gave no key.
#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("publishing needs a pass. Start the client with --pass FILE")]
    NoPass,
    #[error("the network refused the pass: it is retired or unknown. Ask a steward for a new one")]
    PassRefused,
    #[error(transparent)]
    Wallet(#[from] WalletError),
    #[error("too few servers answer to check the pass's tokens. Try again later")]
    NoWitnesses,
    #[error("seeding takes a pass that has no limit, which only stewards have")]
    Rationed,
    #[error(
        "the network is full: its servers have no room for this. Tell a steward. Any part that \
         went up has been paid for, which counts only if you publish the same file again"
    )]
    NetworkFull,
    #[error(
        "the network is busy: it is nearly full, and other publishes have taken the room that is \
         left. Try again in a minute: what went up from a named file is not paid for again"
    )]
    RoomTaken,
    #[error(
        "part of the upload is gone, as the network is short of room or has just lost many \
         servers. Publish it again"
    )]
    Reclaimed,
    #[error("offline: no server has answered for 60 s. Check your connection and try again")]
    Offline,
    #[error("the network is busy: it has taken nothing for 60 s. Try again later")]
    Busy,
    #[error("the network does not answer: too few of its servers were reached. Try again later")]
    Unreachable,
    #[error("the network offered no stored data to mix the file with. Ask a steward to seed it")]
    NoRandomizers,
    #[error(
        "only one of the network's couriers runs, and it takes two to publish without being \
         marked. Tell a steward, or try again later"
    )]
    OneCourier,
    #[error(
        "too few servers gave receipts, so the file is not saved. Try again later: what went up \
         from a named file is not paid for again"
    )]
    TooFewReceipts,
    #[error(
        "the network's servers run an older version, which cannot check that the file is saved. \
         Ask a steward to upgrade them: what went up from a named file is not paid for again"
    )]
    OldServers,
    #[error("this is being published already. Wait for that to end, or cancel it")]
    UnderWay,
    #[error(
        "nothing was published, because its cost has risen: an earlier try has been finished or \
         forgotten meanwhile. Publish it again for a new summary"
    )]
    CostRose,
    #[error("an earlier try sent other content, which this one cannot build on. Publish it again")]
    OtherContent,
    #[error("a publication holds up to 4 TiB. Publish smaller parts")]
    TooLarge,
    #[error("part of the earlier edition is no longer on the network. Publish without a base")]
    BaseLost,
    #[error("the name is longer than {NAME_BYTES_MAX} bytes. Rename it")]
    NameTooLong,
    #[error("cannot read what is to be published: {0}")]
    Source(io::Error),
    #[error("cannot keep the record that lets a publish resume: {0}")]
    Checkpoint(io::Error),
}

impl PublishError {
    /// Whether the cause can pass with nobody acting, so that the same publish may work later.
    pub fn is_outage(&self) -> bool {
        match self {
            Self::Offline
            | Self::Busy
            | Self::Unreachable
            | Self::NoWitnesses
            | Self::OneCourier
            | Self::TooFewReceipts
            | Self::RoomTaken => true,
            Self::Wallet(error) => error.is_outage(),
            // It has already been tried several times, and each try may cost tokens.
            Self::Reclaimed => false,
            Self::NoPass
            | Self::PassRefused
            | Self::Rationed
            | Self::NetworkFull
            | Self::NoRandomizers
            | Self::OldServers
            | Self::UnderWay
            | Self::CostRose
            | Self::OtherContent
            | Self::TooLarge
            | Self::BaseLost
            | Self::NameTooLong
            | Self::Source(_)
            | Self::Checkpoint(_) => false,
        }
    }
}

/// What all of a client's publishes share.
pub(super) struct Publisher {
    carrier: Carrier,
    pub(super) payer: Payer,
    pub(super) tickets: Tickets,
    stock: Arc<Stock>,
    running: Arc<Semaphore>,
    stacks: Arc<Semaphore>,
    chunks: share::Chunks,
    loads_ahead: Arc<Semaphore>,
}

impl Publisher {
    pub(super) fn new(carrier: Carrier, payer: Payer) -> Self {
        let stacks = STACKS_MAX.max(staging::STACKS_PER_LINK * carrier.lane().links());
        let semaphore = |permits| Arc::new(Semaphore::new(permits));
        Self {
            stock: Arc::new(Stock::new(&carrier, payer.clone())),
            tickets: Tickets::new(carrier.host().clone()),
            payer,
            carrier,
            running: semaphore(RUNNING_MAX),
            stacks: semaphore(stacks),
            loads_ahead: semaphore(LOADS_AHEAD_MAX),
            chunks: share::Chunks::new((PUBLISH_BYTES_MAX / source::CHUNK_BYTES as u64) as usize),
        }
    }

    pub(super) fn is_stocked(&self) -> bool {
        !self.stock.is_empty()
    }

    /// Has the stock's download go on in line with the errands of `session`.
    pub(super) fn hurry_stock(&self, session: &Session) {
        self.stock.hurry(session);
    }

    pub(super) fn keep_stocked(&self) -> Task {
        self.stock.clone().keep_full()
    }

    /// Removes a checkpoint, and erases the token if it is a voucher's.
    pub(super) async fn forget(&self, ticket: Ticket) {
        self.payer.settle(&[voucher_alias(ticket)]).await;
        self.tickets.remove(ticket).await;
    }

    /// One try at a publish. Only [`Work::publish`] calls it.
    async fn run(
        &self,
        work: &Work,
        mut draft: Draft,
        reader: Reader<'_>,
        losses: &Losses,
        progress: &Progress,
    ) -> Result<FileKey, PublishError> {
        if draft.name.len() > NAME_BYTES_MAX {
            return Err(PublishError::NameTooLong);
        }
        let (avoid, reuse) = (std::mem::take(&mut draft.avoid), draft.reuse);
        let pickers = draft.pickers;
        let (mut source, log) = Source::open(self, draft, reader).await?;
        let (room, began) = (Room::new(&self.carrier, self.payer.clone()), Instant::now());
        room.note_sent_earlier(log.records.stripes_sent(reuse));
        let bill = work.bill(log.records.earlier(reuse));
        source.size_up(&room, bill.as_ref()).await?;
        let payer = work.payer.on_behalf_of(log.purpose());
        let secret = log.draw_secret();
        let lost = losses.randomizers();
        // Whoever picked those would pick more of the kind.
        let other_pickers = PickerDraw { secret, copy: 0, copies: 1 };
        let pickers = pickers.or((!lost.is_empty()).then_some(other_pickers));
        let picker = Picker::new(Session::new(&self.carrier), self.stock.clone(), pickers);
        picker.avoid(avoid);
        picker.avoid(lost);
        let staging = Staging {
            publisher: self,
            payer: &payer,
            picker,
            shipper: Shipper::new(&self.carrier, &payer),
            log: &log,
            losses,
            room: &room,
            bill: bill.as_ref(),
            progress,
            marking: Default::default(),
        };
        let (key, stripes) = tokio::select! {
            biased;
            staged = staging.run(&mut source) => staged?,
            error = room.keep() => return Err(error),
        };
        let reused = source.reused();
        let stripes = [stripes, reused.clone()].concat();
        staging.until_ready_to_seal().await?;
        progress.start_sealing();
        let session = Session::new(&self.carrier);
        let seal = || async {
            // Trying the doubtful ones first keeps a lost publish from making the rest permanent.
            if room.is_short()
                && began.elapsed() >= upload_kept_for(self.carrier.directory().network().grace)
            {
                let gone = sealing::reported_gone(&session, room.uploads()).await?;
                sealing::seal_all(&session, &self.payer, secret, losses, gone).await?;
            }
            sealing::seal_all(&session, &self.payer, secret, losses, stripes.clone()).await
        };
        let sealed = room.insist(seal).await;
        match sealed {
            Ok(()) => room.note_sealed(&stripes),
            Err(PublishError::Reclaimed) => {
                if !sealing::reported_gone(&session, reused).await?.is_empty() {
                    return Err(PublishError::BaseLost);
                }
                room.forget_uploads();
            }
            Err(_) => {}
        }
        sealed?;
        if let Some(wallet) = self.payer.wallet() {
            // The key must come out even if the disk is full.
            if let Err(error) = log.note_saved().await {
                log::warn!("{error}");
            }
            wallet.settle(&stripes).await;
        }
        Ok(key)
    }

    pub(super) async fn seed(&self, count: usize) -> Result<(), PublishError> {
        let Payer::Unlimited(_) = &self.payer else { return Err(PublishError::Rationed) };
        self.check_pass().await?;
        let session = &Session::new(&self.carrier);
        let secret = session.host().random();
        let one = |_| async {
            let name = stage_noise(session, &self.payer).await?;
            sealing::seal_all(session, &self.payer, secret, &Losses::default(), vec![name]).await
        };
        stream::iter(0..count).map(one).buffer_unordered(SEEDS_AT_ONCE).try_collect().await
    }

    pub(super) async fn require_room(&self, stripes: usize) -> Result<(), PublishError> {
        let Payer::Unlimited(_) = &self.payer else { return Err(PublishError::Rationed) };
        self.check_pass().await?;
        let room = room::Room::new(&self.carrier, self.payer.clone());
        room.need(stripes);
        room.ensure().await
    }

    /// Refuses a pass that the roster refuses, before anything is uploaded. A pass that it does
    /// not know may be newer than this client's roster, so the servers get the last word.
    async fn check_pass(&self) -> Result<(), PublishError> {
        let pass = match &self.payer {
            Payer::Unlimited(pass) => pass,
            Payer::Rationed { wallet, .. } => return Ok(wallet.check().await?),
        };
        match self.carrier.directory().current().pass(&pass.key()) {
            PassState::Current => Ok(()),
            PassState::Retired => Err(PublishError::PassRefused),
            PassState::Unknown => {
                stage_noise(&Session::new(&self.carrier), &self.payer).await.map(drop)
            }
        }
    }
}

impl From<Trouble> for PublishError {
    fn from(trouble: Trouble) -> Self {
        match trouble {
            Trouble::Offline => Self::Offline,
            Trouble::Stalled | Trouble::Refused(Refusal::Busy) => Self::Busy,
            Trouble::Refused(Refusal::Full) => Self::NetworkFull,
            Trouble::Refused(Refusal::BadPass) => Self::PassRefused,
            Trouble::Refused(_) | Trouble::Wrong => Self::TooFewReceipts,
        }
    }
}
