//! The command line. Each command's arguments live beside its code.

use std::{fs, io, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser, Subcommand};

/// Publish and fetch files on an anonymous network
#[derive(Parser)]
#[command(name = "lanternshelf", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start the client if needed, and open its page in a browser
    Open(crate::commands::open::Args),
    #[command(flatten)]
    App(crate::commands::Command),
    /// Set up and run a volunteer's server
    Server(shelf_admin::volunteer::Args),
    /// Found a network, and admit and watch its servers
    Steward(shelf_admin::steward::Args),
    /// Run a whole network on this machine
    #[command(subcommand)]
    Testnet(shelf_testnet::command::Command),
    /// Publish and fetch a file on a throwaway network while a tenth of its servers die
    Demo(shelf_testnet::demo::Args),
    /// Measure what readers wait for, and what they cost the servers
    Bench(Box<shelf_testnet::bench::Args>),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a folder
    Manual { folder: PathBuf },
    /// Draw one page of a PDF for the client that started this process
    #[command(name = shelf_web::WORKER_COMMAND, hide = true)]
    DrawPdf,
}

/// Runs the command that the program's arguments name.
pub fn main() -> ExitCode {
    let cli = Cli::parse();
    shelf_runtime::process::prepare();
    shelf_runtime::process::end_on_closed_output();
    shelf_runtime::logging::start();
    match run(cli.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Open(args) => crate::commands::open::run(args),
        Command::App(command) => crate::commands::run(command),
        Command::Server(args) => shelf_admin::volunteer::run(args),
        Command::Steward(args) => shelf_admin::steward::run(args),
        Command::Testnet(command) => shelf_testnet::command::run(command),
        Command::Demo(args) => shelf_testnet::demo::run(args),
        Command::Bench(args) => shelf_testnet::bench::run(*args),
        Command::DrawPdf => Ok(shelf_web::serve_as_worker()?),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "lanternshelf", &mut script);
            Ok(io::copy(&mut script.as_slice(), &mut io::stdout()).map(drop)?)
        }
        Command::Manual { folder } => fs::create_dir_all(&folder)
            .and_then(|()| clap_mangen::generate_to(Cli::command(), &folder))
            .with_context(|| format!("cannot write to {}", folder.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_arguments_are_consistent() {
        Cli::command().debug_assert();
    }
}
