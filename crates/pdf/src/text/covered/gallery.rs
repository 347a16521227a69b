//! The pictures that a document's pages draw, and which parts of each they show.

use std::{
    collections::{HashMap, HashSet},
    hash::{DefaultHasher, Hasher},
};

use hayro::{
    hayro_interpret::{
        BlendMode, CacheKey, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps, Paint,
        SoftMask, font::GlyphRun, pattern::Pattern,
    },
    hayro_syntax::object::{ObjectIdentifier, Stream},
    kurbo::{Affine, BezPath, Point, Rect},
};

/// Of one picture, the most frames through which it is seen that are remembered.
const VIEWS_MAX: usize = 64;
/// Of all pictures. A page with more makes its file doubtful.
const LOSSES_MAX: usize = 10_000;
/// Fewer tiles hold no word, and no face.
pub const TILES_MIN: usize = 4;

/// Knows each picture by its [fingerprint](Self::fingerprint). As a device, it only notes pictures.
#[derive(Default)]
pub struct Gallery {
    /// For each picture that is drawn, the parts that a page shows with nothing over them.
    views: HashMap<u64, Vec<Rect>>,
    losses: Vec<Loss>,
    fingerprints: HashMap<ObjectIdentifier, u64>,
    /// The patterns and masks that have been searched for pictures.
    searched: HashSet<u128>,
}

/// What one page does not show of one picture. Its places are shares of the picture's sides.
pub(super) struct Loss {
    pub picture: u64,
    pub page: usize,
    pub is_cropped: bool,
    /// The middles of some tiles that have something to see.
    pub tiles: Vec<Point>,
}

impl Gallery {
    /// Tells one picture from another in any revision, by the bytes that are stored.
    pub fn fingerprint(stored: &[u8]) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write(stored.trim_ascii_end());
        hasher.finish()
    }

    /// Whether a page has drawn that picture.
    pub fn has(&self, fingerprint: u64) -> bool {
        self.views.contains_key(&fingerprint)
    }

    /// Each page, from 0, with a part of a picture that no page shows, and whether that is cropped.
    pub fn hidden_parts(&self) -> impl Iterator<Item = (usize, bool)> {
        let is_nowhere = |loss: &&Loss| {
            let views = &self.views[&loss.picture];
            let is_unseen = |tile: &&Point| !views.iter().any(|view| view.contains(**tile));
            loss.tiles.iter().filter(is_unseen).count() >= TILES_MIN
        };
        self.losses.iter().filter(is_nowhere).map(|loss| (loss.page, loss.is_cropped))
    }

    pub(super) fn add_view(&mut self, picture: u64, view: Rect) {
        let views = self.views.entry(picture).or_default();
        if views.len() < VIEWS_MAX && !views.iter().any(|it| it.contains_rect(view)) {
            views.push(view);
        }
    }

    /// `None` if there are too many.
    pub(super) fn add_loss(&mut self, loss: Loss) -> Option<()> {
        self.views.entry(loss.picture).or_default();
        (self.losses.len() < LOSSES_MAX).then(|| self.losses.push(loss))
    }

    /// Notes a picture with its masks, and gives its fingerprint and whether it has any.
    pub(super) fn note(
        &mut self,
        image: &Image<'_, '_>,
        props: &ImageDrawProps<'_>,
    ) -> (u64, bool) {
        self.note_mask(props.soft_mask.as_ref());
        let (stream, mut is_masked) = match image {
            Image::Stencil(it) => (it.stream(), true),
            Image::Raster(it) => (it.stream(), false),
        };
        for key in ["SMask", "Mask", "SMaskInData"] {
            is_masked |= stream.dict().contains_key(key);
            stream.dict().get::<Stream<'_>>(key).inspect(|mask| _ = self.note_stream(mask));
        }
        (self.note_stream(stream), is_masked)
    }

    /// Notes the pictures of a pattern or a mask.
    pub(super) fn note_paint(&mut self, props: &DrawProps<'_>) {
        self.note_mask(props.soft_mask.as_ref());
        if let Paint::Pattern(pattern) = &props.paint
            && let Pattern::Tiling(tiling) = &**pattern
            && self.searched.insert(tiling.cache_key())
        {
            tiling.interpret(self, Affine::IDENTITY);
        }
    }

    pub(super) fn note_mask(&mut self, mask: Option<&SoftMask<'_>>) {
        if let Some(mask) = mask.filter(|it| self.searched.insert(it.cache_key())) {
            mask.interpret(self);
        }
    }

    fn note_stream(&mut self, stream: &Stream<'_>) -> u64 {
        let hashed = || Self::fingerprint(&stream.raw_data());
        let fingerprint = match stream.dict().obj_id() {
            Some(id) if stream.dict().contains_key("Length") => {
                *self.fingerprints.entry(id).or_insert_with(hashed)
            }
            // One that stands among a page's instructions.
            _ => hashed(),
        };
        self.views.entry(fingerprint).or_default();
        fingerprint
    }
}

impl<'a> Device<'a> for Gallery {
    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        self.note(&image, &props);
    }

    fn draw_path(&mut self, _: &BezPath, props: DrawProps<'a>, _: &DrawMode) {
        self.note_paint(&props);
    }

    fn draw_glyph_run(&mut self, _: &GlyphRun<'_, 'a>, props: DrawProps<'a>, _: &DrawMode) {
        self.note_paint(&props);
    }

    fn push_transparency_group(
        &mut self,
        _: f32,
        mask: Option<SoftMask<'a>>,
        _: BlendMode,
        _: bool,
        _: bool,
    ) {
        self.note_mask(mask.as_ref());
    }

    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn pop_transparency_group(&mut self) {}
}
