//! Worker processes that parse strangers' files, so that a panic, a loop or a flaw in a parser
//! cannot take the client with it.
//!
//! A worker is this program with a hidden command. It calls [`this_process`] before it reads any
//! of a file, and talks only to its parent, over its standard input and output. Each message is a
//! 32-bit length and that many bytes of postcard.
//!
//! In a browser it is a web worker with a WebAssembly module of its own, and the same messages.

#[cfg_attr(target_family = "wasm", path = "web_worker.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "process.rs")]
mod child;
pub mod files;
#[cfg(not(target_family = "wasm"))]
mod limits;

use std::{
    io::{self, Read, Write},
    time::Duration,
};

use child::Child;
pub use child::{Command, from_parent, this_process, to_parent, worker};
use serde::{Serialize, de::DeserializeOwned};
use shelf_host::time::{Instant, timeout};

/// A worker that takes turns with its parent. Dropping this kills it.
pub struct Worker {
    child: Child,
    time_left: Duration,
    reply_bytes_max: u32,
}

impl Worker {
    /// All of its turns together may take `time`.
    pub async fn start(command: Command, time: Duration, reply_bytes_max: u32) -> io::Result<Self> {
        Ok(Self { child: Child::start(command).await?, time_left: time, reply_bytes_max })
    }

    /// Its answer to `message`. `None` if it dies, takes too long or makes no sense.
    pub async fn ask<T: DeserializeOwned>(&mut self, message: &impl Serialize) -> Option<T> {
        self.turn(frame(message), false).await
    }

    /// As [`ask`](Self::ask), for the last message.
    pub async fn finish<T: DeserializeOwned>(mut self, message: &impl Serialize) -> Option<T> {
        self.turn(frame(message), true).await
    }

    async fn turn<T: DeserializeOwned>(&mut self, frame: Vec<u8>, is_last: bool) -> Option<T> {
        let start = Instant::now();
        let exchange = self.child.exchange(frame, is_last, self.reply_bytes_max);
        let reply = timeout(self.time_left, exchange).await;
        self.time_left = self.time_left.saturating_sub(start.elapsed());
        postcard::from_bytes(&reply.ok()??).ok()
    }
}

/// Runs work that waits for nothing, as a process's does, since its reads block.
pub fn at_once<T>(work: impl Future<Output = T>) -> T {
    futures::FutureExt::now_or_never(work).expect("nothing here waits")
}

/// A message as it is sent.
pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("a vector takes any message");
    let length = (frame.len() - 4) as u32;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    frame
}

/// Sends one message.
pub fn send(mut to: impl Write, message: &impl Serialize) -> io::Result<()> {
    to.write_all(&frame(message))?;
    to.flush()
}

/// Waits for one message, and refuses it if it is longer than `bytes_max`.
pub fn receive<T: DeserializeOwned>(mut from: impl Read, bytes_max: u32) -> io::Result<T> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length);
    if length > bytes_max {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut message = vec![0; length as usize];
    from.read_exact(&mut message)?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}
