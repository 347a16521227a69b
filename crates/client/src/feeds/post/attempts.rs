//! One post's tries: read the feed, pay, publish a page and announce it, until one is confirmed.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use super::{
    Post, PostError, Posted, Terms,
    delivery::Delivery,
    given::Given,
    history::History,
    order::{Placed, PlannedPosts},
    own_work::OwnWork,
    proposer::{Base, Proposer},
    repeats,
};
use crate::{Client, PublishError, feeds::ENTRIES_MAX};
use shelf_format::feed::{Entry, FeedSecret, LATEST_MAX, Link, PAGE_ENTRIES_MAX, Page, Pointer};
use shelf_net::time::{Instant, sleep};

/// A poster whose announcement has failed this often gives up.
const ATTEMPTS_MAX: u32 = 16;
/// How long a post waits for a page that gives no answer, and how often it asks again.
const PAGE_PATIENCE: Duration = Duration::from_secs(60);
const PAGE_RETRY: Duration = Duration::from_secs(2);

pub(super) struct Attempts<'a> {
    client: &'a Client,
    given: &'a Given,
    secret: &'a FeedSecret,
    posts: &'a [Post],
    terms: &'a Terms,
    /// The feed as it was last read.
    pub(super) history: History,
    /// The order and its entries. A repeated post needs none.
    paid: Option<(Placed<'a>, Vec<Entry>)>,
    /// The page that was last published, its link, and the state that it builds on.
    draft: Option<(Page, Link, Pointer)>,
    own_work: OwnWork,
    /// The lowest number that the first entry has been announced under.
    announced_from: Option<u64>,
}

impl<'a> Attempts<'a> {
    /// Checks the posts, and reads the feed as the couriers have it.
    pub(super) async fn begin(
        client: &'a Client,
        given: &'a Given,
        secret: &'a FeedSecret,
        posts: &'a [Post],
        terms: &'a Terms,
    ) -> Result<(Self, Base), PostError> {
        if !(1..=PAGE_ENTRIES_MAX).contains(&posts.len()) {
            return Err(PostError::Entries);
        }
        posts.iter().try_for_each(Post::check)?;
        repeats::check_among(posts)?;
        client.has_pass().then_some(()).ok_or(PublishError::NoPass)?;
        let base = Base::of(secret, Delivery::new(client, secret).peek().await?)?;
        let history = History::default();
        let mut this = Self {
            client,
            given,
            secret,
            posts,
            terms,
            history,
            paid: None,
            draft: None,
            own_work: OwnWork::default(),
            announced_from: None,
        };
        this.read(&base).await?;
        Ok((this, base))
    }

    pub(super) async fn order(&self, base: &Base) -> Result<PlannedPosts<'a>, PostError> {
        PlannedPosts::new(self.client, self.secret, self.posts, base).await
    }

    /// Checks the whole cost, and makes the entries with their copies.
    pub(super) async fn pay(&mut self, base: &Base) -> Result<(), PostError> {
        let placed = self.order(base).await?.place().await?;
        let entry = |(post, (keys, size)): (&Post, _)| Entry {
            replaces: post.replaced_number(),
            replaced_mark: post.replaces.and_then(|it| it.mark),
            ..Entry::new(post.title.clone(), keys, size)
        };
        let entries = self.posts.iter().zip(placed.stories().await?).map(entry).collect();
        self.paid = Some((placed, entries));
        // On a slow lane that takes minutes, and other machines should not wait for it.
        self.client.await_randomizers().await;
        Ok(())
    }

    pub(super) async fn run(&mut self, proposer: &mut Proposer<'_>) -> Result<Posted, PostError> {
        for _ in 0..ATTEMPTS_MAX {
            let base = proposer.claim(self.placed()).await?;
            let awaits_tokens = AtomicBool::new(false);
            let own = tokio::select! {
                biased;
                own = self.prepare(&base, &awaits_tokens) => own?,
                never = proposer.keep_turn(|| !awaits_tokens.load(Relaxed)) => match never {},
            };
            let number = own.map_or(base.pointer.last() + 1, |own| own.number);
            self.announced_from = Some(number.min(self.announced_from.unwrap_or(number)));
            // An entry that is there already may have reached too few servers, so it is announced too.
            let draft = self.draft.as_ref().filter(|_| own.is_none());
            let next = |release_time| match draft {
                Some((_, link, _)) => {
                    base.pointer.advanced(Link { edition: release_time, ..link.clone() })
                }
                None => base.pointer.clone(),
            };
            let page = draft.map(|(page, ..)| page).or(self.history.newest.as_ref());
            if let Some(release_time) = proposer.announce(self.placed(), &base, page, next).await? {
                return Ok(own.unwrap_or(Posted { number, edition: release_time }));
            }
            self.own_work.release_times.clone_from(proposer.sent_release_times());
        }
        Err(PostError::Contended)
    }

    /// Finds the posts in `base`, or else sees to it that `draft` adds them.
    async fn prepare(
        &mut self,
        base: &Base,
        awaits_tokens: &AtomicBool,
    ) -> Result<Option<Posted>, PostError> {
        let pointer = &base.pointer;
        if self.draft.as_ref().is_some_and(|(.., built_on)| built_on == pointer) {
            return Ok(None);
        }
        if self.history.pointer != *pointer {
            self.read(base).await?;
        }
        let own = self.history.find(self.posts);
        if let Some(places) = &own
            && !self.must_move(places)?
        {
            // Only a new page takes these links out of the notice, and too many would spoil the feed.
            if pointer.merged.len() >= 2 * LATEST_MAX {
                return Err(PostError::Tangled(self.history.entries[places[0]].0));
            }
            return Ok(Some(self.history.posted(places[0])));
        }
        if self.paid.is_none() {
            self.pay(base).await?;
        }
        let (placed, entries) = self.paid.as_mut().expect("it has just been paid for");
        // That can take many minutes, for which other machines must not wait.
        awaits_tokens.store(true, Relaxed);
        let surcharge = placed.reprice(base).await?;
        awaits_tokens.store(false, Relaxed);
        if let Some((surcharge, tell)) = surcharge.zip(self.terms.on_surcharge.as_ref()) {
            tell(surcharge);
        }
        let mut entries = entries.clone();
        if let Some(places) = own {
            for (entry, at) in entries.iter_mut().zip(places) {
                let (number, old) = &self.history.entries[at];
                (entry.replaces, entry.replaced_mark) = (old.replaces, old.replaced_mark);
                entry.moved_from = old.moved_from.or(Some(*number));
            }
        } else {
            for (entry, old) in entries.iter_mut().zip(self.history.check_new(self.posts)?) {
                old.inspect(|old| entry.name_target(old));
            }
        }
        // If the newest page cannot be found, the new one only links to it. Otherwise whoever
        // took that page's holders would stop the feed for good.
        let page = Page::after(self.secret.name(), pointer, self.history.newest.as_ref(), &entries);
        let link =
            Link { number: page.last(), edition: 0, keys: placed.page(&page, pointer).await? };
        self.own_work.note_page(pointer.last() + 1, &link);
        self.draft = Some((page, link, pointer.clone()));
        Ok(None)
    }

    /// An entry gives up a number that it shares only if this command alone put it there, and keeps it
    /// only if this client saw it confirmed. A try that failed earlier proves nothing, since another
    /// home may have finished it.
    fn must_move(&self, places: &[usize]) -> Result<bool, PostError> {
        let History { entries, versions, .. } = &self.history;
        let first = entries[places[0]].0;
        let shared = places.iter().map(|at| versions[*at].label).find(|it| it.mark.is_some());
        let Some(label) = shared.filter(|_| !self.given.has(self.secret, self.posts, first)) else {
            return Ok(false);
        };
        let can_move = self.own_work.is_sole_poster(&self.history, places[0])
            && places.iter().all(|at| entries[*at].1.can_move());
        if can_move { Ok(true) } else { Err(PostError::Contested(label)) }
    }

    /// Reads all the entries that followers keep, and refuses posts that they rule out. Copies cost
    /// room for good, so that comes first. A page that gives no answer is waited for.
    async fn read(&mut self, base: &Base) -> Result<(), PostError> {
        let kept = base.pointer.last().saturating_sub(ENTRIES_MAX as u64) + 1;
        let named = self.posts.iter().filter_map(Post::replaced_number).chain(self.announced_from);
        let (from, started) = (named.fold(kept, u64::min).max(1), Instant::now());
        loop {
            base.read(self.client, self.secret, &mut self.history, from).await;
            let own = self.history.find(self.posts);
            let first = own.as_ref().map(|places| self.history.entries[places[0]].0);
            // What this very command got in is posted, whatever has followed it.
            let is_own_work = self.draft.is_some() && first >= self.announced_from;
            if let Some(places) = own.as_ref().filter(|_| !is_own_work) {
                self.history.check_standing(places)?;
            }
            // After a fork, any entry but a feed's first can be a correction of this one.
            let matters_from = Some(first.map_or(0, |it| it.min(2)));
            let is_in_doubt = self.history.in_doubt >= matters_from;
            if is_in_doubt && self.client.carrier().awake_since(started) < PAGE_PATIENCE {
                sleep(PAGE_RETRY).await;
                continue;
            }
            return match (self.history.gap.filter(|gap| Some(*gap) >= matters_from), own) {
                (Some(gap), _) if !self.terms.despite_gaps => Err(PostError::Gap(gap)),
                (Some(gap), None) if self.announced_from.is_some_and(|it| it <= gap) => {
                    Err(PostError::Unconfirmed)
                }
                (_, None) => self.history.check_new(self.posts).map(drop),
                (_, Some(places)) => {
                    self.must_move(&places)?;
                    let mut found =
                        places.iter().map(|at| &self.history.entries[*at]).zip(self.posts);
                    let short = found.find(|((_, entry), post)| entry.keys.len() < post.copies);
                    short.map_or(Ok(()), |((number, _), _)| Err(PostError::FewerCopies(*number)))
                }
            };
        }
    }

    /// Whether the feed had the posts when it was last read.
    pub(super) fn is_repeat(&self) -> bool {
        self.history.find(self.posts).is_some()
    }

    pub(super) fn placed(&self) -> Option<&Placed<'a>> {
        self.paid.as_ref().map(|(placed, _)| placed)
    }
}
