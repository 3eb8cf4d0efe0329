//! Kinds of setting that have rules of their own.

use std::str::FromStr;

use tidewater_host::Address;

/// Where a node is reached: `host:port`.
#[derive(Clone, Debug)]
pub struct Endpoint(pub Address);

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && !host.contains('/') && matches!(port.parse(), Ok(1_u16..)) => {
                Ok(Self(text.into()))
            }
            _ => Err(format!("{text:?} is not HOST:PORT")),
        }
    }
}

/// The length of a sliding window, in seconds.
#[derive(Clone, Copy, Debug)]
pub struct Window(pub u64);

impl FromStr for Window {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match humantime::parse_duration(text) {
            Ok(length) if length.subsec_nanos() == 0 && !length.is_zero() => Ok(Self(length.as_secs())),
            _ => Err(format!("{text:?} is not a window; give whole seconds or more, as in 600s or 7d")),
        }
    }
}

/// A cluster's name.
#[derive(Clone, Debug)]
pub struct Name;

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        let fits = (1..=64).contains(&text.len());
        if plain && fits { Ok(Self) } else { Err(format!("{text:?} is not a name; give 1 to 64 of A-Za-z0-9._-")) }
    }
}
