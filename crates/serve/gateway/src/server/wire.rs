//! A connection's bytes, as they pass between the threads that serve it.

use std::os::fd::AsFd;
use std::pin::Pin;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::server::TlsStream;

/// It fails once its client has taken nothing for too long.
pub type Socket = Pin<Box<TimeoutWriter<TcpStream>>>;

/// A socket, with or without TLS.
pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn tcp(&mut self) -> &mut TcpStream;
}

impl Transport for Socket {
    fn tcp(&mut self) -> &mut TcpStream {
        self.as_mut().get_pin_mut().get_mut()
    }
}

impl Transport for Box<TlsStream<Socket>> {
    fn tcp(&mut self) -> &mut TcpStream {
        self.get_mut().0.tcp()
    }
}

pub struct Wire<Stream> {
    pub stream: Stream,
    /// What has been taken from the stream, and not yet answered. It begins with a request.
    pub unread: BytesMut,
}

impl<Stream: Transport> Wire<Stream> {
    /// Has the present runtime watch the socket. If descriptors are short, the last one goes on with that, which is only slower.
    pub fn move_here(&mut self) {
        let tcp = self.stream.tcp();
        if let Ok(moved) = tcp.as_fd().try_clone_to_owned().and_then(|copy| TcpStream::from_std(copy.into())) {
            *tcp = moved;
        }
    }
}
