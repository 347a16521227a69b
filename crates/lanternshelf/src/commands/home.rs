//! The `--home` flag, which every command of a client takes.

use std::path::PathBuf;

use anyhow::{Context, Result};
use shelf_sdk::home::Home;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct HomeArg {
    /// The client's own folder [default: ~/.local/share/lanternshelf]
    #[arg(long, value_name = "FOLDER")]
    pub home: Option<PathBuf>,
}

impl HomeArg {
    /// The named home, or this user's usual one.
    pub fn locate(&self) -> Result<Home> {
        let path = self.home.clone().or_else(Home::usual_path);
        let path = path.context("this user has no home folder. Name a folder with --home")?;
        Home::at(&path).context("--home needs a folder")
    }
}
