//! The operators that people type into a search. Those that are not supported are refused, since
//! taking them for words would find nothing, and not say why.

use crate::{Query, QueryError};

/// The words of a phrase, as they were typed.
pub struct Typed<'a> {
    pub text: &'a str,
    /// Whether `OR` stands before it.
    pub is_alternative: bool,
}

struct Token<'a> {
    text: &'a str,
    is_quoted: bool,
}

/// Cuts a query into its phrases.
pub fn phrases(query: &str) -> Result<Vec<Typed<'_>>, QueryError> {
    let tokens = tokens(query);
    let has_letters = |token: &Token| token.text.contains(char::is_alphanumeric);
    if !tokens.iter().any(has_letters) {
        return Err(QueryError::Empty);
    }
    let mut phrases = Vec::<Typed>::new();
    let mut is_alternative = false;
    for (at, token) in tokens.iter().enumerate() {
        refuse_signs(token)?;
        // At either end of a query an operator is a word, as in `Portland OR`.
        let has_next = tokens[at + 1..].iter().any(has_letters);
        let is_between = !phrases.is_empty() && has_next;
        match token.text {
            _ if token.is_quoted => {}
            "OR" | "|" | "||" if is_between => {
                is_alternative = true;
                continue;
            }
            "AND" if is_between => continue,
            "NOT" if has_next => return Err(QueryError::Exclusion),
            word if is_between && is_near(word) => return Err(QueryError::Nearness),
            _ => {}
        }
        if has_letters(token) {
            phrases.push(Typed { text: token.text, is_alternative });
            is_alternative = false;
        }
    }
    let has_brackets = tokens.iter().any(|it| !it.is_quoted && it.text.starts_with('('));
    if has_brackets && phrases.iter().any(|it| it.is_alternative) {
        return Err(QueryError::Brackets);
    }
    Ok(phrases)
}

fn tokens(query: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    for (index, part) in query.split(Query::QUOTES).enumerate() {
        if index % 2 == 1 {
            tokens.push(Token { text: part, is_quoted: true });
            continue;
        }
        tokens.extend(part.split_whitespace().map(|text| Token { text, is_quoted: false }));
        // It would exclude the phrase that follows.
        if part == "-" || part.ends_with(" -") {
            tokens.push(Token { text: "NOT", is_quoted: false });
        }
    }
    tokens
}

/// As in `NEAR`, `NEAR/3`, `AROUND(3)` and `w/3`.
fn is_near(word: &str) -> bool {
    let distance = ["NEAR/", "AROUND(", "w/", "W/"].iter().find_map(|it| word.strip_prefix(it));
    word == "NEAR" || distance.is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
}

fn refuse_signs(token: &Token) -> Result<(), QueryError> {
    if token.text.contains(['*', '＊']) {
        return Err(QueryError::Wildcard);
    }
    if token.is_quoted {
        return Ok(());
    }
    let is_address = token.text.contains(['/', '=']);
    let stands_for_letter = token.text.split_once('?').is_some_and(|(before, after)| {
        let after = after.trim_start_matches('?');
        before.ends_with(char::is_alphanumeric) && after.starts_with(char::is_alphanumeric)
    });
    // A number after it may be a short name of Windows, as in `PROGRA~1`.
    if stands_for_letter && !is_address || token.text.ends_with('~') {
        return Err(QueryError::Wildcard);
    }
    let distance = token.text.strip_prefix('~');
    if distance.is_some_and(|it| it.len() == 1 && it.parse::<u8>().is_ok()) {
        return Err(QueryError::Nearness);
    }
    match token.text.strip_prefix('-') {
        Some(word) if word.starts_with(char::is_alphabetic) => Err(QueryError::Exclusion),
        _ => Ok(()),
    }
}
