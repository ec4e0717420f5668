//! The AWS Glue Data Catalog.

use std::collections::HashMap;

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::HttpRequest;
use reqwest::header::{CONTENT_TYPE, HeaderValue};
use reqwest::{Client, Method, Url};
use serde::Deserialize;
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{classify_error, create_aws_provider};
use tokio::runtime::Handle;

use super::http::{Response, collect_pages, create_client, send_request};
use super::{Lookup, Metastore, PreviousLookup, RetryPolicy, create_service_error};
use crate::options::{create_option_error, create_url_error};
use crate::{CatalogOptions, ObjectKind, create_unsupported_error};

/// In order of precedence, as in the AWS SDKs.
const ENDPOINT_VARIABLES: [&str; 2] = ["AWS_ENDPOINT_URL_GLUE", "AWS_ENDPOINT_URL"];

pub(crate) struct GlueCatalog {
    client: Client,
    endpoint: Url,
    region: String,
    credentials: AwsCredentialProvider,
    /// `None` selects the catalog of the caller's account.
    catalog_id: Option<String>,
    lookup_policy: RetryPolicy,
    listing_policy: RetryPolicy,
}

/// The fields of the responses to `GetTable`, `GetTables` and `GetDatabases`.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Reply {
    table: Option<Entity>,
    #[serde(alias = "DatabaseList")]
    table_list: Vec<Entity>,
    next_token: Option<String>,
}

/// A table or a database.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entity {
    name: String,
    parameters: Option<HashMap<String, Value>>,
}

impl Entity {
    /// Returns `None` for a Hive table or a view.
    fn get_metadata_url(&self) -> Option<&str> {
        let get_parameter = |key| self.parameters.as_ref()?.get(key)?.as_str();
        get_parameter("table_type").filter(|kind| kind.eq_ignore_ascii_case("iceberg"))?;
        get_parameter("metadata_location")
    }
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
    pub(crate) fn open(address: &str, options: &CatalogOptions) -> Result<Self> {
        let [region, endpoint] = options.get_options("Glue", ["region", "endpoint"])?;
        let builder = AmazonS3Builder::from_env();
        let region = (region.or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Region)))
            .ok_or_else(|| create_option_error("region", "missing key, and AWS_REGION is unset"))?;
        let endpoint = endpoint
            .or_else(|| ENDPOINT_VARIABLES.into_iter().find_map(|name| std::env::var(name).ok()))
            .unwrap_or_else(|| derive_endpoint(&region));
        let catalog_id = address.trim_end_matches('/');
        if !catalog_id.is_empty() && !catalog_id.starts_with(|it: char| it.is_ascii_digit()) {
            return Err(create_url_error("expected glue:// or glue://<account ID>"));
        }
        Ok(Self {
            client: create_client(Default::default())?,
            endpoint: endpoint.parse().map_err(|error| create_option_error("endpoint", error))?,
            region,
            credentials: create_aws_provider(builder, &Handle::current())
                .map_err(classify_error)?,
            catalog_id: (!catalog_id.is_empty()).then(|| catalog_id.to_owned()),
            lookup_policy: RetryPolicy::with_hedging(),
            listing_policy: RetryPolicy::without_hedging(),
        })
    }

    /// An entity that does not exist gives an empty reply.
    async fn call_action(&self, action: &str, mut arguments: Value) -> Result<Reply> {
        if let Some(catalog_id) = &self.catalog_id {
            arguments["CatalogId"] = json!(catalog_id);
        }
        let policy = if action == "GetTable" { &self.lookup_policy } else { &self.listing_policy };
        policy
            .send_with_retries(|| async {
                let response = self.send_signed(action, arguments.to_string()).await?;
                if response.status.is_success() {
                    return response.parse_body();
                }
                let Failure { kind, message } = response.parse_body().unwrap_or_default();
                // The message for a wrong signature quotes the request, with its session token.
                let error = response.create_error(&format!("{kind} {}", get_first_line(&message)));
                match kind.rsplit('#').next().unwrap_or_default() {
                    "EntityNotFoundException" => Ok(Reply::default()),
                    "ThrottlingException"
                    | "OperationTimeoutException"
                    | "FederationSourceRetryableException" => {
                        Err(Error { kind: ErrorKind::Unavailable, ..error })
                    }
                    "AccessDeniedException" => {
                        Err(Error { kind: ErrorKind::PermissionDenied, ..error })
                    }
                    _ => Err(error),
                }
            })
            .await
    }

    async fn send_signed(&self, action: &str, body: String) -> Result<Response> {
        let mut request = HttpRequest::new(body.clone().into());
        *request.method_mut() = Method::POST;
        *request.uri_mut() = (self.endpoint.as_str().parse())
            .map_err(|error| create_option_error("endpoint", error))?;
        let target = format!("AWSGlue.{action}").parse().expect("action names are ASCII");
        let headers = request.headers_mut();
        headers.insert("x-amz-target", target);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/x-amz-json-1.1"));
        let credential = self.credentials.get_credential().await.map_err(classify_error)?;
        AwsAuthorizer::new(&credential, "glue", &self.region)
            .try_authorize(&mut request, None)
            .map_err(|error| create_service_error(ErrorKind::InvalidParameter, error))?;
        let headers = request.into_parts().0.headers;
        send_request(self.client.post(self.endpoint.clone()).headers(headers).body(body)).await
    }

    async fn list_entities(&self, action: &str, arguments: &Value) -> Result<Vec<Entity>> {
        collect_pages(|token| async move {
            let mut arguments = arguments.clone();
            if let Some(token) = token {
                arguments["NextToken"] = json!(token);
            }
            let reply = self.call_action(action, arguments).await?;
            Ok((reply.table_list, reply.next_token))
        })
        .await
    }
}

#[async_trait]
impl Metastore for GlueCatalog {
    async fn check_access(&self) -> Result<()> {
        self.call_action("GetDatabases", json!({"MaxResults": 1})).await.map(drop)
    }

    async fn look_up_object(
        &self,
        namespace: &str,
        name: &str,
        _: PreviousLookup<'_>,
    ) -> Result<Lookup> {
        let arguments = json!({"DatabaseName": namespace, "Name": name});
        let Some(table) = self.call_action("GetTable", arguments).await?.table else {
            return Ok(Lookup::Absent);
        };
        let url = table.get_metadata_url().ok_or_else(|| {
            create_unsupported_error(&format!("{namespace}.{name}"), "a format other than Iceberg")
        })?;
        Ok(Lookup::Location(ObjectKind::Table, url.to_owned()))
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let databases = self.list_entities("GetDatabases", &json!({})).await?;
        Ok(databases.into_iter().map(|database| database.name).collect())
    }

    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        let mut tables =
            self.list_entities("GetTables", &json!({"DatabaseName": namespace})).await?;
        tables.retain(|table| table.get_metadata_url().is_some());
        Ok(tables.into_iter().map(|table| (table.name, ObjectKind::Table)).collect())
    }
}

fn derive_endpoint(region: &str) -> String {
    let domain = match region.split('-').next() {
        Some("cn") => "amazonaws.com.cn",
        Some("eusc") => "amazonaws.eu",
        _ => "amazonaws.com",
    };
    format!("https://glue.{region}.{domain}")
}

fn get_first_line(text: &str) -> &str {
    text.lines().next().unwrap_or_default()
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
