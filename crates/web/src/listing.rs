//! A folder's files in the order that people expect, and a search that forgives how they are typed.

use std::cmp::Ordering;

use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_format::{folder::Manifest, printable::printable};
use unicode_normalization::UnicodeNormalization;

use super::{
    api::{Answer, Refusal, Shared},
    names,
};

const FILES_PER_PAGE: usize = 100;
/// A search ignores the words after these.
const WORDS_MAX: usize = 32;

/// A folder's list, ready to be shown.
pub struct Listing {
    pub manifest: Manifest,
    /// The indexes of its files, in natural order.
    order: Vec<u32>,
}

/// A name that sorts without regard to case or accents, and with 9 before 10.
#[derive(Clone, PartialEq, Eq)]
pub struct Natural(String);

/// What was typed into a search.
pub struct Words(Vec<String>);

#[derive(Deserialize)]
pub struct Search {
    item: String,
    filter: String,
    skip: usize,
}

/// One page of a folder's files whose paths hold the filter's words.
pub async fn files(site: Shared, Json(search): Json<Search>) -> Answer {
    let (item, host) = (site.shelf.find(&search.item)?, site.service.host());
    let fetch = async || {
        let manifest = site.service.manifest(&item.publication).await;
        let manifest = manifest.map_err(|error| site.refusal(error))?;
        Ok::<_, Refusal>(host.blocking(move || Listing::of(manifest)).await)
    };
    item.listing.get_or_try_init(fetch).await?;
    site.shelf.trim();
    let page = move || item.listing.get().map(|listing| listing.page(&search.filter, search.skip));
    Ok(Json(host.blocking(page).await.unwrap_or_default()))
}

impl Listing {
    /// Sorts each folder's own entries, so that no whole path is held in memory.
    fn of(manifest: Manifest) -> Self {
        // The entries of the top, and then those of each entry.
        let mut inside = vec![Vec::new(); manifest.entries().len() + 1];
        let mut branch = vec![0];
        for (index, entry) in manifest.entries().iter().enumerate() {
            let path = manifest.path(entry);
            branch.truncate(path.split(|byte| *byte == b'/').count());
            let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
            inside[branch[branch.len() - 1]].push((Natural::of(&printable(name)), index));
            branch.push(index + 1);
        }
        let (mut order, mut pending) = (Vec::new(), vec![0]);
        while let Some(slot) = pending.pop() {
            if slot > 0 && manifest.entries()[slot - 1].size().is_some() {
                order.push(slot as u32 - 1);
            }
            inside[slot].sort_unstable();
            pending.extend(inside[slot].iter().rev().map(|(_, index)| index + 1));
        }
        Self { manifest, order }
    }

    fn page(&self, filter: &str, skip: usize) -> Value {
        let words = Words::of(filter);
        let entry = |index: u32| &self.manifest.entries()[index as usize];
        let path = |index| printable(self.manifest.path(entry(index)));
        let is_wanted = |index: &u32| words.is_empty() || words.are_in(&path(*index));
        let matches: Vec<_> = self.order.iter().copied().filter(is_wanted).collect();
        let files = matches.iter().skip(skip).take(FILES_PER_PAGE).map(|&index| {
            let (name, size) = (path(index), entry(index).size());
            json!({ "entry": index, "viewer": names::presentation(&name).0, "name": name, "size": size })
        });
        let bytes = file_bytes(&self.manifest);
        json!({ "files": files.collect::<Vec<_>>(), "matches": matches.len(), "bytes": bytes })
    }
}

/// A folder's size as people mean it, without its list of files.
pub fn file_bytes(manifest: &Manifest) -> u64 {
    manifest.entries().iter().filter_map(|entry| entry.size()).sum()
}

impl Words {
    pub fn of(typed: &str) -> Self {
        Self(folded(typed).split_whitespace().take(WORDS_MAX).map(String::from).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `text` holds them all, in any order.
    pub fn are_in(&self, text: &str) -> bool {
        let text = folded(text);
        self.0.iter().all(|word| text.contains(word))
    }
}

impl Natural {
    pub fn of(name: &str) -> Self {
        Self(folded(name))
    }
}

impl Ord for Natural {
    fn cmp(&self, other: &Self) -> Ordering {
        alphanumeric_sort::compare_str(&self.0, &other.0)
    }
}

impl PartialOrd for Natural {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// One spelling for all the ways to type or store a text: decomposed, in lower case, no accents.
///
/// Going through upper case joins `ς` with `σ`, `ı` with `i`, and `ß` with `ss`. The vowel signs
/// of Indic scripts and Thai are not accents, and stay.
pub fn folded(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let letters = text.nfkd().filter(|mark| !is_accent(*mark));
    let mut plain = String::with_capacity(text.len());
    for letter in letters.flat_map(char::to_uppercase).flat_map(char::to_lowercase) {
        match plain_spelling(letter) {
            Some(spelling) => plain.push_str(spelling),
            None => plain.push(letter),
        }
    }
    plain
}

/// Accents, and the marks that Hebrew, Arabic and Persian are written with or without.
fn is_accent(mark: char) -> bool {
    matches!(mark, '\u{300}'..='\u{36f}' | '\u{591}'..='\u{5bd}' | '\u{5bf}' | '\u{5c1}' | '\u{5c2}'
        | '\u{640}' | '\u{64b}'..='\u{65f}' | '\u{670}' | '\u{200c}')
}

/// What is typed in place of a letter that Unicode does not take apart.
fn plain_spelling(letter: char) -> Option<&'static str> {
    Some(match letter {
        'ł' => "l",
        'ø' => "o",
        'đ' | 'ð' => "d",
        'ħ' => "h",
        'ŧ' => "t",
        'ə' => "e",
        'æ' => "ae",
        'œ' => "oe",
        'þ' => "th",
        'ß' => "ss",
        '‘' | '’' | 'ʼ' => "'",
        '“' | '”' | '„' => "\"",
        '‐' | '–' | '—' => "-",
        // Persian and Arabic keyboards give different codes for these two.
        'ی' | 'ى' => "ي",
        'ک' => "ك",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_search_finds_names_however_they_are_stored_or_typed() {
        for (typed, name) in [
            ("résumé", "RÉSUMÉ"),
            ("resume", "Résumé"),
            ("보고서", "연간 보고서"),
            ("οδος", "ΟΔΌΣ.txt"),
            ("istanbul", "İstanbul"),
            ("IRMAK", "ırmak"),
            ("strasse", "Straße"),
            ("lodz", "Łódź"),
            ("  harbour TROMSO ", "Tromsø's harbour"),
            ("da nang", "Đà Nẵng"),
            ("engineer's", "The engineer’s œuvre"),
            ("שלום", "שָׁלוֹם"),
            ("كتاب", "کِتاب"),
        ] {
            for stored in [name.nfc().collect::<String>(), name.nfd().collect()] {
                assert!(Words::of(typed).are_in(&stored), "{typed}");
            }
        }
        assert!(!Words::of("lodz harbour").are_in("Łódź"));
        assert_ne!(folded("कु"), folded("के"));
    }

    #[test]
    fn files_come_in_natural_order_folder_by_folder() {
        let mut manifest = Manifest::default();
        let entries = [(0, "B"), (0, "a 10"), (1, "x"), (0, "a 9"), (1, "10"), (1, "2")];
        for (depth, name) in entries {
            manifest.push(depth, name.as_bytes(), (!name.starts_with('a')).then_some(1)).unwrap();
        }
        let page = Listing::of(manifest).page("", 0);
        let names: Vec<_> =
            page["files"].as_array().unwrap().iter().map(|it| &it["name"]).collect();
        assert_eq!(names, ["a 9/2", "a 9/10", "a 10/x", "B"]);
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: prop::test_runner::RngSeed::Fixed(1),
            cases: 2000,
            ..Default::default()
        })]

        /// Sorting may panic on an order that contradicts itself, and publishers choose the names.
        #[test]
        fn the_order_is_total(names in prop::collection::vec("[0019a .報]{0,5}", 12)) {
            let mut names: Vec<_> = names.iter().map(|name| Natural::of(name)).collect();
            names.sort();
            for (index, name) in names.iter().enumerate() {
                prop_assert!(names[index..].iter().all(|later| name <= later && later.cmp(name).is_ge()));
            }
        }
    }
}
