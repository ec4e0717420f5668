//! The AWS Glue Data Catalog.

mod commits;
mod partitions;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;

use super::http::{Response, collect_pages, create_client, send_request};
use super::signing::RequestSigner;
use super::{Lookup, Metastore, PreviousLookup, RetryPolicy, create_service_error};
use crate::commit::MetadataFiles;
use crate::commit::{Committer, PointerCommitter};
use crate::hive::{PartitionStore, TableDefinition};
use crate::options::{create_option_error, create_url_error};
use crate::{CatalogOptions, ObjectKind};

/// In order of precedence, as in the AWS SDKs.
const ENDPOINT_VARIABLES: [&str; 2] = ["AWS_ENDPOINT_URL_GLUE", "AWS_ENDPOINT_URL"];

pub(crate) struct GlueCatalog {
    client: Client,
    endpoint: Url,
    signer: RequestSigner,
    /// `None` selects the catalog of the caller's account.
    catalog_id: Option<String>,
    /// The directory for the tables of a database that has no location.
    warehouse: Option<String>,
    lookup_policy: RetryPolicy,
    listing_policy: RetryPolicy,
}

/// The fields of the responses that have one table or database, or a page of them or of partitions.
#[derive(Deserialize)]
struct Reply<T> {
    #[serde(rename = "Table", alias = "Database")]
    entity: Option<T>,
    #[serde(rename = "TableList", alias = "DatabaseList", alias = "Partitions")]
    entities: Option<Vec<T>>,
    #[serde(rename = "NextToken")]
    next_token: Option<String>,
    #[serde(skip)]
    is_absent: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Failure {
    /// May have a prefix that ends in `#`.
    #[serde(rename = "__type")]
    kind: String,
    #[serde(alias = "Message")]
    message: String,
}

impl GlueCatalog {
    /// `address` follows `glue://`, and is empty or a catalog ID.
    pub(crate) fn open(address: &str, options: &CatalogOptions, storage: &Storage) -> Result<Self> {
        let [region, endpoint, warehouse] =
            options.get_options("Glue", ["region", "endpoint", "warehouse"])?;
        let signer = RequestSigner::new("glue".to_owned(), region)?;
        let endpoint = endpoint
            .or_else(|| ENDPOINT_VARIABLES.into_iter().find_map(|name| std::env::var(name).ok()))
            .unwrap_or_else(|| derive_endpoint(&signer.region));
        let catalog_id = address.trim_end_matches('/');
        if !catalog_id.is_empty() && !catalog_id.starts_with(|it: char| it.is_ascii_digit()) {
            return Err(create_url_error("expected glue:// or glue://<account ID>"));
        }
        let lookup_policy = RetryPolicy::for_lookups(storage);
        Ok(Self {
            client: create_client(Default::default())?,
            endpoint: endpoint.parse().map_err(|error| create_option_error("endpoint", error))?,
            signer,
            warehouse,
            catalog_id: (!catalog_id.is_empty()).then(|| catalog_id.to_owned()),
            listing_policy: lookup_policy.derive_without_hedging(),
            lookup_policy,
        })
    }

    fn add_catalog_id(&self, mut arguments: Value) -> Value {
        if let Some(catalog_id) = &self.catalog_id {
            arguments["CatalogId"] = json!(catalog_id);
        }
        arguments
    }

    /// An entity that does not exist gives a reply with `is_absent`.
    async fn call_action<T: DeserializeOwned>(
        &self,
        action: &str,
        arguments: Value,
    ) -> Result<Reply<T>> {
        let arguments = self.add_catalog_id(arguments);
        let policy = if action == "GetTable" { &self.lookup_policy } else { &self.listing_policy };
        policy
            .send_with_retries(|| async {
                let response = self.send_signed(action, arguments.to_string()).await?;
                if response.status.is_success() {
                    return Ok(response.parse_body());
                }
                let (name, error) = decode_failure(&response);
                match name.as_str() {
                    "EntityNotFoundException" => Ok(Ok(Reply {
                        entity: None,
                        entities: None,
                        next_token: None,
                        is_absent: true,
                    })),
                    "InvalidInputException" | "ValidationException" => Err(error),
                    // Glue also answers 400 for rejected credentials and unusable keys. These are
                    // not the query's fault, and the inner error ends the retries.
                    _ if error.kind == ErrorKind::InvalidParameter => {
                        Ok(Err(Error { kind: ErrorKind::Unavailable, ..error }))
                    }
                    _ => Err(error),
                }
            })
            .await?
    }

    async fn send_signed(&self, action: &str, body: String) -> Result<Response> {
        let request = (self.client.post(self.endpoint.clone()))
            .header("x-amz-target", format!("AWSGlue.{action}"))
            .header(CONTENT_TYPE, "application/x-amz-json-1.1");
        send_request(self.signer.sign_request(request.body(body)).await?.0).await
    }

    async fn find_table(&self, namespace: &str, name: &str) -> Result<Option<Value>> {
        Ok(self
            .call_action("GetTable", json!({"DatabaseName": namespace, "Name": name}))
            .await?
            .entity)
    }

    /// Returns `None` if the parent of the entities does not exist during the request of any page.
    async fn list_entities<T: DeserializeOwned>(
        &self,
        action: &str,
        arguments: &Value,
    ) -> Result<Option<Vec<T>>> {
        let is_absent = &AtomicBool::new(false);
        let entities = collect_pages(|token| async move {
            let mut arguments = arguments.clone();
            if let Some(token) = token {
                arguments["NextToken"] = json!(token);
            }
            let reply = self.call_action(action, arguments).await?;
            is_absent.fetch_or(reply.is_absent, Ordering::Relaxed);
            Ok((reply.entities.unwrap_or_default(), reply.next_token))
        });
        Ok(Some(entities.await?).filter(|_| !is_absent.load(Ordering::Relaxed)))
    }
}

#[async_trait]
impl Metastore for GlueCatalog {
    async fn check_access(&self) -> Result<()> {
        self.call_action::<Value>("GetDatabases", json!({"MaxResults": 1})).await.map(drop)
    }

    fn create_committer(self: Arc<Self>, files: MetadataFiles) -> Arc<dyn Committer> {
        Arc::new(PointerCommitter { store: self, files })
    }

    fn get_partition_store(self: Arc<Self>) -> Option<Arc<dyn PartitionStore>> {
        Some(self)
    }

    async fn look_up_object(
        &self,
        namespace: &str,
        name: &str,
        _: PreviousLookup<'_>,
    ) -> Result<Lookup> {
        let Some(table) = self.find_table(namespace, name).await? else {
            return Ok(Lookup::Absent);
        };
        decode_definition(&table)?.resolve_format(&format!("{namespace}.{name}"))
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let databases = self.list_entities::<Value>("GetDatabases", &json!({})).await?;
        Ok(databases
            .iter()
            .flatten()
            .filter_map(|it| it["Name"].as_str().map(String::from))
            .collect())
    }

    /// It omits the tables that cannot be read.
    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        let tables = self.list_entities("GetTables", &json!({"DatabaseName": namespace})).await?;
        let describe_table = |table: &Value| {
            let name = table["Name"].as_str()?;
            match decode_definition(table).and_then(|it| it.resolve_format(name)).ok()? {
                Lookup::Location(kind, _) => Some((name.to_owned(), kind)),
                Lookup::View(_) => Some((name.to_owned(), ObjectKind::View)),
                _ => Some((name.to_owned(), ObjectKind::Table)),
            }
        };
        Ok(tables.iter().flatten().filter_map(describe_table).collect())
    }
}

fn decode_definition(table: &Value) -> Result<TableDefinition> {
    TableDefinition::deserialize(table).map_err(|error| {
        create_service_error(ErrorKind::Corrupt, format!("invalid table: {error}"))
    })
}

/// Returns the name of the exception in a `response` without success, and its error.
fn decode_failure(response: &Response) -> (String, Error) {
    let Failure { kind: name, message } = response.parse_body().unwrap_or_default();
    // The message for a wrong signature quotes the request, with its session token.
    let error =
        response.create_error(&format!("{name} {}", message.lines().next().unwrap_or_default()));
    let name = name.rsplit('#').next().unwrap_or_default();
    let kind = match name {
        "ThrottlingException"
        | "OperationTimeoutException"
        | "FederationSourceRetryableException" => ErrorKind::Unavailable,
        "AccessDeniedException" => ErrorKind::PermissionDenied,
        _ => error.kind,
    };
    (name.to_owned(), Error { kind, ..error })
}

fn derive_endpoint(region: &str) -> String {
    let domain = match region.split('-').next() {
        Some("cn") => "amazonaws.com.cn",
        Some("eusc") => "amazonaws.eu",
        _ => "amazonaws.com",
    };
    format!("https://glue.{region}.{domain}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endpoint_has_the_domain_of_the_regions_partition() {
        assert_eq!(derive_endpoint("eu-west-1"), "https://glue.eu-west-1.amazonaws.com");
        assert_eq!(derive_endpoint("cn-north-1"), "https://glue.cn-north-1.amazonaws.com.cn");
        assert_eq!(derive_endpoint("eusc-de-east-1"), "https://glue.eusc-de-east-1.amazonaws.eu");
    }
}
