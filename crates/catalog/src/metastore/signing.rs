//! AWS Signature Version 4, for Glue and for REST catalogs on AWS.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::HttpRequest;
use reqwest::RequestBuilder;
use shoal_core::{ErrorKind, Result};
use shoal_storage::{classify_error, create_aws_provider};
use tokio::runtime::Handle;

use super::create_service_error;
use super::http::convert_error;
use crate::options::{create_option_error, create_url_error};

/// Signs with the credentials that the node has for S3.
pub(super) struct RequestSigner {
    service: String,
    pub(super) region: String,
    credentials: AwsCredentialProvider,
}

impl RequestSigner {
    /// The default of `region` is `AWS_REGION`.
    pub(super) fn new(service: String, region: Option<String>) -> Result<Self> {
        let builder = AmazonS3Builder::from_env();
        let region = (region.or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Region)))
            .ok_or_else(|| create_option_error("region", "missing key, and AWS_REGION is unset"))?;
        let credentials =
            create_aws_provider(builder, &Handle::current()).map_err(classify_error)?;
        Ok(Self { service, region, credentials })
    }

    /// Also returns the session token, which AWS quotes in its error for a wrong signature.
    pub(super) async fn sign_request(
        &self,
        request: RequestBuilder,
    ) -> Result<(RequestBuilder, Option<String>)> {
        let (client, request) = request.build_split();
        let mut request = request.map_err(convert_error)?;
        let body = request.body().and_then(|body| body.as_bytes()).unwrap_or_default();
        let mut signed = HttpRequest::new(body.to_vec().into());
        *signed.method_mut() = request.method().clone();
        *signed.uri_mut() = request.url().as_str().parse().map_err(create_url_error)?;
        *signed.headers_mut() = std::mem::take(request.headers_mut());
        let credential = self.credentials.get_credential().await.map_err(classify_error)?;
        AwsAuthorizer::new(&credential, &self.service, &self.region)
            .try_authorize(&mut signed, None)
            .map_err(|error| create_service_error(ErrorKind::InvalidParameter, error))?;
        *request.headers_mut() = signed.into_parts().0.headers;
        Ok((RequestBuilder::from_parts(client, request), credential.token.clone()))
    }
}
