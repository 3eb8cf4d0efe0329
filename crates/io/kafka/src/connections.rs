//! Keeps a connection to each address, since a handshake costs Kafka far more than a question.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_transport::Tls;

use crate::wire::{connect, read_frame, write_frame};

/// What Kafka's nodes allow each other.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(1);

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

pub(crate) struct Connections {
    pub tls: Option<Tls>,
    idle: Mutex<BTreeMap<String, Connection>>,
}

struct Connection {
    /// For setting its time limits.
    socket: TcpStream,
    stream: Box<dyn Stream>,
}

impl Connections {
    pub fn new(tls: Option<Tls>) -> Self {
        Self { tls, idle: Mutex::default() }
    }

    /// The request may arrive twice.
    pub fn exchange(&self, address: &str, request: &[u8], limit: Duration) -> io::Result<Vec<u8>> {
        let ask = |mut connection: Connection| {
            connection.socket.set_read_timeout(Some(limit))?;
            write_frame(&mut connection.stream, request)?;
            connection.stream.flush()?;
            let answer = read_frame(&mut connection.stream, u32::MAX)?;
            self.idle.lock().insert(address.into(), connection);
            io::Result::Ok(answer)
        };
        let idle = self.idle.lock().remove(address);
        match idle.map(ask) {
            Some(Ok(answer)) => Ok(answer),
            Some(Err(error)) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => Err(error),
            // Whoever was at the other end has gone, and another may have the port by now.
            Some(Err(_)) | None => {
                let socket = connect(address, HANDSHAKE_LIMIT.max(limit))?;
                socket.set_nodelay(true)?;
                let stream: Box<dyn Stream> = match &self.tls {
                    Some(tls) => Box::new(tls.connect_blocking(socket.try_clone()?)?),
                    None => Box::new(socket.try_clone()?),
                };
                ask(Connection { socket, stream })
            }
        }
    }
}
