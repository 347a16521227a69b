//! Where a condition may give a number another format. No formula is run, so none is decided.

use std::ops::Range;

use office_oxide::xlsx::CellRef;

/// Each cell is looked up in so many. The rest count as one, with an unknown format.
const AREAS_MAX: usize = 256;

/// Its first and last row, and its first and last column.
pub type Area = [usize; 4];

const WHOLE_SHEET: Area = [0, usize::MAX, 0, usize::MAX];

/// Those of `names` that are in a form that [`area`] knows.
pub fn areas<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<Area> {
    names.into_iter().map(area).filter(|it| *it != WHOLE_SHEET).collect()
}

/// From `A1` or `A1:B9`, which may name their sheet. Any other form stands for the whole sheet.
pub fn area(name: &str) -> Area {
    let corner = |it: &str| CellRef::parse(&it.rsplit('.').next()?.replace('$', ""));
    let (first, last) = name.split_once(':').unwrap_or((name, name));
    corner(first).zip(corner(last)).map_or(WHOLE_SHEET, |(first, last)| {
        [first.row, last.row, first.col, last.col].map(|it| it as usize)
    })
}

/// Each area with its format, if that is known.
pub struct Conditions<F>(Vec<(Area, Option<F>)>);

impl<F> Default for Conditions<F> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<F: Clone> Conditions<F> {
    pub fn add(&mut self, areas: &[Area], formats: &[Option<F>]) {
        for area in areas {
            let room = AREAS_MAX.saturating_sub(self.0.len());
            self.0.extend(formats.iter().take(room).map(|it| (*area, it.clone())));
            if formats.len() > room {
                let rest = self.0.drain(AREAS_MAX..).next().map_or(*area, |it| it.0);
                let edge = |at: usize| [usize::min, usize::max][at % 2](rest[at], area[at]);
                self.0.push((std::array::from_fn(edge), None));
            }
        }
    }

    pub fn within(&self, rows: &Range<usize>, columns: &Range<usize>) -> Vec<Option<F>> {
        let meets = |span: &Range<usize>, first, last| first < span.end && span.start <= last;
        let is_met = |it: &Area| meets(rows, it[0], it[1]) && meets(columns, it[2], it[3]);
        self.0.iter().filter(|it| is_met(&it.0)).map(|it| it.1.clone()).collect()
    }
}
