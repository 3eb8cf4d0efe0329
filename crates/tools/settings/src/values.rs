//! Kinds of setting that have rules of their own.

use std::str::FromStr;
use std::time::Duration;

use serde::de::{DeserializeOwned, IntoDeserializer, value};
use tidewater_host::Address;
use tidewater_model::Time;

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
pub struct Window(pub Time);

impl FromStr for Window {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match humantime::parse_duration(text).map(|length| (length.as_secs().try_into(), length.subsec_nanos())) {
            Ok((Ok(seconds @ 1..), 0)) => Ok(Self(seconds)),
            _ => Err(format!("{text:?} is not a window; give whole seconds or more, as in 600s or 7d")),
        }
    }
}

/// A length of time that timers can work with.
#[derive(Clone, Copy, Debug)]
pub struct Period(pub Duration);

impl FromStr for Period {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let sensible = Duration::from_millis(10)..=Duration::from_hours(24 * 3660);
        let period = humantime::parse_duration(text).ok().filter(|period| sensible.contains(period));
        period.map(Self).ok_or_else(|| format!("{text:?} is not a time from 10ms to 10 years, such as 500ms or 3s"))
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

/// Reads a flag's value as the settings file would.
pub fn by_name<T: DeserializeOwned>(name: &str) -> Result<T, value::Error> {
    T::deserialize(name.into_deserializer())
}
