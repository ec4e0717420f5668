//! Rejects a successful response to a listing whose body is another document, such as an error.
//! `object_store` would parse that as an empty last page.

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use shoal_core::{Error, ErrorKind};

/// The query parameters of a listing: that of S3 and Google Cloud Storage, and that of Azure.
const LISTING_PARAMETERS: [&str; 2] = ["list-type=2", "comp=list"];

#[derive(Debug)]
pub(crate) struct ListingCheck(pub(crate) HttpClient);

#[async_trait]
impl HttpService for ListingCheck {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let is_listing = parameters.any(|parameter| LISTING_PARAMETERS.contains(&parameter));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if !is_listing_document(&String::from_utf8_lossy(&body)) {
            let message =
                format!("the response has status {}, but its body is not a listing", head.status);
            return Err(HttpError::new(
                HttpErrorKind::Decode,
                Error::new(ErrorKind::Unavailable, message),
            ));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Requires no exact name of the root element, which the parser has never required of a store.
fn is_listing_document(text: &str) -> bool {
    let mut tags = text.split('<').skip(1).filter_map(|tag| tag.split([' ', '>']).next());
    tags.any(|tag| ["List", "EnumerationResults", "IsTruncated"].iter().any(|it| tag.contains(it)))
}
