//! Errors as HTTP responses.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind};

const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");
pub(super) const BASIC_CHALLENGE: HeaderValue =
    HeaderValue::from_static(r#"Basic realm="shoal", charset="UTF-8""#);

/// Its body is `{"error": {"code", "message"}}`.
pub(super) struct ApiError {
    pub(super) status: StatusCode,
    pub(super) error: Error,
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        use ErrorKind::*;
        let status = match error.kind {
            InvalidPassword => StatusCode::UNAUTHORIZED,
            PermissionDenied => StatusCode::FORBIDDEN,
            UnknownQuery => StatusCode::NOT_FOUND,
            Cancelled => StatusCode::CONFLICT,
            Busy => StatusCode::TOO_MANY_REQUESTS,
            Unavailable | TooManyConnections => StatusCode::SERVICE_UNAVAILABLE,
            Internal | Corrupt | IncompleteListing | MissingFile | DriverLost | OutOfMemory
            | UnknownOutcome => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        };
        Self { status, error }
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        let (status, kind) = match rejection.status() {
            status @ StatusCode::PAYLOAD_TOO_LARGE => (status, ErrorKind::LimitExceeded),
            status @ StatusCode::UNSUPPORTED_MEDIA_TYPE => (status, ErrorKind::ProtocolViolation),
            _ => (StatusCode::BAD_REQUEST, ErrorKind::ProtocolViolation),
        };
        Self { status, error: Error::new(kind, rejection.body_text()) }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let body = Json(json!({"error": format_error(&self.error)}));
        let mut response = (self.status, body).into_response();
        if matches!(self.error.kind, ErrorKind::Busy | ErrorKind::TooManyConnections) {
            response.headers_mut().insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        // A refused connection would otherwise keep its share of the other users' reserve.
        if self.error.kind == ErrorKind::TooManyConnections {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, BASIC_CHALLENGE);
        }
        response
    }
}

pub(super) fn format_error(error: &Error) -> Value {
    json!({"code": error.kind.get_sqlstate(), "message": error.message})
}
