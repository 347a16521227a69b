//! The reading room: followed feeds and their stories. Names and titles are hostile text.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use data_encoding::HEXLOWER;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_client::feeds::Story;
use shelf_format::{feed::Address, printable::printable};
use zeroize::Zeroizing;

use shelf_browse::names::{Natural, Words, folded};

use super::{
    Answer, Refusal, Room,
    shelf::Pasted,
    timeline::{self, ReadMarks, Row, file_digest},
};

const ROWS_PER_PAGE: usize = 50;
/// Of the entries that list an open item, and of those that one story has corrected.
const ENTRIES_SHOWN: usize = 5;

/// The part of the timeline that the page shows.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Filter {
    /// The address of one feed, or none for all.
    feed: Option<Zeroizing<String>>,
    search: String,
    only_new: bool,
    /// How often the reader has asked for older stories.
    more: usize,
    /// For marking stories as read: the ids of the corrections that have been on the screen.
    seen_corrections: BTreeSet<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OfItem {
    item: String,
    /// Only opening marks a story as read. A correction that comes later may never be seen.
    #[serde(default)]
    is_opening: bool,
    /// The id of the entry that the reader chose, unless the key came another way.
    story: Option<String>,
}

/// The feeds, and the newest stories that pass the filter.
pub async fn list(room: Arc<Room>, filter: Filter) -> Answer {
    let host = room.host().clone();
    let list = move || {
        let stories = room.owner.feeds().stories();
        let rows = timeline::rows(&stories);
        let matches = filter.apply(&rows, &room.read);
        let count = filter.more.saturating_add(1).saturating_mul(ROWS_PER_PAGE);
        let shown = matches.iter().take(count).map(|row| view(row, &room));
        json!({
            "feeds": feed_views(&room, &rows), "matches": matches.len(),
            "stories": shown.collect::<Vec<_>>(),
        })
    };
    Ok(host.blocking(list).await)
}

/// Notes the stories whose titles have been on the screen, so that they are not new after a restart.
pub async fn mark_seen(room: Arc<Room>, ids: BTreeSet<String>) -> Answer<()> {
    let host = room.host().clone();
    let mark = move || {
        let stories = room.owner.feeds().stories();
        let rows = timeline::rows(&stories);
        // An id ends in its title, which spares the hashes of most rows.
        let may_be_seen = |row: &&Row| ids.iter().any(|id| id.ends_with(&row.story.title));
        let seen = rows.iter().filter(may_be_seen).filter(|row| ids.contains(&id(row.story)));
        room.owner.feeds().mark_listed(seen.flat_map(Row::versions).map(Story::id));
    };
    host.blocking(mark).await;
    Ok(())
}

/// Marks the new stories that pass the filter as read. They are not new after a restart either.
/// A correction is spared until it has been on the screen, since its title may be a retraction.
pub async fn mark_read(room: Arc<Room>, filter: Filter) -> Answer<()> {
    let host = room.host().clone();
    let mark = move || {
        let stories = room.owner.feeds().stories();
        let rows = timeline::rows(&stories);
        // Those that were opened are among them, or the disk would show which they are (R21).
        let filter = Filter { only_new: false, ..filter };
        let mut rows = filter.apply(&rows, &room.read);
        let is_seen = |story| filter.seen_corrections.contains(&id(story));
        rows.retain(|row| row.story.replaces.is_none() || is_seen(row.story));
        rows.iter().filter(|row| row.story.is_new).for_each(|row| room.read.add(row.story));
        room.owner.feeds().mark_listed(rows.iter().flat_map(|row| row.versions()).map(Story::id));
    };
    host.blocking(mark).await;
    Ok(())
}

/// The stories that list an open item's key. The one that the reader chose comes first.
pub async fn of_item(room: Arc<Room>, asked: OfItem) -> Answer {
    let (item, host) = (room.shelf.find(&asked.item)?, room.host().clone());
    let find = move || {
        let stories = room.owner.feeds().stories();
        let is_chosen = |story: &Story| asked.story.as_ref().is_none_or(|it| *it == id(story));
        let mut rows = timeline::rows(&stories);
        rows.retain(|row| row.versions().any(|it| it.keys.contains(&item.key)));
        rows.sort_by_cached_key(|row| !row.versions().any(is_chosen));
        let describe = |row: Row| {
            let story = row.versions().find(|it| it.keys.contains(&item.key))?;
            if asked.is_opening && is_chosen(story) {
                room.read.add(story);
            }
            let is_current = story.place == row.story.place;
            let corrected = Row::of_version(story, Some(row.story));
            let mut view = view(if is_current { &row } else { &corrected }, &room);
            // Of two entries with one file, it may be the earlier that has brought it.
            view["ready"] = json!(row.versions().any(|it| it.ready && it.key == item.key));
            Some(view)
        };
        rows.into_iter().filter_map(describe).take(ENTRIES_SHOWN).collect()
    };
    Ok(host.blocking(find).await)
}

/// Follows every address in the text, or none if one is damaged. Answers how many there are.
pub async fn follow(room: Arc<Room>, pasted: Pasted) -> Answer<usize> {
    let found: Vec<_> = Address::find_all(&pasted.text).collect();
    let (count, mut addresses) = (found.len(), Vec::new());
    for (place, address) in (1usize..).zip(found) {
        addresses.push(address.map_err(|error| match count {
            1 => room.refusal(error),
            _ => {
                let mut refusal = Refusal::new("error-none-followed");
                let counted = refusal.notice.with("place", place).with("count", count);
                refusal.notice = counted.with("reason", crate::notice_of(&error));
                refusal
            }
        })?);
    }
    if addresses.is_empty() {
        Address::find(&pasted.text).map_err(|error| room.refusal(error))?;
    }
    addresses.sort();
    addresses.dedup();
    let count = addresses.len();
    room.owner.follow_all(addresses).await.map_err(|error| room.refusal(error))?;
    Ok(count)
}

pub async fn unfollow(room: Arc<Room>, pasted: Pasted) -> Answer<bool> {
    let address = Address::find(&pasted.text).map_err(|error| room.refusal(error))?;
    room.owner.unfollow(address).await.map_err(|error| room.refusal(error))
}

impl Filter {
    fn apply<'a>(&self, rows: &'a [Row<'a>], read: &ReadMarks) -> Vec<&'a Row<'a>> {
        let feed = self.feed.as_ref().map(|text| Address::find(text).ok());
        let words = Words::of(&self.search);
        rows.iter()
            .filter(|row| feed.as_ref().is_none_or(|it| it.as_ref() == Some(&row.story.address)))
            .filter(|row| (!self.only_new || read.is_new(row.story)) && row.matches(&words))
            .collect()
    }
}

/// The front page comes first, and the rest by name.
fn feed_views(room: &Room, rows: &[Row]) -> Value {
    let mut counts = BTreeMap::<_, (usize, usize)>::new();
    for Row { story, .. } in rows {
        let (total, new) = counts.entry(&story.address).or_default();
        *total += 1;
        *new += usize::from(room.read.is_new(story));
    }
    let feeds = room.owner.feeds().feeds().into_iter();
    let mut followed: Vec<_> = feeds.map(|feed| (feed.name.as_deref().map(look), feed)).collect();
    followed.sort_by_cached_key(|(_, feed)| {
        (!feed.is_front_page, feed.name.is_none(), feed.name.as_deref().map(Natural::of))
    });
    let views = followed.iter().map(|(look, feed)| {
        let alike = followed.iter().filter(|(other, _)| look.is_some() && other == look);
        let (total, new) = counts.get(&feed.address).copied().unwrap_or_default();
        json!({
            "id": feed.address.expose_text(), "name": feed.name.as_ref().map(printable),
            "fingerprint": feed.address.fingerprint(), "hasLookalike": alike.count() > 1,
            "frontPage": feed.is_front_page, "closed": feed.closed, "forked": feed.forked,
            "found": feed.is_found, "checking": feed.checking, "unconfirmed": feed.unconfirmed,
            "incomplete": feed.incomplete, "total": total, "new": new,
        })
    });
    views.collect()
}

fn view(Row { story, earlier, correction, .. }: &Row, room: &Room) -> Value {
    let (file, read) = (file_digest(story), &room.read);
    let version = |other: &Story| {
        json!({
            "id": id(other), "number": other.number, "title": printable(&other.title), "keys": keys(other),
            "isSameFile": file_digest(other) == file,
        })
    };
    json!({
        "id": id(story), "keys": keys(story),
        "feed": printable(&story.feed), "fingerprint": story.address.fingerprint(),
        "number": story.number, "title": printable(&story.title), "size": story.size,
        "edition": story.edition, "replaces": story.replaces,
        "ready": story.ready, "kept": room.owner.is_kept(story), "arrived": story.arrived,
        "isComing": story.is_coming, "isFailing": story.is_failing,
        "isNew": read.is_new(story), "isRead": read.has(story),
        "disowned": story.disowned, "forked": story.forked, "correction": correction.map(version),
        "earlier": earlier.iter().copied().take(ENTRIES_SHOWN).map(version).collect::<Vec<_>>(),
    })
}

/// What the page calls an entry. A forked feed has two under one number.
fn id(story: &Story) -> String {
    let file = HEXLOWER.encode(&file_digest(story));
    format!("{} {} {file} {}", story.address.fingerprint(), story.label(), story.title)
}

/// The copy to try first leads.
fn keys(story: &Story) -> Vec<Zeroizing<String>> {
    let others = story.keys.iter().filter(|it| **it != story.key);
    [&story.key].into_iter().chain(others).map(|key| key.expose_text()).collect()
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
