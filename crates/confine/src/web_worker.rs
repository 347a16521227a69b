//! A worker as a web worker. The JavaScript on both sides is in crates/browser/site.

use std::io;

use js_sys::Uint8Array;
use send_wrapper::SendWrapper;
use serde::{Serialize, de::DeserializeOwned};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    type Parser;

    #[wasm_bindgen(js_name = startParser)]
    fn start_parser(command: &str) -> Parser;
    #[wasm_bindgen(catch, method, getter)]
    async fn ready(this: &Parser) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, method)]
    async fn exchange(this: &Parser, frame: Vec<u8>) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method)]
    fn kill(this: &Parser);

    #[wasm_bindgen(js_name = fromParent)]
    async fn frame_from_parent() -> JsValue;
    #[wasm_bindgen(js_name = toParent)]
    fn frame_to_parent(frame: Vec<u8>);
}

/// Here it is only a name, and is never run.
pub use std::process::Command;

/// The parsers' module, with `argument`.
pub fn worker(argument: &str) -> io::Result<Command> {
    Ok(Command::new(argument))
}

/// A module can call only what it imports, and its memory has a limit.
pub fn this_process() -> Option<()> {
    Some(())
}

/// The parent's next message.
pub async fn from_parent<T: DeserializeOwned>() -> io::Result<T> {
    let frame = Uint8Array::from(frame_from_parent().await);
    postcard::from_bytes(&without_length(&frame)).map_err(io::Error::other)
}

/// Answers the parent.
pub fn to_parent(message: &impl Serialize) -> io::Result<()> {
    frame_to_parent(crate::frame(message));
    Ok(())
}

/// Dropping this ends the web worker.
pub struct Child(SendWrapper<Parser>);

impl Child {
    pub fn start(command: Command) -> impl Future<Output = io::Result<Self>> + Send {
        SendWrapper::new(async move {
            let name = command.get_program().to_string_lossy();
            let child = Self(SendWrapper::new(start_parser(&name)));
            child.0.ready().await.map_err(|_| io::ErrorKind::Unsupported)?;
            Ok(child)
        })
    }

    /// Gives the reply without its length.
    pub fn exchange(
        &mut self,
        frame: Vec<u8>,
        _is_last: bool,
        bytes_max: u32,
    ) -> impl Future<Output = Option<Vec<u8>>> + Send {
        SendWrapper::new(async move {
            let reply: Uint8Array = self.0.exchange(frame).await.ok()?.dyn_into().ok()?;
            (reply.length() <= bytes_max).then(|| without_length(&reply))
        })
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.0.kill();
    }
}

fn without_length(frame: &Uint8Array) -> Vec<u8> {
    frame.subarray(size_of::<u32>() as u32, frame.length()).to_vec()
}
