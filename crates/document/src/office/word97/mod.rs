//! Word 97 to 2003 ([MS-DOC]): all of a file's characters, and the settings that change their sense.

mod fonts;
mod forms;
mod lists;
mod looks;
mod runs;
mod sections;

use std::{cell::RefCell, collections::BTreeSet, ops::Range};

use fonts::Fonts;
use lists::Lists;
use looks::Styles;
use runs::{Runs, each_setting, runs, settings};

use super::{
    binary::Streams,
    draft::{Draft, Look, MARKED_NOTE},
    fields,
    records::{self, number},
};
use crate::flow::{Gap, Step};

/// Places in the file's list of tables.
const STYLES: usize = 1;
const SECTIONS: usize = 6;
const LOOKS: usize = 12;
const PARAGRAPHS: usize = 13;
const FONTS: usize = 15;
const SETTINGS: usize = 31;
const PIECES: usize = 33;
const DRAWINGS: usize = 50;
const LIST_KINDS: usize = 73;
const LISTS: usize = 74;
/// The stories that follow the body. Notes have a table of their marks, and then one of their texts.
const STORIES: [(&str, Option<usize>); 7] = [
    ("footnote", Some(2)),
    ("header or footer", None),
    ("note", None),
    ("comment", Some(4)),
    ("endnote", Some(46)),
    ("text box", None),
    ("text box", None),
];
const CELL_END: u16 = 7;
const PARAGRAPH_END: u16 = 13;
const PICTURE: u16 = 1;
/// The place to which a floating picture, shape or text box is tied.
const ANCHOR: u16 = 8;
/// Of one cell's settings, in those of its row.
const CELL_BYTES: usize = 20;
const TABLES_MAX: usize = 16;
/// In twentieths of a point. Edges of cells that lie closer are one.
const EDGE_GAP_MIN: i32 = 60;

/// `None` if it is older, or is not sound.
pub fn read(streams: &mut Streams) -> Option<Draft> {
    let main = streams.open_stream("WordDocument").ok()?;
    let flags =
        number(&main, 10, 2).filter(|it| it & 0x100 == 0 && number(&main, 2, 2) >= Some(0xc0))?;
    let tables = streams.open_stream(if flags & 0x200 == 0 { "0Table" } else { "1Table" }).ok()?;
    let table = |at: usize| match number(&main, 0x9e + 8 * at, 4)? {
        0 => Some(&[][..]),
        length => tables.get(number(&main, 0x9a + 8 * at, 4)?..)?.get(..length),
    };
    let data = streams.open_stream("Data").unwrap_or_default();
    let kinds = tables.get(number(&main, 0x9a + 8 * LIST_KINDS, 4)?..).unwrap_or_default();
    let fonts = Fonts::read(table(FONTS).unwrap_or_default());
    let mut file = File {
        styles: Styles::read(table(STYLES)?).unwrap_or_default(),
        lists: Lists::read(kinds, table(LISTS)?, &fonts).unwrap_or_default().into(),
        letters: letters(&main, table(PIECES)?)?,
        looks: runs(&main, table(LOOKS)?, false)?,
        paragraphs: runs(&main, table(PARAGRAPHS)?, true)?,
        notes: Vec::new(),
        numbers: Vec::new(),
        data: &data,
        fonts,
    };
    // The settings of a wide table's row lie in a stream of their own.
    for (_, settings) in &mut file.paragraphs {
        if matches!(number(settings, 2, 2), Some(0x6645 | 0x6646)) {
            let moved = data.get(number(settings, 4, 4)?..)?;
            *settings = moved.get(..2 + number(moved, 0, 2)?)?;
        }
    }
    let body = 0..number(&main, 0x4c, 4)?;
    let (mut start, mut others) = (body.end, Vec::new());
    for (at, (kind, marks)) in STORIES.into_iter().enumerate() {
        let (end, mut noted) = (start.checked_add(number(&main, 0x50 + 4 * at, 4)?)?, start);
        if let Some(marks) = marks.filter(|_| start < end) {
            let (marks, texts) = (table(marks)?, table(marks + 1)?);
            for note in 0..(texts.len() / 4).saturating_sub(2) {
                let next =
                    start.checked_add(number(texts, 4 * note + 4, 4)?).filter(|it| *it >= noted)?;
                let mark = number(marks, 4 * note, 4).filter(|it| body.contains(it))?;
                let is_marked = file.letters.get(mark)?.0 >= 0x20 && kind.ends_with("note");
                let kind = if is_marked { MARKED_NOTE } else { kind };
                file.notes.push((mark, kind, std::mem::replace(&mut noted, next)..next));
            }
        }
        others.push((kind, noted..end));
        start = end;
    }
    file.notes.sort_by_key(|it| it.0);
    let notes = file.notes.iter().map(|it| (it.0, it.1));
    let [shared, sections] = [SETTINGS, SECTIONS].map(|it| table(it).unwrap_or_default());
    file.numbers = sections::note_numbers(&main, shared, sections, notes);
    let mut draft = Draft::default();
    file.story(body, &mut draft)?;
    for (kind, story) in others {
        let place = draft.place();
        file.story(story, &mut draft)?;
        draft.set_aside(place, kind);
    }
    let mut drawings = table(DRAWINGS)?;
    while let Some(length) = number(drawings, 4, 4) {
        let drawing = drawings.split_off(..length.checked_add(8)?)?;
        (!records::texts(drawing, &mut |it| draft.spare(it)).is_partial()).then_some(())?;
        drawings.split_off_first();
    }
    Some(draft)
}

struct File<'a> {
    /// In UTF-16, each with its place in the main stream.
    letters: Vec<(u16, u32)>,
    styles: Styles<'a>,
    fonts: Fonts,
    lists: RefCell<Lists>,
    data: &'a [u8],
    looks: Runs<'a>,
    paragraphs: Runs<'a>,
    /// The place of each one's mark, its kind, and its text.
    notes: Vec<(usize, &'static str, Range<usize>)>,
    /// By note.
    numbers: Vec<Option<String>>,
}

#[derive(Default)]
struct Paragraph {
    letters: Range<usize>,
    /// How many tables it lies in.
    depth: usize,
    ends_cell: bool,
    /// If it ends a row, the edges of that row's cells.
    edges: Option<Vec<i32>>,
    /// For each of those cells, whether it goes on from the one above.
    merges: Vec<bool>,
}

impl File<'_> {
    fn story(&self, story: Range<usize>, draft: &mut Draft) -> Option<()> {
        let mut start = story.start;
        let paragraphs =
            self.letters.get(story)?.split_inclusive(|it| matches!(it.0, CELL_END | PARAGRAPH_END));
        let paragraphs = Vec::from_iter(paragraphs.map(|letters| {
            start += letters.len();
            self.paragraph(start - letters.len()..start)
        }));
        // For each open table, the steps before each of its cells, and whether one is open.
        let mut tables = Vec::new();
        let mut fields = Vec::new();
        for (at, paragraph) in paragraphs.iter().chain([&Paragraph::default()]).enumerate() {
            while tables.len() > paragraph.depth {
                tables.pop();
                draft.step(Step::End, Look::default());
            }
            if paragraph.edges.is_some() {
                continue;
            }
            while tables.len() < paragraph.depth {
                draft.step(Step::Table, Look::default());
                tables.push((cells(&paragraphs[at..], tables.len() + 1).into_iter(), false));
                open_cell(&mut tables, draft);
            }
            open_cell(&mut tables, draft);
            self.write(paragraph.letters.clone(), &mut fields, draft)?;
            draft.gap(Gap::Line);
            if let Some((_, is_open)) = tables.last_mut() {
                *is_open = !paragraph.ends_cell;
            }
            if paragraphs.get(at + 1).is_some_and(|next| next.depth > paragraph.depth) {
                open_cell(&mut tables, draft);
            }
        }
        Some(())
    }

    fn paragraph(&self, letters: Range<usize>) -> Paragraph {
        let (mark, place) = self.letters[letters.end - 1];
        let mut paragraph =
            Paragraph { letters, ends_cell: mark == CELL_END, ..Paragraph::default() };
        let (mut ends_row, mut edges) = (false, Vec::new());
        for setting in each_setting(settings(&self.paragraphs, place).get(2..).unwrap_or_default())
        {
            match setting {
                (0x2416 | 0x6649, [depth, ..]) => {
                    paragraph.depth = paragraph.depth.max(TABLES_MAX.min((*depth).into()))
                }
                (0x244b, [1]) => paragraph.ends_cell = true,
                (0x2417 | 0x244c, [1]) => ends_row = true,
                (0xd608, [_, _, count, rest @ ..]) => {
                    let pairs = rest.as_chunks().0.iter().take(usize::from(*count) + 1);
                    edges = pairs.map(|it| i16::from_le_bytes(*it).into()).collect();
                    let cells = rest.get(2 * edges.len()..).unwrap_or_default();
                    paragraph.merges =
                        cells.chunks(CELL_BYTES).map(|it| it[0] >> 5 & 3 == 1).collect();
                }
                // A later word on whether one cell goes on from the one above.
                (0xd62b, [.., cell, way]) => {
                    let merges = &mut paragraph.merges;
                    merges.resize(merges.len().max(usize::from(*cell) + 1), false);
                    merges[usize::from(*cell)] = *way == 1;
                }
                _ => {}
            }
        }
        paragraph.edges = (ends_row && paragraph.letters.len() == 1).then_some(edges);
        paragraph
    }

    /// `fields` says of each open field whether its instruction, or an outer one's, is being read.
    fn write(
        &self,
        letters: Range<usize>,
        fields: &mut Vec<bool>,
        draft: &mut Draft,
    ) -> Option<()> {
        let Some((_, mark)) = self.letters[letters.clone()].last() else { return Some(()) };
        let paragraph = settings(&self.paragraphs, *mark);
        let mut own = settings(&self.looks, *mark);
        let mut look = self.styles.look(paragraph, own, &self.fonts);
        if !look.is_deleted
            && let Some(label) = self.lists.borrow_mut().label(&self.styles, paragraph)
        {
            draft.text(&label, Look::default());
            draft.gap(Gap::Space);
        }
        let (mut run, mut run_look) = (Vec::new(), Look::default());
        let mut instruction = Vec::new();
        for at in letters {
            let (letter, place) = self.letters[at];
            if std::mem::replace(&mut own, settings(&self.looks, place)) != own {
                look = self.styles.look(paragraph, own, &self.fonts);
            }
            let note = self.notes.binary_search_by_key(&at, |it| it.0);
            let setting = |code| each_setting(own).find(|it| it.0 == code);
            // Such a letter only stands in for a character of a font of symbols.
            let symbol = if letter == 0x28 { setting(0x6a09) } else { None };
            let is_object = symbol.is_some() || matches!(letter, PICTURE | ANCHOR);
            if look != run_look || note.is_ok() || is_object {
                draft.letters(&String::from_utf16_lossy(&std::mem::take(&mut run)), run_look);
                run_look = look;
            }
            if let Ok(note) = note {
                let ((_, kind, text), place) = (&self.notes[note], draft.place());
                self.story(text.clone(), draft)?;
                draft.make_numbered_note(place, kind, self.numbers[note].clone());
            }
            if matches!(letter, 0x13..=0x15) {
                let code = String::from_utf16_lossy(&std::mem::take(&mut instruction));
                draft.letters(&String::from_utf16_lossy(&std::mem::take(&mut run)), run_look);
                fields::note_link(&code, letter == 0x15, draft, look);
                run.extend(fields::shown(&code, draft).encode_utf16());
            }
            match letter {
                PICTURE
                    if fields.last() == Some(&true)
                        && let Some((_, at)) = setting(0x6a03)
                        && let Some(data) =
                            self.data.get(number(at, 0, 4)?..).filter(|it| forms::is_field(it)) =>
                {
                    let (shown, offered) = forms::field(data)?;
                    run.extend(shown.encode_utf16());
                    offered.iter().for_each(|it| draft.spare(it));
                }
                0x13 => fields.push(true),
                0x14 if fields.pop().is_some() => fields.push(fields.last() == Some(&true)),
                0x15 => drop(fields.pop()),
                _ if fields.last() == Some(&true) => instruction.push(letter),
                0x0b | 0x0c | 0x0e => run.push(b'\n'.into()),
                0x1e => run.push(b'-'.into()),
                PICTURE => draft.mark("picture or object", look),
                ANCHOR => draft.mark("drawing", look),
                _ if let Some((_, value)) = symbol => {
                    let sign = number(value, 2, 2).map(|it| it as u32);
                    draft.symbol(self.fonts.named_by(value), sign, look);
                }
                0x09 | 0x20.. => run.push(letter),
                _ => {}
            }
        }
        draft.letters(&String::from_utf16_lossy(&run), run_look);
        Some(())
    }
}

fn open_cell(tables: &mut [(impl Iterator<Item = Vec<Step>>, bool)], draft: &mut Draft) {
    if let Some((cells, is_open @ false)) = tables.last_mut() {
        *is_open = true;
        let steps = cells.next().unwrap_or(vec![Step::Cell { columns: 1, rows: 1 }]);
        steps.into_iter().for_each(|step| draft.step(step, Look::default()));
    }
}

/// The steps before each cell of the table that starts here. Only its rows' edges tell its columns.
fn cells(paragraphs: &[Paragraph], depth: usize) -> Vec<Vec<Step>> {
    let own =
        || paragraphs.iter().take_while(|it| it.depth >= depth).filter(|it| it.depth == depth);
    let mut grid =
        Vec::from_iter(BTreeSet::from_iter(own().flat_map(|it| it.edges.iter().flatten())));
    grid.dedup_by(|next, kept| *next - *kept < EDGE_GAP_MIN);
    let column = |edge: &i32| grid.partition_point(|it| *it <= edge) - 1;
    let cell = |columns| Step::Cell { columns, rows: 1 };
    let (mut all, mut count) = (Vec::new(), 0);
    for paragraph in own() {
        let Some(edges) = &paragraph.edges else {
            count += usize::from(paragraph.ends_cell);
            continue;
        };
        let mut steps = vec![Step::Row];
        steps.extend(edges.first().map(column).filter(|it| *it > 0).map(cell));
        for at in 0..std::mem::take(&mut count) {
            steps.push(cell(
                edges.get(at + 1).map_or(1, |end| column(end).saturating_sub(column(&edges[at]))),
            ));
            steps.extend((paragraph.merges.get(at) == Some(&true)).then_some(Step::Merged));
            all.push(std::mem::take(&mut steps));
        }
    }
    all
}

fn letters(main: &[u8], mut pieces: &[u8]) -> Option<Vec<(u16, u32)>> {
    while pieces.first() == Some(&1) {
        pieces = pieces.get(3 + number(pieces, 1, 2)?..)?;
    }
    let pieces = pieces.get(5..)?.get(..number(pieces, 1, 4)?)?;
    let (count, mut letters) = (pieces.len() / 12, Vec::new());
    for piece in 0..count {
        let end = number(pieces, 4 * piece + 4, 4).filter(|it| *it <= main.len())?;
        let place = number(pieces, 4 * count + 6 + 8 * piece, 4)?;
        let (start, width) =
            if place & 1 << 30 == 0 { (place, 2) } else { ((place ^ 1 << 30) / 2, 1) };
        let bytes = main.get(start..)?.get(..end.checked_sub(letters.len())? * width)?;
        let places = (start as u32..).step_by(width);
        match width {
            1 => letters.extend(
                encoding_rs::WINDOWS_1252
                    .decode_without_bom_handling(bytes)
                    .0
                    .encode_utf16()
                    .zip(places),
            ),
            _ => letters
                .extend(bytes.as_chunks().0.iter().map(|it| u16::from_le_bytes(*it)).zip(places)),
        }
    }
    Some(letters)
}
