//! Fuzzes the parser that `SHELF_TARGET` names. `docs/simulator.md` has the commands.

#![no_main]

use std::{env, sync::LazyLock};

use shelf_sim::fuzz::{TARGETS, Target, target};

static CHOSEN: LazyLock<&Target> = LazyLock::new(|| {
    let chosen = env::var("SHELF_TARGET").ok().and_then(|name| target(&name));
    chosen.unwrap_or_else(|| panic!("set SHELF_TARGET to one of {:?}", TARGETS.map(|it| it.name)))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (CHOSEN.run)(input);
});
