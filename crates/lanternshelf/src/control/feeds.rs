//! The control socket's messages about feeds, and how the running client answers them.

use std::fmt::Write;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use shelf_client::feeds::{
    Closing, Endorsed, EntryId, Followed, Post, Posted, Preview, Story, Surcharge,
};
use shelf_format::{
    FileKey,
    feed::{Address, FeedSecret, Label},
    printable::printable,
};
use shelf_sdk::{Cost, KeepError, Keeping, Service};
use tokio::sync::mpsc;
use zeroize::Zeroizing;

use super::Reply;

pub const LOCKED: &str =
    "the kept follows and stories are locked. `lanternshelf keep` unlocks them";

type Secret = Zeroizing<String>;

#[derive(Serialize, Deserialize)]
pub enum FeedRequest {
    Follow(Vec<Address>),
    Unfollow(Address),
    Follows,
    Stories {
        only_new: bool,
    },
    Post {
        feed: Secret,
        title: String,
        key: Secret,
        replaces: Option<Label>,
        copies: usize,
        despite_gaps: bool,
        stand_out: bool,
    },
    PrepareClosing {
        feed: Secret,
        trusted: Option<u64>,
    },
    Close {
        feed: Secret,
        closing: Closing,
    },
    Keep {
        passphrase: Secret,
        story_bytes: Option<u64>,
    },
    Forget,
    /// What the same `Post` would do and cost, as text.
    Preview {
        feed: Secret,
        title: String,
        key: Secret,
        replaces: Option<Label>,
        copies: usize,
        despite_gaps: bool,
    },
    /// These have been written out.
    Listed(Vec<EntryId>),
}

#[derive(Serialize, Deserialize)]
pub enum FeedReply {
    Done(Keeping),
    Follows(Vec<FollowRow>, Keeping),
    /// With the names of those that are new.
    Stories(Vec<StoryRow>, Vec<EntryId>, Keeping),
    Posted {
        number: u64,
        edition: u64,
    },
    Preview {
        text: String,
        cost: Option<Cost>,
    },
    Closing {
        closing: Closing,
        endorsed: Endorsed,
    },
    /// Not final.
    Surcharge(Surcharge),
}

/// An item of `follows --json`.
#[derive(Serialize, Deserialize)]
pub struct FollowRow {
    pub name: Option<String>,
    pub fingerprint: String,
    pub address: Secret,
    pub front_page: bool,
    pub closed: bool,
    pub forked: bool,
    pub checking: bool,
    pub incomplete: bool,
    pub unconfirmed: bool,
    pub found: bool,
}

/// An item of `stories --json`.
#[derive(Serialize, Deserialize)]
pub struct StoryRow {
    pub feed: String,
    pub fingerprint: String,
    pub number: u64,
    pub label: String,
    pub title: String,
    pub key: Secret,
    pub other_keys: Vec<Secret>,
    pub size: u64,
    pub edition: u64,
    pub ready: bool,
    pub kept: bool,
    pub failing: bool,
    pub replaces: Option<u64>,
    pub replaced_by: Option<u64>,
    pub disowned: bool,
    pub forked: bool,
}

/// Carries out `request` in the running client.
pub async fn answer(
    service: &Service,
    request: FeedRequest,
    interim: &mpsc::Sender<Reply>,
) -> Result<FeedReply> {
    let feeds = service.feeds();
    match request {
        // No circuit will come, so there is nothing to wait for.
        FeedRequest::Post { .. }
        | FeedRequest::Preview { .. }
        | FeedRequest::PrepareClosing { .. }
            if service.client().carrier().stays_offline() =>
        {
            bail!(service.status().trouble())
        }
        FeedRequest::Follow(addresses) => match service.follow_all(addresses).await {
            Err(KeepError::Locked) => bail!("nothing was followed, because {LOCKED}"),
            outcome => outcome?,
        },
        FeedRequest::Unfollow(address) => match service.unfollow(&address).await {
            Err(KeepError::Locked) => bail!(LOCKED),
            was_followed => ensure!(
                was_followed?,
                "no feed with this address is followed. `lanternshelf follows` lists those that are"
            ),
        },
        FeedRequest::Keep { passphrase, story_bytes } => {
            service.keep_follows(&passphrase, story_bytes).await?;
        }
        FeedRequest::Forget => service.forget_follows().await?,
        FeedRequest::Listed(entries) => feeds.mark_listed(entries),
        FeedRequest::Follows => {
            let rows = feeds.feeds().into_iter().map(Into::into).collect();
            return Ok(FeedReply::Follows(rows, service.keeping()));
        }
        FeedRequest::Stories { only_new } => {
            let mut stories = feeds.stories();
            stories.retain(|story| story.is_new || !only_new);
            let new = stories.iter().filter(|it| it.is_new).map(Story::id).collect();
            let rows =
                stories.into_iter().map(|story| StoryRow::new(service.is_kept(&story), story));
            return Ok(FeedReply::Stories(rows.collect(), new, service.keeping()));
        }
        FeedRequest::Post { feed, title, key, replaces, copies, despite_gaps, stand_out } => {
            let post = Post { title, key: FileKey::find(&key)?, replaces, copies };
            let (feeds, secret) = (feeds.despite_gaps(despite_gaps), FeedSecret::parse(&feed)?);
            let interim = interim.clone();
            let feeds = feeds.on_surcharge(move |it| {
                _ = interim.try_send(Reply::Feed(FeedReply::Surcharge(it)))
            });
            return Ok(feeds.post_standing_out(&secret, post, stand_out).await?.into());
        }
        FeedRequest::Preview { feed, title, key, replaces, copies, despite_gaps } => {
            let post = Post { title, key: FileKey::find(&key)?, replaces, copies };
            return preview(service, &FeedSecret::parse(&feed)?, post, despite_gaps).await;
        }
        FeedRequest::PrepareClosing { feed, trusted } => {
            let secret = FeedSecret::parse(&feed)?;
            let closing = feeds.prepare_closing(&secret, trusted).await?;
            let endorsed = feeds.endorsed(&secret, &closing).await;
            return Ok(FeedReply::Closing { closing, endorsed });
        }
        FeedRequest::Close { feed, closing } => {
            return Ok(feeds.close_as(&FeedSecret::parse(&feed)?, &closing).await?.into());
        }
    }
    Ok(FeedReply::Done(service.keeping()))
}

async fn preview(
    service: &Service,
    feed: &FeedSecret,
    post: Post,
    despite_gaps: bool,
) -> Result<FeedReply> {
    let feeds = service.feeds().despite_gaps(despite_gaps);
    let Preview { plan, story, corrects, changes_file, .. } =
        feeds.preview_post(feed, &post).await?;
    let (title, name, size) =
        (printable(&post.title), printable(feed.name()), ByteSize(story.size));
    let mut text = format!("To post: \"{title}\", to the feed \"{name}\"\n");
    let (name, size) = (printable(&story.name), size.display().si());
    writeln!(text, "Story: \"{name}\", {size}. Copies: {}", post.copies)?;
    if let Some(number) = post.replaces {
        let title = corrects.map_or("its title could not be read".into(), printable);
        writeln!(text, "Corrects no. {number}: {title}")?;
    }
    match changes_file {
        Some(true) => writeln!(text, "It changes that entry's file.")?,
        Some(false) => writeln!(text, "It keeps that entry's file.")?,
        None => {}
    }
    let cost = service.client().cost(&plan).await?;
    cost.iter().try_for_each(|cost| writeln!(text, "{cost}"))?;
    Ok(FeedReply::Preview { text, cost })
}

impl From<Posted> for FeedReply {
    fn from(Posted { number, edition }: Posted) -> Self {
        Self::Posted { number, edition }
    }
}

impl From<Followed> for FollowRow {
    fn from(feed: Followed) -> Self {
        Self {
            name: feed.name,
            fingerprint: feed.address.fingerprint(),
            address: feed.address.expose_text(),
            front_page: feed.is_front_page,
            closed: feed.closed,
            forked: feed.forked,
            checking: feed.checking,
            incomplete: feed.incomplete,
            unconfirmed: feed.unconfirmed,
            found: feed.is_found,
        }
    }
}

impl StoryRow {
    fn new(kept: bool, story: Story) -> Self {
        let others = story.keys.iter().filter(|key| **key != story.key);
        Self {
            label: story.label().to_string(),
            feed: story.feed,
            fingerprint: story.address.fingerprint(),
            number: story.number,
            title: story.title,
            key: story.key.expose_text(),
            other_keys: others.map(FileKey::expose_text).collect(),
            size: story.size,
            edition: story.edition,
            ready: story.ready,
            kept,
            failing: story.is_failing,
            replaces: story.replaces,
            replaced_by: story.replaced_by,
            disowned: story.disowned,
            forked: story.forked,
        }
    }
}
