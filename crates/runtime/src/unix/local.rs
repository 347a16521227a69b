//! A socket in a folder, which only the folder's user can talk through.

use std::{
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use tokio::net::{UnixListener, UnixStream};

use super::disk;

/// The shortest limit on a socket's path among the systems we run on.
const PATH_BYTES_MAX: usize = 103;

/// The listener's end of a connection.
pub type Accepted = UnixStream;
/// The caller's end.
pub type Connected = UnixStream;

/// Takes connections from this user and from root.
pub struct Listener(UnixListener);

impl Listener {
    /// Replaces a dead process's socket, so the caller must have claimed `folder`.
    pub fn bind(folder: &Path, name: &str) -> io::Result<Self> {
        let short = ShortPath::to(folder, name)?;
        let _ = fs::remove_file(&short.path);
        let listener = UnixListener::bind(&short.path)?;
        disk::make_private(&short.path)?;
        Ok(Self(listener))
    }

    /// The next connection.
    pub async fn accept(&mut self) -> io::Result<Accepted> {
        loop {
            let (socket, _) = self.0.accept().await?;
            if socket.peer_cred().is_ok_and(|peer| disk::is_trusted_user(peer.uid())) {
                return Ok(socket);
            }
        }
    }
}

/// Fails with `NotFound` or `ConnectionRefused` if nobody listens.
pub async fn connect(folder: &Path, name: &str) -> io::Result<Connected> {
    let short = ShortPath::to(folder, name)?;
    // Unlike tokio's, this call waits while the listener's queue is full.
    let socket = std::os::unix::net::UnixStream::connect(&short.path)?;
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}

/// A path to the socket that is short enough to bind or connect to, for as long as this lives.
struct ShortPath {
    path: PathBuf,
    _folder: Option<File>,
    _shortcut: Option<tempfile::TempDir>,
}

impl ShortPath {
    fn to(folder: &Path, name: &str) -> io::Result<Self> {
        let path = folder.join(name);
        if path.as_os_str().len() <= PATH_BYTES_MAX {
            return Ok(Self { path, _folder: None, _shortcut: None });
        }
        if cfg!(any(target_os = "linux", target_os = "android")) {
            let folder = File::open(folder)?;
            let path = format!("/proc/self/fd/{}/{name}", folder.as_raw_fd()).into();
            return Ok(Self { path, _folder: Some(folder), _shortcut: None });
        }
        let shortcut = tempfile::tempdir_in("/tmp")?;
        let link = shortcut.path().join("home");
        std::os::unix::fs::symlink(folder, &link)?;
        Ok(Self { path: link.join(name), _folder: None, _shortcut: Some(shortcut) })
    }
}
