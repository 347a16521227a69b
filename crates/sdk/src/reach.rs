//! The way by which a home's client connects: directly, or through a proxy, bridges or both.

use std::path::Path;

use shelf_net::{bridge::Line, roster::Directory};
use shelf_runtime::{Proxy, ProxyKind, Reach, files};
use zeroize::Zeroizing;

use crate::home::{BRIDGES, Home, HomeError, PROXY_LOGIN, Settings};

/// SOCKS5 has one byte for each length.
const LOGIN_PART_BYTES: std::ops::RangeInclusive<usize> = 1..=255;

type Result<T> = std::result::Result<T, HomeError>;

impl Settings {
    /// The proxy's kind and address.
    pub fn proxy(&self) -> Option<(ProxyKind, &str)> {
        let http = self.http_proxy.as_deref().map(|it| (ProxyKind::Http, it));
        self.socks5.as_deref().map(|it| (ProxyKind::Socks5, it)).or(http)
    }
}

impl Home {
    /// The remembered bridges. If their file is lost, that is an error and no direct connection.
    pub fn bridges(&self) -> Result<Vec<Line>> {
        match self.settings()?.bridged {
            true => read_bridges(&self.path().join(BRIDGES)),
            false => Ok(Vec::new()),
        }
    }

    /// From its next start the client connects only to these, or as usual if there are none.
    pub fn save_bridges(&self, lines: &[Line]) -> Result<()> {
        if self.bridges().is_ok_and(|old| old == lines) {
            return Ok(());
        }
        let mut settings = self.settings()?;
        settings.bridged = !lines.is_empty();
        self.save_settings(&settings)?;
        let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        self.write_or_remove(BRIDGES, settings.bridged.then_some(&text))
    }

    /// The remembered `USER:PASSWORD` for the proxy.
    pub fn proxy_login(&self) -> Result<Option<Zeroizing<String>>> {
        let path = self.path().join(PROXY_LOGIN);
        path.exists().then(|| read_proxy_login(&path)).transpose()
    }

    /// Remembers a `USER:PASSWORD` for the proxy, or forgets the one that is there.
    pub fn save_proxy_login(&self, login: Option<&str>) -> Result<()> {
        match self.proxy_login() {
            Ok(old) if old.as_deref().map(String::as_str) == login => Ok(()),
            _ => self.write_or_remove(PROXY_LOGIN, login),
        }
    }

    pub(crate) fn reach(&self, settings: &Settings, directory: &Directory) -> Result<Reach> {
        let (login, bridges) = (self.proxy_login()?, self.bridges()?);
        let proxy = settings.proxy().map(|(kind, it)| Proxy { kind, address: it.into(), login });
        Ok(Reach {
            proxy,
            bridges,
            directory: Some(directory.clone()),
            ..Reach::direct(directory.network().private)
        })
    }

    fn write_or_remove(&self, name: &str, text: Option<&str>) -> Result<()> {
        match text {
            Some(text) => Ok(files::write_secret(&self.path().join(name), text)?),
            None => self.remove(name),
        }
    }
}

/// Reads a file with bridges' lines, as mail or chat delivers them.
pub fn read_bridges(path: &Path) -> Result<Vec<Line>> {
    Line::find_all(&files::read_text(path)?).map_err(|cause| {
        HomeError::File(format!("cannot take bridges from {}: {cause}", path.display()))
    })
}

/// Reads a file with one line, `USER:PASSWORD`.
pub fn read_proxy_login(path: &Path) -> Result<Zeroizing<String>> {
    let text = files::read_text(path)?;
    let login = text.trim_matches(['\r', '\n']);
    let fits = |it: &str| LOGIN_PART_BYTES.contains(&it.len()) && !it.contains(char::is_control);
    match login.split_once(':') {
        Some((user, password)) if fits(user) && fits(password) => Ok(login.to_owned().into()),
        _ => Err(HomeError::File(format!("{} must hold one line, USER:PASSWORD", path.display()))),
    }
}
