//! Permissions, locks, names and room on a disk.

use std::{
    ffi::OsString,
    fs::{File, Metadata, OpenOptions},
    io,
    os::windows::{
        fs::{FileExt, MetadataExt, OpenOptionsExt},
        io::AsRawHandle,
    },
    path::Path,
    ptr::null_mut,
};

use windows_sys::Win32::{
    Foundation::{ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION},
    Storage::FileSystem::{
        CreateDirectoryW, FILE_ATTRIBUTE_HIDDEN, FILE_BASIC_INFO, FileBasicInfo,
        GetDiskFreeSpaceExW, GetFileInformationByHandleEx, GetVolumeInformationByHandleW,
        MOVEFILE_WRITE_THROUGH, MoveFileExW,
    },
    System::SystemServices::FILE_NAMED_STREAMS,
};

pub use super::folder::FolderLock;
use super::{access::Private, check, wide};
use crate::files::FreeSpace;

/// NTFS's usual cluster.
const UNIT_BYTES: u64 = 4096;

pub fn create_private_folder(path: &Path) -> io::Result<()> {
    let (private, path) = (Private::new()?, long(path)?);
    // SAFETY: the path ends in a zero, and `private` outlives the call.
    check(unsafe { CreateDirectoryW(path.as_ptr(), &private.attributes()) })
}

/// A new file inherits its folder's access list.
pub fn private_options() -> OpenOptions {
    File::options()
}

/// FAT has no access lists, as it has no modes on Unix.
pub fn make_private(path: &Path) -> io::Result<()> {
    match Private::new()?.apply_to(path) {
        Err(error) if is(&error, ERROR_NOT_SUPPORTED) || is(&error, ERROR_INVALID_FUNCTION) => {
            Ok(())
        }
        result => result,
    }
}

/// The file keeps what it inherited.
pub fn make_public(_: &File) -> io::Result<()> {
    Ok(())
}

/// What an administrator creates inherits the folder's access list, and so stays its user's.
pub(crate) fn give_to_owner(_: &File, _: &Path) -> io::Result<()> {
    Ok(())
}

pub fn return_to_owner(_: &Path, _: &Path) -> io::Result<()> {
    Ok(())
}

pub fn belongs_to_lesser_user(_: &Path) -> bool {
    false
}

pub fn umask() -> u32 {
    0o077
}

pub fn is_marked_hidden(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.file_attributes() & FILE_ATTRIBUTE_HIDDEN != 0)
}

/// Says that a file came from the internet, and not from where, so that Office opens it in
/// Protected View. A disk that cannot keep the mark, such as FAT, gets none.
pub(super) fn mark_downloaded(path: &Path) {
    // Some of those would take the stream's name for that of a further file.
    if File::open(path).is_ok_and(|file| has_streams(&file)) {
        let mut stream = path.as_os_str().to_owned();
        stream.push(":Zone.Identifier");
        let _ = std::fs::write(stream, "[ZoneTransfer]\r\nZoneId=3\r\n");
    }
}

fn has_streams(file: &File) -> bool {
    let (handle, mut flags) = (file.as_raw_handle(), 0);
    // SAFETY: the file is open, and the results that we do not want may be null.
    let asked = unsafe {
        let (text, number) = (null_mut(), null_mut());
        GetVolumeInformationByHandleW(handle, text, 0, number, number, &raw mut flags, text, 0)
    };
    check(asked).is_ok() && flags & FILE_NAMED_STREAMS != 0
}

pub fn open_regular(path: &Path) -> io::Result<File> {
    if !path.symlink_metadata()?.is_file() {
        return Err(io::Error::other("it is no longer a plain file"));
    }
    File::open(path)
}

pub fn read_at(file: &File, mut bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
    while !bytes.is_empty() {
        match file.seek_read(bytes, offset)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => (bytes, offset) = (&mut bytes[count..], offset + count as u64),
        }
    }
    Ok(())
}

pub fn write_at(file: &File, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
    while !bytes.is_empty() {
        match file.seek_write(bytes, offset)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            count => (bytes, offset) = (&bytes[count..], offset + count as u64),
        }
    }
    Ok(())
}

pub(super) fn rename_new(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (long(from)?, long(to)?);
    // SAFETY: both paths end in a zero.
    check(unsafe { MoveFileExW(from.as_ptr(), to.as_ptr(), MOVEFILE_WRITE_THROUGH) })
}

/// Windows has no such call. NTFS journals its names.
pub fn flush_folder(_: &Path) -> io::Result<()> {
    Ok(())
}

/// Every file is flushed first here, which reports what closing could.
pub fn close(_: File) -> io::Result<()> {
    Ok(())
}

pub fn room(folder: &Path) -> Option<FreeSpace> {
    let (folder, mut bytes) = (wide(folder), 0);
    // SAFETY: the path ends in a zero, and the results that we do not want may be null.
    check(unsafe { GetDiskFreeSpaceExW(folder.as_ptr(), &raw mut bytes, null_mut(), null_mut()) })
        .ok()?;
    Some(FreeSpace { bytes, unit_bytes: UNIT_BYTES, files: None })
}

/// Files have no holes unless they ask for them.
pub fn bytes_held(file: &Metadata) -> u64 {
    file.len()
}

pub fn identity(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.creation_time())
}

/// It is 0 on a disk that keeps no such time, as FAT does not.
pub fn touched(path: &Path, _: &Metadata) -> i64 {
    let mut info = FILE_BASIC_INFO::default();
    // With no access asked for, a file opens although another program is writing it.
    if let Ok(file) = File::options().access_mode(0).open(path) {
        let (handle, size) = (file.as_raw_handle(), size_of_val(&info) as u32);
        // SAFETY: the handle is open, and `info` is the type of that class, with that size.
        unsafe {
            GetFileInformationByHandleEx(handle, FileBasicInfo, (&raw mut info).cast(), size)
        };
    }
    info.ChangeTime
}

pub fn is_renumbered(_: &File) -> bool {
    false
}

pub fn place_of(_: &Metadata) -> Option<(u64, u64)> {
    None
}

/// Windows' names are text, so bytes that are not UTF-8 name nothing.
pub fn name_from_bytes(bytes: &[u8]) -> OsString {
    String::from_utf8_lossy(bytes).into_owned().into()
}

/// Other users cannot write in a user's own folders, so only a link is suspect.
pub fn may_be_planted(path: &Path) -> bool {
    path.is_symlink()
}

/// Whether another process has the file open, and does not share it.
pub(super) fn is_in_use(error: &io::Error) -> bool {
    is(error, ERROR_SHARING_VIOLATION)
}

fn is(error: &io::Error, code: u32) -> bool {
    error.raw_os_error() == Some(code.cast_signed())
}

/// `path` in the form that has no limit of 260 characters. Its folder must exist.
fn long(path: &Path) -> io::Result<Vec<u16>> {
    let path = std::path::absolute(path)?;
    Ok(match path.parent().zip(path.file_name()) {
        Some((folder, name)) => wide(folder.canonicalize().unwrap_or(folder.into()).join(name)),
        None => wide(path),
    })
}

/// Windows' users have no such numbers.
pub fn is_trusted_user(_: u32) -> bool {
    false
}
