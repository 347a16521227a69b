//! The numbers that this client has been given. Nothing on the network says which of two entries
//! with one number was confirmed. They stay in memory, since a disk would show who posted.

use std::collections::VecDeque;

use parking_lot::Mutex;
use shelf_format::feed::FeedSecret;
use shelf_net::wire;

use super::{Post, copies::ticket};
use crate::Ticket;

const KEPT_MAX: usize = 16 * crate::feeds::ENTRIES_MAX;

#[derive(Default)]
pub(super) struct Given(Mutex<VecDeque<Ticket>>);

impl Given {
    /// `posts` are confirmed from number `first` on.
    pub(super) fn note(&self, secret: &FeedSecret, posts: &[Post], first: u64) {
        let mut all = self.0.lock();
        for name in names(secret, posts, first) {
            all.retain(|it| *it != name);
            all.push_front(name);
        }
        all.truncate(KEPT_MAX);
    }

    pub(super) fn has(&self, secret: &FeedSecret, posts: &[Post], first: u64) -> bool {
        names(secret, posts, first).all(|name| self.0.lock().contains(&name))
    }
}

fn names(secret: &FeedSecret, posts: &[Post], first: u64) -> impl Iterator<Item = Ticket> {
    (first..).zip(posts).map(|(number, it)| {
        let asked = (number, it.title.trim(), it.key.expose_text(), it.replaces);
        ticket(secret, &wire::encode(&asked), 0)
    })
}
