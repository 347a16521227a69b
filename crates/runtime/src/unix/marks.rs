//! What a disk notes beside a file: that it is hidden or downloaded, and who else may open it.

use std::{fs::File, path::Path};

use rustix::io::Errno;

/// Where Linux keeps the users and groups that a file lets in or keeps out, beyond its mode.
const ACCESS_LIST: &str = "system.posix_acl_access";

/// Whether the Finder hides the entry.
#[cfg(target_os = "macos")]
pub fn is_marked_hidden(path: &Path) -> bool {
    use std::os::macos::fs::MetadataExt;
    path.symlink_metadata().is_ok_and(|found| found.st_flags() & libc::UF_HIDDEN != 0)
}

/// Whether the entry has Windows' Hidden attribute, on an NTFS or FAT disk or a Windows share.
#[cfg(not(target_os = "macos"))]
pub fn is_marked_hidden(path: &Path) -> bool {
    const HIDDEN: u32 = 2;
    let read = |name: &str| {
        let mut bytes = [0; 4];
        rustix::fs::lgetxattr(path, name, &mut bytes).ok().map(|_| u32::from_ne_bytes(bytes))
    };
    let attributes = ["system.ntfs_attrib", "user.cifs.dosattrib"].into_iter().find_map(read);
    attributes.or_else(|| fat_attributes(path)).is_some_and(|bits| bits & HIDDEN != 0)
}

#[cfg(not(target_os = "macos"))]
#[allow(unsafe_code, reason = "no crate that we use wraps this call")]
fn fat_attributes(path: &Path) -> Option<u32> {
    use rustix::ioctl::{Getter, Opcode, ioctl, opcode};

    /// The kernel's numbers for FAT and exFAT. Neither can hold a device or a pipe.
    const KINDS: [i128; 2] = [0x4d44, 0x2011_bab0];
    const GET_ATTRIBUTES: Opcode = opcode::read::<u32>(b'r', 0x10);

    KINDS.contains(&rustix::fs::statfs(path).ok()?.f_type.into()).then_some(())?;
    let file = super::disk::open_regular(path).ok()?;
    // SAFETY: on these disks this is FAT_IOCTL_GET_ATTRIBUTES, which writes one `u32`.
    unsafe { ioctl(file, Getter::<GET_ATTRIBUTES, u32>::new()) }.ok()
}

/// Puts a file in macOS's quarantine, naming no time, program or address. Linux has no such mark.
/// A disk that cannot keep it refuses, which is no failure.
pub fn mark_downloaded(file: &File) {
    if cfg!(target_os = "macos") {
        let flags = rustix::fs::XattrFlags::empty();
        let _ = rustix::fs::fsetxattr(file, "com.apple.quarantine", b"0081;00000000;;", flags);
    }
}

/// Whether the file has an access list, or may have one.
pub fn has_access_list(path: &Path) -> bool {
    !rustix::fs::getxattr(path, ACCESS_LIST, &mut [0_u8; 0]).is_err_and(means_none)
}

/// Drops the list that a file inherited from its folder, and says whether it now has none.
pub fn remove_access_list(file: &File) -> bool {
    rustix::fs::fremovexattr(file, ACCESS_LIST).err().is_none_or(means_none)
}

fn means_none(error: Errno) -> bool {
    let absent = cfg_select! {
        target_os = "macos" => Errno::NOATTR,
        _ => Errno::NODATA,
    };
    [absent, Errno::NOTSUP].contains(&error)
}
