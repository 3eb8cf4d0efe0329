//! The lines of a text file, which may be gzipped.

use std::io::{BufRead, BufReader, Read};

use flate2::bufread::MultiGzDecoder;

use crate::decoder::without_line_end;
use crate::{Error, Flaw, Place};

/// No call record is this long, and a file without line ends must not fill the memory.
const LINE_BYTES_MAX: u64 = 1 << 20;
const BUFFER_BYTES: usize = 1 << 18;

/// Stands on one line at a time, and passes over blank ones.
pub(crate) struct Lines {
    input: BufReader<Box<dyn Read + Send>>,
    line: Vec<u8>,
    number: u64,
}

impl Lines {
    /// Stands before the first line.
    pub(crate) fn new(input: impl Read + Send + 'static) -> Result<Self, Error> {
        let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
        let input: Box<dyn Read + Send> = match input.fill_buf()? {
            [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(input)),
            _ => Box::new(input),
        };
        Ok(Self { input: BufReader::with_capacity(BUFFER_BYTES, input), line: Vec::new(), number: 0 })
    }

    /// Moves to the next line, if there is one.
    pub(crate) fn advance(&mut self) -> Result<bool, Error> {
        // What is appended to a file meanwhile would be the rest of an unfinished line, and must not pass for a new one.
        while self.number == 0 || self.is_finished() {
            self.line.clear();
            self.number += 1;
            if (&mut self.input).take(LINE_BYTES_MAX).read_until(b'\n', &mut self.line)? as u64 == LINE_BYTES_MAX {
                return Err(Error::Row(self.place(), Flaw::Unreadable("a line of under a megabyte")));
            }
            if self.number == 1 {
                self.remove_byte_order_mark()?;
            }
            if !self.line.trim_ascii().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Without its line end.
    pub(crate) fn text(&self) -> &[u8] {
        without_line_end(&self.line)
    }

    pub(crate) fn place(&self) -> Place {
        Place::Line(self.number)
    }

    /// Whether it has a line end. Only the last can lack one.
    pub(crate) fn is_finished(&self) -> bool {
        self.line.ends_with(b"\n")
    }

    fn remove_byte_order_mark(&mut self) -> Result<(), Error> {
        match self.line[..] {
            [0xEF, 0xBB, 0xBF, ..] => _ = self.line.drain(..3),
            [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] => return Err(Error::Utf16),
            _ => {}
        }
        Ok(())
    }
}
