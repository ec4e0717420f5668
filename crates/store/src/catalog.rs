//! A read-only Iceberg REST catalog over a warehouse in the Hadoop layout.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG, IF_NONE_MATCH};
use hyper::http::request::Parts;
use hyper::{Method, Response, StatusCode};
use s3s::Body;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::OnceCell;

use crate::admin::create_response;
use crate::backend::is_valid_relative_path;

/// Takes the position of the bucket in a path, and so has its own counters.
pub(crate) const PATH_SEGMENT: &str = "_iceberg";
const VERSION_HINT_PATH: &str = "metadata/version-hint.text";

/// The `LoadTableResult` documents of one version of a table.
struct TableDocuments {
    all_snapshots: Bytes,
    referenced_snapshots: Bytes,
}

type DocumentCell = Arc<OnceCell<TableDocuments>>;

pub(crate) struct RestCatalog {
    root: PathBuf,
    /// The latest requested version of each table, by the table's path below `root`.
    tables: parking_lot::Mutex<HashMap<String, (u64, DocumentCell)>>,
}

impl RestCatalog {
    pub(crate) fn new(root: PathBuf) -> Self {
        Self { root, tables: Default::default() }
    }

    /// Serves `/_iceberg/BUCKET/PREFIX/v1/...` from the warehouse `s3://BUCKET/PREFIX`.
    pub(crate) async fn handle_request(&self, head: &Parts) -> Response<Body> {
        let path = head.uri.path().trim_start_matches('/')[PATH_SEGMENT.len()..].trim_matches('/');
        let route = path.split_once("/v1/").filter(|_| is_valid_relative_path(path));
        let (Some((warehouse, endpoint)), &Method::GET | &Method::HEAD) = (route, &head.method)
        else {
            let message = format!("expected GET /{PATH_SEGMENT}/BUCKET/PREFIX/v1/ENDPOINT");
            return create_error(StatusCode::BAD_REQUEST, "BadRequestException", &message);
        };
        let directory = self.root.join(warehouse);
        let create_document = |document| create_response(StatusCode::OK, document);
        let segments: Vec<_> = endpoint.split('/').collect();
        let outcome = match segments[..] {
            ["config"] => Ok(create_document(json!({"defaults": {}, "overrides": {}}))),
            ["namespaces"] => list_directories(&directory).map(|mut names| {
                names.retain(|_| !has_parameter(head, "parent="));
                create_document(json!({"namespaces": Vec::from_iter(names.chunks(1))}))
            }),
            ["namespaces", namespace] => fs::metadata(directory.join(namespace))
                .map(|_| create_document(json!({"namespace": [namespace]}))),
            ["namespaces", namespace, "tables"] => list_directories(&directory.join(namespace))
                .map(|names| {
                    let tables =
                        names.iter().map(|it| json!({"namespace": [namespace], "name": it}));
                    create_document(json!({"identifiers": Vec::from_iter(tables)}))
                }),
            ["namespaces", namespace, "tables", table] => {
                self.load_table(format!("{warehouse}/{namespace}/{table}"), head).await
            }
            _ => Err(ErrorKind::NotFound.into()),
        };
        outcome.unwrap_or_else(|error| {
            let (status, error_type) = match (error.kind(), segments.len()) {
                (ErrorKind::NotFound, ..4) => (StatusCode::NOT_FOUND, "NoSuchNamespaceException"),
                (ErrorKind::NotFound, _) => (StatusCode::NOT_FOUND, "NoSuchTableException"),
                _ => (StatusCode::INTERNAL_SERVER_ERROR, "InternalServerError"),
            };
            create_error(status, error_type, &format!("cannot read {endpoint}: {error}"))
        })
    }

    async fn load_table(&self, table_path: String, head: &Parts) -> io::Result<Response<Body>> {
        let hint = fs::read_to_string(self.root.join(&table_path).join(VERSION_HINT_PATH))?;
        let version: u64 = hint.trim().parse().map_err(io::Error::other)?;
        let is_filtered = has_parameter(head, "snapshots=refs");
        let etag = format!("\"{version}-{}\"", if is_filtered { "refs" } else { "all" });
        let response = Response::builder().header(ETAG, &etag);
        if head.headers.get(IF_NONE_MATCH).is_some_and(|value| *value == *etag) {
            let response = response.status(StatusCode::NOT_MODIFIED).body(Body::empty());
            return response.map_err(io::Error::other);
        }

        let object_path = format!("{table_path}/metadata/v{version}.metadata.json");
        let cell = {
            let mut tables = self.tables.lock();
            let entry = tables.entry(table_path).or_default();
            if entry.0 != version {
                *entry = (version, DocumentCell::default());
            }
            entry.1.clone()
        };
        let root = self.root.clone();
        let render = async || {
            tokio::task::spawn_blocking(move || render_documents(&root, &object_path)).await?
        };
        let documents = cell.get_or_try_init(render).await?;
        let body =
            if is_filtered { &documents.referenced_snapshots } else { &documents.all_snapshots };
        let response =
            response.header(CONTENT_TYPE, "application/json").header(CONTENT_LENGTH, body.len());
        response.body(Body::from(body.clone())).map_err(io::Error::other)
    }
}

fn render_documents(root: &Path, object_path: &str) -> io::Result<TableDocuments> {
    #[derive(Deserialize, PartialEq)]
    #[serde(rename_all = "kebab-case")]
    struct SnapshotReference {
        snapshot_id: i64,
    }

    let text = fs::read_to_string(root.join(object_path))?;
    let mut fields: BTreeMap<&str, &RawValue> = serde_json::from_str(&text)?;
    let get_field = |name, default| fields.get(name).map_or(default, |&value| value.get());
    let references: BTreeMap<String, SnapshotReference> =
        serde_json::from_str(get_field("refs", "{}"))?;
    let mut snapshots: Vec<&RawValue> = serde_json::from_str(get_field("snapshots", "[]"))?;
    snapshots.retain(|snapshot| {
        serde_json::from_str(snapshot.get()).is_ok_and(|id| references.values().any(|it| *it == id))
    });
    let snapshots = to_raw_value(&snapshots)?;
    fields.insert("snapshots", &snapshots);

    let location = json!(format!("s3://{object_path}"));
    let wrap_metadata =
        |metadata: &str| format!(r#"{{"metadata-location":{location},"metadata":{metadata}}}"#);
    Ok(TableDocuments {
        all_snapshots: wrap_metadata(&text).into(),
        referenced_snapshots: wrap_metadata(&serde_json::to_string(&fields)?).into(),
    })
}

fn has_parameter(head: &Parts, prefix: &str) -> bool {
    head.uri.query().unwrap_or("").split('&').any(|parameter| parameter.starts_with(prefix))
}

/// Lists the names of the subdirectories, other than those that start with an underscore.
fn list_directories(directory: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?.into_iter();
    let names = entries.filter(|it| it.path().is_dir()).flat_map(|it| it.file_name().into_string());
    Ok(names.filter(|name| !name.starts_with('_')).collect())
}

fn create_error(status: StatusCode, error_type: &str, message: &str) -> Response<Body> {
    let error = json!({"message": message, "type": error_type, "code": status.as_u16()});
    create_response(status, json!({ "error": error }))
}
