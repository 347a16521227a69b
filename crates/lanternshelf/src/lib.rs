//! The `lanternshelf` program: its commands, and the background client that they talk to.

#[macro_use(eprint, eprintln)]
extern crate shelf_runtime;

pub mod cli;
pub mod commands;
pub mod control;
mod daemon;
