//! tar, gzip and xz. A tar archive is read as a stream, so a compressed one may be of any size.

use std::io::{self, Read};

use flate2::bufread::GzDecoder;
use lzma_rust2::XzReader;

use super::any;
use crate::{
    Kind,
    Reason::{Damaged, TooLarge},
    input::{Input, Result},
    metadata::{date, decode, owner, text},
    scan::Scan,
    sweep,
};

/// Enough for `xz -9`. An archive inside another gets enough for the default level.
const XZ_OUTER_KIB: u32 = 65 << 10;
const XZ_INNER_KIB: u32 = 9 << 10;
const BLOCK_BYTES: u64 = 512;

/// Whether a file that starts with these bytes is a tar archive.
pub fn is_tar(start: &[u8]) -> bool {
    start.get(257..262) == Some(b"ustar")
}

/// Checks a tar archive. Its members are read in place, however large they are.
pub fn tar(input: Input, scan: &mut Scan) -> Result {
    let mut archive = tar::Archive::new(input.reader());
    // Raw entries keep the library from loading a long name, of any size, into memory.
    for entry in archive.entries_with_seek()?.raw(true) {
        let entry = entry?;
        member(entry.header(), input.slice(entry.raw_file_position(), entry.size())?, scan)?;
    }
    scan.file("data after the end", input.after(archive.into_inner().position.min(input.len()))?);
    Ok(())
}

/// Checks a tar archive that can be read only once.
fn tar_stream(stream: impl Read, scan: &mut Scan) -> Result {
    let mut archive = tar::Archive::new(scan.metered(stream));
    for entry in archive.entries()?.raw(true) {
        let entry = entry?;
        let header = entry.header().clone();
        match scan.unpack(entry, |body, scan| member(&header, body, scan)) {
            Err(TooLarge) => scan.unread(&decode(&header.path_bytes()), TooLarge),
            other => other?,
        }
    }
    scan.part("data after the end", |scan| scan.unpack(archive.into_inner(), any));
    Ok(())
}

fn member(header: &tar::Header, mut body: Input, scan: &mut Scan) -> Result {
    for name in [header.username_bytes(), header.groupname_bytes()].into_iter().flatten() {
        scan.add(Kind::Account, &decode(name));
    }
    owner(header.uid().unwrap_or(0), header.gid().unwrap_or(0), scan);
    header.mtime().ok().and_then(date).into_iter().for_each(|time| scan.member_time(time));
    let path = header.path_bytes();
    sweep::text(&path, scan);
    sweep::text(&header.link_name_bytes().unwrap_or_default(), scan);
    match header.entry_type().as_byte() {
        // A long name.
        b'L' | b'K' => sweep::strings(body, scan)?,
        // Extended headers: a line's length, a space, then `name=value`.
        b'x' | b'g' => {
            while !body.is_empty() {
                let digits = text(body.split_at(b" ")?)?;
                let len = digits
                    .parse::<u64>()
                    .ok()
                    .and_then(|len| len.checked_sub(digits.len() as u64 + 1));
                let line = text(body.split(len.ok_or(Damaged)?)?)?;
                match line.split_once('=').ok_or(Damaged)? {
                    ("path" | "linkpath", path) => sweep::text(path.as_bytes(), scan),
                    ("mtime" | "atime" | "ctime", time) => {
                        let time = time.trim().parse().ok().and_then(|it: f64| date(it as u64));
                        time.into_iter().for_each(|time| scan.member_time(time));
                    }
                    (name, value) => scan.field(name, value),
                }
            }
        }
        _ => scan.file(&decode(&path), body),
    }
    Ok(())
}

/// Checks a gzip file.
pub fn gzip(input: Input, scan: &mut Scan) -> Result {
    date(input.after(4)?.le(4)?).into_iter().for_each(|time| scan.member_time(time));
    let stream = input.reader();
    let mut members =
        Members { decoder: Some(GzDecoder::new(io::BufReader::new(stream))), notes: Vec::new() };
    let outcome = unpacked(&mut members, scan);
    members.notes.iter().for_each(|note| scan.field("gzip header", &decode(note)));
    outcome
}

/// The contents of gzip members that follow one another, and the text in their headers.
struct Members<R> {
    decoder: Option<GzDecoder<R>>,
    notes: Vec<Vec<u8>>,
}

impl<R: io::BufRead> Read for Members<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = &mut self.decoder {
            let count = decoder.read(buffer)?;
            if count > 0 || buffer.is_empty() {
                return Ok(count);
            }
            let header = decoder.header().into_iter();
            let notes = header.flat_map(|header| [header.filename(), header.comment()]).flatten();
            self.notes.extend(notes.map(|note| note[..note.len().min(400)].to_vec()));
            if self.notes.len() > 1000 {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let Some(mut rest) = self.decoder.take().map(GzDecoder::into_inner) else { break };
            if !rest.fill_buf()?.is_empty() {
                self.decoder = Some(GzDecoder::new(rest));
            }
        }
        Ok(0)
    }
}

/// Checks an xz file.
pub fn xz(input: Input, scan: &mut Scan) -> Result {
    let limit = if scan.is_outermost() { XZ_OUTER_KIB } else { XZ_INNER_KIB };
    unpacked(XzReader::new_mem_limit(io::BufReader::new(input.reader()), true, limit), scan)
}

/// Checks what a decompressor gives.
fn unpacked(mut stream: impl Read, scan: &mut Scan) -> Result {
    let mut start = Vec::new();
    if let Err(error) = stream.by_ref().take(BLOCK_BYTES).read_to_end(&mut start) {
        return Err(if error.kind() == io::ErrorKind::OutOfMemory { TooLarge } else { Damaged });
    }
    let stream = start.chain(stream);
    if is_tar(&start) { tar_stream(stream, scan) } else { scan.unpack(stream, any) }
}
