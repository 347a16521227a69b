//! The reader in a browser: the same client, as WebAssembly in a worker.
//!
//! `js/worker.js` loads it, and supplies what is imported here from `lantern`. `scripts/site`
//! builds both.
#![cfg(target_family = "wasm")]

mod failure;
mod page;
mod platform;
mod ration;
mod record;
mod socket;
mod start;
mod storage;
mod tasks;

pub use start::{Choices, Running, StartError, start};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    fn crashed(place: &str);
}

/// Only the place of a panic is told, since its message might quote what was being read.
#[wasm_bindgen(start)]
fn report_panics() {
    std::panic::set_hook(Box::new(|panic| {
        crashed(&panic.location().map(ToString::to_string).unwrap_or_default());
    }));
}
