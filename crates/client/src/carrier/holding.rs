//! Lets a user hold the [`field` lane](shelf_net::hold) for a chosen time.

use shelf_net::{hold::Span, time::Instant};
use tokio::sync::oneshot;

use super::{Carrier, Hold, HoldError, control::Clock};

/// Asks the driver for a hold, or with `None` to give one up.
pub(super) struct Wish {
    pub span: Option<Span>,
    pub reply: oneshot::Sender<Result<(), HoldError>>,
}

impl Carrier {
    /// When a hold for `span` would begin and end, if it were chosen now.
    pub fn offer_hold(&self, span: Span) -> Result<Hold, HoldError> {
        self.shared.report().holds.offer(span, self.clock())
    }

    /// Puts the steady links on `field` from the network's next mark, for `span` and whatever is
    /// fetched. Transfers go on across both changes. Any visit ends as the hold begins.
    ///
    /// Call it only on the user's word: a watcher of the line sees the hold.
    pub async fn hold_field(&self, span: Span) -> Result<Hold, HoldError> {
        self.wish(Some(span)).await?;
        self.hold().ok_or(HoldError::NotConnected)
    }

    /// Gives up a hold that still waits for its mark. Nobody else learns of it.
    pub async fn cancel_hold(&self) -> Result<(), HoldError> {
        self.wish(None).await
    }

    /// The hold that is on, or that waits for its mark.
    pub fn hold(&self) -> Option<Hold> {
        self.shared.report().holds.current(self.clock())
    }

    async fn wish(&self, span: Option<Span>) -> Result<(), HoldError> {
        let (reply, answer) = oneshot::channel();
        // With no driver, the client is offline or has hung up.
        self.shared.wishes.send(Wish { span, reply }).await.or(Err(HoldError::NotConnected))?;
        answer.await.unwrap_or(Err(HoldError::NotConnected))
    }

    fn clock(&self) -> Clock {
        Clock { now: Instant::now(), asleep: self.shared.host.platform().time_asleep() }
    }
}
