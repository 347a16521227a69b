//! What a reader browses and searches. Each says whether the input was accepted.

use std::{io::Cursor, ops::ControlFlow};

use bytes::Bytes;
use futures::FutureExt;
use shelf_browse::Link;
use shelf_document::{Document, Error, Parser};
use shelf_index::{Index, IndexError};
use shelf_zip::{Directory, Unpacker};

pub fn target(name: &str) -> Option<fn(&[u8]) -> bool> {
    Some(match name {
        "zip" => zip,
        "mail" => mail,
        "index" => index,
        "link" => link,
        _ => return None,
    })
}

/// Both ways to unpack a member give the same.
fn zip(file: &[u8]) -> bool {
    let Ok(directory) = Directory::read(&file, file.len() as u64) else { return false };
    for member in directory.files().filter(|it| it.size() < 1 << 20) {
        let extent = &file[member.extent().start as usize..member.extent().end as usize];
        let Ok(mut unpacker) = Unpacker::new(member, extent) else { continue };
        let mut stepped = Vec::new();
        while (stepped.len() as u64) < member.size() {
            let packed = &file[unpacker.packed().start as usize..unpacker.packed().end as usize];
            let Ok(more) = unpacker.unpack(packed, 100) else { break };
            stepped.extend(more);
        }
        assert!(member.unpack(extent).ok().is_none_or(|whole| whole == stepped));
    }
    directory.walk("").count() > 0
}

/// What is listed can be asked for, and has the size that was listed.
fn mail(file: &[u8]) -> bool {
    let mut parser = Parser::unconfined();
    let name = if file.starts_with(b"From ") { "a.mbox" } else { "a.eml" };
    let searched = parser.extract(name, Cursor::new(file), &mut |_| ControlFlow::Continue(()));
    searched.expect("memory can be read");
    let shown = parser.show("a.eml", file).map(|it| it.document);
    let Ok(Document::Mail { attachments, .. }) = shown else { return false };
    for listed in attachments.iter().take(8) {
        match parser.attachment(file, &listed.name) {
            Ok(given) => assert_eq!(given.bytes.len() as u64, listed.size),
            Err(error) => assert!(matches!(error, Error::Attachment(_))),
        }
    }
    true
}

fn index(file: &[u8]) -> bool {
    let search = async {
        let mut index = Index::open(Bytes::copy_from_slice(file)).await?;
        for words in ["noon", "\"meet at noon\"", "東京"] {
            let files = index.candidates(&words.parse().expect("they are words")).await?;
            index.paths(&files).await?;
        }
        Ok::<_, IndexError>(index.numbers().await.is_ok())
    };
    search.now_or_never().expect("memory needs no wait").unwrap_or(false)
}

fn link(text: &[u8]) -> bool {
    let Ok(link) = Link::find(&String::from_utf8_lossy(text)) else { return false };
    assert!(Link::find(&link.expose_text()) == Ok(link));
    true
}
