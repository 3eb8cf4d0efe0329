//! Keeps web pages away from a gateway that has no tokens.
//!
//! Such a gateway trusts whoever can connect, and a browser on its machine connects on behalf of any page that it
//! shows. A gateway with tokens needs none of this, so any proxy may stand before it: a page has no token to send.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};

use crate::refusal::Refusal;

/// The names by which a gateway may be addressed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hosts {
    /// Those that no attacker's DNS can answer for.
    Loopback,
    /// Any name.
    Any,
}

/// Refuses what a page of another site has had a browser send.
pub fn refuse_other_sites(hosts: Hosts, request: &Request) -> Result<(), Refusal> {
    check(hosts, request.uri().path(), request.headers()).map_err(|why| Refusal::new(StatusCode::FORBIDDEN, why))
}

fn check(hosts: Hosts, path: &str, headers: &HeaderMap) -> Result<(), &'static str> {
    let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    // In DNS rebinding a page's own name comes to mean 127.0.0.1, so only the name gives it away.
    if hosts == Hosts::Loopback && header("host").is_some_and(|host| !is_loopback(host)) {
        return Err("without tokens, this gateway answers only as localhost or a loopback address; \
                    to use another name, or a proxy, give it --tokens");
    }
    let is_own = match (header("sec-fetch-site"), header("origin")) {
        (Some(site), _) => matches!(site, "same-origin" | "none"),
        (None, Some(origin)) => origin.split_once("://").is_some_and(|(_, host)| Some(host) == header("host")),
        (None, None) => true,
    };
    // Any site may link to the console, which holds no data and refuses to be framed.
    if is_own || path == "/" { Ok(()) } else { Err("without tokens, this gateway answers no other site's pages") }
}

fn is_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(hosts: Hosts, path: &str, headers: &[(&str, &str)]) -> bool {
        let headers = headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        check(hosts, path, &headers.collect()).is_ok()
    }

    #[test]
    fn only_loopback_names_are_answered() {
        for host in ["localhost", "LocalHost:7400", "127.0.0.1:7400", "127.3.2.1", "[::1]:7400"] {
            assert!(admits(Hosts::Loopback, "/v1/status", &[("host", host)]), "{host}");
        }
        // The last two reach loopback, and browsers do not say which site a request to them comes from.
        for host in
            ["evil.example", "localhost.evil.example", "127.0.0.1.evil.example", "", "0.0.0.0", "[::ffff:7f00:1]"]
        {
            assert!(!admits(Hosts::Loopback, "/", &[("host", host)]), "{host}");
            assert!(admits(Hosts::Any, "/v1/status", &[("host", host)]));
        }
    }

    #[test]
    fn other_sites_may_only_link_to_the_console() {
        let from = |path, header| admits(Hosts::Any, path, &[("host", "localhost:7400"), header]);
        for own in [("sec-fetch-site", "same-origin"), ("sec-fetch-site", "none"), ("origin", "http://localhost:7400")]
        {
            assert!(from("/v1/pins", own), "{own:?}");
        }
        let sites = ["cross-site", "same-site"].map(|site| ("sec-fetch-site", site));
        let origins = ["null", "http://localhost:8080", "https://evil.example"].map(|origin| ("origin", origin));
        for other in sites.into_iter().chain(origins) {
            assert!(!from("/v1/pins", other) && from("/", other), "{other:?}");
        }
    }
}
