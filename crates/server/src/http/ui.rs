//! The web UI: static files that read the JSON of `monitoring`.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// The page shows text that users wrote. Should a script ever parse it as markup, the browser
/// refuses the assignment (Trusted Types), and would run or load nothing from it.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, media type and contents of each file.
const FILES: [(&str, &str, &str); 14] = [
    ("/", "text/html; charset=utf-8", include_str!("ui/index.html")),
    ("/ui/style.css", "text/css; charset=utf-8", include_str!("ui/style.css")),
    ("/ui/logo.svg", "image/svg+xml", include_str!("ui/logo.svg")),
    ("/ui/main.js", JAVASCRIPT, include_str!("ui/main.js")),
    ("/ui/requests.js", JAVASCRIPT, include_str!("ui/requests.js")),
    ("/ui/elements.js", JAVASCRIPT, include_str!("ui/elements.js")),
    ("/ui/overview.js", JAVASCRIPT, include_str!("ui/overview.js")),
    ("/ui/resources.js", JAVASCRIPT, include_str!("ui/resources.js")),
    ("/ui/costs.js", JAVASCRIPT, include_str!("ui/costs.js")),
    ("/ui/query.js", JAVASCRIPT, include_str!("ui/query.js")),
    ("/ui/tables.js", JAVASCRIPT, include_str!("ui/tables.js")),
    ("/ui/details.js", JAVASCRIPT, include_str!("ui/details.js")),
    ("/ui/terms.js", JAVASCRIPT, include_str!("ui/terms.js")),
    ("/ui/charts.js", JAVASCRIPT, include_str!("ui/charts.js")),
];

pub(super) fn create_ui_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, contents)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, contents)))
    })
}
