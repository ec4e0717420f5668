//! The node's own credentials, from the providers of `object_store`.
//!
//! Those fail as soon as a refresh does, and make all requests wait for one that is slow.

use std::fmt::{self, Debug};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredentialProvider};
use tokio::runtime::Handle;

use crate::request::apply_timeout;
use crate::{IssuedSecret, RenewingSecret};

/// A provider refreshes a credential at least four minutes before it expires, and does not reveal
/// when that is. So one that it returned at most this long ago is taken to be valid.
const ASSUMED_LIFETIME: Duration = Duration::from_secs(230);
/// Until its own refresh is due, a provider answers from its cache.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Returns the AWS credential chain of `builder`, which is refreshed on `runtime`.
pub fn create_aws_provider(
    builder: AmazonS3Builder,
    runtime: &Handle,
) -> object_store::Result<AwsCredentialProvider> {
    // object_store exposes its credential chain only through a bucket's client.
    let client = builder.with_bucket_name("unused").with_s3_express(false).build()?;
    Ok(wrap_provider(client.credentials().clone(), runtime))
}

pub(crate) fn wrap_provider<T: Send + Sync + 'static>(
    provider: Provider<T>,
    runtime: &Handle,
) -> Provider<T> {
    Arc::new(RenewingProvider(RenewingSecret::new(runtime.clone(), move || {
        let provider = provider.clone();
        async move {
            let value = apply_timeout(provider.get_credential()).await?;
            Ok(IssuedSecret { value, renewal_delay: POLL_INTERVAL, lifetime: ASSUMED_LIFETIME })
        }
    })))
}

struct RenewingProvider<T>(RenewingSecret<Arc<T>>);

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for RenewingProvider<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let wrap_error =
            |error| object_store::Error::Generic { store: "credentials", source: Box::new(error) };
        self.0.get_value().await.map_err(wrap_error)
    }
}

impl<T> Debug for RenewingProvider<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RenewingProvider").finish_non_exhaustive()
    }
}
