//! Names in the order that people expect, and a search that forgives how they are typed.

use std::cmp::Ordering;

use shelf_index::Query;
use unicode_normalization::UnicodeNormalization;

/// A search ignores the words after these.
const WORDS_MAX: usize = 32;

/// A name that sorts without regard to case or accents, and with 9 before 10.
#[derive(Clone, PartialEq, Eq)]
pub struct Natural(String);

/// What was typed into a search: patterns that a name must all have, each with its alternatives.
pub struct Words(Vec<Vec<Pattern>>);

/// A word, or a phrase in quotes, as the pieces between its `*`s.
struct Pattern(Vec<Vec<char>>);

impl Words {
    /// Quotes keep words together, `*` stands for any letters, `?` for one, and `OR` for a choice.
    pub fn of(typed: &str) -> Self {
        let mut tokens = Vec::new();
        for (index, part) in typed.split(Query::QUOTES).enumerate() {
            match index % 2 == 1 {
                true => tokens.extend(Some((part.trim(), true)).filter(|it| !it.0.is_empty())),
                false => tokens.extend(part.split_whitespace().map(|word| (word, false))),
            }
        }
        tokens.truncate(WORDS_MAX);
        let last = tokens.len().saturating_sub(1);
        let mut groups = Vec::<Vec<Pattern>>::new();
        let mut is_alternative = false;
        for (at, &(text, is_quoted)) in tokens.iter().enumerate() {
            let may_be_operator = !is_quoted && at > 0 && at < last;
            if may_be_operator && matches!(text, "OR" | "AND") {
                is_alternative = text == "OR";
                continue;
            }
            match groups.last_mut().filter(|_| is_alternative) {
                Some(group) => group.push(Pattern::of(text)),
                None => groups.push(vec![Pattern::of(text)]),
            }
            is_alternative = false;
        }
        // Quotes with nothing in them can only be meant as letters.
        if groups.is_empty() && !typed.trim().is_empty() {
            groups.push(vec![Pattern::of(typed.trim())]);
        }
        Self(groups)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `text` holds them all, in any order.
    pub fn are_in(&self, text: &str) -> bool {
        let text = Vec::from_iter(folded(text).chars());
        self.0.iter().all(|group| group.iter().any(|pattern| pattern.is_in(&text)))
    }
}

impl Pattern {
    fn of(typed: &str) -> Self {
        let typed = Vec::from_iter(folded(typed).split_whitespace().map(String::from)).join(" ");
        let pieces = typed.split('*').filter(|piece| !piece.is_empty());
        Self(pieces.map(|piece| piece.chars().collect()).collect())
    }

    fn is_in(&self, mut text: &[char]) -> bool {
        let fits = |(wanted, letter): (&char, &char)| match wanted {
            '?' => true,
            // Names part their words with all kinds of signs.
            ' ' => !letter.is_alphanumeric(),
            _ => wanted == letter,
        };
        for piece in &self.0 {
            let mut places = text.windows(piece.len());
            let Some(at) = places.position(|place| piece.iter().zip(place).all(fits)) else {
                return false;
            };
            text = text.split_at(at).1.split_at(piece.len()).1;
        }
        true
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
            None => plain.push(ascii_digit(letter).unwrap_or(letter)),
        }
    }
    plain
}

/// The digits of Arabic, Persian, the Indic scripts, Thai, Lao, Tibetan, Myanmar and Khmer.
fn ascii_digit(letter: char) -> Option<char> {
    const ZEROS: [u32; 16] = [
        0x660, 0x6f0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xe50, 0xed0,
        0xf20, 0x1040, 0x17e0,
    ];
    ZEROS.iter().find_map(|zero| char::from_digit(u32::from(letter).checked_sub(*zero)?, 10))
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
    fn b3010_quotes_stars_choices_and_digits_mean_what_was_meant() {
        for (typed, fits, does_not) in [
            ("\"annual report\"", "Annual_Report.pdf", "report annual.pdf"),
            ("«annual report» 2019", "2019 annual report", "annual report"),
            ("Orl*", "Orlov.txt", "Berg.txt"),
            ("*.pdf", "a.pdf", "pdf.txt"),
            ("fees*2019", "fees of 2019", "2019 fees"),
            ("orl?v", "Orlov", "Orlv"),
            ("Orlov OR Berg fees", "Berg fees", "Berg"),
            ("Orlov AND Berg", "Berg, Orlov", "Berg"),
            ("Portland OR", "Portland, OR", "Seattle, OR"),
            ("۱۴۰۲", "budget 1402", "budget 1403"),
            ("1402", "بودجه ۱۴۰۲", "بودجه ١٤٠٣"),
            ("2567", "งบ ๒๕๖๗", "งบ ๒๕๖๘"),
            ("\"", "5\" disk", "disk"),
        ] {
            assert!(Words::of(typed).are_in(fits), "{typed}");
            assert!(!Words::of(typed).are_in(does_not), "{typed}");
        }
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
