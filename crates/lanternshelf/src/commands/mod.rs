//! The commands of readers and reporters.

mod allowance;
mod bar;
pub mod check;
mod clean;
pub mod feeds;
mod fetch;
mod hold;
mod home;
mod keys;
mod lifecycle;
mod list;
pub mod open;
mod publish;
mod qr;
mod search;
pub mod start;
mod terminal;
mod way;

use anyhow::Result;
pub use home::HomeArg;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start, stop or erase the background client, which every transfer goes through
    #[command(subcommand)]
    Client(lifecycle::Command),
    /// Copy photos and videos without their positions, names, devices and times
    Clean(clean::Args),
    /// Publish a file, a folder or a pipe, and print its key
    Publish(publish::Args),
    /// Fetch a file or folder. The key is read from standard input
    Fetch(fetch::Args),
    /// Show a key's name and size, or a folder's files. The key is read from standard input
    List(list::Args),
    /// Find the files of a folder that have these words. The key is read from standard input
    Search(search::Args),
    /// Report how well the network holds each file. The keys are read from standard input
    Check(check::Args),
    /// Show a key as a QR code. The key is read from standard input
    Qr(qr::Args),
    #[command(flatten)]
    Feeds(feeds::Command),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Client(command) => lifecycle::run(command),
        Command::Clean(args) => clean::run(args),
        Command::Publish(args) => publish::run(args),
        Command::Fetch(args) => fetch::run(args),
        Command::List(args) => list::run(args),
        Command::Search(args) => search::run(args),
        Command::Check(args) => check::run(args),
        Command::Feeds(command) => feeds::run(command),
        Command::Qr(args) => qr::run(&args),
    }
}
