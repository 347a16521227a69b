//! What other systems have in place of `linux/`. Batches still leave at random moments, but to the
//! millisecond, and the system schedules threads and acknowledges packets as it likes.

pub(crate) mod alarm {
    use std::{
        io,
        pin::Pin,
        task::{Context, Poll},
    };

    use tokio::time::{Instant, Sleep, sleep_until};

    pub(crate) struct Alarm(Pin<Box<Sleep>>);

    impl Alarm {
        pub(crate) fn new() -> io::Result<Self> {
            Ok(Self(Box::pin(sleep_until(Instant::now()))))
        }

        /// Ready from `moment` on.
        pub(crate) fn poll_until(
            &mut self,
            cx: &mut Context<'_>,
            moment: Instant,
        ) -> Poll<io::Result<()>> {
            if moment <= Instant::now() {
                return Poll::Ready(Ok(()));
            }
            if self.0.deadline() != moment {
                self.0.as_mut().reset(moment);
            }
            self.0.as_mut().poll(cx).map(Ok)
        }
    }
}

pub(crate) mod rank {
    pub(crate) fn rank_thread(_: shelf_net::host::Pool) {}
    pub(crate) fn begin_turn() {}
    pub(crate) fn give_way() {}
}

pub(crate) mod starving {
    pub(crate) async fn watch() {}
}

pub(crate) mod window {
    use tokio::net::TcpStream;

    pub(crate) fn make_room(_: &TcpStream) {}
    pub(crate) fn open(_: &TcpStream) {}

    pub(crate) fn packets(_: &TcpStream) -> Option<crate::quota::Packets> {
        None
    }

    pub(crate) fn has_unread_bytes(_: &TcpStream) -> bool {
        false
    }

    pub(crate) fn since_acknowledged(_: &TcpStream) -> Option<std::time::Duration> {
        None
    }

    pub(crate) fn has_unsent_bytes(_: &TcpStream) -> bool {
        false
    }

    pub(crate) fn while_open<T>(
        tcp: &mut TcpStream,
        _: bool,
        call: impl FnOnce(&mut TcpStream) -> T,
    ) -> T {
        call(tcp)
    }
}
