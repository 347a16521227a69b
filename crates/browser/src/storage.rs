//! What a browser keeps of a client between loads.
//!
//! Any other file that is opened from the disk can read and write a local page's storage, and
//! whoever knows or chooses the secret does the same to the guards (R9). So a local page keeps
//! nothing, unless it is given a passphrase to seal it under.

use serde::{Serialize, de::DeserializeOwned};
use shelf_crypto::{Gcm, Nonce, random, stretch};
use shelf_net::wire;
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

use crate::StartError;

/// It is part of every name, so that a later version can read this one's and leave it whole.
const VERSION: u8 = 1;

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    #[wasm_bindgen(js_name = recallBytes)]
    async fn recall(name: &str, is_sealed: bool) -> js_sys::Uint8Array;
    /// Stores `new` if `old` is still there, which another tab may have changed. Nothing is `[]`.
    #[wasm_bindgen(js_name = replaceBytes)]
    async fn replace(name: &str, is_sealed: bool, old: Vec<u8>, new: Vec<u8>) -> JsValue;
}

pub(crate) struct Storage {
    prefix: String,
    seal: Option<Gcm>,
}

impl Storage {
    pub(crate) async fn open(network: &[u8], passphrase: Option<&str>) -> Result<Self, StartError> {
        let kind = if passphrase.is_some() { "sealed" } else { "open" };
        let prefix = format!("client {VERSION} {} {kind}", &blake3::hash(network).to_hex()[..16]);
        let Some(passphrase) = passphrase else { return Ok(Self { prefix, seal: None }) };
        if passphrase.chars().count() < shelf_crypto::PASSPHRASE_CHARS_MIN {
            return Err(StartError::ShortPassphrase);
        }
        let name = format!("{prefix} salt");
        replace(&name, true, Vec::new(), random::<16>().into()).await;
        let key = stretch(passphrase, &recall(&name, true).await.to_vec());
        Ok(Self { prefix, seal: Some(Gcm::new(&*key.map_err(|_| StartError::Damaged)?)) })
    }

    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<T>, StartError> {
        let name = format!("{} {name}", self.prefix);
        self.decode(&name, &recall(&name, self.seal.is_some()).await.to_vec())
    }

    /// Stores what `change` makes of the value, as one step among all tabs.
    pub(crate) async fn update<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        change: impl Fn(Option<T>) -> T,
    ) -> Result<T, StartError> {
        let (name, is_sealed) = (format!("{} {name}", self.prefix), self.seal.is_some());
        loop {
            let old = recall(&name, is_sealed).await.to_vec();
            let new = change(self.decode(&name, &old)?);
            if replace(&name, is_sealed, old, self.encode(&name, &new)).await.is_truthy() {
                return Ok(new);
            }
        }
    }

    fn encode(&self, name: &str, value: &impl Serialize) -> Vec<u8> {
        let (mut bytes, nonce): (_, Nonce) = (wire::encode(value), random());
        if let Some(seal) = &self.seal {
            seal.seal(nonce, name.as_bytes(), &mut bytes);
            bytes.extend(nonce);
        }
        bytes
    }

    fn decode<T: DeserializeOwned>(
        &self,
        name: &str,
        stored: &[u8],
    ) -> Result<Option<T>, StartError> {
        let mut bytes = Zeroizing::new(stored.to_vec());
        let text = match &self.seal {
            _ if stored.is_empty() => return Ok(None),
            Some(seal) => {
                let (sealed, nonce) = bytes.split_last_chunk_mut().ok_or(StartError::Damaged)?;
                seal.open(*nonce, name.as_bytes(), sealed).ok_or(StartError::WrongPassphrase)?
            }
            None => stored,
        };
        wire::decode(text).map(Some).map_err(|_| StartError::Damaged)
    }
}
