//! A table of any length on its way to a client: an export, or a streamed query.

use std::sync::Arc;
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use tidewater_api::{COMPLETE_HEADER, ExportFormat};
use tidewater_frontend::Pin;

use super::pins::{Moment, Pins, in_time};
use super::table::{Cell, Column, Encoder, media_type};
use crate::budget::{Account, Lease};
use crate::http::streaming;
use crate::limits::Resource;
use crate::refusal::Refusal;
use crate::stamps::stamp_headers;

/// What is downloaded.
pub struct Table<C> {
    pub columns: Vec<Column>,
    /// Of its cells, row after row.
    pub pages: BoxStream<'static, Result<Vec<C>, Refusal>>,
    /// False if a cap may have cut any of it short.
    pub is_complete: bool,
}

/// The header of a table that is not complete.
pub fn completeness(is_complete: bool) -> Option<[(&'static str, &'static str); 1]> {
    (!is_complete).then_some([(COMPLETE_HEADER, "false")])
}

/// A download that has its share of the budget, and its superstep.
pub struct Download {
    pins: Arc<Pins>,
    account: Arc<Account>,
    moment: Moment,
    pin: Pin,
    lease: Lease,
}

impl Download {
    pub async fn admit(pins: Arc<Pins>, account: Arc<Account>, moment: Moment) -> Result<Self, Refusal> {
        let held = moment.held_pin(pins.named())?;
        let (lease, _) = pins.admit_scan(&account, Resource::Exports, moment.wanted()).await?;
        let pin = match held {
            Some(pin) => pin.ensure_held().await.map(|()| pin).map_err(|error| moment.refusal(error.into()))?,
            None => pins.new_pin(&account, moment.wanted()).await?,
        };
        Ok(Self { pins, account, moment, pin, lease })
    }

    pub fn pin(&self) -> &Pin {
        &self.pin
    }

    /// The first page is fetched while a failure can still be put in words, and the rest as the client reads.
    pub async fn begin<C: Cell>(
        self,
        format: ExportFormat,
        table: impl Future<Output = Result<Table<C>, Refusal>>,
    ) -> Result<Response, Refusal> {
        let Self { pins, account, moment, pin, lease } = self;
        let beginning = async {
            let _timer = account.scans.timer();
            let mut table = table.await?;
            Ok((table.pages.try_next().await?, table))
        };
        let (mut next_page, table) = in_time(beginning).await.map_err(|refusal| moment.refusal(refusal))?;
        let Table { columns, mut pages, is_complete } = table;
        let mut encoder = Encoder::new(format, columns)?;
        let body = streaming::stream(lease, async move |sender| {
            while let Some(page) = next_page {
                account.scans.admit(Duration::ZERO).await;
                let timer = account.scans.timer();
                let bytes = encoder.push(&page)?;
                drop(timer);
                sender.send(bytes).await?;
                // A long download keeps its pin alive for the next one.
                drop(moment.held_pin(pins.named()));
                let _timer = account.scans.timer();
                next_page = pages.try_next().await?;
            }
            sender.send(encoder.finish()?).await
        });
        let stamp = stamp_headers(pin.stamp().superstep, pin.stamp().cutoff);
        Ok((stamp, completeness(is_complete), [(CONTENT_TYPE, media_type(format))], body).into_response())
    }
}
