//! All that a node knows of the stewards' word: their chain, one snapshot, and their newest lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::{
    Amendment, BadUpdate, Delta, List, Network, Shelf, SignedList, Snapshot, Table, TableName, Tag,
    Update, Versions, legacy, update::News,
};

/// How many versions of each list are kept, to make differences from.
const LISTS_KEPT: usize = 16;

/// Nothing in it ever goes back. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Known {
    network: Arc<Network>,
    snapshot: Option<Snapshot>,
    /// The snapshot's table, or before the first one what `old_lists` add up to.
    table: Arc<Table>,
    /// The present stewards', by signer, oldest first.
    lists: BTreeMap<u8, Vec<SignedList>>,
    old_lists: BTreeMap<u8, legacy::SignedList>,
    /// A genuine snapshot that neither includes ours nor is included in it. Stewards merge the two.
    rival: Option<Snapshot>,
    /// The signers, or `None` for the table, where a difference did not fit. We ask for the whole.
    misfits: BTreeSet<Option<u8>>,
}

impl Known {
    pub fn new(network: Network) -> Self {
        let (snapshot, table, lists, old_lists, rival, misfits) = Default::default();
        Self { network: Arc::new(network), snapshot, table, lists, old_lists, rival, misfits }
    }

    /// What a file holds. Its snapshot and old lists may be from any of the network's councils.
    pub fn from_parts(
        network: Network,
        snapshot: Option<&Delta>,
        lists: Vec<SignedList>,
        old_lists: Vec<legacy::SignedList>,
    ) -> Result<Self, BadUpdate> {
        let mut known = Self::new(network);
        for list in old_lists {
            known.take_old_list(list)?;
        }
        if let Some(delta) = snapshot {
            known.check_seal(delta)?;
            known.put(delta.applied_to(None)?);
        }
        lists.into_iter().try_for_each(|list| known.take_list(list).map(drop))?;
        Ok(known)
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The rows in force.
    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    pub fn snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    pub fn rival(&self) -> Option<&Snapshot> {
        self.rival.as_ref()
    }

    /// The present stewards' newest lists, by signer.
    pub fn lists(&self) -> impl Iterator<Item = &SignedList> {
        self.lists.values().filter_map(|versions| versions.last())
    }

    pub fn old_lists(&self) -> impl Iterator<Item = &legacy::SignedList> {
        self.old_lists.values()
    }

    /// Each present steward's newest list, in either format.
    pub fn views(&self) -> Vec<Arc<List>> {
        let is_awaited = |it: &&legacy::SignedList| {
            !self.lists.contains_key(&it.steward)
                && self.network.steward_in(it.steward.into()).is_some()
        };
        let old = self.old_lists().filter(is_awaited).map(|it| Arc::new(it.view()));
        self.lists().map(|it| it.list.clone()).chain(old).collect()
    }

    /// Those whom a majority of the stewards list as silent.
    pub fn missed(&self) -> BTreeSet<Tag> {
        let mut votes =
            Vec::from_iter(self.views().iter().flat_map(|it| it.silent.iter().copied()));
        votes.sort();
        let agreed = votes.chunk_by(Tag::eq).filter(|it| it.len() >= self.network.majority());
        agreed.map(|it| it[0]).collect()
    }

    /// What to ask for updates with.
    pub fn versions(&self) -> Versions {
        let fitting = self.lists().filter(|it| !self.misfits.contains(&Some(it.steward)));
        Versions {
            amendments: self.network.amendments(),
            snapshot: self.table_name(),
            wants_whole: self.misfits.contains(&None),
            lists: fitting.map(|it| (it.steward, it.list.version)).collect(),
            old_lists: self.old_lists().map(|it| (it.steward, it.version())).collect(),
        }
    }

    /// The amendments after the first `after`, which tell where the stewards are.
    pub fn chain_since(&self, after: usize) -> Option<Update> {
        let amendments = self.network.chain.amendments.get(after..)?.to_vec();
        (!amendments.is_empty()).then_some(Update(News::Chain { after, amendments }))
    }

    /// What a node with `theirs` lacks of the lists.
    pub fn lists_since(&self, theirs: &Versions) -> Vec<Update> {
        let new = self.lists.iter().filter_map(|(signer, versions)| {
            let (last, base) = (versions.last()?, theirs.lists.get(signer));
            let from = versions.iter().position(|it| Some(&it.list.version) == base);
            let is_news = base < Some(&last.list.version);
            is_news.then(|| News::List(last.since(from.map_or(&[], |it| &versions[it..]))))
        });
        let old = self.old_lists().filter(|it| {
            theirs.snapshot.is_none() && theirs.old_lists.get(&it.steward) < Some(&it.version())
        });
        new.chain(old.cloned().map(News::OldList)).map(Update).collect()
    }

    /// The height from which a node with `theirs` needs our snapshot, if it does.
    pub fn base_for(&self, theirs: &Versions) -> Option<u64> {
        let ours = self.table_name()?;
        match theirs.snapshot {
            Some(theirs) if theirs == ours => None,
            // Each side must hold both, so that they reach a steward.
            Some(theirs) if self.rival().is_some_and(|it| it.seal.mark == theirs) => Some(0),
            Some(theirs) if theirs > ours => None,
            Some(name) if !theirs.wants_whole => Some(name.height),
            _ => Some(0),
        }
    }

    /// Whether the encoded update that begins with `start` is known to hold nothing new.
    pub fn has_update(&self, start: &[u8]) -> bool {
        match (postcard::take_from_bytes(start), postcard::take_from_bytes(start)) {
            (Ok(((0u8, name), _)), _) => Some(name) <= self.table_name(),
            (_, Ok(((1u8, signer, version), _))) => self.version_of(signer) >= Some(version),
            _ => false,
        }
    }

    /// Takes in an update, and says whether it was news. After an error nothing in force has
    /// changed: ask again with [`Self::versions`].
    pub fn apply(&mut self, update: Update) -> Result<bool, BadUpdate> {
        let (part, is_whole, outcome) = match update.0 {
            News::Chain { after, amendments } => return self.extend_chain(after, amendments),
            // A peer that has not heard of a steward's removal still passes its lists on.
            News::OldList(it) if self.network.steward_in(it.steward.into()).is_none() => {
                return Ok(false);
            }
            News::OldList(list) => return self.take_old_list(list),
            News::Table(delta) => (None, delta.base == 0, self.take_delta(&delta)),
            News::List(amended) => {
                let (signer, is_whole) = (amended.signed.steward, amended.returned.is_none());
                let list = amended.applied_to(self.lists.get(&signer).and_then(|it| it.last()));
                (Some(signer), is_whole, self.take_list(list))
            }
        };
        match (part, outcome) {
            (None, Err(BadUpdate::Damaged)) | (Some(_), Err(BadUpdate::Forged)) if !is_whole => {
                self.misfits.insert(part);
            }
            _ if is_whole || outcome == Ok(true) => _ = self.misfits.remove(&part),
            _ => {}
        }
        outcome
    }

    /// Takes in a whole list, and says whether it was news.
    pub fn take_list(&mut self, list: SignedList) -> Result<bool, BadUpdate> {
        let is_former = self.network.is_former(list.steward.into());
        if is_former || self.version_of(list.steward) >= Some(list.list.version) {
            return Ok(false);
        }
        list.check(&self.network)?;
        let versions = self.lists.entry(list.steward).or_default();
        versions.drain(..versions.len().saturating_sub(LISTS_KEPT - 1));
        versions.push(list);
        Ok(true)
    }

    /// Takes in the amendments that follow the first `after`, and says whether any was news. Those
    /// that we hold are final, so any others in their place are passed over.
    pub fn extend_chain(
        &mut self,
        after: usize,
        amendments: Vec<Amendment>,
    ) -> Result<bool, BadUpdate> {
        let known = self.network.amendments().checked_sub(after).ok_or(BadUpdate::Gap)?;
        if amendments.len() <= known {
            return Ok(false);
        }
        let mut network = Network::clone(&self.network);
        let mut new = amendments.into_iter().skip(known);
        new.try_for_each(|it| network.amend(it)).map_err(|_| BadUpdate::Forged)?;
        self.lists.retain(|signer, _| !network.is_former(usize::from(*signer)));
        (self.network, self.rival) = (Arc::new(network), None);
        self.count_old_lists();
        Ok(true)
    }

    /// The same under other settings and founders' addresses. `network` has the same chain.
    pub fn under(self, network: Network) -> Self {
        Self { network: Arc::new(network), ..self }
    }

    /// Adds what a file that the node was `given` has, and takes that file's settings. Every change
    /// of stewards that the node has seen stays, whatever the file says.
    pub fn merged_with(mut self, given: Self) -> Self {
        let mut network = Network::clone(&given.network);
        if network.extends(&self.network) {
            // The file's snapshot is taken while its signers are the stewards.
            let signers = given.table_name().map_or(0, |it| it.council);
            let _ = self.extend_chain(0, network.chain.amendments[..signers].to_vec());
        } else {
            network.stewards.clone_from(&self.network.stewards);
            network.chain.clone_from(&self.network.chain);
        }
        let _ = given.snapshot().map(|it| self.take_delta(&it.since(0)));
        let _ = self.extend_chain(0, network.chain.amendments.clone());
        given.lists_since(&self.versions()).into_iter().for_each(|it| _ = self.apply(it));
        self.under(network)
    }

    /// Only what a file holds.
    pub fn lasting(&self) -> Self {
        let lists = self.lists().map(|it| (it.steward, vec![it.clone()])).collect();
        Self { lists, rival: None, misfits: BTreeSet::new(), ..self.clone() }
    }

    /// Whether we hold all that a node with `theirs` does.
    pub fn has_all_of(&self, theirs: &Versions) -> bool {
        let ours = self.versions();
        let lags = |ours: &BTreeMap<_, _>, theirs: &BTreeMap<_, _>| {
            theirs.iter().any(|(signer, version)| ours.get(signer) < Some(version))
        };
        !(ours.amendments < theirs.amendments
            || ours.snapshot < theirs.snapshot
                && self.rival().map(|it| it.seal.mark) != theirs.snapshot
            || ours.snapshot.is_none() && lags(&ours.old_lists, &theirs.old_lists)
            || ours.amendments == theirs.amendments && lags(&ours.lists, &theirs.lists))
    }

    /// A time since 1970 that has passed, by the clocks of a majority of the stewards.
    pub fn signed_at(&self) -> Duration {
        let mut times = Vec::from_iter(self.views().iter().map(|it| it.signed_at));
        times.sort_unstable();
        Duration::from_secs(times.into_iter().nth_back(self.network.majority() - 1).unwrap_or(0))
    }

    fn table_name(&self) -> Option<TableName> {
        self.snapshot().map(|it| it.seal.mark)
    }

    fn version_of(&self, signer: u8) -> Option<u64> {
        Some(self.lists.get(&signer)?.last()?.list.version)
    }

    fn check_seal(&self, delta: &Delta) -> Result<(), BadUpdate> {
        let is_genuine = delta.seal.is_genuine(Shelf::Roster, &self.network);
        (is_genuine && !delta.seal.mark.is_handover).then_some(()).ok_or(BadUpdate::Forged)
    }

    fn take_delta(&mut self, delta: &Delta) -> Result<bool, BadUpdate> {
        let name = delta.seal.mark;
        match self.table_name() {
            Some(own) if name == own => return Ok(false),
            Some(own) if name < own && (delta.base > 0 || name.council < own.council) => {
                return Err(BadUpdate::Stale);
            }
            _ if self.rival().is_some_and(|it| it.seal.mark == name) => {
                return Err(BadUpdate::Rival);
            }
            _ => {}
        }
        self.check_seal(delta)?;
        // Former stewards' keys may have been stolen since. What they handed over is safe.
        if name.council < self.network.amendments()
            && self.network.handover().is_none_or(|it| it[Shelf::Roster as usize] != name.hash)
        {
            return Err(BadUpdate::Former);
        }
        let new = delta.applied_to(self.snapshot())?;
        let has_servers = |table: &Table| table.listings().next().is_some();
        let follows = match self.table_name() {
            // A later council starts from all that the last one's honest members had signed.
            Some(own) => name.council > own.council || new.table.includes(&self.table),
            // Stewards who have all lost the old lists must not empty the roster.
            None => has_servers(&new.table) || !has_servers(&self.table),
        };
        if !follows && self.snapshot.is_some() && self.table.includes(&new.table) {
            return Err(BadUpdate::Stale);
        }
        if !follows {
            self.rival = Some(new);
            return Err(BadUpdate::Rival);
        }
        self.put(new);
        Ok(true)
    }

    fn put(&mut self, snapshot: Snapshot) {
        self.rival.take_if(|it| snapshot.table.includes(&it.table));
        (self.table, self.snapshot) = (snapshot.table.clone(), Some(snapshot));
        self.old_lists.clear();
    }

    fn take_old_list(&mut self, list: legacy::SignedList) -> Result<bool, BadUpdate> {
        let own = self.old_lists.get(&list.steward).map(legacy::SignedList::version);
        if self.snapshot.is_some() || own >= Some(list.version()) {
            return Ok(false);
        }
        list.check(&self.network)?;
        self.old_lists.insert(list.steward, list);
        self.count_old_lists();
        Ok(true)
    }

    fn count_old_lists(&mut self) {
        if self.snapshot.is_none() {
            self.table = Arc::new(legacy::tally(&self.network, self.old_lists.values()));
        }
    }
}
