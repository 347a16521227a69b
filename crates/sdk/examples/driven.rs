//! Does one job for each line of input, and answers with a line. `scripts/interfaces.py` times them.
//!
//! `driven HOME` takes a home in which a client has been started before. Tabs part a line's words.

use std::{env, io, path::Path, sync::Arc};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use shelf_sdk::{
    Address, FileKey, Machine, Progress, Service, browse::Browser, home::Home, saving::Destination,
    source::Source,
};
use tokio::task::spawn_blocking;

const RESULTS: usize = 10;

fn main() -> Result<()> {
    shelf_sdk::serve_if_worker();
    serve(Home::at(Path::new(&env::args_os().nth(1).context("usage: driven HOME")?))?)
}

#[tokio::main]
async fn serve(home: Home) -> Result<()> {
    let service = Service::start(&Machine::on_current_runtime(), home)?;
    service.ready().await;
    println!("ready");
    let mut listed = None;
    while let Some(line) = spawn_blocking(|| io::stdin().lines().next()).await? {
        println!("{}", answer(&service, &mut listed, &Vec::from_iter(line?.split('\t'))).await?);
    }
    Ok(service.save_roster()?)
}

async fn answer(service: &Service, listed: &mut Option<Browser>, job: &[&str]) -> Result<String> {
    let progress = Progress::default();
    Ok(match (job, &listed) {
        (["publish", path], _) => {
            let source = Arc::new(Source::survey(Path::new(path), false)?);
            service.publish_source(source, &progress).await?.expose_text().to_string()
        }
        (["fetch", key, path], _) => {
            service.save(&FileKey::find(key)?, Destination::new(path), &progress).await?;
            progress.done().to_string()
        }
        (["list", key], _) => {
            let publication = service.client().open(&FileKey::find(key)?).await?;
            let browser = listed.insert(Browser::new(service.host(), publication));
            browser.folder("").await?.children(0, RESULTS).await?.len().to_string()
        }
        (["search", words], Some(browser)) => {
            let (mut search, mut hits) = (browser.search(words).await?, Vec::new());
            while hits.len() < RESULTS && !search.is_over() {
                hits.extend(search.step(RESULTS - hits.len()).await?);
            }
            let snippets = hits.iter().map(|hit| browser.snippet(search.query(), &hit.path));
            try_join_all(snippets).await?.len().to_string()
        }
        (["read", path], Some(browser)) => {
            String::from_utf8(browser.file(path).await?.read_all().await?.into())?
        }
        (["follow", addresses @ ..], _) => {
            let found = addresses.iter().map(|it| Address::find(it));
            service.follow_all(found.collect::<Result<_, _>>()?).await?;
            let mut changes = service.feeds().changes();
            while service.feeds().stories().iter().filter(|it| it.ready).count() < addresses.len() {
                changes.changed().await?;
            }
            addresses.len().to_string()
        }
        _ => bail!("no such job. `search` and `read` come after `list`"),
    })
}
