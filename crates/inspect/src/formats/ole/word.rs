//! Word 97 to 2003. The document's header points to lists of names in a second stream.

use crate::{
    Kind::{self, *},
    Reason::{Encrypted, UnknownFormat},
    blacked::doc::Lists,
    boxes::office_art,
    input::{Input, Result},
    metadata::wide_text,
    scan::Scan,
};

/// Enough of the header for every list that is read here.
pub const HEADER_BYTES: u64 = 1024;
/// Where the header's pairs of offset and length start.
const PAIRS_OFFSET: u64 = 0x9a;
const WORD_97: u64 = 0xc0;

/// The name of the stream that holds the lists.
pub fn table_name(header: Input) -> Result<&'static str> {
    let (version, flags) = (header.after(2)?.le(2)?, header.after(10)?.le(2)?);
    match flags {
        _ if version < WORD_97 => Err(UnknownFormat),
        _ if flags & 0x100 != 0 => Err(Encrypted),
        _ if flags & 0x200 != 0 => Ok("1Table"),
        _ => Ok("0Table"),
    }
}

/// The list that the header's pair of this number points to.
fn list<'a>(header: Input, table: Input<'a>, index: u64) -> Result<Input<'a>> {
    let mut pair = header.after(PAIRS_OFFSET + 8 * index)?;
    let (offset, len) = (pair.le(4)?, pair.le(4)?);
    table.slice(if len == 0 { 0 } else { offset }, len)
}

/// Copies the lists that lead to the text and its styles.
pub fn text_lists(header: Input, table: Input) -> Result<Lists> {
    let copy = |index| list(header, table, index)?.copied();
    Ok(Lists { runs: copy(12)?, paragraphs: copy(13)?, pieces: copy(33)? })
}

/// Reports the boxes that may cover its text.
pub fn boxes(header: Input, table: Input, scan: &mut Scan) -> Result {
    office_art::scan_document(list(header, table, 40)?, list(header, table, 50)?, scan)
}

/// Reports who wrote, changed, commented on and saved the document.
pub fn names(header: &[u8], table: Input, scan: &mut Scan) -> Result {
    let header = scan.input(header);
    let list = |index| list(header, table, index);
    // SttbfAssoc, SttbfRMark, SttbSavedBy (a name, then a path) and StwUser.
    let associated = |index| [(6, Author), (7, Editor)].into_iter().find(|(at, _)| *at == index);
    strings(list(32)?, |index| associated(index).map(|(_, kind)| kind), scan)?;
    strings(list(51)?, |_| Some(Commenter), scan)?;
    strings(list(71)?, |index| Some(if index % 2 == 0 { Editor } else { Folder }), scan)?;
    let mut variables = strings(list(60)?, |_| None, scan)?;
    while !variables.is_empty() {
        scan.field("variable", &string(&mut variables)?);
    }
    // GrpXstAtnOwners.
    let mut commenters = list(36)?;
    while !commenters.is_empty() {
        scan.add(Commenter, &string(&mut commenters)?);
    }
    // The printer's driver, and the routing slip.
    scan.add(Computer, &crate::metadata::text(list(27)?)?);
    scan.unknown("routing slip", list(70)?);
    Ok(())
}

/// Reports a table of strings, and gives what follows it.
fn strings<'a>(
    mut list: Input<'a>,
    kind_of: impl Fn(u64) -> Option<Kind>,
    scan: &mut Scan,
) -> Result<Input<'a>> {
    if list.is_empty() {
        return Ok(list);
    } else if !list.strip(b"\xff\xff") {
        return Err(UnknownFormat);
    }
    let (count, extra_len) = (list.le(2)?, list.le(2)?);
    for index in 0..count {
        match (string(&mut list)?, kind_of(index)) {
            // Word starts every list of revisers with this.
            (value, _) if value == "Unknown" => {}
            (value, Some(kind)) => scan.add(kind, &value),
            (value, None) => scan.field("property", &value),
        }
        list.split(extra_len)?;
    }
    Ok(list)
}

fn string(list: &mut Input) -> Result<String> {
    let chars = list.le(2)?;
    wide_text(list.split(chars * 2)?)
}
