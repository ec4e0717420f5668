//! Builds the `object_store` client of a bucket.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::azure::{AzureConfigKey, AzureCredential, MicrosoftAzureBuilder, split_sas};
use object_store::client::SpawnedReqwestConnector;
use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::local::LocalFileSystem;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig, StaticCredentialProvider};
use shoal_core::{Error, ErrorKind, Result};
use tokio::runtime::Handle;

use crate::Credentials;
use crate::location::{Location, Provider};

/// Replaces the client's 30 s, which a large read may exceed. Callers apply tighter timeouts.
const CLIENT_TIMEOUT: &str = "600s";

/// Creates a client that sends exactly one request per call, on `runtime`.
///
/// `credentials` take precedence over `s3_options`, and those over the environment.
pub(crate) fn create_client(
    location: &Location<'_>,
    s3_options: &[(AmazonS3ConfigKey, String)],
    credentials: Option<&Credentials>,
    runtime: &Handle,
) -> Result<Arc<dyn ObjectStore>> {
    let bucket = location.authority;
    let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let connector = SpawnedReqwestConnector::new(runtime.clone());
    let reject = |error: object_store::Error| {
        let message = format!("cannot configure a client for bucket {bucket}: {error}");
        Error::new(ErrorKind::InvalidParameter, message)
    };
    Ok(match location.provider {
        Provider::Local => Arc::new(LocalFileSystem::new().with_fsync(true)),
        Provider::S3 => {
            let mut builder = AmazonS3Builder::from_env()
                .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT);
            for (key, value) in s3_options {
                builder = builder.with_config(*key, value);
            }
            if let Some(Credentials::S3 {
                access_key_id,
                secret_access_key,
                session_token,
                endpoint,
                region,
            }) = credentials.cloned()
            {
                let credential = AwsCredential {
                    key_id: access_key_id,
                    secret_key: secret_access_key,
                    token: session_token,
                };
                builder =
                    builder.with_credentials(Arc::new(StaticCredentialProvider::new(credential)));
                for (key, value) in
                    [(AmazonS3ConfigKey::S3Endpoint, endpoint), (AmazonS3ConfigKey::Region, region)]
                {
                    builder =
                        value.into_iter().fold(builder, |it, value| it.with_config(key, value));
                }
            }
            check_http_is_allowed(&builder)?;
            let builder = builder.with_bucket_name(bucket).with_retry(retry);
            Arc::new(builder.with_http_connector(connector).build().map_err(reject)?)
        }
        Provider::Google => {
            let mut builder = GoogleCloudStorageBuilder::from_env()
                .with_config(GoogleConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT)
                .with_bucket_name(bucket)
                .with_retry(retry);
            if let Some(Credentials::Google { token }) = credentials.cloned() {
                let provider = StaticCredentialProvider::new(GcpCredential { bearer: token });
                builder = builder.with_credentials(Arc::new(provider));
            }
            Arc::new(builder.with_http_connector(connector).build().map_err(reject)?)
        }
        Provider::Azure => {
            let mut builder = MicrosoftAzureBuilder::from_env()
                .with_config(AzureConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT)
                .with_url(format!("abfs://{bucket}"))
                .with_retry(retry);
            if let Some(Credentials::Azure { sas_token }) = credentials {
                let credential = AzureCredential::SASToken(split_sas(sas_token).map_err(reject)?);
                builder =
                    builder.with_credentials(Arc::new(StaticCredentialProvider::new(credential)));
            }
            Arc::new(builder.with_http_connector(connector).build().map_err(reject)?)
        }
    })
}

/// Reports the misconfiguration that the client would report as "builder error" on each request.
fn check_http_is_allowed(builder: &AmazonS3Builder) -> Result<()> {
    let endpoint = builder
        .get_config_value(&AmazonS3ConfigKey::S3Endpoint)
        .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
    let allow_http =
        builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
    if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://"))
        && allow_http.is_none_or(|value| value == "false")
    {
        let message = "the S3 endpoint starts with http://, which requires AWS_ALLOW_HTTP=true";
        return Err(Error::new(ErrorKind::InvalidParameter, message));
    }
    Ok(())
}
