//! Annotations on layers that are switched off, which the renderer would draw (ISO 32000-1, 8.11).

use hayro::hayro_syntax::{
    object::{Array, Dict, Name, ObjRef},
    xref::XRef,
};

use crate::{Error, excerpt::Excerpt};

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
    let states = Vec::from_iter(listed(&layer, "OCGs").into_iter().map(is_on));
    !states.is_empty()
        && match &*name(&layer, "P") {
            "AllOn" => states.contains(&false),
            "AllOff" => states.contains(&true),
            "AnyOff" => !states.contains(&false),
            _ => !states.contains(&true),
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
