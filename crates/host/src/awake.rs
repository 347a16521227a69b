//! Time limits that count only the time for which this process ran.
//!
//! A laptop that wakes must not find that whatever it was waiting for has timed out.

use std::{io, time::Duration};

use crate::time::sleep;

/// A freeze, however long, uses up this much of a limit.
const STEP: Duration = Duration::from_secs(1);

/// Waits for `work`, or fails with [`io::ErrorKind::TimedOut`] after running for `limit`.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> io::Result<T> {
    let expiry = async {
        let mut left = limit;
        while !left.is_zero() {
            sleep(left.min(STEP)).await;
            left = left.saturating_sub(STEP);
        }
    };
    tokio::select! {
        biased;
        result = work => Ok(result),
        () = expiry => Err(io::ErrorKind::TimedOut.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, pin::pin};

    use tokio::time::{Instant, advance};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_freeze_uses_up_only_one_step() {
        let mut wait = pin!(timeout(60 * STEP, pending::<()>()));
        assert!(futures::poll!(&mut wait).is_pending());
        advance(120 * STEP).await;
        let woke_at = Instant::now();
        assert!(wait.await.is_err());
        assert_eq!(woke_at.elapsed(), 59 * STEP);
    }
}
