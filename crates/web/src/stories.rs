//! The reading room: followed feeds and their stories. Names and titles are hostile text.

use std::collections::BTreeMap;

use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_client::feeds::{Feeds, Story};
use shelf_format::{feed::Address, printable::printable};
use zeroize::Zeroizing;

use super::{
    api::{Answer, Shared},
    listing::folded,
    shelf::{Choice, Pasted},
};

/// Of each feed, until the reader asks for more.
const STORIES_SHOWN: usize = 5;

#[derive(Deserialize)]
pub struct Shown {
    /// How many stories to give of some feeds, by their address.
    counts: BTreeMap<String, usize>,
}

#[derive(Deserialize)]
pub struct Keeping {
    /// None deletes what was kept.
    passphrase: Option<Zeroizing<String>>,
}

/// Each feed with its newest stories. The front page comes first, and the rest by name.
pub async fn list(site: Shared, Json(shown): Json<Shown>) -> Json<Value> {
    let (feeds, offline) = (site.service.feeds().clone(), site.service.status().offline);
    Json(site.service.host().blocking(move || by_feed(&feeds, &shown, offline)).await)
}

/// The stories that list an open item's key.
pub async fn of_item(site: Shared, Json(choice): Json<Choice>) -> Answer {
    let (item, feeds) = (site.shelf.find(&choice.item)?, site.service.feeds().clone());
    let find = move || {
        let listed = feeds.stories_with(&item.key);
        let is_corrected = listed.iter().any(|story| story.replaced_by.is_some());
        let all = if is_corrected { feeds.stories() } else { Vec::new() };
        let describe = |story: &Story| {
            let mut view = view(story, all.iter().filter(|it| it.address == story.address));
            view["feed"] = json!(printable(&story.feed));
            view["fingerprint"] = json!(story.address.fingerprint());
            view["ready"] = json!(story.ready && story.key == item.key);
            view
        };
        listed.iter().take(STORIES_SHOWN).map(describe).collect()
    };
    Ok(Json(site.service.host().blocking(find).await))
}

pub async fn follow(site: Shared, Json(pasted): Json<Pasted>) -> Answer<()> {
    let address = Address::find(&pasted.text).map_err(|error| site.refusal(error))?;
    site.service.follow(&address).await.map(Json).map_err(|error| site.refusal(error))
}

pub async fn unfollow(site: Shared, Json(pasted): Json<Pasted>) -> Answer<bool> {
    let address = Address::find(&pasted.text).map_err(|error| site.refusal(error))?;
    site.service.unfollow(&address).await.map(Json).map_err(|error| site.refusal(error))
}

/// Unlocks kept follows, starts to keep them, or deletes them.
pub async fn keep(site: Shared, Json(keeping): Json<Keeping>) -> Answer<()> {
    let result = match keeping.passphrase {
        Some(passphrase) => site.service.keep_follows(&passphrase, None).await,
        None => site.service.forget_follows().await,
    };
    result.map(Json).map_err(|error| site.refusal(error))
}

fn by_feed(feeds: &Feeds, shown: &Shown, offline: bool) -> Value {
    let mut stories = BTreeMap::<_, Vec<_>>::new();
    for story in feeds.stories() {
        stories.entry(story.address.to_bytes()).or_default().push(story);
    }
    let mut followed: Vec<_> =
        feeds.feeds().into_iter().map(|feed| (feed.name.as_deref().map(look), feed)).collect();
    followed
        .sort_by_cached_key(|(_, feed)| (!feed.is_front_page, feed.name.as_deref().map(folded)));
    let views = followed.iter().map(|(look, feed)| {
        let (address, none) = (feed.address.expose_text(), Vec::new());
        let stories = stories.get(&feed.address.to_bytes()).unwrap_or(&none);
        let count = shown.counts.get(&*address).copied().unwrap_or(STORIES_SHOWN);
        let newest = stories.iter().take(count).map(|story| view(story, stories.iter()));
        let alike = followed.iter().filter(|(other, _)| look.is_some() && other == look);
        json!({
            "id": address, "name": feed.name.as_ref().map(printable),
            "fingerprint": feed.address.fingerprint(), "hasLookalike": alike.count() > 1,
            "frontPage": feed.is_front_page, "closed": feed.closed, "forked": feed.forked,
            "found": feed.is_found, "offline": offline, "checking": feed.checking, "total": stories.len(), "stories": newest.collect::<Vec<_>>(),
        })
    });
    views.collect()
}

/// A story, with its correction if that is among the `others` of its feed.
fn view<'a>(story: &Story, mut others: impl Iterator<Item = &'a Story>) -> Value {
    let correction = story.replaced_by.and_then(|number| others.find(|it| it.number == number));
    let mut view = plain_view(story);
    view["correction"] = json!(correction.map(plain_view));
    view
}

fn plain_view(story: &Story) -> Value {
    // The copy to try first leads.
    let keys = [&story.key].into_iter().chain(story.keys.iter().filter(|it| **it != story.key));
    let first = story.keys.first().map(|key| blake3::hash(key.expose_text().as_bytes()).to_hex());
    json!({
        // A forked feed has two stories under one number.
        "id": format!("{} {} {}", story.number, first.unwrap_or_default(), story.title),
        "number": story.number, "title": printable(&story.title), "size": story.size,
        "edition": story.edition, "ready": story.ready, "replaces": story.replaces,
        "disowned": story.disowned, "forked": story.forked,
        "keys": keys.map(|key| key.expose_text()).collect::<Vec<_>>(),
    })
}

/// Equal for names that a reader could take for each other (Unicode's confusables, UTS 39).
fn look(name: &str) -> String {
    let skeleton = |text: &str| unicode_security::skeleton(text).collect::<String>();
    // Capitals and small letters have different lookalikes, and `I` is one of `l`.
    let letters = skeleton(&folded(&skeleton(name))).replace('i', "l");
    letters.chars().filter(|letter| letter.is_alphanumeric()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_look_alike_are_found_out() {
        let copies =
            ["the daily times", "The DaiIy Tirnes", "Тhе Dаilу Тimеs", "The\u{200b} Daily-Times."];
        for name in copies {
            assert_eq!(look(name), look("The Daily Times"), "{name}");
        }
        assert_ne!(look("The Daily Mail"), look("The Daily Times"));
    }
}
