//! The text of HTML, without tags, scripts and styles.
//!
//! It builds no tree, so its time and memory do not depend on the nesting.

use std::cell::RefCell;

use html5ever::tokenizer::{
    BufferQueue, Tag, TagKind, Token, TokenSink, TokenSinkResult, Tokenizer, TokenizerOpts,
    states::RawKind,
};

use crate::{
    flow::{Flow, Gap, Step},
    level::Level,
};

/// Takes markup in pieces.
pub struct Stripper {
    tokenizer: Tokenizer<Sink>,
    queue: BufferQueue,
}

impl Stripper {
    pub fn new(is_shown: bool) -> Self {
        let state = State { flow: Flow::new(is_shown), ..State::default() };
        let tokenizer = Tokenizer::new(Sink(state.into()), TokenizerOpts::default());
        Self { tokenizer, queue: BufferQueue::default() }
    }

    /// The text that this piece completes.
    pub fn push(&mut self, markup: &str) -> String {
        self.queue.push_back(markup.into());
        let _ = self.tokenizer.feed(&self.queue);
        self.tokenizer.sink.0.borrow_mut().flow.take()
    }

    pub fn finish(self) -> String {
        self.tokenizer.end();
        let mut state = self.tokenizer.sink.0.take();
        state.end_line();
        state.flow.finish()
    }
}

/// For a search.
pub fn text_of(markup: &str) -> String {
    let mut stripper = Stripper::new(false);
    stripper.push(markup) + &stripper.finish()
}

/// With its tables, and with a remark where it is struck out.
pub fn shown_text_of(markup: &str) -> String {
    let mut stripper = Stripper::new(true);
    stripper.push(markup) + &stripper.finish()
}

struct Sink(RefCell<State>);

#[derive(Default)]
struct State {
    flow: Flow,
    is_in_code: bool,
    is_preformatted: bool,
    level: Level,
    /// How many open tags strike the text out.
    strikes: usize,
    is_in_remark: bool,
    /// How this line's Japanese is spoken. That follows the line, so that it cuts no word.
    readings: String,
    is_in_reading: bool,
}

impl TokenSink for Sink {
    type Handle = ();

    /// This makes CDATA text, as it is in XHTML.
    fn adjusted_current_node_present_but_not_in_html_namespace(&self) -> bool {
        true
    }

    fn process_token(&self, token: Token, _: u64) -> TokenSinkResult<()> {
        let mut state = self.0.borrow_mut();
        match token {
            Token::TagToken(tag) => return state.tag(&tag),
            Token::CharacterTokens(_) if state.is_in_code => {}
            Token::CharacterTokens(text) if state.is_in_reading => state.readings += &text,
            Token::CharacterTokens(text) if state.is_preformatted => state.write(&text),
            Token::CharacterTokens(text) => {
                for part in text.split_inclusive(|it: char| it.is_ascii_whitespace()) {
                    let word = part.trim_ascii_end();
                    state.write(word);
                    state.flow.gap(match &part[word.len()..] {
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
        if self.strikes > 0 && self.flow.is_shown && !self.is_in_remark && !word.is_empty() {
            self.is_in_remark = true;
            self.flow.write("[struck out: ");
        }
        self.flow.write(&self.level.spell(word));
    }

    fn end_remark(&mut self) {
        if std::mem::take(&mut self.is_in_remark) {
            self.flow.close_remark();
        }
    }

    fn end_line(&mut self) {
        self.end_remark();
        (self.level, self.is_in_reading) = (Level::Line, false);
        if !self.readings.is_empty() {
            self.flow.gap(Gap::Apart);
            self.flow.write(&format!("({})", std::mem::take(&mut self.readings)));
        }
    }

    fn tag(&mut self, tag: &Tag) -> TokenSinkResult<()> {
        let (name, opens) = (&*tag.name, tag.kind == TagKind::StartTag && !tag.self_closing);
        if gap_at(name) >= Gap::Tab {
            self.end_line();
        }
        self.flow.gap(gap_at(name));
        self.is_in_code = opens && matches!(name, "script" | "style" | "rp");
        let span = |name: &str| {
            let attribute = tag.attrs.iter().find(|it| &*it.name.local == name);
            attribute.and_then(|it| it.value.trim().parse().ok()).unwrap_or(1)
        };
        match name {
            "table" if !tag.self_closing => {
                self.flow.step(if opens { Step::Table } else { Step::End })
            }
            "tr" => self.flow.step(Step::Row),
            "td" | "th" if tag.kind == TagKind::StartTag => {
                let rows = Some(span("rowspan")).filter(|it| *it > 0).unwrap_or(usize::MAX);
                self.flow.step(Step::Cell { columns: span("colspan"), rows });
            }
            "sup" if opens => self.level = Level::Raised,
            "sub" if opens => self.level = Level::Lowered,
            "sup" | "sub" => self.level = Level::Line,
            "del" | "s" | "strike" if opens => self.strikes += 1,
            "del" | "s" | "strike" => {
                self.strikes = self.strikes.saturating_sub(1);
                self.end_remark();
            }
            "rt" | "rb" | "ruby" => self.is_in_reading = opens && name == "rt",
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
        "a" | "abbr" | "acronym" | "b" | "bdi" | "bdo" | "big" | "cite" | "code" | "data"
        | "dfn" | "em" | "font" | "i" | "kbd" | "mark" | "nobr" | "s" | "samp" | "small"
        | "span" | "strike" | "strong" | "sub" | "time" | "tt" | "u" | "var" | "wbr" | "rb"
        | "rp" | "rt" | "rtc" | "ruby" | "sup" => Gap::None,
        "del" | "img" | "ins" | "label" | "q" => Gap::Apart,
        "td" | "th" => Gap::Tab,
        _ => Gap::Line,
    }
}
