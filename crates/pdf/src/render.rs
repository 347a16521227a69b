//! From a request to a picture.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use hayro::{
    PixmapSettings, RenderCache, RenderSettings, hayro_interpret::InterpreterSettings,
    hayro_syntax::page, vello_cpu::color::palette::css::WHITE,
};

use crate::{
    Error, Page, Request, Transcriber, annotations, borders, content,
    excerpt::{Excerpt, Fetch},
    layers, needs, page_tree,
};

/// The widest picture: enough for a sheet of A4 or Letter that was scanned at 600 dots an inch.
pub const WIDTH_MAX: u16 = 5200;
const HEIGHT_MAX: f32 = 7100.0;

/// Draws in this process, with no limits. Use a [`Worker`](crate::Worker) for a stranger's file.
pub fn draw(request: Request, fetch: Fetch<'_>) -> Result<Page, Error> {
    let mut excerpt = Excerpt::new(request.file_bytes, fetch);
    let drawn = with_page(&mut excerpt, request.page, |page, count| render(page, count, request));
    match drawn {
        Err(Error::Damaged) => {
            let pdf = excerpt.whole()?;
            let lacking = if pdf.pages().is_empty() { Error::Damaged } else { Error::NoSuchPage };
            let page = pdf.pages().get(request.page as usize).ok_or(lacking)?;
            render(page, pdf.pages().len() as u32, request)
        }
        result => result,
    }
}

/// Gathers what page `index` needs, and passes it to `take` with the number of pages.
pub fn with_page<T>(
    excerpt: &mut Excerpt<'_>,
    index: u32,
    take: impl FnOnce(&page::Page<'_>, u32) -> Result<T, Error>,
) -> Result<T, Error> {
    let catalog = excerpt.start()?;
    let (count, path) = page_tree::find(excerpt, catalog, index)?;
    needs::gather(excerpt, catalog, &path)?;
    layers::hide_annotations(excerpt, catalog, *path.last().ok_or(Error::Damaged)?)?;
    let (pdf, id) = (excerpt.open(Some(catalog))?, path.last().map(|id| (*id).into()));
    let page = pdf.pages().iter().find(|page| page.raw().obj_id() == id);
    take(page.ok_or(Error::Damaged)?, count)
}

fn render(page: &page::Page<'_>, count: u32, request: Request) -> Result<Page, Error> {
    let (width, height) = page.render_dimensions();
    let scale = (f32::from(request.width.min(WIDTH_MAX)) / width).min(HEIGHT_MAX / height);
    // The renderer guesses a size then, which may cut content off.
    let area = page.intersected_crop_box();
    let has_no_size = area.width().min(area.height()) < 1.0;
    let incomplete = Arc::new(AtomicBool::new(has_no_size || content::is_broken(page)));
    let flag = incomplete.clone();
    let settings = InterpreterSettings {
        warning_sink: Arc::new(move |_| flag.store(true, Relaxed)),
        ..Default::default()
    };
    let size = PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE };
    let mut picture =
        hayro::render(page, &RenderCache::new(), &settings, &RenderSettings::default(), &size);
    borders::draw_borders(page, scale, &mut picture);
    let png = picture.into_png().map_err(|_| Error::Damaged)?.into();
    let text = Transcriber::default().page(page);
    let (notes, lacks_marks) = annotations::notes(page, request.page == 0);
    let incomplete =
        incomplete.load(Relaxed) || text.lacks_glyphs || text.is_misblended || lacks_marks;
    Ok(Page { count, png, words: text.words, notes, incomplete, scan_width: text.scan_width })
}
