//! Worker processes that parse strangers' files, so that a panic, a loop or a flaw in a parser
//! cannot take the client with it.
//!
//! A worker is this program with a hidden command. It calls [`this_process`] before it reads any
//! of a file, and talks only to its parent, over its standard input and output. Each message is a
//! 32-bit length and that many bytes of postcard.

pub mod files;
mod limits;

use std::{
    io::{self, Read, Write},
    process::Command,
};

pub use limits::this_process;
use serde::{Serialize, de::DeserializeOwned};

/// This program, with `argument` and nothing of our environment.
pub fn worker(argument: &str) -> io::Result<Command> {
    // On Linux this still works after an upgrade has replaced the program's file.
    let program =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    limits::name_parent(command.arg(argument).env_clear());
    // A client that has no console would otherwise flash one up for each worker.
    #[cfg(windows)]
    std::os::windows::process::CommandExt::creation_flags(&mut command, CREATE_NO_WINDOW);
    Ok(command)
}

#[cfg(windows)]
const CREATE_NO_WINDOW: u32 = 0x0800_0000;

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
