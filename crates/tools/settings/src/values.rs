//! Kinds of setting that have rules of their own.

use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;

use serde::de::{DeserializeOwned, IntoDeserializer, value};
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, LANES_MAX};
use tidewater_model::Time;
use tidewater_protocol::memory::LIMIT_BYTES_MIN;
use tidewater_records::TimeFormat;

/// Where a node is reached: `host:port`.
#[derive(Clone, Debug)]
pub struct Endpoint(pub Address);

impl Endpoint {
    /// Whether only this machine can reach it.
    pub fn is_loopback(&self) -> bool {
        self.0.starts_with("localhost:") || self.0.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
    }
}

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

/// Where a window ends: `now`, a time with its offset or in Unix seconds, or a day, which means its beginning in UTC.
#[derive(Clone, Copy, Debug)]
pub struct Until(pub tidewater_model::Until);

impl FromStr for Until {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "now" {
            return Ok(Self(tidewater_model::Until::Now));
        }
        let read = |text: &str| TimeFormat::default().parse(text.as_bytes()).ok();
        let time = match text.parse::<u64>() {
            // A smaller number, such as 20260331, is not meant as seconds.
            Ok(seconds) => seconds.try_into().ok().filter(|&seconds| seconds >= 100_000_000),
            Err(_) if text.contains(':') => read(text),
            Err(_) => read(&format!("{text}T00:00:00Z")),
        };
        time.map(|time| Self(tidewater_model::Until::Date(time))).ok_or_else(|| {
            format!(
                "{text:?} is not a date; give now, 2026-04-01, or a time with its offset as in 2026-03-31T23:59:59Z"
            )
        })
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

/// How many threads a worker computes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "usize")]
pub struct Threads(usize);

impl Threads {
    /// An equal share, among so many workers, of the cores that this process may use. Each thread keeps a few MiB of
    /// buffers, so there is at most one for each [`LIMIT_BYTES_MIN`] of a worker's limit.
    pub fn share_of_cores(workers: usize, limit_bytes: Option<u64>) -> std::io::Result<Self> {
        let affordable = limit_bytes.map_or(usize::MAX, |limit| (limit / LIMIT_BYTES_MIN) as usize);
        Ok(Self((std::thread::available_parallelism()?.get() / workers).min(affordable).clamp(1, LANES_MAX)))
    }

    /// From 1 to [`LANES_MAX`].
    pub fn get(self) -> usize {
        self.0
    }
}

impl TryFrom<usize> for Threads {
    type Error = String;

    fn try_from(count: usize) -> Result<Self, String> {
        let is_possible = (1..=LANES_MAX).contains(&count);
        is_possible.then_some(Self(count)).ok_or_else(|| format!("a worker has from 1 to {LANES_MAX} threads"))
    }
}

impl FromStr for Threads {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse::<usize>().unwrap_or(0).try_into()
    }
}

/// Reads a flag's value as the settings file would.
pub(crate) fn by_name<T: DeserializeOwned>(name: &str) -> Result<T, value::Error> {
    T::deserialize(name.into_deserializer())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_window_is_read_in_every_form_that_names_one_moment_and_in_no_other() {
        let read = |text: &str| text.parse::<Until>().map(|until| until.0.to_string()).ok();
        for text in ["2026-04-01", "2026-04-01T00:00:00Z", "2026-04-01T02:00:00+02:00", "1775001600"] {
            assert_eq!(read(text).as_deref(), Some("2026-04-01T00:00:00Z"), "{text}");
        }
        assert_eq!(read("now").as_deref(), Some("now"));
        for text in ["", "20260401", "1775001600000", "2026-04-01T00:00:00", "01/04/2026", "2026-02-30", "yesterday"] {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
