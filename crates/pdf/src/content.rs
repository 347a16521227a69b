//! Notices drawing instructions that the renderer leaves out with no warning.

use std::collections::BTreeSet;

use hayro::hayro_syntax::{
    content::{TypedIter, ops::TypedInstruction},
    object::{Array, Stream},
    page::{Page, Resources},
};

use crate::{layers::Layers, numbers};

/// No PDF has this operator. Put after some content, it shows whether reading gets that far.
const END: &[u8] = b"EndOfContent";
/// The operators that take operands and change what is seen. One with wrong operands is skipped.
const OPERATORS: &str = "Tj TJ ' \" Td TD Tm Tf Tc Tw Tz TL Tr Ts cm Do sh gs w g G rg RG k K cs CS \
    sc SC scn SCN BDC";

/// Whether content or a picture is absent, does not unpack, or has an instruction or a layer that
/// is misread.
pub fn is_broken(page: &Page<'_>) -> bool {
    let parts = page.raw().get::<Array<'_>>("Contents");
    let parts = parts.iter().flat_map(Array::filter_iter::<Stream<'_>>);
    if parts.chain(page.raw().get("Contents")).any(|part| part.decoded().is_err()) {
        return true;
    }
    let layers = Layers::of(page.xref(), page.xref().root_id().into());
    let (mut forms, mut seen) = (Vec::new(), BTreeSet::new());
    let (mut content, mut resources) =
        (page.page_stream().unwrap_or_default().to_vec(), page.resources().clone());
    loop {
        if !numbers::malformed(&content).is_empty() {
            return true;
        }
        content.push(b'\n');
        content.extend(END);
        let mut instructions = TypedIter::new(&content);
        loop {
            match instructions.next() {
                None => return true,
                Some(TypedInstruction::Fallback(it)) if **it == *END => break,
                Some(TypedInstruction::Fallback(it))
                    if OPERATORS.split(' ').any(|name| name.as_bytes() == &**it) =>
                {
                    return true;
                }
                Some(TypedInstruction::BeginMarkedContentWithProperties(mark)) => {
                    let name = mark.1.clone().into_name().filter(|_| mark.0.as_str() == "OC");
                    // The renderer ignores a layer that is no object of its own here.
                    if name.is_some_and(|name| {
                        let list = &resources.properties;
                        list.get_ref(&*name).is_none() || layers.is_misread(list, &name)
                    }) {
                        return true;
                    }
                }
                Some(TypedInstruction::XObject(name)) => {
                    let mut places = [&resources, page.resources()].into_iter();
                    let Some(drawn) = places.find_map(|it| it.get_x_object(name.0)) else {
                        return true;
                    };
                    if layers.is_misread(drawn.dict(), b"OC") {
                        return true;
                    }
                    if drawn.dict().contains_key("BBox") && seen.insert(drawn.obj_id().obj_number) {
                        let own = drawn.dict().get("Resources").map(Resources::new);
                        forms.push((drawn, own.unwrap_or_else(|| resources.clone())));
                    }
                }
                Some(_) => {}
            }
        }
        let Some((form, own)) = forms.pop() else { return false };
        let Ok(decoded) = form.decoded() else { return true };
        (content, resources) = (decoded.to_vec(), own);
    }
}
