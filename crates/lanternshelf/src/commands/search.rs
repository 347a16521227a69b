//! `search`: one line for each file that matches, with its path, a tab, and a snippet.

use std::{
    io::{self, Write},
    num::NonZeroUsize,
};

use anyhow::{Result, bail};
use serde_json::json;
use shelf_format::printable::printable;
use shelf_sdk::browse::search::Query;

use super::fetch::read_link;
use crate::{
    commands::HomeArg,
    control::{Connection, Reply, Request, Searched, UNEXPECTED},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// Stop after this many files
    #[arg(long, value_name = "COUNT", default_value = "20")]
    limit: NonZeroUsize,
    /// Print every file that matches
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    // Off, since a path alone says little. It saves fetching each result, up to 1 MB apiece: turn
    // it on for long lists and slow lanes (journal/search-index.md).
    /// Print only the paths, which is faster
    #[arg(long)]
    no_snippets: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// A file must have them all. Put a phrase in quotes, and OR between alternatives
    #[arg(value_name = "WORD", required = true)]
    words: Vec<String>,
}

/// It exits as `grep` does.
pub fn run(args: Args) -> ! {
    std::process::exit(match search(args) {
        Ok(0) => 1,
        Ok(_) => 0,
        Err(error) => {
            eprintln!("error: {error:#}");
            2
        }
    })
}

/// Says how many files it has printed.
fn search(args: Args) -> Result<usize> {
    let words = query_of(&args.words);
    words.parse::<Query>()?;
    let home = args.home.locate()?;
    let link = read_link(&home)?;
    let request = Request::Search {
        key: link.expose_text(),
        words,
        limit: if args.all { usize::MAX } else { args.limit.get() },
        with_snippets: !args.no_snippets,
    };
    let mut connection = Connection::open(&home, &request)?;
    let (mut out, mut results, mut count) = (io::stdout(), Vec::new(), 0);
    let searched = loop {
        match connection.next(drop)? {
            Reply::Hit { path, snippet, is_guess } if args.json => results.push(json!({
                "path": printable(path),
                "is_guess": is_guess,
                "matched": snippet.as_ref().map(|it| [it.matched.start, it.matched.end]),
                "snippet": snippet.map(|it| it.text),
            })),
            Reply::Hit { path, snippet, is_guess } => {
                let path = printable(path);
                match &snippet {
                    Some(snippet) => writeln!(out, "{path}\t{}", snippet.text)?,
                    None => writeln!(out, "{path}")?,
                }
                if is_guess && !snippet.is_some_and(|it| it.is_guess()) {
                    eprintln!("warning: {path} matches only where a guess has joined its lines");
                }
            }
            Reply::Searched(searched) => break searched,
            _ => bail!(UNEXPECTED),
        }
        count += 1;
    };
    let Searched { at_most, is_exact, not_indexed, not_indexed_at_least, unchecked } = searched;
    let unchecked = Vec::from_iter(unchecked.iter().map(printable));
    if args.json {
        let all = json!({
            "version": 1, "results": results, "total": at_most, "total_is_exact": is_exact,
            "not_indexed": not_indexed, "not_indexed_at_least": not_indexed_at_least,
            "unchecked": unchecked,
        });
        writeln!(out, "{all}")?;
    } else {
        for path in &unchecked {
            eprintln!("warning: {path} has the words, but could not be read for the phrase");
        }
        let bound = if is_exact { "" } else { "at most " };
        let more = format!(" of {bound}{at_most}; --limit and --all show more");
        let more = if at_most > count { &more } else { "" };
        let lacking = match not_indexed == not_indexed_at_least {
            true => not_indexed.to_string(),
            false => format!(
                "unknown, but at least {not_indexed_at_least}. An older version made this index, and may have missed words in any file"
            ),
        };
        eprintln!("Files found: {count}{more}. Files not indexed, or only in part: {lacking}.");
        if !link.path.is_empty() {
            eprintln!("Only {} was searched, since the key names it.", printable(&link.path));
        }
    }
    let has_operator = |it: &&String| [" AND ", " NOT ", " -"].iter().any(|sign| it.contains(sign));
    if let Some(phrase) = args.words.iter().find(has_operator).filter(|_| count == 0) {
        eprintln!(
            "note: {} was searched as one phrase. Give its words as separate arguments",
            printable(phrase)
        );
    }
    if count == 0 && !unchecked.is_empty() {
        bail!("it is not known whether any file has the phrase");
    }
    Ok(count)
}

/// The shell takes the quotes off a phrase, and leaves it as one argument. One with `OR` in it
/// is far more often a whole query.
fn query_of(arguments: &[String]) -> String {
    let is_as_typed = |it: &str| {
        let is_choice = it.contains(" OR ") && it.parse::<Query>().is_ok();
        it.contains(Query::QUOTES) || !it.contains(char::is_whitespace) || is_choice
    };
    let quoted = |it: &String| match is_as_typed(it) {
        true => it.clone(),
        false => format!("\"{it}\""),
    };
    let has_loose_quote = arguments.iter().any(|it| it.matches(Query::QUOTES).count() % 2 == 1);
    match has_loose_quote {
        true => arguments.join(" "),
        false => Vec::from_iter(arguments.iter().map(quoted)).join(" "),
    }
}
