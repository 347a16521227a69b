//! Gives the finished files of a folder their places and names.

use std::{
    collections::HashMap,
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
};

use shelf_format::folder::Manifest;

use super::{
    Renamed,
    names::{Rules, substitutes},
};

/// Puts every entry into `root`.
///
/// `put` makes an entry at a path, and must fail with `AlreadyExists` if the name is taken.
pub(super) fn arrange(
    manifest: &Manifest,
    root: &Path,
    rules: Rules,
    mut put: impl FnMut(usize, &Path) -> io::Result<()>,
) -> io::Result<Vec<Renamed>> {
    let entries = manifest.entries();
    let mut children = HashMap::<_, Vec<_>>::new();
    for (index, entry) in entries.iter().enumerate() {
        children.entry(entry.parent()).or_default().push(index);
    }
    let mut renamed = Vec::new();
    let mut folders = vec![(None, PathBuf::new())];
    while let Some((parent, folder)) = folders.pop() {
        let mut try_name = |index: usize, name: &OsStr| {
            let path = folder.join(name);
            put(index, &root.join(&path))?;
            if entries[index].size().is_none() {
                folders.push((Some(index), path.clone()));
            }
            io::Result::Ok(path)
        };
        // Exact names go first, so that no substitute takes one of them.
        let mut refused = Vec::new();
        for index in children.remove(&parent).unwrap_or_default() {
            let name = manifest.name(&entries[index]);
            match rules.exact(name).map(|exact| try_name(index, &exact)) {
                Some(Ok(_)) => {}
                Some(Err(error)) if !may_be_about(name, &error) => return Err(error),
                _ => refused.push(index),
            }
        }
        // Many names can share one substitute, and each must not count up from 1 again.
        let mut numbers = HashMap::new();
        for index in refused {
            let name = manifest.name(&entries[index]);
            let family = substitutes(name, 1)[1].to_string_lossy().to_lowercase();
            let number = numbers.entry(family).or_insert(0);
            let saved = loop {
                *number += 1;
                let [usual, short] = substitutes(name, *number);
                let tried = try_name(index, &usual).or_else(|error| match error.kind() {
                    io::ErrorKind::InvalidFilename => try_name(index, &short),
                    _ => Err(error),
                });
                match tried {
                    Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                    tried => break tried?,
                }
            };
            renamed.push(Renamed { published: manifest.path(&entries[index]), saved });
        }
    }
    renamed.sort_by(|a, b| a.published.cmp(&b.published));
    Ok(renamed)
}

/// Disks refuse an odd name with many codes, but a plain one only as taken or too long.
fn may_be_about(name: &[u8], error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::AlreadyExists | io::ErrorKind::InvalidFilename)
        || substitutes(name, 1)[0].as_encoded_bytes() != name
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_disk_that_ignores_case_gets_every_file_under_a_distinct_legal_name() {
        let mut manifest = Manifest::default();
        let file = Some(1);
        let listed = [
            (0, "A.txt", file),
            (0, "a.txt", file),
            (0, "b:c", None),
            (1, "inner", file),
            (0, "b_c", file),
        ];
        for (depth, name, size) in listed {
            manifest.push(depth, name.as_bytes(), size).unwrap();
        }
        let mut disk = BTreeMap::new();
        let renamed = arrange(&manifest, Path::new(""), Rules::Windows, |index, path| {
            let folded = path.to_str().unwrap().to_lowercase().replace('\\', "/");
            if disk.contains_key(&folded) {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            disk.insert(folded, index);
            Ok(())
        });
        let changes: Vec<_> = renamed.unwrap().iter().map(Renamed::to_string).collect();
        assert_eq!(changes, ["a.txt as a (2).txt", "b:c as b_c (2)"]);
        let places: Vec<_> = disk.iter().map(|(path, index)| (path.as_str(), *index)).collect();
        let expected =
            [("a (2).txt", 1), ("a.txt", 0), ("b_c", 4), ("b_c (2)", 2), ("b_c (2)/inner", 3)];
        assert_eq!(places, expected);
    }
}
