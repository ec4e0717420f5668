//! The link from a read replica to the one server that holds all mutable objects.

use std::io;

use bytes::Bytes;
use hyper::header::{IF_MATCH, IF_NONE_MATCH, RANGE};
use hyper::http::request::Parts;
use hyper::http::uri::{Authority, Scheme};
use hyper::{HeaderMap, Method, Request, Response, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use quick_cache::sync::Cache;
use s3s::Body;

const MAX_CACHED_OBJECTS: usize = 2048;

pub(crate) struct Upstream {
    authority: Authority,
    client: Client<HttpConnector, Body>,
    immutable_suffixes: Vec<String>,
    /// The replies to GETs of whole immutable objects, by path.
    replies: Cache<String, (HeaderMap, Bytes)>,
}

impl Upstream {
    pub(crate) fn new(address: &str, immutable_suffixes: Vec<String>) -> io::Result<Self> {
        let authority = address.parse().map_err(|error| {
            let message = format!("upstream {address:?} is not HOST:PORT: {error}");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Ok(Self { authority, client, immutable_suffixes, replies: Cache::new(MAX_CACHED_OBJECTS) })
    }

    /// Returns the upstream server's earlier reply to the same request, if it cannot have changed.
    pub(crate) fn find_cached_reply(&self, head: &Parts) -> Option<Response<Body>> {
        self.replies.get(self.get_cache_key(head)?).map(create_response)
    }

    fn get_cache_key<'a>(&self, head: &'a Parts) -> Option<&'a str> {
        let path = head.uri.path();
        let is_plain_get = head.method == Method::GET
            && head.uri.query().is_none()
            && ![RANGE, IF_MATCH, IF_NONE_MATCH].iter().any(|name| head.headers.contains_key(name));
        let is_immutable = self.immutable_suffixes.iter().any(|suffix| path.ends_with(suffix));
        (is_plain_get && is_immutable).then_some(path)
    }

    /// Relays one request. The upstream server applies the latency and the faults, and a
    /// connection that it closes is an error here, which closes the client's connection too.
    pub(crate) async fn forward_request(
        &self,
        mut head: Parts,
        body: Bytes,
    ) -> io::Result<Response<Body>> {
        let cache_key = self.get_cache_key(&head).map(str::to_owned);
        let mut uri = head.uri.into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(self.authority.clone()));
        head.uri = Uri::from_parts(uri).map_err(io::Error::other)?;
        let response = self.client.request(Request::from_parts(head, Body::from(body))).await;
        let response = response.map_err(io::Error::other)?.map(Body::from);
        let Some(cache_key) = cache_key.filter(|_| response.status() == StatusCode::OK) else {
            return Ok(response);
        };
        let (head, mut body) = response.into_parts();
        let reply =
            (head.headers, body.store_all_limited(usize::MAX).await.map_err(io::Error::other)?);
        self.replies.insert(cache_key, reply.clone());
        Ok(create_response(reply))
    }
}

fn create_response((headers, body): (HeaderMap, Bytes)) -> Response<Body> {
    let mut response = Response::new(Body::from(body));
    *response.headers_mut() = headers;
    response
}
