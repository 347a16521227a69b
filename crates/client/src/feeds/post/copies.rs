//! Publishes the same content several times, so that taking one copy's holders hides nothing.
//!
//! Each copy has a ticket that follows from the feed's secret, so a repeated post finds its copies
//! paid for, and nobody without that secret can tell what the checkpoints are of.

use std::{collections::BTreeSet, pin::pin};

use futures::TryStreamExt;
use shelf_format::{
    FileKey, STRIPE_DATA_BYTES, StripeName,
    feed::{COPIES_MAX, FeedSecret, Keys, Link, PAGE_ENTRIES_MAX, Page, Pointer},
    layout::{About, Kind},
};
use shelf_net::wire;
use tokio::io::AsyncRead;
use tokio_util::io::StreamReader;

use super::{Post, PostError};
use crate::{
    Client, Draft, FetchError, PickerDraw, Plan, Progress, Publication, PublishError, Ticket, Work,
};

/// The longest notice takes this many shares of room.
const SHARES_MAX: u8 = 11;
/// With more copies than this, each has its own couriers pick its randomizers.
const COPIES_PER_PICKER: usize = 3;

/// A story that is to have several copies.
pub(super) struct Story {
    client: Client,
    key: FileKey,
    publication: Publication,
    /// What each new copy costs.
    stripes: u32,
    /// One for each new copy.
    tickets: Vec<Ticket>,
}

impl Story {
    /// Reads the story's head, and its index if it is to be copied. It spends nothing.
    pub(super) async fn open(
        client: &Client,
        secret: &FeedSecret,
        key: FileKey,
        count: usize,
    ) -> Result<Self, PostError> {
        let publication = client.open(&key).await?;
        let stripes = if count > 1 { stripes_of_copy(&publication).await? } else { 0 };
        let tickets = story_tickets(secret, &key, count);
        Ok(Self { client: client.clone(), key, publication, stripes, tickets })
    }

    pub(super) fn about(&self) -> &About {
        self.publication.about()
    }

    /// Adds the new copies to `plan`.
    pub(super) fn plan(&self, plan: &mut Plan) {
        self.tickets.iter().for_each(|ticket| plan.add(self.stripes, Some(*ticket)));
    }

    /// Publishes the new copies, and returns the keys of all, starting with the story's own.
    pub(super) async fn keys(&self, work: &Work) -> Result<Keys, PostError> {
        let About { name, kind, .. } = self.publication.about();
        let draft = Draft::new(name, *kind).of_stripes(self.stripes);
        // A failed read fails the publish, so no shortened copy is saved.
        let open = || StreamReader::new(self.publication.source());
        apart(&self.client, work, vec![self.key.clone()], &self.tickets, draft, open).await
    }
}

/// The copies of the page that adds some posts to one state of a feed.
pub(super) struct Pages(Vec<Ticket>);

impl Pages {
    /// It can be planned before the page's content is known.
    pub(super) fn new(secret: &FeedSecret, posts: &[Post], base: &Pointer) -> Self {
        let copies = posts.iter().map(|post| post.copies).max().unwrap_or(1);
        // It is the only way to the mirrored pages before it, so it has as many copies.
        let mirrored = base.latest_mirrored().filter(|_| copies > 1);
        let count = mirrored.map_or(copies, |link| link.keys.len().max(copies));
        Self(page_tickets(secret, posts, base.last(), count))
    }

    /// Adds a stripe for each copy.
    pub(super) fn plan(&self, plan: &mut Plan) {
        self.0.iter().for_each(|ticket| plan.add(1, Some(*ticket)));
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    /// The shares of room that the feed will need. `any` is any key, as they are all as long.
    pub(super) fn shares(
        &self,
        secret: &FeedSecret,
        base: &Pointer,
        any: &FileKey,
    ) -> Result<u8, PostError> {
        let keys = Keys::new(vec![any.clone(); self.0.len()]).ok_or(PostError::Copies)?;
        let number = base.last() + PAGE_ENTRIES_MAX as u64;
        let next = base.advanced(Link { number, edition: u32::MAX.into(), keys });
        Ok(secret.notice(&[], 0, &next, None).shares())
    }

    pub(super) async fn keys(
        &self,
        client: &Client,
        work: &Work,
        page: &Page,
    ) -> Result<Keys, PostError> {
        let content = page.encode();
        apart(client, work, Vec::new(), &self.0, Draft::new("", Kind::File), || &content[..]).await
    }
}

/// Every ticket that `posts` can have used, on their way in after entry number `last`.
pub(super) fn all_tickets(secret: &FeedSecret, posts: &[Post], last: u64) -> Vec<Ticket> {
    let pages = if posts.iter().any(|post| post.copies > 1) { COPIES_MAX } else { 1 };
    let stories = posts.iter().flat_map(|post| story_tickets(secret, &post.key, post.copies));
    let room = (0..SHARES_MAX).map(|share| room_ticket(secret, share));
    stories.chain(page_tickets(secret, posts, last, pages)).chain(room).collect()
}

fn story_tickets(secret: &FeedSecret, key: &FileKey, count: usize) -> Vec<Ticket> {
    (1..count).map(|copy| ticket(secret, key.expose_text().as_bytes(), copy)).collect()
}

fn page_tickets(secret: &FeedSecret, posts: &[Post], last: u64, count: usize) -> Vec<Ticket> {
    let asked =
        posts.iter().map(|it| (&it.title, it.key.expose_text(), it.replaced_number(), it.copies));
    let subject = wire::encode(&(last, asked.collect::<Vec<_>>()));
    (0..count).map(|copy| ticket(secret, &subject, copy)).collect()
}

/// The ticket of the voucher for one share of a feed's room.
pub(super) fn room_ticket(secret: &FeedSecret, share: u8) -> Ticket {
    ticket(secret, b"room", share.into())
}

/// The ticket of one copy of whatever `subject` names.
pub(super) fn ticket(secret: &FeedSecret, subject: &[u8], copy: usize) -> Ticket {
    let mut ticket = blake3::Hasher::new_derive_key("lanternshelf 4 feed ticket");
    ticket.update(&(copy as u64).to_le_bytes()).update(blake3::hash(subject).as_bytes());
    ticket.update(secret.expose_text().as_bytes()).finalize().into()
}

/// Adds a copy to `keys` for each ticket. Each avoids the stripes of those before it, since one
/// lost stripe would take all the copies that share it.
async fn apart<R: AsyncRead + Send>(
    client: &Client,
    work: &Work,
    mut keys: Vec<FileKey>,
    tickets: &[Ticket],
    mut draft: Draft,
    open: impl Fn() -> R,
) -> Result<Keys, PostError> {
    let progress = Progress::default();
    let needs_own_pickers = keys.len() + tickets.len() > COPIES_PER_PICKER;
    for (copy, ticket) in tickets.iter().enumerate() {
        let secret = blake3::derive_key("lanternshelf 8 pickers of copies", &tickets[0]);
        let pickers = PickerDraw { secret, copy, copies: tickets.len() };
        draft.pickers = needs_own_pickers.then_some(pickers);
        if let Some(last) = keys.last() {
            draft.avoid.extend(stacks(&client.open(last).await?).await?.iter().flatten());
        }
        draft.ticket = Some(*ticket);
        let published = work.publish(draft.clone(), || Some(open()), &progress).await;
        keys.push(published.map_err(|error| match error {
            PublishError::Source(cause) => match cause.downcast::<FetchError>() {
                Ok(cause) => PostError::Story(cause),
                Err(cause) => PublishError::Source(cause).into(),
            },
            error => error.into(),
        })?);
    }
    Keys::new(keys).ok_or(PostError::Copies)
}

async fn stacks(publication: &Publication) -> Result<BTreeSet<[StripeName; 3]>, FetchError> {
    publication.stacks().map_ok(|stack| *stack.stripes()).try_collect().await
}

/// A copy takes as many stacks as its original, unless that is an edition. One of those may use
/// little of a stack, or a piece many times, so its pieces are packed afresh, with a stripe to spare.
async fn stripes_of_copy(publication: &Publication) -> Result<u32, FetchError> {
    let own = stacks(publication).await?.len() as u32;
    if publication.ensure_base().is_err() {
        return Ok(own);
    }
    let (mut pieces, mut packed, mut used) = (pin!(publication.pieces()), 1, 0);
    while let Some(piece) = pieces.try_next().await? {
        used += piece.span.bytes.len();
        if used > STRIPE_DATA_BYTES {
            (packed, used) = (packed + 1, piece.span.bytes.len());
        }
    }
    Ok(if own == packed { own } else { packed + 1 })
}
