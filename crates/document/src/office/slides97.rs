//! The slides of PowerPoint 97 to 2003, as the library gives them.

use office_oxide::ppt::{PptDocument, TextRun, TextType};

use super::{
    draft::{Draft, Look},
    grids97::Grids,
    lists97::Lists,
    shapes97,
    symbols::SymbolFonts,
};
use crate::{
    flow::{Gap, Step},
    level::Level,
};

pub fn write(deck: &PptDocument, records: &[u8], draft: &mut Draft) {
    let grids = Grids::of(records);
    let lists = Lists::of(records);
    let shapes = shapes97::counts(records);
    let are_placed = shapes.len() == deck.slides.len();
    for (at, slide) in deck.slides.iter().enumerate() {
        draft.slide(slide.hidden);
        write_runs(&slide.text_runs, &grids, &lists, draft);
        for table in &slide.tables {
            draft.step(Step::Table, Look::default());
            for row in &table.rows {
                draft.step(Step::Row, Look::default());
                for cell in row {
                    draft.step(Step::Cell { columns: 1, rows: 1 }, Look::default());
                    cell.iter().for_each(|it| write_run(it, &lists, draft));
                }
            }
            draft.step(Step::End, Look::default());
        }
        // The library does not tell where on the slide these are.
        draft.gap(Gap::Line);
        slide.image_refs.iter().for_each(|_| draft.mark("picture", Look::default()));
        slide.ole_object_refs.iter().for_each(|_| draft.omit("object", Look::default()));
        if are_placed {
            (0..shapes[at]).for_each(|_| draft.mark("shape", Look::default()));
        }
    }
    if !are_placed && shapes.iter().any(|count| *count > 0) {
        draft.gap(Gap::Line);
        draft.mark("shapes on some slides", Look::default());
    }
    if lists.has_lost_some {
        draft.gap(Gap::Line);
        draft.omit("some numbers of lists", Look::default());
    }
}

fn write_runs(runs: &[TextRun], grids: &Grids, lists: &Lists, draft: &mut Draft) {
    let runs = Vec::from_iter(runs.iter().filter(|it| !it.text.trim().is_empty()));
    let mut runs = runs.iter();
    while runs.len() > 0 {
        let Some(grid) = grids.at(runs.as_slice()) else {
            runs.next().inspect(|it| write_run(it, lists, draft));
            continue;
        };
        draft.step(Step::Table, Look::default());
        for row in grid {
            draft.step(Step::Row, Look::default());
            for cell in row {
                draft.step(Step::Cell { columns: cell.columns, rows: cell.rows }, Look::default());
                runs.by_ref().take(cell.has_text.into()).for_each(|it| write_run(it, lists, draft));
            }
        }
        draft.step(Step::End, Look::default());
    }
}

fn write_run(run: &TextRun, lists: &Lists, draft: &mut Draft) {
    let place = draft.place();
    let mut letters = Vec::from_iter(run.text.chars().map(|it| (it, Look::default(), None)));
    for span in &run.char_formats {
        let level = match span.format.position {
            Some(1..) => Level::Raised,
            Some(..=-1) => Level::Lowered,
            _ => Level::Line,
        };
        let fonts = SymbolFonts::named(span.format.typeface.as_deref().unwrap_or_default());
        let look = Look { level, fonts, ..Look::default() };
        letters.iter_mut().take(span.end).skip(span.start).for_each(|it| it.1 = look);
    }
    let whole = run.hyperlink.iter().map(|address| (0, usize::MAX, address));
    for (start, end, address) in
        whole.chain(run.link_ranges.iter().map(|it| (it.start, it.end, &it.url)))
    {
        letters.iter_mut().take(end).skip(start).for_each(|it| it.2 = Some(address));
    }
    let labels = lists.of_text(&run.text);
    draft.gap(Gap::Line);
    for (at, paragraph) in letters.split_inclusive(|it| it.0 == '\r').enumerate() {
        if let Some(Some(label)) = labels.and_then(|it| it.get(at)) {
            draft.text(label, Look::default());
            draft.gap(Gap::Space);
        }
        for linked in paragraph.chunk_by(|a, b| a.2 == b.2) {
            linked[0].2.inspect(|address| draft.begin_link(address, Look::default()));
            for part in linked.chunk_by(|a, b| a.1 == b.1) {
                let text = String::from_iter(part.iter().map(|it| it.0));
                draft.letters(&text.replace(['\r', '\u{b}'], "\n"), part[0].1);
            }
            draft.end_link(Look::default());
        }
    }
    if run.text_type == TextType::Notes {
        draft.make_note(place, "speaker's note");
    }
}
