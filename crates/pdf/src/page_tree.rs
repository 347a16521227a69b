//! Finds one page in the tree of pages, visiting as few nodes as it can (ISO 32000-1, 7.7.3).

use hayro::hayro_syntax::object::{Array, Dict, ObjRef};

use crate::{Error, excerpt::Excerpt};

/// Real trees are a few levels deep. A deeper one is a loop.
const DEPTH_MAX: usize = 64;
/// How many kids at one end of a list that seems to hold only pages are looked at. Reading them
/// all would fetch most of a long file.
const CHECKED_KIDS: usize = 8;

/// A page has no kids, and counts as one.
struct Node {
    kids: Option<Vec<ObjRef>>,
    count: u32,
}

/// The number of pages, and the nodes from the root down to page `index`.
pub fn find(
    excerpt: &mut Excerpt<'_>,
    catalog: ObjRef,
    mut index: u32,
) -> Result<(u32, Vec<ObjRef>), Error> {
    let root = root(excerpt, catalog)?;
    let (mut node, mut path) = (Node::read(excerpt, root)?, vec![root]);
    let count = node.count;
    if index >= count {
        return Err(if count == 0 { Error::Damaged } else { Error::NoSuchPage });
    }
    while let Some(kids) = node.kids.filter(|_| path.len() < DEPTH_MAX) {
        let kid;
        (kid, index) = step_down(excerpt, kids, node.count, index)?;
        node = Node::read(excerpt, kid)?;
        path.push(kid);
    }
    Ok((count, path))
}

/// The number of pages, which is not zero.
pub fn count(excerpt: &mut Excerpt<'_>, catalog: ObjRef) -> Result<u32, Error> {
    let root = root(excerpt, catalog)?;
    Some(Node::read(excerpt, root)?.count).filter(|count| *count > 0).ok_or(Error::Damaged)
}

fn root(excerpt: &mut Excerpt<'_>, catalog: ObjRef) -> Result<ObjRef, Error> {
    read(excerpt, catalog, |dict| dict.get_ref("Pages"))?.ok_or(Error::Damaged)
}

/// The kid that holds page `index` of a node's `count`, and that page's index within the kid.
fn step_down(
    excerpt: &mut Excerpt<'_>,
    mut kids: Vec<ObjRef>,
    count: u32,
    index: u32,
) -> Result<(ObjRef, u32), Error> {
    if index >= count {
        return Err(Error::Damaged);
    }
    // Each kid may cost a fetch, so count from the nearer end.
    let backwards = index > count / 2;
    let from_end = |index: u32, count: u32| if backwards { count - 1 - index } else { index };
    if backwards {
        kids.reverse();
    }
    let mut skip = from_end(index, count);
    // Deleting pages leaves empty nodes, so equal numbers do not prove that each kid is a page.
    if kids.len() == count as usize {
        let (before, kid) = (&kids[..skip as usize], kids[skip as usize]);
        if are_pages(excerpt, before.iter().copied().take(CHECKED_KIDS).chain([kid]).collect())? {
            return Ok((kid, 0));
        }
    }
    for kid in kids {
        let pages = Node::read(excerpt, kid)?.count;
        if skip < pages {
            return Ok((kid, from_end(skip, pages)));
        }
        skip -= pages;
    }
    Err(Error::Damaged)
}

/// Whether each of `kids` is a page, or plainly holds just one.
fn are_pages(excerpt: &mut Excerpt<'_>, kids: Vec<ObjRef>) -> Result<bool, Error> {
    excerpt.add(kids.iter().copied())?;
    let pdf = excerpt.open(None)?;
    let mut kids = kids.into_iter().filter_map(|kid| pdf.xref().get::<Dict<'_>>(kid.into()));
    Ok(kids.all(|kid| !kid.contains_key("Kids") || kid.get("Count") == Some(1_u32)))
}

impl Node {
    fn read(excerpt: &mut Excerpt<'_>, id: ObjRef) -> Result<Self, Error> {
        let indirect = read(excerpt, id, |dict| ["Kids", "Count"].map(|key| dict.get_ref(key)))?;
        excerpt.add(indirect.into_iter().flatten())?;
        read(excerpt, id, |dict| match dict.get::<Array<'_>>("Kids") {
            Some(kids) => Self {
                kids: Some(kids.raw_iter().filter_map(|kid| kid.as_obj_ref()).collect()),
                count: dict.get("Count").unwrap_or(0),
            },
            None => Self { kids: None, count: 1 },
        })
    }
}

fn read<T>(
    excerpt: &mut Excerpt<'_>,
    id: ObjRef,
    take: impl FnOnce(Dict<'_>) -> T,
) -> Result<T, Error> {
    excerpt.add([id])?;
    excerpt.open(None)?.xref().get(id.into()).map(take).ok_or(Error::Damaged)
}
