//! What a wallet holds, and the records that change it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, StripeName};
use shelf_net::{
    identity::ServerId,
    records::State,
    token::{Issuer, KeyId, Period, Salt, bundle::Claim},
};
use zeroize::Zeroizing;

use super::batch::{Seed, next_seed, seed_of};

/// A batch's number, and a token's index in it.
pub type Place = (u32, usize);

/// A hash of the name of the stripe that a token was offered for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; 16]);

/// The tokens of one home, for every pass that it has been started with.
#[derive(Default)]
pub struct Contents {
    pub(super) batches: BTreeMap<u32, Batch>,
    pub(super) accounts: BTreeMap<(PassKey, KeyId), Account>,
    /// What a period's batches follow from, so that a backup from the period before can make them
    /// again. It moves on when one of its tokens is erased.
    pub(super) seeds: BTreeMap<(PassKey, Period), Seed>,
    /// The pass of the latest account that was read.
    last_pass: Option<PassKey>,
}

/// Tokens that are drawn together.
#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub period: Period,
    pub signers: Vec<KeyId>,
    pub tokens: Vec<Held>,
    /// The pass that drew it. It is saved as a record of its own.
    #[serde(skip)]
    pub owner: Option<PassKey>,
    /// The bundle that it is, or is a part of, unless a version before 0.6 drew it. It is saved as a
    /// record of its own.
    #[serde(skip)]
    pub claim: Option<Claim>,
    /// Its first token's place in the allowance. It is saved as a record of its own.
    #[serde(skip)]
    pub first: u32,
    /// Whether a majority have agreed to it, even if they are not the stewards any more. It is
    /// saved as a record of its own.
    #[serde(skip)]
    pub is_issued: bool,
}

/// One token.
#[derive(Clone, Serialize, Deserialize)]
pub struct Held {
    /// Of its key, and of its blinding.
    pub seed: Zeroizing<[u8; 32]>,
    /// One for each of the batch's signers. It is empty if that steward left this token out.
    pub signatures: Vec<Bytes>,
    pub usage: Usage,
    /// `None` while it is fresh, and if version 0.3 offered it. It is saved as a record of its own.
    #[serde(skip)]
    pub salt: Option<Salt>,
    /// The work that last offered it. It is saved as a record of its own.
    #[serde(skip)]
    pub purpose: Option<Tag>,
    /// Of an erased token, what the stewards who have yet to sign its batch were or will be sent.
    /// They sign a piece only if it is repeated exactly. Each is saved as a record of its own.
    #[serde(skip)]
    pub blinded: BTreeMap<KeyId, Bytes>,
}

/// How far a token has been used.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Usage {
    Fresh,
    /// It may have reached its witnesses.
    Offered(Tag),
    /// Its stripe was stored, for a publish that has not ended.
    Paid(Tag),
    /// Random bytes stand in its place, so that a later draw does not show how many were spent.
    Erased,
    /// Erased, because a copy of this home had spent it.
    Copied,
}

/// What one steward last said about this period's allowance.
#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub pass: PassKey,
    pub period: Period,
    pub allowance: u32,
    pub issued: u32,
    pub permit_seed: Zeroizing<[u8; 32]>,
    /// Whether all that could be drawn from it then was drawn.
    pub is_drawn: bool,
}

/// One change to a wallet.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Batch(u32, Batch),
    Signed {
        batch: u32,
        signer: KeyId,
        signatures: Vec<Bytes>,
    },
    Used(Place, Usage),
    Account(KeyId, Account),
    /// Version 0.3 wrote none. Its batches belong to the pass of the accounts beside them.
    Owner(u32, PassKey),
    /// Only read, like `Down` and `PredatesViews`. Versions 0.4 and 0.5 wrote them.
    View(Period, ServerId, Vec<[u8; 32]>),
    Salt(Place, Salt),
    Purpose(Place, Tag),
    Down(Vec<ServerId>),
    Blinded(Place, KeyId, Bytes),
    PredatesViews(u32),
    First(u32, u32),
    Issued(u32),
    Claim(u32, Claim),
    /// A batch that won no vote.
    Dropped(u32),
    Seed(PassKey, Period, Seed),
}

impl Tag {
    pub fn of(name: &StripeName) -> Self {
        let hash = blake3::derive_key("lanternshelf 2 wallet tag", &name.0);
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Usage {
    pub fn tag(self) -> Option<Tag> {
        match self {
            Self::Offered(tag) | Self::Paid(tag) => Some(tag),
            Self::Fresh | Self::Erased | Self::Copied => None,
        }
    }

    pub fn is_unspent(self) -> bool {
        matches!(self, Self::Fresh | Self::Offered(_))
    }

    pub(super) fn is_erased(self) -> bool {
        matches!(self, Self::Erased | Self::Copied)
    }
}

impl Held {
    pub fn new(seed: [u8; 32], usage: Usage) -> Self {
        let (signatures, salt, purpose, blinded) = Default::default();
        Self { seed: seed.into(), signatures, usage, salt, purpose, blinded }
    }
}

impl Batch {
    pub fn new(period: Period, tokens: Vec<Held>) -> Self {
        Self {
            period,
            signers: Vec::new(),
            tokens,
            owner: None,
            claim: None,
            first: 0,
            is_issued: false,
        }
    }

    pub fn places(&self) -> Range<u32> {
        self.first..self.first.saturating_add(self.tokens.len() as u32)
    }

    pub fn has_vote_of(&self, steward: &Issuer) -> bool {
        self.claim.as_ref().is_some_and(|it| it.vote_of(&steward.contact.id).is_some())
    }

    /// All but what its tokens save by themselves.
    pub fn records(&self, number: u32) -> Vec<Record> {
        let records = [
            Some(Record::Batch(number, self.clone())),
            self.owner.map(|pass| Record::Owner(number, pass)),
            self.claim.as_ref().map(|_| Record::First(number, self.first)),
            self.claim.clone().map(|claim| Record::Claim(number, claim)),
            self.is_issued.then_some(Record::Issued(number)),
        ];
        records.into_iter().flatten().collect()
    }

    /// The same tokens, in batches of at most `size` that share its claim.
    pub fn parts(mut self, size: usize) -> Vec<Self> {
        let tokens = std::mem::take(&mut self.tokens);
        let part = |tokens: &[Held]| {
            let part = Self { tokens: tokens.to_vec(), ..self.clone() };
            self.first = part.places().end;
            part
        };
        tokens.chunks(size).map(part).collect()
    }

    /// How many of `keys` have signed it.
    pub fn votes(&self, keys: &[KeyId]) -> usize {
        keys.iter().filter(|key| self.signers.contains(key)).count()
    }

    /// How many of `keys` have signed the token at `index`, or did before it was erased.
    pub fn votes_for(&self, index: usize, keys: &[KeyId]) -> usize {
        let signatures = self.signers.iter().zip(&self.tokens[index].signatures);
        self.votes(keys)
            - signatures.filter(|(key, it)| it.is_empty() && keys.contains(key)).count()
    }

    /// How many of its tokens `test` picks.
    pub fn count(&self, test: impl Fn(Usage) -> bool) -> u32 {
        self.tokens.iter().filter(|held| test(held.usage)).count() as u32
    }
}

impl Contents {
    /// The batches that `pass` has drawn for `period`, with their numbers.
    pub(super) fn batches_of(
        &self,
        pass: PassKey,
        period: Period,
    ) -> impl Iterator<Item = (u32, &Batch)> + Clone {
        let batches = self.batches.iter().map(|(number, batch)| (*number, batch));
        batches.filter(move |(_, batch)| batch.period == period && batch.owner == Some(pass))
    }

    pub(super) fn next_number(&self) -> u32 {
        self.batches.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    /// Cuts up the batches that have more than `size` tokens. It changes every token's place.
    pub(super) fn split_batches(&mut self, size: usize) {
        let batches = std::mem::take(&mut self.batches).into_values();
        for part in batches.flat_map(|it| it.parts(size)) {
            self.batches.insert(self.next_number(), part);
        }
    }

    /// Every token, with its place.
    pub(super) fn tokens(&self) -> impl Iterator<Item = (Place, &Held)> + Clone {
        self.batches.iter().flat_map(|(number, batch)| {
            batch.tokens.iter().enumerate().map(|(index, held)| ((*number, index), held))
        })
    }

    pub(super) fn held_mut(&mut self, (batch, index): Place) -> Option<&mut Held> {
        self.batches.get_mut(&batch)?.tokens.get_mut(index)
    }

    /// Makes sure that this batch's tokens follow from no seed that is kept.
    pub(super) fn leave_seed_of(&mut self, number: u32) {
        let batch = &self.batches[&number];
        let kept = batch.owner.and_then(|pass| self.seeds.get_mut(&(pass, batch.period)));
        if let Some((kept, Claim { slot: bundle, .. })) = kept.zip(batch.claim.as_ref())
            && let Some(used) = seed_of(kept, &bundle.places, bundle.tag)
        {
            *kept = next_seed(&used);
        }
    }

    /// Changes a token, unless it has been erased.
    fn edit(&mut self, place: Place, change: impl FnOnce(&mut Held)) {
        if let Some(held) = self.held_mut(place).filter(|held| !held.usage.is_erased()) {
            change(held);
        }
    }

    pub(super) fn forget_before(&mut self, oldest: Period) {
        self.batches.retain(|_, batch| batch.period >= oldest);
        self.accounts.retain(|_, account| account.period >= oldest);
        self.seeds.retain(|(_, period), _| *period >= oldest);
    }
}

impl State for Contents {
    type Record = Record;

    fn apply(&mut self, record: Record) {
        match record {
            Record::Batch(number, batch) => {
                self.batches.insert(number, Batch { owner: self.last_pass, ..batch });
            }
            Record::Owner(number, pass) => {
                self.batches.entry(number).and_modify(|batch| batch.owner = Some(pass));
            }
            Record::First(number, place) => {
                self.batches.entry(number).and_modify(|batch| batch.first = place);
            }
            Record::Claim(number, claim) => {
                self.batches.entry(number).and_modify(|batch| batch.claim = Some(claim));
            }
            Record::Dropped(number) => drop(self.batches.remove(&number)),
            Record::Seed(pass, period, seed) => drop(self.seeds.insert((pass, period), seed)),
            Record::Issued(number) => {
                self.batches.entry(number).and_modify(|batch| batch.is_issued = true);
            }
            Record::View(..) | Record::Down(_) | Record::PredatesViews(_) => {}
            Record::Signed { batch, signer, signatures } => {
                let Some(batch) = self.batches.get_mut(&batch) else { return };
                batch.signers.push(signer);
                for (held, signature) in batch.tokens.iter_mut().zip(signatures) {
                    held.signatures.extend((!held.usage.is_erased()).then_some(signature));
                    held.blinded.remove(&signer);
                }
            }
            Record::Used(place, usage) => self.edit(place, |held| held.usage = usage),
            Record::Salt(place, salt) => self.edit(place, |held| held.salt = Some(salt)),
            Record::Purpose(place, tag) => self.edit(place, |held| held.purpose = Some(tag)),
            Record::Blinded(place, signer, message) => {
                drop(self.held_mut(place).map(|held| held.blinded.insert(signer, message)));
            }
            Record::Account(signer, account) => {
                for batch in self.batches.values_mut().filter(|it| it.period == account.period) {
                    batch.owner.get_or_insert(account.pass);
                }
                self.last_pass = Some(account.pass);
                self.accounts.insert((account.pass, signer), account);
            }
        }
    }

    fn records(&self) -> Vec<Record> {
        let batches = self.batches.iter().flat_map(|(number, it)| it.records(*number));
        let seeds =
            self.seeds.iter().map(|(&(pass, period), it)| Record::Seed(pass, period, it.clone()));
        let accounts = self.accounts.iter().map(|((_, id), it)| Record::Account(*id, it.clone()));
        let details = self.tokens().flat_map(|(place, held)| {
            let salt = held.salt.map(|salt| Record::Salt(place, salt));
            let purpose = held.purpose.map(|tag| Record::Purpose(place, tag));
            let blinded = held.blinded.iter();
            let blinded = blinded.map(move |(id, it)| Record::Blinded(place, *id, it.clone()));
            blinded.chain(salt).chain(purpose)
        });
        batches.chain(seeds).chain(details).chain(accounts).collect()
    }
}

#[cfg(test)]
mod tests {
    use shelf_format::Pass;
    use shelf_net::{token::bundle::Bundle, wire};

    use super::*;

    const PERIOD: Period = Period(700);

    fn account(pass: PassKey) -> Record {
        let (allowance, issued, permit_seed) = (9, 9, [0; 32].into());
        let account =
            Account { pass, period: PERIOD, allowance, issued, permit_seed, is_drawn: true };
        Record::Account(wire::decode(&[1; 8]).unwrap(), account)
    }

    fn batch(number: u32, size: u8) -> Record {
        let tokens = (0..size).map(|seed| Held::new([seed; 32], Usage::Fresh)).collect();
        Record::Batch(number, Batch::new(PERIOD, tokens))
    }

    fn read(records: Vec<Record>) -> Contents {
        let mut contents = Contents::default();
        records.iter().for_each(|it| contents.apply(wire::decode(&wire::encode(it)).unwrap()));
        contents
    }

    #[test]
    fn batches_of_version_0_3_go_to_the_pass_that_drew_them_and_stay_with_it() {
        let [first, second] = [1, 2].map(|seed| Pass::rationed([seed; 32]).key());
        let sizes = |contents: &Contents| {
            let of = |pass| contents.batches_of(pass, PERIOD).map(|(_, it)| it.tokens.len());
            [first, second].map(|pass| of(pass).collect::<Vec<_>>())
        };
        // A rewritten file has its batches first, and an appended batch follows its accounts.
        let old = vec![batch(0, 3), account(first), batch(1, 1), account(second), batch(2, 2)];
        let mut contents = read(old);
        assert_eq!(sizes(&contents), [vec![3, 1], vec![2]]);
        contents.split_batches(2);
        assert_eq!(sizes(&read(contents.records())), [vec![2, 1, 1], vec![2]]);
    }

    #[test]
    fn the_records_that_version_0_4_added_keep_their_bytes() {
        let (pass, steward) = (Pass::rationed([1; 32]).key(), [2; 32]);
        let view = Record::View(PERIOD, wire::decode(&steward).unwrap(), Vec::new());
        let pinned: [(Record, &[&[u8]]); 4] = [
            (Record::Used((3, 9), Usage::Copied), &[&[2, 3, 9, 4]]),
            (Record::Owner(3, pass), &[&[4, 3], &pass.0.0]),
            (view, &[&[5, 188, 5], &steward, &[0]]),
            (Record::Salt((3, 9), [7; 16]), &[&[6, 3, 9], &[7; 16]]),
        ];
        for (record, bytes) in pinned {
            assert_eq!(wire::encode(&record), bytes.concat());
        }
    }

    #[test]
    fn the_records_that_version_0_5_added_keep_their_bytes() {
        let (steward, key) = (wire::decode(&[2; 32]).unwrap(), wire::decode(&[1; 8]).unwrap());
        let pinned: [(Record, &[&[u8]]); 6] = [
            (Record::Issued(3), &[&[12, 3]]),
            (Record::First(3, 9), &[&[11, 3, 9]]),
            (Record::PredatesViews(3), &[&[10, 3]]),
            (Record::Purpose((3, 9), Tag([7; 16])), &[&[7, 3, 9], &[7; 16]]),
            (Record::Down(vec![steward]), &[&[8, 1], &[2; 32]]),
            (Record::Blinded((3, 9), key, vec![5].into()), &[&[9, 3, 9], &[1; 8], &[1, 5]]),
        ];
        for (record, bytes) in pinned {
            assert_eq!(wire::encode(&record), bytes.concat());
        }
    }

    #[test]
    fn the_records_that_version_0_6_added_keep_their_bytes() {
        let (steward, key) = (wire::decode(&[2; 32]).unwrap(), wire::decode(&[1; 8]).unwrap());
        let bundle = Bundle { places: 4..9, tag: [5; 8], pieces: vec![(key, vec![[6; 16]])] };
        let claim = Claim { slot: bundle, votes: vec![(steward, wire::decode(&[7; 64]).unwrap())] };
        let pass = Pass::rationed([1; 32]).key();
        let pinned: [(Record, &[&[u8]]); 3] = [
            (
                Record::Claim(3, claim),
                &[&[13, 3, 4, 9], &[5; 8], &[1], &[1; 8], &[1], &[6; 16], &[1], &[2; 32], &[7; 64]],
            ),
            (Record::Dropped(3), &[&[14, 3]]),
            (Record::Seed(pass, PERIOD, [8; 32].into()), &[&[15], &pass.0.0, &[188, 5], &[8; 32]]),
        ];
        for (record, bytes) in pinned {
            assert_eq!(wire::encode(&record), bytes.concat());
        }
    }

    #[test]
    fn a_salt_stays_with_its_token_until_that_is_erased() {
        let salts = |contents: &Contents| {
            let batches = read(contents.records()).batches.into_values();
            Vec::from_iter(batches.flat_map(|it| it.tokens).map(|held| held.salt))
        };
        let mut contents = read(vec![batch(0, 3), Record::Salt((0, 2), [7; 16])]);
        contents.split_batches(2);
        assert_eq!(salts(&contents), [None, None, Some([7; 16])]);
        *contents.held_mut((1, 0)).unwrap() = Held::new([0; 32], Usage::Erased);
        assert_eq!(salts(&contents), [None; 3]);
    }
}
