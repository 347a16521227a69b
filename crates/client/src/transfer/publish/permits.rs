//! Steps that go on while the stewards change, or while couriers wrongly refuse a pass.
//!
//! A former steward's permit key and signatures are refused, and servers may hear of the change
//! before or after the client does.

use std::{sync::Arc, time::Duration};

use shelf_format::Pass;
use shelf_net::{
    errand::Refusal,
    roster::PassState,
    time::{Instant, sleep, timeout},
};

use super::{Payer, PublishError};
use crate::transfer::session::{Session, Trouble};

/// Every server and client swaps lists more often than this.
const CHANGE_PATIENCE: Duration = Duration::from_secs(150);
const RETRY_WAIT: Duration = Duration::from_secs(1);

/// An error that may say that the network refused a permit or a token.
pub(super) trait MayRefusePass {
    fn refuses_pass(&self) -> bool;
}

impl MayRefusePass for Trouble {
    fn refuses_pass(&self) -> bool {
        *self == Self::Refused(Refusal::BadPass)
    }
}

impl MayRefusePass for PublishError {
    fn refuses_pass(&self) -> bool {
        matches!(self, Self::PassRefused)
    }
}

impl Payer {
    /// Runs `step` with a permit key, and with a new one for as long as a change of stewards
    /// could explain its refusal. Couriers are not believed against the client's own roster either.
    pub(super) async fn permitted<T, E: MayRefusePass, F: Future<Output = Result<T, E>>>(
        &self,
        session: &Session,
        step: impl Fn(Arc<Pass>) -> F,
    ) -> Result<T, E> {
        let (mut key, mut refused_at) = (self.permit_key().await, None);
        loop {
            let error = match step(key).await {
                Err(error) if error.refuses_pass() && self.doubts_refusal(session) => error,
                outcome => return outcome,
            };
            if refused_at.get_or_insert_with(Instant::now).elapsed() >= CHANGE_PATIENCE {
                return Err(error);
            }
            sleep(RETRY_WAIT).await;
            key = timeout(CHANGE_PATIENCE, self.permit_key()).await.map_err(|_| error)?;
        }
    }

    fn doubts_refusal(&self, session: &Session) -> bool {
        let Self::Unlimited(pass) = self else { return true };
        session.carrier.directory().current().pass(&pass.key()) == PassState::Current
    }
}
