//! Allowance is spent only on what is stored, once each, and only after the whole cost is checked (R24).

mod changes;
mod long_notices;
mod other_index;
mod setbacks;

use bytes::Bytes;
use futures::FutureExt;
use shelf_client::{
    Checkpoints, CheckpointsInMemory, Draft, Feeds, Kind, Meter, Progress, Ticket, feeds,
};
use shelf_format::{STRIPE_DATA_BYTES as STRIPE, feed::FeedSecret};
use shelf_net::{
    errand::{Errand, Refusal},
    roster::House,
    wire,
};
use shelf_sim::{
    ClusterSpec, World,
    cluster::{Lie, SimServer},
};

use super::*;

/// A home whose checkpoints outlive its client, as on a disk.
struct Reporter {
    home: Home,
    pass: Pass,
    checkpoints: Arc<CheckpointsInMemory>,
}

impl Reporter {
    async fn new(cluster: &Cluster, tokens: u32) -> Self {
        Self::open(cluster, new_pass(cluster, tokens).await, Vec::new(), Arc::default()).await
    }

    async fn open(
        cluster: &Cluster,
        pass: Pass,
        wallet: Vec<u8>,
        checkpoints: Arc<CheckpointsInMemory>,
    ) -> Self {
        let home = Home::open(cluster, &pass, wallet).await;
        home.client.keep_checkpoints_in(checkpoints.clone());
        Self { home, pass, checkpoints }
    }

    async fn restart(self, cluster: &Cluster) -> Self {
        self.home.machine.kill();
        let wallet = self.home.file.lock().clone();
        Self::open(cluster, self.pass, wallet, self.checkpoints).await
    }

    async fn publish(&self, content: &[u8]) -> Result<FileKey, PublishError> {
        self.home.client.publish_from(draft(content), || Some(content), &Progress::default()).await
    }

    async fn due(&self, plan: &shelf_client::Plan) -> u32 {
        self.home.client.cost(plan).await.unwrap().unwrap().due
    }

    fn feeds(&self) -> Feeds {
        Feeds::start(&self.home.client, feeds::Settings::for_lane(Lane::Desk))
    }

    /// Uploads all of `content`, and is cancelled while no seal works.
    async fn upload_only(&self, cluster: &Cluster, content: &[u8]) {
        self.upload_draft_only(cluster, draft(content), content).await;
    }

    async fn upload_draft_only(&self, cluster: &Cluster, draft: Draft, content: &[u8]) {
        let (plan, progress) = (draft.plan(), Progress::default());
        let sealing = Arc::new(tokio::sync::Notify::new());
        let noted = sealing.clone();
        let no_seals: Lie = Arc::new(move |honest, errand| match errand {
            Errand::Seal { .. } => {
                noted.notify_one();
                async { Err(Refusal::Busy) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        set_lie(cluster, Some(no_seals));
        tokio::select! {
            biased;
            outcome = self.home.client.publish_from(draft, || Some(content), &progress) => {
                panic!("{:?}", outcome.err())
            }
            () = sealing.notified().then(|()| sleep(5 * SECOND)) => {}
        }
        set_lie(cluster, None);
        assert_eq!(self.due(&plan).await, 0);
    }
}

fn draft(content: &[u8]) -> Draft {
    let mut meter = Meter::new("file", Kind::File).unwrap();
    content.chunks(100_000).for_each(|part| meter.push(part));
    let ticket = Some(blake3::hash(content).into());
    Draft { ticket, ..Draft::new("file", Kind::File) }.of_stripes(meter.finish())
}

fn set_lie(cluster: &Cluster, lie: Option<Lie>) {
    cluster.house(House::Courier).for_each(|it| it.set_courier_lie(lie.clone()));
}

fn holders(cluster: &Cluster) -> impl Iterator<Item = &SimServer> {
    cluster.pick(cluster.servers.len()).into_iter().filter(|it| it.member.house != House::Guard)
}

/// A network that repairs nothing while a test runs.
fn patient(world: &World, servers: usize) -> Cluster {
    let grace = 600 * SECOND;
    Cluster::start(
        world,
        ClusterSpec { servers, seed_stripes: 24, slots: 1455, grace, ..ClusterSpec::default() },
    )
}

fn post(key: &FileKey, copies: usize) -> feeds::Post {
    feeds::Post { title: "Story".into(), key: key.clone(), replaces: None, copies }
}

#[test]
fn the_cost_that_is_given_is_the_cost_that_is_paid() {
    World::run(1, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 20).await;
        let cost = reporter.home.client.cost(&draft(b"twelve bytes").plan()).await.unwrap();
        assert_eq!(
            cost.unwrap().to_string(),
            "Cost: 0.5 MiB of the allowance, which leaves 9.5 MiB."
        );
        // Around the sizes at which the head stops fitting, and one whose index has two levels.
        let sizes = [0, STRIPE - 2000, STRIPE - 200, 2 * STRIPE];
        let mut sparse = vec![0; 17 << 20];
        sparse[..STRIPE].copy_from_slice(&world.random_bytes(STRIPE));
        let contents = sizes.map(|size| world.random_bytes(size));
        for content in contents.into_iter().chain([Bytes::from(sparse)]) {
            let (due, before) =
                (reporter.due(&draft(&content).plan()).await, reporter.home.unspent());
            reporter.publish(&content).await.unwrap();
            assert_eq!(before - reporter.home.unspent(), due, "{} bytes", content.len());
        }
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_publish_that_loses_most_holders_as_it_seals_is_paid_for_once() {
    World::run(3, async |world| {
        let cluster = patient(&world, 30);
        let reporter = Reporter::new(&cluster, 8).await;
        let content = world.random_bytes(7 * STRIPE + 1000);
        let outage = async {
            reporter.home.wallet().wait_for(|balance| balance.resumable == 8).await;
            let paths = reporter.home.client.carrier().paths();
            let others = holders(&cluster).filter(|it| !paths.concat().contains(&it.id()));
            others.take(15).for_each(|it| it.machine.isolate());
        };
        assert!(tokio::join!(reporter.publish(&content), outage).0.is_err());
        // A try in the middle of the outage finds every randomizer unreadable.
        let during = reporter.publish(&content).await;
        assert!(!matches!(during, Ok(_) | Err(PublishError::Wallet(_))), "{:?}", during.err());
        world.heal();
        sleep(60 * SECOND).await;

        let reporter = reporter.restart(&cluster).await;
        let key = reporter.publish(&content).await.unwrap();
        assert_eq!(cluster.fetch(&key).await.unwrap(), content);
        assert_eq!(new_stripes(&cluster).len(), 8);
    });
}

#[test]
fn a_publish_that_resumes_with_holders_down_pays_nothing_more() {
    for (seed, servers, down) in [(0, 12, 2), (1, 12, 2), (2, 30, 3)] {
        World::run(seed, async |world| {
            let cluster = patient(&world, servers);
            let reporter = Reporter::new(&cluster, 40).await;
            let content = world.random_bytes(15 * STRIPE + 1000);
            reporter.upload_only(&cluster, &content).await;
            holders(&cluster).take(down).for_each(SimServer::kill);
            sleep(10 * SECOND).await;
            let key = reporter.publish(&content).await.unwrap();
            assert_eq!(reporter.home.unspent(), 40 - 16);
            assert_eq!(cluster.fetch(&key).await.unwrap(), content);
        });
    }
}

/// Says that the stripes which `is_lost` picks have no copies.
fn denying(is_lost: impl Fn(&StripeName) -> bool + Send + Sync + 'static) -> Lie {
    Arc::new(move |honest, errand| match errand {
        Errand::Check { name } if is_lost(&name) => {
            async { Ok(wire::encode(&Vec::<u8>::new()).into()) }.boxed()
        }
        errand => async move { honest.answer(errand).await }.boxed(),
    })
}

#[test]
fn a_stack_is_given_up_when_its_randomizer_is_lost_but_not_on_one_couriers_word() {
    for (is_lost, cost) in [(false, 2), (true, 4)] {
        World::run(4, async |world| {
            let cluster = patient(&world, 12);
            let reporter = Reporter::new(&cluster, 8).await;
            let content = world.random_bytes(STRIPE + 1000);
            reporter.upload_only(&cluster, &content).await;
            // The first three that are asked about are the first stack's.
            let asked = Mutex::new(BTreeSet::new());
            let lie = denying(move |name| {
                let mut asked = asked.lock();
                asked.contains(name) || asked.len() < 3 && asked.insert(*name)
            });
            let liar = reporter.home.client.carrier().couriers()[0];
            let liars = cluster.house(House::Courier).filter(|it| is_lost || it.id() == liar);
            liars.for_each(|it| it.set_courier_lie(Some(lie.clone())));
            let key = reporter.publish(&content).await.unwrap();
            // The root lists the first stack, so it changes too.
            assert_eq!(reporter.home.unspent(), 8 - cost);
            assert_eq!(cluster.fetch(&key).await.unwrap(), content);
        });
    }
}

#[test]
fn a_stack_is_not_given_up_while_couriers_cannot_reach_its_randomizers() {
    World::run(4, async |world| {
        let cluster = patient(&world, 30);
        let reporter = Reporter::new(&cluster, 8).await;
        let content = world.random_bytes(STRIPE + 1000);
        reporter.upload_only(&cluster, &content).await;
        let cut_off = cluster.courier();
        cluster.house(House::Courier).next().unwrap().machine.cut_dials();
        // For a while, the first stack is looked for by a courier that reaches nobody.
        let (asked, end) = (Mutex::new(BTreeSet::new()), tokio::time::Instant::now() + 20 * SECOND);
        let is_cut = move |name: &StripeName| {
            let mut asked = asked.lock();
            let is_first = asked.contains(name) || asked.len() < 3 && asked.insert(*name);
            is_first && tokio::time::Instant::now() < end
        };
        let lie: Lie = Arc::new(move |honest, errand| {
            let is_cut = matches!(&errand, Errand::Check { name } if is_cut(name));
            let courier = if is_cut { cut_off.clone() } else { honest };
            async move { courier.answer(errand).await }.boxed()
        });
        set_lie(&cluster, Some(lie));
        let key = reporter.publish(&content).await.unwrap();
        assert_eq!(reporter.home.unspent(), 8 - 2);
        assert_eq!(cluster.fetch(&key).await.unwrap(), content);
    });
}

#[test]
fn a_key_that_was_lost_comes_again_with_nothing_left_and_no_second_run_pays_beside_the_first() {
    World::run(5, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 6).await;
        let content = world.random_bytes(2 * STRIPE + 1000);
        let (first, second) = tokio::join!(reporter.publish(&content), reporter.publish(&content));
        let key = first.or(second).unwrap();
        assert_eq!(reporter.home.spend_all(&cluster).await, 3);

        let reporter = reporter.restart(&cluster).await;
        assert!(reporter.publish(&content).await.unwrap() == key);
        reporter.home.client.remove_checkpoint(draft(&content).ticket.unwrap()).await;
        assert!(matches!(reporter.publish(&content).await, Err(PublishError::Wallet(_))));
        assert_eq!(reporter.checkpoints.count(), 0);
    });
}

#[test]
fn a_post_that_cannot_be_afforded_spends_nothing() {
    World::run(6, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 24 + 5).await;
        let key = reporter.publish(&world.random_bytes(2 << 20)).await.unwrap();
        let (feeds, feed) = (reporter.feeds(), FeedSecret::new([1; 32], "Lantern").unwrap());
        let refused = feeds.post(&feed, post(&key, 10)).await.unwrap_err().to_string();
        assert!(refused.contains("12.0 MiB") && refused.contains("30.0 MiB"), "{refused}");
        assert_eq!((reporter.home.unspent(), new_stripes(&cluster).len()), (24, 5));

        // Two more copies of five stripes, three pages, and two shares of room.
        let preview = feeds.preview_post(&feed, &post(&key, 3)).await.unwrap();
        assert_eq!((reporter.due(&preview.plan).await, reporter.home.unspent()), (15, 24));
        feeds.post(&feed, post(&key, 3)).await.unwrap();
        assert_eq!(reporter.home.unspent(), 9);

        let correction =
            feeds::Post { title: "Right".into(), replaces: Some(1.into()), ..post(&key, 1) };
        let preview = feeds.preview_post(&feed, &correction).await.unwrap();
        assert_eq!((&*preview.story.name, preview.corrects.as_deref()), ("file", Some("Story")));
        let due = reporter.due(&preview.plan).await;
        feeds.post(&feed, correction).await.unwrap();
        assert_eq!(reporter.home.unspent(), 9 - due);
    });
}

#[test]
fn a_feeds_room_is_paid_for_once_although_its_answer_was_lost() {
    World::run(8, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 3).await;
        let key = reporter.home.memo(&cluster).await.unwrap();
        let (feeds, feed) = (reporter.feeds(), FeedSecret::new([1; 32], "Lantern").unwrap());
        let spends_and_fails: Lie = Arc::new(|honest, errand| match errand {
            Errand::Pay { .. } => {
                async move { honest.answer(errand).await.and(Err(Refusal::Busy)) }.boxed()
            }
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        set_lie(&cluster, Some(spends_and_fails));
        assert!(feeds.post(&feed, post(&key, 1)).await.is_err());
        // Anyone can work this out from the feed's id, so a seized home must not hold it.
        let subject = shelf_net::notices::feed_subject(feed.address().id(), 0);
        let tag = blake3::derive_key("lanternshelf 2 wallet tag", &subject.0);
        assert!(!reporter.home.file.lock().windows(16).any(|it| *it == tag[..16]));
        set_lie(&cluster, None);
        assert_eq!(feeds.post(&feed, post(&key, 1)).await.unwrap().number, 1);
    });
}

/// The checkpoints of a client that dies just as its work is done.
struct NeverRemoved(Arc<CheckpointsInMemory>);

impl Checkpoints for NeverRemoved {
    fn load(&self, ticket: &Ticket) -> std::io::Result<Vec<u8>> {
        self.0.load(ticket)
    }

    fn append(&self, ticket: &Ticket, bytes: &[u8]) -> std::io::Result<()> {
        self.0.append(ticket, bytes)
    }

    fn remove(&self, _: &Ticket) {}
}

#[test]
fn a_post_that_got_in_as_it_was_killed_is_repeated_free_and_leaves_no_checkpoint() {
    World::run(9, async |world| {
        let cluster = patient(&world, 12);
        // The story, its copy, two pages and two shares of room.
        let reporter = Reporter::new(&cluster, 6).await;
        let key = reporter.home.memo(&cluster).await.unwrap();
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        let kept = NeverRemoved(reporter.checkpoints.clone());
        reporter.home.client.keep_checkpoints_in(Arc::new(kept));
        reporter.feeds().post(&feed, post(&key, 2)).await.unwrap();
        assert_eq!((reporter.home.unspent(), reporter.checkpoints.count()), (0, 5));

        let reporter = reporter.restart(&cluster).await;
        assert_eq!(reporter.feeds().post(&feed, post(&key, 2)).await.unwrap().number, 1);
        assert_eq!(reporter.checkpoints.count(), 0);
    });
}

#[test]
fn a_post_that_is_killed_again_and_again_pays_once_for_each_copy_page_and_share() {
    World::run(7, async |world| {
        let cluster = patient(&world, 12);
        // The story, nine more copies, ten pages and five shares of room, with nothing to spare.
        let mut reporter = Reporter::new(&cluster, 2 + 18 + 10 + 5).await;
        let content = world.random_bytes(STRIPE + 1000);
        let key = reporter.home.client.publish_bytes("file", content).await.unwrap();
        let feed = FeedSecret::new([1; 32], "Lantern").unwrap();
        for unspent in [30, 21, 12, 7, 2] {
            let feeds = reporter.feeds();
            tokio::select! {
                biased;
                _ = reporter.home.wallet().wait_for(|balance| balance.unspent <= unspent) => {}
                outcome = feeds.post(&feed, post(&key, 10)) => panic!("{unspent}: {outcome:?}"),
            }
            reporter = reporter.restart(&cluster).await;
        }
        assert_eq!(reporter.feeds().post(&feed, post(&key, 10)).await.unwrap().number, 1);
        assert_eq!((new_stripes(&cluster).len(), reporter.checkpoints.count()), (30, 0));
    });
}

#[test]
fn a_post_that_is_repeated_with_more_copies_is_refused_unless_it_corrects_the_first() {
    World::run(1, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 20).await;
        let (feeds, feed) = (reporter.feeds(), FeedSecret::new([1; 32], "News").unwrap());
        let key = reporter.publish(b"A story").await.unwrap();
        feeds.post(&feed, post(&key, 1)).await.unwrap();
        let before = reporter.home.unspent();
        let repeated = feeds.post(&feed, post(&key, 2)).await;
        assert!(matches!(repeated, Err(feeds::PostError::FewerCopies(1))), "{repeated:?}");
        assert_eq!(reporter.home.unspent(), before);
        let correction = feeds::Post { replaces: Some(1.into()), ..post(&key, 2) };
        assert_eq!(feeds.post(&feed, correction).await.unwrap().number, 2);
    });
}

#[test]
fn one_unfinished_publish_is_not_credited_with_what_another_has_paid() {
    World::run(1, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 8).await;
        let [first, second] = [(); 2].map(|()| world.random_bytes(3 * STRIPE + 1000));
        let no_uploads: Lie = Arc::new(|honest, errand| match errand {
            Errand::Store { .. } => async { Err(Refusal::Busy) }.boxed(),
            errand => async move { honest.answer(errand).await }.boxed(),
        });
        set_lie(&cluster, Some(no_uploads));
        reporter.publish(&first).await.unwrap_err();
        reporter.upload_only(&cluster, &second).await;
        assert_eq!(reporter.due(&draft(&first).plan()).await, 4);
    });
}

#[test]
fn a_slow_lane_pays_once_though_it_is_killed_while_shipping_and_while_storing() {
    World::run(21, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (mut reporter, content) =
            (Reporter::new(&cluster, 4).await, world.random_bytes(20_000));
        for last_errand in ["deposit", "assemble", "none"] {
            reporter.home =
                Home::launch(&cluster, &reporter.pass, Lane::Reader, reporter.home.stop());
            reporter.home.client.keep_checkpoints_in(reporter.checkpoints.clone());
            reporter.home.client.ready().await;
            let done = Arc::new(tokio::sync::Notify::new());
            let noted = done.clone();
            let lie: Lie = Arc::new(move |honest, errand| {
                let (noted, is_last) = (noted.clone(), errand.kind() == last_errand);
                async move {
                    let answer = honest.answer(errand).await;
                    if is_last {
                        noted.notify_one();
                    }
                    answer
                }
                .boxed()
            });
            set_lie(&cluster, Some(lie));
            let key = tokio::select! {
                biased;
                () = done.notified() => None,
                key = reporter.publish(&content) => Some(key.unwrap()),
            };
            assert_eq!(key.is_some(), last_errand == "none");
        }
        assert_eq!((reporter.home.unspent(), new_stripes(&cluster).len()), (3, 1));
    });
}
