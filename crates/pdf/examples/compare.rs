//! Checks that pages drawn from excerpts equal those drawn from whole files, and says what each
//! fetched: `cargo run --release -p shelf-pdf --example compare FILE...`.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use hayro::{PixmapSettings, hayro_syntax::Pdf, vello_cpu::color::palette::css::WHITE};
use shelf_pdf::{Request, draw};

const PIECE: u64 = 32 * 1024;
const WIDTH: u16 = 600;

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let file = Bytes::from(std::fs::read(&path)?);
        let Ok(whole) = Pdf::new(file.to_vec()) else { continue };
        let (size, count) = (file.len() as u64, whole.pages().len());
        for index in BTreeSet::from([0, count / 3, count / 2, count.saturating_sub(1)]) {
            let Some(page) = whole.pages().get(index) else { continue };
            let (mut pieces, mut rounds) = (0, 0);
            let mut fetch = |ranges: Vec<Range<u64>>| {
                let numbers = ranges.iter().flat_map(|it| it.start / PIECE..it.end.div_ceil(PIECE));
                let starts: BTreeSet<_> = numbers.map(|number| number * PIECE).collect();
                (pieces, rounds) = (pieces + starts.len(), rounds + 1);
                let piece = |at: u64| (at, file.slice(at as usize..size.min(at + PIECE) as usize));
                Ok(starts.into_iter().map(piece).collect())
            };
            let drawn = draw(
                Request { file_bytes: size, page: index as u32, width: WIDTH, is_thorough: false },
                &mut fetch,
            );
            let (width, height) = page.render_dimensions();
            let scale = (f32::from(WIDTH) / width).min(7100.0 / height);
            let settings = PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE };
            let (cache, interpreter, render) = Default::default();
            let mut expected = hayro::render(page, &cache, &interpreter, &render, &settings);
            shelf_pdf::draw_borders(page, scale, &mut expected);
            let expected = expected.into_png();
            let verdict = match drawn {
                Ok(it) if it.count as usize == count && expected.is_ok_and(|png| png == it.png) => {
                    "same".into()
                }
                Ok(_) => "DIFFERENT".into(),
                Err(error) => format!("FAILED:{error:?}"),
            };
            let all = size.div_ceil(PIECE);
            println!("{verdict} page {index} pieces {pieces} of {all} rounds {rounds} {path}");
        }
    }
    Ok(())
}
