//! Signed proof that a block is on a server's disk, and what a publisher demands of it (R3, R16).

use serde::{Deserialize, Serialize};
use shelf_format::{
    BlockAddress, COLUMNS, DATA_COLUMNS, PARITY_COLUMNS, StripeName, signing::Signature,
};

use crate::{
    identity::{Identity, ServerId},
    placement::{COPIES, PER_HOUSE, Placement},
    roster::{Member, Roster},
    safety,
};

/// It bounds the signatures that a courier can make a client check.
const RECEIPTS_MAX: usize = COLUMNS * COPIES;
/// So many of a stripe's blocks may have a copy past their candidates, where those are full.
pub const FAR_COLUMNS_MAX: usize = PARITY_COLUMNS / 2;

/// Chosen by whoever wants the receipt, so that an old one cannot be replayed.
pub type Nonce = [u8; 16];

/// One holder's signature for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub server: ServerId,
    pub signature: Signature,
}

/// What a receipt attests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The copy is durable, but may give way when its room is needed (R17).
    Staged,
    /// The copy is readable now, and will not expire.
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

/// Why a stripe's receipts are not enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    #[error("a block has receipts from {got} independent holders, and needs {COPIES}")]
    TooFewCopies { got: usize },
    #[error("too few blocks are with one of their rightful holders")]
    Misplaced,
    #[error("the loss of the largest tenth of the servers would destroy the stripe")]
    Exposed,
    #[error("a courier sent more receipts than a stripe needs")]
    TooMany,
}

impl Receipt {
    /// Only for a block that is durable (R5).
    pub fn sign(identity: &Identity, address: &BlockAddress, nonce: &Nonce, stage: Stage) -> Self {
        let signature = identity.sign(stage.label(), &statement(address, nonce));
        Self { server: ServerId::of(identity), signature }
    }

    /// Whether `self.server` signed for this block, nonce and stage.
    pub fn holds(&self, address: &BlockAddress, nonce: &Nonce, stage: Stage) -> bool {
        self.server.signed(stage.label(), &statement(address, nonce), &self.signature)
    }
}

impl Stage {
    fn label(self) -> &'static str {
        match self {
            Self::Staged => "lanternshelf 2 staged receipt",
            Self::Sealed => "lanternshelf 2 sealed receipt",
        }
    }
}

impl StripeReceipts {
    /// Adds a receipt for one column.
    pub fn add(&mut self, column: u8, receipt: Receipt) {
        self.0.push(Entry { column, hint: hint(&receipt.server), signature: receipt.signature });
    }

    /// Checks that each block is with three servers that its placement allows together.
    ///
    /// Enough columns to rebuild the stripe must also be with a rightful holder. That alone does
    /// not keep a courier from parking it with its friends, so seals are also seconded. As many must have a copy outside the largest
    /// tenth of the servers (P3). A few that have a rightful holder may have another far away.
    pub fn check(
        &self,
        stripe: &StripeName,
        nonce: &Nonce,
        roster: &Roster,
        stage: Stage,
    ) -> Result<(), Shortfall> {
        self.moved_columns(stripe, nonce, roster, stage).map(drop)
    }

    /// After the same [check](Self::check), how many columns some fallback has signed for.
    pub fn moved_columns(
        &self,
        stripe: &StripeName,
        nonce: &Nonce,
        roster: &Roster,
        stage: Stage,
    ) -> Result<usize, Shortfall> {
        if self.0.len() > RECEIPTS_MAX {
            return Err(Shortfall::TooMany);
        }
        let (mut well_placed, mut exposed, mut far) = (0, 0, 0);
        let mut moved = 0;
        for column in 0..COLUMNS as u8 {
            let address = BlockAddress { stripe: *stripe, column };
            let placement = Placement::deep(roster.ring(), address.position());
            let has_signed = |member: &Member| self.has(&member.id(), &address, nonce, stage);
            let mut signers = placement.choose(has_signed);
            let is_rightful =
                signers.first().is_some_and(|it| placement.is_rightful(roster.ring(), it));
            if signers.len() == PER_HOUSE && is_rightful && far < FAR_COLUMNS_MAX {
                signers = Placement::wide(roster.ring(), address.position()).choose(has_signed);
                far += 1;
            }
            if signers.len() < COPIES {
                return Err(Shortfall::TooFewCopies { got: signers.len() });
            }
            well_placed += usize::from(is_rightful);
            let is_moved = signers.iter().any(|it| !placement.is_rightful(roster.ring(), it));
            moved += usize::from(is_moved);
            exposed += usize::from(roster.ring().tenth().has_all(&signers));
        }
        if well_placed < DATA_COLUMNS {
            Err(Shortfall::Misplaced)
        } else if safety::destroys_stripe(exposed) {
            Err(Shortfall::Exposed)
        } else {
            Ok(moved)
        }
    }

    /// Whether one of these is `server`'s receipt for this block, nonce and stage.
    pub fn has(
        &self,
        server: &ServerId,
        address: &BlockAddress,
        nonce: &Nonce,
        stage: Stage,
    ) -> bool {
        let server = *server;
        let mut theirs =
            self.0.iter().filter(|it| it.column == address.column && it.hint == hint(&server));
        theirs.any(|it| Receipt { server, signature: it.signature }.holds(address, nonce, stage))
    }
}

fn statement(address: &BlockAddress, nonce: &Nonce) -> Vec<u8> {
    [&address.stripe.0[..], &[address.column], nonce].concat()
}

pub(crate) fn hint(server: &ServerId) -> [u8; 4] {
    *server.as_bytes().first_chunk().expect("an id has 32 bytes")
}
