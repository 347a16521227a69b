//! Builds an article from a parsed document. Whatever is not named here is not copied.

use std::ops::Range;

use html5ever::ns;
use serde::de::{DeserializeOwned, value};
use unicode_bidi::{BidiClass, bidi_class};

use crate::{
    Article, Attributes, Error, Omission, Part, TARGETS_MAX, Tag, Target,
    direction::Letters,
    formula,
    styles::Styles,
    tree::{LEVELS_MAX, Node},
};

/// A first heading with more letters than this before it heads a section, not the article.
const LETTERS_BEFORE_TITLE_MAX: usize = 200;
const LANGUAGE_BYTES_MAX: usize = 35;
/// On one letter, as in Unicode's stream-safe text. A browser takes seconds to stack thousands.
const ACCENTS_MAX: usize = 30;

struct Builder<'a> {
    nodes: &'a [Node],
    styles: Styles<'a>,
    article: Article,
    letters: Letters,
    /// The text of the `title` element.
    title: Option<String>,
    /// The parts of the heading that serves as the title.
    heading: Option<Range<usize>>,
}

/// What a node takes from those around it.
#[derive(Clone, Copy, Default)]
struct Context {
    level: usize,
    /// The author has set a direction.
    is_directed: bool,
    /// It is quoted, struck out or part of an exhibit, so a heading in it is no title of the article.
    is_disowned: bool,
    /// What styles do to the text.
    is_struck: bool,
    is_unseen: bool,
    shift: Option<Tag>,
}

pub fn article(nodes: &[Node]) -> Result<Article, Error> {
    let (article, letters) = Default::default();
    let mut builder =
        Builder { nodes, styles: Styles::of(nodes), article, letters, title: None, heading: None };
    builder.children(&nodes[0], Context::default())?;
    let Builder { mut article, letters, title, heading, .. } = builder;
    article.attributes.dir = article.attributes.dir.or(letters.direction_since(Letters::default()));
    if let Some(heading) = heading {
        article.parts[..heading.end].rotate_left(heading.start);
    } else if let Some(title) = title.filter(|title| !title.trim().is_empty()) {
        let start = Part::Start(Tag::H1, Attributes::default());
        article.parts.splice(..0, [start, Part::Text(title), Part::End]);
    }
    Ok(article)
}

impl Builder<'_> {
    fn children(&mut self, node: &Node, context: Context) -> Result<(), Error> {
        // The parser moves misnested elements, so this can be deeper than it saw.
        if context.level > LEVELS_MAX {
            return Err(Error::TooDeep);
        }
        let (nodes, inside) = (self.nodes, Context { level: context.level + 1, ..context });
        node.children.iter().try_for_each(|child| self.node(&nodes[*child], inside))
    }

    fn node(&mut self, node: &Node, context: Context) -> Result<(), Error> {
        let Some(name) = &node.name else { return self.marked_text(&node.text, context) };
        let look = self.styles.look(node);
        self.article.unstyled |= look.has_more;
        // A page may hide its whole self until a script has run.
        let is_whole =
            matches!(node.tag(), "html" | "body" | "head" | "style" | "script" | "title");
        if !is_whole
            && (look.is_gone || node.attribute("hidden").is_some_and(|it| it != "until-found"))
        {
            // A notice would take a column of its own there.
            if matches!(node.tag(), "td" | "th" | "tr" | "thead" | "tbody" | "tfoot") {
                self.article.left_out = true;
            } else if !node.children.is_empty() {
                self.omit(Omission::Hidden);
            }
            return Ok(());
        }
        let shift = look.shift.filter(|_| !matches!(node.tag(), "sup" | "sub" | "td" | "th"));
        let (is_struck, shift) = (look.is_struck || context.is_struck, shift.or(context.shift));
        let is_unseen = look.is_unseen.filter(|_| !is_whole).unwrap_or(context.is_unseen);
        let context = Context { is_struck, is_unseen, shift, ..context };
        let is_apart = look.is_block;
        self.article.parts.extend(is_apart.then(|| Part::Start(Tag::Div, Attributes::default())));
        self.content(node, name.ns == ns!(html), context)?;
        self.article.parts.extend(is_apart.then_some(Part::End));
        Ok(())
    }

    fn content(&mut self, node: &Node, is_html: bool, context: Context) -> Result<(), Error> {
        let anchor = node.attribute("id").or(node.attribute("name").filter(|_| node.tag() == "a"));
        self.article.parts.extend(anchor.map(|name| Part::Anchor(name.into())));
        let attributes = attributes(node);
        let context =
            Context { is_directed: context.is_directed || attributes.dir.is_some(), ..context };
        let tag = match node.tag() {
            "style" | "link" => {
                let is_sheet = node.tag() == "style"
                    || node
                        .attribute("rel")
                        .is_some_and(|it| it.to_ascii_lowercase().contains("stylesheet"));
                self.article.unstyled |= is_sheet;
                return Ok(());
            }
            "template" | "annotation" | "noembed" | "noframes" => return Ok(()),
            "script" | "datalist" | "svg" | "canvas" | "iframe" | "frameset" | "object"
            | "embed" | "applet" | "input" | "button" | "select" | "textarea" | "dialog"
            | "meter" | "progress" => {
                self.article.left_out = true;
                omission(node).into_iter().for_each(|what| self.omit(what));
                return Ok(());
            }
            "math" | "img" | "video" | "audio" if context.is_unseen => {
                self.omit(Omission::Hidden);
                return Ok(());
            }
            "math" => {
                match formula::parts(self.nodes, node) {
                    Some(parts) => self.article.parts.extend(parts),
                    None => self.omit(Omission::Formula),
                }
                return Ok(());
            }
            _ if !is_html => return self.children(node, context),
            "html" | "body" => {
                let whole = &mut self.article.attributes;
                (whole.dir, whole.lang) =
                    (attributes.dir.or(whole.dir), attributes.lang.or(whole.lang.take()));
                return self.children(node, context);
            }
            "title" => {
                let text = node.children.first().map(|it| shown(&self.nodes[*it].text));
                self.title = self.title.take().or(text);
                return Ok(());
            }
            "img" => return self.picture(node),
            "a" if context.is_unseen => return self.children(node, context),
            "a" => return self.link(node.attribute("href"), |it| it.children(node, context)),
            "video" | "audio" => {
                let sources = node.children.iter().map(|child| &self.nodes[*child]);
                let address = [node].into_iter().chain(sources).find_map(|it| it.attribute("src"));
                return self.link(address, |_| Ok(()));
            }
            "article" | "section" | "main" | "header" | "footer" | "nav" | "aside" | "address"
            | "center" | "details" | "form" | "fieldset" | "hgroup" => Tag::Div,
            "summary" | "legend" => Tag::P,
            "kbd" | "samp" | "tt" => Tag::Code,
            "var" | "dfn" => Tag::I,
            "strike" => Tag::S,
            "menu" => Tag::Ul,
            "xmp" | "listing" | "plaintext" => Tag::Pre,
            other => match named(other) {
                Some(tag) => tag,
                None => return self.children(node, context),
            },
        };
        self.element(tag, attributes, node, context)
    }

    fn element(
        &mut self,
        tag: Tag,
        mut attributes: Attributes,
        node: &Node,
        context: Context,
    ) -> Result<(), Error> {
        use Tag::*;

        let (start, before) = (self.article.parts.len(), self.letters);
        self.article.parts.push(Part::End);
        let is_disowned = context.is_disowned
            || context.is_struck
            || matches!(tag, Blockquote | Q | Del | S | Figure | Table | Ul | Ol | Dl);
        self.children(node, Context { is_disowned, ..context })?;
        let is_heading = matches!(tag, H1 | H2 | H3 | H4 | H5 | H6);
        let is_block = matches!(tag, P | Blockquote | Ul | Ol | Dl | Table | Figcaption);
        if (is_heading || is_block) && !context.is_directed {
            attributes.dir = self.letters.direction_since(before);
        }
        self.article.parts[start] = Part::Start(tag, attributes);
        self.article.parts.push(Part::End);
        let leads = before.total() <= LETTERS_BEFORE_TITLE_MAX && !is_disowned;
        if tag == H1 && leads && self.heading.is_none() && !node.children.is_empty() {
            self.heading = Some(start..self.article.parts.len());
        }
        Ok(())
    }

    fn link(
        &mut self,
        address: Option<&str>,
        content: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Some(address) = address else { return content(self) };
        let target = self.target(Target::of_link(address))?;
        self.article.parts.push(Part::Link(target));
        content(self)?;
        self.article.parts.push(Part::End);
        Ok(())
    }

    fn picture(&mut self, node: &Node) -> Result<(), Error> {
        let target = self.target(Target::of_picture(node.attribute("src").unwrap_or_default()))?;
        let description = shown(node.attribute("alt").unwrap_or_default());
        self.article.parts.push(Part::Picture(target, description));
        Ok(())
    }

    /// A row of like things is said once.
    fn omit(&mut self, what: Omission) {
        let is_blank = |it: &&Part| matches!(it, Part::Text(text) if text.trim().is_empty());
        if self.article.parts.iter().rev().take(2).find(|it| !is_blank(it))
            != Some(&Part::Omission(what))
        {
            self.article.parts.push(Part::Omission(what));
        }
    }

    /// Styles mark the text itself, since a mark around a row or an item would break its table or list.
    fn marked_text(&mut self, text: &str, context: Context) -> Result<(), Error> {
        if context.is_unseen && !text.trim().is_empty() {
            self.omit(Omission::Hidden);
            return Ok(());
        }
        let marks = context.is_struck.then_some(Tag::S).into_iter().chain(context.shift);
        let marks = Vec::from_iter(marks.filter(|_| !text.trim().is_empty()));
        self.article.parts.extend(marks.iter().map(|tag| Part::Start(*tag, Attributes::default())));
        self.text(text)?;
        self.article.parts.extend(marks.iter().map(|_| Part::End));
        Ok(())
    }

    /// A key or a feed's address becomes a link with no text.
    fn text(&mut self, text: &str) -> Result<(), Error> {
        let mut done = 0;
        for (word, target) in Target::in_text(text) {
            self.plain(&text[done..word.start]);
            let target = self.target(target)?;
            self.article.parts.extend([Part::Link(target), Part::End]);
            done = word.end;
        }
        self.plain(&text[done..]);
        Ok(())
    }

    fn plain(&mut self, text: &str) {
        if !text.is_empty() {
            self.letters.count(text);
            self.article.parts.push(Part::Text(shown(text)));
        }
    }

    fn target(&mut self, target: Target) -> Result<usize, Error> {
        let targets = &mut self.article.targets;
        targets.push(target);
        if targets.len() > TARGETS_MAX { Err(Error::TooManyTargets) } else { Ok(targets.len() - 1) }
    }
}

/// What a reader of the source would have seen in the place of `node`.
fn omission(node: &Node) -> Option<Omission> {
    let is_unseen =
        node.attribute("type") == Some("hidden") || node.attribute("aria-hidden") == Some("true");
    match node.tag() {
        "script" | "datalist" => None,
        _ if is_unseen => None,
        "input" | "button" | "select" | "textarea" | "dialog" => Some(Omission::Control),
        _ => Some(Omission::Embedded),
    }
}

fn attributes(node: &Node) -> Attributes {
    let is_cell = matches!(node.tag(), "td" | "th");
    let is_language = |text: &&str| {
        text.len() <= LANGUAGE_BYTES_MAX
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    // Markdown's tables give the alignment as a style.
    let styled = node.attribute("style").and_then(|style| style.strip_prefix("text-align:"));
    let align = node.attribute("align").or(styled).filter(|_| is_cell);
    let number = |name| node.attribute(name)?.trim().parse::<i32>().ok();
    let count = |name, most| number(name).filter(|it| *it >= 0).map_or(1, |it| it.min(most) as u16);
    // HTML's own limits.
    let span = (count("colspan", 1000), count("rowspan", 65_534));
    let is_numbered = matches!(node.tag(), "ol" | "li");
    Attributes {
        dir: node.attribute("dir").and_then(named),
        lang: node.attribute("lang").filter(is_language).map(Into::into),
        align: align.and_then(|text| named(text.trim_matches([' ', ';']))),
        span: Some(span).filter(|it| is_cell && *it != (1, 1)),
        start: number("start").filter(|_| node.tag() == "ol"),
        value: number("value").filter(|_| node.tag() == "li"),
        numerals: node
            .attribute("type")
            .and_then(|it| it.parse().ok())
            .filter(|it| is_numbered && "1aAiI".contains(*it)),
        reversed: node.tag() == "ol" && node.attribute("reversed").is_some(),
    }
}

/// The variant of an enum that has this name.
fn named<T: DeserializeOwned>(name: &str) -> Option<T> {
    T::deserialize(value::StringDeserializer::<value::Error>::new(name.to_ascii_lowercase())).ok()
}

/// Without control codes, or the overrides that show letters in another order than they have.
/// The marks and isolates that right-to-left text needs stay.
pub fn shown(text: &str) -> String {
    let is_code = |it: char| it.is_control() && !matches!(it, '\n' | '\t');
    let spaced =
        text.chars().map(|it| if matches!(it, '\x0b' | '\x0c' | '\u{85}') { ' ' } else { it });
    let kept = spaced.filter(|it| !is_code(*it) && !matches!(it, '\u{202d}' | '\u{202e}'));
    let mut accents = 0;
    let is_within_limit = |it: &char| {
        let joins = matches!(bidi_class(*it), BidiClass::NSM | BidiClass::BN);
        accents = if joins { accents + 1 } else { 0 };
        accents <= ACCENTS_MAX
    };
    kept.filter(is_within_limit).collect()
}
