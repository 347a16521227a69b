//! Every order in which a few stewards and one node can act, on the real books and signatures.
//!
//! N1, N4: every row has had a majority's votes, whatever a liar signs.
//! N2, N3: no row of the node's goes back, through restores and changes of stewards.
//! N5: from every state, stewards who can talk reach one snapshot, and the node takes it.

use std::collections::{HashMap, HashSet, VecDeque};

use shelf_format::signing::Signature;

use super::*;

const SHELF: Shelf = Shelf::Roster;
/// The stewards after the change. The fourth is new.
const NEXT: [u8; 3] = [1, 2, 3];

#[derive(Clone, Copy, Default)]
struct Scenario {
    /// Who may be told to vote for which of [`rows`], once each.
    orders: &'static [(u8, usize)],
    /// It signs whatever suits it, and nothing else.
    liar: Option<u8>,
    /// It may lose its disk once, and then sign before it has caught up.
    restored: Option<u8>,
    /// Who may sign the change of stewards.
    amending: &'static [u8],
}

/// A change of the server, its revocation, and two things that have nothing to do with it.
fn rows() -> [Row; 4] {
    let changed = Fact::server(Member { points: 1, ..member(0) });
    let facts =
        [changed, Fact::Revoked(member(0).id()), Fact::server(member(1)), Fact::server(member(2))];
    facts.map(|fact| founded().table().next(fact))
}

/// A steward or the node, which has no use for its book.
#[derive(Clone, Debug)]
struct Party {
    seed: Option<u8>,
    known: Known,
    book: Book,
    stance: Stance,
    /// The table that its signature on the amendment names.
    amended: Option<(Hash, Signature)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Vote(usize),
    Restore,
    Amend,
    /// Reads another steward's journal and stance.
    Read,
    /// Is told another's chain and snapshot.
    Hear,
    /// Hears the liar's votes for a row, and all that it can make up.
    Lie(usize),
    /// Is given the snapshot that the liar's signature makes of another's.
    Leak,
}

struct Checker {
    scenario: Scenario,
    keys: Vec<Identity>,
    rows: [Row; 4],
    parties: Vec<Party>,
    names: HashMap<blake3::Hash, u32>,
    /// What each step, with another party, makes of a party.
    steps: HashMap<(u32, Step, u32), u32>,
    /// What the node comes to from there, once all have talked.
    ends: HashMap<[u32; 5], u32>,
}

/// The parties by name, with the node last, and which of the single events have happened.
type State = ([u32; 5], u8);
const NODE: usize = 4;
const RESTORED: u8 = 1 << 7;

impl Checker {
    /// As a running steward does after anything that it hears.
    fn settle(&self, party: &mut Party) {
        let Party { seed: Some(seed), known, book, .. } = party else { return };
        let key = &self.keys[usize::from(*seed)];
        for _ in 0..2 {
            book.follow(known.network(), None);
            for snapshot in known.snapshot().into_iter().chain(known.rival()) {
                let _ = book.take(Entry::Snapshot(snapshot.since(0)));
                book.follow(known.network(), None);
            }
            let may_sign = party.amended.is_none() || known.network().amendments() > 0;
            party.stance = book.stand(key, Vec::new(), may_sign);
            let _ = book.snapshots().last().map(|it| known.apply(it.since(0).into()));
        }
        book.unsaved();
    }

    fn start(&mut self, seed: Option<u8>) -> u32 {
        let known = founded();
        let book = Book::new(SHELF, known.network().clone(), []);
        self.name(Party { seed, known, book, stance: Stance::default(), amended: None })
    }

    fn name(&mut self, mut party: Party) -> u32 {
        self.settle(&mut party);
        let next = self.parties.len() as u32;
        let name = *self.names.entry(blake3::hash(format!("{party:?}").as_bytes())).or_insert(next);
        self.parties.extend((name == next).then_some(party));
        name
    }

    fn step(&mut self, name: u32, step: Step, other: u32) -> u32 {
        if let Some(next) = self.steps.get(&(name, step, other)) {
            return *next;
        }
        let (mut party, from) =
            (self.parties[name as usize].clone(), &self.parties[other as usize]);
        let network = party.known.network().clone();
        let vote = |seed: u8, serial, row: usize| {
            Vote::new(
                &network,
                &self.keys[usize::from(seed)],
                serial,
                Reason::Ordered,
                self.rows[row].clone(),
            )
        };
        let sign = |seed: u8, table: TableName| {
            (table, table.sign(SHELF, &network, &self.keys[usize::from(seed)]))
        };
        let liar = self.scenario.liar.unwrap_or(0);
        match step {
            Step::Vote(row) => {
                _ = vote(party.seed.unwrap(), row as u64, row)
                    .map(|it| party.book.take(Entry::Vote(it)))
            }
            Step::Restore => return self.start(party.seed),
            Step::Amend if network.amendments() == 0 => {
                let (key, hash) = (&self.keys[usize::from(party.seed.unwrap())], party.book.hash());
                party.amended =
                    Some((hash, network.sign_amendment(key, &council(&NEXT), 0, [hash; 2])));
            }
            Step::Read if network.amendments() == from.known.network().amendments() => {
                from.book.entries().into_iter().for_each(|entry| _ = party.book.take(entry));
                party.book.hear(from.seed.unwrap(), Some(from.stance.clone()));
                if let (Some(ours), Some(theirs)) = (party.amended, from.amended)
                    && [ours.0, theirs.0] == [party.book.hash(); 2]
                    && NEXT.contains(&party.seed.unwrap())
                {
                    let mut signatures =
                        vec![(party.seed.unwrap(), ours.1), (from.seed.unwrap(), theirs.1)];
                    signatures.sort_by_key(|it| it.0);
                    let amendment = Amendment {
                        stewards: council(&NEXT),
                        round: 0,
                        signatures,
                        tables: Some([ours.0; 2]),
                    };
                    party.known.extend_chain(0, vec![amendment]).unwrap();
                }
            }
            Step::Hear => tell(&from.known, &mut party.known),
            Step::Lie(row) => {
                let (own, book) = (vote(liar, row as u64, row).unwrap(), &mut party.book);
                let _ = book.take(Entry::Vote(own.clone()));
                let mut anothers = own.clone();
                anothers.steward = 1 - party.seed.unwrap();
                let _ = book.take(Entry::Vote(anothers.clone()));
                for votes in [vec![own.clone()], vec![own.clone(); 2], vec![anothers, own]] {
                    let _ = book.take(Entry::Certificate(votes));
                }
                let alone = snapshot(&party.known, &[liar], [self.rows[row].fact.clone()]).since(0);
                let _ =
                    (book.take(Entry::Snapshot(alone.clone())), party.known.apply(alone.into()));
            }
            Step::Leak => {
                if let Some((table, theirs)) = from.stance.signed {
                    let proof = Proof::Signatures(vec![
                        (from.seed.unwrap(), theirs),
                        (liar, sign(liar, table).1),
                    ]);
                    let leaked = Snapshot::new(
                        Seal { mark: table, proof },
                        from.book.table().clone(),
                        None,
                        &Default::default(),
                    );
                    let _ = party.known.apply(leaked.since(0).into());
                }
            }
            Step::Amend | Step::Read => {}
        }
        let next = self.name(party);
        self.steps.insert((name, step, other), next);
        next
    }

    fn honest(&self) -> Vec<usize> {
        let count = if self.scenario.amending.is_empty() { 3 } else { 4 };
        (0..count).filter(|it| Some(*it as u8) != self.scenario.liar).collect()
    }

    /// Each as who acts, how, with whom, and the event that it is.
    fn actions(&self, (names, done): State) -> Vec<(usize, Step, usize, u8)> {
        let (Scenario { orders, liar, restored, amending }, honest) =
            (self.scenario, self.honest());
        let orders = (0..).zip(orders).map(|(bit, &(by, row))| (by, Step::Vote(row), 1 << bit));
        let own = orders
            .chain(restored.map(|it| (it, Step::Restore, RESTORED)))
            .filter(|it| done & it.2 == 0);
        let own = own.chain(amending.iter().map(|it| (*it, Step::Amend, 0)));
        let mut all =
            Vec::from_iter(own.map(|(by, step, event)| (by.into(), step, by.into(), event)));
        for &one in &honest {
            all.extend(
                honest.iter().filter(|it| **it != one).map(|other| (one, Step::Read, *other, 0)),
            );
            all.extend([(one, Step::Hear, NODE, 0), (NODE, Step::Hear, one, 0)]);
            if liar.is_some() {
                all.extend((1..4).map(|row| (one, Step::Lie(row), one, 0)).chain([(
                    NODE,
                    Step::Leak,
                    one,
                    0,
                )]));
            }
        }
        // One that the chain does not name yet, or any more, has no part.
        let serves = |who: usize| {
            self.parties[names[who] as usize].known.network().steward_in(who).is_some()
        };
        let is_amended = self.parties[names[NODE] as usize].known.network().amendments() > 0;
        all.retain(|it| it.0 == NODE || serves(it.0) || it.0 == 3 && is_amended);
        all
    }

    fn table(&self, name: u32) -> &Table {
        self.parties[name as usize].known.table()
    }

    fn check_votes(&self, (names, done): State, changed: usize) {
        let party = &self.parties[names[changed] as usize];
        for (index, row) in self.rows.iter().enumerate() {
            let orders = (0..)
                .zip(self.scenario.orders)
                .filter(|(bit, it)| done >> bit & 1 == 1 && it.1 == index);
            let is_held = [party.known.table(), party.book.table()]
                .iter()
                .any(|it| it.rows().any(|it| it == row));
            let voters = orders.count() + usize::from(self.scenario.liar.is_some());
            assert!(!is_held || voters >= 2, "N1, N4: a minority has decided {row:?}");
        }
    }

    /// Everyone honest talks to everyone until nothing changes. Returns the node then.
    fn end(&mut self, start: [u32; 5], rounds: usize) -> u32 {
        if let Some(end) = self.ends.get(&start) {
            return *end;
        }
        assert!(rounds < 20, "N5: it never ends");
        let (honest, mut names) = (self.honest(), start);
        // One signs only once a majority back the change, so the others sign too.
        let is_amending = names.iter().any(|it| self.parties[*it as usize].amended.is_some());
        for &one in &honest {
            names[one] = self.step(names[one], Step::Hear, names[NODE]);
            names[NODE] = self.step(names[NODE], Step::Hear, names[one]);
            for &other in honest.iter().filter(|it| **it != one) {
                names[one] = self.step(names[one], Step::Read, names[other]);
            }
            if is_amending && self.scenario.amending.contains(&(one as u8)) {
                names[one] = self.step(names[one], Step::Amend, names[one]);
            }
        }
        if names != start {
            let end = self.end(names, rounds + 1);
            self.ends.insert(start, end);
            return end;
        }
        let node = &self.parties[names[NODE] as usize].known;
        let serving = honest.iter().filter(|it| node.network().steward_in(**it).is_some());
        let mut books = serving.map(|it| &self.parties[names[*it] as usize].book);
        assert!(books.all(|it| it.table() == node.table()), "N5: the stewards and the node differ");
        let councils = [node.snapshot().unwrap().seal().mark.council, node.network().amendments()];
        assert_eq!(councils, [usize::from(is_amending); 2], "N5: the new stewards sign nothing");
        names[NODE]
    }
}

/// Returns how many states there are, and in how many the node has a rival and each of the rows.
fn explore(scenario: Scenario) -> (usize, usize, [usize; 4]) {
    let (keys, rows) = ((0..4).map(key).collect(), rows());
    let (parties, names, steps, ends) = Default::default();
    let mut checker = Checker { scenario, keys, rows, parties, names, steps, ends };
    let first: State = ([Some(0), Some(1), Some(2), Some(3), None].map(|it| checker.start(it)), 0);
    let (mut seen, mut queue) = (HashSet::from([first]), VecDeque::from([first]));
    let (mut rivals, mut in_force) = (0, [0; 4]);
    while let Some((names, done)) = queue.pop_front() {
        let end = checker.end(names, 0);
        assert!(checker.table(end).includes(checker.table(names[NODE])), "N2, N3: a row was lost");
        let node = &checker.parties[names[NODE] as usize].known;
        rivals += usize::from(node.rival().is_some());
        (0..4).for_each(|row| {
            in_force[row] += usize::from(node.table().rows().any(|it| *it == checker.rows[row]))
        });
        for (who, step, other, event) in checker.actions((names, done)) {
            let mut next = (names, done | event);
            next.0[who] = checker.step(names[who], step, names[other]);
            if seen.insert(next) {
                checker.check_votes(next, who);
                let is_kept = checker.table(next.0[NODE]).includes(checker.table(names[NODE]));
                assert!(is_kept, "N2, N3: a row went back at {step:?}");
                queue.push_back(next);
            }
        }
    }
    println!("{} states of {} parties, {rivals} with rivals", seen.len(), checker.parties.len());
    (seen.len(), rivals, in_force)
}

#[test]
fn a_steward_that_changes_its_mind_splits_nothing() {
    let orders = &[(0, 0), (1, 0), (1, 1), (2, 1)];
    let (_, _, in_force) = explore(Scenario { orders, ..Scenario::default() });
    assert!(in_force[0] > 0 && in_force[1] > 0);
}

#[test]
fn a_liar_decides_nothing_and_its_rival_snapshots_merge() {
    let (_, rivals, in_force) =
        explore(Scenario { orders: &[(0, 1), (1, 2)], liar: Some(2), ..Scenario::default() });
    assert!(rivals > 0 && in_force[2] > 0 && in_force[3] == 0);
}

#[test]
fn a_restore_changes_no_row() {
    let orders = &[(0, 1), (1, 1)];
    let (_, _, in_force) = explore(Scenario { orders, restored: Some(1), ..Scenario::default() });
    assert!(in_force[1] > 0);
}

#[test]
fn a_change_of_stewards_changes_no_row() {
    let orders = &[(0, 1), (2, 1)];
    let (_, _, in_force) = explore(Scenario { orders, amending: &[0, 1], ..Scenario::default() });
    assert!(in_force[1] > 0);
}
