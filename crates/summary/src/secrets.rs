//! Lends a [`Source`] the confined worker, for its search for packed secrets.

use std::io;

use shelf_inspect::Checker;
use shelf_sdk::{
    home::Home,
    source::{Source, SourceError},
};

/// As [`Source::refuse_packed_secrets`].
pub fn refuse_packed_secrets(source: &Source, home: &Home) -> Result<(), SourceError> {
    source.refuse_packed_secrets(home, |checker: &mut Checker, file, sought| {
        checker.packs_secret(file, sought)
    })
}

/// As [`Source::read_refusing_packed_secrets`].
pub fn read_refusing_packed_secrets(
    source: &Source,
    home: &Home,
    send: impl FnMut(Vec<u8>) -> io::Result<()>,
) -> Result<(), SourceError> {
    let worker =
        |pipe: &mut dyn io::Read, sought| Checker::default().stream_packs_secret(pipe, sought);
    source.read_refusing_packed_secrets(home, worker, send)
}
