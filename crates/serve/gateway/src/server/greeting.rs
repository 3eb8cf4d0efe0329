//! A caller's first TLS message, while it waits for its turn at a handshake.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::{Accept, TlsAcceptor};

use crate::limits::GREETING_BYTES_MAX;

/// Enough to take an ordinary greeting in one read.
const USUAL_BYTES: usize = 2 << 10;

/// It is kept as it was sent, since a long list of short names takes many times as much once it is parsed.
pub struct Greeting(Vec<u8>);

impl Greeting {
    /// Fails if the caller sends anything else, or too much.
    pub async fn read(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Self> {
        let (mut acceptor, mut bytes, mut parsed) = (Acceptor::default(), Vec::with_capacity(USUAL_BYTES), 0);
        loop {
            if parsed == bytes.len() {
                (&mut *stream).take((GREETING_BYTES_MAX - parsed) as u64).read_buf(&mut bytes).await?;
            }
            match acceptor.read_tls(&mut &bytes[parsed..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => parsed += count,
            }
            let (error, mut alert) = match acceptor.accept() {
                Ok(None) => continue,
                Ok(Some(_)) => return Ok(Self(bytes)),
                Err(refusal) => refusal,
            };
            bytes.clear();
            alert.write_all(&mut bytes)?;
            stream.write_all(&bytes).await?;
            return Err(io::Error::other(error));
        }
    }

    /// Goes on with the handshake.
    pub fn answer<S: AsyncRead + AsyncWrite + Unpin>(self, tls: &TlsAcceptor, stream: S) -> Accept<S> {
        tls.accept_with(stream, |session| {
            let mut unread = &self.0[..];
            // A session remembers its error, and the handshake then sends the alert and fails.
            while !unread.is_empty()
                && session.read_tls(&mut unread).is_ok_and(|count| count > 0)
                && session.process_new_packets().is_ok()
            {}
        })
    }
}
