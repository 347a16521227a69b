//! Turns units into sealed pieces, on all cores.

use crate::layout::{
    Base, PIECE_BYTES, Unit, coding,
    node::Entry,
    piece::{Print, Salt, print_of},
};

/// A unit with its content, which lies at `offset` of the publication.
pub(super) struct Uncoded {
    pub(super) unit: Unit,
    pub(super) offset: u64,
    pub(super) plain: Vec<u8>,
}

pub(super) enum Made {
    New(Entry, Vec<u8>),
    /// The base has it, under this number.
    Old(usize),
}

pub(super) struct Sealer {
    pub(super) salt: Salt,
    pub(super) is_tree: bool,
}

impl Sealer {
    /// Encrypts `stored`, which is `plain` or a shorter form of it.
    pub(super) fn seal(
        &self,
        (level, offset): (u8, u64),
        plain: &[u8],
        print: Option<Print>,
        mut stored: Vec<u8>,
    ) -> Made {
        let own = print.map(|print| self.salt.own(level, offset, print));
        let hash =
            own.map_or_else(|| self.salt.hash(level, offset, plain), |it| it.hash(level, plain));
        match own {
            Some(own) => own.cipher(&hash, &mut stored),
            None => self.salt.cipher(&hash, &mut stored),
        }
        let (stored_bytes, content_bytes) = (stored.len() as u16, plain.len() as u64);
        Made::New(Entry { hash, stored_bytes, content_bytes, own, label: None }, stored)
    }

    /// The pieces of each unit.
    pub(super) fn seal_all(&self, units: &[Uncoded], base: &Base) -> Vec<Vec<Made>> {
        crate::cores::map(units, |unit| self.pieces(unit.offset, &unit.plain, base))
    }

    fn pieces(&self, offset: u64, plain: &[u8], base: &Base) -> Vec<Made> {
        let print = self.is_tree.then(|| print_of(plain));
        if let Some(number) = print.and_then(|print| base.find(0, plain, print, 0)) {
            return vec![Made::Old(number)];
        }
        let is_old = |part| base.find(0, part, print_of(part), 0).is_some();
        let may_be_old = self.is_tree && base.count() > 0 && plain.len() > PIECE_BYTES;
        if !(may_be_old && plain.chunks(PIECE_BYTES).all(is_old))
            && let Some(stored) = coding::pack(plain, offset)
        {
            return vec![self.seal((0, offset), plain, print, stored)];
        }
        let parts = (offset..).step_by(PIECE_BYTES).zip(plain.chunks(PIECE_BYTES));
        parts.flat_map(|(offset, part)| self.pieces(offset, part, base)).collect()
    }
}
