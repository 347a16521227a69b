//! Connections through a SOCKS5 or HTTP proxy. Names go to the proxy, and are not looked up here.

use std::{
    fmt, io,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use data_encoding::BASE64;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_socks::{Error as SocksError, tcp::Socks5Stream};
use tokio_util::io::InspectReader;
use zeroize::Zeroizing;

use super::Obstacle;

const ANSWER_BYTES_MAX: usize = 16 << 10;
const SOCKS5_PATIENCE: Duration = Duration::from_secs(3);
const HEADERS_MAX: usize = 100;

/// A proxy that carries every connection.
#[derive(Clone)]
pub struct Proxy {
    pub kind: ProxyKind,
    /// `HOST:PORT`.
    pub address: String,
    /// `USER:PASSWORD`.
    pub login: Option<Zeroizing<String>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProxyKind {
    Socks5,
    Http,
}

impl Proxy {
    /// A tunnel to `target`, which is `HOST:PORT`.
    pub(super) async fn connect(&self, target: &str) -> io::Result<TcpStream> {
        let tcp = TcpStream::connect(self.address.as_str()).await;
        let tcp = tcp.map_err(|error| self.passing(format!("cannot be reached: {error}")))?;
        match self.kind {
            ProxyKind::Socks5 => {
                let has_answered = AtomicBool::new(false);
                let heard = InspectReader::new(tcp, |_| has_answered.store(true, Relaxed));
                tokio::select! {
                    biased;
                    tunnel = self.ask_socks5(heard, target) => tunnel.map(InspectReader::into_inner),
                    Ok(true) = self.is_only_http(&has_answered) => {
                        Err(self.lasting("does not speak SOCKS5. It answers as an HTTP proxy"))
                    }
                }
            }
            ProxyKind::Http => self.ask_http(tcp, target).await,
        }
    }

    /// An HTTP proxy meets SOCKS5's greeting with silence, since it waits for the end of a line.
    async fn is_only_http(&self, has_answered: &AtomicBool) -> io::Result<bool> {
        let stays_silent = async || {
            tokio::time::sleep(SOCKS5_PATIENCE).await;
            !has_answered.load(Relaxed)
        };
        if !stays_silent().await {
            return Ok(false);
        }
        let (mut tcp, mut start) = (TcpStream::connect(self.address.as_str()).await?, [0; 5]);
        tcp.write_all(b"OPTIONS * HTTP/1.0\r\n\r\n").await?;
        tcp.read_exact(&mut start).await?;
        // Some speak both, and one may just have been stalled.
        Ok(start == *b"HTTP/" && stays_silent().await)
    }

    async fn ask_socks5<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        tcp: S,
        target: &str,
    ) -> io::Result<S> {
        let name = isolating_name(target);
        let login = self.login.as_ref().and_then(|it| it.split_once(':'));
        let (user, password) = login.unwrap_or((&name, &name));
        let tunnel = Socks5Stream::connect_with_password_and_socket(tcp, target, user, password);
        tunnel.await.map(Socks5Stream::into_inner).map_err(|error| match error {
            SocksError::ConnectionRefused => io::ErrorKind::ConnectionRefused.into(),
            SocksError::PasswordAuthFailure(_) | SocksError::NoAcceptableAuthMethods => {
                self.refuses_login()
            }
            SocksError::InvalidResponseVersion => self.lasting("does not speak SOCKS5"),
            SocksError::Io(_) => self.passing("hangs up. It may not be a SOCKS5 proxy"),
            other => self.passing(format!("answers \"{other}\"")),
        })
    }

    async fn ask_http(&self, mut tcp: TcpStream, target: &str) -> io::Result<TcpStream> {
        let mut request =
            Zeroizing::new(format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n"));
        if let Some(login) = &self.login {
            request.push_str("Proxy-Authorization: Basic ");
            BASE64.encode_append(login.as_bytes(), &mut request);
            request.push_str("\r\n");
        }
        request.push_str("\r\n");
        let hangs_up = |_| self.passing("hangs up. It may not be an HTTP proxy");
        tcp.write_all(request.as_bytes()).await.map_err(hangs_up)?;
        // The caller speaks first in the tunnel, so nothing of that can be read here.
        let mut bytes = Vec::with_capacity(ANSWER_BYTES_MAX);
        let status = loop {
            if bytes.len() >= ANSWER_BYTES_MAX
                || tcp.read_buf(&mut bytes).await.map_err(hangs_up)? == 0
            {
                return Err(hangs_up(io::ErrorKind::UnexpectedEof.into()));
            }
            let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
            let mut answer = httparse::Response::new(&mut headers);
            if answer.parse(&bytes).map_err(|_| self.lasting("does not speak HTTP"))?.is_complete()
            {
                break answer.code.unwrap_or_default();
            }
        };
        match status {
            200..300 => Ok(tcp),
            // Tinyproxy answers a wrong password with 401.
            401 | 407 => Err(self.refuses_login()),
            403 | 405 => Err(self.passing(format!(
                "forbids the connection (HTTP {status}). If it allows only port 443, use bridges"
            ))),
            _ => Err(self.passing(format!("could not connect (HTTP {status})"))),
        }
    }

    fn refuses_login(&self) -> io::Error {
        self.lasting(match self.login {
            Some(_) => "refuses the user name or password",
            None => "wants a user name and password",
        })
    }

    pub(super) fn passing(&self, what: impl fmt::Display) -> io::Error {
        Obstacle::passing(format!("the proxy at {} {what}", self.address))
    }

    fn lasting(&self, what: &str) -> io::Error {
        let text = format!("the proxy at {} {what}", self.address);
        io::Error::other(Obstacle { text, is_lasting: true, ..Obstacle::default() })
    }
}

/// Credentials that differ for each target and each run. Tor keeps connections with different ones
/// on different circuits, so that no exit sees all of a client's guards.
fn isolating_name(target: &str) -> String {
    static KEY: LazyLock<[u8; 32]> = LazyLock::new(crate::random);
    blake3::keyed_hash(&KEY, target.as_bytes()).to_hex()[..32].to_owned()
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt, BufReader},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn an_http_proxy_that_is_taken_for_socks5_is_named() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut tcp, _)) = listener.accept().await {
                tokio::spawn(async move {
                    BufReader::new(&mut tcp).read_until(b'\n', &mut Vec::new()).await?;
                    tcp.write_all(b"HTTP/1.0 400 Bad Request\r\n\r\n").await
                });
            }
        });
        let proxy = Proxy { kind: ProxyKind::Socks5, address, login: None };
        let tunnel = tokio::time::timeout(Duration::from_secs(120), proxy.connect("127.0.0.1:1"));
        let error = tunnel.await.unwrap().unwrap_err();
        assert!(Obstacle::of(&error).is_some_and(|it| it.is_lasting && it.text.contains("HTTP")));
    }
}
