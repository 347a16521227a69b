//! The trace of every cell, which an ordinary build must not be able to write (R15).

#[test]
fn only_a_build_with_the_feature_can_trace() {
    let program = std::fs::read(env!("CARGO_BIN_EXE_lanternshelf")).unwrap();
    let has = |text: &str| memchr::memmem::find(&program, text.as_bytes()).is_some();
    assert!(has("LANTERNSHELF_LOG"), "the search finds no setting at all");
    assert_eq!(has("LANTERNSHELF_TRACE"), cfg!(feature = "trace"));
    assert_eq!(has("runs on standby"), cfg!(feature = "trace"));
}
