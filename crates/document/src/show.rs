//! From a file to what a reader is shown of it.

use crate::{
    Attachment, Document, Error, Kind, Result, SHOWN_ATTACHMENTS_MAX, SHOWN_BYTES_MAX,
    SHOWN_CELLS_MAX, Shown, Table, decode,
    mail::{Mail, messages},
    markup, office, tables,
};

pub fn show(name: &str, bytes: &[u8]) -> Result<Shown> {
    let mut room = Room { bytes: SHOWN_BYTES_MAX, cells: SHOWN_CELLS_MAX, is_cut: false };
    let document = match Kind::of_file(name, bytes)? {
        kind @ (Kind::Text | Kind::Html | Kind::Csv) => {
            let (text, is_garbled) = decode(bytes);
            room.is_cut = is_garbled || text.contains('\0');
            match kind {
                Kind::Csv => Document::Tables(vec![room.table("", tables::csv_rows(&text))]),
                Kind::Html => Document::Text(room.text(&markup::text_of(&text))),
                _ => Document::Text(room.text(&text)),
            }
        }
        Kind::Mail => {
            let mail = Mail::parse(bytes)?;
            room.is_cut = mail.is_damaged();
            let headers = mail.headers().into_iter().map(|(name, value)| (name, room.text(&value)));
            let attachments = mail.attachments().map(|(name, bytes)| Ok((name, bytes.len())));
            Document::Mail {
                headers: headers.collect(),
                body: room.text(
                    &Some(mail.body())
                        .filter(|it| !it.trim().is_empty())
                        .unwrap_or_else(|| mail.other_body()),
                ),
                attachments: room.attachments(attachments)?,
            }
        }
        Kind::Mailbox => {
            let sizes = messages(bytes)?.map(|it| it.map(|(name, bytes)| (name, bytes.len())));
            let attachments = room.attachments(sizes)?;
            Document::Mail { headers: Vec::new(), body: String::new(), attachments }
        }
        Kind::Word => {
            let office::Text { mut text, unseen, is_whole } = office::text_of(bytes)?;
            if !unseen.is_empty() {
                text.extend(["\n\n[Passages with their deleted or hidden words]", &unseen]);
            }
            room.is_cut = !is_whole;
            Document::Text(room.text(&text))
        }
        Kind::Sheets => {
            let tables = tables::sheets(bytes)?.map(|(name, sheet)| {
                room.is_cut |= sheet.is_none();
                room.table(&name, sheet.iter().flat_map(tables::Sheet::rows))
            });
            Document::Tables(tables.collect())
        }
        // It is drawn, page by page.
        Kind::Pdf => return Err(Error::UnknownKind),
    };
    Ok(Shown { document, is_cut: room.is_cut })
}

/// The content of what [`show`] lists as `wanted`.
pub fn attachment(name: &str, bytes: &[u8], wanted: &str) -> Result<Vec<u8>> {
    let found = match Kind::of_file(name, bytes)? {
        Kind::Mail => {
            Mail::parse(bytes)?.attachments().find(|it| it.0 == wanted).map(|it| it.1.into())
        }
        Kind::Mailbox => messages(bytes)?.flatten().find(|it| it.0 == wanted).map(|it| it.1),
        _ => None,
    };
    found.ok_or(Error::NoSuchAttachment)
}

/// How much more may be shown.
struct Room {
    bytes: usize,
    cells: usize,
    is_cut: bool,
}

impl Room {
    fn text(&mut self, text: &str) -> String {
        let kept = &text[..text.floor_char_boundary(self.bytes)];
        self.bytes = self.bytes.saturating_sub(text.len());
        self.is_cut |= kept.len() < text.len();
        kept.into()
    }

    fn table(&mut self, name: &str, rows: impl Iterator<Item = Vec<String>>) -> Table {
        let name = self.text(name);
        let rows = rows.take_while(|row| {
            let (cells, bytes) = (row.len().max(1), row.iter().map(String::len).sum::<usize>());
            let fits = cells <= self.cells && bytes <= self.bytes;
            if fits {
                (self.cells, self.bytes) = (self.cells - cells, self.bytes - bytes);
            }
            self.is_cut |= !fits;
            fits
        });
        Table { name, rows: rows.collect() }
    }

    fn attachments(
        &mut self,
        mut all: impl Iterator<Item = Result<(String, usize)>>,
    ) -> Result<Vec<Attachment>> {
        let listed = all.by_ref().take(SHOWN_ATTACHMENTS_MAX);
        let listed = listed.map(|it| it.map(|(name, size)| Attachment { name, size: size as u64 }));
        let listed = listed.collect();
        self.is_cut |= all.next().is_some();
        listed
    }
}
