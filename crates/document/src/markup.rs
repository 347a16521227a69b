//! The text of HTML, and of OpenDocument's XML, without tags, scripts and styles.
//!
//! It builds no tree, so its time and memory do not depend on the nesting.

use std::cell::RefCell;

use html5ever::tokenizer::{
    BufferQueue, Tag, TagKind, Token, TokenSink, TokenSinkResult, Tokenizer, TokenizerOpts,
    states::RawKind,
};

use crate::wrapping::runs_on;

/// Takes markup in pieces.
pub struct Stripper {
    tokenizer: Tokenizer<Sink>,
    queue: BufferQueue,
}

impl Stripper {
    pub fn new() -> Self {
        let tokenizer = Tokenizer::new(Sink::default(), TokenizerOpts::default());
        Self { tokenizer, queue: BufferQueue::default() }
    }

    /// The text that this piece completes.
    pub fn push(&mut self, markup: &str) -> String {
        self.queue.push_back(markup.into());
        let _ = self.tokenizer.feed(&self.queue);
        std::mem::take(&mut self.tokenizer.sink.0.borrow_mut().text)
    }

    pub fn finish(self) -> String {
        self.tokenizer.end();
        self.tokenizer.sink.0.take().text
    }
}

pub fn text_of(markup: &str) -> String {
    let mut stripper = Stripper::new();
    stripper.push(markup) + &stripper.finish()
}

#[derive(Default)]
struct Sink(RefCell<State>);

#[derive(Default)]
struct State {
    text: String,
    last: Option<char>,
    /// What goes before the next word.
    gap: Gap,
    is_in_code: bool,
    is_preformatted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Gap {
    #[default]
    None,
    Space,
    /// A line break in the source.
    Wrap,
    /// A tag that sets words apart.
    Apart,
    Cell,
    Line,
}

impl TokenSink for Sink {
    type Handle = ();

    fn process_token(&self, token: Token, _: u64) -> TokenSinkResult<()> {
        let mut state = self.0.borrow_mut();
        match token {
            Token::TagToken(tag) => return state.tag(&tag),
            Token::CharacterTokens(_) if state.is_in_code => {}
            Token::CharacterTokens(text) if state.is_preformatted => state.write(&text),
            Token::CharacterTokens(text) => {
                for part in text.split_inclusive(|it: char| it.is_ascii_whitespace()) {
                    let word = part.trim_ascii_end();
                    state.write(word);
                    state.gap = state.gap.max(match &part[word.len()..] {
                        "" => Gap::None,
                        "\n" => Gap::Wrap,
                        _ => Gap::Space,
                    });
                }
            }
            _ => {}
        }
        TokenSinkResult::Continue
    }
}

impl State {
    fn write(&mut self, word: &str) {
        if !word.is_empty() {
            let gap = match (std::mem::take(&mut self.gap), self.last) {
                (Gap::None, _) | (_, None) => "",
                (Gap::Wrap, Some(last)) if runs_on(last) && word.starts_with(runs_on) => {
                    // Korean has spaces, and HTML's lines break at them.
                    if ('가'..='힣').contains(&last) { " " } else { "" }
                }
                (Gap::Space | Gap::Wrap | Gap::Apart, _) => " ",
                (Gap::Cell, _) => "\t",
                (Gap::Line, _) => "\n",
            };
            self.text.extend([gap, word]);
            self.last = word.chars().next_back();
        }
    }

    fn tag(&mut self, tag: &Tag) -> TokenSinkResult<()> {
        let (name, opens) = (&*tag.name, tag.kind == TagKind::StartTag && !tag.self_closing);
        self.gap = self.gap.max(gap_at(name));
        self.is_in_code = opens && matches!(name, "script" | "style");
        match name {
            "pre" => self.is_preformatted = opens,
            "script" if opens => return TokenSinkResult::RawData(RawKind::ScriptData),
            "style" | "xmp" if opens => return TokenSinkResult::RawData(RawKind::Rawtext),
            "title" | "textarea" if opens => return TokenSinkResult::RawData(RawKind::Rcdata),
            _ => {}
        }
        TokenSinkResult::Continue
    }
}

/// A word may run on through the tags that only change its look.
fn gap_at(name: &str) -> Gap {
    match name {
        "a"
        | "abbr"
        | "acronym"
        | "b"
        | "bdi"
        | "bdo"
        | "big"
        | "cite"
        | "code"
        | "data"
        | "dfn"
        | "em"
        | "font"
        | "i"
        | "kbd"
        | "mark"
        | "nobr"
        | "s"
        | "samp"
        | "small"
        | "span"
        | "strike"
        | "strong"
        | "sub"
        | "time"
        | "tt"
        | "u"
        | "var"
        | "wbr"
        | "text:a"
        | "text:span"
        | "text:soft-page-break" => Gap::None,
        _ if name.starts_with("text:bookmark") || name.starts_with("text:change") => Gap::None,
        "del" | "img" | "ins" | "label" | "q" | "sup" | "text:s" => Gap::Apart,
        "td" | "th" | "text:tab" => Gap::Cell,
        _ => Gap::Line,
    }
}
