//! Fuzzes the parser that `SHELF_TARGET` names. `docs/reference/simulator.md` has the commands.

#![no_main]

mod reading;

use std::{env, io::Cursor, sync::LazyLock};

use shelf_sim::fuzz::{TARGETS, target};

static CHOSEN: LazyLock<fn(&[u8]) -> bool> = LazyLock::new(|| {
    let name = env::var("SHELF_TARGET").unwrap_or_default();
    if name == "inspect" {
        return inspect;
    }
    if let Some(run) = reading::target(&name) {
        return run;
    }
    let names = (TARGETS.map(|it| it.name), ["inspect", "zip", "mail", "index", "link"]);
    target(&name).unwrap_or_else(|| panic!("set SHELF_TARGET to one of {names:?}")).run
});

/// The check for identifying details, without the process that would contain a crash.
fn inspect(file: &[u8]) -> bool {
    let report = shelf_inspect::inspect(Cursor::new(file)).expect("memory can be read");
    let details = report.details.iter().flat_map(|detail| [&detail.value, &detail.part]);
    let mut texts = details.chain(report.unread.iter().map(|unread| &unread.part));
    assert!(texts.all(|text| !text.contains(char::is_control)), "{report:?}");
    report.format.is_some()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    CHOSEN(input);
});
