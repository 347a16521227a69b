//! Names in the order that people expect, and a search that forgives how they are typed.

use std::cmp::Ordering;

use unicode_normalization::UnicodeNormalization;

/// A search ignores the words after these.
const WORDS_MAX: usize = 32;

/// A name that sorts without regard to case or accents, and with 9 before 10.
#[derive(Clone, PartialEq, Eq)]
pub struct Natural(String);

/// What was typed into a search.
pub struct Words(Vec<String>);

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
