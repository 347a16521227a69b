//! What a browser keeps of a client between loads.
//!
//! Any other file that is opened from the disk can read and write a local page's storage, and
//! whoever knows or chooses the secret does the same to the guards (R9). So a local page keeps
//! nothing, unless it is given a passphrase to seal it under.

use serde::{Serialize, de::DeserializeOwned};
use shelf_crypto::{Gcm, random, stretch};
use wasm_bindgen::prelude::*;

use crate::{
    StartError,
    record::{self, SALT, Unreadable},
};

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    #[wasm_bindgen(catch, js_name = recallBytes)]
    async fn try_recall(name: &str, is_sealed: bool) -> Result<js_sys::Uint8Array, JsValue>;
    /// Stores `new` if `old` is still there, which another tab may have changed. Nothing is `[]`.
    #[wasm_bindgen(catch, js_name = replaceBytes)]
    async fn replace(
        name: &str,
        is_sealed: bool,
        old: Vec<u8>,
        new: Vec<u8>,
    ) -> Result<JsValue, JsValue>;
}

async fn recall(name: &str, is_sealed: bool) -> Result<Vec<u8>, StartError> {
    try_recall(name, is_sealed).await.map(|it| it.to_vec()).map_err(|_| StartError::NoStorage)
}

pub(crate) fn check_length(passphrase: &str) -> Result<(), StartError> {
    if passphrase.chars().count() < shelf_crypto::PASSPHRASE_CHARS_MIN {
        return Err(StartError::ShortPassphrase);
    }
    Ok(())
}

pub(crate) struct Storage {
    network: Vec<u8>,
    seal: Option<Gcm>,
}

impl Storage {
    pub(crate) async fn open(network: &[u8], passphrase: Option<&str>) -> Result<Self, StartError> {
        let network = network.to_vec();
        let Some(passphrase) = passphrase else { return Ok(Self { network, seal: None }) };
        check_length(passphrase)?;
        let name = record::full_name(&network, true, SALT);
        replace(&name, true, Vec::new(), random::<16>().into())
            .await
            .map_err(|_| StartError::NoStorage)?;
        let key = stretch(passphrase, &recall(&name, true).await?);
        Ok(Self { network, seal: Some(Gcm::new(&*key.map_err(|_| StartError::Damaged)?)) })
    }

    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<T>, StartError> {
        let name = self.full_name(name);
        self.decode(&name, &recall(&name, self.seal.is_some()).await?)
    }

    /// Stores what `change` makes of the value, if anything, as one step among all tabs. Gives
    /// what is stored afterwards.
    pub(crate) async fn update<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        change: impl Fn(Option<&T>) -> Option<T>,
    ) -> Result<Option<T>, StartError> {
        let (name, is_sealed) = (self.full_name(name), self.seal.is_some());
        loop {
            let stored = recall(&name, is_sealed).await?;
            let old = self.decode(&name, &stored)?;
            let Some(new) = change(old.as_ref()) else { return Ok(old) };
            let bytes = record::encode(self.seal.as_ref(), &name, &new);
            let replaced = replace(&name, is_sealed, stored, bytes).await;
            if replaced.map_err(|_| StartError::NoStorage)?.is_truthy() {
                return Ok(Some(new));
            }
        }
    }

    pub(crate) async fn get_or<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        first: impl Fn() -> T,
    ) -> Result<T, StartError> {
        Ok(self.update(name, |old| old.is_none().then(&first)).await?.unwrap_or_else(first))
    }

    fn full_name(&self, name: &str) -> String {
        record::full_name(&self.network, self.seal.is_some(), name)
    }

    fn decode<T: DeserializeOwned>(
        &self,
        name: &str,
        stored: &[u8],
    ) -> Result<Option<T>, StartError> {
        record::decode(self.seal.as_ref(), name, stored).map_err(|cause| match cause {
            Unreadable::Damaged => StartError::Damaged,
            Unreadable::WrongPassphrase => StartError::WrongPassphrase,
        })
    }
}
