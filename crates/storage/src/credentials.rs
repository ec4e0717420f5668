//! Keeps temporary credentials in use while their issuer is failing.

use std::fmt::{self, Debug};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;

/// `object_store` refreshes a credential five minutes before it expires, and does not reveal when
/// that is. So one that it returned at most this long ago is taken to be valid.
const FALLBACK_DURATION: Duration = Duration::from_secs(270);
const REFRESH_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the AWS credential chain of `builder`. A failed refresh yields the previous credential.
pub fn create_aws_provider(
    builder: AmazonS3Builder,
) -> object_store::Result<AwsCredentialProvider> {
    // object_store exposes its credential chain only through a bucket's client.
    let chain = builder.with_bucket_name("unused").with_s3_express(false).build()?;
    Ok(Arc::new(FallbackProvider { chain: chain.credentials().clone(), latest: Mutex::default() }))
}

struct FallbackProvider {
    chain: AwsCredentialProvider,
    latest: Mutex<Option<LatestCredential>>,
}

struct LatestCredential {
    credential: Arc<AwsCredential>,
    valid_until: Instant,
    /// The chain is not called before this time.
    retry_at: Instant,
}

#[async_trait]
impl CredentialProvider for FallbackProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(latest) = self.latest.lock().as_ref().filter(|it| Instant::now() < it.retry_at)
        {
            return Ok(latest.credential.clone());
        }
        let result = self.chain.get_credential().await;
        let (now, mut latest) = (Instant::now(), self.latest.lock());
        if result.is_err()
            && let Some(latest) = latest.as_mut().filter(|it| now < it.valid_until)
        {
            if latest.retry_at <= now {
                tracing::warn!("cannot refresh the AWS credentials; using the previous ones");
            }
            latest.retry_at = now + REFRESH_RETRY_INTERVAL;
            return Ok(latest.credential.clone());
        }
        result.inspect(|credential| {
            let (credential, valid_until) = (credential.clone(), now + FALLBACK_DURATION);
            *latest = Some(LatestCredential { credential, valid_until, retry_at: now });
        })
    }
}

impl Debug for FallbackProvider {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FallbackProvider").finish_non_exhaustive()
    }
}
