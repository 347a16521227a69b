//! Annotations on layers that are switched off, which the renderer would draw (ISO 32000-1, 8.11).

use hayro::hayro_syntax::{
    object::{Array, Dict, Name, ObjRef, Object},
    xref::XRef,
};

use crate::{Error, excerpt::Excerpt};

/// Of one expression, which may refer to itself.
const TERMS_MAX: usize = 100;

/// Puts a hidden annotation in the place of each such one on `page`.
pub fn hide_annotations(
    excerpt: &mut Excerpt<'_>,
    catalog: ObjRef,
    page: ObjRef,
) -> Result<(), Error> {
    let pdf = excerpt.open(None)?;
    let (xref, get) = (pdf.xref(), |id: ObjRef| pdf.xref().get::<Dict<'_>>(id.into()));
    let annotations = get(page).map(|page| listed(&page, "Annots")).unwrap_or_default();
    for id in annotations {
        if get(id).is_some_and(|annotation| is_off(&annotation, xref, catalog)) {
            excerpt.replace(id, b"<</F 2>>");
        }
    }
    Ok(())
}

/// Whether an annotation's layers are off when the file is opened.
pub fn is_off(annotation: &Dict<'_>, xref: &XRef, catalog: ObjRef) -> bool {
    let Some(layer) = annotation.get::<Dict<'_>>("OC") else { return false };
    let catalog = xref.get::<Dict<'_>>(catalog.into());
    let settings = catalog.and_then(|it| it.get::<Dict<'_>>("OCProperties")?.get::<Dict<'_>>("D"));
    let Some(settings) = settings else { return false };
    let is_on = |id: ObjRef| {
        !listed(&settings, "OFF").contains(&id)
            && (name(&settings, "BaseState") != "OFF" || listed(&settings, "ON").contains(&id))
    };
    if name(&layer, "Type") != "OCMD" {
        return annotation.get_ref("OC").is_some_and(|id| !is_on(id));
    }
    let (expression, mut terms) = (layer.get::<Array<'_>>("VE"), TERMS_MAX);
    if let Some(is_shown) = expression.and_then(|it| evaluate(&it, &is_on, &mut terms)) {
        return !is_shown;
    }
    let states = Vec::from_iter(listed(&layer, "OCGs").into_iter().map(is_on));
    !states.is_empty()
        && match &*name(&layer, "P") {
            "AllOn" => states.contains(&false),
            "AllOff" => states.contains(&true),
            "AnyOff" => !states.contains(&false),
            _ => !states.contains(&true),
        }
}

/// The value of an expression of visibility, if it is sound and has no more than `terms`.
fn evaluate(
    expression: &Array<'_>,
    is_on: &impl Fn(ObjRef) -> bool,
    terms: &mut usize,
) -> Option<bool> {
    let mut items = expression.iter::<Object<'_>>().zip(expression.raw_iter());
    let (Object::Name(operator), _) = items.next()? else { return None };
    let mut values = Vec::new();
    for (item, raw) in items {
        *terms = terms.checked_sub(1)?;
        values.push(match item {
            Object::Array(inner) => evaluate(&inner, is_on, terms)?,
            _ => is_on(raw.as_obj_ref()?),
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
