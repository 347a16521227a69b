//! What a font does to the sense of a cell: it strikes text out, raises or lowers it, or draws signs.

use std::collections::HashMap;

use super::Cell;
use crate::{
    colours::{Colours, Paint},
    level::Level,
    office::{
        draft::{Draft, Look},
        symbols::SymbolFonts,
    },
};

/// Where a text changes its font, in units of UTF-16, and the look from there on if it is not the cell's.
pub type Run = (usize, Option<Look>);

/// Those of a binary workbook.
#[derive(Default)]
pub struct Fonts {
    pub looks: Vec<Look>,
    /// Whether any of them does.
    pub change_sense: bool,
    /// Each style's font.
    pub of_styles: Vec<usize>,
    /// Each style's fill, if the format's reader knows them.
    pub fills: Vec<Paint>,
    /// By a shared string's number, where each of its fonts starts.
    pub of_strings: HashMap<usize, Vec<(usize, usize)>>,
}

impl Fonts {
    pub fn add(&mut self, flags: usize, level: usize, name: &str) {
        let level = Level::numbered(level);
        let fonts = SymbolFonts::named(name);
        self.looks.push(Look { level, fonts, is_struck: flags & 8 != 0, ..Look::default() });
        self.change_sense |= self.looks.last() != Some(&Look::default());
    }

    /// The colour of the latest font.
    pub fn set_ink(&mut self, ink: Paint) {
        self.change_sense |= ink == Paint::WHITE;
        self.looks.last_mut().into_iter().for_each(|look| look.colours.ink = Some(ink));
    }

    /// The fill of the latest style.
    pub fn add_fill(&mut self, fill: Paint) {
        let ink = self.of_styles.last().and_then(|font| self.looks.get(*font)?.colours.ink);
        self.change_sense |= ink.is_some_and(|ink| ink.is_like(fill));
        self.fills.push(fill);
    }

    pub fn apply(&self, cell: Cell, style: usize, string: Option<usize>) -> Cell {
        let look = |font: &usize| self.looks.get(*font).copied();
        let runs = string.and_then(|it| self.of_strings.get(&it)).into_iter().flatten();
        let runs = Vec::from_iter(runs.map(|(start, font)| (*start, look(font))));
        let mut own = self.of_styles.get(style).and_then(look).unwrap_or_default();
        own.colours.cell = self.fills.get(style).copied();
        cell.in_fonts(own, &runs)
    }
}

impl Cell {
    pub(super) fn in_fonts(self, own: Look, runs: &[Run]) -> Self {
        let in_cell = |look: Look| {
            let colours = Colours { cell: own.colours.cell, ..look.colours };
            Look { colours, ..look }.without_plain_colours()
        };
        let mut looks = runs.iter().filter_map(|it| it.1).chain([own]);
        if self.is_blanked() || looks.all(|it| in_cell(it) == Look::default()) {
            return self;
        }
        let units = Vec::from_iter(self.shown.encode_utf16());
        let (mut draft, mut start, mut look) = (Draft::default(), 0, own);
        for (end, next) in runs.iter().chain([&(units.len(), None)]) {
            let end = (*end).clamp(start, units.len());
            draft.letters(&String::from_utf16_lossy(&units[start..end]), look);
            (start, look) = (end, next.map_or(own, in_cell));
        }
        self.others.into_iter().fold(draft.into(), Self::or)
    }
}
