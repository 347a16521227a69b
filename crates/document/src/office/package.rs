//! The zip that an office file is. It knows which of its parts nobody has read.

use std::collections::{BTreeMap, BTreeSet};

use shelf_zip::{Directory, Member};

use super::xml::{Addresses, Element, Xml};
use crate::{Coverage, Error, Result, decode, links, read_whole};

/// In cm², a tenth of the square of a page's width. A larger picture may be a scan.
const ORNAMENT_AREA_MAX: f64 = 44.0;

pub struct Package<'a> {
    bytes: &'a [u8],
    /// By path in lower case, as all paths here are.
    parts: BTreeMap<String, Member>,
    unread: BTreeSet<String>,
    coverage: Coverage,
    ornaments: usize,
    /// How many office files it lies in.
    pub depth: usize,
}

/// A link from one part to another.
pub struct Relation {
    pub id: String,
    pub kind: String,
    pub path: String,
}

impl<'a> Package<'a> {
    pub fn open(bytes: &'a [u8], depth: usize) -> Result<Self> {
        let zip = Directory::read(bytes, bytes.len() as u64).map_err(|_| Error::Damaged)?;
        let named = zip.files().map(|it| (it.path().to_lowercase(), it.clone()));
        let parts = BTreeMap::from_iter(named);
        let unread = parts.iter().filter(|it| it.1.size() > 0).map(|it| it.0.clone()).collect();
        let coverage = Coverage::whole_if(parts.len() == zip.files().count());
        Ok(Self { bytes, parts, unread, coverage, ornaments: 0, depth })
    }

    /// The verdict on the file. A picture must have been seen to be small.
    pub fn coverage(self) -> Coverage {
        let left = self.unread.iter().filter(|path| !holds_no_text(path));
        let (pictures, others): (Vec<_>, Vec<_>) = left.partition(|path| is_picture(path));
        self.coverage & Coverage::whole_if(others.is_empty() && pictures.len() <= self.ornaments)
    }

    pub fn note(&mut self, coverage: Coverage) {
        self.coverage &= coverage;
    }

    /// Notes that a picture is drawn, over so many cm² if that is known.
    pub fn note_picture(&mut self, area: Option<f64>) {
        self.ornaments += 1;
        self.note(Coverage::whole_if(area.is_some_and(|area| area <= ORNAMENT_AREA_MAX)));
    }

    pub fn has(&self, path: &str) -> bool {
        self.parts.contains_key(path)
    }

    pub fn is_unread(&self, path: &str) -> bool {
        self.unread.contains(path)
    }

    /// The parts that may still hold text.
    pub fn unread(&self) -> Vec<String> {
        self.unread.iter().filter(|it| !holds_no_text(it) && !is_picture(it)).cloned().collect()
    }

    /// Has `read` give its verdict on a part. One that is absent or does not unpack is a loss.
    pub fn read(&mut self, path: &str, read: impl FnOnce(&mut Self, &[u8]) -> Coverage) {
        self.unread.remove(path);
        let bytes = self.parts.get(path).and_then(|part| {
            read_whole(part.open(self.bytes.get(part.extent().start as usize..)?).ok()?).ok()
        });
        let coverage = bytes.map_or(Coverage::Partial, |bytes| read(self, &bytes));
        self.note(coverage);
    }

    /// The same for XML. `read` gets its root, just entered.
    pub fn stream(&mut self, path: &str, read: impl FnOnce(&mut Self, &mut Xml, Element)) {
        let addresses =
            if ending(path) == "rels" { Addresses::new() } else { self.addresses(path) };
        self.read(path, |package, bytes| {
            let (text, is_garbled) = decode(bytes);
            let mut xml = Xml::new(&text).with_addresses(&addresses);
            // It is noise if the document has a password.
            let root = xml.enter().filter(|_| text.trim_start().starts_with('<'));
            let Some(root) = root else { return Coverage::whole_if(bytes.is_empty()) };
            read(package, &mut xml, root);
            xml.coverage() & Coverage::whole_if(!is_garbled)
        });
    }

    /// As much of a part as can be read.
    pub fn tree(&mut self, path: &str) -> Element {
        let mut tree = Element::default();
        self.stream(path, |_, xml, root| tree = xml.fill(root));
        tree
    }

    /// The same, but the part still counts as unread if it was.
    pub fn peek(&mut self, path: &str) -> Element {
        let was_unread = self.is_unread(path);
        let tree = self.tree(path);
        self.unread.extend(was_unread.then(|| path.into()));
        tree
    }

    /// The part that Word, Excel or PowerPoint starts from.
    pub fn main_part(&mut self) -> Result<String> {
        let main = self.relations("").into_iter().find(|it| it.kind == "officeDocument");
        let usual = ["word/document.xml", "xl/workbook.xml", "ppt/presentation.xml"];
        let mut paths = main.map(|it| it.path).into_iter().chain(usual.map(String::from));
        paths.find(|path| self.has(path)).ok_or(Error::Damaged)
    }

    pub fn relations(&mut self, from: &str) -> Vec<Relation> {
        let (folder, list) = self.list_of_relations(from);
        let inner = list.children().filter(|it| !leads_out(it));
        let relation = |it: &Element| {
            let (id, kind) = (it.get("Id")?.into(), it.get("Type")?.rsplit('/').next()?.into());
            Some(Relation { id, kind, path: resolved(folder, it.get("Target")?) })
        };
        inner.filter_map(relation).collect()
    }

    /// Those outside the file that the part `from` links to.
    pub fn addresses(&mut self, from: &str) -> Addresses {
        let (_, list) = self.list_of_relations(from);
        let address =
            |it: &Element| Some((it.get("Id")?.into(), links::shortened(it.get("Target")?)));
        list.children().filter(|it| leads_out(it)).filter_map(address).collect()
    }

    /// With the folder that its paths start from.
    fn list_of_relations<'p>(&mut self, from: &'p str) -> (&'p str, Element) {
        let (folder, name) = from.rsplit_once('/').unwrap_or(("", from));
        let list = resolved(folder, &format!("_rels/{name}.rels"));
        (folder, if self.has(&list) { self.tree(&list) } else { Element::default() })
    }
}

fn leads_out(relation: &Element) -> bool {
    relation.get("TargetMode") == Some("External")
}

impl Relation {
    /// Whether `element` links to it. A slide has two attributes of this name.
    pub fn is_named_by(&self, element: &Element) -> bool {
        element.attributes.iter().any(|(name, id)| name == "id" && *id == self.id)
    }
}

fn resolved(folder: &str, target: &str) -> String {
    let folder = if target.starts_with(['/', '\\']) { "" } else { folder };
    let mut names = Vec::new();
    for name in folder.split('/').chain(target.split(['/', '\\'])) {
        match name {
            "" | "." => {}
            ".." => drop(names.pop()),
            name => names.push(name),
        }
    }
    names.join("/").to_lowercase()
}

pub fn ending(path: &str) -> &str {
    path.rsplit_once('.').unwrap_or_default().1
}

/// Drawings such as EMF are not among them, since those hold real text.
fn is_picture(path: &str) -> bool {
    matches!(ending(path), "png" | "jpg" | "jpeg" | "gif" | "bmp" | "tif" | "tiff" | "webp")
}

/// Lists of parts, fonts, a program's settings and statistics, and copies of what is read elsewhere.
pub fn holds_no_text(path: &str) -> bool {
    const NAMES: [&str; 7] = [
        "[content_types].xml",
        "mimetype",
        "manifest.xml",
        "manifest.rdf",
        "settings.xml",
        "layout-cache",
        "calcchain.xml",
    ];
    const STARTS: [&str; 8] = [
        "pictures/tablepreview",
        "docprops/app.xml",
        "docprops/thumbnail.",
        "thumbnails/",
        "configurations2/",
        "objectreplacements/",
        "xl/calcchain.",
        "xl/worksheets/binaryindex",
    ];
    let name = path.rsplit('/').next().unwrap_or(path);
    NAMES.contains(&name)
        || STARTS.iter().any(|start| path.starts_with(start))
        || name.starts_with("printersettings")
        || matches!(ending(name), "rels" | "odttf" | "fntdata" | "ttf" | "otf")
}
