//! A worker as a process.

pub use std::process::Command;
use std::{io, process::Stdio};

use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::limits;
pub use crate::limits::this_process;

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

/// The parent's next message.
pub async fn from_parent<T: DeserializeOwned>() -> io::Result<T> {
    crate::receive(io::stdin(), u32::MAX)
}

/// Answers the parent.
pub fn to_parent(message: &impl Serialize) -> io::Result<()> {
    crate::send(io::stdout(), message)
}

/// Dropping this kills the process.
pub struct Child(tokio::process::Child);

impl Child {
    pub async fn start(command: Command) -> io::Result<Self> {
        let mut command = tokio::process::Command::from(command);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        command.kill_on_drop(true).spawn().map(Self)
    }

    /// Gives the reply without its length.
    pub async fn exchange(
        &mut self,
        frame: Vec<u8>,
        is_last: bool,
        bytes_max: u32,
    ) -> Option<Vec<u8>> {
        self.0.stdin.as_mut()?.write_all(&frame).await.ok()?;
        self.0.stdin.take_if(|_| is_last);
        let output = self.0.stdout.as_mut()?;
        let length = output.read_u32().await.ok().filter(|length| *length <= bytes_max)?;
        let mut reply = vec![0; length as usize];
        output.read_exact(&mut reply).await.ok().map(|_| reply)
    }
}
