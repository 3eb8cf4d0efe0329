//! Holds a broker between loading its logs and asking to serve, so that what it has found can be checked first.
//!
//! Kafka has no such point of its own. But the thread that starts it logs a line just there, and waits until that has
//! been written. So a copy of that line goes to standard output, padded to more than any pipe holds, and is left unread.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};

use crate::{Error, at};

/// The line that [`SETTINGS`] put before the padding.
const ARRIVAL: &[u8] = b"loaded";
const SETTINGS: &str = include_str!("gate.properties");

/// Dropping it lets the process go on.
pub(crate) struct Gate {
    is_reached: Arc<AtomicBool>,
    _shut: Sender<()>,
}

impl Gate {
    /// Adds the line to the settings of log4j in this file, before Java has read them.
    pub fn install(settings: &Path) -> Result<(), Error> {
        let file = File::options().append(true).open(settings);
        file.and_then(|mut file| file.write_all(SETTINGS.as_bytes())).map_err(at(settings))
    }

    /// Discards a process's `output`, but stops at that line for as long as the gate exists.
    pub fn new(output: impl Read + Send + 'static) -> Self {
        let (is_reached, (shut, opened)) = (Arc::<AtomicBool>::default(), mpsc::channel());
        let shared = is_reached.clone();
        std::thread::spawn(move || {
            let mut output = BufReader::new(output);
            if output.by_ref().split(b'\n').map_while(Result::ok).any(|line| line == ARRIVAL) {
                shared.store(true, Ordering::SeqCst);
                _ = opened.recv();
            }
            io::copy(&mut output, &mut io::sink())
        });
        Self { is_reached, _shut: shut }
    }

    /// Whether every log has been loaded.
    pub fn is_reached(&self) -> bool {
        self.is_reached.load(Ordering::SeqCst)
    }
}
