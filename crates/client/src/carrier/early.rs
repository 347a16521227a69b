//! A connection that is made ahead of a visit's dial, while the steady link finds out whether its
//! guard has failed. That takes two round trips off a change of guard.

use std::{future::ready, io, task::Context};

use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, maybe_done},
};
use shelf_net::{
    host::{Host, Purpose, Stream},
    time::Instant,
};

use super::{paths::Guard, timing::CONNECTION_KEPT_FOR};

pub type Connecting = BoxFuture<'static, io::Result<Box<dyn Stream>>>;

/// There is at most one.
#[derive(Default)]
pub struct EarlyConnection(Option<Attempt>);

struct Attempt {
    guard: Guard,
    connection: MaybeDone<Connecting>,
    kept_until: Instant,
}

pub fn connect(host: &Host, guard: Guard) -> Connecting {
    let host = host.clone();
    async move { host.dial(&guard.contact, Purpose::ClientLink).await }.boxed()
}

impl EarlyConnection {
    pub fn begin(&mut self, host: &Host, guard: Guard) {
        let connection = maybe_done(connect(host, guard));
        self.0 =
            Some(Attempt { guard, connection, kept_until: Instant::now() + CONNECTION_KEPT_FOR });
    }

    /// Takes it a step further, or closes it if nobody has wanted it.
    pub fn poll(&mut self, cx: &mut Context<'_>) {
        self.0.take_if(|it| it.kept_until <= Instant::now());
        if let Some(attempt) = &mut self.0 {
            _ = attempt.connection.poll_unpin(cx);
        }
    }

    /// The connection to `guard`, if one is made or being made. One to another guard is closed.
    pub fn take(&mut self, guard: &Guard) -> Option<Connecting> {
        let is_fresh = |it: &Attempt| it.guard == *guard && Instant::now() < it.kept_until;
        let connection = self.0.take().filter(is_fresh)?.connection;
        match connection {
            MaybeDone::Future(connecting) => Some(connecting),
            MaybeDone::Done(Ok(stream)) => Some(ready(Ok(stream)).boxed()),
            MaybeDone::Done(Err(_)) | MaybeDone::Gone => None,
        }
    }
}
