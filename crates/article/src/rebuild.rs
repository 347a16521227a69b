//! Builds an article from a parsed document. Whatever is not named here is not copied.

use std::ops::Range;

use unicode_bidi::{BidiClass, bidi_class};

use crate::{
    Article, Attributes, Error, Format, Omission, Part, TARGETS_MAX, Tag, Target,
    allowed::{self, is_among},
    direction::Letters,
    sheets,
    tree::{LEVELS_MAX, Node},
};

/// A first heading with more letters than this before it heads a section, not the article.
const LETTERS_BEFORE_TITLE_MAX: usize = 200;
/// On one letter, as in Unicode's stream-safe text. A browser takes seconds to stack thousands.
const ACCENTS_MAX: usize = 30;

struct Builder<'a> {
    nodes: &'a [Node],
    article: Article,
    /// Whether it gets our own styles, and so our guess of its direction.
    is_plain: bool,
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
}

pub fn article(nodes: &[Node], format: Format) -> Result<Article, Error> {
    let (mut article, letters, title, heading): (Article, _, _, _) = Default::default();
    article.sheets = sheets::sheets(nodes, &mut article.targets);
    article.is_styled = !article.sheets.is_empty() || nodes.iter().any(sheets::is_styled);
    let is_plain = format == Format::Markdown || !article.is_styled;
    let mut builder = Builder { nodes, article, is_plain, letters, title, heading };
    builder.children(&nodes[0], Context::default())?;
    (builder.article.targets.len() <= TARGETS_MAX).then_some(()).ok_or(Error::TooManyTargets)?;
    let Builder { mut article, letters, title, heading, .. } = builder;
    if let Some(direction) = letters.direction_since(Letters::default()).filter(|_| is_plain) {
        article.html.entry("dir".into()).or_insert(direction.into());
    }
    // Styles may select by place, so nothing moves in a styled article.
    if article.is_styled {
        return Ok(article);
    }
    if let Some(heading) = heading {
        article.parts[..heading.end].rotate_left(heading.start);
    } else if let Some(title) = title.filter(|title| !title.trim().is_empty()) {
        article.parts.splice(..0, [start("h1"), Part::Text(title), Part::End]);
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
        let attributes = attributes(node);
        let is_directed = context.is_directed || attributes.contains_key("dir");
        let context = Context { is_directed, ..context };
        match node.tag() {
            "" => self.text(&node.text),
            "html" => {
                self.article.html = attributes;
                self.children(node, context)?;
            }
            "head" => self.children(node, context)?,
            "body" => {
                // The head has left only the marks of what was dropped.
                self.article.parts.clear();
                self.article.body = attributes;
                self.children(node, context)?;
            }
            "title" => {
                let text = node.children.first().map(|it| shown(&self.nodes[*it].text));
                self.title = self.title.take().or(text);
                self.omit(None);
            }
            "template" if node.attribute("shadowrootmode").is_some() => self.leave_out(node),
            "style" | "link" | "meta" | "base" | "template" | "noembed" | "noframes" => {
                self.omit(None)
            }
            "script" | "datalist" | "svg" | "canvas" | "iframe" | "frameset" | "object"
            | "embed" | "applet" | "input" | "button" | "select" | "textarea" | "dialog"
            | "meter" | "progress" => self.leave_out(node),
            "math" => {
                let before = self.article.parts.len();
                if self.formula(node, context.level).is_none() {
                    self.article.parts.truncate(before);
                    self.omit(Some(Omission::Formula));
                }
            }
            "img" => {
                let target = Target::of_picture(node.attribute("src").unwrap_or_default());
                let target = self.target(target);
                self.article.parts.push(Part::Picture(target, attributes));
            }
            "a" if node.attribute("href").is_some() => {
                self.link(node.attribute("href").unwrap_or_default(), attributes);
                self.children(node, context)?;
                self.article.parts.push(Part::End);
            }
            "video" | "audio" => {
                let sources = node.children.iter().map(|child| &self.nodes[*child]);
                if let Some(address) =
                    [node].into_iter().chain(sources).find_map(|it| it.attribute("src"))
                {
                    self.link(address, attributes);
                    self.article.parts.push(Part::End);
                }
            }
            _ => self.element(attributes, node, context)?,
        }
        Ok(())
    }

    fn element(
        &mut self,
        mut attributes: Attributes,
        node: &Node,
        context: Context,
    ) -> Result<(), Error> {
        let name = if matches!(node.tag(), "form" | "marquee") { "div" } else { node.tag() };
        let tags = [Tag::Html(name.into()), Tag::Unknown(name.into())];
        let tag = tags.into_iter().find(allowed::is_tag).unwrap_or(Tag::Html("span".into()));
        let (start, before) = (self.article.parts.len(), self.letters);
        self.article.parts.push(Part::End);
        let is_disowned = context.is_disowned
            || is_among("blockquote q del s strike figure details table ul ol dl", name);
        self.children(node, Context { is_disowned, ..context })?;
        let is_block = is_among("h1 h2 h3 h4 h5 h6 p blockquote ul ol dl table figcaption", name);
        if is_block && self.is_plain && !context.is_directed {
            attributes
                .extend(self.letters.direction_since(before).map(|it| ("dir".into(), it.into())));
        }
        self.article.parts[start] = Part::Start(tag, attributes);
        self.article.parts.push(Part::End);
        let leads = before.total() <= LETTERS_BEFORE_TITLE_MAX && !is_disowned;
        if name == "h1" && leads && self.heading.is_none() && !node.children.is_empty() {
            self.heading = Some(start..self.article.parts.len());
        }
        Ok(())
    }

    /// `None` if it needs more than MathML Core, since Chromium then drops brackets, roots or a letter's kind.
    fn formula(&mut self, node: &Node, level: usize) -> Option<()> {
        let tag = Tag::Math(node.tag().into());
        let is_core = node.attribute("mathvariant").is_none_or(|it| is_among("normal italic", it));
        match node.tag() {
            "" => self.plain(&node.text),
            "annotation-xml" => {}
            _ if !allowed::is_tag(&tag) || !is_core || level > LEVELS_MAX => return None,
            _ => {
                self.article.parts.push(Part::Start(tag, attributes(node)));
                let nodes = self.nodes;
                node.children.iter().try_for_each(|it| self.formula(&nodes[*it], level + 1))?;
                self.article.parts.push(Part::End);
            }
        }
        Some(())
    }

    fn link(&mut self, address: &str, attributes: Attributes) {
        let target = self.target(Target::of_link(address));
        self.article.parts.push(Part::Link(target, attributes));
    }

    /// Says what a reader of the source would have seen in the place of `node`.
    fn leave_out(&mut self, node: &Node) {
        let is_unseen = node.attribute("type") == Some("hidden")
            || node.attribute("aria-hidden") == Some("true");
        self.article.left_out = true;
        self.omit(match node.tag() {
            "script" | "datalist" => None,
            _ if is_unseen => None,
            "input" | "button" | "select" | "textarea" | "dialog" => Some(Omission::Control),
            _ => Some(Omission::Embedded),
        });
    }

    /// A row of like things is said once. Styles may count elements, so each leaves one.
    fn omit(&mut self, what: Option<Omission>) {
        let is_blank = |it: &&Part| matches!(it, Part::Text(text) if text.trim().is_empty());
        let last = self.article.parts.iter().rev().take(2).find(|it| !is_blank(it));
        match what.map(Part::Omission) {
            Some(notice) if last != Some(&notice) => self.article.parts.push(notice),
            _ if self.article.is_styled => {
                self.article.parts.extend([start("template"), Part::End])
            }
            _ => {}
        }
    }

    /// A key or a feed's address becomes a link with no text.
    fn text(&mut self, text: &str) {
        let mut done = 0;
        for (word, target) in Target::in_text(text) {
            self.plain(&text[done..word.start]);
            let target = self.target(target);
            self.article.parts.extend([Part::Link(target, Attributes::new()), Part::End]);
            done = word.end;
        }
        self.plain(&text[done..]);
    }

    fn plain(&mut self, text: &str) {
        if !text.is_empty() {
            self.letters.count(text);
            self.article.parts.push(Part::Text(shown(text)));
        }
    }

    fn target(&mut self, target: Target) -> usize {
        self.article.targets.push(target);
        self.article.targets.len() - 1
    }
}

fn start(name: &str) -> Part {
    Part::Start(Tag::Html(name.into()), Attributes::new())
}

fn attributes(node: &Node) -> Attributes {
    // Of two with one name, the first counts.
    let all = node.attributes.iter().rev().map(|it| match (&*it.name.local, &*it.value) {
        ("name", value) if node.tag() == "a" => ("data-name", value.into()),
        (name @ ("alt" | "title"), value) => (name, shown(value)),
        (name, value) => (name, value.into()),
    });
    // Only a script or the browser's own search would show what is hidden until found.
    let is_kept = |(name, value): &(&str, String)| {
        allowed::is_attribute(name) && (*name, &**value) != ("hidden", "until-found")
    };
    all.filter(is_kept).map(|(name, value)| (name.into(), value)).collect()
}

/// Without control codes, or the overrides that show letters in another order than they have.
/// The marks and isolates that right-to-left text needs stay.
fn shown(text: &str) -> String {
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
