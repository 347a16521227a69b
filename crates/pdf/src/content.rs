//! Notices drawing instructions that the renderer leaves out with no warning.

use std::collections::BTreeSet;

use hayro::hayro_syntax::{
    content::{TypedIter, ops::TypedInstruction},
    object::{Array, Stream},
    page::{Page, Resources},
};

/// No PDF has this operator. Put after some content, it shows whether reading gets that far.
const END: &[u8] = b"EndOfContent";
const SHOW_TEXT: [&[u8]; 4] = [b"Tj", b"TJ", b"'", b"\""];

/// Whether content or a picture is absent, does not unpack, or has an instruction that is misread.
pub fn is_broken(page: &Page<'_>) -> bool {
    let parts = page.raw().get::<Array<'_>>("Contents");
    let parts = parts.iter().flat_map(Array::filter_iter::<Stream<'_>>);
    if parts.chain(page.raw().get("Contents")).any(|part| part.decoded().is_err()) {
        return true;
    }
    let (mut forms, mut seen) = (Vec::new(), BTreeSet::new());
    let (mut content, mut resources) =
        (page.page_stream().unwrap_or_default().to_vec(), page.resources().clone());
    loop {
        content.push(b'\n');
        content.extend(END);
        let mut instructions = TypedIter::new(&content);
        loop {
            match instructions.next() {
                None => return true,
                Some(TypedInstruction::Fallback(it)) if **it == *END => break,
                Some(TypedInstruction::Fallback(it)) if SHOW_TEXT.contains(&&**it) => return true,
                Some(TypedInstruction::XObject(name)) => {
                    let mut places = [&resources, page.resources()].into_iter();
                    let Some(drawn) = places.find_map(|it| it.get_x_object(name.0)) else {
                        return true;
                    };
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
