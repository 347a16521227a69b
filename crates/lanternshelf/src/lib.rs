//! The `lanternshelf` program: its commands, and the background client that they talk to.

pub mod cli;
pub mod commands;
pub mod control;
mod daemon;
