//! The settings that make a web server pass on one path of its site.

use std::net::SocketAddr;

use shelf_net::roster::WebAddress;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum WebServer {
    Caddy,
    Nginx,
}

impl WebServer {
    /// What it needs to pass WebSockets at `address` to `listen`, and to log no reader (R15).
    pub fn settings(self, address: &WebAddress, listen: SocketAddr) -> String {
        let (site, path) = (address.site(), &address.path);
        match self {
            Self::Caddy => {
                format!(include_str!("Caddyfile.in"), site = site, path = path, listen = listen)
            }
            Self::Nginx => {
                format!(include_str!("nginx.conf.in"), site = site, path = path, listen = listen)
            }
        }
    }
}
