//! The text of a PDF's pages. Its bytes are mostly numbers of glyphs, which only its fonts explain.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
};

use shelf_pdf::{
    Transcriber,
    syntax::{
        Pdf,
        object::{Array, Dict, Object, Stream},
        page::Resources,
    },
};

use super::{tokens::is, unshown::Unshown};
use crate::{
    Reason::{Damaged, TooLarge, UnknownFormat},
    input::Result,
    scan::Scan,
    sweep,
};

/// The shortest mail address or path. A few symbols with no known character can hide neither.
const UNKNOWN_RUN_MIN: usize = 8;
/// How far up its tree a page's resources are looked for.
const DEPTH_MAX: usize = 32;
/// Following a byte of drawing instructions takes as long as reading this many.
const INSTRUCTION_COST: u64 = 4;

/// The text that has been searched, in any revision.
#[derive(Default)]
pub struct Pages {
    /// The numbers of the streams that held it.
    pub streams: HashSet<u64>,
    /// What pages said that were changed or taken out.
    pub left_over: Unshown,
    hashes: HashSet<u64>,
    hasher: RandomState,
}

impl Pages {
    /// Searches each page of one revision, then pages that were taken out and reusable drawings.
    pub fn scan(&mut self, pdf: &Pdf, is_earlier: bool, scan: &mut Scan) {
        let mut transcriber = Transcriber::default();
        for (index, page) in pdf.pages().iter().enumerate() {
            let (name, streams) = (format!("page {}", index + 1), contents(page.raw()));
            let former = is_earlier.then(|| format!("earlier revision > {name}"));
            scan.part(&name, |scan| {
                self.text(&streams, page.raw(), former, &mut transcriber, scan)
            });
        }
        for object in pdf.objects() {
            let (dict, streams) = match object {
                Object::Dict(dict) => (dict.clone(), contents(&dict)),
                Object::Stream(form) if is_drawing(form.dict()) => {
                    (form.dict().clone(), vec![form])
                }
                _ => continue,
            };
            if let Some(first) = streams.first() {
                let name = format!("object {}", first.obj_id().obj_number);
                let is_page = is(&dict, "Type", "Page");
                let former = Some(if is_page { "removed page" } else { "unused drawing" }.into());
                scan.part(&name, |scan| self.text(&streams, &dict, former, &mut transcriber, scan));
            }
        }
    }

    /// `former` names a page or drawing that the last revision may not show.
    fn text<'a>(
        &mut self,
        streams: &[Stream<'a>],
        owner: &Dict<'a>,
        former: Option<String>,
        transcriber: &mut Transcriber<'a>,
        scan: &mut Scan,
    ) -> Result {
        let owners = std::iter::successors(Some(owner.clone()), |node| node.get("Parent"));
        let resources = owners.take(DEPTH_MAX).find_map(|node| node.get::<Dict>("Resources"));
        let resources = resources.unwrap_or_default();
        let mut hash = self.hasher.hash_one(resources.data());
        for stream in streams {
            self.streams.insert(stream.obj_id().obj_number.into());
            let packed = stream.raw_data();
            scan.spend(packed.len() as u64)?;
            hash = self.hasher.hash_one((hash, packed));
        }
        if !self.hashes.insert(hash) {
            return Ok(());
        }
        let mut instructions = Vec::new();
        for stream in streams {
            let part = stream.decoded_data().map_err(|_| Damaged)?;
            scan.spend(INSTRUCTION_COST * part.len() as u64)?;
            instructions.extend(part.iter().chain(b" "));
        }
        let text = transcriber.content(&instructions, &Resources::new(resources));
        sweep::text(text.joined().as_bytes(), scan);
        if text.unknown_run >= UNKNOWN_RUN_MIN {
            scan.unread("text", UnknownFormat);
        }
        if let Some(place) = former.filter(|_| !scan.seeks_secrets()) {
            self.left_over.add(place, text.joined())?;
        }
        if text.is_cut { Err(TooLarge) } else { Ok(()) }
    }
}

fn contents<'a>(page: &Dict<'a>) -> Vec<Stream<'a>> {
    let parts = page.get::<Array>("Contents");
    parts.iter().flat_map(Array::filter_iter).chain(page.get("Contents")).collect()
}

fn is_drawing(stream: &Dict) -> bool {
    !is(stream, "Subtype", "Image")
        && ["BBox", "Resources"].iter().any(|key| stream.contains_key(key))
}
