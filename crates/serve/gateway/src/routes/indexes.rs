//! The indexes of imported files, which importers keep in the store and backups copy.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use tidewater_api::BINARY;
use tidewater_host::{Store, StoreError};
use tidewater_model::{IndexNode, Source};
use utoipa::IntoParams;

use crate::cluster::Cluster;
use crate::http::{Query, Upload};
use crate::limits::{INDEX_BODY, Resource};
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::writes::indexes::Indexes;
use crate::writes::{UnsentNodes, Writes};

/// Which file.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FileId {
    /// The source that stands for it.
    #[param(value_type = String)]
    source: Source,
}

/// Store a node of a file's index
///
/// For `tidewater import`. A node is named by its content, and is deleted within hours unless `/v1/imports/files`
/// refers to it.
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
    let bytes = body.bytes.clone();
    let (node, _) = writes.parse(move || IndexNode::decode(&bytes)).await?.map_err(Refusal::malformed)?;
    let name = node.name(&source);
    UnsentNodes::add(&caller, &cluster, writes.unsent_credits(), &source, &name, body.bytes.len()).await?;
    let key = Indexes::of(&cluster).await?.key(&name);
    Ok(Json(cluster.store().await?.put(&key, body.bytes.clone()).await?))
}

/// Which object.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ObjectName {
    /// As `/v1/admin/indexes` lists it.
    name: String,
}

/// Download an object of a file's index
#[utoipa::path(get, path = "/v1/imports/indexes", tag = "Writes", params(ObjectName),
    responses((status = OK, description = "The object", content_type = "application/vnd.tidewater")),
)]
pub async fn segment(
    State(cluster): State<Arc<Cluster>>,
    Extension(caller): Extension<Caller>,
    Query(ObjectName { name }): Query<ObjectName>,
) -> Result<Response, Refusal> {
    if !Indexes::is_name(&name) {
        return Err(Refusal::malformed("that is not the name of an index's object"));
    }
    // An answer is counted only once it is whole, and by then each of a token's connections could have fetched one.
    let _room = caller.account.take(Resource::AnswerBytes, IndexNode::BYTES_MAX)?;
    match cluster.store().await?.get(&Indexes::of(&cluster).await?.key(&name)).await {
        Err(missing @ StoreError::Missing(_)) => Err(Refusal::new(StatusCode::NOT_FOUND, missing)),
        object => Ok(([(CONTENT_TYPE, BINARY)], object?).into_response()),
    }
}

/// List the objects of all files' indexes
///
/// For `tidewater backup`. It leaves out what has left the window, and needs no worker.
#[utoipa::path(get, path = "/v1/admin/indexes", tag = "Administration",
    responses((status = OK, description = "Their names", body = Vec<String>)),
)]
pub async fn list(State(cluster): State<Arc<Cluster>>) -> Result<Json<Vec<String>>, Refusal> {
    Ok(Json(Indexes::of(&cluster).await?.live_names().await?))
}
