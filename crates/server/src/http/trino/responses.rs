//! The protocol's `QueryResults` document.

use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result, split_user_name};

use super::commands::Update;
use super::errors::format_error;
use super::pages::EncodedRows;
use super::tokens::{Position, Token, TokenCipher};
use crate::authorization::authenticate_header;
use crate::http::access::get_header;
use crate::listener::Admission;
use crate::logins::{Authorizer, Credential, Login};
use crate::{PollingService, QueryService, ServerOptions};

/// What one request tells the client.
pub(super) enum Reply {
    /// The client must poll again.
    Pending,
    Rows {
        rows: EncodedRows,
        is_last: bool,
    },
    Updated(Update),
    Failed(Error),
}

/// All of the document but `data`.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Document<'a> {
    id: &'a str,
    info_uri: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_uri: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    columns: Option<&'a Value>,
    stats: Statistics,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Value>,
    warnings: [(); 0],
    #[serde(skip_serializing_if = "Option::is_none")]
    update_type: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    update_count: Option<i64>,
}

/// Clients require the counters, which the query's profile has instead.
#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
struct Statistics {
    state: &'static str,
    queued: bool,
    scheduled: bool,
    nodes: u64,
    total_splits: u64,
    queued_splits: u64,
    running_splits: u64,
    completed_splits: u64,
    cpu_time_millis: u64,
    wall_time_millis: u64,
    queued_time_millis: u64,
    elapsed_time_millis: u64,
    processed_rows: u64,
    processed_bytes: u64,
    peak_memory_bytes: u64,
    spilled_bytes: u64,
}

/// Reads the token of one request, and writes its response.
pub(super) struct Responder<'a> {
    service: &'a dyn QueryService,
    pub(super) polling: &'a dyn PollingService,
    options: &'a ServerOptions,
    cipher: TokenCipher,
    /// The scheme and the authority by which the client reached this node.
    base_url: String,
}

impl<'a> Responder<'a> {
    pub(super) async fn new(
        service: &'a dyn QueryService,
        options: &'a ServerOptions,
        headers: &HeaderMap,
    ) -> Result<Self> {
        let polling = service.get_polling_service()?;
        let cipher = TokenCipher::new(&polling.get_token_keys().await?);
        // Each proxy appends its own value.
        let get_first = |name| Some(get_header(headers, name)?.split(',').next()?.to_owned());
        let has_tls =
            options.tls.is_some() || get_first("x-forwarded-proto").is_some_and(|it| it == "https");
        let host = get_first("x-forwarded-host").or_else(|| get_first("host")).unwrap_or_default();
        let base_url = format!("{}://{host}", if has_tls { "https" } else { "http" });
        Ok(Self { service, polling, options, cipher, base_url })
    }

    /// The caller must then call [`Self::check_login`].
    pub(super) fn open_token(&self, segments: &[String; 2]) -> Result<Token> {
        self.cipher.open_token(segments, self.polling.get_cluster_time())
    }

    /// Fails if the credential of `token` is no longer valid, unless `headers` have a valid one of the same user,
    /// such as a renewed token, which then replaces it.
    pub(super) async fn check_login(
        &self,
        token: &mut Token,
        headers: &HeaderMap,
        admission: &Admission,
    ) -> Result<()> {
        // A revocation must not withhold the outcome of a write that has started.
        if token.is_write && matches!(token.position, Position::Rows { .. } | Position::Report) {
            return Ok(());
        }
        let check_credential = async |credential| {
            let login = Login::new(&token.user, credential);
            Authorizer::new(&self.options.users, login).check_request().await
        };
        let outcome = check_credential(token.credential).await;
        if let (Err(Error { kind: ErrorKind::InvalidPassword, .. }), Some(header)) =
            (&outcome, headers.get(header::AUTHORIZATION))
        {
            let users = self.options.users.load_full();
            let login =
                authenticate_header(&users, Some(header.as_bytes()), &admission.throttle).await?;
            if login.user == split_user_name(&token.user).0 {
                check_credential(Credential::Name).await?;
                token.credential = login.credential;
                return Ok(());
            }
        }
        outcome
    }

    /// `token` is that of the next request, if `reply` has one.
    pub(super) fn create_response(&self, token: Token, reply: Reply) -> Response {
        let (id, base_url) = (token.query_id.to_string(), &self.base_url);
        let state = match &reply {
            Reply::Pending | Reply::Rows { is_last: false, .. } => "RUNNING",
            Reply::Rows { .. } | Reply::Updated(_) => "FINISHED",
            Reply::Failed(_) => "FAILED",
        };
        let next_uri = (state == "RUNNING").then(|| {
            let segments = self.cipher.seal_token(&token, self.polling.get_cluster_time());
            format!("{base_url}/v1/statement/{}", segments.join("/"))
        });
        let no_columns = Value::Array(Vec::new());
        let mut document = Document {
            id: &id,
            info_uri: format!("{base_url}/#queries/{id}"),
            next_uri,
            columns: None,
            stats: Statistics { state, scheduled: true, ..Statistics::default() },
            error: None,
            warnings: [],
            update_type: None,
            update_count: None,
        };
        match &reply {
            Reply::Pending => {}
            Reply::Rows { rows, .. } => {
                document.columns = Some(&rows.columns);
                (document.update_type, document.update_count) =
                    rows.update.as_ref().map(|(name, count)| (name.as_str(), *count)).unzip();
            }
            Reply::Updated(update) => {
                (document.columns, document.update_type) = (Some(&no_columns), Some(update.name));
            }
            Reply::Failed(error) => document.error = Some(format_error(error)),
        }
        let content = serde_json::to_vec(&document).expect("the document has only string keys");
        let mut headers = HeaderMap::new();
        let body = match reply {
            Reply::Rows { rows, .. } => rows.into_body(content, &mut headers),
            Reply::Updated(update) => {
                headers = update.headers;
                content.into()
            }
            _ => content.into(),
        };
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
        // A load balancer gives the next connection to another node.
        if token.failed_poll_count > 0 || !self.service.is_ready() {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        (headers, body).into_response()
    }
}
