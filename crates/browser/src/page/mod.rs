//! What the page can ask of the client.

use std::{io, sync::Arc};

use shelf_client::{About, Progress, Sink};
use shelf_format::FileKey;
use shelf_net::bridge::Line;
use wasm_bindgen::prelude::*;

use crate::{Choices, Running};

#[wasm_bindgen]
pub struct Reader(Running);

#[derive(Default)]
struct Whole(std::sync::Mutex<Vec<u8>>);

impl Sink for Whole {
    fn begin(&self, _: &About) -> io::Result<()> {
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut whole = self.0.lock().expect("a panic ends the worker");
        let mut cursor = io::Cursor::new(&mut *whole);
        cursor.set_position(offset);
        io::Write::write_all(&mut cursor, bytes)
    }
}

#[wasm_bindgen]
impl Reader {
    pub async fn start(
        lane: String,
        steady: bool,
        bridges: Option<String>,
        passphrase: Option<String>,
    ) -> Result<Reader, JsError> {
        let bridges = bridges.map_or(Ok(Vec::new()), |text| Line::find_all(&text))?;
        let (lane, passphrase) = (lane.parse()?, passphrase.map(Into::into));
        Ok(Self(crate::start(Choices { lane, steady, bridges, passphrase }).await?))
    }

    pub async fn fetch(&self, key: String) -> Result<Vec<u8>, JsError> {
        let whole = Arc::new(Whole::default());
        self.0.client.fetch(&FileKey::find(&key)?, whole.clone(), &Progress::default()).await?;
        Ok(std::mem::take(&mut whole.0.lock().expect("a panic ends the worker")))
    }
}
