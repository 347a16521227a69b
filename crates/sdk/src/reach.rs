//! The way by which a home's client connects: directly, or through a proxy, bridges or both.

use std::{collections::BTreeSet, path::Path};

use shelf_net::{bridge::Line, roster::Directory};
use shelf_runtime::{Proxy, Reach, files};
use zeroize::Zeroizing;

use crate::home::{Home, HomeError, Settings};

/// SOCKS5 has one byte for each length.
const LOGIN_PART_BYTES: std::ops::RangeInclusive<usize> = 1..=255;

type Result<T> = std::result::Result<T, HomeError>;

/// Stands for a proxy, its login and a set of bridges, so that two ways can be compared.
pub fn fingerprint(settings: &Settings, bridges: &[Line], login: Option<&str>) -> [u8; 32] {
    let lines = BTreeSet::from_iter(bridges.iter().map(Line::to_string));
    let proxy =
        [settings.socks5.as_deref(), settings.http_proxy.as_deref(), settings.proxy().and(login)];
    let mut hasher = blake3::Hasher::new_derive_key("lanternshelf 7 way of connecting");
    for part in proxy.into_iter().map(Option::unwrap_or_default).chain(lines.iter().map(|it| &**it))
    {
        hasher.update(blake3::hash(part.as_bytes()).as_bytes());
    }
    hasher.finalize().into()
}

impl Home {
    pub(crate) fn reach(&self, settings: &Settings, directory: &Directory) -> Result<Reach> {
        let (login, bridges) = (self.login_of(settings)?, self.bridges_of(settings)?);
        let proxy = settings.proxy().map(|(kind, it)| Proxy { kind, address: it.into(), login });
        Ok(Reach {
            proxy,
            bridges,
            directory: Some(directory.clone()),
            ..Reach::direct(directory.network().private)
        })
    }
}

/// Reads a file with bridges' lines, as mail or chat delivers them.
pub fn read_bridges(path: &Path) -> Result<Vec<Line>> {
    bridges_in(&files::read_text(path)?, path)
}

pub(crate) fn bridges_in(text: &str, path: &Path) -> Result<Vec<Line>> {
    Line::find_all(text).map_err(|cause| {
        HomeError::File(format!("cannot take bridges from {}: {cause}", path.display()))
    })
}

/// Reads a file with one line, `USER:PASSWORD`.
pub fn read_proxy_login(path: &Path) -> Result<Zeroizing<String>> {
    let text = files::read_text(path)?;
    let login = text.trim();
    let fits = |it: &str| LOGIN_PART_BYTES.contains(&it.len()) && !it.contains(char::is_control);
    match login.split_once(':') {
        Some((user, password)) if fits(user) && fits(password) => Ok(login.to_owned().into()),
        _ => Err(HomeError::File(format!("{} must hold one line, USER:PASSWORD", path.display()))),
    }
}
