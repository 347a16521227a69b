//! N1 to N4: what each node's roster says, against what the stewards were told to vote for.

use std::collections::{BTreeMap, BTreeSet};

use shelf_format::PassKey;
use shelf_net::{
    identity::ServerId,
    roster::{PassState, Roster},
};

use super::Promise;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Server(ServerId),
    Pass(PassKey),
    FrontPage,
}

/// No story gives a subject the same value twice, so a value that returns has gone back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    /// No row, or a revoked server.
    Nothing,
    Admitted,
    Current,
    Retired,
    Page(Vec<u8>),
}

pub type Row = (Subject, Value);

#[derive(Default)]
pub struct Watch {
    subjects: BTreeSet<Subject>,
    votes: BTreeMap<Row, BTreeSet<ServerId>>,
    /// The rows for which a majority of the stewards in office have voted.
    backed: BTreeSet<Row>,
    /// The last decision on each subject, and the rows that were backed only later.
    due: BTreeMap<Subject, BTreeSet<Value>>,
    /// The values that each node has shown for each subject, in order.
    shown: BTreeMap<(ServerId, Subject), Vec<Value>>,
}

impl Subject {
    pub fn value_in(&self, roster: &Roster) -> Value {
        match self {
            Self::Server(id) => roster.admitted(id).map_or(Value::Nothing, |_| Value::Admitted),
            Self::Pass(key) => match roster.pass(key) {
                PassState::Current => Value::Current,
                PassState::Retired => Value::Retired,
                PassState::Unknown => Value::Nothing,
            },
            Self::FrontPage => {
                roster.front_page().map_or(Value::Nothing, |it| Value::Page(it.into()))
            }
        }
    }
}

impl Watch {
    /// Watches a subject from now on, whose value is the one in `roster`.
    pub fn add(&mut self, subject: Subject, roster: &Roster) {
        if self.subjects.insert(subject) {
            let value = subject.value_in(roster);
            self.backed.extend((value != Value::Nothing).then(|| (subject, value.clone())));
            self.decide((subject, value));
        }
    }

    pub fn vote(&mut self, row: Row, steward: ServerId, council: &[ServerId]) {
        let voters = self.votes.entry(row.clone()).or_default();
        voters.insert(steward);
        if 2 * council.iter().filter(|it| voters.contains(it)).count() > council.len() {
            self.allow(row);
        }
    }

    /// The row may come into force, as the revocation of a server that has retired does.
    pub fn allow(&mut self, row: Row) {
        if self.backed.insert(row.clone()) {
            self.due.entry(row.0).or_default().insert(row.1);
        }
    }

    /// The row is in force, and must stay so.
    pub fn decide(&mut self, (subject, value): Row) {
        let waiting = self.backed.iter().filter(|it| it.0 == subject && !self.was_shown(it));
        let due = waiting.map(|it| it.1.clone()).chain([value]).collect();
        self.due.insert(subject, due);
    }

    /// Call when a node starts from an older roster.
    pub fn forget(&mut self, node: &ServerId) {
        self.shown.retain(|(id, _), _| id != node);
    }

    pub fn look(&mut self, node: ServerId, roster: &Roster) -> Result<(), (Promise, String)> {
        let mut verdict = Ok(());
        for subject in &self.subjects {
            let (shown, value) =
                (self.shown.entry((node, *subject)).or_default(), subject.value_in(roster));
            if shown.last() == Some(&value) || (shown.is_empty() && value == Value::Nothing) {
                continue;
            }
            let row = (*subject, value.clone());
            let is_erased = value == Value::Nothing && !matches!(subject, Subject::Server(_));
            if shown.contains(&value) || is_erased {
                verdict =
                    Err((Promise::N2, format!("{row:?} came back on {node:?} after {shown:?}")));
            } else if !self.backed.contains(&row) {
                let votes = self.votes.get(&row).map_or(0, BTreeSet::len);
                let promise = if votes == 0 { Promise::N1 } else { Promise::N4 };
                verdict = Err((promise, format!("{row:?} is in force with {votes} votes")));
            }
            shown.push(value);
        }
        verdict
    }

    /// N3, for a node that has had time to catch up.
    pub fn check_settled(&self, roster: &Roster) -> super::Verdict {
        match self.due.iter().find(|(subject, due)| !due.contains(&subject.value_in(roster))) {
            Some((it, due)) => Err(format!("{it:?} is {:?}, not {due:?}", it.value_in(roster))),
            None => Ok(()),
        }
    }

    fn was_shown(&self, (subject, value): &Row) -> bool {
        self.shown.iter().any(|((_, it), shown)| it == subject && shown.contains(value))
    }
}
