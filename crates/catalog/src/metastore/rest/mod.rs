//! The Iceberg REST catalog protocol.

mod client;
mod commits;
mod credentials;
mod oauth;
mod restrictions;

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, stream, try_join};
use reqwest::StatusCode;
use reqwest::header::IF_NONE_MATCH;
use serde::Deserialize;
use serde_json::value::RawValue;
use shoal_core::{ErrorKind, Result};
use shoal_storage::{CredentialVendor, Storage, VendedCredentials};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3Default;

use self::client::{RestClient, take_headers};
use self::commits::RestCommitter;
pub(crate) use self::credentials::format_table_identity;
use self::credentials::{DelegatedTable, merge_catalog_properties, parse_credentials};
use self::restrictions::{PLANNING_MODE_KEY, Restrictions};
use super::http::{Response, collect_pages};
use super::{Lookup, Metastore, PreviousLookup, RetryPolicy, create_service_error};
use crate::commit::MetadataFiles;
use crate::options::create_option_error;
use crate::{CatalogOptions, Committer, ObjectKind, run_decoder};

/// Separates the levels of a namespace in a request.
const LEVEL_SEPARATOR: &str = "\u{1f}";

/// Bounds the listing of a server that invents a child for every namespace.
const MAX_NAMESPACE_DEPTH: usize = 8;

/// These bound the search for a renamed table, which finds nothing if that was dropped.
const MAX_SEARCHED_TABLE_COUNT: usize = 512;
const SEARCH_CONCURRENCY: usize = 4;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

/// A table's response is large if it exceeds the size limit divided by this. One query may look up
/// dozens of tables at once, so a large response needs a permit for each such fraction of the limit.
const SMALL_RESPONSE_DIVISOR: usize = 16;
const LARGE_RESPONSE_PERMIT_COUNT: usize = 2 * SMALL_RESPONSE_DIVISOR;

/// A response is expected to exceed the previous metadata by at most its size divided by this.
const RESPONSE_GROWTH_DIVISOR: usize = 8;

/// Asks for only the snapshots that a branch or a tag names.
const OMIT_HISTORY: &[(&str, &str)] = &[("snapshots", "refs")];

const OPTION_KEYS: [&str; 12] = [
    "storage_credentials",
    "warehouse",
    "token",
    "client_id",
    "client_secret",
    "token_url",
    "scope",
    "audience",
    "resource",
    "signing_name",
    "region",
    "header.<name>",
];

pub(crate) struct RestCatalog {
    client: RestClient,
    large_lookups: Arc<Semaphore>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LoadedObject<'a> {
    /// The specification makes it optional.
    metadata_location: Option<String>,
    #[serde(borrow)]
    metadata: &'a RawValue,
}

#[derive(Deserialize)]
struct ObjectLocation {
    location: String,
}

/// A page of namespaces, tables or views.
#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Page {
    namespaces: Option<Vec<Vec<String>>>,
    identifiers: Option<Vec<Identifier>>,
    next_page_token: Option<String>,
}

#[derive(Deserialize)]
struct Identifier {
    name: String,
}

impl RestCatalog {
    /// Sends no request. Unless `options` say otherwise, `storage` will ask it for credentials.
    pub(crate) fn open(
        url: &str,
        options: &CatalogOptions,
        storage: &Storage,
    ) -> Result<Arc<Self>> {
        let mut options = options.clone();
        let headers = take_headers(&mut options)?;
        let [storage_credentials, ..] = options.get_options("a REST catalog", OPTION_KEYS)?;
        let catalog = Arc::new(Self {
            client: RestClient::new(url, &options, headers, storage)?,
            large_lookups: Arc::new(Semaphore::new(LARGE_RESPONSE_PERMIT_COUNT)),
        });
        match storage_credentials.as_deref() {
            None | Some("vended") => storage.set_credential_vendor(catalog.clone()),
            Some("node") => {}
            Some(_) => {
                return Err(create_option_error("storage_credentials", "expected vended or node"));
            }
        }
        Ok(catalog)
    }

    async fn get_planning_mode(&self) -> Result<Option<String>> {
        Ok(self.client.load_config().await?.get_property(PLANNING_MODE_KEY).map(String::from))
    }

    async fn load_table(
        &self,
        policy: &RetryPolicy,
        namespace: &str,
        name: &str,
        query: &[(&str, &str)],
        header: Option<(&str, &str)>,
    ) -> Result<Option<Response>> {
        let path = ["namespaces", &encode_namespace(namespace), "tables", name];
        self.client.get_resource(policy, &path, query, header).await
    }

    /// Requests the table at `path` once there is memory for a response of the `previous` size.
    async fn fetch_table(
        &self,
        path: &[&str],
        previous: PreviousLookup<'_>,
    ) -> Result<(Option<OwnedSemaphorePermit>, Option<Response>)> {
        let condition = previous.e_tag.map(|e_tag| (IF_NONE_MATCH.as_str(), e_tag));
        let (client, query) =
            (&self.client, if previous.may_omit_history { OMIT_HISTORY } else { &[] });
        let permit_bytes = client.max_response_bytes.div_ceil(SMALL_RESPONSE_DIVISOR).max(1);
        let expected_size = previous.content_size + previous.content_size / RESPONSE_GROWTH_DIVISOR;
        let expected_count = expected_size.div_ceil(permit_bytes).clamp(1, SMALL_RESPONSE_DIVISOR);
        // A conditional request usually gets no body, so it does not wait for permits.
        let mut permit_count = if condition.is_some() { 1 } else { expected_count };
        loop {
            let (permit, policy) = if permit_count == 1 {
                (None, &client.lookup_policy)
            } else {
                let permit = self.large_lookups.clone().acquire_many_owned(permit_count as u32);
                // A hedge would double the memory.
                (permit.await.ok(), &client.default_policy)
            };
            let max_bytes =
                permit_bytes.saturating_mul(permit_count).min(client.max_response_bytes);
            match client.get_limited_resource(policy, path, query, condition, max_bytes).await {
                // The request is repeated, because waiting for more permits could exceed its timeout.
                Err(error)
                    if error.kind == ErrorKind::LimitExceeded
                        && permit_count < SMALL_RESPONSE_DIVISOR =>
                {
                    permit_count = if permit_count < expected_count {
                        expected_count
                    } else {
                        SMALL_RESPONSE_DIVISOR
                    };
                }
                response => return Ok((permit, response?)),
            }
        }
    }

    async fn look_up_table(
        &self,
        namespace: &str,
        name: &str,
        previous: PreviousLookup<'_>,
    ) -> Result<Lookup> {
        let path = ["namespaces", &encode_namespace(namespace), "tables", name];
        let (permit, Some(response)) = self.fetch_table(&path, previous).await? else {
            return Ok(Lookup::Absent);
        };
        if response.status == StatusCode::NOT_MODIFIED && previous.e_tag.is_some() {
            return Ok(Lookup::Unchanged);
        }
        let table_name = format!("{namespace}.{name}");
        let planning_mode = self.get_planning_mode().await?;
        let may_omit_history = previous.may_omit_history;
        run_decoder(&Handle::current(), move || {
            response.parse_body::<Restrictions>()?.check_table(&table_name, planning_mode)?;
            let e_tag = response.e_tag.clone();
            extract_metadata(&response, ObjectKind::Table, may_omit_history, e_tag, permit)
        })
        .await
    }

    async fn look_up_view(&self, namespace: &str, name: &str) -> Result<Lookup> {
        let path = ["namespaces", &encode_namespace(namespace), "views", name];
        let request = self.client.get_resource(&self.client.lookup_policy, &path, &[], None);
        match self.request_views(request).await? {
            Some(response) => extract_metadata(&response, ObjectKind::View, false, None, None),
            None => Ok(Lookup::Absent),
        }
    }

    /// Returns the empty value if the server does not implement views or forbids `request`, so that
    /// its tables stay usable.
    async fn request_views<T: Default>(
        &self,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !self.client.load_config().await?.may_have_views() {
            return Ok(T::default());
        }
        request.await.or_else(|error| match error.kind {
            ErrorKind::InvalidParameter | ErrorKind::PermissionDenied | ErrorKind::Unsupported => {
                tracing::debug!(%error, "the catalog refused a request for views");
                Ok(T::default())
            }
            _ => Err(error),
        })
    }

    /// `collection` is `tables` or `views`.
    async fn list_names(&self, namespace: &str, collection: &str) -> Result<Vec<String>> {
        let path = &["namespaces", &encode_namespace(namespace), collection];
        collect_pages(|token| async move {
            let page = self.fetch_page(path, "", token).await?;
            let names = page.identifiers.into_iter().flatten().map(|object| object.name);
            Ok((names.collect(), page.next_page_token))
        })
        .await
    }

    /// An empty `pageToken` asks for the first page. A server without paging ignores it.
    async fn fetch_page(&self, path: &[&str], parent: &str, token: Option<String>) -> Result<Page> {
        let mut query = vec![("pageToken", token.as_deref().unwrap_or_default())];
        query.extend((!parent.is_empty()).then_some(("parent", parent)));
        let response =
            self.client.get_resource(&self.client.default_policy, path, &query, None).await?;
        response.map_or(Ok(Page::default()), |response| response.parse_body())
    }

    async fn list_children(&self, parent: &[String]) -> Result<Vec<Vec<String>>> {
        let encoded_parent = &parent.join(LEVEL_SEPARATOR);
        let mut children = collect_pages(|token| async move {
            let page = self.fetch_page(&["namespaces"], encoded_parent, token).await?;
            Ok((page.namespaces.unwrap_or_default(), page.next_page_token))
        })
        .await?;
        // A server without nesting may ignore `parent`. A level with a dot has no name in SQL.
        children.retain(|levels| {
            levels.len() > parent.len()
                && levels.starts_with(parent)
                && levels.iter().all(|level| !level.contains('.'))
        });
        Ok(children)
    }
}

#[async_trait]
impl Metastore for RestCatalog {
    async fn check_access(&self) -> Result<()> {
        self.client.load_config().await.map(drop)
    }

    fn create_committer(self: Arc<Self>, files: MetadataFiles) -> Arc<dyn Committer> {
        Arc::new(RestCommitter { catalog: self, files })
    }

    async fn look_up_object(
        &self,
        namespace: &str,
        name: &str,
        previous: PreviousLookup<'_>,
    ) -> Result<Lookup> {
        let mut lookups = [
            self.look_up_table(namespace, name, previous).boxed(),
            self.look_up_view(namespace, name).boxed(),
        ];
        if previous.is_view {
            lookups.reverse();
        }
        let [first, second] = lookups;
        match first.await? {
            Lookup::Absent => second.await,
            lookup => Ok(lookup),
        }
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let (mut names, mut parents) = (Vec::new(), self.list_children(&[]).await?);
        while let Some(levels) = parents.pop() {
            if levels.len() < MAX_NAMESPACE_DEPTH {
                match self.list_children(&levels).await {
                    Ok(children) => parents.extend(children),
                    Err(error) if error.kind.is_transient() => return Err(error),
                    // The server has no nesting, or hides the content of this namespace.
                    Err(_) => {}
                }
            }
            names.push(levels.join("."));
        }
        Ok(names)
    }

    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        let (tables, views) = try_join!(
            self.list_names(namespace, "tables"),
            self.request_views(self.list_names(namespace, "views"))
        )?;
        let tables = tables.into_iter().map(|name| (name, ObjectKind::Table));
        Ok(tables.chain(views.into_iter().map(|name| (name, ObjectKind::View))).collect())
    }
}

#[async_trait]
impl CredentialVendor for RestCatalog {
    async fn vend_credentials(&self, table_name: &str) -> Result<VendedCredentials> {
        let delegation = Some(("X-Iceberg-Access-Delegation", "vended-credentials"));
        let (policy, query) = (&self.client.default_policy, OMIT_HISTORY);
        // Both parts of the name may have dots, though a table's seldom does.
        for (index, _) in table_name.rmatch_indices('.') {
            let (namespace, name) = (&table_name[..index], &table_name[index + 1..]);
            let response = match self.load_table(policy, namespace, name, query, delegation).await {
                // Polaris answers 400 for a store that has no STS.
                Err(error) if error.kind == ErrorKind::InvalidParameter => {
                    tracing::debug!(%error, table_name, "the catalog vends no credentials");
                    self.load_table(policy, namespace, name, query, None).await?
                }
                response => response?,
            };
            if let Some(response) = response {
                let planning_mode = self.get_planning_mode().await?;
                response.parse_body::<Restrictions>()?.check_table(table_name, planning_mode)?;
                let properties = merge_catalog_properties(self.client.load_config().await?);
                return Ok(parse_credentials(response.parse_body()?, properties));
            }
        }
        // The table may be created again at any moment.
        Ok(VendedCredentials {
            expires_at: Some(SystemTime::now()),
            ..VendedCredentials::default()
        })
    }

    /// The protocol has no lookup by UUID, so it loads the tables of the former namespace and then of others.
    async fn find_table_name(&self, identity: &str, former_name: &str) -> Option<String> {
        let search = async {
            let mut namespaces = self.list_namespaces().await.ok()?;
            namespaces.sort_by_key(|it| !former_name.starts_with(&format!("{it}.")));
            let mut remaining_count = MAX_SEARCHED_TABLE_COUNT;
            for namespace in &namespaces {
                let mut names = self.list_names(namespace, "tables").await.unwrap_or_default();
                // A swap usually adds a suffix to the name.
                names.sort_by_key(|it| !format!("{namespace}.{it}").starts_with(former_name));
                names.truncate(remaining_count);
                remaining_count -= names.len();
                let check_table = |name: String| async move {
                    let policy = &self.client.default_policy;
                    let response =
                        self.load_table(policy, namespace, &name, OMIT_HISTORY, None).await;
                    let table = response.ok()??.parse_body::<DelegatedTable>().ok()?;
                    (table.get_identity() == identity).then(|| format!("{namespace}.{name}"))
                };
                let outcomes =
                    stream::iter(names).map(check_table).buffer_unordered(SEARCH_CONCURRENCY);
                let name = outcomes.filter_map(std::future::ready).next().await;
                if name.is_some() || remaining_count == 0 {
                    return name;
                }
            }
            None
        };
        timeout(SEARCH_TIMEOUT, search).await.ok()?
    }
}

fn extract_metadata(
    response: &Response,
    kind: ObjectKind,
    may_omit_history: bool,
    e_tag: Option<String>,
    permit: Option<OwnedSemaphorePermit>,
) -> Result<Lookup> {
    let LoadedObject { metadata_location, metadata } = response.parse_body()?;
    let url = match metadata_location {
        Some(url) => url,
        None => serde_json::from_str::<ObjectLocation>(metadata.get())
            .map(|object| format!("{}/metadata", object.location.trim_end_matches('/')))
            .map_err(|_| {
                create_service_error(ErrorKind::Corrupt, "the metadata has no location")
            })?,
    };
    Ok(Lookup::Content {
        kind,
        url,
        json: response.body.slice_ref(metadata.get().as_bytes()),
        partial_digest: may_omit_history.then(|| hash_partial_metadata(metadata)).flatten(),
        e_tag,
        permit,
    })
}

/// Iceberg's Java library omits the history by building new metadata, which has the time of the
/// request. So the hash leaves that time out.
fn hash_partial_metadata(metadata: &RawValue) -> Option<u128> {
    let mut fields: BTreeMap<String, &RawValue> = serde_json::from_str(metadata.get()).ok()?;
    fields.remove("last-updated-ms");
    let mut hasher = Xxh3Default::new();
    fields.iter().for_each(|(name, value)| (name, value.get()).hash(&mut hasher));
    Some(hasher.digest128())
}

fn encode_namespace(namespace: &str) -> String {
    namespace.replace('.', LEVEL_SEPARATOR)
}
