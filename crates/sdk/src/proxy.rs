//! Proxies that the environment names. Whoever has set one expects no direct connection.
//!
//! None is used by itself: a proxy brings other guards, and a variable that one shell lacks would
//! take the client off it unnoticed.

use std::env;

use crate::home::HomeError;

/// What curl, Git and Go's programs read. Each may be in small letters too.
const NAMES: [&str; 5] = ["ALL_PROXY", "SOCKS5_PROXY", "SOCKS_PROXY", "HTTPS_PROXY", "HTTP_PROXY"];

/// Every variable that can name a proxy.
pub fn variables() -> impl Iterator<Item = String> {
    NAMES.into_iter().flat_map(|name| [name.to_owned(), name.to_lowercase()])
}

/// The first variable that names a proxy, and its value.
pub fn named() -> Option<(String, String)> {
    let value = |name: &str| Some(env::var_os(name)?.to_string_lossy().trim().to_owned());
    variables().find_map(|name| value(&name).filter(|it| !it.is_empty()).map(|it| (name, it)))
}

/// Call it before a client that has no proxy connects.
pub fn ensure_none_is_named() -> Result<(), HomeError> {
    let Some((variable, value)) = named() else { return Ok(()) };
    let flags = flags_for(&value).unwrap_or("--socks5 HOST:PORT".into());
    Err(HomeError::Proxy { variable, flags })
}

/// Never with the password, which must not reach a log.
fn flags_for(value: &str) -> Option<String> {
    let (scheme, rest) = value.trim_end_matches('/').split_once("://")?;
    let flag = match &*scheme.to_ascii_lowercase() {
        "socks" | "socks5" | "socks5h" => "--socks5",
        "http" => "--http-proxy",
        _ => return None,
    };
    let address = rest.rsplit('@').next()?;
    let login = if address == rest { "" } else { " --proxy-login FILE" };
    let is_plain = address.chars().all(|it| it.is_ascii_alphanumeric() || ".-:[]".contains(it));
    let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    (is_plain && has_port).then(|| format!("{flag} {address}{login}"))
}
