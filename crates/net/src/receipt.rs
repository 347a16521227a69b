//! Signed proof that a block is on a server's disk, and what a publisher demands of it (R3).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS, StripeName, signing::Signature};

use crate::{
    identity::{Identity, ServerId},
    ring::DEPTH,
    roster::{House, Member, Roster},
};

const LABEL: &str = "lanternshelf 1 receipt";
/// Twice what sealing needs. It bounds the signatures that a courier can make a client check.
const RECEIPTS_MAX: usize = 2 * COLUMNS * Stage::Sealed.copies();

/// Chosen by whoever wants the receipt, so that an old one cannot be replayed.
pub type Nonce = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub server: ServerId,
    pub signature: Signature,
}

/// How far a publish has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Uploaded, with two copies.
    Staged,
    /// Saved.
    Sealed,
}

/// The receipts for all columns of one stripe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeReceipts(Vec<Entry>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    column: u8,
    /// The start of the server's id. The ring narrows it to a few, and the signature to one.
    hint: [u8; 4],
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    #[error("a block has receipts from {got} independent servers, and needs {needed}")]
    TooFewCopies { got: usize, needed: usize },
    #[error("too few blocks are on the servers that the ring chose first")]
    TooFewFirstChoices,
    #[error("a courier sent more receipts than a stripe can need")]
    TooMany,
}

impl Receipt {
    /// Only for a block that is durable (R5).
    pub fn sign(identity: &Identity, address: &BlockAddress, nonce: &Nonce) -> Self {
        let signature = identity.sign(LABEL, &statement(address, nonce));
        Self { server: ServerId::of(identity), signature }
    }

    /// Whether `self.server` signed for this block and nonce.
    pub fn holds(&self, address: &BlockAddress, nonce: &Nonce) -> bool {
        self.server.signed(LABEL, &statement(address, nonce), &self.signature)
    }
}

impl Stage {
    /// How many operators must hold each block.
    pub const fn copies(self) -> usize {
        match self {
            Self::Staged => 2,
            Self::Sealed => 3,
        }
    }
}

impl StripeReceipts {
    pub fn add(&mut self, column: u8, receipt: Receipt) {
        self.0.push(Entry { column, hint: hint(&receipt.server), signature: receipt.signature });
    }

    /// Checks that each block is with enough operators, on servers that the ring allows for it.
    ///
    /// Enough columns to rebuild the stripe must also be with a house's first choice, so that a
    /// courier cannot park a file with its friends.
    pub fn check(
        &self,
        stripe: &StripeName,
        nonce: &Nonce,
        roster: &Roster,
        stage: Stage,
    ) -> Result<(), Shortfall> {
        if self.0.len() > RECEIPTS_MAX {
            return Err(Shortfall::TooMany);
        }
        let mut well_placed = 0;
        for column in 0..COLUMNS as u8 {
            let signers = self.signers(&BlockAddress { stripe: *stripe, column }, nonce, roster);
            let operators: BTreeSet<_> =
                signers.iter().map(|(_, member)| &member.operator).collect();
            if operators.len() < stage.copies() {
                return Err(Shortfall::TooFewCopies {
                    got: operators.len(),
                    needed: stage.copies(),
                });
            }
            well_placed += usize::from(signers.iter().any(|(rank, _)| *rank == 0));
        }
        if well_placed < DATA_COLUMNS { Err(Shortfall::TooFewFirstChoices) } else { Ok(()) }
    }

    /// The allowed servers that signed for this block, each with its rank in its house.
    fn signers<'a>(
        &self,
        address: &BlockAddress,
        nonce: &Nonce,
        roster: &'a Roster,
    ) -> Vec<(usize, &'a Member)> {
        let entries: Vec<_> =
            self.0.iter().filter(|entry| entry.column == address.column).collect();
        let position = address.position();
        let allowed = House::ALL
            .into_iter()
            .flat_map(|house| roster.ring().candidates(position, house).take(DEPTH).enumerate());
        let signed = |server: ServerId| {
            let mut theirs = entries.iter().filter(|entry| entry.hint == hint(&server));
            theirs.any(|entry| Receipt { server, signature: entry.signature }.holds(address, nonce))
        };
        allowed.filter(|(_, member)| signed(member.contact.id)).collect()
    }
}

fn statement(address: &BlockAddress, nonce: &Nonce) -> Vec<u8> {
    [&address.stripe.0[..], &[address.column], nonce].concat()
}

fn hint(server: &ServerId) -> [u8; 4] {
    *server.as_bytes().first_chunk().expect("an id has 32 bytes")
}
