//! What reporters were told, and what that means for their next command and for every follower.

use std::collections::BTreeSet;

/// A command, by its place in [`Model::targets`]. Each has a title of its own.
pub type Command = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Told {
    pub edition: u64,
    pub number: u64,
    pub command: Command,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    /// For each command, the one whose entry it corrects.
    pub targets: Vec<Option<Command>>,
    /// On any branch.
    pub told: BTreeSet<Told>,
    /// On the branches that the running holders have.
    pub live: BTreeSet<Told>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Number(u64),
    /// With the number of the story's newest version.
    Outdated(u64),
    Shared,
    /// With the number that it shares.
    Contested(u64),
    Gap,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub told: Told,
    pub is_replaced: bool,
    pub current: Command,
    pub is_new: bool,
    pub is_disowned: bool,
}

#[derive(Clone, Debug)]
pub enum Event {
    Post {
        command: Command,
        /// The number that it corrects, if it gave no short hash.
        bare: Option<u64>,
        are_pages_hidden: bool,
        /// It has been told nothing before.
        is_new_desk: bool,
        answer: Answer,
    },
    List {
        rows: Vec<Row>,
        /// The follower has no doubt, and the last change has had time to reach it.
        is_up_to_date: bool,
        /// What lists of earlier runs have shown, if it has followed from the start.
        shown: Option<BTreeSet<(u64, Command)>>,
    },
    Closing {
        listed: BTreeSet<(u64, Command)>,
        gap: Option<u64>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A repeat prints its number, or names its story's newest version.
    Repeat,
    /// A desk is never given a number that another entry has, unless it was told so before.
    Guess,
    /// A correction is of one entry, which is current.
    Correction,
    /// Any other post gets the next number, unless a page is out of reach.
    Number,
    /// A follower lists only what reporters were told, once.
    Invented,
    /// One that is up to date lists all of it.
    Hidden,
    /// It agrees with the reporters on each story's current version.
    Current,
    /// An entry is new until a list has shown it.
    New,
    /// A closing lists each confirmed entry or warns, and disowns none.
    Closing,
}

impl Told {
    pub fn name(&self) -> (u64, Command) {
        (self.number, self.command)
    }
}

impl Model {
    pub fn last(&self) -> u64 {
        self.live.iter().map(|it| it.number).max().unwrap_or(0)
    }

    pub fn judge(&self, event: &Event) -> Result<(), Rule> {
        match event {
            Event::Post { answer: Answer::Gap, are_pages_hidden: true, .. } => Ok(()),
            &Event::Post { command, bare, answer, is_new_desk, .. } => {
                let is_guess = |number| is_new_desk && self.is_shared(Some(number));
                match answer {
                    Answer::Number(number) if is_guess(number) => Err(Rule::Guess),
                    Answer::Contested(number) if is_guess(number) => {
                        self.judge_post(command, bare, Answer::Number(number))
                    }
                    _ => self.judge_post(command, bare, answer),
                }
            }
            Event::List { rows, is_up_to_date, shown } => {
                let is_right = |row: &Row| {
                    shown.as_ref().is_none_or(|it| it.contains(&row.told.name()) != row.is_new)
                };
                self.judge_list(rows, *is_up_to_date)?;
                ensure(rows.iter().all(is_right), Rule::New)
            }
            Event::Closing { listed, gap } => {
                let is_said = |it: &Told| listed.contains(&it.name()) || Some(it.number) <= *gap;
                ensure(self.live.iter().all(is_said), Rule::Closing)
            }
        }
    }

    fn judge_post(&self, command: Command, bare: Option<u64>, answer: Answer) -> Result<(), Rule> {
        let numbers = |of| self.live.iter().filter(move |it| it.command == of).map(|it| it.number);
        let newest = self.current(command, &self.live);
        let names_newest = || numbers(newest).any(|it| answer == Answer::Outdated(it));
        if numbers(command).next().is_some() {
            let has_own = numbers(command).any(|it| answer == Answer::Number(it));
            ensure(if newest == command { has_own } else { names_newest() }, Rule::Repeat)
        } else if self.is_shared(bare) {
            ensure(answer == Answer::Shared, Rule::Correction)
        } else if self.targets[command].is_some_and(|it| it != newest) {
            ensure(names_newest(), Rule::Correction)
        } else {
            ensure(answer == Answer::Number(self.last() + 1), Rule::Number)
        }
    }

    fn is_shared(&self, number: Option<u64>) -> bool {
        let sharers = self.live.iter().filter(|it| Some(it.number) == number).map(|it| it.command);
        BTreeSet::from_iter(sharers).len() > 1
    }

    fn judge_list(&self, rows: &[Row], is_up_to_date: bool) -> Result<(), Rule> {
        let listed = BTreeSet::from_iter(rows.iter().map(|it| it.told));
        let names = BTreeSet::from_iter(listed.iter().map(Told::name));
        ensure(listed.is_subset(&self.told) && names.len() == rows.len(), Rule::Invented)?;
        ensure(rows.iter().all(|it| !it.is_disowned), Rule::Closing)?;
        if !is_up_to_date {
            return Ok(());
        }
        ensure(self.live.iter().all(|it| names.contains(&it.name())), Rule::Hidden)?;
        let is_right = |row: &Row| {
            let newest = self.current(row.told.command, &listed);
            (row.current, row.is_replaced) == (newest, newest != row.told.command)
        };
        // It may have only part of a branch that the running holders lack.
        ensure(!listed.is_subset(&self.live) || rows.iter().all(is_right), Rule::Current)
    }

    /// The latest of `entries` that is of the story of `command`, and that none of them corrects.
    fn current(&self, command: Command, entries: &BTreeSet<Told>) -> Command {
        let first = |it| std::iter::successors(Some(it), |it| self.targets[*it]).last();
        let stands = |it| entries.iter().all(|other| self.targets[other.command] != Some(it));
        let is_first = |it: &&Told| entries.range(..**it).all(|old| old.command != it.command);
        let mut all = entries.iter().filter(is_first).map(|it| it.command);
        all.rfind(|it| first(*it) == first(command) && stands(*it)).unwrap_or(command)
    }
}

fn ensure(holds: bool, rule: Rule) -> Result<(), Rule> {
    if holds { Ok(()) } else { Err(rule) }
}
