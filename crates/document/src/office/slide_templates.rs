//! The numbers and bullets that a slide's lists take from its layout and its master.

use std::collections::HashMap;

use super::{lists::LEVELS, package::Package, word_styles::font_of, xml::Element};

/// No real template has more.
const PLACEHOLDERS_MAX: usize = 64;

/// What stands before a paragraph on a slide.
#[derive(Clone, Default)]
pub struct Bullet {
    /// A scheme and its first number.
    pub numbering: Option<(String, u32)>,
    pub sign: Option<String>,
}

impl Bullet {
    /// `None` if these settings of a paragraph leave it open.
    pub fn named_by(settings: &Element) -> Option<Self> {
        if let Some(it) = settings.at("buAutoNum") {
            let numbering = (it.get("type")?.into(), it.number("startAt").unwrap_or(1));
            return Some(Self { numbering: Some(numbering), sign: None });
        }
        if let Some(it) = settings.at("buChar") {
            let font = settings.at("buFont").map(|it| font_of(it, "typeface")).unwrap_or_default();
            return Some(Self { numbering: None, sign: Some(font.bullet(it.get("char")?)) });
        }
        settings.at("buNone").or(settings.at("buBlip")).map(|_| Self::default())
    }
}

/// By level. `None` leaves it to the template.
#[derive(Clone, Default)]
pub struct Bullets([Option<Bullet>; LEVELS]);

impl Bullets {
    pub fn named_by(list_style: Option<&Element>) -> Self {
        Self(std::array::from_fn(|level| {
            Bullet::named_by(list_style?.at(&format!("lvl{}pPr", level + 1))?)
        }))
    }

    pub fn of_level(&self, level: usize) -> Option<Bullet> {
        self.0[level].clone()
    }

    pub fn or(self, inherited: &Self) -> Self {
        Self(std::array::from_fn(|level| {
            self.of_level(level).or_else(|| inherited.of_level(level))
        }))
    }
}

/// A layout with all that it inherits, or a master.
#[derive(Default)]
pub struct Template {
    placeholders: Vec<Placeholder>,
    /// For a body that matches none of them.
    of_bodies: Bullets,
}

struct Placeholder {
    kind: String,
    index: u32,
    bullets: Bullets,
}

impl Template {
    fn of(part: &Element, master: &Self) -> Self {
        let of_bodies = Bullets::named_by(part.at("txStyles/bodyStyle")).or(&master.of_bodies);
        let shapes = part.at("cSld/spTree").into_iter().flat_map(Element::children);
        let placeholders = shapes.filter_map(|shape| {
            let mark = shape.at("nvSpPr/nvPr/ph")?;
            let inherited = master.of_kind(kind_of(mark));
            let inherited =
                if kind_of(mark) == "body" { inherited.or(&of_bodies) } else { inherited };
            let bullets = Bullets::named_by(shape.at("txBody/lstStyle")).or(&inherited);
            Some(Placeholder { kind: kind_of(mark).into(), index: index_of(mark), bullets })
        });
        Self { placeholders: placeholders.take(PLACEHOLDERS_MAX).collect(), of_bodies }
    }

    /// What a shape of a slide inherits. Only a placeholder does.
    pub fn bullets_of(&self, shape: &Element) -> Bullets {
        let Some(mark) = shape.at("nvSpPr/nvPr/ph") else { return Bullets::default() };
        let is_same = |it: &&Placeholder| it.index == index_of(mark) && it.kind == kind_of(mark);
        match self.placeholders.iter().find(is_same) {
            Some(same) => same.bullets.clone(),
            // A subtitle differs from other bodies by its layout alone.
            None if mark.get("type") == Some("subTitle") => Bullets::default(),
            None => self.of_kind(kind_of(mark)),
        }
    }

    fn of_kind(&self, kind: &str) -> Bullets {
        match self.placeholders.iter().find(|it| it.kind == kind) {
            Some(first) => first.bullets.clone(),
            None if kind == "body" => self.of_bodies.clone(),
            None => Bullets::default(),
        }
    }
}

/// As a master names it.
fn kind_of(mark: &Element) -> &str {
    match mark.get("type") {
        Some("ctrTitle") => "title",
        None | Some("obj" | "subTitle") => "body",
        Some(kind) => kind,
    }
}

fn index_of(mark: &Element) -> u32 {
    mark.number("idx").unwrap_or(0)
}

/// Those that slides have asked for, by path.
#[derive(Default)]
pub struct Templates {
    layouts: HashMap<String, Template>,
    masters: HashMap<Option<String>, Template>,
}

impl Templates {
    pub fn of_slide(&mut self, package: &mut Package, slide: &str) -> Option<&Template> {
        let layout = linked(package, slide, "slideLayout")?;
        Some(self.layouts.entry(layout).or_insert_with_key(|layout| {
            let master = linked(package, layout, "slideMaster");
            let master = self.masters.entry(master).or_insert_with_key(|path| {
                let part = path.as_ref().map(|it| package.peek(it)).unwrap_or_default();
                Template::of(&part, &Template::default())
            });
            Template::of(&package.peek(layout), master)
        }))
    }
}

fn linked(package: &mut Package, from: &str, kind: &str) -> Option<String> {
    let relation = package.relations(from).into_iter().find(|it| it.kind == kind)?;
    Some(relation.path).filter(|path| package.has(path))
}
