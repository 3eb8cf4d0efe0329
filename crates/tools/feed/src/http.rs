//! Reaching a server of the user's own: a webhook or a schema registry.

use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::redirect::Policy;
use reqwest::{Client, StatusCode, Url};

use crate::Error;

const ANSWER_LIMIT: Duration = Duration::from_secs(30);

/// A client of `whom`. Many a URL has a secret in it, so no message repeats it.
pub(crate) fn client(whom: &str, url: &str, authorization: Option<&str>) -> Result<(Client, Url), Error> {
    let url = Url::parse(url).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    let url = url.ok_or_else(|| Error::Setup(format!("{whom} must be a URL that begins with http:// or https://")))?;
    let mut headers = HeaderMap::new();
    if let Some(authorization) = authorization {
        let value = HeaderValue::try_from(authorization.trim());
        let mut value = value.map_err(|_| Error::Setup(format!("{whom}'s authorization does not fit a header")))?;
        value.set_sensitive(true);
        headers.insert(AUTHORIZATION, value);
    }
    // Whoever redirects could send subscribers' numbers on to anyone.
    let http = Client::builder().redirect(Policy::none()).timeout(ANSWER_LIMIT).default_headers(headers).build();
    Ok((http.map_err(|error| Error::Setup(format!("cannot make a client for {whom}: {error}")))?, url))
}

/// Whether a request that got this answer may yet succeed as it is.
pub(crate) fn is_passing(status: StatusCode) -> bool {
    status.is_server_error() || matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS)
}
