//! Explores what can happen to a pass between a backup of its home and the restore.
//!
//! Whatever it is, the home and the backup keep every token, a new home gets none, and another pass
//! can draw. Set `HISTORIES=n` for so many seeds.

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_server::steward::Order;
use shelf_sim::{ClusterSpec, World, cluster::SimSteward};

use super::{
    bundles::without_records,
    handovers::{cards, order},
    restores::grant,
    stewards::candidate,
    *,
};

const MINUTE: Duration = Duration::from_secs(60);
const TOKENS: u32 = 4;

/// What the last steward misses, if the others are a majority.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Missed {
    /// So it has listed no keys at the draw.
    Grant,
    Draw,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Add,
    /// The first steward goes, and is switched off.
    Replace,
    /// The same for the newest.
    ReplaceLast,
}

/// In the order in which it happens.
#[derive(Clone, Copy, Debug, Default)]
struct History {
    founders: usize,
    /// Three periods before the rest.
    early_changes: &'static [Change],
    missed: Option<Missed>,
    /// So many times the home publishes, and then draws a raise.
    raises: u32,
    /// Whether the ledgers keep no votes for those draws, as on version 0.6.
    lacks_votes: bool,
    /// Whether the first steward loses its disk, before the last is back.
    restores: bool,
    less: Option<Grant>,
    changes: &'static [Change],
    /// Whether each follows the last within seconds, and whoever leaves is off at once.
    is_hasty: bool,
    /// Whether the ledgers are then those of version 0.6, and the first steward is down.
    upgrades: bool,
}

struct Run {
    cluster: Cluster,
    in_office: Vec<SimSteward>,
    months: i64,
}

impl History {
    fn of(seed: u64) -> Self {
        use Change::*;
        let rng = &mut StdRng::seed_from_u64(seed);
        let changes: [&[_]; 5] = [&[], &[], &[Add], &[Add, Add], &[Add, Replace]];
        let any = Self {
            founders: *[1, 3].choose(rng).unwrap(),
            early_changes: changes.choose(rng).unwrap(),
            missed: *[None, Some(Missed::Grant), Some(Missed::Draw)].choose(rng).unwrap(),
            raises: rng.random_range(0..3),
            lacks_votes: false,
            restores: rng.random(),
            less: *[None, Some(Grant::Tokens(1)), Some(Grant::Stopped)].choose(rng).unwrap(),
            changes: changes.choose(rng).unwrap(),
            is_hasty: false,
            upgrades: rng.random(),
        };
        // B2141.
        Self { upgrades: any.upgrades && any.changes.is_empty(), ..any }
    }
}

impl Run {
    async fn grant(stewards: &[SimSteward], pass: &Pass, what: Grant) {
        join_all(stewards.iter().map(|it| grant(it, pass, what))).await;
        sleep(10 * SECOND).await;
    }

    async fn home(&self, pass: &Pass, wallet: Vec<u8>) -> Home {
        let roster = self.cluster.servers[0].directory().to_file().directory();
        let home = Home::launch_with(&self.cluster, pass, Lane::Desk, wallet, roster);
        home.machine.jump_clock(self.months * MONTH_SECONDS);
        home.wallet().refresh();
        sleep(2 * MINUTE).await;
        home
    }

    async fn change(&mut self, changes: &[Change], is_hasty: bool) {
        for change in changes {
            let mut staying = self.in_office.clone();
            let leaving = match change {
                Change::Add => None,
                Change::Replace => Some(staying.remove(0)),
                Change::ReplaceLast => staying.pop(),
            };
            let newcomer = candidate(&self.cluster).await;
            newcomer.machine.jump_clock(self.months * MONTH_SECONDS);
            let next = [staying, vec![newcomer]].concat();
            order(&self.in_office, Order::Stewards(cards(&next))).await;
            if is_hasty {
                while next.iter().all(|it| it.directory().network().stewards != cards(&next)) {
                    sleep(SECOND / 100).await;
                }
                leaving.iter().for_each(|it| it.machine.kill());
            }
            sleep(if is_hasty { 10 * SECOND } else { MINUTE }).await;
            assert_eq!(self.cluster.servers[0].directory().network().stewards, cards(&next));
            leaving.iter().for_each(|it| it.machine.kill());
            self.in_office = next;
        }
    }

    async fn pass_a_month(&mut self) {
        self.cluster.servers.iter().for_each(|it| it.machine.jump_clock(MONTH_SECONDS));
        self.in_office.iter().for_each(|it| it.machine.jump_clock(MONTH_SECONDS));
        self.months += 1;
        sleep(MINUTE).await;
    }

    /// Returns the home's wallet.
    async fn draw(&self, history: History, pass: &Pass, wallet: Vec<u8>) -> Vec<u8> {
        let count = self.in_office.len();
        let (up, down) =
            self.in_office.split_at(count - usize::from(history.missed.is_some() && count > 2));
        if history.missed == Some(Missed::Grant) {
            down.iter().for_each(|it| it.machine.kill());
        }
        Self::grant(up, pass, Grant::Tokens(TOKENS)).await;
        down.iter().for_each(|it| it.machine.kill());
        let home = self.home(pass, wallet).await;
        for raise in 1..=history.raises {
            home.memo(&self.cluster).await.unwrap();
            Self::grant(up, pass, Grant::Tokens(TOKENS + raise)).await;
            home.refresh().await;
        }
        assert_eq!(home.unspent(), TOKENS, "{history:?}");
        let wallet = home.stop();
        up.iter().filter(|_| history.lacks_votes).for_each(upgrade);
        if history.restores && count > 1 {
            up[0].restore(&self.cluster.network);
            sleep(MINUTE).await;
        }
        down.iter().for_each(SimSteward::restart);
        sleep(MINUTE).await;
        wallet
    }
}

/// Restarts it with only those records in its ledger that version 0.6 has.
fn upgrade(steward: &SimSteward) {
    let ledger = without_records(&steward.ledger.lock(), 14..);
    *steward.ledger.lock() = ledger;
    steward.restart();
}

/// Who ends up with a wrong number of tokens.
async fn wrongs(world: &World, history: History) -> Vec<(&'static str, u32)> {
    let spec = ClusterSpec { stewards: history.founders, ..ClusterSpec::default() };
    let cluster = Cluster::start(world, spec);
    let mut run = Run { in_office: cluster.stewards.clone(), cluster, months: 0 };
    let [pass, other] = [1, 2].map(|it| Pass::rationed([it; 32]));
    if !history.early_changes.is_empty() {
        Run::grant(&run.in_office, &other, Grant::Tokens(TOKENS)).await;
        run.change(history.early_changes, false).await;
        for _ in 0..3 {
            run.pass_a_month().await;
        }
    }
    let backup = run.home(&pass, Vec::new()).await.stop();
    let wallet = run.draw(history, &pass, backup.clone()).await;
    if let Some(less) = history.less {
        Run::grant(&run.in_office, &pass, less).await;
    }
    run.change(history.changes, history.is_hasty).await;

    let mut wrongs = Vec::new();
    let homes = [("backup", backup, TOKENS), ("home", wallet, TOKENS), ("new home", Vec::new(), 0)];
    for (who, wallet, due) in homes {
        let home = run.home(&pass, wallet).await;
        let good = home.unspent() - home.wallet().balance().standing_out;
        // A backup counts the tokens that its home has spent, until it has asked the witnesses.
        let spent = if who == "backup" { history.raises } else { 0 };
        let is_right = (due..=due + spent).contains(&good);
        let lacks_some = due > 0 && home.wallet().balance().elsewhere > 0;
        wrongs.extend((!is_right || lacks_some).then_some((who, good)));
        home.stop();
    }
    Run::grant(&run.in_office, &other, Grant::Tokens(TOKENS)).await;
    if history.upgrades && run.in_office.len() > 2 {
        run.in_office[0].machine.kill();
        run.in_office[1..].iter().for_each(upgrade);
    }
    let drawn = run.home(&other, Vec::new()).await.unspent();
    wrongs.extend((drawn != TOKENS).then_some(("other pass", drawn)));
    wrongs
}

fn check(histories: impl IntoIterator<Item = History>) {
    let failures = crate::in_parallel(histories, |&history| {
        let wrongs = World::run(1, async move |world| wrongs(&world, history).await);
        (!wrongs.is_empty()).then(|| format!("{history:?}: {wrongs:?}\n"))
    });
    let failures = String::from_iter(failures.into_iter().flatten());
    assert!(failures.is_empty(), "{failures}");
}

fn three() -> History {
    History { founders: 3, ..History::default() }
}

#[test]
fn no_history_loses_or_doubles_an_allowance() {
    check((0..std::env::var("HISTORIES").map_or(16, |it| it.parse().unwrap())).map(History::of));
}

/// B2020.
#[test]
fn a_backup_gets_back_what_was_drawn_before_a_steward_listed_its_keys() {
    check([History { missed: Some(Missed::Grant), ..three() }]);
}

/// B2021.
#[test]
fn growing_from_one_steward_spoils_no_token_of_a_lowered_or_stopped_pass() {
    let growth = History { founders: 1, changes: &[Change::Add; 2], ..History::default() };
    check([Grant::Tokens(1), Grant::Stopped].map(|it| History { less: Some(it), ..growth }));
}

/// B2022.
#[test]
fn a_backup_gets_back_a_draw_that_only_one_ledger_has_kept() {
    let less = Some(Grant::Stopped);
    check([History { missed: Some(Missed::Draw), restores: true, less, ..three() }]);
}

/// B2142.
#[test]
fn a_draw_outlasts_one_of_two_stewards_who_is_replaced_and_off_at_once() {
    use Change::*;
    let hasty = History { less: Some(Grant::Stopped), is_hasty: true, ..History::default() };
    let pasts: [(_, &[_], _); 4] = [
        (1, &[Add, Replace], false),
        (1, &[Add, ReplaceLast], false),
        (2, &[Replace, Replace], false),
        (2, &[Replace], true),
    ];
    check(pasts.map(|(founders, changes, lacks_votes)| History {
        founders,
        changes,
        lacks_votes,
        ..hasty
    }));
}

#[test]
#[should_panic(expected = "B2142:")]
fn known_bug_b2142_a_backup_gets_back_a_draw_that_only_one_ledger_from_0_6_has_kept() {
    let (missed, less) = (Some(Missed::Draw), Some(Grant::Stopped));
    let history = History { missed, lacks_votes: true, restores: true, less, ..three() };
    let wrongs = World::run(1, async move |world| wrongs(&world, history).await);
    assert_ne!(wrongs, [("backup", 0)], "B2142: one steward's word proves nothing");
}

/// B2023.
#[test]
fn a_backup_gets_back_the_raises_that_its_home_drew_between_publishes() {
    check([History { raises: 2, ..three() }]);
}

/// The two who run hold what they hold in `catching_up::ledgers_from_0_6_…`, where they must wait.
#[test]
#[should_panic(expected = "B2141:")]
fn known_bug_b2141_an_upgrade_with_one_steward_down_stops_no_draw_soon_after_a_change() {
    let history = History { changes: &[Change::Replace], upgrades: true, ..three() };
    let wrongs = World::run(1, async move |world| wrongs(&world, history).await);
    assert_ne!(wrongs, [("other pass", 0)], "B2141: nothing is drawn until the third runs");
}

/// B2024.
#[test]
fn an_upgrade_with_one_steward_down_stops_no_draw_long_after_a_change() {
    let pasts: [(_, &[_]); 2] = [(3, &[Change::Replace]), (1, &[Change::Add; 2])];
    check(pasts.map(|(founders, early_changes)| History {
        founders,
        early_changes,
        upgrades: true,
        ..History::default()
    }));
}
