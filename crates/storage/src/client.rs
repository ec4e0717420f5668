//! Builds the `object_store` client of a bucket.

use std::collections::HashMap;
use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::azure::{AzureConfigKey, AzureCredential, MicrosoftAzureBuilder, split_sas};
use object_store::client::{HttpClient, HttpConnector, SpawnedReqwestConnector};
use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::{
    ClientConfigKey, ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider,
};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use tokio::runtime::Handle;

use crate::credentials::wrap_provider;
use crate::listing_check::ListingCheck;
use crate::local_store::LocalStore;
use crate::location::{Location, Provider};
use crate::{Credentials, StoreAccess, create_aws_provider};

/// Replaces the client's 30 s, which a large read may exceed. Callers apply tighter timeouts.
const CLIENT_TIMEOUT: &str = "600s";

/// The domains of Azure's national clouds, which `object_store` does not accept in a URL.
const AZURE_NATIONAL_DOMAINS: [&str; 2] = ["core.chinacloudapi.cn", "core.usgovcloudapi.net"];

/// Gives all clients with equal options one connection pool, which outlives their credentials.
#[derive(Clone, Debug)]
pub(crate) struct SharedConnector {
    runtime: Handle,
    /// By the debug form of their options, which have no other comparison.
    pools: Arc<Mutex<HashMap<String, HttpClient>>>,
}

impl SharedConnector {
    pub(crate) fn new(runtime: Handle) -> Self {
        Self { runtime, pools: Arc::default() }
    }
}

impl HttpConnector for SharedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (mut pools, key) = (self.pools.lock(), format!("{options:?}"));
        if let Some(pool) = pools.get(&key) {
            return Ok(pool.clone());
        }
        let pool = SpawnedReqwestConnector::new(self.runtime.clone()).connect(options)?;
        Ok(pools.entry(key).or_insert(HttpClient::new(ListingCheck(pool))).clone())
    }
}

pub(crate) struct Client {
    pub(crate) store: Arc<dyn ObjectStore>,
    /// The same client. `None` for a local disk, whose listings have no pages.
    pub(crate) paginator: Option<Arc<dyn PaginatedListStore>>,
}

impl Client {
    fn from_remote(store: impl ObjectStore + PaginatedListStore) -> Self {
        let store = Arc::new(store);
        Self { store: store.clone(), paginator: Some(store) }
    }
}

/// Returns whether `bucket` has the suffix that AWS reserves for S3 Express One Zone. Such a bucket
/// has an endpoint of its own, and no `start-after` in listings.
pub fn is_directory_bucket(bucket: &str) -> bool {
    bucket.ends_with("--x-s3")
}

/// Creates a client that sends exactly one request per call.
///
/// `access` takes precedence over `s3_options`, and those over the environment.
pub(crate) fn create_client(
    location: &Location<'_>,
    s3_options: &[(AmazonS3ConfigKey, String)],
    StoreAccess { credentials, s3_endpoint, s3_region }: &StoreAccess,
    connector: SharedConnector,
) -> Result<Client> {
    let bucket = location.authority;
    let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let runtime = &connector.runtime.clone();
    let reject = |error: object_store::Error| {
        let message = format!("cannot configure a client for bucket {bucket}: {error}");
        Error::new(ErrorKind::InvalidParameter, message)
    };
    Ok(match location.provider {
        Provider::Local => Client { store: Arc::new(LocalStore::new()), paginator: None },
        Provider::S3 => {
            let mut builder = AmazonS3Builder::from_env()
                .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT);
            for (key, value) in s3_options {
                builder = builder.with_config(*key, value);
            }
            for (key, value) in [
                (AmazonS3ConfigKey::S3Endpoint, s3_endpoint),
                (AmazonS3ConfigKey::Region, s3_region),
            ] {
                builder = value.iter().fold(builder, |it, value| it.with_config(key, value));
            }
            if let Some(Credentials::S3 { access_key_id, secret_access_key, session_token }) =
                credentials.clone()
            {
                let credential = AwsCredential {
                    key_id: access_key_id,
                    secret_key: secret_access_key,
                    token: session_token,
                };
                builder =
                    builder.with_credentials(Arc::new(StaticCredentialProvider::new(credential)));
            }
            check_http_is_allowed(&builder)?;
            let builder = resolve_virtual_host(builder, bucket)?;
            // Sessions of S3 Express are requested from AWS, whatever the endpoint is.
            let is_express = is_directory_bucket(bucket) && get_endpoint(&builder).is_none();
            let mut builder = builder.with_retry(retry).with_http_connector(connector);
            let has_static_key =
                builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
            if credentials.is_none() && !has_static_key {
                let provider = create_aws_provider(builder.clone(), runtime).map_err(reject)?;
                builder = builder.with_credentials(provider);
            }
            let builder = builder.with_bucket_name(bucket).with_s3_express(is_express);
            Client::from_remote(builder.build().map_err(reject)?)
        }
        Provider::Google => {
            let builder = GoogleCloudStorageBuilder::from_env()
                .with_config(GoogleConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT)
                .with_bucket_name(bucket)
                .with_retry(retry)
                .with_http_connector(connector);
            let provider = match credentials.clone() {
                Some(Credentials::Google { token }) => {
                    Arc::new(StaticCredentialProvider::new(GcpCredential { bearer: token }))
                }
                _ => wrap_provider(
                    builder.clone().build().map_err(reject)?.credentials().clone(),
                    runtime,
                ),
            };
            Client::from_remote(builder.with_credentials(provider).build().map_err(reject)?)
        }
        Provider::Azure => {
            let builder = select_container(MicrosoftAzureBuilder::from_env(), bucket)
                .with_config(AzureConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT)
                .with_retry(retry)
                .with_http_connector(connector);
            let provider = match credentials {
                Some(Credentials::Azure { sas_token }) => {
                    let pairs = split_sas(sas_token).map_err(reject)?;
                    Arc::new(StaticCredentialProvider::new(AzureCredential::SASToken(pairs)))
                }
                _ => wrap_provider(
                    builder.clone().build().map_err(reject)?.credentials().clone(),
                    runtime,
                ),
            };
            Client::from_remote(builder.with_credentials(provider).build().map_err(reject)?)
        }
    })
}

/// `authority` is `<container>` or `<container>@<account>.<service>.<domain>`.
fn select_container(builder: MicrosoftAzureBuilder, authority: &str) -> MicrosoftAzureBuilder {
    match authority.splitn(4, ['@', '.']).collect::<Vec<_>>()[..] {
        [container, account, "dfs" | "blob", domain]
            if AZURE_NATIONAL_DOMAINS.contains(&domain) =>
        {
            let endpoint = (builder.get_config_value(&AzureConfigKey::Endpoint))
                .unwrap_or_else(|| format!("https://{account}.blob.{domain}"));
            builder.with_account(account).with_container_name(container).with_endpoint(endpoint)
        }
        _ => builder.with_url(format!("abfs://{authority}")),
    }
}

pub(crate) fn get_endpoint(builder: &AmazonS3Builder) -> Option<String> {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    keys.iter().find_map(|key| builder.get_config_value(key))
}

/// With virtual-hosted requests, the client sends those of every bucket to the endpoint as it is. So
/// the endpoint must name `bucket`, literally or as `{bucket}`.
fn resolve_virtual_host(builder: AmazonS3Builder, bucket: &str) -> Result<AmazonS3Builder> {
    let is_virtual_hosted = is_enabled(&builder, AmazonS3ConfigKey::VirtualHostedStyleRequest);
    let Some(endpoint) = get_endpoint(&builder).filter(|_| is_virtual_hosted) else {
        return Ok(builder);
    };
    let resolved = endpoint.replace("{bucket}", bucket);
    let is_bucket_named = match endpoint.trim_end_matches('/').split('/').collect::<Vec<_>>()[..] {
        [_scheme, "", host] => host.starts_with(&format!("{bucket}.")),
        [.., last_segment] => last_segment == bucket,
        [] => false,
    };
    if resolved == endpoint && !is_bucket_named {
        let message = format!(
            "the S3 endpoint does not name bucket {bucket}, as AWS_VIRTUAL_HOSTED_STYLE_REQUEST \
             requires: write it as https://{{bucket}}.<host>"
        );
        return Err(Error::new(ErrorKind::InvalidParameter, message));
    }
    Ok(builder.with_config(AmazonS3ConfigKey::S3Endpoint, resolved))
}

/// Reads a Boolean option as `object_store` does.
fn is_enabled(builder: &AmazonS3Builder, key: AmazonS3ConfigKey) -> bool {
    let value = builder.get_config_value(&key).unwrap_or_default().to_ascii_lowercase();
    matches!(value.as_str(), "1" | "true" | "on" | "yes" | "y")
}

/// Reports the misconfiguration that the client would report as "builder error" on each request.
fn check_http_is_allowed(builder: &AmazonS3Builder) -> Result<()> {
    if get_endpoint(builder).is_some_and(|endpoint| endpoint.starts_with("http://"))
        && !is_enabled(builder, AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp))
    {
        let message = "the S3 endpoint starts with http://, which requires AWS_ALLOW_HTTP=true";
        return Err(Error::new(ErrorKind::InvalidParameter, message));
    }
    Ok(())
}
