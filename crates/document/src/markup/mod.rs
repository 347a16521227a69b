//! The text of HTML, without tags, scripts and styles.
//!
//! It builds no tree, so its time and memory do not depend on the nesting.

mod css;
mod lists;
mod marks;
mod open;
mod seams;

use std::cell::RefCell;

use html5ever::tokenizer::{
    BufferQueue, Tag, TagKind, Token, TokenSink, TokenSinkResult, Tokenizer, TokenizerOpts,
    states::RawKind,
};
use shelf_format::passages::BREAK_LINE;

use self::{css::Style, marks::Margin, open::Open, seams::Seams};
use crate::flow::{Flow, Gap, Step};

/// No more of one style sheet is read.
const SHEET_BYTES_MAX: usize = 4 << 20;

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
        state.gap(Gap::Line);
        state.tell_seams();
        state.flow.finish()
    }
}

/// For a search.
pub fn text_of(markup: &str) -> String {
    let mut stripper = Stripper::new(false);
    stripper.push(markup) + &stripper.finish()
}

/// With its tables, lists and quotations, and with marks for pictures and for struck or hidden text.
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
    /// The style sheet that is being read.
    sheet: Option<String>,
    open: Open,
    seams: Seams,
    margin: Margin,
    remark: &'static str,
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
            Token::CharacterTokens(text) if state.is_in_code => {
                if let Some(sheet) = state.sheet.as_mut().filter(|it| it.len() < SHEET_BYTES_MAX) {
                    *sheet += &text;
                }
            }
            Token::CharacterTokens(text) if state.is_in_reading => state.readings += &text,
            Token::CharacterTokens(text) if state.is_preformatted => state.write_lines(&text),
            Token::CharacterTokens(text) => {
                for part in text.split_inclusive(|it: char| it.is_ascii_whitespace()) {
                    let word = part.trim_ascii_end();
                    state.write_letters(word);
                    state.gap(match &part[word.len()..] {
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
        if word.is_empty() {
            return;
        }
        if self.seams.is_full() {
            self.tell_seams();
        }
        let look = self.open.look();
        let word = look.level.spell(word);
        if !self.flow.is_shown {
            self.seams.write(&word, look);
        } else {
            self.margin.write(self.open.quotes(), &mut self.flow);
            if self.remark.is_empty() {
                self.remark = look.remark();
                self.flow.write(self.remark);
            }
        }
        self.flow.write_as(&word, look);
    }

    /// A preview has them as their font draws them.
    fn write_letters(&mut self, stored: &str) {
        if !self.flow.is_shown {
            return self.write(stored);
        }
        let fonts = self.open.look().fonts;
        let mut drawn = String::new();
        for letter in stored.chars() {
            match fonts.read(letter) {
                Some(sign) => drawn.push(sign),
                None => drawn += "⟦unknown symbol⟧",
            }
        }
        self.write(&drawn);
    }

    fn write_lines(&mut self, text: &str) {
        for line in text.split_inclusive('\n') {
            self.write_letters(line);
            self.margin.quotes.take_if(|_| line.ends_with('\n'));
        }
    }

    /// An item with no words before this place still shows its number.
    fn end_label(&mut self) {
        self.margin.label.take_if(|it| it == lists::BULLET);
        if self.margin.label.is_some() {
            self.margin.write(self.open.quotes(), &mut self.flow);
        }
    }

    /// Adds what a browser would draw for a tag itself.
    fn draw(&mut self, tag: &Tag, style: Style) {
        match &*tag.name {
            "li" => self.margin.label = self.open.label(tag, style),
            "q" => self.write("“"),
            "a" => self.flow.begin_link(attribute(tag, "href").unwrap_or_default()),
            "area" if let Some(address) = attribute(tag, "href") => {
                self.flow.begin_link(address);
                self.write("⟦control⟧");
                self.flow.end_link();
            }
            _ => {}
        }
        if let Some(mark) = marks::stand_in(tag, style) {
            self.gap(Gap::Apart);
            self.write(&mark);
            self.gap(Gap::Apart);
        }
    }

    fn gap(&mut self, gap: Gap) {
        self.flow.gap(gap);
        self.seams.gap(gap);
    }

    fn tell_seams(&mut self) {
        if !self.seams.waiting.is_empty() {
            self.flow.write(&(std::mem::take(&mut self.seams.waiting) + BREAK_LINE));
        }
        self.flow.gap(Gap::Line);
    }

    fn end_remark(&mut self) {
        if !std::mem::take(&mut self.remark).is_empty() {
            self.flow.close_remark();
        }
    }

    fn end_line(&mut self) {
        self.end_remark();
        self.is_in_reading = false;
        if !self.readings.is_empty() {
            self.flow.gap(Gap::Apart);
            self.flow.write(&format!("({})", std::mem::take(&mut self.readings)));
        }
    }

    fn tag(&mut self, tag: &Tag) -> TokenSinkResult<()> {
        let (name, opens) = (&*tag.name, tag.kind == TagKind::StartTag && !tag.self_closing);
        if matches!(name, "li" | "ol" | "ul" | "table") {
            self.end_label();
        }
        let is_start = tag.kind == TagKind::StartTag;
        if self.flow.is_shown && !is_start && name == "q" {
            self.write("”");
        }
        if name == "a" {
            self.flow.end_link();
        }
        let style = if is_start { self.open.sheet.style_of(tag) } else { Style::default() };
        let edge = if is_start { self.open.start(tag, style) } else { self.open.end(name) };
        if edge.gap >= Gap::Tab {
            self.end_line();
            self.margin.quotes = None;
        } else if self.open.look().remark() != self.remark {
            self.end_remark();
        }
        if edge.is_doubtful {
            self.flow.gap(edge.gap);
            self.seams.seam();
        } else {
            self.gap(edge.gap);
        }
        self.is_in_code = opens && matches!(name, "script" | "style" | "rp");
        if let Some(sheet) =
            std::mem::replace(&mut self.sheet, (opens && name == "style").then(String::new))
        {
            self.open.sheet.learn(&sheet);
        }
        let span = |name| attribute(tag, name).and_then(|it| it.trim().parse().ok()).unwrap_or(1);
        match name {
            "table" if !tag.self_closing => {
                self.flow.step(if opens { Step::Table } else { Step::End })
            }
            "tr" => self.flow.step(Step::Row),
            "td" | "th" if tag.kind == TagKind::StartTag => {
                let rows = Some(span("rowspan")).filter(|it| *it > 0).unwrap_or(usize::MAX);
                self.flow.step(Step::Cell { columns: span("colspan"), rows });
            }
            "thead" | "tbody" | "tfoot" => self.flow.step(Step::Group),
            "input" => {
                let kind = attribute(tag, "type").unwrap_or_default().to_ascii_lowercase();
                self.write(match &*kind {
                    "hidden" | "password" => "",
                    "checkbox" | "radio" if attribute(tag, "checked").is_some() => "☒",
                    "checkbox" | "radio" => "☐",
                    _ => attribute(tag, "value").unwrap_or_default(),
                });
                self.gap(Gap::Apart);
            }
            "rt" | "rb" | "ruby" => self.is_in_reading = opens && name == "rt",
            "pre" => self.is_preformatted = opens,
            "script" if opens => return TokenSinkResult::RawData(RawKind::ScriptData),
            "style" | "xmp" if opens => return TokenSinkResult::RawData(RawKind::Rawtext),
            "title" | "textarea" if opens => return TokenSinkResult::RawData(RawKind::Rcdata),
            _ => {}
        }
        if self.flow.is_shown && is_start {
            self.draw(tag, style);
        }
        TokenSinkResult::Continue
    }
}

fn attribute<'a>(tag: &'a Tag, name: &str) -> Option<&'a str> {
    tag.attrs.iter().find(|it| &*it.name.local == name).map(|it| &*it.value)
}
