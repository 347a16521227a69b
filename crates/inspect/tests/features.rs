//! Development dependencies add features to a test build, which the program itself must not need.

use std::{collections::BTreeSet, process::Command};

/// The tables of Unicode that patterns can use, in a build with these kinds of dependency.
fn tables(selection: &str) -> BTreeSet<String> {
    let tree = Command::new(env!("CARGO"))
        .args("tree --offline --invert regex-syntax --depth 0 --format {f}".split(' '))
        .args(selection.split(' '))
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let features = String::from_utf8(tree.stdout).unwrap();
    features.trim().split(',').filter(|it| it.starts_with("unicode-")).map(Into::into).collect()
}

#[test]
fn a_pattern_that_compiles_in_a_test_compiles_in_the_program() {
    let program = tables("--package lanternshelf --edges normal");
    assert!(!program.is_empty());
    assert_eq!(program, tables("--workspace --edges normal,dev"));
}
