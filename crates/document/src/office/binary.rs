//! Word and PowerPoint before 2007, whose files are small file systems of streams.

use std::{
    io::Cursor,
    sync::{Mutex, PoisonError},
};

use office_oxide::{
    cfb::{BlipImage, CfbReader, EntryType, SummaryProperties},
    doc::DocDocument,
    ppt::PptDocument,
    read_options,
};

use super::{
    draft::{Draft, Look},
    records, slides97, word97,
};
use crate::{Coverage, Error, Result};

/// Nothing here tells how large a picture is drawn. No scan of a page is as short as this.
const ORNAMENT_BYTES_MAX: usize = 8 << 10;

pub type Streams<'a> = CfbReader<Cursor<&'a [u8]>>;

pub fn read(bytes: &[u8], draft: &mut Draft) -> Result<Coverage> {
    /// The library's options are the whole process's.
    static OPTIONS: Mutex<()> = Mutex::new(());
    let _held = OPTIONS.lock().unwrap_or_else(PoisonError::into_inner);
    let include_unseen = |is_included| {
        read_options::set_include_hidden_text(is_included);
        read_options::set_include_deleted_text(is_included);
    };
    let (mut streams, mut coverage) = open(bytes);
    include_unseen(false);
    // The library's one call for all formats starts a thread, which a confined process cannot.
    let Ok(file) = DocDocument::from_reader(Cursor::new(bytes)) else {
        let deck = PptDocument::from_reader(Cursor::new(bytes)).map_err(|_| Error::Damaged)?;
        let all = streams.and_then(|mut it| it.open_stream("PowerPoint Document").ok());
        let all = all.ok_or(Error::Damaged)?;
        slides97::write(&deck, &all, draft);
        properties(deck.summary_properties()).for_each(|it| draft.spare(it));
        coverage &= records::texts(&all, &mut |it| draft.spare(it));
        let is_sound = deck.text_complete() && deck.warnings().is_empty();
        return Ok(coverage & pictures(deck.images()) & Coverage::whole_if(is_sound));
    };
    properties(file.summary_properties()).for_each(|it| draft.spare(it));
    coverage &= pictures(file.images())
        & Coverage::whole_if(file.text_complete() && file.warnings().is_empty());
    let text = file.plain_text();
    if let Some(marked) = streams.as_mut().and_then(word97::read) {
        draft.append(marked);
        // The library also reads symbols and embedded objects.
        draft.spare(&text);
        return Ok(coverage);
    }
    // Word 95 and before. Its charset is a guess, and its tables and raised letters are lost.
    draft.line(&text, Look::default());
    include_unseen(true);
    draft.spare(
        &DocDocument::from_reader(Cursor::new(bytes)).map_err(|_| Error::Damaged)?.plain_text(),
    );
    Ok(Coverage::Partial)
}

/// A file's streams, and whether each is one that is read or has no text.
pub fn open(bytes: &[u8]) -> (Option<Streams<'_>>, Coverage) {
    const KNOWN: [&str; 15] = [
        "worddocument",
        "0table",
        "1table",
        "data",
        "workbook",
        "book",
        "powerpoint document",
        "current user",
        "pictures",
        "\u{1}compobj",
        "\u{1}ole",
        "\u{5}summaryinformation",
        "\u{5}documentsummaryinformation",
        "item",
        "properties",
    ];
    let streams = CfbReader::new(Cursor::new(bytes)).ok();
    let is_known = streams.as_ref().is_some_and(|streams| {
        let mut all = streams.entries().iter().filter(|it| it.entry_type == EntryType::Stream);
        all.all(|it| KNOWN.contains(&&*it.name.to_lowercase()))
            && streams
                .entries()
                .iter()
                .filter(|it| it.name.ends_with("Document") || it.name.ends_with("book"))
                .count()
                <= 1
    });
    (streams, Coverage::whole_if(is_known))
}

pub fn pictures(all: &[BlipImage]) -> Coverage {
    Coverage::whole_if(all.iter().all(|it| {
        it.data.len() <= ORNAMENT_BYTES_MAX
            && matches!(it.format.extension(), "png" | "jpg" | "bmp")
    }))
}

pub fn properties(summary: Option<&SummaryProperties>) -> impl Iterator<Item = &String> {
    let all = summary.map(|it| {
        [&it.title, &it.subject, &it.keywords, &it.comments, &it.author, &it.last_author]
    });
    all.into_iter().flatten().flatten()
}
