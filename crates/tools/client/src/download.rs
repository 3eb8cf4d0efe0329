//! Exports as they arrive. A gateway breaks the connection if it cannot finish, so a clean end means a whole export.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::Response;
use tidewater_api::{COMPLETE_HEADER, CUTOFF_HEADER, SUPERSTEP_HEADER, Stamp, TIME_RESOLUTION_HEADER, UNSCORED_HEADER};

use crate::Error;
use crate::gateways::Gateway;

const SILENCE_LIMIT: Duration = Duration::from_secs(60);

/// An export on its way.
pub struct Download {
    gateway: String,
    response: Response,
    silence_limit: Duration,
    /// The gateway, if it may be at work for any time without a byte to send.
    searching: Option<Arc<Gateway>>,
}

impl Download {
    pub(crate) fn new(gateway: &str, response: Response) -> Self {
        Self { gateway: gateway.into(), response, silence_limit: SILENCE_LIMIT, searching: None }
    }

    /// A query may scan for long without a match, so it is waited for as long as its gateway answers probes.
    pub(crate) fn of_query(gateway: Arc<Gateway>, response: Response) -> Self {
        let download = Self::new(gateway.url(), response);
        Self { searching: Some(gateway), ..download }
    }

    /// The superstep that a table comes from.
    pub fn stamp(&self) -> Result<Stamp, Error> {
        let stamp = self.number(SUPERSTEP_HEADER).zip(self.number(CUTOFF_HEADER));
        let (superstep, cutoff) = stamp.ok_or_else(|| Error::Unexpected("it names no superstep".into()))?;
        Ok(Stamp { superstep, cutoff })
    }

    /// For a table with times, the seconds by which they may be early.
    pub fn time_resolution_s(&self) -> Option<u64> {
        self.number(TIME_RESOLUTION_HEADER)
    }

    /// False if a cap may have cut some of its counts or rows short.
    pub fn is_complete(&self) -> bool {
        !self.response.headers().contains_key(COMPLETE_HEADER)
    }

    /// Whether this is a table of scores in which a hub's 0 says nothing.
    pub fn leaves_hubs_unscored(&self) -> bool {
        self.response.headers().contains_key(UNSCORED_HEADER)
    }

    fn number(&self, header: &str) -> Option<u64> {
        self.response.headers().get(header)?.to_str().ok()?.parse().ok()
    }

    /// The next bytes, or `None` at the end.
    pub async fn next_bytes(&mut self) -> Result<Option<Bytes>, Error> {
        loop {
            if let Ok(bytes) = tokio::time::timeout(self.silence_limit, self.response.chunk()).await {
                return bytes.map_err(|error| Error::unreachable(&self.gateway, &error));
            }
            match &self.searching {
                Some(gateway) if !gateway.is_silent().await => {}
                _ => return Err(Error::Unreachable { url: self.gateway.clone(), reason: "the export stalled".into() }),
            }
        }
    }

    /// Visits every row of a CSV table of integers, such as any raw export.
    pub async fn for_each_row(self, visit: impl FnMut(&[u64])) -> Result<(), Error> {
        self.visit_rows(Option::unwrap_or_default, visit).await
    }

    /// The same for a table that may have empty cells.
    pub async fn for_each_row_with_nulls(self, visit: impl FnMut(&[Option<u64>])) -> Result<(), Error> {
        self.visit_rows(|cell| cell, visit).await
    }

    async fn visit_rows<T>(
        mut self,
        cell: impl Fn(Option<u64>) -> T,
        mut visit: impl FnMut(&[T]),
    ) -> Result<(), Error> {
        let mut in_header = true;
        let mut row = Vec::new();
        let mut number = None::<u64>;
        while let Some(bytes) = self.next_bytes().await? {
            for byte in bytes {
                match byte {
                    _ if in_header => in_header = byte != b'\n',
                    b'0'..=b'9' => {
                        number = Some(number.unwrap_or(0).wrapping_mul(10).wrapping_add((byte - b'0').into()))
                    }
                    b',' => row.push(cell(number.take())),
                    b'\n' => {
                        row.push(cell(number.take()));
                        visit(&row);
                        row.clear();
                    }
                    _ => return Err(Error::Unexpected("the table holds more than integers".into())),
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use reqwest::Method;

    use super::*;

    #[tokio::test]
    async fn a_silent_query_is_waited_for_while_its_gateway_answers() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        // It sends a row only once it has been probed, and then stops listening with the stream still open.
        let server = std::thread::spawn(move || {
            let answer = || {
                let mut stream = listener.accept().unwrap().0;
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                write!(stream, "HTTP/1.1 200 \r\n\r\n").unwrap();
                stream
            };
            let (mut query, _probe) = (answer(), answer());
            query.write_all(b"1").unwrap();
            query
        });
        let gateway = Arc::new(Gateway::new(url, reqwest::Client::new(), Default::default(), Arc::default()));
        let response = gateway.request(Method::GET, "/").send().await.unwrap();
        let mut download = Download::of_query(gateway, response);
        download.silence_limit = Duration::from_millis(10);
        assert_eq!(download.next_bytes().await.unwrap().unwrap(), "1");
        assert!(download.next_bytes().await.unwrap_err().to_string().contains("stalled"));
        server.join().unwrap();
    }
}
