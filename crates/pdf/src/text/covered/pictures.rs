//! Finds the parts of a page's pictures that are painted over or cropped away.
//!
//! A scan with no recognised text has no letters to look for. So each picture is cut into tiles,
//! and those that something may hide are compared with the picture of the page.

use hayro::{
    hayro_interpret::{
        BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageData, ImageDrawProps,
        LumaData, SoftMask, font::GlyphRun,
    },
    kurbo::{Affine, BezPath, Point, Rect},
    vello_cpu::Pixmap,
};

use super::{
    gallery::{Gallery, Loss, TILES_MIN},
    patches::{Patch, Sort},
    samples::{GRAIN, grid, mean, median, pixel},
};
use crate::colour::{Colour, distance, is_dark};

/// In points. A bar over one line of text hides a whole row of them.
const TILE_SIDE: f64 = 5.0;
/// In points. The edge of pixels that were painted out may lie so far inside their bar.
const BAR_MARGIN: f64 = 0.75;
/// Each way. A larger picture has larger tiles.
const TILES_MAX: f64 = 250.0;
/// A tile is sampled at so many points each way.
const GRID: u32 = 8;
/// The most pairs of a tile and what may hide it that are compared on one page.
const PAIRS_MAX: usize = 50_000_000;
/// How far ink is from its paper.
const CONTRAST_WRITTEN: u8 = 96;
/// Under black, or in a picture that shows nowhere, any detail counts.
const CONTRAST_ANY: u8 = 24;
/// Of a tile with writing, at least this share is paper.
const PAPER_SHARE: f64 = 0.4;
/// How many of a picture's lost tiles are remembered.
const LOST_TILES_MAX: usize = 64;

/// A whole picture, in shares of its sides.
const UNIT: Rect = Rect::new(0.0, 0.0, 1.0, 1.0);

/// A picture on a page.
pub struct Placed {
    pub fingerprint: u64,
    /// From shares of its sides to points.
    pub place: Affine,
    /// What the page and the clips leave in view.
    pub view: Rect,
    /// How many patches were painted before the next thing.
    pub patches_up_to: usize,
}

/// How a tile may be hidden. A later one outranks an earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cover {
    None,
    /// Only the picture of the page can tell.
    Maybe,
    Solid,
    /// By an annotation that the picture of the page lacks.
    Marked,
    Cropped,
}

/// A picture with the tiles that something may hide.
pub struct Suspect<'p> {
    placed: &'p Placed,
    /// Its number among the pictures that the page draws.
    number: usize,
    tiles: Vec<(Rect, Cover)>,
    is_all_hidden: bool,
}

/// Sorts a page's pictures. `gallery` is told of those that show. `None` if there is too much.
pub fn suspects<'p>(
    pictures: &'p [Placed],
    patches: &[Patch],
    is_marked: Option<&dyn Fn(Point) -> bool>,
    gallery: &mut Gallery,
) -> Option<Vec<Suspect<'p>>> {
    let (mut suspects, mut pairs_left) = (Vec::new(), PAIRS_MAX);
    for (number, placed) in pictures.iter().enumerate() {
        let area = placed.area();
        if area.size().min_side() < TILE_SIDE || !area.is_finite() {
            continue;
        }
        let later = &patches[placed.patches_up_to..];
        pairs_left = pairs_left.checked_sub(later.len())?;
        let later = Vec::from_iter(later.iter().filter(|it| may_hide_tiles(it, placed.view)));
        let is_cropped = !placed.view.inflate(TILE_SIDE, TILE_SIDE).contains_rect(area);
        let mut tiles = Vec::new();
        if is_cropped || !later.is_empty() || is_marked.is_some() {
            tiles = covers(area, placed.view, &later, is_marked, &mut pairs_left)?;
        }
        let is_all_hidden = tiles.iter().all(|(_, cover)| *cover >= Cover::Solid);
        tiles.retain(|(_, cover)| *cover != Cover::None);
        if tiles.len() >= TILES_MIN {
            suspects.push(Suspect { placed, number, tiles, is_all_hidden });
        } else {
            placed.show_in(gallery);
        }
    }
    Some(suspects)
}

/// About how many points [`suspects`] asks about marks.
pub fn points_max(pictures: &[Placed]) -> usize {
    let tiles = |it: &Placed| it.view.intersect(it.area()).area() / TILE_SIDE.powi(2);
    pictures.iter().map(|it| tiles(it).min(TILES_MAX * TILES_MAX) as usize).sum()
}

impl Placed {
    fn area(&self) -> Rect {
        self.place.transform_rect_bbox(UNIT)
    }

    fn show_in(&self, gallery: &mut Gallery) {
        gallery.add_view(self.fingerprint, self.place.inverse().transform_rect_bbox(self.view));
    }
}

fn may_hide_tiles(patch: &Patch, view: Rect) -> bool {
    let is_broad = !matches!(patch.sort, Sort::Rule | Sort::Glyph { is_block: false });
    is_broad && patch.is_opaque && patch.area.intersect(view).size().min_side() >= TILE_SIDE
}

/// Each tile of `area`, with what lies over it.
fn covers(
    area: Rect,
    view: Rect,
    later: &[&Patch],
    is_marked: Option<&dyn Fn(Point) -> bool>,
    pairs_left: &mut usize,
) -> Option<Vec<(Rect, Cover)>> {
    let side = TILE_SIDE.max(area.size().max_side() / TILES_MAX);
    let [columns, rows] = [area.width(), area.height()].map(|it| (it / side) as usize);
    *pairs_left = pairs_left.checked_sub(columns * rows)?;
    let tile = |at: usize| {
        let [x, y] = [at % columns, at / columns].map(|it| it as f64 * side);
        let tile = Rect::from_origin_size((area.x0 + x, area.y0 + y), (side, side));
        let cover = match is_marked {
            _ if tile.intersect(view).area() <= 0.0 => Cover::Cropped,
            Some(is_marked) if grid(tile, 2).into_iter().all(is_marked) => Cover::Marked,
            _ => Cover::None,
        };
        (tile, cover)
    };
    let mut tiles = Vec::from_iter((0..columns * rows).map(tile));
    // The tiles whose middles lie between two edges.
    let span = |from: f64, to: f64, count: usize| {
        let [from, to] = [from, to].map(|it| ((it / side).round() as usize).min(count));
        from..to
    };
    for patch in later {
        let across = span(patch.area.x0 - area.x0, patch.area.x1 - area.x0, columns);
        let down = span(patch.area.y0 - area.y0, patch.area.y1 - area.y0, rows);
        let pairs = across.len() * down.len() * (1 + patch.solids.len());
        *pairs_left = pairs_left.checked_sub(pairs)?;
        for at in down.flat_map(|row| across.clone().map(move |column| row * columns + column)) {
            let (tile, cover) = &mut tiles[at];
            let is_solid = patch.solids.iter().any(|it| it.contains_rect(*tile));
            *cover = (*cover).max(if is_solid { Cover::Solid } else { Cover::Maybe });
        }
    }
    for solid in later.iter().flat_map(|patch| &patch.solids) {
        let fitted = fitted_tiles(solid.intersect(area));
        *pairs_left = pairs_left.checked_sub(fitted.len() * (GRID * GRID) as usize)?;
        tiles.extend(fitted.into_iter().map(|tile| (tile, Cover::Solid)));
    }
    Some(tiles)
}

/// Two rows of tiles inside a bar that may be too snug to hold whole ones of the picture's own.
fn fitted_tiles(bar: Rect) -> Vec<Rect> {
    if !(TILE_SIDE..3.0 * TILE_SIDE).contains(&bar.size().min_side()) {
        return Vec::new();
    }
    let inside = bar.inset(-BAR_MARGIN);
    let side = inside.size().min_side() / 2.0;
    let count = |length: f64| (length / side).round().min(TILES_MAX) as u32;
    let (columns, rows) = (count(inside.width()), count(inside.height()));
    let size = (inside.width() / f64::from(columns), inside.height() / f64::from(rows));
    let tile = |at: u32| {
        let [x, y] = [f64::from(at % columns) * size.0, f64::from(at / columns) * size.1];
        Rect::from_origin_size((inside.x0 + x, inside.y0 + y), size)
    };
    (0..columns * rows).map(tile).collect()
}

impl Suspect<'_> {
    /// Whether the page must be drawn to judge it.
    pub fn is_overpainted(&self) -> bool {
        self.tiles.iter().any(|(_, cover)| matches!(cover, Cover::Maybe | Cover::Solid))
    }

    /// Whether a tile hides something. `own` are the picture's colours there, and `seen` the page's.
    fn hides(&self, cover: Cover, own: &[Colour], seen: &[Colour]) -> bool {
        let share = |colours: &[Colour], apart: u8| {
            let usual = median(colours);
            let far = colours.iter().filter(|it| distance(**it, usual) > apart);
            far.count() as f64 / colours.len() as f64
        };
        let is_painted_flat = || {
            !seen.is_empty() && share(seen, GRAIN) == 0.0 && distance(mean(own), mean(seen)) > GRAIN
        };
        if own.len() < (GRID * GRID) as usize || cover == Cover::Maybe && !is_painted_flat() {
            return false;
        }
        let is_black = cover == Cover::Marked || !seen.is_empty() && is_dark(median(seen));
        if is_black || self.is_all_hidden {
            return has_strokes(own, CONTRAST_ANY);
        }
        has_strokes(own, CONTRAST_WRITTEN) && 1.0 - share(own, GRAIN) >= PAPER_SHARE
    }
}

/// Whether the colour changes by `contrast` and back, along a row or a column of the tile.
/// One change is only an edge, as around the pixels that a redaction has properly painted out.
fn has_strokes(tile: &[Colour], contrast: u8) -> bool {
    let (usual, side) = (median(tile), GRID as usize);
    let stands_out = |at: usize| distance(tile[at], usual) > contrast;
    let changes_twice = |start: usize, step: usize| {
        let places = (1..side).map(|it| start + it * step);
        places.filter(|at| stands_out(*at) != stands_out(at - step)).count() >= 2
    };
    (0..side).any(|line| changes_twice(line * side, 1) || changes_twice(line, side))
}

/// A device that goes over the page again, and reads the pixels of each suspect.
pub struct Comparer<'c> {
    /// In the order of drawing.
    pub suspects: &'c [Suspect<'c>],
    pub page: usize,
    /// With its pixels to a point.
    pub drawn: Option<(&'c Pixmap, f64)>,
    pub gallery: &'c mut Gallery,
    pub pictures_so_far: usize,
    /// Whether a suspect could not be read.
    pub has_failed: bool,
}

impl Comparer<'_> {
    fn compare(&mut self, suspect: &Suspect<'_>, pixels: &Pixels) -> Option<()> {
        let to_shares = suspect.placed.place.inverse();
        let (mut covered, mut cropped) = (Vec::new(), Vec::new());
        for &(tile, cover) in &suspect.tiles {
            let points = grid(tile, GRID);
            let own = Vec::from_iter(points.iter().filter_map(|it| pixels.at(to_shares * *it)));
            let drawn = self.drawn.filter(|_| cover != Cover::Cropped);
            let on_page = |it: &Point| pixel(drawn?.0, Affine::scale(drawn?.1) * *it);
            if suspect.hides(cover, &own, &Vec::from_iter(points.iter().filter_map(on_page))) {
                let lost = if cover == Cover::Cropped { &mut cropped } else { &mut covered };
                lost.push(to_shares * tile.center());
            }
        }
        if covered.len() < TILES_MIN {
            suspect.placed.show_in(self.gallery);
        }
        let (picture, page) = (suspect.placed.fingerprint, self.page);
        for (lost, is_cropped) in [(covered, false), (cropped, true)] {
            if lost.len() >= TILES_MIN {
                let step = lost.len().div_ceil(LOST_TILES_MAX);
                let tiles = lost.into_iter().step_by(step).collect();
                self.gallery.add_loss(Loss { picture, page, is_cropped, tiles })?;
            }
        }
        Some(())
    }
}

impl<'a> Device<'a> for Comparer<'_> {
    fn draw_image(&mut self, image: Image<'a, '_>, _: ImageDrawProps<'a>) {
        let (suspects, number) = (self.suspects, self.pictures_so_far);
        self.pictures_so_far += 1;
        if let Ok(at) = suspects.binary_search_by_key(&number, |it| it.number) {
            let compared = Pixels::of(image).and_then(|it| self.compare(&suspects[at], &it));
            self.has_failed |= compared.is_none();
        }
    }

    fn draw_glyph_run(&mut self, _: &GlyphRun<'_, 'a>, _: DrawProps<'a>, _: &DrawMode) {}
    fn draw_path(&mut self, _: &BezPath, _: DrawProps<'a>, _: &DrawMode) {}
    fn pop_clip(&mut self) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_transparency_group(&mut self) {}
    fn push_transparency_group(
        &mut self,
        _: f32,
        _: Option<SoftMask<'a>>,
        _: BlendMode,
        _: bool,
        _: bool,
    ) {
    }
}

/// A decoded picture.
struct Pixels {
    colours: ImageData,
    opacity: Option<LumaData>,
}

impl Pixels {
    fn of(image: Image<'_, '_>) -> Option<Self> {
        let mut pixels = None;
        match image {
            Image::Raster(it) => {
                it.with_rgba(|colours, opacity| pixels = Some(Self { colours, opacity }), None)
            }
            Image::Stencil(it) => {
                let as_ink = |mut ink: LumaData, _: &_| {
                    ink.data.iter_mut().for_each(|value| *value = !*value);
                    pixels = Some(Self { colours: ImageData::Luma(ink), opacity: None });
                };
                it.with_stencil(as_ink, None);
            }
        }
        pixels
    }

    /// `None` outside the picture, and where it is transparent.
    fn at(&self, shares: Point) -> Option<Colour> {
        let index = |width: u32, height: u32| {
            let [x, y] = [shares.x * f64::from(width), shares.y * f64::from(height)];
            UNIT.contains(shares).then_some(y as usize * width as usize + x as usize)
        };
        if let Some(opacity) = &self.opacity
            && *opacity.data.get(index(opacity.width, opacity.height)?)? < u8::MAX / 2
        {
            return None;
        }
        let at = index(self.colours.width(), self.colours.height())?;
        match &self.colours {
            ImageData::Rgb(it) => it.data.as_chunks().0.get(at).copied(),
            ImageData::Luma(it) => Some([*it.data.get(at)?; 3]),
        }
    }
}
