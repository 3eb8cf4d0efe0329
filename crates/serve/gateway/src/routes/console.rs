//! The web console, built into the binary. Its files hold no data, so anyone may fetch them; its reads need a token.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

/// The browser loads nothing from anywhere else, sends nothing there, and lets no other site frame the flag button.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// A path, its media type, and its content.
const FILES: [(&str, &str, &str); 5] = [
    ("/", "text/html; charset=utf-8", include_str!("../../../../../console/index.html")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../../../../../console/icon.svg")),
    ("/console/console.js", "text/javascript; charset=utf-8", include_str!("../../../../../console/dist/console.js")),
    ("/console/console.css", "text/css; charset=utf-8", include_str!("../../../../../console/dist/console.css")),
    ("/console/licenses.txt", "text/plain; charset=utf-8", include_str!("../../../../../console/dist/licenses.txt")),
];

pub fn files<State: Clone + Send + Sync + 'static>() -> Router<State> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
