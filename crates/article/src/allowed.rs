//! The only elements and attributes that an article can have.

use crate::{Article, Attributes, Part, Tag};

const HTML: &str = "a abbr acronym address article aside b bdi bdo big blockquote br caption center cite code col \
    colgroup data dd del details dfn dir div dl dt em fieldset figcaption figure font footer h1 h2 h3 h4 h5 h6 header \
    hgroup hr i ins kbd label legend li listing main mark menu nav nobr noscript ol output p picture plaintext pre q rb \
    rp rt rtc ruby s samp search section small span strike strong sub summary sup table tbody td template tfoot th \
    thead time tr tt u ul var wbr xmp";
const MATH: &str = "math annotation merror mfrac mi mmultiscripts mn mo mover mpadded mphantom mprescripts mroot mrow \
    mspace msqrt mstyle msub msubsup msup mtable mtd mtext mtr munder munderover none semantics";
/// Not `name`, with which a picture could shadow a property of the frame's document.
const ATTRIBUTES: &str = "align alt bgcolor border cellpadding cellspacing class clear color cols colspan compact datetime \
    dir face frame headers height hidden hspace id lang noshade nowrap open popover reversed role rowspan rules scope size \
    span start style text title type valign value vspace width \
    accent accentunder columnspan depth display displaystyle form largeop linethickness lspace mathbackground mathcolor \
    mathsize mathvariant maxsize minsize movablelimits rspace scriptlevel stretchy symmetric voffset";
/// Styles select by these. The last is Angular's.
const ATTRIBUTE_PREFIXES: [&str; 3] = ["aria-", "data-", "_ng"];
const NAME_BYTES_MAX: usize = 100;

pub fn is_among(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|it| it == name)
}

pub fn is_tag(tag: &Tag) -> bool {
    match tag {
        Tag::Html(name) => is_among(HTML, name),
        Tag::Math(name) => is_among(MATH, name),
        Tag::Unknown(name) => {
            name.starts_with(|it: char| it.is_ascii_lowercase()) && is_plain(name)
        }
    }
}

pub fn is_attribute(name: &str) -> bool {
    is_among(ATTRIBUTES, name)
        || is_plain(name) && ATTRIBUTE_PREFIXES.iter().any(|it| name.starts_with(it))
}

/// Whether `article` has nothing else. The worker that made it is not trusted.
pub fn is_article(article: &Article) -> bool {
    let are_allowed = |attributes: &Attributes| attributes.keys().all(|it| is_attribute(it));
    let is_allowed = |part: &Part| match part {
        Part::Start(tag, attributes) => is_tag(tag) && are_allowed(attributes),
        Part::Link(_, attributes) | Part::Picture(_, attributes) => are_allowed(attributes),
        Part::End | Part::Text(_) | Part::Omission(_) => true,
    };
    are_allowed(&article.html) && are_allowed(&article.body) && article.parts.iter().all(is_allowed)
}

fn is_plain(name: &str) -> bool {
    name.len() <= NAME_BYTES_MAX
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}
