//! The session that a client sends in the headers of each `POST`.

use axum::http::HeaderMap;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::Session;

use crate::ServerOptions;
use crate::http::DATABASE;
use crate::http::access::get_header;

/// A node that has no `shoal.locale` can still serve a client with this one.
const DEFAULT_LOCALE: &str = "en-US";

/// The headers that affect a statement's meaning.
#[derive(Serialize, Deserialize)]
pub(super) struct ClientSession {
    catalog: Option<String>,
    schema: Option<String>,
    /// The names and values of session properties. Later ones take precedence.
    properties: Vec<(String, String)>,
}

impl ClientSession {
    pub(super) fn from_headers(headers: &HeaderMap) -> Result<Self> {
        let mut properties = Vec::new();
        for (property, header) in
            [("application_name", "x-trino-source"), ("time_zone_id", "x-trino-time-zone")]
        {
            properties.extend(get_header(headers, header).map(|it| (property.to_owned(), it)));
        }
        let locale = get_header(headers, "x-trino-language").filter(|it| it != DEFAULT_LOCALE);
        properties.extend(locale.map(|it| ("shoal.locale".to_owned(), it)));
        for entry in list_entries(headers, "x-trino-session") {
            let (name, value) = entry?;
            properties.push((name, decode_value(value)?));
        }
        let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"]
            .map(|name| get_header(headers, name).map(|it| it.to_lowercase()));
        Ok(Self { catalog, schema, properties })
    }

    pub(super) fn create_session(&self, options: &ServerOptions, user: &str) -> Result<Session> {
        let mut session = options.create_session(user, self.catalog.as_deref().unwrap_or(DATABASE));
        session.set("shoal.dialect", "trino")?;
        session.use_namespace(self.schema.as_deref())?;
        for (name, value) in &self.properties {
            session.set(name, value)?;
        }
        Ok(session)
    }
}

pub(super) fn has_parametric_datetime(headers: &HeaderMap) -> bool {
    let capabilities = get_header(headers, "x-trino-client-capabilities").unwrap_or_default();
    capabilities.split(',').any(|name| name.trim() == "PARAMETRIC_DATETIME")
}

/// Returns the text of the prepared statement `name`.
pub(super) fn find_prepared_statement(headers: &HeaderMap, name: &str) -> Result<String> {
    for entry in list_entries(headers, "x-trino-prepared-statement") {
        let (other_name, sql) = entry?;
        if other_name.eq_ignore_ascii_case(name) {
            return decode_value(sql);
        }
    }
    let message = format!("prepared statement {name:?} does not exist");
    Err(Error::new(ErrorKind::UndefinedStatement, message))
}

/// Returns the decoded name and the encoded value of each `name=value` in the headers `header`.
fn list_entries<'a>(
    headers: &'a HeaderMap,
    header: &'a str,
) -> impl Iterator<Item = Result<(String, &'a str)>> {
    let entries = headers.get_all(header).into_iter();
    let entries = entries.flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
    entries.map(<[u8]>::trim_ascii).filter(|entry| !entry.is_empty()).map(move |entry| {
        let entry = str::from_utf8(entry).ok().and_then(|it| it.split_once('='));
        let (name, value) = entry.ok_or_else(|| {
            Error::new(ErrorKind::ProtocolViolation, format!("{header} must list name=value"))
        })?;
        Ok((decode_value(name.trim())?, value.trim()))
    })
}

fn decode_value(encoded: &str) -> Result<String> {
    let encoded = encoded.replace('+', " ");
    percent_decode_str(&encoded).decode_utf8().map(String::from).map_err(|_| {
        Error::new(ErrorKind::ProtocolViolation, "a header's encoded value is not UTF-8")
    })
}
