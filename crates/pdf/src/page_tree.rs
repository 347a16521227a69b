//! Finds one page in the tree of pages, visiting as few nodes as it can (ISO 32000-1, 7.7.3).

use hayro::hayro_syntax::object::{Array, Dict, ObjRef};

use crate::{Error, excerpt::Excerpt};

/// Real trees are a few levels deep. A deeper one is a loop.
const DEPTH_MAX: usize = 64;
/// How many pieces of the file are fetched unasked to check that some kids are all pages. Checking
/// every one would fetch half of a long scan for one page.
const CHECKED_PIECES: usize = 8;

/// The way to a page.
pub struct Found {
    /// The number of pages.
    pub count: u32,
    /// The nodes from the root down to the page.
    pub path: Vec<ObjRef>,
    /// Whether every kid that was passed on the way was read.
    pub is_checked: bool,
}

/// A page has no kids, and counts as one.
struct Node {
    kids: Option<Vec<ObjRef>>,
    count: u32,
}

/// Finds page `index`. If `is_thorough`, the result is checked.
pub async fn find(
    excerpt: &mut Excerpt<'_>,
    catalog: ObjRef,
    mut index: u32,
    is_thorough: bool,
) -> Result<Found, Error> {
    let root = root(excerpt, catalog).await?;
    let mut node = Node::read(excerpt, root).await?;
    let mut found = Found { count: node.count, path: vec![root], is_checked: true };
    if index >= node.count {
        return Err(if node.count == 0 { Error::Damaged } else { Error::NoSuchPage });
    }
    while let Some(kids) = node.kids.filter(|_| found.path.len() < DEPTH_MAX) {
        let (kid, within, is_checked) =
            step_down(excerpt, &kids, node.count, index, is_thorough).await?;
        let count = node.count;
        (node, index) = (Node::read(excerpt, kid).await?, within);
        // A list of pages with a wrong count would hide some, or show some twice.
        if node.kids.is_none()
            && kids.len() != count as usize
            && total(excerpt, &kids).await? != count
        {
            return Err(Error::Damaged);
        }
        found.is_checked &= is_checked;
        found.path.push(kid);
    }
    Ok(found)
}

/// The number of pages, which is not zero.
pub async fn count(excerpt: &mut Excerpt<'_>, catalog: ObjRef) -> Result<u32, Error> {
    let root = root(excerpt, catalog).await?;
    Some(Node::read(excerpt, root).await?.count).filter(|count| *count > 0).ok_or(Error::Damaged)
}

async fn root(excerpt: &mut Excerpt<'_>, catalog: ObjRef) -> Result<ObjRef, Error> {
    read(excerpt, catalog, |dict| dict.get_ref("Pages")).await?.ok_or(Error::Damaged)
}

/// The kid that holds page `index` of a node's `count`, that page's index within the kid, and
/// whether the kids before it were all read.
async fn step_down(
    excerpt: &mut Excerpt<'_>,
    kids: &[ObjRef],
    count: u32,
    index: u32,
    is_thorough: bool,
) -> Result<(ObjRef, u32, bool), Error> {
    if index >= count {
        return Err(Error::Damaged);
    }
    // Each kid may cost a fetch, so count from the nearer end.
    let backwards = index > count / 2;
    let from_end = |index: u32, count: u32| if backwards { count - 1 - index } else { index };
    let mut kids = kids.to_vec();
    if backwards {
        kids.reverse();
    }
    let mut skip = from_end(index, count);
    // Deleting pages leaves empty nodes, so equal numbers do not prove that each kid is a page.
    if kids.len() == count as usize {
        let (before, kid) = (&kids[..skip as usize], kids[skip as usize]);
        let read =
            if is_thorough { before.len() } else { excerpt.within(before, CHECKED_PIECES).await? };
        if counts(excerpt, &[&before[..read], &[kid]].concat())
            .await?
            .iter()
            .all(|pages| *pages == 1)
        {
            return Ok((kid, 0, read == before.len()));
        }
        excerpt.add(before.iter().copied()).await?;
    }
    for kid in kids {
        let pages = Node::read(excerpt, kid).await?.count;
        if skip < pages {
            return Ok((kid, from_end(skip, pages), true));
        }
        skip -= pages;
    }
    Err(Error::Damaged)
}

async fn total(excerpt: &mut Excerpt<'_>, kids: &[ObjRef]) -> Result<u32, Error> {
    Ok(counts(excerpt, kids).await?.into_iter().fold(0, u32::saturating_add))
}

/// How many pages each of `kids` holds. They are fetched together.
async fn counts(excerpt: &mut Excerpt<'_>, kids: &[ObjRef]) -> Result<Vec<u32>, Error> {
    excerpt.add(kids.iter().copied()).await?;
    let pdf = excerpt.open(None).await?;
    let mut counts = Vec::new();
    for kid in kids {
        counts.push(match pdf.xref().get::<Dict<'_>>((*kid).into()) {
            Some(page) if !page.contains_key("Kids") => 1,
            _ => Node::read(excerpt, *kid).await?.count,
        });
    }
    Ok(counts)
}

impl Node {
    async fn read(excerpt: &mut Excerpt<'_>, id: ObjRef) -> Result<Self, Error> {
        let indirect =
            read(excerpt, id, |dict| ["Kids", "Count"].map(|key| dict.get_ref(key))).await?;
        excerpt.add(indirect.into_iter().flatten()).await?;
        read(excerpt, id, |dict| match dict.get::<Array<'_>>("Kids") {
            Some(kids) => Self {
                kids: Some(kids.raw_iter().filter_map(|kid| kid.as_obj_ref()).collect()),
                count: dict.get("Count").unwrap_or(0),
            },
            None => Self { kids: None, count: 1 },
        })
        .await
    }
}

async fn read<T>(
    excerpt: &mut Excerpt<'_>,
    id: ObjRef,
    take: impl FnOnce(Dict<'_>) -> T,
) -> Result<T, Error> {
    excerpt.add([id]).await?;
    excerpt.open(None).await?.xref().get(id.into()).map(take).ok_or(Error::Damaged)
}
