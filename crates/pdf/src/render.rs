//! From a request to a picture.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use hayro::{
    PixmapSettings, RenderCache, RenderSettings,
    hayro_interpret::{InterpreterSettings, RenderContent},
    hayro_syntax::page,
    vello_cpu::color::palette::css::WHITE,
};

use crate::{
    Error, Page, Request, Transcriber, annotations, borders, content,
    excerpt::{Excerpt, Fetch, without_waiting},
    fields, layers, needs, numbers,
    page_tree::{self, Found},
};

/// The widest picture: enough for a sheet of A4 or Letter that was scanned at 600 dots an inch.
pub const WIDTH_MAX: u16 = 5200;
const HEIGHT_MAX: f32 = 7100.0;

/// What finding a page has shown.
pub struct Facts {
    count: u32,
    is_number_checked: bool,
    /// Whether a malformed number or a layer had to be guessed.
    is_guessed: bool,
}

/// Draws in this process, with no limits. Use a [`Worker`](crate::Worker) for a stranger's file.
pub fn draw(request: Request, fetch: Fetch<'_>) -> Result<Page, Error> {
    shelf_confine::at_once(draw_from(
        Excerpt::new(request.file_bytes, &mut without_waiting(fetch)),
        request,
    ))
}

pub async fn draw_from(mut excerpt: Excerpt<'_>, request: Request) -> Result<Page, Error> {
    let drawn = with_page(&mut excerpt, request.page, request.is_thorough, |page, facts| {
        render(page, facts, request)
    })
    .await;
    match drawn {
        Err(Error::Damaged) => {
            let pdf = excerpt.whole().await?;
            let lacking = if pdf.pages().is_empty() { Error::Damaged } else { Error::NoSuchPage };
            let page = pdf.pages().get(request.page as usize).ok_or(lacking)?;
            let count = pdf.pages().len() as u32;
            render(page, Facts { count, is_number_checked: true, is_guessed: false }, request)
        }
        result => result,
    }
}

/// Gathers what page `index` needs, and passes it to `take`.
pub async fn with_page<T>(
    excerpt: &mut Excerpt<'_>,
    index: u32,
    is_thorough: bool,
    take: impl FnOnce(&page::Page<'_>, Facts) -> Result<T, Error>,
) -> Result<T, Error> {
    let catalog = excerpt.start().await?;
    let Found { count, path, is_checked } =
        page_tree::find(excerpt, catalog, index, is_thorough).await?;
    let streams = needs::gather(excerpt, catalog, &path).await?;
    let is_guessed = numbers::mend(excerpt, &streams).await?
        | layers::settle(excerpt, catalog, *path.last().ok_or(Error::Damaged)?).await?;
    let (pdf, id) = (excerpt.open(Some(catalog)).await?, path.last().map(|id| (*id).into()));
    let page = pdf.pages().iter().find(|page| page.raw().obj_id() == id);
    take(page.ok_or(Error::Damaged)?, Facts { count, is_number_checked: is_checked, is_guessed })
}

fn render(page: &page::Page<'_>, facts: Facts, request: Request) -> Result<Page, Error> {
    let Facts { count, is_number_checked, is_guessed } = facts;
    let (width, height) = page.render_dimensions();
    let scale = (f32::from(request.width.min(WIDTH_MAX)) / width).min(HEIGHT_MAX / height);
    // The renderer guesses a size then, which may cut content off.
    let area = page.intersected_crop_box();
    let has_no_size = area.width().min(area.height()) < 1.0;
    let incomplete =
        Arc::new(AtomicBool::new(has_no_size || is_guessed || content::is_broken(page)));
    let flag = incomplete.clone();
    let settings = InterpreterSettings {
        warning_sink: Arc::new(move |_| flag.store(true, Relaxed)),
        ..Default::default()
    };
    let size = PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE };
    let cache = RenderCache::new();
    let paint = |render_content| {
        let settings = InterpreterSettings { render_content, ..settings.clone() };
        hayro::render(page, &cache, &settings, &RenderSettings::default(), &size)
    };
    let (mut picture, mut transcriber) = (paint(RenderContent::all()), Transcriber::default());
    let stale = fields::stale(page, &mut transcriber);
    if !stale.is_empty() {
        let bare = paint(RenderContent::PAGE);
        for area in stale.iter().filter_map(|field| field.area) {
            let area = area.scale_from_origin(f64::from(scale * width)).expand();
            for row in borders::rows_of(area, &bare) {
                picture.data_mut()[row.clone()].copy_from_slice(&bare.data()[row]);
            }
        }
    }
    borders::draw_borders(page, scale, &mut picture);
    let png = picture.into_png().map_err(|_| Error::Damaged)?.into();
    let text = transcriber.page(page);
    let (notes, lacks_marks) = annotations::notes(page, request.page == 0);
    let incomplete = incomplete.load(Relaxed)
        || text.lacks_glyphs
        || text.is_misblended
        || lacks_marks
        || stale.iter().any(|field| field.is_disputed);
    let (words, scan_width) = (fields::with_values(text.words, stale), text.scan_width);
    Ok(Page { count, is_number_checked, png, words, notes, incomplete, scan_width })
}
