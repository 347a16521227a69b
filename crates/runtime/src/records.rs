//! [`RecordFile`] on a real disk.

use std::{fs, io, path::PathBuf};

use shelf_net::records::RecordFile;

use crate::files;

/// The records at a path, which only this user can read.
pub struct RecordsAt(pub PathBuf);

impl RecordFile for RecordsAt {
    fn load(&self) -> io::Result<Vec<u8>> {
        match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            loaded => loaded,
        }
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        files::append(&self.0, bytes, true)
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        files::write_secret(&self.0, bytes).map_err(|error| io::Error::other(format!("{error:#}")))
    }
}
