//! What `steward status` says of the copies that holders have taken on one operator's word.

use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use shelf_server::steward::Unpaid;
use shelf_store::SLOT_BYTES;

#[derive(Serialize)]
pub struct UnpaidStatus {
    operator: String,
    bytes: u64,
    /// Its budget with the holders that have charged it.
    budget_bytes: u64,
    holders: usize,
    holders_refusing: usize,
}

impl UnpaidStatus {
    pub fn new(unpaid: &Unpaid) -> Self {
        Self {
            operator: unpaid.operator.to_string(),
            bytes: unpaid.copies.saturating_mul(SLOT_BYTES as u64),
            budget_bytes: unpaid.limit.saturating_mul(SLOT_BYTES as u64),
            holders: unpaid.holders,
            holders_refusing: unpaid.refusing,
        }
    }

    /// What to do, if holders turn the operator's blocks down.
    pub fn problem(&self) -> Option<String> {
        let Self { operator, holders_refusing, .. } = self;
        (*holders_refusing > 0).then(|| {
            format!(
                "{holders_refusing} holders turn down blocks that only operator {operator} has, as \
                 its budget is used up. If most holders were lost, these may be last copies: keep that \
                 operator's servers, add room where holders are over 55% full, and then have those \
                 that refuse restart. Otherwise it is storing without a pass: revoke its servers"
            )
        })
    }
}

impl fmt::Display for UnpaidStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operator, bytes, budget_bytes, holders, .. } = self;
        let (used, budget) = (ByteSize(*bytes), ByteSize(*budget_bytes));
        write!(
            f,
            "operator {operator}: {holders} holders took {used} on its word alone, of {budget} allowed"
        )
    }
}
