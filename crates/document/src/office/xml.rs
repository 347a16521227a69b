//! XML as small trees. Names have no prefixes, since each program chooses its own.

use std::collections::HashMap;

use quick_xml::{
    Reader, XmlVersion,
    escape::resolve_xml_entity,
    events::{BytesStart, Event},
};

use crate::Coverage;

/// Readers recurse this deep.
const DEPTH_MAX: usize = 200;

/// The attribute that a link gets for its address, which the file keeps in another part.
pub const ADDRESS: &str = "link address";

/// By their ids, the addresses outside the file that one part links to.
pub type Addresses = HashMap<String, String>;

#[derive(Default)]
pub struct Element {
    pub name: String,
    pub attributes: Vec<(String, String)>,
    pub nodes: Vec<Node>,
}

pub enum Node {
    Element(Element),
    Text(String),
}

impl Element {
    pub fn get(&self, attribute: &str) -> Option<&str> {
        self.attributes.iter().find(|it| it.0 == attribute).map(|it| &*it.1)
    }

    pub fn number<T: std::str::FromStr>(&self, attribute: &str) -> Option<T> {
        self.get(attribute)?.trim().parse().ok()
    }

    pub fn children(&self) -> impl Iterator<Item = &Self> {
        self.nodes.iter().filter_map(|it| if let Node::Element(it) = it { Some(it) } else { None })
    }

    pub fn all<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Self> {
        self.children().filter(move |it| it.name == name)
    }

    /// The first at a path such as `pPr/numPr`.
    pub fn at(&self, path: &str) -> Option<&Self> {
        path.split('/').try_fold(self, |parent, name| parent.all(name).next())
    }

    /// Its `val`, which is how Word gives each setting.
    pub fn value(&self, path: &str) -> Option<&str> {
        self.at(path)?.get("val")
    }

    /// With that of the elements in it.
    pub fn text(&self) -> String {
        let texts = self.nodes.iter().map(|node| match node {
            Node::Element(it) => it.text(),
            Node::Text(it) => it.clone(),
        });
        texts.collect()
    }
}

/// Reads up to the end, or up to the first fault.
#[derive(Clone)]
pub struct Xml<'a> {
    reader: Reader<&'a [u8]>,
    addresses: Option<&'a Addresses>,
    depth: usize,
    is_damaged: bool,
    is_over: bool,
}

impl<'a> Xml<'a> {
    pub fn new(text: &'a str) -> Self {
        let mut reader = Reader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        Self { reader, addresses: None, depth: 0, is_damaged: false, is_over: false }
    }

    pub fn with_addresses(self, addresses: &'a Addresses) -> Self {
        Self { addresses: Some(addresses), ..self }
    }

    /// It is whole once it was read to its end.
    pub fn coverage(mut self) -> Coverage {
        Coverage::whole_if(self.depth == 0 && self.enter().is_none() && !self.is_damaged)
    }

    /// Goes into the next child, and gives it with no content. After the last, it leaves the parent.
    pub fn enter(&mut self) -> Option<Element> {
        loop {
            match self.next()? {
                Node::Element(element) => return Some(element),
                Node::Text(text) => self.is_damaged |= text.contains(char::is_alphanumeric),
            }
        }
    }

    /// Adds its content to the element that was just entered, and leaves it.
    pub fn fill(&mut self, mut element: Element) -> Element {
        while let Some(node) = self.next() {
            match (node, element.nodes.last_mut()) {
                (Node::Text(more), Some(Node::Text(text))) => *text += &more,
                (Node::Element(child), _) => element.nodes.push(Node::Element(self.fill(child))),
                (text, _) => element.nodes.push(text),
            }
        }
        element.nodes.shrink_to_fit();
        element
    }

    /// Whether `text` is anywhere in what has not been read.
    pub fn has_ahead(&self, text: &str) -> bool {
        String::from_utf8_lossy(self.reader.get_ref()).contains(text)
    }

    /// Tells each element of this name that is still to come in the current one, at any depth.
    pub fn look_ahead(&self, name: &str, mut tell: impl FnMut(Element)) {
        let mut xml = self.clone();
        while xml.depth >= self.depth.max(1) && !xml.is_over {
            if let Some(element) = xml.enter().filter(|it| it.name == name) {
                tell(xml.fill(element));
            }
        }
    }

    fn with_address(&self, mut element: Element) -> Element {
        if matches!(&*element.name, "hyperlink" | "hlinkClick") {
            let address = element.get("id").and_then(|id| self.addresses?.get(id));
            let place = element.get("anchor").or(element.get("location"));
            let whole = address.map(|it| place.map_or(it.clone(), |place| format!("{it}#{place}")));
            element.attributes.extend(whole.map(|it| (ADDRESS.into(), it)));
        }
        element
    }

    fn next(&mut self) -> Option<Node> {
        while !self.is_over {
            let node = match self.reader.read_event() {
                Ok(Event::Start(tag)) if self.depth < DEPTH_MAX => {
                    self.depth += 1;
                    element(&tag).map(|it| Node::Element(self.with_address(it)))
                }
                Ok(Event::End(_)) => {
                    self.depth -= 1;
                    return None;
                }
                Ok(Event::Text(text)) => Some(Node::Text(text.xml10_content().into())),
                Ok(Event::CData(text)) => Some(Node::Text(text.xml10_content().into())),
                Ok(Event::GeneralRef(name)) => match name.resolve_char_ref() {
                    Ok(Some(character)) => Some(Node::Text(character.into())),
                    _ => resolve_xml_entity(&name.xml10_content()).map(|it| Node::Text(it.into())),
                },
                Ok(Event::Comment(_) | Event::Decl(_) | Event::PI(_) | Event::DocType(_)) => {
                    continue;
                }
                Ok(Event::Eof) if self.depth == 0 => return None,
                _ => None,
            };
            if node.is_some() {
                return node;
            }
            (self.is_damaged, self.is_over) = (true, true);
        }
        None
    }
}

fn element(tag: &BytesStart) -> Option<Element> {
    let mut attributes = Vec::new();
    for attribute in tag.attributes().with_checks(false) {
        let attribute = attribute.ok()?;
        if attribute.key.as_namespace_binding().is_none() {
            let value = attribute.normalized_value(XmlVersion::Implicit1_0).ok()?;
            attributes.push((attribute.key.local_name().as_ref().into(), value.into()));
        }
    }
    attributes.shrink_to_fit();
    Some(Element { name: tag.local_name().as_ref().into(), attributes, nodes: Vec::new() })
}
