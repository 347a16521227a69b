//! The `--home` flag, which every command of a client takes.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use shelf_net::roster::WebAddress;
use shelf_runtime::disk;
use shelf_sdk::home::Home;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct HomeArg {
    /// The client's own folder [default: lanternshelf, in this user's folder for app data]
    #[arg(long, value_name = "FOLDER")]
    pub home: Option<PathBuf>,
}

impl HomeArg {
    /// The named home, or this user's usual one.
    pub fn locate(&self) -> Result<Home> {
        let path = self.home.clone().map_or_else(usual_path, Ok)?;
        Home::at(&path).context("--home needs a folder")
    }
}

/// Refuses a link to any site but the one that the home's network names, since a slip would send
/// readers to a stranger. That name is not signed, so it never stands in for the user's own (B3820).
pub fn check_site(home: &Home, chosen: &WebAddress) -> Result<()> {
    let named = home.network()?.and_then(|it| it.network.site).context(
        "this home's network names no site, so there is no link. Leave out --link, or start the \
         client with a network.toml that names one",
    )?;
    ensure!(
        named == *chosen,
        "this home's network.toml names the site {}, and not {}. A site can read the key in a link, \
         and a stranger's file can name any site. Ask someone you trust which is right",
        named.page(),
        chosen.page()
    );
    Ok(())
}

fn usual_path() -> Result<PathBuf> {
    let path = Home::usual_path().context("this user has no home folder. Name one with --home")?;
    // `sudo` can keep the user's HOME, and a home that root made there would be closed to them.
    let nearest = path.ancestors().find(|folder| folder.exists()).filter(|folder| **folder != path);
    ensure!(
        !nearest.is_some_and(disk::belongs_to_lesser_user),
        "root would make {} in another user's folder. Run this as that user, or give --home",
        path.display()
    );
    Ok(path)
}
