//! The indexes of imported files, which importers keep in the store and backups copy.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use tidewater_api::BINARY;
use tidewater_engine::SourcePage;
use tidewater_host::{Store, StoreError};
use tidewater_model::{FileIndex, IndexSegment, Source};
use utoipa::IntoParams;

use crate::cluster::Cluster;
use crate::http::{Query, Upload};
use crate::limits::{INDEX_BODY, Resource, SOURCE_PAGE_COST};
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::writes::{LEADER_LIMIT, Writes};

/// Which file.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FileId {
    /// The source that stands for it.
    #[param(value_type = String)]
    source: Source,
}

/// Store a segment of a file's index
///
/// For `tidewater import`. Only the source's owner may, and only a segment of the latest version that
/// `/v1/imports/files` has been told of. Any other gets 409.
#[utoipa::path(post, path = "/v1/imports/indexes", tag = "Writes", params(FileId),
    request_body(content(("application/vnd.tidewater"))), responses((status = OK, description = "Stored")),
)]
pub async fn store(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    Query(FileId { source }): Query<FileId>,
    body: Upload,
) -> Result<Json<()>, Refusal> {
    let body = body.receive(INDEX_BODY).await?;
    caller.account.scans.admit(SOURCE_PAGE_COST).await;
    let page = SourcePage { prefix: Some(source.clone()), after: None, owner: None, limit: 1 };
    let end = cluster.update_log().await?.end().await?;
    let (_, mut listed) = cluster.reader(LEADER_LIMIT).await?.sources(page, end, LEADER_LIMIT).await?;
    let (owner, file) = listed.pop().filter(|it| it.source == source).map_or((None, None), |it| (it.owner, it.file));
    if owner.as_deref().zip(caller.name.as_deref()).is_some_and(|(owner, name)| owner != name) {
        return Err(Refusal::new(StatusCode::FORBIDDEN, format!("{source} belongs to another token")));
    }
    let bytes = body.bytes.clone();
    let checking = writes.parse(move || {
        let segment = IndexSegment::decode(&bytes).map_err(Refusal::malformed)?;
        if file.is_some_and(|file| segment.belongs_to(&file)) {
            Ok((segment.number, segment.encode()))
        } else {
            Err(Refusal::new(StatusCode::CONFLICT, "that is no segment of the latest version of this source's file"))
        }
    });
    let (number, object) = checking.await??;
    let key = key(&cluster, &IndexSegment::name(&source, number))?;
    Ok(Json(cluster.store().await?.put(&key, object).await?))
}

/// Which segment.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SegmentName {
    /// As `/v1/admin/indexes` lists it.
    name: String,
}

/// Download a segment of a file's index
#[utoipa::path(get, path = "/v1/imports/indexes", tag = "Writes", params(SegmentName),
    responses((status = OK, description = "The object", content_type = "application/vnd.tidewater")),
)]
pub async fn segment(
    State(cluster): State<Arc<Cluster>>,
    Extension(caller): Extension<Caller>,
    Query(SegmentName { name }): Query<SegmentName>,
) -> Result<Response, Refusal> {
    if !IndexSegment::is_name(&name) {
        return Err(Refusal::malformed("that is not the name of a segment"));
    }
    // An answer is counted only once it is whole, and by then each of a token's connections could have fetched one.
    let _room = caller.account.take(Resource::AnswerBytes, IndexSegment::BYTES_MAX)?;
    match cluster.store().await?.get(&key(&cluster, &name)?).await {
        Err(missing @ StoreError::Missing(_)) => Err(Refusal::new(StatusCode::NOT_FOUND, missing)),
        object => Ok(([(CONTENT_TYPE, BINARY)], object?).into_response()),
    }
}

/// List the segments of all files' indexes
///
/// For `tidewater backup`. It needs no worker.
#[utoipa::path(get, path = "/v1/admin/indexes", tag = "Administration",
    responses((status = OK, description = "Their names", body = Vec<String>)),
)]
pub async fn list(State(cluster): State<Arc<Cluster>>) -> Result<Json<Vec<String>>, Refusal> {
    let keys = cluster.store().await?.list(&FileIndex::folder(cluster.known_id()?)).await?;
    let names = keys.iter().filter_map(|key| key.rsplit('/').next()).filter(|name| IndexSegment::is_name(name));
    Ok(Json(names.map(String::from).collect()))
}

fn key(cluster: &Cluster, name: &str) -> Result<String, Refusal> {
    Ok(format!("{}/{name}", FileIndex::folder(cluster.known_id()?)))
}
