//! What the page may offer for each link and picture. The worker's word is checked, not taken.

use serde_json::{Value, json};
use shelf_article::Target;
use shelf_browse::{Resolved, Surroundings};
use shelf_format::{FileKey, feed::Address, printable::printable};

use super::{is_picture, is_sheet};
use crate::entries::{Entries, Entry};

/// The most of an address or a path that is shown.
const SHOWN_BYTES_MAX: usize = 2000;

pub fn describe(
    targets: &[Target],
    entries: &Entries,
    around: &Surroundings,
    from: &[u8],
    followed: &[Address],
) -> Value {
    let find = |path: &str| match around.resolve(from, path) {
        Resolved::Listed(row) => Some(entries.describe(&row.path, &row.path, row.size)),
        Resolved::Unlisted(path) => Some(entries.describe(&path, &path, None)),
        Resolved::Missing => None,
    };
    targets.iter().map(|target| describe_one(target, find, followed)).collect()
}

fn describe_one(
    target: &Target,
    find: impl Fn(&str) -> Option<Entry>,
    followed: &[Address],
) -> Value {
    let shown = |text: &str| printable(crate::names::start_of(text, SHOWN_BYTES_MAX));
    let missing = |name| json!({ "kind": "missing", "name": shown(name) });
    match target {
        Target::Outside(address) => json!({ "kind": "outside", "address": shown(address) }),
        Target::Anchor(name) => json!({ "kind": "anchor", "name": name }),
        Target::Embedded(data) => json!({ "kind": "embedded", "data": data }),
        Target::Path(path) => match find(path) {
            Some(file) => {
                json!({ "kind": "file", "file": file, "isPicture": is_picture(&file), "isSheet": is_sheet(&file) })
            }
            None => missing(path),
        },
        Target::Key(text) => match FileKey::find(text) {
            Ok(key) => json!({ "kind": "key", "key": key.expose_text() }),
            Err(_) => missing(text),
        },
        Target::Feed(text) => match Address::find(text) {
            Ok(address) => json!({
                "kind": "feed", "address": address.expose_text(),
                "fingerprint": address.fingerprint(), "isFollowed": followed.contains(&address),
            }),
            Err(_) => missing(text),
        },
    }
}
