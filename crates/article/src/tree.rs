//! The document as html5ever parses it, given up as soon as it is too deep or too large.

use std::{
    borrow::Cow,
    cell::{Cell, RefCell},
    rc::Rc,
};

use html5ever::{
    Attribute, ParseOpts, QualName, local_name, ns, parse_document,
    tendril::{StrTendril, TendrilSink},
    tree_builder::{ElementFlags, NodeOrText, QuirksMode, TreeSink},
};

use crate::{DEPTH_MAX, Error, NODES_MAX};

/// The limits are checked this often. The parser's work grows with the square of the depth.
const CHUNK_BYTES: usize = 512;
/// The document, `html` and `body` lie around the author's own elements.
pub const LEVELS_MAX: usize = DEPTH_MAX + 3;

/// An element, or else a run of text. The first node is the document.
#[derive(Default)]
pub struct Node {
    pub name: Option<QualName>,
    pub text: String,
    pub children: Vec<usize>,
    pub attributes: Vec<Attribute>,
    parent: Option<usize>,
    level: usize,
}

#[derive(Default)]
struct Sink {
    nodes: RefCell<Vec<Node>>,
    is_too_deep: Cell<bool>,
    has_quirks: Cell<bool>,
}

/// A node's index and name.
type Handle = Rc<(usize, QualName)>;

/// The nodes, and whether the document is in quirks mode.
pub fn parse(mut html: &str) -> Result<(Vec<Node>, bool), Error> {
    let sink = Sink::default();
    sink.add(Node::default());
    let mut options = ParseOpts::default();
    options.tree_builder.scripting_enabled = false;
    let mut parser = parse_document(&sink, options);
    while !html.is_empty() {
        let (chunk, rest) = html.split_at(html.floor_char_boundary(CHUNK_BYTES));
        parser.process(chunk.into());
        html = rest;
        if sink.is_too_deep.get() {
            return Err(Error::TooDeep);
        }
        if sink.nodes.borrow().len() > NODES_MAX {
            return Err(Error::TooManyNodes);
        }
    }
    parser.finish();
    Ok((sink.nodes.into_inner(), sink.has_quirks.get()))
}

impl Node {
    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|it| &*it.name.local == name).map(|it| &*it.value)
    }

    /// Empty for text.
    pub fn tag(&self) -> &str {
        self.name.as_ref().map_or("", |name| &name.local)
    }
}

impl Sink {
    fn add(&self, node: Node) -> usize {
        let mut nodes = self.nodes.borrow_mut();
        nodes.push(node);
        nodes.len() - 1
    }

    fn unnamed(index: usize) -> Handle {
        Rc::new((index, QualName::new(None, ns!(), local_name!(""))))
    }

    fn detach(&self, child: usize) {
        let mut nodes = self.nodes.borrow_mut();
        let Some(parent) = nodes[child].parent.take() else { return };
        let siblings = &mut nodes[parent].children;
        if let Some(at) = siblings.iter().rposition(|it| *it == child) {
            siblings.remove(at);
        }
    }

    /// Puts `child` before `sibling`, or last. Text joins the text before it.
    fn insert(&self, parent: usize, sibling: Option<usize>, child: NodeOrText<Handle>) {
        if let NodeOrText::AppendNode(node) = &child {
            self.detach(node.0);
        }
        let mut nodes = self.nodes.borrow_mut();
        let siblings = &nodes[parent].children;
        let at = sibling.and_then(|sibling| siblings.iter().rposition(|it| *it == sibling));
        let at = at.unwrap_or(siblings.len());
        let before = siblings[..at].last().copied().filter(|it| nodes[*it].name.is_none());
        let child = match (child, before) {
            (NodeOrText::AppendNode(node), _) => node.0,
            (NodeOrText::AppendText(text), Some(before)) => {
                return nodes[before].text.push_str(&text);
            }
            (NodeOrText::AppendText(text), None) => {
                nodes.push(Node { text: text.into(), ..Node::default() });
                nodes.len() - 1
            }
        };
        nodes[parent].children.insert(at, child);
        (nodes[child].parent, nodes[child].level) = (Some(parent), nodes[parent].level + 1);
        if nodes[child].level > LEVELS_MAX {
            self.is_too_deep.set(true);
        }
    }
}

impl TreeSink for &Sink {
    type Handle = Handle;
    type Output = ();
    type ElemName<'a>
        = &'a QualName
    where
        Self: 'a;

    fn finish(self) {}

    fn parse_error(&self, _: Cow<'static, str>) {}

    fn get_document(&self) -> Handle {
        Sink::unnamed(0)
    }

    fn elem_name<'a>(&'a self, target: &'a Handle) -> &'a QualName {
        &target.1
    }

    fn create_element(
        &self,
        name: QualName,
        attributes: Vec<Attribute>,
        _: ElementFlags,
    ) -> Handle {
        Rc::new((self.add(Node { name: Some(name.clone()), attributes, ..Node::default() }), name))
    }

    /// A comment is an empty text.
    fn create_comment(&self, _: StrTendril) -> Handle {
        Sink::unnamed(self.add(Node::default()))
    }

    fn create_pi(&self, _: StrTendril, data: StrTendril) -> Handle {
        self.create_comment(data)
    }

    fn append(&self, parent: &Handle, child: NodeOrText<Handle>) {
        self.insert(parent.0, None, child);
    }

    fn append_based_on_parent_node(
        &self,
        element: &Handle,
        previous: &Handle,
        child: NodeOrText<Handle>,
    ) {
        let parent = self.nodes.borrow()[element.0].parent;
        self.insert(parent.unwrap_or(previous.0), parent.map(|_| element.0), child);
    }

    fn append_before_sibling(&self, sibling: &Handle, child: NodeOrText<Handle>) {
        let parent = self.nodes.borrow()[sibling.0].parent;
        if let Some(parent) = parent {
            self.insert(parent, Some(sibling.0), child);
        }
    }

    fn append_doctype_to_document(&self, _: StrTendril, _: StrTendril, _: StrTendril) {}

    /// A template is dropped whole, so its content needs no place of its own.
    fn get_template_contents(&self, target: &Handle) -> Handle {
        target.clone()
    }

    fn same_node(&self, one: &Handle, other: &Handle) -> bool {
        one.0 == other.0
    }

    fn set_quirks_mode(&self, mode: QuirksMode) {
        self.has_quirks.set(mode == QuirksMode::Quirks);
    }

    /// The first of a name is the one that is found.
    fn add_attrs_if_missing(&self, target: &Handle, attributes: Vec<Attribute>) {
        self.nodes.borrow_mut()[target.0].attributes.extend(attributes);
    }

    fn remove_from_parent(&self, target: &Handle) {
        self.detach(target.0);
    }

    fn reparent_children(&self, from: &Handle, to: &Handle) {
        let mut nodes = self.nodes.borrow_mut();
        for child in std::mem::take(&mut nodes[from.0].children) {
            nodes[child].parent = Some(to.0);
            nodes[to.0].children.push(child);
        }
    }
}
