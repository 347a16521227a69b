//! What the person who runs a steward can tell its mint. Only the steward's own key may call.

use serde::{Deserialize, Serialize};
use shelf_format::PassKey;
use shelf_net::{identity::ServerId, rpc::Call, token::TOKEN_BYTES};

use super::{Grant, Mint, Record, StopState};

/// The most passes that one steward keeps, stopped ones included. Their list fits one call.
pub const PASSES_MAX: usize = 100_000;
/// The largest allowance, in bytes for each period. A client keeps about 2 MB for each GiB.
pub const ALLOWANCE_BYTES_MAX: u64 = 32 << 30;

/// Sets allowances, or stops passes. The reply counts those left alone because they were stopped.
#[derive(Serialize, Deserialize)]
pub struct SetGrants(pub Vec<(PassKey, Grant)>);

impl Call for SetGrants {
    const KIND: u8 = 43;
    type Reply = Result<usize, GrantError>;
}

/// Stops one pass, and tells whether the other stewards have recorded that.
#[derive(Serialize, Deserialize)]
pub struct StopPass(pub PassKey);

impl Call for StopPass {
    const KIND: u8 = 95;
    type Reply = Result<StopState, GrantError>;
}

/// Asks for every grant.
#[derive(Serialize, Deserialize)]
pub struct ListGrants;

impl Call for ListGrants {
    const KIND: u8 = 44;
    type Reply = Result<Vec<(PassKey, Grant)>, GrantError>;
}

/// Asks for the passes that this steward has stopped, and too few others. Each comes with the
/// tokens that it was granted before, if that is known.
#[derive(Serialize, Deserialize)]
pub struct ListLoneStops;

impl Call for ListLoneStops {
    const KIND: u8 = 97;
    type Reply = Result<Vec<(PassKey, Option<u32>)>, GrantError>;
}

/// Why a mint changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum GrantError {
    #[error("only the steward's own key can give it orders")]
    NotOwner,
    #[error("a steward keeps at most {PASSES_MAX} passes")]
    TooMany,
    #[error("an allowance is between 512 KiB and 32 GiB. Give its unit, as in 256MiB")]
    Allowance,
    #[error("the steward cannot save its ledger, so nothing changed; check its disk and log")]
    Disk,
}

impl Grant {
    /// The allowance that pays for `bytes` in each period.
    pub fn of_bytes(bytes: u64) -> Result<Self, GrantError> {
        let is_sound = (TOKEN_BYTES * 9 / 10..=ALLOWANCE_BYTES_MAX).contains(&bytes);
        let tokens = Self::Tokens(bytes.div_ceil(TOKEN_BYTES) as u32);
        is_sound.then_some(tokens).ok_or(GrantError::Allowance)
    }
}

impl Mint {
    /// Carries out [`SetGrants`], and returns once they are saved and the stops are passed on.
    pub async fn set_grants(&self, grants: Vec<(PassKey, Grant)>) -> Result<usize, GrantError> {
        let stops = grants.iter().filter(|(_, grant)| *grant == Grant::Stopped);
        let stops: Vec<_> = stops.map(|(pass, _)| *pass).collect();
        let left_alone = self.save_grants(grants).await?;
        if !stops.is_empty() {
            self.share_stops(&stops).await;
        }
        Ok(left_alone)
    }

    /// Carries out [`StopPass`].
    pub async fn stop(&self, pass: PassKey) -> Result<StopState, GrantError> {
        self.save_grants(vec![(pass, Grant::Stopped)]).await?;
        Ok(self.share_stops(&[pass]).await)
    }

    async fn save_grants(&self, grants: Vec<(PassKey, Grant)>) -> Result<usize, GrantError> {
        let mut ledger = self.ledger.lock().await;
        let known = &ledger.state().grants;
        let new = grants.iter().filter(|(pass, _)| !known.contains_key(pass)).count();
        if known.len() + new > PASSES_MAX {
            return Err(GrantError::TooMany);
        }
        let (state, me) = (ledger.state(), ServerId::of(&self.identity));
        let (stops, allowances): (Vec<_>, Vec<_>) =
            grants.into_iter().partition(|(_, grant)| *grant == Grant::Stopped);
        let (left_alone, open): (Vec<_>, Vec<_>) =
            allowances.into_iter().partition(|(pass, _)| state.is_stopped(pass));
        let mut records = Vec::from_iter(open.into_iter().map(|it| Record::Grant(it.0, it.1)));
        // A stop goes last, so that it wins if a pass is listed twice.
        let unsigned = stops.into_iter().map(|it| it.0);
        let unsigned = unsigned.filter(|pass| !state.stoppers(pass).contains(&me));
        records.extend(self.sign_stops(unsigned.collect()).await);
        records.extend(known.is_empty().then_some(Record::HasAllStops));
        self.save(&mut ledger, records).await.ok_or(GrantError::Disk)?;
        Ok(left_alone.len())
    }

    /// Every pass that this steward knows.
    pub async fn grants(&self) -> Vec<(PassKey, Grant)> {
        self.ledger.lock().await.state().grants.iter().map(|(pass, it)| (*pass, *it)).collect()
    }
}
