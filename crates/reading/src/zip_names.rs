//! The names in a zip that a folder is saved as. It may be unpacked on any system, where a backslash
//! or a colon could lead out of its folder, and where case may be ignored.

use std::collections::{HashMap, HashSet};

use shelf_browse::split;
use shelf_format::windows_names::legal_on_windows;

use crate::names;

/// A path of its own for each of `paths`, among which are all the folders that hold them.
pub fn saved_paths<'a>(paths: impl Iterator<Item = &'a [u8]>) -> HashMap<&'a [u8], String> {
    let (mut paths, mut saved) = (Vec::from_iter(paths), HashMap::new());
    paths.sort_by_key(|path| split(path));
    for siblings in paths.chunk_by(|one, other| split(one).0 == split(other).0) {
        let folder = siblings.first().and_then(|path| saved.get(split(path).0));
        let (folder, mut taken) =
            (folder.map_or(String::new(), |it| format!("{it}/")), HashSet::new());
        let legal =
            |path: &&'a [u8]| (*path, legal_on_windows(&String::from_utf8_lossy(split(path).1)));
        // Exact names go first, so that no changed one takes one of them.
        let (exact, others): (Vec<_>, Vec<_>) =
            siblings.iter().map(legal).partition(|(path, name)| {
                name.as_bytes() == split(path).1 && taken.insert(name.to_lowercase())
            });
        let changed = others.into_iter().map(|(path, name)| (path, free_name(name, &mut taken)));
        saved.extend(
            exact.into_iter().chain(changed).map(|(path, name)| (path, format!("{folder}{name}"))),
        );
    }
    saved
}

fn free_name(wanted: String, taken: &mut HashSet<String>) -> String {
    let (stem, ending) = names::split(&wanted);
    let numbered =
        (taken.len().saturating_add(1)..).map(|number| format!("{stem} ({number}){ending}"));
    let mut names = std::iter::once(wanted.clone()).chain(numbered);
    names.find(|name| taken.insert(name.to_lowercase())).expect("the numbers do not end")
}

#[cfg(test)]
mod tests {
    fn saved<const N: usize>(paths: [&[u8]; N]) -> [String; N] {
        let saved = super::saved_paths(paths.into_iter());
        paths.map(|path| saved[path].clone())
    }

    #[test]
    fn no_path_leaves_the_zip_or_takes_anothers() {
        assert_eq!(saved([b"/c:/\xff"]), ["\u{fffd}"]);
        let paths = saved([b"a", b"a/..\\x.txt", b"a/..:x.txt", b"a/.._X.txt", b"c:", b"c:/\xff"]);
        assert_eq!(
            paths,
            ["a", "a/.._x (3).txt", "a/.._x (2).txt", "a/.._X.txt", "c_", "c_/\u{fffd}"]
        );
        assert_eq!(
            saved([b"Notes", b"notes", b"q?", b"q_"]),
            ["Notes", "notes (3)", "q_ (4)", "q_"]
        );
    }

    #[test]
    fn two_folders_stay_two() {
        let paths = saved([b"A", b"A/1", b"a", b"a/2", b"\xfe", b"\xfe/3", b"\xff", b"\xff/4"]);
        let files = paths.iter().skip(1).step_by(2);
        assert!(files.eq(["A/1", "a (2)/2", "\u{fffd}/3", "\u{fffd} (4)/4"]), "{paths:?}");
    }
}
