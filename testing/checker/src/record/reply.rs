//! Taking a gateway's answer apart. Whatever is not in the documented shape is garbled, which is a violation.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::Body;
use ureq::http::Response;

use crate::history::{Failure, Held, Tag};

/// An answer that arrived whole.
pub struct Reply {
    pub status: u16,
    retry_after: bool,
    pub tag: Option<Tag>,
    body: Vec<u8>,
}

impl Reply {
    pub fn receive(mut response: Response<Body>) -> Result<Self, ureq::Error> {
        let number = |name| response.headers().get(name)?.to_str().ok()?.parse::<u64>().ok();
        let tag = number("Tidewater-Superstep").zip(number("Tidewater-Cutoff"));
        Ok(Self {
            status: response.status().as_u16(),
            retry_after: number("Retry-After").is_some(),
            tag: tag.map(|(superstep, cutoff)| Tag { superstep, cutoff }),
            body: response.body_mut().with_config().limit(u64::MAX).read_to_vec()?,
        })
    }

    pub fn accepted(self) -> Result<Self, Failure> {
        if self.status == 200 {
            return Ok(self);
        }
        let body = String::from_utf8_lossy(&self.body).into();
        Err(Failure::Refused { status: self.status, retry_after: self.retry_after, body })
    }

    pub fn tag(&self) -> Result<Tag, Failure> {
        self.tag.ok_or_else(|| Failure::Garbled("the headers name no superstep".into()))
    }

    /// JSON answers name their superstep in the headers and again in the body.
    pub fn tag_twice(&self) -> Result<Tag, Failure> {
        match (self.tag()?, self.json::<Tag>()?) {
            (headers, body) if headers == body => Ok(body),
            (headers, body) => Err(Failure::Garbled(format!("the headers say {headers:?} and the body {body:?}"))),
        }
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Failure> {
        let garbled = |error| Failure::Garbled(format!("{error} in {}", String::from_utf8_lossy(&self.body)));
        serde_json::from_slice(&self.body).map_err(garbled)
    }

    pub fn rows<T: DeserializeOwned>(&self) -> Result<Vec<T>, Failure> {
        let rows: Result<_, _> = csv::Reader::from_reader(&self.body[..]).deserialize().collect();
        rows.map_err(|error| Failure::Garbled(error.to_string()))
    }

    pub fn subscribers(&self) -> Result<Vec<Held>, Failure> {
        #[derive(Deserialize)]
        struct Holder {
            worker: u32,
        }
        Ok(self.rows()?.into_iter().zip(self.rows()?.into_iter().map(|Holder { worker }| worker)).collect())
    }
}
