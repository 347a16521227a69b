//! A small PDF made of exact copies of some of the file's objects.
//!
//! The renderer wants a whole file. It takes a missing object for null, so an excerpt that has one
//! page's objects draws that page as the original would. Numbers are kept, so decryption works too.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    ops::Range,
    pin::Pin,
};

use hayro::hayro_syntax::{
    LoadPdfError, Pdf,
    object::{Dict, FromBytes, MaybeRef, ObjRef, Object},
    reader::Reader,
};

use crate::{
    Chunk, Error, FETCH_BYTES_MAX,
    objects::{next, stored_at},
    sparse::{Sparse, Stop},
    xref::{Place, Xref},
};

/// Our own objects start here, past the highest number that the standard allows a file.
pub const OWN: u32 = 9_000_000;
/// The unit in which the network delivers a file.
const PIECE_BYTES: u64 = 32 * 1024;

/// Brings the file's bytes for some ranges. It may bring more, or nothing if they are not to be had.
pub type Fetch<'a> = &'a mut dyn FnMut(Vec<Range<u64>>) -> Result<Vec<Chunk>, Error>;

/// What a [`Fetch`] gives, for a web worker, which must return to its browser to be told anything.
pub type Coming = Pin<Box<dyn Future<Output = Result<Vec<Chunk>, Error>>>>;

pub fn without_waiting(fetch: Fetch<'_>) -> impl FnMut(Vec<Range<u64>>) -> Coming {
    |ranges| Box::pin(std::future::ready(fetch(ranges)))
}

/// The file, fetched as it is needed, and the objects copied from it so far.
pub struct Excerpt<'a> {
    file: Sparse,
    fetch: &'a mut dyn FnMut(Vec<Range<u64>>) -> Coming,
    xref: Xref,
    body: Vec<u8>,
    /// Where each object is in the excerpt, and its generation.
    places: BTreeMap<u32, (Place, u32)>,
    /// Copied, or known not to exist.
    settled: BTreeSet<u32>,
}

impl<'a> Excerpt<'a> {
    pub fn new(file_bytes: u64, fetch: &'a mut dyn FnMut(Vec<Range<u64>>) -> Coming) -> Self {
        let (xref, body, places, settled) = Default::default();
        Self { file: Sparse::new(file_bytes), fetch, xref, body, places, settled }
    }

    /// Empties the excerpt, reads the trailer, copies what decryption needs, and names the catalog.
    pub async fn start(&mut self) -> Result<ObjRef, Error> {
        (self.places, self.settled) = Default::default();
        self.body = b"%PDF-1.7\n".into();
        self.write(OWN, 0, format!("<</Pages {} 0 R>>", OWN + 1).as_bytes());
        self.write(OWN + 1, 0, b"<</Kids[]>>");
        let trailer = self.trailer().await?;
        let trailer = Dict::from_bytes(&trailer).ok_or(Error::Damaged)?;
        self.add(trailer.get_ref("Encrypt").into_iter().chain(trailer.get_ref("ID"))).await?;
        // Settings that are spread over further objects would decrypt every page to nothing.
        if let Some(id) = trailer.get_ref("Encrypt")
            && self.open(None).await?.xref().get(id.into()).is_none_or(|dict| refers(&dict))
        {
            return Err(Error::Damaged);
        }
        trailer.get_ref("Root").ok_or(Error::Damaged)
    }

    /// The numbers of the objects that it would add nothing to ask for again.
    pub fn settled(&self) -> &BTreeSet<u32> {
        &self.settled
    }

    /// The objects that it has.
    pub fn copied(&self) -> Vec<ObjRef> {
        let id = |(number, (_, generation)): (&u32, &(Place, u32))| {
            ObjRef::new(*number, generation.cast_signed())
        };
        self.places.iter().map(id).collect()
    }

    /// Copies objects in. Whatever they all lack is fetched together, to save round trips.
    pub async fn add(&mut self, objects: impl IntoIterator<Item = ObjRef>) -> Result<(), Error> {
        let numbers: Vec<_> = objects.into_iter().map(|it| it.obj_number).collect();
        loop {
            let mut missing = Vec::new();
            for &number in &numbers {
                match self.copy(number) {
                    Ok(()) => {}
                    Err(Stop::Missing(range)) => missing.push(range),
                    Err(Stop::Damaged) => return Err(Error::Damaged),
                }
            }
            if missing.is_empty() {
                return Ok(());
            }
            self.bring(missing).await?;
        }
    }

    /// How many of `objects`, from the first, start in no more than so many pieces of the file.
    pub async fn within(&mut self, objects: &[ObjRef], pieces_max: usize) -> Result<usize, Error> {
        let mut pieces = BTreeSet::new();
        for (index, object) in objects.iter().enumerate() {
            let place = match self.place(object.obj_number).await? {
                Some(Place::Packed { stream, .. }) => self.place(stream).await?,
                place => place,
            };
            if let Some(Place::Offset(offset)) = place
                && pieces.insert(offset / PIECE_BYTES)
                && pieces.len() > pieces_max
            {
                return Ok(index);
            }
        }
        Ok(objects.len())
    }

    async fn place(&mut self, number: u32) -> Result<Option<Place>, Error> {
        loop {
            match self.xref.find(&self.file, number) {
                Ok(place) => return Ok(place),
                Err(Stop::Missing(range)) => self.bring(vec![range]).await?,
                Err(Stop::Damaged) => return Err(Error::Damaged),
            }
        }
    }

    /// Puts `body` in the place of an object that has been copied.
    pub fn replace(&mut self, id: ObjRef, body: &[u8]) {
        self.write(id.obj_number, id.gen_number.unsigned_abs(), body);
    }

    /// The excerpt as a PDF. Without a `catalog` it has no pages, and serves to read objects.
    pub async fn open(&mut self, catalog: Option<ObjRef>) -> Result<Pdf, Error> {
        let (mut numbers, mut entries) = (String::new(), Vec::new());
        for (number, (place, generation)) in &self.places {
            let (kind, first, second) = match *place {
                Place::Offset(offset) => (1, offset as u32, *generation),
                Place::Packed { stream, index } => (2, stream, index),
            };
            numbers += &format!("{number} 1 ");
            entries
                .extend([kind].into_iter().chain(first.to_be_bytes()).chain(second.to_be_bytes()));
        }
        let catalog = catalog.unwrap_or(ObjRef::new(OWN, 0));
        let (trailer, mut bytes) = (self.trailer().await?, self.body.clone());
        let _ = write!(
            bytes,
            "{} 0 obj<</Type/XRef/Size {0}/W[1 4 4]/Index[{numbers}]/Length {}/Root {} {} R",
            OWN + 2,
            entries.len(),
            catalog.obj_number,
            catalog.gen_number,
        );
        for key in ["Encrypt", "ID"] {
            bytes.extend(entry(&trailer, key).unwrap_or_default());
        }
        bytes.extend([b">>stream\n", &entries[..], b"\nendstream endobj\n"].concat());
        let _ = write!(bytes, "startxref\n{}\n%%EOF\n", self.body.len());
        load(bytes)
    }

    /// The whole file, for when its index is wrong. The renderer then searches it for objects.
    pub async fn whole(&mut self) -> Result<Pdf, Error> {
        if memchr::memmem::find(self.range(1024).await?, b"%PDF-").is_none() {
            return Err(Error::Damaged);
        }
        if self.file.size() > FETCH_BYTES_MAX {
            return Err(Error::TooMuch);
        }
        load(self.range(u64::MAX).await?.into())
    }

    /// At least the file's first `length` bytes.
    async fn range(&mut self, length: u64) -> Result<&[u8], Error> {
        if let Err(Stop::Missing(range)) = self.file.at(0, length) {
            self.bring(vec![range]).await?;
        }
        self.file.at(0, length).map_err(|_| Error::Damaged)
    }

    async fn trailer(&mut self) -> Result<Vec<u8>, Error> {
        loop {
            match self.xref.trailer(&self.file) {
                Ok(trailer) => return Ok(trailer.into()),
                Err(Stop::Missing(range)) => self.bring(vec![range]).await?,
                Err(Stop::Damaged) => return Err(Error::Damaged),
            }
        }
    }

    async fn bring(&mut self, ranges: Vec<Range<u64>>) -> Result<(), Error> {
        let chunks = (self.fetch)(ranges).await?;
        if chunks.is_empty() {
            return Err(Error::NotArrived);
        }
        chunks.into_iter().for_each(|chunk| self.file.insert(chunk));
        Ok(())
    }

    fn copy(&mut self, number: u32) -> Result<(), Stop> {
        if number >= OWN || self.settled.contains(&number) {
            self.settled.insert(number);
            return Ok(());
        }
        match self.xref.find(&self.file, number)? {
            Some(Place::Offset(offset)) => self.copy_from(offset, number)?,
            Some(place @ Place::Packed { stream, .. }) => {
                let Some(Place::Offset(_)) = self.xref.find(&self.file, stream)? else {
                    return Err(Stop::Damaged);
                };
                self.copy(stream)?;
                self.places.insert(number, (place, 0));
            }
            None => {}
        }
        self.settled.insert(number);
        Ok(())
    }

    fn copy_from(&mut self, offset: u64, number: u32) -> Result<(), Stop> {
        let (file, xref) = (&self.file, &mut self.xref);
        let length = |object: ObjRef| match xref.find(file, object.obj_number)? {
            Some(Place::Offset(offset)) => {
                let body = stored_at(file, offset, |_| Ok(None))?.body;
                Ok(next::<usize>(&mut Reader::new(body)).map(|length| length as u64))
            }
            _ => Ok(None),
        };
        let stored = stored_at(file, offset, length)?;
        if stored.id.obj_number != number {
            return Err(Stop::Damaged);
        }
        self.write(number, stored.id.gen_number.cast_unsigned(), &Vec::from(stored.body));
        Ok(())
    }

    fn write(&mut self, number: u32, generation: u32, body: &[u8]) {
        self.places.insert(number, (Place::Offset(self.body.len() as u64), generation));
        let _ = writeln!(self.body, "{number} {generation} obj");
        self.body.extend([body, b"\nendobj\n"].concat());
    }
}

/// A key and its reference, dictionary or array, as they are written in `dict`.
fn entry(dict: &[u8], key: &str) -> Option<Vec<u8>> {
    let value = match Dict::from_bytes(dict)?.get_raw(key)? {
        MaybeRef::Ref(it) => format!("{} {} R", it.obj_number, it.gen_number).into_bytes(),
        MaybeRef::NotRef(Object::Dict(it)) => it.data().into(),
        MaybeRef::NotRef(Object::Array(it)) => [b"[", it.data(), b"]"].concat(),
        MaybeRef::NotRef(_) => return None,
    };
    Some([format!("/{key} ").into_bytes(), value].concat())
}

/// Whether a value in `dict`, or in a dictionary within it, is in another object.
fn refers(dict: &Dict<'_>) -> bool {
    dict.entries().any(|(_, value)| match value {
        MaybeRef::Ref(_) => true,
        MaybeRef::NotRef(value) => value.into_dict().is_some_and(|inner| refers(&inner)),
    })
}

pub fn load(bytes: Vec<u8>) -> Result<Pdf, Error> {
    Pdf::new(bytes).map_err(|error| match error {
        LoadPdfError::Decryption(_) => Error::Locked,
        LoadPdfError::Invalid => Error::Damaged,
    })
}
