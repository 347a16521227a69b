//! What a disk notes beside a file: that it is hidden or downloaded, and who else may open it.

use std::{fs::File, path::Path};

use rustix::io::Errno;

#[cfg(target_os = "macos")]
pub use super::macos_lists::{has_access_list, remove_access_list};

/// Where Linux keeps the users and groups that a file lets in or keeps out, beyond its mode.
#[cfg(not(target_os = "macos"))]
const ACCESS_LIST: &str = "system.posix_acl_access";

/// The same on NFSv4, on a Windows share and on NTFS. There every file has a list.
const NFS_LIST: &str = "system.nfs4_acl";
const OTHER_LISTS: [&str; 3] = [NFS_LIST, "system.cifs_acl", "system.ntfs_acl"];
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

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
#[cfg(not(target_os = "macos"))]
pub fn has_access_list(path: &Path) -> bool {
    !rustix::fs::getxattr(path, ACCESS_LIST, &mut [0_u8; 0]).is_err_and(means_none)
}

/// Drops the list that a file inherited from its folder, and says whether it now has none.
#[cfg(not(target_os = "macos"))]
pub fn remove_access_list(file: &File) -> bool {
    rustix::fs::fremovexattr(file, ACCESS_LIST).err().is_none_or(means_none)
}

/// What has become of a list that is not Linux's own.
#[derive(Debug, PartialEq, Eq)]
pub enum OtherList {
    /// There is none, or it says no more than a mode does.
    Plain,
    /// A change of mode may undo it.
    Copied,
    Lost,
}

/// Gives `file` the list of the one at `from`, in place of what it inherited from its folder.
pub fn copy_other_list(from: &Path, file: &File) -> OtherList {
    copy_first_of(&OTHER_LISTS, from, file)
}

fn copy_first_of(names: &[&str], from: &Path, file: &File) -> OtherList {
    let mut list = vec![0; ATTRIBUTE_BYTES_MAX];
    for name in names {
        let list = match rustix::fs::getxattr(from, *name, &mut list[..]) {
            Ok(length) => &list[..length],
            Err(error) if means_none(error) => continue,
            Err(_) => return OtherList::Lost,
        };
        return match rustix::fs::fsetxattr(file, *name, list, rustix::fs::XattrFlags::empty()) {
            Ok(()) if *name == NFS_LIST && names_nobody(list) => OtherList::Plain,
            Ok(()) => OtherList::Copied,
            Err(_) => OtherList::Lost,
        };
    }
    OtherList::Plain
}

/// An NFSv4 list starts with its count of entries, and each ends with the name of whom it is for.
fn names_nobody(list: &[u8]) -> bool {
    let roles = [&b"\x06OWNER@"[..], b"\x06GROUP@", b"\x09EVERYONE@"];
    let count = |role: &[u8]| list.windows(role.len()).filter(|it| *it == role).count() as u32;
    list.first_chunk().is_some_and(|it| u32::from_be_bytes(*it) == roles.map(count).iter().sum())
}

fn means_none(error: Errno) -> bool {
    let absent = cfg_select! {
        target_os = "macos" => Errno::NOATTR,
        _ => Errno::NODATA,
    };
    [absent, Errno::NOTSUP].contains(&error)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::fs::{XattrFlags, fgetxattr, setxattr};

    use super::*;

    /// A local disk keeps none of those lists, so an attribute of the user's stands in.
    #[test]
    fn another_kind_of_list_replaces_the_one_that_was_inherited() {
        const NAMES: [&str; 2] = [NFS_LIST, "user.list"];
        let [old, new] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        assert_eq!(copy_first_of(&NAMES, old.path(), new.as_file()), OtherList::Plain);
        setxattr(old.path(), NAMES[1], b"Ann", XattrFlags::empty()).unwrap();
        setxattr(new.path(), NAMES[1], b"everyone", XattrFlags::empty()).unwrap();
        assert_eq!(copy_first_of(&NAMES, old.path(), new.as_file()), OtherList::Copied);
        let mut list = [0; 3];
        fgetxattr(new.as_file(), NAMES[1], &mut list).unwrap();
        assert_eq!(&list, b"Ann");
        let refusing = File::open("/dev/null").unwrap();
        assert_eq!(copy_first_of(&NAMES, old.path(), &refusing), OtherList::Lost);
    }

    #[test]
    fn an_nfs_list_is_plain_only_if_it_names_no_user_or_group() {
        let list = |names: &[&str]| {
            let entry = |name: &&str| {
                let padded = format!("{name:\0<width$}", width = name.len().next_multiple_of(4));
                [&[0; 12][..], &(name.len() as u32).to_be_bytes(), padded.as_bytes()].concat()
            };
            let count = (names.len() as u32).to_be_bytes();
            Vec::from_iter(count.into_iter().chain(names.iter().flat_map(entry)))
        };
        assert!(names_nobody(&list(&["OWNER@", "GROUP@", "GROUP@", "EVERYONE@"])));
        assert!(!names_nobody(&list(&["OWNER@", "ann@example.org", "EVERYONE@"])));
    }
}
