//! Every answer names the cluster, and a request that names another is refused.
//!
//! A superstep's number or a position from another cluster, or from before a restore, means nothing here. Without this
//! a read would wait for a number that may be months away, and a writer would not learn that its updates may be gone.

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::Response;
use tidewater_api::CLUSTER_HEADER;
use tidewater_model::{ClusterId, InvalidClusterId};

use crate::cluster::Cluster;
use crate::refusal::Refusal;

pub fn name_cluster(response: &mut Response, cluster: &Cluster) {
    if let Some(id) = cluster.id() {
        response.headers_mut().insert(CLUSTER_HEADER, id.to_string().try_into().expect("digits are allowed"));
    }
}

pub fn ensure_same(request: &Request, cluster: &Cluster) -> Result<(), Refusal> {
    let Some(named) = request.headers().get(CLUSTER_HEADER) else { return Ok(()) };
    let named = named.to_str().map_err(|_| InvalidClusterId).and_then(str::parse::<ClusterId>);
    let named = named.map_err(|why| Refusal::malformed(format!("the header Tidewater-Cluster is wrong: {why}")))?;
    let own = cluster.known_id()?;
    if named != own {
        let detail = format!(
            "this is cluster {own}, and the request is for cluster {named}. Either the URL is another cluster's, or \
             the cluster has been restored from a backup and may lack later updates. To go on, forget the supersteps \
             and positions that you have seen, and leave out the header Tidewater-Cluster"
        );
        return Err(Refusal::new(StatusCode::CONFLICT, detail));
    }
    Ok(())
}
