//! One method for each operation of the API.
//!
//! Sending a write twice does what sending it once does. The `limit` of an analyst's read is from 1 to 1,024, and an
//! unknown subscriber or label gives `None`.

mod endpoints;
mod queries;
mod rules;
mod undo;
pub(crate) mod writes;

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::de::DeserializeOwned;
use tidewater_api::{
    Acknowledgement, Activities, Advance, Advanced, AlertPlace, BINARY, BatchAcknowledgement, Closing, Community,
    Comparison, ComparisonWanted, Contacts, Explanation, Export, ExportOptions, Found, HandOver, Hold, HoldEnd,
    IdsWanted, ImportBeginning, ImportEnd, ImportSpans, ImportedFiles, ImportsSaved, Interest, LogEnd, Marked,
    MigrationCap, Neighbourhoods, Number, Orders, PartOfImport, Pinned, Profile, ProgramSwitch, Reasons, Recomputation,
    ReservedIds, Retirement, Review, Ring, Rings, Screening, Serving, ShadowOrder, Skip, Skipped, SourceList,
    SourceQuery, SourceStatus, Stamp, Stamped, Status, StoredChunk, Subscriber, Subscription, Suspects, Trust, Wanted,
};
use tidewater_model::{Bounds, BulkChunk, ClusterId, Import, Position, Source, Superstep, Until, VertexId};

use crate::gateways::Gateways;
use crate::session::{ANSWER_LIMIT, Session, answer_limit};
use crate::{Alerts, Credentials, Download, Error, Log, Pin};

const CHECKPOINT_POLL: Duration = Duration::from_millis(250);
/// A chunk is tens of megabytes, which go to the store and back.
const CHUNK_LIMIT: Duration = Duration::from_secs(120);

/// A gateway that has just started takes a moment to read the clocks.
const CLOCKS_PATIENCE: Duration = Duration::from_secs(10);
const CLOCKS_POLL: Duration = Duration::from_millis(100);

const RECOMPUTATION_LIMIT: Duration = Duration::from_secs(1_200);
/// A gateway may work this long at explaining every member of a ring.
const EVIDENCE_LIMIT: Duration = Duration::from_secs(30);
/// Pinning takes a superstep of its own, which may be a long one.
const PINNING_LIMIT: Duration = Duration::from_secs(30);
/// A pin that was lost with a worker or with its gateway does not come back, so waiting long is no use.
const PINNED_PATIENCE: Duration = Duration::from_secs(3);

/// A way into one cluster. Clones share their connections, and the latest superstep that any of them has seen.
///
/// It keeps to the cluster that answers first. After a restore, every request fails with [`Error::OtherCluster`].
///
/// ```
/// use std::time::Duration;
///
/// use tidewater_client::{Client, Wanted};
///
/// # tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
/// // Nothing listens there, so the one attempt fails, in a way that is worth retrying.
/// let client = Client::new(["http://127.0.0.1:1"])?.with_patience(Duration::ZERO);
/// assert!(client.status(Wanted::LATEST).await.is_err_and(|error| error.is_temporary()));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// # })?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Client {
    session: Session,
}

impl Client {
    /// A client for the gateways at these URLs. It connects on first use, and tries each request for up to a minute.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::with_credentials(urls, &Credentials::default())
    }

    /// The same, for a cluster that uses tokens or its own certificates.
    pub fn with_credentials(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: &Credentials,
    ) -> Result<Self, Error> {
        Ok(Self { session: Session::new(Gateways::new(urls, credentials)?) })
    }

    /// A clone that goes on retrying for this long. With zero it makes one attempt, so that every refusal shows.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { session: self.session.with_patience(patience) }
    }

    /// A clone that may write and close the sources of a feed of calls. An id that it uses there is lost to that feed.
    pub fn for_feed(&self) -> Self {
        Self { session: self.session.for_feed() }
    }

    /// The cluster that this client keeps to, once any gateway has answered.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.session.cluster()
    }

    /// A client for the same gateways that has seen nothing yet, and so takes whichever cluster answers.
    pub fn anew(&self) -> Self {
        Self { session: self.session.for_cluster(None) }
    }

    /// The same, but only for this cluster: the one from which a saved superstep or position came.
    pub fn for_cluster(&self, cluster: ClusterId) -> Self {
        Self { session: self.session.for_cluster(Some(cluster)) }
    }

    /// A clone for each gateway, which uses no other.
    pub fn for_each_gateway(&self) -> impl Iterator<Item = Self> {
        self.session.for_each_gateway().map(|session| Self { session })
    }

    /// Puts what [`BulkChunk::pack`] made into the cluster's store. Chunks may be stored in any order.
    pub async fn store_chunk(&self, chunk: &BulkChunk, object: Bytes) -> Result<StoredChunk, Error> {
        let path = format!("/v1/imports/chunks?source={}&seq={}", chunk.source, chunk.seq);
        self.session.post(&path, BINARY, object, CHUNK_LIMIT).await
    }

    /// Gives a stored chunk its place in the log, which makes it apply.
    pub async fn log_chunk(&self, chunk: &StoredChunk) -> Result<Position, Error> {
        self.log_chunk_as(chunk, PartOfImport::default()).await
    }

    pub(crate) async fn log_chunk_as(&self, chunk: &StoredChunk, import: PartOfImport) -> Result<Position, Error> {
        let answer: BatchAcknowledgement =
            self.session.post_json(&part_of("/v1/imports", import), chunk, CHUNK_LIMIT).await?;
        self.session.warnings().note(&answer);
        Ok(answer.position)
    }

    pub(crate) async fn begin_import(
        &self,
        Import { sources, rows, latest }: Import,
        in_batches: bool,
    ) -> Result<Position, Error> {
        let beginning = ImportBeginning { sources, rows, latest, in_batches };
        let answer: Acknowledgement = self.session.post_json("/v1/imports/begin", &beginning, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// Returns once all imports so far are durable: at once, or when checkpoints hold them if the log may have no copy.
    pub async fn await_saved_imports(&self) -> Result<(), Error> {
        self.await_saved_import_of(u64::MAX).await
    }

    /// The same for one that has declared at most so many rows. The log has a copy of a small one.
    pub async fn await_saved_import_of(&self, rows: u64) -> Result<(), Error> {
        let ask = async || -> Result<ImportsSaved, Error> {
            let path = &format!("/v1/imports/saved?rows={rows}");
            self.session.persist(ANSWER_LIMIT, |at| async move { at.fetch(at.request(Method::GET, path)).await }).await
        };
        let ImportsSaved { logged, mut saved } = ask().await?;
        while saved < logged {
            tokio::time::sleep(CHECKPOINT_POLL).await;
            saved = ask().await?.saved;
        }
        Ok(())
    }

    pub(crate) async fn end_import(&self, import: Position) -> Result<Acknowledgement, Error> {
        self.session.post_json("/v1/imports/end", &ImportEnd { import }, ANSWER_LIMIT).await
    }

    /// Which seconds files and streams have supplied, as of all that was acknowledged and the position `min_cutoff`.
    pub async fn import_spans(&self, min_cutoff: Position) -> Result<ImportSpans, Error> {
        let path = &format!("/v1/imports/spans?min_cutoff={min_cutoff}");
        self.session.persist(ANSWER_LIMIT, |at| async move { at.fetch(at.request(Method::GET, path)).await }).await
    }

    /// Says which files some sources stand for. Only the [list of sources](Self::sources) shows whether it took effect.
    pub async fn note_files(&self, files: &ImportedFiles) -> Result<Position, Error> {
        let answer: Acknowledgement = self.session.post_json("/v1/imports/files", files, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// Stores a [node](tidewater_model::IndexNode) of a file's index, which must be done before it is [noted](Self::note_files).
    pub async fn store_index(&self, source: &Source, node: Bytes) -> Result<(), Error> {
        self.session.post(&format!("/v1/imports/indexes?source={source}"), BINARY, node, CHUNK_LIMIT).await
    }

    /// Downloads an object of an index, by its [name](tidewater_model::NodeRef::name). It is not checked.
    pub async fn index_segment(&self, name: &str) -> Result<Bytes, Error> {
        let fetching = self.session.persist(CHUNK_LIMIT, |at| async move {
            at.fetch_bytes(at.request(Method::GET, "/v1/imports/indexes").query(&[("name", name)])).await
        });
        fetching.await
    }

    /// The names of all such objects in the store.
    pub async fn index_names(&self) -> Result<Vec<String>, Error> {
        self.session
            .persist(CHUNK_LIMIT, |at| async move { at.fetch(at.request(Method::GET, "/v1/admin/indexes")).await })
            .await
    }

    /// An attempt that was given up may lie in a frozen gateway, and be carried out much later. So each holds only if no
    /// other order has come since it was made, and only a client that still waits makes it again.
    async fn order<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        order: &impl serde::Serialize,
    ) -> Result<T, Error> {
        loop {
            let session = self.session.at_orders_revision(self.serving().await?.orders_revision);
            match session.post_json(path, order, ANSWER_LIMIT).await {
                Err(Error::Refused(problem)) if problem.status == 412 => {}
                outcome => return outcome,
            }
        }
    }

    /// Leaves a worker out of the cluster, or with `retired` false lets it back in.
    pub async fn retire(&self, worker: &str, retired: bool) -> Result<Orders, Error> {
        self.order("/v1/admin/retire", &Retirement { worker: worker.into(), retired }).await
    }

    /// Switches a program off, or has it tried again. The status says when it is on.
    pub async fn switch_program(&self, program: &str, on: bool) -> Result<ProgramSwitch, Error> {
        self.order("/v1/admin/program", &ProgramSwitch { program: program.into(), on }).await
    }

    /// Caps what each worker spends on migration. 0 pauses it, and `None` lifts the cap.
    pub async fn cap_migration(&self, bytes_per_s: Option<u64>) -> Result<Orders, Error> {
        self.order("/v1/admin/migration", &MigrationCap { bytes_per_s }).await
    }

    /// Has a halted cluster go on, for ever, without the position that it cannot read. Returns all that was skipped.
    pub async fn skip(&self, position: Position, accept_loss: bool) -> Result<Vec<Skipped>, Error> {
        self.session.post_json("/v1/admin/skip", &Skip { position, accept_loss }, ANSWER_LIMIT).await
    }

    /// The programs that are served, and the shadow if there is one.
    pub async fn serving(&self) -> Result<Serving, Error> {
        let asking = self.session.persist(ANSWER_LIMIT, |gateway| async move {
            gateway.fetch(gateway.request(Method::GET, "/v1/admin/shadow")).await
        });
        asking.await
    }

    /// Makes a replica a shadow. It returns before that has caught up.
    pub async fn start_shadow(&self, order: &ShadowOrder) -> Result<Serving, Error> {
        self.order("/v1/admin/shadow/start", order).await
    }

    /// Has the shadow serve the present programs again.
    pub async fn stop_shadow(&self) -> Result<Serving, Error> {
        self.order("/v1/admin/shadow/stop", &()).await
    }

    /// Has readers answered from the shadow, once it is in step.
    pub async fn promote_shadow(&self) -> Result<Serving, Error> {
        self.order("/v1/admin/shadow/promote", &()).await
    }

    /// How the shadow's results differ from the served ones, among at most so many subscribers.
    pub async fn compare_shadow(&self, subscribers: Option<u64>) -> Result<Comparison, Error> {
        self.compare_shadow_by(&ComparisonWanted { subscribers, ..ComparisonWanted::default() }).await
    }

    /// The same, and with outcomes, which of the two scores is better.
    pub async fn compare_shadow_by(&self, wanted: &ComparisonWanted) -> Result<Comparison, Error> {
        self.session.post_json("/v1/admin/shadow/compare", wanted, RECOMPUTATION_LIMIT).await
    }

    /// Has a replica served again although its results have differed from another's.
    pub async fn trust(&self, replica: usize) -> Result<Trust, Error> {
        self.order("/v1/admin/trust", &Trust { replica }).await
    }

    /// Moves the end of the window. [`Until::Now`] also says that the cluster's clocks are right, however far they are from
    /// the last time that it knew.
    pub async fn advance(&self, until: Until) -> Result<Advanced, Error> {
        self.advance_with(Advance { until: until.into(), forget_leaps: false }).await
    }

    /// The same, with every option.
    pub async fn advance_with(&self, order: Advance) -> Result<Advanced, Error> {
        self.order("/v1/admin/advance", &order).await
    }

    /// Has the cluster compute everything from scratch, and returns digests of its results before and after.
    pub async fn recompute(&self) -> Result<Recomputation, Error> {
        self.session.post_json("/v1/admin/recompute", &(), RECOMPUTATION_LIMIT).await
    }

    /// Makes every `seq` below `below` count as seen, for good. Wait for the acknowledgements of those that were sent.
    pub async fn close(&self, source: Source, below: u64) -> Result<Position, Error> {
        self.post_closing(Closing { source, below: Some(below), runs: Vec::new() }).await
    }

    /// Makes the ids in these runs count as seen, for good, and no others. One request holds from 1 to 10,000.
    pub async fn close_runs(&self, source: Source, runs: &[RangeInclusive<u64>]) -> Result<Position, Error> {
        let runs = runs.iter().map(|run| [*run.start(), *run.end()]).collect();
        self.post_closing(Closing { source, below: None, runs }).await
    }

    async fn post_closing(&self, closing: Closing) -> Result<Position, Error> {
        let answer: Acknowledgement = self.session.post_json("/v1/sources/close", &closing, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// Gets so many ids that nothing else has had. Any that are left unused stay a gap.
    pub async fn reserve(&self, count: u32) -> Result<ReservedIds, Error> {
        self.session.post_json("/v1/sources/reserve", &IdsWanted { count }, ANSWER_LIMIT).await
    }

    /// Gives a source to the token of this name.
    pub async fn hand_over(&self, source: Source, token: &str) -> Result<Position, Error> {
        let order = HandOver { source, token: token.into(), as_of: Some(self.log_end().await?.position) };
        let answer: Acknowledgement = self.session.post_json("/v1/admin/hand-over", &order, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// The sources whose names begin with `prefix`, as of the position `min_cutoff` or later.
    pub async fn sources(&self, prefix: Option<Source>, min_cutoff: Position) -> Result<Vec<SourceStatus>, Error> {
        Ok(self.sources_as_of(prefix, min_cutoff).await?.1)
    }

    /// The same, with a position that all of the list reflects. Parts of a long list may reflect later ones.
    pub async fn sources_as_of(
        &self,
        prefix: Option<Source>,
        min_cutoff: Position,
    ) -> Result<(Position, Vec<SourceStatus>), Error> {
        let (mut query, mut sources) = (SourceQuery { prefix, after: None, min_cutoff }, Vec::new());
        let mut position = Position::MAX;
        loop {
            let asked = &query;
            let page = self.session.persist(ANSWER_LIMIT, |gateway| async move {
                gateway.fetch(gateway.request(Method::GET, "/v1/sources").query(asked)).await
            });
            let page: SourceList = page.await?;
            sources.extend(page.sources);
            position = position.min(page.position);
            if page.next.is_none() {
                return Ok((position, sources));
            }
            query.after = page.next;
        }
    }

    /// What the cluster's first program, which must be a score, says of a subscriber, if the graph has it.
    pub async fn subscriber(&self, id: VertexId, wanted: Wanted) -> Result<Stamped<Option<Subscriber>>, Error> {
        self.results(id, None, wanted).await
    }

    /// A number's score, which is 0 if the graph does not have it. Gateways answer this from their own memory, so it is
    /// the read to make for every call.
    pub async fn screen(&self, id: VertexId, wanted: Wanted) -> Result<Stamped<Screening>, Error> {
        self.session.read(&format!("/v1/screen/id:{id}"), &[], wanted).await
    }

    /// The same for a number as it was dialled, such as `+44 7700 900123` or, in the gateways' region, `07700900123`.
    pub async fn screen_dialled(&self, number: &str, wanted: Wanted) -> Result<Stamped<Screening>, Error> {
        let escaped = number.bytes().map(|byte| match byte {
            b'0'..=b'9' | b'+' => char::from(byte).to_string(),
            _ => format!("%{byte:02X}"),
        });
        self.session.read(&format!("/v1/screen/{}", String::from_iter(escaped)), &[], wanted).await
    }

    /// What any program says of a vertex, by default the cluster's first. `T` has the program's columns as fields.
    pub async fn results<T: DeserializeOwned>(
        &self,
        id: VertexId,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        let query = program.map(|name| ("program", name));
        self.session.find(&format!("/v1/subscribers/id:{id}"), query.as_slice(), wanted).await
    }

    /// The head of the ring list.
    pub async fn rings(&self, limit: usize, wanted: Wanted) -> Result<Stamped<Vec<Ring>>, Error> {
        let answer = self.session.read::<Rings>("/v1/rings", &[("limit", &limit.to_string())], wanted).await?;
        Ok(answer.map(|list| list.rings))
    }

    /// The state of the cluster.
    pub async fn status(&self, wanted: Wanted) -> Result<Stamped<Status>, Error> {
        self.session.read("/v1/status", &[], wanted).await
    }

    /// The same, with each worker's figures.
    pub async fn status_by_worker(&self, wanted: Wanted) -> Result<Stamped<Status>, Error> {
        self.session.read("/v1/status", &[("workers", "true")], wanted).await
    }

    /// The same, with how many alerts each threshold would have raised.
    pub async fn status_with_rises(&self, wanted: Wanted) -> Result<Stamped<Status>, Error> {
        self.session.read("/v1/status", &[("rises", "true")], wanted).await
    }

    /// The dates that the cluster takes, or `None` if it has no window. While the gateway cannot tell, this waits a
    /// little, and then fails with an error that is [temporary](Error::is_temporary).
    pub async fn bounds(&self) -> Result<Option<Bounds>, Error> {
        let began = tokio::time::Instant::now();
        loop {
            let status = self.status(Wanted::LATEST).await?.value;
            if status.window_s.is_none() || status.window_end.is_some() {
                return Ok(status.bounds());
            }
            if began.elapsed() >= CLOCKS_PATIENCE {
                return Err(Error::ClocksInDoubt);
            }
            tokio::time::sleep(CLOCKS_POLL).await;
        }
    }

    /// The last state that some gateway knows, for when none can confirm that its own is the latest. Unlike any other
    /// read, it may be older than what another client has been shown.
    pub async fn last_known_status(&self, by_worker: bool) -> Result<Stamped<Status>, Error> {
        let asking = self.session.persist(answer_limit(Wanted::LATEST), |at| async move {
            let floor = [("min_superstep", self.session.not_behind(Wanted::LATEST).min_superstep)];
            at.fetch(at.request(Method::GET, "/v1/status").query(&floor).query(&[("workers", by_worker)])).await
        });
        asking.await
    }

    /// A model that the cluster runs, by the digest that the status gives, read as JSON.
    pub async fn model<T: DeserializeOwned>(&self, digest: &str) -> Result<T, Error> {
        let path = &format!("/v1/models/{digest}");
        let fetching = self
            .session
            .persist(ANSWER_LIMIT, |gateway| async move { gateway.fetch(gateway.request(Method::GET, path)).await });
        fetching.await
    }

    /// The same as text, which need not be JSON.
    pub async fn model_text(&self, digest: &str) -> Result<String, Error> {
        let path = &format!("/v1/models/{digest}");
        let fetching = self.session.persist(ANSWER_LIMIT, |gateway| async move {
            gateway.fetch_bytes(gateway.request(Method::GET, path)).await
        });
        let bytes = fetching.await?;
        String::from_utf8(bytes.into()).map_err(|error| Error::Unexpected(error.to_string()))
    }

    /// Starts to download a table of one superstep.
    pub async fn export(&self, table: Export, options: &ExportOptions, wanted: Wanted) -> Result<Download, Error> {
        let path = &format!("/v1/export/{}", table.name());
        let download = self.session.persist(answer_limit(wanted) + PINNING_LIMIT, |gateway| async move {
            let wanted = if options.pin.is_some() { wanted } else { self.session.not_behind(wanted) };
            let request = gateway.request(Method::GET, path).query(options).query(&wanted);
            Ok(Download::new(gateway.url(), gateway.send(request).await?))
        });
        self.noted(download.await?)
    }

    /// Keeps later reads from going behind a download's superstep.
    fn noted(&self, download: Download) -> Result<Download, Error> {
        let Stamp { superstep, cutoff } = download.stamp()?;
        self.session.saw(superstep, cutoff);
        Ok(download)
    }

    /// Tries once to release a pin. If the gateway cannot be told, the pin lapses by itself.
    pub(crate) async fn release(&self, pin: &str) {
        let (path, once) = (&format!("/v1/pins/{pin}"), self.session.with_patience(Duration::ZERO));
        once.persist(ANSWER_LIMIT, |at| async move { at.send(at.request(Method::DELETE, path)).await }).await.ok();
    }

    /// Holds a superstep still, so that several exports agree.
    pub async fn pin(&self, wanted: Wanted) -> Result<Pin, Error> {
        Ok(self.pin_with(&[], wanted).await?.0)
    }

    /// The same from one replica. It also returns whether the second copies of the results are the same as the first.
    pub async fn pin_to_check(&self, replica: usize, wanted: Wanted) -> Result<(Pin, bool), Error> {
        self.pin_with(&[("check_replica", replica)], wanted).await
    }

    async fn pin_with(&self, query: &[(&str, usize)], wanted: Wanted) -> Result<(Pin, bool), Error> {
        let pin = self.session.persist(answer_limit(wanted) + PINNING_LIMIT, |gateway| async move {
            let request =
                gateway.request(Method::POST, "/v1/pins").query(query).query(&self.session.not_behind(wanted));
            let Stamped { superstep, cutoff, value: Pinned { pin, copies_agree } } = gateway.fetch(request).await?;
            self.session.saw(superstep, cutoff);
            let client = Self { session: self.session.only(gateway, PINNED_PATIENCE) };
            Ok((Pin::new(client, pin, Stamp { superstep, cutoff }), copies_agree == Some(true)))
        });
        pin.await
    }

    /// Up to 10,000 subscribers, all from one superstep.
    pub async fn lookup(&self, ids: &[VertexId], wanted: Wanted) -> Result<Stamped<Found>, Error> {
        self.session.ask_about(ids, "/v1/lookup", wanted).await
    }

    /// The same for one program's columns.
    pub async fn lookup_for<P: DeserializeOwned>(
        &self,
        program: &str,
        ids: &[VertexId],
        wanted: Wanted,
    ) -> Result<Stamped<Found<P>>, Error> {
        self.session.ask_about(ids, &format!("/v1/lookup?program={program}"), wanted).await
    }

    /// The degrees of up to 10,000 subscribers, and the first `limit` contacts of each, which may be 0.
    /// The ids times the limit must not be over [`NEIGHBOURS_MAX`](tidewater_api::NEIGHBOURS_MAX).
    pub async fn neighbourhoods(
        &self,
        ids: &[VertexId],
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Neighbourhoods>, Error> {
        self.session.ask_about(ids, &format!("/v1/neighbourhoods?limit={limit}"), wanted).await
    }

    /// The activities of up to [`ACTIVITY_IDS_MAX`](tidewater_api::ACTIVITY_IDS_MAX) subscribers, and who shares their handsets.
    pub async fn activities(&self, ids: &[VertexId], wanted: Wanted) -> Result<Stamped<Activities>, Error> {
        self.session.ask_about(ids, "/v1/activities", wanted).await
    }

    /// The unflagged subscribers with the highest scores.
    pub async fn suspects(&self, limit: usize, wanted: Wanted) -> Result<Stamped<Vec<Profile>>, Error> {
        let answer = self.session.read::<Suspects>("/v1/suspects", &[("limit", &limit.to_string())], wanted).await?;
        Ok(answer.map(|list| list.suspects))
    }

    /// The unmarked subscribers whose verdicts would teach a model most.
    pub async fn review(&self, limit: usize, wanted: Wanted) -> Result<Stamped<Review>, Error> {
        self.session.read("/v1/review", &[("limit", &limit.to_string())], wanted).await
    }

    /// A page of a subscriber's contacts. The first is `from` 0, and each says where the next starts.
    pub async fn contacts(
        &self,
        id: VertexId,
        from: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Contacts>>, Error> {
        let query = [("from", &*from.to_string()), ("limit", &*limit.to_string())];
        self.session.find(&format!("/v1/subscribers/id:{id}/contacts"), &query, wanted).await
    }

    /// The parts of a subscriber's score, with the `limit` contacts that contribute most.
    pub async fn explain(
        &self,
        id: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Explanation>>, Error> {
        self.session
            .find(&format!("/v1/subscribers/id:{id}/explanation"), &[("limit", &limit.to_string())], wanted)
            .await
    }

    /// Why any score is what it is, in sentences that each name at most `limit` contacts.
    pub async fn reasons(
        &self,
        id: VertexId,
        program: Option<&str>,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Reasons>>, Error> {
        let limit = limit.to_string();
        let query = Vec::from_iter(program.map(|name| ("program", name)).into_iter().chain([("limit", &*limit)]));
        self.session.find(&format!("/v1/subscribers/id:{id}/explanation"), &query, wanted).await
    }

    /// A number's mark, with who set it, when and why.
    pub async fn mark_of(&self, id: VertexId, wanted: Wanted) -> Result<Stamped<Marked>, Error> {
        self.session.read(&format!("/v1/subscribers/id:{id}/mark"), &[], wanted).await
    }

    /// The members of the community with this label, and the calls among them.
    pub async fn ring(
        &self,
        label: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Community>>, Error> {
        self.session.find(&format!("/v1/rings/{label}"), &[("limit", &limit.to_string())], wanted).await
    }

    /// The same for the community that a subscriber is in, whatever its label has become.
    pub async fn ring_of(
        &self,
        id: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Community>>, Error> {
        self.session.find(&format!("/v1/subscribers/id:{id}/ring"), &[("limit", &limit.to_string())], wanted).await
    }

    /// A subscriber's community with the reasons for every member's score, all from one superstep.
    /// `T` is [`Evidence`](tidewater_api::Evidence), or a JSON value to keep every column of the program.
    pub async fn evidence_of<T: DeserializeOwned>(
        &self,
        id: VertexId,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        self.evidence_at(&format!("/v1/subscribers/id:{id}/evidence"), program, wanted).await
    }

    /// The same for the community with this label.
    pub async fn evidence<T: DeserializeOwned>(
        &self,
        label: VertexId,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        self.evidence_at(&format!("/v1/rings/{label}/evidence"), program, wanted).await
    }

    async fn evidence_at<T: DeserializeOwned>(
        &self,
        path: &str,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        let query = program.map(|name| ("program", name));
        self.session.find_within(answer_limit(wanted) + EVIDENCE_LIMIT, path, query.as_slice(), wanted).await
    }

    /// The id of a number as a person wrote it, which may be a national one if the gateway has a region.
    pub async fn number(&self, text: &str) -> Result<VertexId, Error> {
        let asking = self.session.persist(ANSWER_LIMIT, |at| async move {
            at.fetch(at.request(Method::GET, "/v1/numbers").query(&[("text", text)])).await
        });
        asking.await.map(|number: Number| number.id)
    }

    /// The name of the gateway's region, if it has one.
    pub async fn region(&self) -> Result<Option<String>, Error> {
        let asking = self
            .session
            .persist(ANSWER_LIMIT, |at| async move { at.fetch(at.request(Method::GET, "/v1/region")).await });
        asking.await.map(|answer: tidewater_api::Region| answer.region)
    }

    /// Follows the supersteps after the given one, which is usually that of a read of the present scores.
    pub fn alerts(&self, threshold: u64, after: Superstep) -> Alerts {
        self.alerts_for(Subscription::at(threshold), after)
    }

    /// The same for any column or rule. `A` has `id`, the program's columns, and `previous_COLUMN` or `matches`.
    pub fn alerts_for<A: DeserializeOwned>(&self, interest: impl Into<Interest>, after: Superstep) -> Alerts<A> {
        self.resume_alerts(interest, AlertPlace { cluster: self.cluster(), superstep: after })
    }

    /// Goes on from a feed's saved [place](Alerts::place), with a gap first if that is another cluster's.
    pub fn resume_alerts<A: DeserializeOwned>(&self, interest: impl Into<Interest>, place: AlertPlace) -> Alerts<A> {
        Alerts::new(self.session.clone(), interest.into(), place)
    }

    /// Starts to download the log from its beginning up to `cutoff`.
    pub async fn log(&self, cutoff: Position) -> Result<Log, Error> {
        self.log_after(0, cutoff).await
    }

    /// The same, without the records up to `after`.
    pub async fn log_after(&self, after: Position, cutoff: Position) -> Result<Log, Error> {
        Log::open(self.session.clone(), after, cutoff).await
    }

    /// Takes or renews a hold on the newest checkpoints. The answer describes them, in the engine's own format.
    pub async fn hold(&self, hold: Hold) -> Result<Bytes, Error> {
        let body = &serde_json::to_vec(&hold).expect("plain data always serialises");
        self.session
            .persist(CHUNK_LIMIT, |at| async move {
                let request = at.request(Method::POST, "/v1/admin/holds").header(CONTENT_TYPE, "application/json");
                at.fetch_bytes(request.body(body.clone())).await
            })
            .await
    }

    /// Ends a hold.
    pub async fn end_hold(&self, end: HoldEnd) -> Result<(), Error> {
        self.session.post_json("/v1/admin/holds/end", &end, ANSWER_LIMIT).await
    }

    /// An object of a checkpoint, as it is stored.
    pub async fn object(&self, key: &str) -> Result<Bytes, Error> {
        self.session
            .persist(CHUNK_LIMIT, |at| async move {
                at.fetch_bytes(at.request(Method::GET, "/v1/admin/objects").query(&[("key", key)])).await
            })
            .await
    }

    /// Where the log ends, whether or not supersteps have got that far.
    pub async fn log_end(&self) -> Result<LogEnd, Error> {
        self.session
            .persist(ANSWER_LIMIT, |at| async move { at.fetch(at.request(Method::GET, "/v1/log/end")).await })
            .await
    }
}

fn part_of(path: &str, PartOfImport { import, take_old_calls }: PartOfImport) -> String {
    let given = [import.map(|import| format!("import={import}")), take_old_calls.then(|| "take_old_calls=true".into())];
    let query = Vec::from_iter(given.into_iter().flatten()).join("&");
    if query.is_empty() { path.into() } else { format!("{path}?{query}") }
}
