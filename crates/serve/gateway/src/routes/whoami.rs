//! Whose token a request has.

use axum::{Extension, Json};
use serde::Serialize;
use utoipa::ToSchema;

use crate::security::Caller;

/// Who is asking.
#[derive(Serialize, ToSchema)]
pub struct Bearer {
    /// The name of the token. Null if the gateway uses none.
    name: Option<String>,
    /// `monitor`, `reader`, `analyst`, `writer` or `admin`. Without tokens, everyone is an admin.
    role: String,
}

/// The name and the role of the token that asks
#[utoipa::path(get, path = "/v1/whoami", tag = "Reads", responses((status = OK, description = "The bearer", body = Bearer)))]
pub async fn whoami(Extension(caller): Extension<Caller>) -> Json<Bearer> {
    Json(Bearer { name: caller.name.as_deref().map(str::to_owned), role: caller.role().to_string() })
}
