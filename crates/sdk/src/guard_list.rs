//! Keeps a home's guards across restarts, and keeps its proxied self apart from its direct one.

use serde::{Deserialize, Serialize};
use shelf_client::carrier;
use shelf_net::{identity::ServerId, roster::Directory};
use shelf_runtime::files;
use zeroize::Zeroizing;

use crate::home::{GUARDS, Home, HomeError, Settings};

const VERSION: u32 = 1;

/// The lists of guards, best first.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    version: u32,
    /// Stands for the secret that drew them. A new secret means new guards.
    drawn_by: String,
    direct: Vec<String>,
    proxied: Vec<String>,
}

/// What the carrier of `home` starts with. Behind a proxy it has another secret and other guards,
/// or those who have seen its address would know it again by its paths.
pub(crate) fn carrier_settings(
    home: &Home,
    settings: &Settings,
    directory: Directory,
) -> Result<carrier::Settings, HomeError> {
    let (saved, secret) = (Saved::read(home)?, home.secret()?);
    let (secret, guards) = match settings.proxy() {
        Some(_) => (
            Zeroizing::new(blake3::derive_key("lanternshelf 1 proxied secret", &*secret)),
            saved.proxied,
        ),
        None => (secret, saved.direct),
    };
    let guards: Result<_, _> = guards.iter().map(|id| id.parse()).collect();
    let guards = guards.map_err(|_| HomeError::DamagedSecret(home.path().join(GUARDS)))?;
    let fresh = carrier::Settings::new(settings.lane, directory, *secret);
    let fast_record = (!settings.steady).then(|| home.fast_record().unwrap_or_default());
    Ok(carrier::Settings { guards, fast_record, ..fresh })
}

/// Saves the list of a client that runs with `settings`, if it has changed.
pub(crate) fn save(
    home: &Home,
    settings: &Settings,
    guards: Vec<ServerId>,
) -> Result<(), HomeError> {
    let mut saved = Saved::read(home)?;
    let guards: Vec<_> = guards.iter().map(ServerId::to_string).collect();
    let list = if settings.proxy().is_some() { &mut saved.proxied } else { &mut saved.direct };
    // Bridges bring their own guards.
    if settings.bridged || guards.is_empty() || *list == guards {
        return Ok(());
    }
    *list = guards;
    home.write_toml(GUARDS, &saved)
}

impl Saved {
    fn read(home: &Home) -> Result<Self, HomeError> {
        let tag = blake3::derive_key("lanternshelf 1 guard list", &*home.secret()?);
        let drawn_by = blake3::Hash::from(tag).to_hex()[..16].to_owned();
        let (path, empty) =
            (home.path().join(GUARDS), Self { version: VERSION, drawn_by, ..Self::default() });
        if !path.exists() {
            return Ok(empty);
        }
        match files::read_toml::<Self>(&path) {
            Err(_) => Err(HomeError::DamagedSecret(path)),
            Ok(saved) if saved.version != VERSION => Err(HomeError::Version(home.path().into())),
            Ok(saved) => Ok(if saved.drawn_by == empty.drawn_by { saved } else { empty }),
        }
    }
}
