//! Errors as the page's `failure.js` expects them.

use js_sys::{JSON, Reflect};
use shelf_client::status::Notice;
use shelf_reading::{Cause, Refusal, notice_of};
use wasm_bindgen::JsValue;

use crate::StartError;

pub struct Failure(pub Refusal);

impl<E: std::error::Error + 'static> From<E> for Failure {
    fn from(error: E) -> Self {
        let error: &(dyn std::error::Error + 'static) = &error;
        let notice = error.downcast_ref().map_or_else(|| notice_of(error), notice_of_start);
        Self(Refusal { cause: Cause::Failed, notice })
    }
}

impl From<Failure> for JsValue {
    fn from(Failure(refusal): Failure) -> Self {
        error_of(&refusal)
    }
}

pub fn error_of(refusal: &Refusal) -> JsValue {
    let error = js_sys::Error::new(&refusal.notice.text);
    if refusal.cause == Cause::Outage {
        error.set_name("Outage");
    }
    let notice = value_of(&refusal.notice);
    // Without a notice, the page shows the error's own words.
    let _ = notice.and_then(|notice| Reflect::set(&error, &"notice".into(), &notice));
    error.into()
}

pub fn value_of(notice: &Notice) -> Result<JsValue, JsValue> {
    JSON::parse(&serde_json::json!(notice).to_string())
}

fn notice_of_start(error: &StartError) -> Notice {
    let coded = |code| Notice::new(code, error.to_string());
    match error {
        StartError::Network(why) => coded("error-network-file").with("reason", why.to_string()),
        StartError::NoWebAddress => coded("error-no-web-address"),
        StartError::ForeignBridges => coded("error-foreign-bridges"),
        StartError::NoBridges => coded("error-no-bridges"),
        StartError::ShortPassphrase => {
            coded("error-short-passphrase").with("count", shelf_crypto::PASSPHRASE_CHARS_MIN)
        }
        StartError::WrongPassphrase => coded("error-wrong-passphrase"),
        StartError::Damaged => coded("error-storage-damaged"),
        StartError::NoStorage => coded("error-no-storage"),
    }
}
