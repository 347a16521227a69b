//! Names that the output's disk accepts.
//!
//! Disks differ in what they forbid and in which names they take for the same, so the disk is
//! asked: each entry gets its own name if it can, and else the first of its [`substitutes`].

use std::{ffi::OsString, fs, path::Path};

use shelf_format::windows_names::legal_on_windows;

use super::partial::Partial;

/// The longest name on most disks, and on the strictest in use, which is eCryptfs.
const NAME_BYTES_MAX: [usize; 2] = [255, 143];
/// A longer ending is taken for a part of the name.
const ENDING_BYTES_MAX: usize = 16;

/// Which names are worth offering to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rules {
    /// Whatever it does not refuse.
    Unix,
    /// Only Windows' names. Such disks accept some others, and then alter or misread them.
    Windows,
}

impl Rules {
    /// Finds out by making a file in `partial`.
    pub(super) fn of(partial: &Partial) -> Self {
        let probe = Path::new("a?");
        if cfg!(windows) || partial.folder().create(probe).is_err() {
            return Self::Windows;
        }
        let _ = fs::remove_file(partial.path().join(probe));
        Self::Unix
    }

    /// `name` as it was published, if these rules allow it.
    pub(super) fn exact(self, name: &[u8]) -> Option<OsString> {
        match self {
            Self::Unix => Some(shelf_runtime::disk::name_from_bytes(name)),
            Self::Windows => str::from_utf8(name)
                .ok()
                .filter(|name| legal_on_windows(name) == *name)
                .map(Into::into),
        }
    }
}

/// Names like `name` that any disk allows, for try `number`, counted from 1. The second is for a
/// disk that finds the first too long.
pub(super) fn substitutes(name: &[u8], number: usize) -> [OsString; 2] {
    let name = legal_on_windows(&String::from_utf8_lossy(name));
    let dot = name.rfind('.').filter(|&at| at > 0 && name.len() - at <= ENDING_BYTES_MAX);
    let (stem, ending) = name.split_at(dot.unwrap_or(name.len()));
    let ending = if number > 1 { format!(" ({number}){ending}") } else { ending.to_owned() };
    NAME_BYTES_MAX.map(|bytes_max| {
        let stem = &stem[..stem.floor_char_boundary(bytes_max - ending.len())];
        legal_on_windows(&format!("{stem}{ending}")).into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_rules_keep_legal_names_and_mend_the_rest() {
        for name in ["Résumé 보고서.txt", ".hidden", "console.log", "COM10", &"x".repeat(255)]
        {
            assert_eq!(Rules::Windows.exact(name.as_bytes()).unwrap(), name);
        }
        let mended: [(&[u8], _); 6] = [
            (b"minutes 10:30.txt", "minutes 10_30.txt"),
            (b"..\\..\\x", ".._.._x"),
            (b"nul .tar.gz", "_nul .tar.gz"),
            (b"lpt1", "_lpt1"),
            (b"the end. ", "the end__"),
            (b"latin-\xe9\n", "latin-\u{fffd}_"),
        ];
        for (name, substitute) in mended {
            assert_eq!(Rules::Windows.exact(name), None);
            assert_eq!(substitutes(name, 1)[0], substitute);
        }
    }

    #[test]
    fn a_numbered_name_keeps_its_ending_and_fits() {
        assert_eq!(substitutes(b"a.txt", 2)[0], "a (2).txt");
        let [long, short] = substitutes(format!("{}.pdf", "é".repeat(125)).as_bytes(), 12);
        assert!(long.len() <= 255 && long.to_str().unwrap().ends_with("é (12).pdf"));
        assert!(short.len() <= 143 && short.to_str().unwrap().ends_with("é (12).pdf"));
    }
}
