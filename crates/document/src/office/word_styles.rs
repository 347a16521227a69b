//! What a Word file's styles and lists say about the look of its text.

use std::collections::{HashMap, HashSet};

use super::{
    draft::Look,
    lists::{Counter, LEVELS, Numbering, SlideList},
    slide_templates::{Bullet, Bullets},
    symbols::{Font, SymbolFonts},
    xml::Element,
};
use crate::{colours::Paint, level::Level};

/// How many styles may be based on each other.
const BASES_MAX: usize = 16;
const POINTS_PER_CM: f64 = 72.0 / 2.54;

#[derive(Default)]
pub struct Styles<'a> {
    styles: HashMap<&'a str, &'a Element>,
    lists: HashMap<&'a str, &'a Element>,
    /// Lists of one kind are counted together.
    kinds: HashMap<&'a str, &'a Element>,
    counters: HashMap<&'a str, Counter>,
    begun: HashSet<(&'a str, usize)>,
    slide_list: SlideList,
    /// What the current text box gives a paragraph that names no bullet of its own.
    box_bullets: Bullets,
}

impl<'a> Styles<'a> {
    /// Takes in the part with the styles, or that with the lists.
    pub fn learn(&mut self, part: &'a Element) {
        let by = |name, id| part.all(name).filter_map(move |it| Some((it.get(id)?, it)));
        self.styles.extend(by("style", "styleId"));
        self.lists.extend(by("num", "numId"));
        self.kinds.extend(by("abstractNum", "abstractNumId"));
    }

    /// A style, and those that it is based on.
    fn chain(&self, id: Option<&str>) -> Vec<&'a Element> {
        let style = |id: Option<&str>| self.styles.get(id?).copied();
        std::iter::successors(style(id), |it| style(it.value("basedOn"))).take(BASES_MAX).collect()
    }

    /// The look of a paragraph or a run, inside text that has `look`.
    pub fn look_of(&self, element: &Element, mut look: Look) -> Look {
        let styles = self.chain(element.value("rPr/rStyle").or(element.value("pPr/pStyle")));
        let mut moved = Level::Line;
        let shading = |it: &Element| Some(Paint::of_shading(|name| it.get(name)));
        let shaded = [element].into_iter().chain(styles.clone()).find_map(|it| it.at("pPr/shd"));
        look.colours.paragraph = shaded.map_or(look.colours.paragraph, shading);
        for settings in styles.into_iter().rev().chain([element]).flat_map(|it| it.all("rPr")) {
            for setting in settings.children() {
                let value = setting.get("val").unwrap_or_default();
                let is_on = !matches!(value, "0" | "false" | "off");
                match &*setting.name {
                    "vanish" => look.is_hidden = is_on,
                    "strike" | "dstrike" => {
                        look.is_struck = is_on || look.is_struck && setting.name == "dstrike"
                    }
                    "position" => {
                        let measure = || Some(super::centimetres(value)? * POINTS_PER_CM);
                        let points = value.parse().ok().map(|halves: f64| halves / 2.0);
                        moved = Level::moved(points.or_else(measure).unwrap_or(0.0));
                    }
                    "vertAlign" => look.level = Level::named(value),
                    "rFonts" => set_fonts(setting, &mut look.fonts),
                    "color" => look.colours.ink = Some(Paint::of_hex(value)),
                    "shd" => look.colours.shading = shading(setting),
                    "highlight" if value.is_empty() => {
                        look.colours.highlight = Some(paint_in(setting))
                    }
                    "highlight" => look.colours.highlight = Some(Paint::of_highlight(value)),
                    // These three are on slides.
                    "solidFill" => look.colours.ink = Some(paint_in(setting)),
                    "latin" => {
                        look.fonts = SymbolFonts::named(setting.get("typeface").unwrap_or_default())
                    }
                    "sym" => look.fonts.private = font_of(setting, "typeface"),
                    _ => {}
                }
            }
            // Slides and drawings say it in attributes.
            look.is_struck |= settings.get("strike").is_some_and(|it| it != "noStrike");
            match settings.get("baseline").and_then(|it| it.trim_end_matches('%').parse().ok()) {
                Some(1_i32..) => look.level = Level::Raised,
                Some(..=-1) => look.level = Level::Lowered,
                _ => {}
            }
        }
        Look { level: look.level.or(moved), ..look }
    }

    pub fn begin_slide_text(&mut self, text: &Element, inherited: Bullets) {
        self.slide_list = SlideList::default();
        self.box_bullets = Bullets::named_by(text.at("lstStyle")).or(&inherited);
    }

    fn slide_label(&mut self, paragraph: &Element) -> Option<String> {
        paragraph.at("r").or(paragraph.at("fld"))?;
        let settings = paragraph.at("pPr");
        let level = settings.and_then(|it| it.number("lvl")).unwrap_or(0).min(LEVELS - 1);
        let own = settings.and_then(Bullet::named_by);
        let bullet = own.or_else(|| self.box_bullets.of_level(level)).unwrap_or_default();
        let numbering = bullet.numbering.as_ref().map(|(scheme, start)| (&**scheme, *start));
        self.slide_list.next(level, numbering).or_else(|| bullet.sign.clone())
    }

    /// The number or bullet before the next paragraph.
    pub fn label(&mut self, paragraph: &Element) -> Option<String> {
        if let Some(label) = self.slide_label(paragraph) {
            return Some(label);
        }
        let styles = self.chain(paragraph.value("pPr/pStyle"));
        let setting =
            |path| [paragraph].into_iter().chain(styles.clone()).find_map(|it| it.value(path));
        let (&id, &list) = self.lists.get_key_value(setting("pPr/numPr/numId")?)?;
        let level =
            setting("pPr/numPr/ilvl").and_then(|it| it.parse().ok()).unwrap_or(0).min(LEVELS - 1);
        let mut kind = list.value("abstractNumId")?;
        if let Some(style) = self.kinds.get(kind)?.value("numStyleLink") {
            kind = self
                .lists
                .get(self.styles.get(style)?.value("pPr/numPr/numId")?)?
                .value("abstractNumId")?;
        }
        let mut levels = <[Numbering; LEVELS]>::default();
        let own = list.all("lvlOverride").filter_map(|it| it.at("lvl"));
        for it in self.kinds.get(kind)?.all("lvl").chain(own).take(2 * LEVELS) {
            let digits = it.value("numFmt").unwrap_or("decimal");
            let mut pattern = it.value("lvlText").unwrap_or_default().to_owned();
            if digits == "bullet" {
                let font = it.at("rPr/rFonts").map(|it| font_of(it, "ascii"));
                pattern = font.unwrap_or_default().bullet(&pattern);
            }
            let start = it.value("start").and_then(|it| it.parse().ok()).unwrap_or(0);
            *levels.get_mut(it.number::<usize>("ilvl")?)? =
                Numbering { digits: digits.into(), pattern, start };
        }
        let changed = list.all("lvlOverride").find(|it| it.number("ilvl") == Some(level));
        let restart = changed.and_then(|it| it.at("startOverride")?.number("val"));
        let restart = restart.filter(|_| self.begun.insert((id, level)));
        Some(self.counters.entry(kind).or_default().next(&levels, level, restart))
    }
}

/// The colour inside a fill or a highlight of a drawing.
pub fn paint_in(fill: &Element) -> Paint {
    let elements = fill.children().flat_map(|it| [it].into_iter().chain(it.children()));
    elements.fold(Paint::Automatic, |paint, it| {
        paint.after_drawing_element(&it.name, it.get("val").unwrap_or_default())
    })
}

pub fn font_of(setting: &Element, attribute: &str) -> Font {
    Font::named(setting.get(attribute).unwrap_or_default())
}

/// A font that `setting` does not name stays. One from the theme goes before one that is named.
fn set_fonts(setting: &Element, fonts: &mut SymbolFonts) {
    let slots = [
        (&mut fonts.ascii, "ascii", "asciiTheme"),
        (&mut fonts.beyond_ascii, "hAnsi", "hAnsiTheme"),
    ];
    for (font, own, from_theme) in slots {
        if let Some(name) = setting.get(from_theme).or(setting.get(own)) {
            *font = Font::named(name);
        }
    }
}
