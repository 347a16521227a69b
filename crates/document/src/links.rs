//! Where links lead. A preview marks that after a link's words, which may name another place.

use shelf_format::printable::printable;

/// A longer address is cut, and ends in an ellipsis.
const ADDRESS_CHARS_MAX: usize = 500;

/// A link whose words are being written.
pub struct Link {
    address: String,
    words: String,
}

impl Link {
    /// `None` for a place in the same document.
    pub fn to(address: &str) -> Option<Self> {
        // An address cannot end its own mark, or turn the text around.
        let address = printable(shortened(address).replace(['⟦', '⟧'], "\u{fffd}"));
        let leads_out = !address.is_empty() && !address.starts_with('#');
        leads_out.then_some(Self { address, words: String::new() })
    }

    pub fn add_words(&mut self, words: &str) {
        // More than the address has cannot be the same as it.
        if self.words.len() <= self.address.len() {
            self.words += words;
        }
    }

    /// `None` if it has no words, or if they are its address.
    pub fn mark(&self) -> Option<String> {
        let (words, address) = (self.words.trim(), self.address.as_str());
        let plain = address.strip_prefix("mailto:").or(address.strip_suffix('/'));
        let is_told = words.is_empty() || words == address || Some(words) == plain;
        (!is_told).then(|| format!("⟦link: {address}⟧"))
    }
}

/// As much of an address as is shown.
pub fn shortened(address: &str) -> String {
    let address = address.trim();
    match address.char_indices().nth(ADDRESS_CHARS_MAX) {
        Some((end, _)) => format!("{}…", &address[..end]),
        None => address.into(),
    }
}

/// The address in one of Word's fields, such as `HYPERLINK "https://a.example" \o "Tip"`.
pub fn in_field(instruction: &str) -> Option<&str> {
    let (kind, mut rest) = instruction.trim().split_once(char::is_whitespace)?;
    kind.eq_ignore_ascii_case("HYPERLINK").then_some(())?;
    let mut next = || {
        let trimmed = rest.trim_start();
        let (word, after) = match trimmed.strip_prefix('"') {
            Some(quoted) => quoted.split_once('"').unwrap_or((quoted, "")),
            None => trimmed.split_once(char::is_whitespace).unwrap_or((trimmed, "")),
        };
        rest = after;
        (!trimmed.is_empty()).then_some(word)
    };
    loop {
        match next()? {
            // A place in the document, a tip and a frame.
            r"\l" | r"\o" | r"\t" => drop(next()),
            switch if switch.len() == 2 && switch.starts_with('\\') => {}
            address => return Some(address),
        }
    }
}

/// The address in a sheet's formula. No formula is run, so one that is computed shows as the formula.
pub fn in_formula(formula: &str) -> Option<&str> {
    const CALL: &str = "HYPERLINK(";
    let capitals = formula.to_ascii_uppercase();
    let start = capitals.find(CALL)?;
    let is_alone =
        matches!(&formula[..start], "" | "=" | "of:=") && capitals.rfind(CALL) == Some(start);
    let quoted = formula[start + CALL.len()..].strip_prefix('"').and_then(|it| it.split_once('"'));
    let literal =
        quoted.filter(|(_, rest)| is_alone && rest.trim_start().starts_with([',', ';', ')']));
    Some(literal.map_or(formula, |(address, _)| address))
}
