//! A connection that is opened before the caller knows whether it will use it.

use std::{sync::Arc, time::Duration};

use super::connection::Connection;
use crate::time::Instant;

/// A handshake with one peer, which takes as long whether or not the connection was open.
pub struct Dial {
    connection: Arc<Connection>,
    began: Instant,
    /// How many replies the connection must have brought to show that the peer is still there.
    replies_needed: u64,
}

/// What stands in for a handshake's proof of life, if the connection is open already.
#[derive(Clone, Copy, PartialEq)]
pub enum SignOfLife {
    Ping,
    Assumed,
}

impl Dial {
    pub(super) fn begin(connection: Arc<Connection>, sign: SignOfLife) -> Self {
        let mut replies_needed = 0;
        if sign == SignOfLife::Ping && connection.dial_time().is_some() {
            replies_needed = connection.replies() + 1;
            connection.ping();
        }
        Self { connection, began: Instant::now(), replies_needed }
    }

    /// Ends when a new handshake would have, and says whether it succeeded.
    pub fn outcome(&self) -> impl Future<Output = bool> + use<> {
        let (connection, began, needed) =
            (self.connection.clone(), self.began, self.replies_needed);
        async move {
            if connection.wait_for_replies(needed).await {
                connection.mimic_dial(began).await;
            }
            connection.health().ended_at.is_none()
        }
    }

    /// The time that the handshake took, once the peer has been heard.
    pub fn took(&self) -> Option<Duration> {
        self.connection.dial_time().filter(|_| self.connection.replies() >= self.replies_needed)
    }
}
