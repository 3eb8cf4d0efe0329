//! A node's way to the real log, which holds every answer against the record.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use tidewater_host::{Entry, Log, LogError, LogName, LogReader, Runtime, race};
use tidewater_model::Position;
use tidewater_quorum::Client;

use super::addresses;
use crate::world::log::LogClient;
use crate::world::network::SimNetwork;
use crate::world::{Parties, RECORDS_READ};

pub(in crate::world) struct RecordedClient {
    real: Client,
    /// The way to the record, which takes over if a script falsifies that.
    model: LogClient,
}

impl RecordedClient {
    pub(in crate::world) fn new(model: LogClient, runtime: Arc<dyn Runtime>) -> Self {
        let LogClient { world, party, log } = &model;
        let name = if log.party == Parties::UPDATES { LogName::Updates } else { LogName::Control };
        let network = SimNetwork::of_log(world, *party, Some(log.party));
        Self { real: Client::new("", addresses(), name, runtime, network, world.rng().u64(..)), model }
    }

    async fn either<T>(
        &self,
        real: impl Future<Output = Result<T, LogError>>,
        model: impl Future<Output = Result<T, LogError>>,
    ) -> Result<T, LogError> {
        let seats = &self.model.world.seats;
        if !seats.are_in_use() {
            return model.await;
        }
        race(seats.given_up().map(|()| Err(LogError::Unavailable("no answer".into()))), real).await
    }
}

#[async_trait]
impl Log for RecordedClient {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        let real = async {
            if let Some(refusal) = self.model.refusal(&payload) {
                return self.real.end_hint().await.and(Err(refusal));
            }
            let (record, end) = (&self.model.log, self.model.log.end());
            let position = self.real.append(payload.clone()).await?;
            assert!(position > end, "an append got position {position}, though {end} was committed before it began");
            assert!(record.record(position).await == payload, "another record was acknowledged at position {position}");
            Ok(position)
        };
        self.either(real, self.model.append(payload.clone())).await
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        self.either(self.real.end_hint(), self.model.end_hint()).await
    }

    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        let real = async {
            // A script mutes a node to keep it from any proof of the end.
            if self.model.is_muted() {
                return self.append(filler.clone()).await;
            }
            let end = self.model.log.end();
            let proven = self.real.proven_end(filler.clone()).await?;
            assert!(proven >= end, "the end was proven to be {proven}, though {end} was committed before");
            Ok(proven)
        };
        self.either(real, self.model.proven_end(filler.clone())).await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.either(self.real.check_appends(), self.model.check_appends()).await
    }

    async fn is_filling(&self) -> bool {
        self.model.world.seats.are_in_use() && self.real.is_filling().await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        let real = Some(self.real.read_after(position));
        Box::new(RecordedReader { model: self.model.clone(), position, real, fetched: None, after_real: None })
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        let real = async {
            self.real.trim_before(position).await?;
            self.model.log.trim(&self.model.world, position);
            Ok(())
        };
        self.either(real, self.model.trim_before(position)).await
    }
}

struct RecordedReader {
    model: LogClient,
    position: Position,
    real: Option<Box<dyn LogReader>>,
    /// What the real log has given, until it is on record too.
    fetched: Option<Entry>,
    after_real: Option<Box<dyn LogReader>>,
}

#[async_trait]
impl LogReader for RecordedReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let Self { model, position, real, fetched, after_real } = self;
        let LogClient { world, log, .. } = &*model;
        if let Some(reader) = real {
            let reading = async {
                if fetched.is_none() {
                    *fetched = Some(reader.next().await?);
                }
                let payload = log.record(*position + 1).await;
                let due = Entry { position: *position + 1, payload };
                assert!(fetched.take().as_ref() == Some(&due), "a reader got another record at {}", due.position);
                world.observer.count(RECORDS_READ, log.party == Parties::UPDATES);
                *position += 1;
                Ok(due)
            };
            match race(world.seats.given_up().map(|()| None), reading.map(Some)).await {
                Some(outcome) => return outcome,
                None => *real = None,
            }
        }
        after_real.get_or_insert_with(|| model.read_after(*position)).next().await
    }
}
