//! The order in which the parts of a Word or PowerPoint file are read.

use super::{
    draft::{Draft, Look},
    notes,
    ooxml::Walk,
    package::{Package, ending},
    slide_templates::Templates,
    xml::{Element, Node},
};
use crate::{Coverage, Error, Result};

pub fn read(package: &mut Package, draft: &mut Draft) -> Result {
    let main = package.main_part()?;
    let relations = package.relations(&main);
    let is_needed =
        |kind| matches!(kind, "styles" | "numbering" | "footnotes" | "endnotes" | "comments");
    let needed = relations.iter().filter(|it| is_needed(&*it.kind));
    let needed = Vec::from_iter(needed.map(|it| package.tree(&it.path)));
    let mut is_known = false;
    package.stream(&main, |package, xml, root| {
        is_known = matches!(&*root.name, "document" | "presentation");
        if root.name == "presentation" {
            let root = xml.fill(root);
            let mut templates = Templates::default();
            for id in root.all("sldIdLst").flat_map(Element::children) {
                match relations.iter().find(|it| it.is_named_by(id)) {
                    Some(it) => slide(package, draft, &it.path, &mut templates),
                    None => package.note(Coverage::Partial),
                }
            }
            return Walk::new(package, draft).element(&root, Look::spare());
        }
        let mut walk = Walk::new(package, draft);
        for part in &needed {
            walk.styles.learn(part);
            for child in part.children() {
                let key = child.get("id").map(|id| (child.name.clone(), id.into()));
                if let Some(other) = key.map_or(Some(child), |key| walk.notes.insert(key, child)) {
                    aside(&mut walk, other, None);
                }
            }
        }
        // A section's settings follow its text. A note with a type is only a line above the others.
        if walk
            .notes
            .values()
            .any(|it| it.name.ends_with("note") && it.get("type").is_none_or(|it| it == "normal"))
        {
            let settings =
                relations.iter().find(|it| it.kind == "settings" && walk.package.has(&it.path));
            let settings = settings.map(|it| walk.package.tree(&it.path)).unwrap_or_default();
            xml.look_ahead("sectPr", |it| {
                walk.numbers.sections.push_back(notes::rules(&it, &settings))
            });
        }
        // The body may be long, so only one of its paragraphs or tables is held at a time.
        while let Some(child) = xml.enter() {
            if child.name != "body" {
                walk.element(&xml.fill(child), Look::default());
                continue;
            }
            while let Some(block) = xml.enter() {
                walk.child("body", &xml.fill(block), Look::default());
            }
        }
        for note in std::mem::take(&mut walk.notes).into_values() {
            aside(&mut walk, note, Some("note"));
        }
    });
    read_rest(package, draft);
    if is_known { Ok(()) } else { Err(Error::Damaged) }
}

fn slide(package: &mut Package, draft: &mut Draft, path: &str, templates: &mut Templates) {
    let slide = package.tree(path);
    draft.slide(matches!(slide.get("show"), Some("0" | "false")));
    let template = templates.of_slide(package, path);
    let mut walk = Walk::new(package, draft);
    walk.template = template;
    walk.element(&slide, Look::default());
    for relation in package.relations(path) {
        let kind = match &*relation.kind {
            "notesSlide" => "speaker's note",
            "comments" => "comment",
            "diagramData" => "diagram",
            _ => continue,
        };
        let (mut part, place) = (package.tree(&relation.path), draft.place());
        drop_placeholders(&mut part, &|it| it.get("type") == Some("sldNum"));
        Walk::new(package, draft).element(&part, Look::default());
        draft.make_note(place, kind);
    }
}

/// Reads every part that is left, whatever it is for.
pub fn read_rest(package: &mut Package, draft: &mut Draft) {
    for path in package.unread() {
        if !matches!(ending(&path), "xml" | "vml" | "svg") {
            super::embedded(package, draft, &path);
            continue;
        }
        package.stream(&path, |package, xml, root| {
            let is_template = matches!(
                &*root.name,
                "sldMaster" | "sldLayout" | "notesMaster" | "handoutMaster" | "theme"
            );
            let kind = match &*root.name {
                "hdr" => Some("header"),
                "ftr" => Some("footer"),
                "dataModel" => Some("diagram"),
                "footnotes" | "endnotes" | "comments" => Some("note"),
                _ => None,
            };
            let mut walk = Walk::new(package, draft);
            // It may be as long as a sheet.
            if root.name == "pivotCacheRecords" {
                while let Some(record) = xml.enter() {
                    walk.element(&xml.fill(record), Look::spare());
                }
                return;
            }
            let mut part = xml.fill(root);
            if is_template {
                // Its pictures are backgrounds, and "Click to edit" is nobody's text.
                walk.area = Some(0.0);
                drop_placeholders(&mut part, &|it| {
                    !matches!(it.get("type"), Some("hdr" | "ftr"))
                        && it.get("hasCustomPrompt").is_none()
                });
            }
            // In a program's own data, an element's name says nothing about its text.
            if path.starts_with("customxml/") {
                spare_all(&part, walk.draft)
            } else {
                aside(&mut walk, &part, kind)
            }
        });
    }
}

/// With no `kind`, it is only searched.
fn aside(walk: &mut Walk, element: &Element, kind: Option<&'static str>) {
    let place = walk.draft.place();
    walk.element(element, Look { is_spare: kind.is_none(), ..Look::default() });
    walk.draft.set_aside(place, kind.unwrap_or("note"));
}

fn spare_all(element: &Element, draft: &mut Draft) {
    for node in &element.nodes {
        match node {
            Node::Element(child) => spare_all(child, draft),
            Node::Text(text) if text.trim().is_empty() => {}
            Node::Text(text) => draft.spare(text),
        }
    }
}

fn drop_placeholders(element: &mut Element, is_stock: &dyn Fn(&Element) -> bool) {
    element.nodes.retain_mut(|node| {
        let Node::Element(child) = node else { return true };
        drop_placeholders(child, is_stock);
        !child.at("nvSpPr/nvPr/ph").is_some_and(is_stock)
    });
}
