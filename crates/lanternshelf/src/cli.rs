//! The command line. Each command's arguments live beside its code.

use std::{
    env, fs,
    io::{self, IsTerminal},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser, Subcommand};

use crate::commands::open;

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
    Open(open::Args),
    #[command(flatten)]
    App(crate::commands::Command),
    /// Set up and run a volunteer's server
    #[cfg(target_os = "linux")]
    Server(shelf_admin::volunteer::Args),
    /// Set up and run an unlisted way to your guard, for readers behind a block
    #[cfg(target_os = "linux")]
    Bridge(shelf_admin::bridge::Args),
    /// Found a network, and admit and watch its servers
    #[cfg(target_os = "linux")]
    Steward(shelf_admin::steward::Args),
    /// Run a whole network on this machine
    #[command(subcommand)]
    #[cfg(target_os = "linux")]
    Testnet(shelf_testnet::command::Command),
    /// Publish and fetch a file on a throwaway network while a tenth of its servers die
    #[cfg(target_os = "linux")]
    Demo(shelf_testnet::demo::Args),
    /// Measure what readers wait for, and what they cost the servers
    #[cfg(target_os = "linux")]
    Bench(Box<shelf_testnet::bench::Args>),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a folder
    Manual { folder: PathBuf },
    /// Draw one page of a PDF for the client that started this process
    #[command(name = shelf_pdf::WORKER_COMMAND, hide = true)]
    DrawPdf,
    /// Parse one article for the client that started this process
    #[command(name = shelf_article::WORKER_COMMAND, hide = true)]
    ParseArticle,
    /// Check files for identifying details, for the command or client that started this process
    #[command(name = shelf_inspect::WORKER_COMMAND, hide = true)]
    CheckFiles,
}

/// Runs the command that the program's arguments name.
pub fn main() -> ExitCode {
    shelf_document::serve_if_worker();
    let is_bare = env::args_os().len() == 1;
    let double_click = is_bare.then(open::Args::for_double_click).flatten();
    let is_double_click = double_click.is_some();
    let command = double_click.map_or_else(|| Cli::parse().command, Command::Open);
    shelf_runtime::process::prepare();
    shelf_runtime::process::end_on_closed_output();
    shelf_runtime::logging::start();
    match run(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            // The window of a double click closes with the program.
            if is_double_click && io::stdin().is_terminal() {
                eprintln!("Press Enter to close.");
                let _ = io::stdin().read_line(&mut String::new());
            }
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Open(args) => open::run(args),
        Command::App(command) => crate::commands::run(command),
        #[cfg(target_os = "linux")]
        Command::Server(args) => shelf_admin::volunteer::run(args),
        #[cfg(target_os = "linux")]
        Command::Bridge(args) => shelf_admin::bridge::run(args),
        #[cfg(target_os = "linux")]
        Command::Steward(args) => shelf_admin::steward::run(args),
        #[cfg(target_os = "linux")]
        Command::Testnet(command) => {
            shelf_testnet::command::run(command, crate::commands::check::stripes)
        }
        #[cfg(target_os = "linux")]
        Command::Demo(args) => shelf_testnet::demo::run(args),
        #[cfg(target_os = "linux")]
        Command::Bench(args) => shelf_testnet::bench::run(*args),
        Command::DrawPdf => Ok(shelf_pdf::serve()?),
        Command::ParseArticle => Ok(shelf_article::serve()?),
        Command::CheckFiles => Ok(shelf_inspect::serve()?),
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
