//! Keeps out every website and every other user of this computer.
//!
//! A link carries a ticket that works once. The page trades it for the token, which it keeps in
//! the tab and sends in a header. A cookie would also go to other users' servers on other ports.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    extract::{Request, State},
    http::{HeaderMap, HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use zeroize::Zeroizing;

use super::{Site, api::Refusal, random_id};

const TICKETS_MAX: usize = 16;
const TICKET_LIFE: Duration = Duration::from_secs(600);

/// Nothing from outside loads, and no string can become markup or script.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; media-src 'self' blob:; connect-src 'self'; base-uri 'none'; \
    form-action 'none'; frame-src 'self'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

/// The empty documents that the page builds an article in.
const ARTICLE_PATHS: [&str; 2] = ["/article.html", "/article-quirks.html"];
/// It runs no script, sends no form, opens no window, and has only the pictures that it is handed.
/// This alone keeps an article's own styles from loading anything.
const ARTICLE_POLICY: &str = "sandbox allow-same-origin; default-src 'none'; style-src 'self'; \
    img-src blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'self'; \
    require-trusted-types-for 'script'";

const EVERY_RESPONSE: [(&str, &str); 7] = [
    ("content-security-policy", PAGE_POLICY),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("x-dns-prefetch-control", "off"),
];

pub struct Gate {
    host: String,
    origin: String,
    token: Zeroizing<String>,
    /// Goes only from us to the tab, which can so tell when another program has taken our port.
    countersign: String,
    /// Hashed, since hashes compare in constant time.
    tickets: Mutex<VecDeque<(blake3::Hash, Instant)>>,
}

impl Gate {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            host: address.to_string(),
            origin: format!("http://{address}"),
            token: Zeroizing::new(random_id()),
            countersign: random_id(),
            tickets: Mutex::default(),
        }
    }

    pub fn link(&self) -> Zeroizing<String> {
        let (ticket, mut tickets) = (Zeroizing::new(random_id()), self.tickets.lock());
        tickets.truncate(TICKETS_MAX - 1);
        tickets.push_front((blake3::hash(ticket.as_bytes()), Instant::now()));
        Zeroizing::new(format!("{}/#{}", self.origin, *ticket))
    }

    pub fn knows(&self, ticket: &str) -> bool {
        Self::find(&self.tickets.lock(), ticket).is_some()
    }

    /// Uses up a ticket, and gives the token and the countersign for it.
    pub fn redeem(&self, ticket: &str) -> Option<(&str, &str)> {
        let mut tickets = self.tickets.lock();
        let index = Self::find(&tickets, ticket)?;
        tickets.remove(index);
        Some((&self.token, &self.countersign))
    }

    fn find(tickets: &VecDeque<(blake3::Hash, Instant)>, ticket: &str) -> Option<usize> {
        let wanted = blake3::hash(ticket.as_bytes());
        tickets.iter().position(|(hash, made)| *hash == wanted && made.elapsed() < TICKET_LIFE)
    }

    /// `Host` stops a website that points its own name at loopback. The others stop plain requests.
    fn is_from_here(&self, headers: &HeaderMap) -> bool {
        let all_in = |name: &str, allowed: &[&str]| {
            headers.get_all(name).iter().all(|value| allowed.iter().any(|text| value == text))
        };
        headers.contains_key(header::HOST)
            && all_in("host", &[&self.host])
            && all_in("origin", &[&self.origin])
            && all_in("sec-fetch-site", &["same-origin", "none"])
    }

    fn has_token(&self, headers: &HeaderMap) -> bool {
        let given = headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
        let given = given.and_then(|value| value.strip_prefix(b"Bearer "));
        given.map(blake3::hash) == Some(blake3::hash(self.token.as_bytes()))
    }
}

/// Wraps every request.
pub async fn guard(State(site): State<Arc<Site>>, request: Request, next: Next) -> Response {
    let is_article = ARTICLE_PATHS.contains(&request.uri().path());
    let mut response = if site.gate.is_from_here(request.headers()) {
        next.run(request).await
    } else {
        let advice = "Open this page with `lanternshelf open`, or paste the link that it prints.";
        (StatusCode::FORBIDDEN, advice).into_response()
    };
    if is_article {
        let policy = HeaderValue::from_static(ARTICLE_POLICY);
        response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
    }
    for (name, value) in EVERY_RESPONSE {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

pub async fn require_token(
    State(site): State<Arc<Site>>,
    request: Request,
    next: Next,
) -> Response {
    if site.gate.has_token(request.headers()) {
        let countersign = [("countersign", site.gate.countersign.as_str())];
        return (countersign, next.run(request).await).into_response();
    }
    Refusal::locked().into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gate() -> Gate {
        Gate::new(SocketAddr::from(([127, 0, 0, 1], 7000)))
    }

    fn headers(text: &str) -> HeaderMap {
        let pairs = text.split(',').filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect()
    }

    #[test]
    fn only_our_own_host_and_origin_pass() {
        for extra in ["", "origin=http://127.0.0.1:7000", "sec-fetch-site=none"] {
            assert!(gate().is_from_here(&headers(&format!("host=127.0.0.1:7000,{extra}"))));
        }
        let others = "origin=null origin=http://127.0.0.1:7001 origin=http://site.test \
            sec-fetch-site=same-site sec-fetch-site=cross-site host=site.test:7000";
        for extra in others.split(' ') {
            assert!(!gate().is_from_here(&headers(&format!("host=127.0.0.1:7000,{extra}"))));
        }
        assert!(!gate().is_from_here(&headers("")));
    }

    #[test]
    fn a_ticket_works_once_and_is_not_the_token() {
        let gate = gate();
        let link = gate.link();
        let (_, ticket) = link.split_once('#').unwrap();
        assert!(!gate.has_token(&headers(&format!("authorization=Bearer {ticket}"))));
        let (token, _) = gate.redeem(ticket).unwrap();
        assert!(gate.has_token(&headers(&format!("authorization=Bearer {token}"))));
        assert!(gate.redeem(ticket).is_none() && gate.redeem(token).is_none());
        assert!(!gate.has_token(&headers("")));
    }
}
