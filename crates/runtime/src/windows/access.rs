//! An access list that lets in this user and nobody else.

use std::{
    ffi::c_void,
    io,
    os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle},
    path::Path,
    ptr::null_mut,
    slice,
};

use windows_sys::Win32::{
    Foundation::LocalFree,
    Security::{
        Authorization::{
            ConvertSidToStringSidW, ConvertStringSecurityDescriptorToSecurityDescriptorW,
            SDDL_REVISION_1,
        },
        DACL_SECURITY_INFORMATION, GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION,
        SECURITY_ATTRIBUTES, SetFileSecurityW, TOKEN_QUERY, TOKEN_USER, TokenUser,
    },
    System::Threading::{GetCurrentProcess, OpenProcessToken},
};

use super::{check, wide};

/// A security descriptor that grants this user everything, inherits nothing, and is inherited.
pub(super) struct Private(*mut c_void);

impl Private {
    pub(super) fn new() -> io::Result<Self> {
        let (text, mut made) = (wide(format!("D:P(A;OICI;FA;;;{})", this_user()?)), null_mut());
        // SAFETY: `text` ends in a zero, and `made` is freed on drop.
        check(unsafe {
            ConvertStringSecurityDescriptorToSecurityDescriptorW(
                text.as_ptr(),
                SDDL_REVISION_1,
                &raw mut made,
                null_mut(),
            )
        })?;
        Ok(Self(made))
    }

    /// For a call that creates something. They point into `self`.
    pub(super) fn attributes(&self) -> SECURITY_ATTRIBUTES {
        let length = size_of::<SECURITY_ATTRIBUTES>() as u32;
        SECURITY_ATTRIBUTES { nLength: length, lpSecurityDescriptor: self.0, bInheritHandle: 0 }
    }

    /// Replaces the access list of `path`.
    pub(super) fn apply_to(&self, path: &Path) -> io::Result<()> {
        let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
        // SAFETY: the path ends in a zero, and the descriptor outlives the call.
        check(unsafe { SetFileSecurityW(wide(path).as_ptr(), parts, self.0) })
    }
}

impl Drop for Private {
    fn drop(&mut self) {
        // SAFETY: Windows allocated it for us, and nothing else frees it.
        unsafe { LocalFree(self.0) };
    }
}

/// This user's security identifier, such as `S-1-5-21-…`.
fn this_user() -> io::Result<String> {
    // Aligned for `TOKEN_USER`, with room for the longest identifier after it.
    let (mut token, mut user, mut length, mut text) = (null_mut(), [0u64; 32], 0, null_mut());
    // SAFETY: each call gets live pointers and true sizes. `user` is read only once it is filled,
    // and `text` only up to its zero, before it is freed.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &raw mut token))?;
        let token = OwnedHandle::from_raw_handle(token);
        let (size, buffer) = (size_of_val(&user) as u32, user.as_mut_ptr().cast());
        check(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            buffer,
            size,
            &raw mut length,
        ))?;
        check(ConvertSidToStringSidW((*buffer.cast::<TOKEN_USER>()).User.Sid, &raw mut text))?;
        let units = (0..).take_while(|&at| *text.add(at) != 0).count();
        let identifier = String::from_utf16_lossy(slice::from_raw_parts(text, units));
        LocalFree(text.cast());
        Ok(identifier)
    }
}
