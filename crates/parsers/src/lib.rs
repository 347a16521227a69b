//! The parsers of PDFs, articles and documents, for the site.
//!
//! Each job gets a new web worker with a new instance of this module, which holds no key and no link.

#![cfg(target_family = "wasm")]

use wasm_bindgen::prelude::*;

/// Does one job for the parent, as the program's hidden `command` would.
#[wasm_bindgen]
pub async fn work(command: &str) -> Result<(), JsError> {
    Ok(match command {
        shelf_article::WORKER_COMMAND => shelf_article::work().await,
        shelf_browse::parsing::WORKER_COMMAND => shelf_browse::parsing::work().await,
        shelf_pdf::WORKER_COMMAND => shelf_pdf::work().await,
        _ => Err(std::io::ErrorKind::Unsupported.into()),
    }?)
}
