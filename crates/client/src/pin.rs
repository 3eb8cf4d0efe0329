//! Several exports of one superstep.

use tidewater_api::{Export, ExportOptions, Stamp, Wanted};

use crate::{Client, Download, Error};

/// One superstep, held still by one gateway until [`Pin::release`], or until it has gone unused for some minutes.
pub struct Pin {
    client: Client,
    name: String,
    /// The superstep that it holds.
    pub stamp: Stamp,
}

impl Pin {
    pub(crate) fn new(client: Client, name: String, stamp: Stamp) -> Self {
        Self { client, name, stamp }
    }

    /// Starts to download a table of this superstep.
    pub async fn export(&self, table: Export, options: &ExportOptions) -> Result<Download, Error> {
        let options = ExportOptions { pin: Some(self.name.clone()), ..options.clone() };
        self.client.export(table, &options, Wanted::LATEST).await
    }

    /// Lets the cluster free the superstep. If the gateway cannot be told, the pin lapses by itself.
    pub async fn release(self) {
        self.client.release(&self.name).await;
    }
}
