//! Which layers are on when a file is opened (ISO 32000-1, 8.11). The renderer reads no expression
//! of visibility, and asks for no annotation's layer.

use std::collections::BTreeSet;

use hayro::hayro_syntax::{
    object::{Array, Dict, Name, ObjRef, Object},
    xref::XRef,
};

use crate::{
    Error,
    excerpt::{Excerpt, OWN},
};

/// Of one expression, which may refer to itself.
const TERMS_MAX: usize = 100;

/// A document's layers, by their objects' numbers.
#[derive(Default)]
pub struct Layers {
    off: BTreeSet<u32>,
    /// Those that ask to be otherwise on a screen, which only some viewers obey.
    disputed: BTreeSet<u32>,
}

/// Puts its outcome in the place of each expression, and hides the annotations of `page` that are off.
/// Says whether viewers may differ on one that it hid.
pub async fn settle(
    excerpt: &mut Excerpt<'_>,
    catalog: ObjRef,
    page: ObjRef,
) -> Result<bool, Error> {
    let pdf = excerpt.open(None).await?;
    let get = |id: ObjRef| pdf.xref().get::<Dict<'_>>(id.into());
    if get(catalog).is_none_or(|it| !it.contains_key("OCProperties")) {
        return Ok(false);
    }
    let layers = Layers::of(pdf.xref(), catalog);
    for id in excerpt.copied() {
        if let Some(is_on) = get(id).and_then(|object| layers.outcome(&object)) {
            // An object that is no layer counts as on.
            let policy = if is_on { "AllOn" } else { "AllOff" };
            excerpt.replace(id, format!("<</Type/OCMD/OCGs[{OWN} 0 R]/P/{policy}>>").as_bytes());
        }
    }
    let mut is_in_doubt = false;
    for id in get(page).map(|page| listed(&page, "Annots")).unwrap_or_default() {
        if let Some(annotation) = get(id).filter(|it| layers.is_off(it)) {
            is_in_doubt |= layers.is_in_doubt(&annotation, b"OC");
            excerpt.replace(id, b"<</F 2>>");
        }
    }
    Ok(is_in_doubt)
}

impl Layers {
    pub fn of(xref: &XRef, catalog: ObjRef) -> Self {
        let catalog = xref.get::<Dict<'_>>(catalog.into());
        let Some(all) = catalog.and_then(|it| it.get::<Dict<'_>>("OCProperties")) else {
            return Self::default();
        };
        let (settings, groups) = (all.get("D").unwrap_or_default(), listed(&all, "OCGs"));
        let numbers = |list: &[ObjRef]| BTreeSet::from_iter(list.iter().map(|id| id.obj_number));
        let mut off = numbers(&listed(&settings, "OFF"));
        if name(&settings, "BaseState") == "OFF" {
            off.extend(numbers(&groups).difference(&numbers(&listed(&settings, "ON"))));
        }
        let is_disputed = |id: &ObjRef| {
            let group = xref.get::<Dict<'_>>((*id).into());
            let view = group.and_then(|it| it.get::<Dict<'_>>("Usage")?.get("View"));
            let other = if off.contains(&id.obj_number) { "ON" } else { "OFF" };
            view.is_some_and(|view| name(&view, "ViewState") == other)
        };
        let disputed = groups.into_iter().filter(is_disputed).map(|id| id.obj_number).collect();
        Self { off, disputed }
    }

    /// Whether an annotation's layers are off.
    pub fn is_off(&self, annotation: &Dict<'_>) -> bool {
        let Some(layer) = annotation.get::<Dict<'_>>("OC") else { return false };
        if name(&layer, "Type") != "OCMD" {
            return annotation.get_ref("OC").is_some_and(|id| self.off.contains(&id.obj_number));
        }
        !self.outcome(&layer).unwrap_or_else(|| self.outcome_of_list(&layer))
    }

    /// Whether the renderer may misjudge the layer that `owner` has under `key`.
    pub fn is_misread(&self, owner: &Dict<'_>, key: &[u8]) -> bool {
        let differs = |it: Dict<'_>| self.outcome(&it) == Some(!self.outcome_of_list(&it));
        self.is_in_doubt(owner, key) || owner.get(key).is_some_and(differs)
    }

    /// Whether viewers may differ on the layer that `owner` has under `key`.
    pub fn is_in_doubt(&self, owner: &Dict<'_>, key: &[u8]) -> bool {
        let Some(layer) = owner.get::<Dict<'_>>(key) else { return false };
        if layer.contains_key("VE") {
            return self.outcome(&layer).is_none();
        }
        let mut groups = listed(&layer, "OCGs").into_iter().chain(owner.get_ref(key));
        groups.any(|id| self.disputed.contains(&id.obj_number))
    }

    /// What the expression of `layer` says, if it has a sound one over undisputed layers.
    fn outcome(&self, layer: &Dict<'_>) -> Option<bool> {
        let is_on = |id: ObjRef| {
            (!self.disputed.contains(&id.obj_number)).then(|| !self.off.contains(&id.obj_number))
        };
        evaluate(&layer.get("VE")?, &is_on, &mut { TERMS_MAX })
    }

    fn outcome_of_list(&self, layer: &Dict<'_>) -> bool {
        let groups = listed(layer, "OCGs");
        let states = Vec::from_iter(groups.iter().map(|id| !self.off.contains(&id.obj_number)));
        states.is_empty()
            || match &*name(layer, "P") {
                "AllOn" => !states.contains(&false),
                "AllOff" => !states.contains(&true),
                "AnyOff" => states.contains(&false),
                _ => states.contains(&true),
            }
    }
}

/// The value of an expression of visibility, if it is sound and has no more than `terms`.
fn evaluate(
    expression: &Array<'_>,
    is_on: &impl Fn(ObjRef) -> Option<bool>,
    terms: &mut usize,
) -> Option<bool> {
    let mut items = expression.iter::<Object<'_>>().zip(expression.raw_iter());
    let (Object::Name(operator), _) = items.next()? else { return None };
    let mut values = Vec::new();
    for (item, raw) in items {
        *terms = terms.checked_sub(1)?;
        values.push(match item {
            Object::Array(inner) => evaluate(&inner, is_on, terms)?,
            _ => is_on(raw.as_obj_ref()?)?,
        });
    }
    match (operator.as_str(), &values[..]) {
        ("Not", [value]) => Some(!value),
        ("And", [_, ..]) => Some(!values.contains(&false)),
        ("Or", [_, ..]) => Some(values.contains(&true)),
        _ => None,
    }
}

/// The objects in a list, or the one that stands in its place.
fn listed(dict: &Dict<'_>, key: &str) -> Vec<ObjRef> {
    match dict.get::<Array<'_>>(key) {
        Some(list) => list.raw_iter().filter_map(|item| item.as_obj_ref()).collect(),
        None => dict.get_ref(key).into_iter().collect(),
    }
}

fn name(dict: &Dict<'_>, key: &str) -> String {
    dict.get::<Name<'_>>(key).map(|name| name.as_str().into()).unwrap_or_default()
}
