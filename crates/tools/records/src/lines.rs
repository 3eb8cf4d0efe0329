//! The lines of a text file, which may be compressed, and need not be in UTF-8.

use std::io::{BufRead, BufReader, Read};
use std::str::FromStr;

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

use crate::decoder::without_line_end;
use crate::{Error, Flaw, Place};

/// No call record is this long, and a file without line ends must not fill the memory.
const LINE_BYTES_MAX: u64 = 1 << 20;
pub(crate) const BUFFER_BYTES: usize = 1 << 18;

/// The character set of a text file that has no byte-order mark.
#[derive(Clone, Copy, Debug)]
pub struct Charset(&'static encoding_rs::Encoding);

impl FromStr for Charset {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let known = encoding_rs::Encoding::for_label_no_replacement(name.as_bytes());
        known.map(Self).ok_or("an encoding is named like windows-1252, shift_jis or utf-16le")
    }
}

/// Stands on one line at a time, and passes over blank ones.
pub(crate) struct Lines {
    input: BufReader<Box<dyn Read + Send>>,
    /// The byte that ends a line.
    end: u8,
    line: Vec<u8>,
    number: u64,
}

impl Lines {
    /// Stands before the first line.
    pub(crate) fn new(mut input: impl BufRead + Send + 'static, charset: Option<Charset>) -> Result<Self, Error> {
        let unpacked: Box<dyn Read + Send> = match input.fill_buf()? {
            [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(input)),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => Box::new(zstd::Decoder::with_buffer(input)?),
            _ => Box::new(input),
        };
        // Bytes that are not UTF-8 pass unchanged, since they do no harm in a column that is not read.
        let mut text = DecodeReaderBytesBuilder::new()
            .encoding(charset.map(|charset| charset.0))
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(unpacked);
        let mut start = Vec::new();
        text.by_ref().take(BUFFER_BYTES as u64).read_to_end(&mut start)?;
        if let Some(kind) = other_format(&start) {
            return Err(Error::OtherFormat(kind));
        }
        // "CSV (Macintosh)" ends its lines with a carriage return alone.
        let end = if start.contains(&b'\r') && !start.contains(&b'\n') { b'\r' } else { b'\n' };
        let input: Box<dyn Read + Send> = Box::new(std::io::Cursor::new(start).chain(text));
        Ok(Self { input: BufReader::with_capacity(BUFFER_BYTES, input), end, line: Vec::new(), number: 0 })
    }

    /// Moves to the next line, if there is one.
    pub(crate) fn advance(&mut self) -> Result<bool, Error> {
        // What is appended to a file meanwhile would be the rest of an unfinished line, and must not pass for a new one.
        while self.number == 0 || self.is_finished() {
            self.line.clear();
            self.number += 1;
            if (&mut self.input).take(LINE_BYTES_MAX).read_until(self.end, &mut self.line)? as u64 == LINE_BYTES_MAX {
                return Err(Error::Row(self.place(), Flaw::Unreadable("a line of under a megabyte")));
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
        self.line.last() == Some(&self.end)
    }
}

/// What a file that is not text is, and what to do about it.
fn other_format(start: &[u8]) -> Option<&'static str> {
    Some(match start {
        [b'P', b'K', 3, 4, ..] => "a spreadsheet's workbook or another zip archive; save it as CSV, or unpack it",
        [0xd0, 0xcf, 0x11, 0xe0, ..] => "an Excel workbook; save it as CSV",
        [b'B', b'Z', b'h', b'1'..=b'9', b'1', b'A', ..] => "compressed with bzip2; unpack it, or use gzip or zstd",
        [0xfd, b'7', b'z', b'X', b'Z', ..] => "compressed with xz; unpack it, or use gzip or zstd",
        [0x04, 0x22, 0x4d, 0x18, ..] => "compressed with LZ4; unpack it, or use gzip or zstd",
        [0xff, 0x06, 0, 0, b's', b'N', ..] => "compressed with Snappy; unpack it, or use gzip or zstd",
        [b'7', b'z', 0xbc, 0xaf, ..] | [b'R', b'a', b'r', b'!', 0x1a, ..] => "a compressed archive; unpack it",
        [b'O', b'b', b'j', 1, ..] => "Avro; export it as Parquet, CSV or JSON lines",
        [b'A', b'R', b'R', b'O', b'W', b'1', ..] => "Arrow; export it as Parquet, CSV or JSON lines",
        [b'P', b'A', b'R', b'1', ..] => "Parquet, which is read only as an uncompressed file of calls",
        _ if start.get(257..263).is_some_and(|it| it == b"ustar\0" || it == b"ustar ") => "a tar archive; unpack it",
        _ if start.iter().take(4).any(|&byte| byte == 0) => {
            "not text in UTF-8; if it is UTF-16 without a byte-order mark, save it as UTF-8, or for calls give --encoding utf-16le"
        }
        _ => return None,
    })
}
