//! A home's `client.toml`. It holds the whole way of connecting, so that one write changes all of
//! that or none, and no kill can leave a home that connects directly.

use std::fmt;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shelf_net::{bridge::Line, lane::Lane};
use shelf_runtime::{ProxyKind, files};
use zeroize::Zeroizing;

use crate::{
    home::{BRIDGES, Home, HomeError, PROXY_LOGIN, SETTINGS},
    reach::{bridges_in, read_bridges},
};

const VERSION: u32 = 2;
/// Its bridges and login are in files of their own.
const VERSION_IN_THREE_FILES: u32 = 1;

/// A running client changes its settings from several threads. Commands change only a stopped one's.
static TURN: Mutex<()> = Mutex::new(());

type Result<T> = std::result::Result<T, HomeError>;

/// What a client remembers between starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    version: u32,
    pub lane: Lane,
    // Off, since it needs a proxy that the user trusts. It hides the client's address from its
    // guards and passes a block: turn it on if either matters. The gain was not measured
    // (journal/fair-guards.md).
    pub socks5: Option<String>,
    /// For a line that has no other way out.
    pub http_proxy: Option<String>,
    /// Whether it connects only to bridges. Only [`Home::save_bridges`] and [`Home::save_way`] change it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bridged: bool,
    /// Whether to follow the feed that the network names as its front page.
    #[serde(default = "yes")]
    pub front_page: bool,
    /// Whether to go without visits. It is off, since a megabyte then takes 33 s instead of 2. Turn
    /// it on where data is dear (journal/one-visit-for-everyone.md). Version 0.4 never wrote `false`.
    #[serde(default = "yes")]
    pub steady: bool,
    /// Whether the user has been told what visits cost, or that this home goes without.
    #[serde(default)]
    pub knows_of_visits: bool,
    /// A line for each.
    bridges: Option<Private>,
    proxy_login: Option<Private>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            version: VERSION,
            lane: Lane::Reader,
            socks5: None,
            http_proxy: None,
            bridged: false,
            front_page: true,
            steady: false,
            knows_of_visits: false,
            bridges: None,
            proxy_login: None,
        }
    }
}

fn yes() -> bool {
    true
}

/// Text that is never printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Private(Zeroizing<String>);

impl fmt::Debug for Private {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("Private")
    }
}

impl Settings {
    /// The proxy's kind and address.
    pub fn proxy(&self) -> Option<(ProxyKind, &str)> {
        let http = self.http_proxy.as_deref().map(|it| (ProxyKind::Http, it));
        self.socks5.as_deref().map(|it| (ProxyKind::Socks5, it)).or(http)
    }
}

/// What is `None` stays as it is stored.
#[derive(Default)]
struct Change<'a> {
    settings: Option<&'a Settings>,
    bridges: Option<&'a [Line]>,
    login: Option<Option<&'a str>>,
}

impl Home {
    /// The remembered settings, or the defaults in a new home.
    pub fn settings(&self) -> Result<Settings> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        if !self.exists() {
            return Ok(Settings::default());
        }
        let text = files::read_text(&self.path().join(SETTINGS))?;
        match self.parse::<Versioned>(&text)?.version {
            VERSION_IN_THREE_FILES | VERSION => self.parse(&text),
            _ => Err(HomeError::Version(self.path().into())),
        }
    }

    /// The remembered bridges. If they are lost, that is an error and no direct connection.
    pub fn bridges(&self) -> Result<Vec<Line>> {
        self.bridges_of(&self.settings()?)
    }

    /// The remembered `USER:PASSWORD` for the proxy.
    pub fn proxy_login(&self) -> Result<Option<Zeroizing<String>>> {
        self.login_of(&self.settings()?)
    }

    /// Remembers `settings` for the next start. The bridges stay as they are, and so does the
    /// proxy's login unless the proxy changes.
    pub fn save_settings(&self, settings: &Settings) -> Result<()> {
        self.change(Change { settings: Some(settings), ..Change::default() })
    }

    /// From its next start the client connects only to these, or as usual if there are none.
    pub fn save_bridges(&self, lines: &[Line]) -> Result<()> {
        self.change(Change { bridges: Some(lines), ..Change::default() })
    }

    /// Remembers a `USER:PASSWORD` for the proxy that is saved, or forgets the one that is there.
    pub fn save_proxy_login(&self, login: Option<&str>) -> Result<()> {
        self.change(Change { login: Some(login), ..Change::default() })
    }

    /// Remembers all three in one write.
    pub fn save_way(
        &self,
        settings: &Settings,
        bridges: &[Line],
        login: Option<&str>,
    ) -> Result<()> {
        self.change(Change { settings: Some(settings), bridges: Some(bridges), login: Some(login) })
    }

    pub(crate) fn bridges_of(&self, stored: &Settings) -> Result<Vec<Line>> {
        let path = self.path().join(SETTINGS);
        match &stored.bridges {
            Some(Private(lines)) => bridges_in(lines, &path),
            None if !stored.bridged => Ok(Vec::new()),
            None if stored.version == VERSION => bridges_in("", &path),
            None => read_bridges(&self.path().join(BRIDGES)),
        }
    }

    pub(crate) fn login_of(&self, stored: &Settings) -> Result<Option<Zeroizing<String>>> {
        let path = self.path().join(PROXY_LOGIN);
        if stored.version == VERSION_IN_THREE_FILES && path.exists() {
            return Ok(Some(files::read_text(&path)?));
        }
        Ok(stored.proxy_login.clone().map(|it| it.0))
    }

    /// A full disk is no failure if nothing is new.
    fn change(&self, change: Change) -> Result<()> {
        let _turn = TURN.lock();
        let stored = self.settings()?;
        let new = self.with_change(&stored, change)?;
        if new.steady {
            self.forget_unchosen_visits();
        }
        match self.write_toml(SETTINGS, &new) {
            Ok(()) => [BRIDGES, PROXY_LOGIN].into_iter().try_for_each(|name| self.remove(name)),
            Err(_) if self.with_change(&stored, Change::default()).ok() == Some(new) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn with_change(&self, stored: &Settings, change: Change) -> Result<Settings> {
        let lines = change.bridges.map_or_else(|| self.bridges_of(stored), |it| Ok(it.into()))?;
        let text = Private(String::from_iter(lines.iter().map(|line| format!("{line}\n"))).into());
        let settings = change.settings.unwrap_or(stored);
        let login = match change.login {
            Some(login) => login.map(|it| it.to_owned().into()),
            None if settings.proxy() == stored.proxy() => self.login_of(stored)?,
            // One proxy's password must not reach another.
            None => None,
        };
        Ok(Settings {
            version: VERSION,
            bridged: !lines.is_empty(),
            bridges: (!lines.is_empty()).then_some(text),
            proxy_login: login.map(Private),
            ..settings.clone()
        })
    }

    /// The library's own message quotes the line, which may hold the password.
    fn parse<T: DeserializeOwned>(&self, text: &str) -> Result<T> {
        toml::from_str(text).map_err(|error| {
            let before = text.bytes().take(error.span().unwrap_or_default().start);
            let line = 1 + before.filter(|it| *it == b'\n').count();
            let (path, cause) = (self.path().join(SETTINGS), error.message());
            HomeError::File(format!("{} has a mistake at line {line}: {cause}", path.display()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use shelf_net::identity::Identity;

    use super::*;

    fn home_and_bridge() -> (tempfile::TempDir, Home, [Line; 1]) {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        home.create().unwrap();
        fs::write(folder.path().join("saved-network.toml"), "").unwrap();
        (folder, home, [Line::new(&Identity::from_seed([1; 32]), "wss://example.org/a".into())])
    }

    #[test]
    fn an_older_copy_of_the_settings_does_not_undo_bridges() {
        let (_folder, home, lines) = home_and_bridge();
        let older = home.settings().unwrap();
        home.save_bridges(&lines).unwrap();
        home.save_settings(&Settings { front_page: false, ..older }).unwrap();
        assert!(home.bridges().unwrap() == lines && !home.settings().unwrap().front_page);
    }

    #[test]
    fn a_change_between_bridges_and_a_proxy_is_never_seen_half_made() {
        let (_folder, home, lines) = home_and_bridge();
        let proxied = Settings { socks5: Some("127.0.0.1:9".into()), ..Settings::default() };
        home.save_bridges(&lines).unwrap();
        std::thread::scope(|scope| {
            let changes = scope.spawn(|| {
                for _ in 0..10 {
                    home.save_way(&proxied, &[], Some("ada:hush")).unwrap();
                    home.save_way(&Settings::default(), &lines, None).unwrap();
                }
            });
            while !changes.is_finished() {
                let seen = home.settings().unwrap();
                assert_eq!(home.bridges_of(&seen).unwrap().is_empty(), seen.proxy().is_some());
                assert_eq!(home.login_of(&seen).unwrap().is_some(), seen.proxy().is_some());
            }
        });
    }

    #[test]
    fn the_three_files_of_0_6_become_one_and_a_lost_list_is_no_direct_connection() {
        let (folder, home, lines) = home_and_bridge();
        let write = |name, text: &str| fs::write(folder.path().join(name), text).unwrap();
        write(SETTINGS, "version = 1\nlane = 'desk'\nsocks5 = 'proxy:9'\nbridged = true");
        write(PROXY_LOGIN, "ada:hush");
        assert!(home.bridges().is_err() && home.save_settings(&home.settings().unwrap()).is_err());
        write(BRIDGES, &lines[0].to_string());
        for has_own_files in [true, false] {
            assert!(home.bridges().unwrap() == lines);
            assert_eq!(*home.proxy_login().unwrap().unwrap(), "ada:hush");
            let exist = [BRIDGES, PROXY_LOGIN].map(|name| folder.path().join(name).exists());
            assert_eq!(exist, [has_own_files; 2]);
            home.save_settings(&home.settings().unwrap()).unwrap();
        }
    }

    #[test]
    fn no_message_has_the_password() {
        let (folder, home, _) = home_and_bridge();
        home.save_proxy_login(Some("ada:hush")).unwrap();
        assert!(!format!("{:?}", home.settings()).contains("hush"));
        fs::write(folder.path().join(SETTINGS), "version = 2\nproxy_login = 'ada:hush").unwrap();
        let said = home.settings().unwrap_err().to_string();
        assert!(said.contains("line 2") && !said.contains("hush"), "{said}");
    }

    #[test]
    fn b5329_a_password_is_kept_only_until_the_proxy_changes() {
        let (_folder, home, _) = home_and_bridge();
        let first = Settings { socks5: Some("first:9".into()), ..Settings::default() };
        let second = Settings { socks5: Some("second:9".into()), ..Settings::default() };
        let same = Settings { front_page: false, ..first.clone() };
        for (next, is_kept) in [(same, true), (second, false), (Settings::default(), false)] {
            home.save_way(&first, &[], Some("ada:hush")).unwrap();
            home.save_settings(&next).unwrap();
            assert_eq!(home.proxy_login().unwrap().is_some(), is_kept);
        }
    }
}
