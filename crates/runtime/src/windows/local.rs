//! A named pipe that only this user can open. Its random name is kept in a private file.

use std::{fs, io, os::windows::io::AsRawHandle, path::Path, time::Duration};

use data_encoding::HEXLOWER;
use tokio::net::windows::named_pipe::{
    ClientOptions, NamedPipeClient, NamedPipeServer, ServerOptions,
};
use windows_sys::Win32::{Foundation::ERROR_PIPE_BUSY, System::Pipes::GetNamedPipeServerProcessId};

use super::{access::Private, check, process};
use crate::files;

const BUSY_PAUSE: Duration = Duration::from_millis(10);

pub type Accepted = NamedPipeServer;
pub type Connected = NamedPipeClient;

pub struct Listener {
    name: String,
    /// The instance that the next caller gets.
    next: NamedPipeServer,
}

impl Listener {
    pub fn bind(folder: &Path, file: &str) -> io::Result<Self> {
        let name = format!(r"\\.\pipe\{}", HEXLOWER.encode(&crate::random::<16>()));
        let next = instance(&name, true)?;
        files::write_secret(&folder.join(file), &name).map_err(io::Error::other)?;
        Ok(Self { name, next })
    }

    pub async fn accept(&mut self) -> io::Result<Accepted> {
        let connected = self.next.connect().await;
        let pipe = std::mem::replace(&mut self.next, instance(&self.name, false)?);
        connected.map(|()| pipe)
    }
}

pub async fn connect(folder: &Path, file: &str) -> io::Result<Connected> {
    let name = fs::read_to_string(folder.join(file))?;
    let pipe = loop {
        match ClientOptions::new().open(&name) {
            Err(error) if error.raw_os_error() == Some(ERROR_PIPE_BUSY.cast_signed()) => {
                tokio::time::sleep(BUSY_PAUSE).await;
            }
            opened => break opened?,
        }
    };
    // Once a client has ended, any user can take its pipe's name.
    let mut server = 0;
    // SAFETY: the pipe is open, and `server` outlives the call.
    check(unsafe { GetNamedPipeServerProcessId(pipe.as_raw_handle(), &raw mut server) })?;
    if process::running(folder) != Some(server) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(pipe)
}

fn instance(name: &str, is_first: bool) -> io::Result<NamedPipeServer> {
    let private = Private::new()?;
    let (mut attributes, mut options) = (private.attributes(), ServerOptions::new());
    options.first_pipe_instance(is_first).reject_remote_clients(true);
    // SAFETY: the attributes, and the descriptor that they point to, outlive the call.
    unsafe { options.create_with_security_attributes_raw(name, (&raw mut attributes).cast()) }
}
