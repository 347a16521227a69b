//! What an OpenDocument file's styles say about the look of its text and its lists.

use std::collections::HashMap;

use super::{
    draft::Look,
    lists::{LEVELS, Numbering},
    symbols::{Font, SymbolFonts},
    xml::Element,
};
use crate::{
    colours::{Colours, Paint},
    level::Level,
};

/// Stands for the list that numbers the headings. No style's name has a space.
pub const OUTLINE: &str = "the outline";
const FAMILIES: [&str; 4] = ["paragraph", "text", "table-cell", "drawing-page"];
const PARENTS_MAX: usize = 16;

#[derive(Default)]
pub struct Styles {
    /// By [`FAMILIES`].
    texts: [HashMap<String, Style>; FAMILIES.len()],
    lists: HashMap<String, [Numbering; LEVELS]>,
    /// The family of each font that the file declares, by the name that styles use.
    families: HashMap<String, String>,
    /// What each field of a form shows, by id.
    fields: HashMap<String, String>,
    /// Cells' styles, by the names that people see.
    names: HashMap<String, String>,
    pub counts_footnotes_by_page: bool,
}

struct Style {
    parent: Option<String>,
    /// The name of the style for a list that names none.
    list: Option<String>,
    level: Option<Level>,
    fonts: Option<SymbolFonts>,
    colours: Colours,
    is_hidden: Option<bool>,
    is_struck: Option<bool>,
    /// The name of its format for numbers.
    format: Option<String>,
    /// The styles that conditions put in its place.
    changes: Vec<String>,
}

impl Styles {
    pub fn learn(&mut self, styles: &Element) {
        for style in styles.children() {
            let name = String::from(style.get("name").unwrap_or_default());
            if style.get("family") == Some("table-cell") {
                self.names.extend(style.get("display-name").map(|it| (it.into(), name.clone())));
            }
            match (&*style.name, FAMILIES.iter().position(|it| style.get("family") == Some(it))) {
                ("font-face", _) => {
                    self.families.extend(style.get("font-family").map(|it| (name, it.into())));
                }
                ("style", Some(family)) => {
                    let fonts = self.font_of(style).map(SymbolFonts::named);
                    self.texts[family].insert(name, Style::of(style, fonts));
                }
                ("list-style", _) => drop(self.lists.insert(name, self.levels(style))),
                ("outline-style", _) => drop(self.lists.insert(OUTLINE.into(), self.levels(style))),
                ("notes-configuration", _) if style.get("note-class") == Some("footnote") => {
                    self.counts_footnotes_by_page = style.get("start-numbering-at") == Some("page");
                }
                _ => {}
            }
        }
    }

    /// The family of the font that a style or a list's level names.
    fn font_of<'a>(&'a self, style: &'a Element) -> Option<&'a str> {
        let settings = style.at("text-properties")?;
        match settings.get("font-name") {
            Some(name) => Some(self.families.get(name).map_or(name, String::as_str)),
            None => settings.get("font-family"),
        }
    }

    fn levels(&self, style: &Element) -> [Numbering; LEVELS] {
        std::array::from_fn(|at| {
            let Some(level) = style.children().find(|it| it.number("level") == Some(at + 1)) else {
                return Numbering::default();
            };
            let setting = |name| level.get(name).unwrap_or_default();
            let first = (at + 1).saturating_sub(level.number("display-levels").unwrap_or(1));
            let numbers = Vec::from_iter((first..=at).map(|it| format!("%{}", it + 1))).join(".");
            let pattern = match level.get("num-format") {
                None => Font::named(self.font_of(level).unwrap_or_default())
                    .bullet(setting("bullet-char")),
                Some("") => String::new(),
                Some(_) => [setting("num-prefix"), &numbers, setting("num-suffix")].concat(),
            };
            Numbering {
                digits: setting("num-format").into(),
                pattern,
                start: level.number("start-value").unwrap_or(1),
            }
        })
    }

    pub fn learn_forms(&mut self, element: &Element) {
        super::odf_forms::learn(element, &mut self.fields);
    }

    pub fn field(&self, id: &str) -> Option<&String> {
        self.fields.get(id)
    }

    pub fn list(&self, name: &str) -> Option<&[Numbering; LEVELS]> {
        self.lists.get(name)
    }

    pub fn list_of_paragraph(&self, paragraph: &Element) -> Option<&str> {
        self.chain(0, paragraph.get("style-name")).find_map(|it| it.list.as_deref())
    }

    /// The look of `element`, inside text that has `look`.
    pub fn look_of(&self, element: &Element, mut look: Look) -> Look {
        // The program stores what each condition came to.
        let is_off = |it: &Element| it.get("is-hidden") == Some("true");
        look.is_hidden |=
            is_off(element) || element.name == "section" && element.get("display") == Some("none");
        look.is_prompt |=
            element.name == "placeholder" || element.get("showing-place-holder") == Some("true");
        let family = match &*element.name {
            "p" | "h" => 0,
            "span" | "a" => 1,
            "table-cell" => 2,
            "note" | "annotation" => return Look { colours: Colours::default(), ..look },
            // A slide or a shape.
            name if name == "page" || element.get("width").is_some() => {
                return Look { colours: Colours::on(Paint::UNKNOWN), ..look };
            }
            _ => return look,
        };
        let spans = element.all("span").flat_map(Element::children);
        look.is_hidden |=
            element.children().chain(spans).any(|it| it.name == "hidden-paragraph" && is_off(it));
        self.styled(family, element.get("style-name"), look)
    }

    pub fn look_of_cell(&self, style: Option<&str>) -> Look {
        self.styled(2, style, Look::default())
    }

    pub fn hides_slide(&self, slide: &Element) -> bool {
        self.styled(3, slide.get("style-name"), Look::default()).is_hidden
    }

    pub fn format_of_cell(&self, style: Option<&str>) -> Option<&str> {
        let style = style.map(|it| self.names.get(it).map_or(it, String::as_str));
        self.chain(2, style).find_map(|it| it.format.as_deref())
    }

    /// Those that the conditions in a cell's style may give it.
    pub fn other_formats(&self, style: Option<&str>) -> impl Iterator<Item = &str> {
        let changes = self.chain(2, style).flat_map(|it| &it.changes);
        changes.filter_map(|it| self.format_of_cell(Some(it)))
    }

    fn chain(&self, family: usize, style: Option<&str>) -> impl Iterator<Item = &Style> + use<'_> {
        let family = &self.texts[family];
        let own = style.and_then(|name| family.get(name));
        std::iter::successors(own, |it| family.get(it.parent.as_ref()?)).take(PARENTS_MAX)
    }

    fn styled(&self, family: usize, style: Option<&str>, mut look: Look) -> Look {
        let chain = || self.chain(family, style);
        look.level = chain().find_map(|it| it.level).unwrap_or(look.level);
        look.fonts = chain().find_map(|it| it.fonts).unwrap_or(look.fonts);
        look.is_hidden = chain().find_map(|it| it.is_hidden).unwrap_or(look.is_hidden);
        look.colours = chain()
            .fold(Colours::default(), |own, it| own.within(&it.colours))
            .within(&look.colours);
        look.is_struck = chain().find_map(|it| it.is_struck).unwrap_or(look.is_struck);
        look
    }
}

impl Style {
    fn of(style: &Element, fonts: Option<SymbolFonts>) -> Self {
        let setting = |name| style.at("text-properties")?.get(name);
        let level = |position: &str| match position {
            _ if position.starts_with("sub") || position.starts_with('-') => Level::Lowered,
            _ if position.starts_with('0') => Level::Line,
            _ => Level::Raised,
        };
        let visibility = style.at("drawing-page-properties").and_then(|it| it.get("visibility"));
        let mut colours = Colours::default();
        style.children().for_each(|it| colours.set_open_document(&it.name, |name| it.get(name)));
        Self {
            fonts,
            colours,
            parent: style.get("parent-style-name").map(String::from),
            list: style.get("list-style-name").map(String::from),
            format: style.get("data-style-name").map(String::from),
            changes: style
                .all("map")
                .filter_map(|it| Some(it.get("apply-style-name")?.into()))
                .collect(),
            level: setting("text-position").map(level),
            is_hidden: setting("display").or(visibility).map(|it| matches!(it, "none" | "hidden")),
            is_struck: setting("text-line-through-style")
                .or(setting("text-line-through-type"))
                .map(|it| it != "none"),
        }
    }
}
