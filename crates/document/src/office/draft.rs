//! What an office file says, from which both the shown text and the searched text are written.

use std::collections::{HashMap, HashSet};

use shelf_format::passages::{self, BREAK_LINE, DELETED, END, HIDDEN, OMITTED, STRUCK};

use super::symbols::{Font, SymbolFonts};
use crate::{
    colours::Colours,
    flow::{Flow, Gap, Step},
    level::Level,
    links,
};

/// A note with its author's own mark, such as a star. It takes no number from the others.
pub const MARKED_NOTE: &str = "marked note";
/// Ends the mark for something that a preview leaves out.
pub const NOT_SHOWN: &str = ", not shown]";
const UNKNOWN_SYMBOL: &str = "unknown symbol";

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Look {
    pub level: Level,
    /// Only [`Draft::letters`] heeds them.
    pub fonts: SymbolFonts,
    pub colours: Colours,
    pub is_hidden: bool,
    pub is_struck: bool,
    pub is_deleted: bool,
    pub is_inserted: bool,
    /// What a form says in a field until somebody fills it in.
    pub is_prompt: bool,
    /// It is only searched: a second copy for older programs, or a program's own data.
    pub is_spare: bool,
}

impl Look {
    pub fn spare() -> Self {
        Self { is_spare: true, ..Self::default() }
    }

    /// With no colours, unless they may hide it. Others change nothing of what a text says.
    pub fn without_plain_colours(self) -> Self {
        let may_hide = self.colours.hides() || self.colours.is_white_on_nothing();
        if may_hide { self } else { Self { colours: Colours::default(), ..self } }
    }

    pub fn remark(self) -> &'static str {
        let otherwise = match self {
            _ if self.colours.hides() => "[hidden by its colour: ",
            _ if self.colours.is_white_on_nothing() => "[in white: ",
            Self { is_prompt: true, .. } => "[not filled in: ",
            Self { is_inserted: true, .. } => "[inserted: ",
            _ => "",
        };
        self.mark().and_then(passages::remark).unwrap_or(otherwise)
    }

    /// Adds `words` to a text that is searched.
    pub fn tag(self, words: &str, text: &mut String) {
        text.extend(self.mark());
        *text += words;
        text.extend(self.mark().and(Some(END)));
    }

    fn mark(self) -> Option<char> {
        let marks =
            [(self.is_deleted, DELETED), (self.is_hidden, HIDDEN), (self.is_struck, STRUCK)];
        marks.into_iter().find_map(|(holds, mark)| holds.then_some(mark))
    }
}

enum Piece {
    Text(String, Look),
    /// Ours, so it is not searched.
    Mark(String),
    /// Stands for something that text cannot show. It is not searched either.
    Omitted(String, Look),
    /// Only a preview heeds these two.
    Link(String),
    LinkEnd,
    Gap(Gap),
    Step(Step),
}

impl Piece {
    fn is_shown_text(&self) -> bool {
        matches!(self, Self::Text(text, look) if !look.is_spare && !text.trim().is_empty())
    }

    fn is_omitted(&self) -> bool {
        matches!(self, Self::Omitted(..))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Shown,
    /// What is printed once all changes are accepted.
    Accepted,
    WithHidden,
    /// Before the tracked changes.
    Original,
    /// All of it, with a gap at each note and at each end of what is deleted or hidden.
    Apart,
    /// The same, with no tags.
    Unmarked,
}

#[derive(Default)]
pub struct Draft {
    body: Vec<Piece>,
    /// Notes and boxes follow the body, so that they cut no phrase.
    asides: Vec<Piece>,
    counts: HashMap<&'static str, usize>,
}

impl Draft {
    pub fn text(&mut self, text: &str, look: Look) {
        if !text.is_empty() {
            let look = Look { fonts: SymbolFonts::default(), ..look.without_plain_colours() };
            self.body.push(Piece::Text(text.into(), look));
        }
    }

    /// Text as the file stores it, which the fonts of `look` may draw as other signs.
    pub fn letters(&mut self, stored: &str, look: Look) {
        if stored.chars().all(|it| look.fonts.read(it) == Some(it)) {
            return self.text(stored, look);
        }
        let mut drawn = String::new();
        for letter in stored.chars() {
            match look.fonts.read(letter) {
                Some(sign) => drawn.push(sign),
                None => {
                    self.text(&std::mem::take(&mut drawn), look);
                    self.mark(UNKNOWN_SYMBOL, look);
                }
            }
        }
        self.text(&drawn, look);
        // A font must not hide a word from a search.
        if stored.chars().filter(|it| it.is_alphanumeric()).count() > 1 {
            self.spare(stored);
        }
    }

    /// A sign that is stored as a number, with a font of its own.
    pub fn symbol(&mut self, font: Font, number: Option<u32>, look: Look) {
        match number.and_then(char::from_u32).and_then(|it| font.read(it)) {
            Some(sign) => self.text(&sign.to_string(), look),
            None => self.mark(UNKNOWN_SYMBOL, look),
        }
    }

    pub fn line(&mut self, text: &str, look: Look) {
        self.gap(Gap::Line);
        self.text(text, look);
        self.gap(Gap::Line);
    }

    /// Text that is only searched, and is no part of its sentence.
    pub fn spare(&mut self, text: &str) {
        match self.asides.last_mut() {
            Some(Piece::Text(last, look)) if *look == Look::spare() => last.extend(["\n", text]),
            _ => {
                self.asides.extend([Piece::Gap(Gap::Line), Piece::Text(text.into(), Look::spare())])
            }
        }
    }

    pub fn slide(&mut self, is_hidden: bool) {
        let mark =
            format!("[slide {}{}]", self.count("slide"), if is_hidden { ", hidden" } else { "" });
        self.body.extend([Piece::Gap(Gap::Line), Piece::Mark(mark)]);
    }

    /// Marks the place of a chart or the like, of which the reader is also warned.
    pub fn omit(&mut self, kind: &str, look: Look) {
        self.stand_in(format!("[{kind}{NOT_SHOWN}"), look);
    }

    /// Marks the place of a picture or the like.
    pub fn mark(&mut self, kind: &str, look: Look) {
        self.stand_in(format!("⟦{kind}⟧"), look);
    }

    /// Marks a drawn shape, unless it has shown something since `place`.
    pub fn mark_shape(&mut self, place: usize, look: Look) {
        if self.is_blank_since(place) {
            self.mark("shape", look);
        }
    }

    /// The same for an element that no reader knows.
    pub fn mark_unknown(&mut self, place: usize, look: Look) {
        if self.is_blank_since(place) {
            self.mark("unknown element", look);
        }
    }

    fn is_blank_since(&self, place: usize) -> bool {
        let is_label = |it: &Piece| matches!(it, Piece::Mark(_));
        !self.shows_since(place) && !self.body[place..].iter().any(is_label)
    }

    /// What is written from here to [`Self::end_link`] leads to `address`.
    pub fn begin_link(&mut self, address: &str, look: Look) {
        self.body.extend((!look.is_spare).then(|| Piece::Link(links::shortened(address))));
    }

    pub fn end_link(&mut self, look: Look) {
        self.body.extend((!look.is_spare).then_some(Piece::LinkEnd));
    }

    fn stand_in(&mut self, mark: String, look: Look) {
        if !look.is_spare {
            self.body.push(Piece::Omitted(mark, Look { colours: Colours::default(), ..look }));
        }
    }

    fn count(&mut self, kind: &'static str) -> usize {
        *self.counts.entry(kind).and_modify(|it| *it += 1).or_insert(1)
    }

    pub fn gap(&mut self, gap: Gap) {
        match self.body.last() {
            Some(Piece::Gap(last)) if *last >= gap => {}
            _ if gap == Gap::None => {}
            _ => self.body.push(Piece::Gap(gap)),
        }
    }

    pub fn step(&mut self, step: Step, look: Look) {
        self.body.push(if look.is_spare { Piece::Gap(Gap::Line) } else { Piece::Step(step) });
    }

    /// A place to give to [`Self::set_aside`].
    pub fn place(&self) -> usize {
        self.body.len()
    }

    /// Whether it has words to show, and not just marks.
    pub fn shows_text(&self) -> bool {
        self.pieces().any(Piece::is_shown_text)
    }

    /// Whether something to show was written since `place`.
    fn shows_since(&self, place: usize) -> bool {
        self.body[place..].iter().any(|it| it.is_shown_text() || it.is_omitted())
    }

    /// Moves what was written since `place` to the end, under a numbered label that it gives.
    pub fn set_aside(&mut self, place: usize, kind: &'static str) -> Option<String> {
        self.set_aside_as(place, kind, None)
    }

    fn set_aside_as(
        &mut self,
        place: usize,
        kind: &'static str,
        number: Option<String>,
    ) -> Option<String> {
        let label = self
            .shows_since(place)
            .then(|| format!("[{kind} {}]", number.unwrap_or(self.count(kind).to_string())));
        self.asides.push(Piece::Gap(Gap::Line));
        self.asides.extend(label.clone().map(Piece::Mark));
        self.asides.push(Piece::Gap(Gap::Space));
        let moved = self.body.drain(place..).skip_while(|it| matches!(it, Piece::Gap(_)));
        let is_kept = |it: &Piece| label.is_some() || matches!(it, Piece::Text(..) | Piece::Gap(_));
        self.asides.extend(moved.filter(is_kept));
        label
    }

    /// The same, and the label also stays where the text stood.
    pub fn make_note(&mut self, place: usize, kind: &'static str) {
        self.make_numbered_note(place, kind, None);
    }

    /// With the document's own `number` for it, if that is known.
    pub fn make_numbered_note(&mut self, place: usize, kind: &'static str, number: Option<String>) {
        let label = self.set_aside_as(place, kind, number);
        self.body.extend(label.map(Piece::Mark));
    }

    /// Makes a note of a drawing's text. If it has none, its marks stay where it stood.
    pub fn make_box(&mut self, place: usize) {
        let mut marks = Vec::new();
        if !self.body[place..].iter().any(Piece::is_shown_text) {
            marks.extend(self.body.extract_if(place.., |it| it.is_omitted()));
        }
        self.make_note(place, "text box");
        self.body.extend(marks);
    }

    /// Adds a document that lies inside this one.
    pub fn append(&mut self, inner: Self) {
        self.body.extend(inner.body.into_iter().chain(inner.asides));
    }

    pub fn shown(&self) -> String {
        self.write(Reading::Shown)
    }

    /// With gaps in the place of our marks.
    pub fn unmarked(&self) -> String {
        self.write(Reading::Unmarked)
    }

    /// The accepted text, and then each paragraph that reads otherwise with its unseen words.
    pub fn searched(&self) -> String {
        let accepted = self.write(Reading::Accepted);
        let is_plain = |piece: &Piece| match piece {
            Piece::Text(_, look) => *look == Look::default(),
            other => !matches!(other, Piece::Mark(_) | Piece::Omitted(..)),
        };
        if self.pieces().all(is_plain) {
            return accepted;
        }
        let others =
            [Reading::WithHidden, Reading::Original, Reading::Apart].map(|it| self.write(it));
        let mut known = HashSet::<_>::from_iter(accepted.lines().chain([""]));
        let mut new = String::new();
        for other in &others {
            let lines = Vec::from_iter(other.lines());
            let passages = lines.split(|line| !known.insert(*line)).filter(|it| !it.is_empty());
            passages.for_each(|it| new.extend([BREAK_LINE, &it.join("\n")]));
        }
        let end = if new.is_empty() { "" } else { BREAK_LINE };
        accepted + &new + end
    }

    fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.body.iter().chain(&self.asides)
    }

    fn write(&self, reading: Reading) -> String {
        let (mut flow, mut remark) = (Flow::new(reading == Reading::Shown), "");
        let mut set_remark = |flow: &mut Flow, next| {
            if next != remark && !flow.is_shown {
                remark = next;
                flow.gap(Gap::Apart);
            } else if next != remark {
                if !std::mem::replace(&mut remark, next).is_empty() {
                    flow.close_remark();
                }
                flow.write(next);
            }
        };
        for piece in self.pieces() {
            match piece {
                Piece::Text(text, look) => match reading {
                    Reading::Shown | Reading::Accepted if look.is_spare => {}
                    Reading::Shown | Reading::Unmarked => {
                        set_remark(&mut flow, look.remark());
                        flow.write(&look.level.spell(text));
                    }
                    Reading::Apart => {
                        set_remark(&mut flow, look.remark());
                        flow.write_as(&look.level.spell(text), *look);
                    }
                    Reading::Accepted if look.is_hidden => {}
                    Reading::Accepted | Reading::WithHidden if look.is_deleted => {}
                    // What one person put in and another took out is no part of the words around it.
                    Reading::Original if look.is_inserted && look.is_deleted => {
                        flow.write_as(&format!(" {text} "), *look)
                    }
                    Reading::Original if look.is_inserted => flow.write(&OMITTED.to_string()),
                    _ => flow.write_as(&look.level.spell(text), *look),
                },
                Piece::Mark(mark) if flow.is_shown => flow.write(mark),
                Piece::Omitted(mark, look) if flow.is_shown => {
                    set_remark(&mut flow, look.remark());
                    flow.write(mark);
                }
                Piece::Mark(_) | Piece::Omitted(..) => {
                    if reading == Reading::Apart {
                        flow.gap(Gap::Apart);
                    }
                }
                Piece::Link(address) => flow.begin_link(address),
                Piece::LinkEnd => flow.end_link(),
                Piece::Gap(gap) => {
                    if *gap == Gap::Line {
                        set_remark(&mut flow, "");
                    }
                    flow.gap(*gap);
                }
                Piece::Step(step) => {
                    set_remark(&mut flow, "");
                    flow.step(*step);
                }
            }
        }
        set_remark(&mut flow, "");
        flow.finish()
    }
}
