//! The access lists of macOS, which its C library reads and writes (`sys/acl.h`).

#![allow(unsafe_code, reason = "`exacl` wraps these calls, but cannot be built for macOS on Linux")]

use std::{
    ffi::{CString, c_char, c_int, c_uint, c_void},
    fs::File,
    io,
    os::{fd::AsRawFd, unix::ffi::OsStrExt},
    path::Path,
};

/// The only kind of list that macOS has.
const ACL_TYPE_EXTENDED: c_uint = 0x100;

unsafe extern "C" {
    fn acl_get_file(path: *const c_char, kind: c_uint) -> *mut c_void;
    fn acl_init(entries: c_int) -> *mut c_void;
    fn acl_set_fd_np(file: c_int, list: *mut c_void, kind: c_uint) -> c_int;
    fn acl_free(list: *mut c_void) -> c_int;
}

/// Whether the file has an access list, or may have one.
pub fn has_access_list(path: &Path) -> bool {
    let Ok(path) = CString::new(path.as_os_str().as_bytes()) else { return true };
    // SAFETY: the path ends with a zero byte, and outlives the call.
    let list = unsafe { acl_get_file(path.as_ptr(), ACL_TYPE_EXTENDED) };
    if list.is_null() {
        return !means_none(&io::Error::last_os_error());
    }
    // SAFETY: the library has just allocated the list, and nothing else refers to it.
    unsafe { acl_free(list) };
    true
}

/// Drops the list that a file inherited from its folder, and says whether it now has none.
pub fn remove_access_list(file: &File) -> bool {
    // SAFETY: the call takes no pointer.
    let empty = unsafe { acl_init(0) };
    if empty.is_null() {
        return false;
    }
    // SAFETY: the file is open, and the list has not been freed.
    let status = unsafe { acl_set_fd_np(file.as_raw_fd(), empty, ACL_TYPE_EXTENDED) };
    let is_gone = status == 0 || means_none(&io::Error::last_os_error());
    // SAFETY: the library has allocated the list, and keeps no pointer to it.
    unsafe { acl_free(empty) };
    is_gone
}

/// A file with no list gives "no such entry", and a disk with no lists "not supported".
fn means_none(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTSUP | libc::EOPNOTSUPP))
}
