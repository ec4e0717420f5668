//! The link from a read replica to the one server that holds all mutable objects.

use std::io;

use bytes::Bytes;
use hyper::http::request::Parts;
use hyper::http::uri::{Authority, Scheme};
use hyper::{Request, Response, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use s3s::Body;

pub(crate) struct Upstream {
    authority: Authority,
    client: Client<HttpConnector, Body>,
}

impl Upstream {
    pub(crate) fn new(address: &str) -> io::Result<Self> {
        let authority = address.parse().map_err(|error| {
            let message = format!("upstream {address:?} is not HOST:PORT: {error}");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Ok(Self { authority, client: Client::builder(TokioExecutor::new()).build(connector) })
    }

    /// Relays one request. The upstream server applies the latency and the faults, and a
    /// connection that it closes is an error here, which closes the client's connection too.
    pub(crate) async fn forward_request(
        &self,
        mut head: Parts,
        body: Bytes,
    ) -> io::Result<Response<Body>> {
        let mut uri = head.uri.into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(self.authority.clone()));
        head.uri = Uri::from_parts(uri).map_err(io::Error::other)?;
        let response = self.client.request(Request::from_parts(head, Body::from(body))).await;
        Ok(response.map_err(io::Error::other)?.map(Body::from))
    }
}
