//! Two desks post, correct, repeat and close at random, across forks and pages that are out of reach.

use std::collections::BTreeSet;

use futures::future::join_all;
use rand::{rngs::StdRng, seq::IteratorRandom};
use shelf_client::feeds::{Label, PostError, Snapshot};
use shelf_format::{StripeName, feed::Entry};
use shelf_net::errand::Refusal;

use super::{
    super::{
        by_hand::{holders, on_disk},
        merging::swap_disks,
        *,
    },
    model::{Answer, Command, Event, Model, Row, Told},
};

const STEPS: usize = 14;
/// A release time and the guards' next index have come by then.
const SETTLING: Duration = Duration::from_secs(90);

/// Each event, with the model just before it.
pub type Record = Vec<(Model, Event)>;

struct Play {
    cluster: Cluster,
    rng: StdRng,
    feed: FeedSecret,
    key: FileKey,
    desk: User,
    posts: Vec<Post>,
    model: Model,
    record: Record,
    /// The holders' disks on the other side of a fork, and the entries that those have.
    away: Option<(Vec<shelf_sim::world::Snapshot>, BTreeSet<Told>)>,
    pages: BTreeSet<Vec<StripeName>>,
    hidden: Arc<Mutex<BTreeSet<Vec<StripeName>>>>,
    changed_at: Instant,
    /// Of a reader who has followed from the start, and what its lists have shown.
    kept: (Snapshot, BTreeSet<(u64, Command)>),
}

pub async fn run(world: World) -> Record {
    let mut play = Play::start(&world).await;
    for _ in 0..STEPS {
        match play.rng.random_range(0..20) {
            0..3 => play.post_new(None).await,
            3..8 => play.correct().await,
            8..11 => play.repeat().await,
            11 => play.fill().await,
            12..16 => play.fork().await,
            16 => play.hide_pages(),
            _ => play.visit(false).await,
        }
    }
    play.heal().await;
    for _ in 0..play.rng.random_range(0..3) {
        if play.rng.random() { play.repeat().await } else { play.correct().await }
    }
    if play.rng.random_ratio(1, 3) {
        play.close().await;
    }
    play.finish().await
}

/// Fixed steps, which give every rule an event to judge whatever the seed.
pub async fn one_of_each(world: World) -> Record {
    let mut play = Play::start(&world).await;
    let first = play.model.live.first().copied();
    play.repeat().await;
    // The second correction is of an entry that is no longer current.
    play.post_new(first).await;
    play.post_new(first).await;
    // Another entry gets the first correction's number, and a new desk repeats it.
    play.swap_sides().await;
    play.post_new(None).await;
    play.heal().await;
    play.post_at(play.posts.len() - 1, true).await;
    play.close().await;
    play.finish().await
}

impl Play {
    async fn start(world: &World) -> Self {
        let plan = ClusterSpec { grace: 8 * SECOND, slots: 600, ..ClusterSpec::default() };
        let (cluster, feed) = (Cluster::start(world, plan), new_feed(world, "Lantern"));
        let (desk, mut kept) = (User::reporter(&cluster, Lane::Desk).await, Snapshot::default());
        kept.follow(feed.address(), Some(desk.now().as_secs()));
        let (posts, model, record, away, pages, hidden) = Default::default();
        let mut this = Self {
            rng: world.rng(),
            key: desk.publish(world, 100).await,
            changed_at: Instant::now(),
            kept: (kept, BTreeSet::new()),
            cluster,
            feed,
            desk,
            posts,
            model,
            record,
            away,
            pages,
            hidden,
        };
        this.post_new(None).await;
        this.fork().await;
        this
    }

    async fn finish(mut self) -> Record {
        self.hidden.lock().clear();
        self.visit(true).await;
        self.record
    }

    /// A long title leaves a notice no room for older ones.
    fn draft(&mut self, target: Option<Told>) -> Command {
        let padding = if self.rng.random_ratio(1, 3) { 700 } else { 0 };
        let title = format!("{} {}", self.posts.len(), "x".repeat(padding + 1));
        let replaces = target.map(|it| it.number.into());
        self.posts.push(Post { replaces, ..post(&title, &self.key) });
        self.model.targets.push(target.map(|it| it.command));
        self.posts.len() - 1
    }

    async fn post_new(&mut self, target: Option<Told>) {
        let command = self.draft(target);
        self.posts[command].copies += usize::from(self.rng.random_ratio(1, 5));
        if self.post(command).await == Answer::Shared {
            let title = self.posts[target.unwrap().command].title.clone();
            let short_hash = Some(Entry::new(title, self.key.clone().into(), 0).short_hash());
            self.posts[command].replaces =
                target.map(|it| Label { number: it.number, mark: short_hash });
            self.post(command).await;
        }
    }

    async fn correct(&mut self) {
        let recent = self.model.live.iter().rev().take(if self.rng.random() { 3 } else { 100 });
        let target = recent.choose(&mut self.rng).copied();
        self.post_new(target).await;
    }

    /// Any earlier command whose number still means the entry that it did.
    async fn repeat(&mut self) {
        let has_meaning = |command: &Command| {
            let target =
                self.posts[*command].replaces.map(|it| it.number).zip(self.model.targets[*command]);
            target.is_none_or(|name| self.model.live.iter().any(|it| it.name() == name))
        };
        let command = (0..self.posts.len()).filter(has_meaning).choose(&mut self.rng).unwrap();
        self.post(command).await;
    }

    /// Runs a command at one desk, or at two at once.
    async fn post(&mut self, command: Command) -> Answer {
        let at_two = self.rng.random_ratio(self.posts[command].copies.pow(2) as u32, 8);
        self.post_at(command, at_two).await
    }

    async fn post_at(&mut self, command: Command, at_two: bool) -> Answer {
        let mut desks = vec![self.desk.clone()];
        if at_two {
            desks.push(User::reporter(&self.cluster, Lane::Desk).await);
        }
        let post = &self.posts[command];
        let outcomes =
            join_all(desks.iter().map(|it| it.feeds.post(&self.feed, post.clone()))).await;
        desks[1..].iter().for_each(|it| it.client.machine.kill());
        let before = self.model.clone();
        let note = |(at, outcome)| self.note(&before, command, at > 0, outcome);
        Vec::from_iter(outcomes.into_iter().enumerate().map(note))[0]
    }

    fn note(
        &mut self,
        before: &Model,
        command: Command,
        is_new_desk: bool,
        outcome: Result<Posted, PostError>,
    ) -> Answer {
        let answer = match outcome {
            Ok(Posted { number, edition: release_time }) => {
                self.tell(Told { edition: release_time, number, command });
                Answer::Number(number)
            }
            Err(PostError::Corrected { by, .. }) => Answer::Outdated(by.number),
            Err(PostError::Outdated { newest, .. }) => Answer::Outdated(newest.number),
            Err(PostError::Shared(_)) => Answer::Shared,
            Err(PostError::Contested(label)) => Answer::Contested(label.number),
            Err(PostError::Gap(_)) => Answer::Gap,
            Err(error) => panic!("{error}"),
        };
        let bare = self.posts[command].replaces.filter(|it| it.mark.is_none()).map(|it| it.number);
        let are_pages_hidden = !self.hidden.lock().is_empty();
        self.record.push((
            before.clone(),
            Event::Post { command, bare, are_pages_hidden, is_new_desk, answer },
        ));
        answer
    }

    fn tell(&mut self, told: Told) {
        self.model.told.insert(told);
        self.model.live.insert(told);
        self.changed_at = Instant::now();
        for held in on_disk(holders(&self.cluster)[0]) {
            let link = held.notice.open(&self.feed.address()).unwrap().newest.unwrap();
            self.pages.extend(link.keys.iter().map(|it| it.root_span().stack.stripes().to_vec()));
        }
    }

    /// Pushes the earlier entries off the newest page.
    async fn fill(&mut self) {
        let commands =
            Vec::from_iter((0..self.rng.random_range(15..=20)).map(|_| self.draft(None)));
        let (feeds, posts) =
            (self.desk.feeds.despite_gaps(true), self.posts[commands[0]..].to_vec());
        let Posted { number, edition: release_time } =
            feeds.post_all(&self.feed, posts).await.unwrap();
        (number..).zip(commands).for_each(|(number, command)| {
            self.tell(Told { edition: release_time, number, command })
        });
    }

    /// Sets the holders' disks aside, or goes over to those, or joins both sides.
    async fn fork(&mut self) {
        let all = holders(&self.cluster);
        match &mut self.away {
            None => {
                let disks = all.iter().map(|it| it.notice_disk.snapshot()).collect();
                self.away = Some((disks, self.model.live.clone()));
            }
            Some((_, live)) if !live.is_subset(&self.model.live) && self.rng.random() => {
                self.heal().await
            }
            Some(_) => self.swap_sides().await,
        }
    }

    async fn swap_sides(&mut self) {
        let (disks, live) = self.away.as_mut().unwrap();
        *disks = swap_disks(&holders(&self.cluster), std::mem::take(disks));
        std::mem::swap(live, &mut self.model.live);
        self.cluster.house(House::Guard).for_each(|it| it.restart());
        self.recover().await;
    }

    async fn heal(&mut self) {
        let Some((disks, live)) = self.away.take() else { return };
        swap_disks(&holders(&self.cluster)[..4], disks);
        self.model.live.extend(live);
        self.recover().await;
    }

    async fn recover(&mut self) {
        self.instruct_couriers();
        sleep(20 * SECOND).await;
        self.changed_at = Instant::now();
    }

    fn hide_pages(&mut self) {
        let hides = self.hidden.lock().is_empty();
        *self.hidden.lock() =
            self.pages.iter().filter(|_| hides && self.rng.random()).cloned().collect();
        self.instruct_couriers();
    }

    fn instruct_couriers(&self) {
        for courier in self.cluster.house(House::Courier) {
            let hidden = self.hidden.clone();
            courier.set_courier_lie(Some(Arc::new(move |honest, errand| match errand {
                Errand::Read { stripes, .. } if hidden.lock().contains(&stripes[..]) => {
                    async { Err(Refusal::NotFound) }.boxed()
                }
                errand => async move { honest.answer(errand).await }.boxed(),
            })));
        }
    }

    /// The kept follower and a new one look for a while. The last visit ends only when they are done.
    async fn visit(&mut self, is_last: bool) {
        if is_last {
            self.desk.client.machine.kill();
        }
        if is_last || self.rng.random() {
            tokio::time::sleep_until(self.changed_at + SETTLING).await;
        }
        let is_settled = self.changed_at.elapsed() >= SETTLING;
        let readers = [User::reader(&self.cluster).await, User::reader(&self.cluster).await];
        readers[0].feeds.restore(self.kept.0.clone(), Default::default()).unwrap();
        readers[1].follow(&self.feed);
        let is_sure = |it: &User| it.feeds.feeds().iter().all(|it| !it.checking && !it.unconfirmed);
        let are_sure = wait_for("the whole feed", 900 * SECOND, || readers.iter().all(is_sure));
        let stay = if is_last { 1000 } else { 1 << self.rng.random_range(0..7) };
        let _ = tokio::time::timeout(stay * SECOND, are_sure).await;
        for (reader, shown) in readers.iter().zip([Some(self.kept.1.clone()), None]) {
            let (rows, is_up_to_date) =
                (rows(&reader.feeds.stories()), is_settled && is_sure(reader));
            self.record.push((self.model.clone(), Event::List { rows, is_up_to_date, shown }));
        }
        let mut shown = readers[0].feeds.stories();
        shown.retain(|_| self.rng.random_ratio(2, 3));
        readers[0].feeds.mark_listed(shown.iter().map(Story::id));
        self.kept.1.extend(shown.iter().map(|it| (it.number, command_of(&it.title))));
        self.kept.0 = readers[0].feeds.snapshot();
        readers.iter().for_each(|it| it.client.machine.kill());
    }

    /// Another desk posts at about the same time.
    async fn close(&mut self) {
        if self.rng.random() {
            self.hide_pages();
        }
        let (command, before) = (self.draft(None), self.model.clone());
        let (owner, feed) = (User::reader(&self.cluster).await, &self.feed);
        let delays = [(); 2].map(|()| Duration::from_millis(self.rng.random_range(0..6000)));
        let close = async {
            sleep(delays[0]).await;
            let closing = owner.feeds.prepare_closing(feed, None).await.unwrap();
            let endorsed = owner.feeds.endorsed(feed, &closing).await;
            sleep(delays[1]).await;
            (endorsed, owner.feeds.close_as(feed, &closing).await)
        };
        let post = self.desk.feeds.post(feed, self.posts[command].clone());
        let ((endorsed, closed), posted) = futures::join!(close, post);
        assert!(
            matches!((&closed, &posted), (Ok(_), _) | (Err(PostError::Changed), Ok(_))),
            "{closed:?}"
        );
        let listed = endorsed.entries.iter().map(|it| (it.0, command_of(&it.1.title))).collect();
        self.record.push((before.clone(), Event::Closing { listed, gap: endorsed.gap }));
        if !matches!(posted, Err(PostError::Closed)) {
            self.note(&before, command, false, posted);
        }
        owner.client.machine.kill();
        self.changed_at = Instant::now();
        self.visit(false).await;
    }
}

fn rows(stories: &[Story]) -> Vec<Row> {
    let row = |it: &Story| Row {
        told: Told { edition: it.edition, number: it.number, command: command_of(&it.title) },
        is_replaced: it.replaced_by.is_some(),
        current: command_of(&stories.iter().find(|other| other.place == it.current).unwrap().title),
        is_new: it.is_new,
        is_disowned: it.disowned,
    };
    stories.iter().map(row).collect()
}

fn command_of(title: &str) -> Command {
    title.split_once(' ').unwrap().0.parse().unwrap()
}
