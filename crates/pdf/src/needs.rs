//! Works out which objects drawing a page needs, and copies them into the excerpt.
//!
//! Pages often share one list of all the file's fonts and pictures. So a resource is needed only
//! once some content on the page mentions its name.

use std::collections::{BTreeMap, BTreeSet};

use hayro::hayro_syntax::{
    object::{Dict, FromBytes, MaybeRef, Name, ObjRef, Object},
    xref::XRef,
};

use crate::{Error, excerpt::Excerpt};

/// Keys that lead to nothing visible, or away from the page.
const UNSEEN: [&str; 6] = ["Metadata", "PieceInfo", "PTEX.InfoDict", "OPI", "Alternates", "Parent"];
/// The same for an annotation: its actions, targets and media.
const UNSEEN_IN_ANNOTATION: [&str; 12] = [
    "P",
    "A",
    "AA",
    "PA",
    "Dest",
    "Popup",
    "IRT",
    "DR",
    "Sound",
    "Movie",
    "3DD",
    "RichMediaContent",
];

/// What an object is to the page, which decides what is followed from it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ObjectRole {
    /// On the way to the name of an attachment.
    Attachment,
    Catalog,
    /// The page, or a node above it that it may inherit from.
    Page,
    /// Drawing instructions, or a collection of them.
    Content,
    Resources,
    /// One kind of resource, by name.
    ResourceList,
    Annotation,
    /// An annotation's pictures: at rest, under the pointer and pressed.
    Appearances,
    /// One of those, or a list of them by the names that a form gives its states.
    States,
    /// The form, a field above an annotation, or a field's value.
    Field,
    Other,
}

/// One pass over the objects that are there.
struct Walk<'a> {
    settled: &'a BTreeSet<u32>,
    xref: &'a XRef,
    mentions: &'a mut Mentions,
    queue: Vec<(MaybeRef<Object<'a>>, ObjectRole)>,
    visited: BTreeSet<(u32, ObjectRole)>,
    missing: Vec<ObjRef>,
}

/// Every name in the content that has been read.
#[derive(Default)]
struct Mentions {
    names: BTreeSet<Vec<u8>>,
    streams: BTreeMap<u32, ObjRef>,
}

/// `path` runs from the root of the page tree to the page. Gives the streams of content.
pub async fn gather(
    excerpt: &mut Excerpt<'_>,
    catalog: ObjRef,
    path: &[ObjRef],
) -> Result<Vec<ObjRef>, Error> {
    let mut mentions = Mentions::default();
    loop {
        let (pdf, known) = (excerpt.open(None).await?, mentions.names.len());
        let pages = path.iter().map(|node| (MaybeRef::Ref(*node), ObjectRole::Page));
        let queue = pages.chain([(MaybeRef::Ref(catalog), ObjectRole::Catalog)]).collect();
        let (visited, missing) = Default::default();
        let (settled, xref) = (excerpt.settled(), pdf.xref());
        let walk = Walk { settled, xref, mentions: &mut mentions, queue, visited, missing };
        let missing = walk.run();
        // New names may need more objects, which are best fetched with the rest.
        if mentions.names.len() > known {
            continue;
        }
        if missing.is_empty() {
            return Ok(mentions.streams.into_values().collect());
        }
        excerpt.add(missing).await?;
    }
}

impl<'a> Walk<'a> {
    /// The objects that are needed and not yet there.
    fn run(mut self) -> Vec<ObjRef> {
        while let Some((value, role)) = self.queue.pop() {
            match value {
                MaybeRef::Ref(id) if !self.visited.insert((id.obj_number, role)) => {}
                MaybeRef::Ref(id) if !self.settled.contains(&id.obj_number) => {
                    self.missing.push(id)
                }
                MaybeRef::Ref(id) => {
                    self.queue
                        .extend(self.xref.get(id.into()).map(|it| (MaybeRef::NotRef(it), role)));
                }
                MaybeRef::NotRef(Object::Array(array)) => {
                    self.queue.extend(array.raw_iter().map(|item| (item, role)));
                }
                MaybeRef::NotRef(Object::Dict(dict)) => self.follow(&dict, role),
                MaybeRef::NotRef(Object::Stream(stream)) => {
                    // Forms and tiling patterns, which are content too, have a bounding box.
                    let is_content =
                        role == ObjectRole::Content || stream.dict().contains_key("BBox");
                    // The filter may be an object of its own, and still to come.
                    let is_ready = ["Length", "Filter", "DecodeParms"]
                        .iter()
                        .filter_map(|key| stream.dict().get_ref(key))
                        .all(|id| self.settled.contains(&id.obj_number));
                    let id = ObjRef::new(stream.obj_id().obj_number, stream.obj_id().gen_number);
                    if is_content
                        && is_ready
                        && self.mentions.streams.insert(id.obj_number, id).is_none()
                    {
                        self.mentions.read(&stream.decoded().unwrap_or_default());
                    }
                    self.follow(stream.dict(), ObjectRole::Other);
                }
                MaybeRef::NotRef(_) => {}
            }
        }
        self.missing
    }

    fn follow(&mut self, dict: &Dict<'a>, role: ObjectRole) {
        for (key, value) in dict.entries() {
            self.queue.extend(role.of_entry(&key, self.mentions).map(|role| (value, role)));
        }
    }
}

impl ObjectRole {
    /// The role of the value under `key`, or `None` if drawing does not need it.
    fn of_entry(self, key: &Name<'_>, mentions: &Mentions) -> Option<Self> {
        match (self, key.as_str()) {
            (Self::Catalog, "OCProperties") => Some(Self::Other),
            (Self::Catalog, "AcroForm") => Some(Self::Field),
            (Self::Page, "Contents") | (Self::Other, "CharProcs") | (Self::Content, _) => {
                Some(Self::Content)
            }
            (Self::Catalog, "Names")
            | (Self::Annotation, "FS")
            | (Self::Attachment, "EmbeddedFiles" | "Kids" | "Names" | "UF" | "F") => {
                Some(Self::Attachment)
            }
            (Self::Attachment, _) => None,
            (Self::Page, "Annots") => Some(Self::Annotation),
            (Self::Page | Self::Other, "Resources") => Some(Self::Resources),
            (Self::Page, "MediaBox" | "CropBox" | "Rotate" | "UserUnit" | "Group") => {
                Some(Self::Other)
            }
            (Self::Catalog | Self::Page, _) | (Self::Resources, "ProcSet") => None,
            (Self::Resources, _) => Some(Self::ResourceList),
            // The default colour spaces apply without being mentioned.
            (Self::ResourceList, name) => (name.starts_with("Default")
                || mentions.names.contains(&**key))
            .then_some(Self::Other),
            (Self::Annotation | Self::Field, "Parent" | "V" | "T" | "FT" | "Ff" | "Opt")
            | (Self::Field, "Length" | "Filter" | "DecodeParms" | "NeedAppearances") => {
                Some(Self::Field)
            }
            (Self::Field, _) => None,
            (Self::Annotation, "AP") => Some(Self::Appearances),
            (Self::Appearances, _) => Some(Self::States),
            (Self::States, _) => Some(Self::Other),
            (Self::Annotation, key) if UNSEEN_IN_ANNOTATION.contains(&key) => None,
            (Self::Annotation | Self::Other, key) => {
                (!UNSEEN.contains(&key)).then_some(Self::Other)
            }
        }
    }
}

impl Mentions {
    /// Takes whatever follows a slash for a name. One too many costs little.
    fn read(&mut self, content: &[u8]) {
        let names = memchr::memchr_iter(b'/', content);
        let names = names.filter_map(|at| Name::from_bytes(&content[at..]));
        self.names.extend(names.map(|name| name.to_vec()));
    }
}
