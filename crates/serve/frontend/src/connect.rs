//! Joining a cluster.

use std::sync::Arc;

use tidewater_cluster::control::Control;
use tidewater_cluster::log::Appends;
use tidewater_cluster::log::LogCheck;
use tidewater_host::{Host, LogError};
use tidewater_protocol::error::ControlError;

use crate::read::Reader;
use crate::write::Writer;

/// A gateway's two doors into its cluster. They share one view of the control log, and either works without the other.
#[derive(Clone)]
pub struct Frontend {
    /// Logs records, and stores imports' chunks.
    pub writer: Writer,
    /// Answers questions from completed supersteps.
    pub reader: Reader,
}

impl Frontend {
    /// Waits, through any outage, until it has caught up with the control log.
    pub async fn connect(host: Host) -> Result<Self, ControlError> {
        let control = Control::connect(&Appends::observe(host).0).await?;
        let check = Arc::new(LogCheck::start(&control));
        let reader = Reader::start(&control, Arc::clone(&check));
        Ok(Self { writer: Writer::new(&control, check), reader })
    }

    /// To be run once by each gateway, beside its other work. It returns when the window has an end, or there is no window.
    pub async fn ensure_window_end(&self) -> Result<(), ControlError> {
        self.reader.infer_window_end().await
    }

    /// To be called when an insert is refused for want of memory. It moves the window on in the insert's stead, no
    /// faster than real time and never past the present or the window's end.
    pub async fn advance_window(&self) -> Result<(), LogError> {
        match self.reader.next_stream_time() {
            Some(time) => self.writer.advance_stream_time(time).await,
            None => Ok(()),
        }
    }
}
