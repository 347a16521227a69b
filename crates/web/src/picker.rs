//! Lets the page choose a file or folder by its path.
//!
//! A browser's own picker gives bytes and no path. Checking those for metadata would need a
//! plain copy on the disk, and they could not be resumed.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use axum::Json;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shelf_browse::names::Natural;
use shelf_format::printable::printable_path;

use super::api::{Answer, Refusal, Shared};

/// The page says when there are more, and a path can always be typed.
const ENTRIES_MAX: usize = 1000;

/// A path's exact bytes, which need not be text.
#[derive(Clone, Serialize, Deserialize)]
pub struct Place(Vec<u8>);

#[derive(Deserialize)]
pub struct Visit {
    place: Option<Place>,
    /// Taken from `place`, or from the user's home folder.
    #[serde(default)]
    typed: String,
}

impl Place {
    pub fn of(path: &Path) -> Self {
        Self(path.as_os_str().as_encoded_bytes().into())
    }

    pub fn into_path(self) -> PathBuf {
        shelf_runtime::disk::name_from_bytes(&self.0).into()
    }
}

/// Describes a file, or lists a folder.
pub async fn browse(site: Shared, Json(visit): Json<Visit>) -> Answer {
    let home = std::env::home_dir().unwrap_or("/".into());
    let path = match visit.typed.strip_prefix("~/").or((visit.typed == "~").then_some("")) {
        Some(rest) => home.join(rest),
        None => visit.place.map_or(home, Place::into_path).join(&visit.typed),
    };
    // Joining nothing adds a slash, which a file's path must not end in.
    let path: PathBuf = path.components().collect();
    let shown = printable_path(&path);
    let listing = site.service.host().blocking(move || describe(&path)).await;
    listing.map(Json).map_err(|error| {
        Refusal::new("error-cannot-open").with("path", shown).with("reason", error.to_string())
    })
}

pub async fn save_in(site: Shared, Json(place): Json<Place>) -> Answer<()> {
    let folder = place.into_path();
    if !folder.is_absolute() || !folder.is_dir() {
        return Err(Refusal::new("error-choose-a-folder"));
    }
    site.save_in(folder).await;
    Ok(Json(()))
}

fn describe(path: &Path) -> io::Result<Value> {
    let is_folder = path.metadata()?.is_dir();
    let path = if is_folder { path.canonicalize()? } else { path.to_owned() };
    let (mut entries, mut count) = (Vec::new(), 0);
    for entry in is_folder.then(|| fs::read_dir(&path)).transpose()?.into_iter().flatten() {
        let (entry, name) = entry.map(|entry| (entry.file_type(), entry.file_name()))?;
        if name.as_encoded_bytes().starts_with(b".") {
            continue;
        }
        let is_file =
            !entry.is_ok_and(|it| it.is_dir() || it.is_symlink() && path.join(&name).is_dir());
        entries.push((is_file, Natural::of(&name.to_string_lossy()), name));
        count += 1;
        if entries.len() == 2 * ENTRIES_MAX {
            keep_first(&mut entries);
        }
    }
    keep_first(&mut entries);
    let entries = entries.iter().map(|(is_file, _, name)| {
        let entry = path.join(name);
        let size = entry.metadata().ok().filter(|_| *is_file).map(|file| file.len());
        json!({ "name": printable_path(name.as_ref()), "place": Place::of(&entry), "folder": !is_file, "size": size })
    });
    Ok(json!({
        "shown": printable_path(&path),
        "place": Place::of(&path),
        "folder": is_folder,
        "parent": path.parent().map(Place::of),
        "more": count - entries.len(),
        "entries": entries.collect::<Vec<_>>(),
    }))
}

fn keep_first(entries: &mut Vec<impl Ord>) {
    entries.sort_unstable();
    entries.truncate(ENTRIES_MAX);
}
