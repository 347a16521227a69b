//! Adds a server's port to records that are signed, hashed or stored without one.

use serde::{Deserialize, Serialize};

/// Takes the place of an `Option<T>` at the end of a record. With no port, postcard gives the two
/// the same bytes, so all that was written before there were ports still reads and verifies.
#[derive(Serialize, Deserialize)]
pub enum AndPort<T> {
    None,
    Some(T),
    WithPort(Option<T>, u64),
}

impl<T> AndPort<T> {
    pub fn join(last: Option<T>, port: Option<u64>) -> Self {
        match (last, port) {
            (None, None) => Self::None,
            (Some(last), None) => Self::Some(last),
            (last, Some(port)) => Self::WithPort(last, port),
        }
    }

    pub fn split(self) -> (Option<T>, Option<u64>) {
        match self {
            Self::None => (None, None),
            Self::Some(last) => (Some(last), None),
            Self::WithPort(last, port) => (last, Some(port)),
        }
    }
}
