//! A folder that is held open and locked.

use std::{
    fs::{self, File, Metadata},
    io,
    os::windows::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use windows_sys::Win32::Storage::FileSystem::FILE_FLAG_DELETE_ON_CLOSE;

use super::disk;

/// A folder cannot be locked, so a file in it is, which goes when it is closed. Until then nobody
/// can delete that file, nor so delete or rename the folder, and its path is as good as a handle.
pub struct FolderLock {
    _file: File,
    path: PathBuf,
}

impl FolderLock {
    pub const ENTRY: Option<&str> = Some(".lock");

    pub fn try_new(path: &Path) -> io::Result<Option<Self>> {
        let mut options = File::options();
        options.create(true).truncate(false).write(true).share_mode(0);
        options.custom_flags(FILE_FLAG_DELETE_ON_CLOSE);
        match options.open(path.join(Self::ENTRY.unwrap_or_default())) {
            Ok(_file) => Ok(Some(Self { _file, path: path.into() })),
            Err(error) if error.kind() == io::ErrorKind::NotFound || disk::is_in_use(&error) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    pub fn is_at(&self, path: &Path) -> bool {
        self.path == path
    }

    pub fn read(&self, name: &Path) -> io::Result<File> {
        File::open(self.path.join(name))
    }

    pub fn write(&self, name: &Path) -> io::Result<File> {
        File::options().write(true).open(self.path.join(name))
    }

    pub fn create(&self, name: &Path) -> io::Result<File> {
        File::options().create(true).truncate(false).write(true).open(self.path.join(name))
    }

    pub fn is_file(&self, name: &Path) -> io::Result<bool> {
        Ok(self.metadata(name)?.is_file())
    }

    pub fn metadata(&self, name: &Path) -> io::Result<Metadata> {
        self.path.join(name).symlink_metadata()
    }

    pub fn create_folder(&self, name: &Path) -> io::Result<()> {
        fs::create_dir(self.path.join(name))
    }

    pub fn take_back(&self, _: &Path, _: bool) {}

    /// An output keeps the private access list that it inherited while it was fetched.
    pub fn hand_over(&self, name: &Path, _: u32, _: Option<&Path>) -> io::Result<()> {
        if self.metadata(name)?.is_file() {
            disk::mark_downloaded(&self.path.join(name));
        }
        Ok(())
    }

    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.move_out(from, &self.path.join(to))
    }

    pub fn move_out(&self, name: &Path, to: &Path) -> io::Result<()> {
        disk::rename_new(&self.path.join(name), to)
    }

    pub fn move_over(&self, name: &Path, to: &Path) -> io::Result<()> {
        fs::rename(self.path.join(name), to)
    }

    pub fn move_in(&self, from: &Path, name: &Path) -> io::Result<()> {
        fs::rename(from, self.path.join(name))
    }

    pub fn flush_folder(&self, name: &Path) -> io::Result<()> {
        disk::flush_folder(&self.path.join(name))
    }

    /// Only an administrator may flush a whole disk.
    pub fn can_flush_disk(&self) -> bool {
        false
    }

    pub fn flush_disk(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
