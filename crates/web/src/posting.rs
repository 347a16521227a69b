//! Making a feed and posting to it. Its secret stays in its file, and never reaches the browser.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_client::status::Notice;
use shelf_client::{
    Kind,
    feeds::{Post, Preview},
};
use shelf_format::{
    FileKey,
    feed::{FeedSecret, Label, versions},
    printable::{printable, printable_path},
};
use zeroize::Zeroizing;

use super::{
    Site,
    api::{Answer, Refusal, Shared},
    familiar, names,
    picker::Place,
    transfers::Job,
};

#[derive(Deserialize)]
pub struct NewFeed {
    name: String,
    folder: Place,
}

#[derive(Deserialize)]
pub struct Draft {
    feed: Place,
    title: String,
    key: Zeroizing<String>,
    replaces: Option<Replaced>,
    copies: usize,
    /// Whether the user has agreed to spend tokens that stand out.
    #[serde(default, rename = "standsOut")]
    stand_out: bool,
    /// Whether the user has agreed to post although some entries cannot be read.
    #[serde(default, rename = "despiteGaps")]
    despite_gaps: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Replaced {
    Number(u64),
    Label(String),
}

/// Writes a new feed's secret in the chosen folder, under a name that is free.
pub async fn create(site: Shared, Json(new): Json<NewFeed>) -> Answer {
    let create = move || -> Result<_> {
        let secret = FeedSecret::new(shelf_runtime::random(), new.name.trim())?;
        let name = names::save_name(format!("{}.feed", secret.name()).as_bytes());
        let folder = new.folder.into_path();
        let path = names::numbered(&folder, &name).find(|path| path.symlink_metadata().is_err());
        let path = path.context(Notice::new(
            "error-feed-name-taken",
            "too many files have this name. Choose another folder",
        ))?;
        shelf_sdk::write_feed_secret(&path, &secret)?;
        Ok(view(&path, &secret))
    };
    site.service.host().blocking(create).await.map(Json).map_err(|error| site.refusal(error))
}

/// What may be shown of the feed whose secret is at `place`.
pub async fn describe(site: Shared, Json(place): Json<Place>) -> Answer {
    let path = place.into_path();
    Ok(Json(view(&path, &read(&site, &path).await?)))
}

/// The feed's newest entries, newest first. It asks the feed's servers.
pub async fn entries(site: Shared, Json(place): Json<Place>) -> Answer {
    let secret = read(&site, &place.into_path()).await?;
    let entries = site.service.feeds().own_entries(&secret).await;
    let entries = entries.map_err(|error| site.refusal(error))?;
    let versions = versions(&Vec::from_iter(entries.iter().map(|(number, it)| (*number, it))));
    let views = entries.iter().zip(&versions).rev().map(|((number, entry), version)| {
        json!({
            "number": number, "title": printable(&entry.title), "edition": entry.edition,
            "written": entry.title,
            "key": entry.keys[0].expose_text(), "copies": entry.keys.len(),
            "replaces": entry.replaces, "label": version.label.to_string(),
            "exact": Label { number: *number, mark: version.label.mark.or(Some(entry.short_hash())) }.to_string(),
            "replacedBy": version.replaced_by.map(|at| entries[at].0),
        })
    });
    Ok(Json(views.collect()))
}

/// What the last question names. It reads the feed and the story's head, and spends nothing.
pub async fn review(site: Shared, Json(draft): Json<Draft>) -> Answer {
    let (feed, post) = draft.check(&site).await?;
    let review = async {
        let Preview { plan, story, corrects, changes_file, gap } =
            site.service.feeds().despite_gaps(true).preview_post(&feed, &post).await?;
        let cost = site.service.client().cost(&plan).await?;
        anyhow::Ok(json!({
            "feed": printable(feed.name()), "fingerprint": feed.address().fingerprint(),
            "story": printable(&story.name), "size": story.size,
            "isFolder": story.kind == Kind::Folder,
            "caution": cost.as_ref().and_then(|cost| cost.caution_notice()),
            "corrects": corrects.map(printable), "changesFile": changes_file, "gap": gap,
            "cost": cost.map(|cost| json!({ "fits": cost.fits(), "notice": cost.notice() })),
        }))
    };
    review.await.map(Json).map_err(|error| site.refusal(error))
}

/// Starts the post as a transfer, so that it outlives the tab, and gives the transfer's id.
pub async fn post(site: Shared, Json(draft): Json<Draft>) -> Answer<String> {
    let Draft { stand_out, despite_gaps, .. } = draft;
    let (feed, post) = draft.check(&site).await?;
    site.transfers
        .add(
            &site,
            Job::Post {
                feed: Arc::new(feed),
                post: post.into(),
                stand_out,
                despite_gaps,
                surcharge: Arc::default(),
            },
            Default::default(),
        )
        .map(Json)
}

impl Draft {
    async fn check(self, site: &Site) -> Result<(FeedSecret, Post), Refusal> {
        let Self { feed, title, key, replaces, copies, .. } = self;
        let key = FileKey::find(&key).map_err(|error| site.refusal(error))?;
        let replaces = replaces.map(|it| match it {
            Replaced::Number(number) => Ok(number.into()),
            Replaced::Label(text) => text.parse::<Label>(),
        });
        let replaces = replaces.transpose().map_err(|error| site.refusal(error))?;
        let post = Post { title: title.trim().into(), key, replaces, copies };
        post.check().map_err(|error| site.refusal(error))?;
        Ok((read(site, &feed.into_path()).await?, post))
    }
}

async fn read(site: &Site, path: &Path) -> Result<FeedSecret, Refusal> {
    let path = path.to_owned();
    let read = move || {
        let shown = printable_path(&path);
        let unusable = |code, why| {
            let text = format!("cannot use {shown} as the feed{why}");
            Notice::new(code, text).with("path", shown.clone())
        };
        // A named pipe would keep the page waiting.
        let is_special = path.metadata().is_ok_and(|it| !it.is_file());
        anyhow::ensure!(!is_special, unusable("error-feed-is-no-file", ": it is not a file"));
        let parse = || anyhow::Ok(FeedSecret::parse(&shelf_runtime::files::read_text(&path)?)?);
        parse().context(unusable("error-bad-feed-file", ""))
    };
    site.service.host().blocking(read).await.map_err(|error| site.refusal(error))
}

fn view(path: &Path, secret: &FeedSecret) -> Value {
    json!({
        "place": Place::of(path), "file": familiar(path), "name": printable(secret.name()),
        "address": secret.address().expose_text(), "fingerprint": secret.address().fingerprint(),
    })
}
