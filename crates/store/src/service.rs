//! Serves one HTTP request according to its [`Plan`].

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use hyper::body::Incoming;
use hyper::header::{CONTENT_LENGTH, RANGE};
use hyper::http::request::Parts;
use hyper::{Request, Response};
use s3s::dto::StreamingBlob;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, S3Error, s3_error};
use tracing::Dispatch;
use tracing::instrument::WithSubscriber;

use crate::backend::{Backend, BucketNameValidation, ListedKeyCount};
use crate::catalog::{self, RestCatalog};
use crate::operation::{Operation, RequestSummary};
use crate::simulation::{Fault, Outage, Plan, Simulator, get_transfer_time};
use crate::upstream::Upstream;
use crate::{admin, payload};

/// S3's limit for one PUT or part.
const MAX_BODY_BYTES: usize = 5 << 30;

/// Tokio's timers fire this late on average, so each wait is shortened by it.
const TIMER_LATENESS: Duration = Duration::from_millis(1);

/// An error closes the connection without a reply.
type Reply = io::Result<Response<Body>>;

pub(crate) struct Service {
    s3: S3Service,
    backend: Backend,
    catalog: RestCatalog,
    simulator: Arc<Simulator>,
    upstream: Option<Upstream>,
}

impl Service {
    pub(crate) fn new(
        backend: Backend,
        catalog: RestCatalog,
        simulator: Arc<Simulator>,
        upstream: Option<Upstream>,
    ) -> Self {
        let mut builder = S3ServiceBuilder::new(backend.clone());
        builder.set_validation(BucketNameValidation);
        Self { s3: builder.build(), backend, catalog, simulator, upstream }
    }

    pub(crate) async fn simulate_handshake(&self) {
        let delay = Duration::from_secs_f64(self.simulator.get_profile().handshake_ms / 1e3);
        wait_until(Instant::now() + delay).await;
    }

    pub(crate) async fn handle_request(&self, request: Request<Incoming>) -> Reply {
        let (head, body) = request.into_parts();
        if hyper::body::Body::size_hint(&body).lower() > MAX_BODY_BYTES as u64 {
            return render_error(s3_error!(
                EntityTooLarge,
                "the body exceeds {MAX_BODY_BYTES} bytes"
            ));
        }
        let body = Body::from(body).store_all_limited(MAX_BODY_BYTES).await;
        let body = body.map_err(io::Error::other)?;
        if let Some(endpoint) = head.uri.path().strip_prefix(admin::PATH_PREFIX) {
            return Ok(admin::handle_request(
                &self.simulator,
                &self.backend.delete_markers,
                &head.method,
                endpoint,
                &body,
            ));
        }

        let arrival = Instant::now();
        let summary = RequestSummary::new(&head);
        let cached_reply = self.upstream.as_ref().and_then(|it| it.find_cached_reply(&head));
        if let Some(upstream) = &self.upstream
            && cached_reply.is_none()
            && !self.backend.is_read_of_existing_object(&summary)
        {
            return upstream.forward_request(head, body).await;
        }
        let (operation, bucket) = (summary.operation, summary.bucket.to_owned());
        let plan = self.simulator.plan_request(&summary, body.len() as u64, arrival);
        let is_ranged = head.headers.contains_key(RANGE);
        let execute = |head| execute_request(self.s3.clone(), operation, head, body);
        let reply = match plan.fault {
            Some(Fault::Outage) => self.simulate_outage().await,
            Some(Fault::SlowDown) => render_error(s3_error!(SlowDown)),
            Some(Fault::Unavailable) => render_error(s3_error!(ServiceUnavailable)),
            Some(Fault::InternalError) => render_error(s3_error!(InternalError)),
            Some(Fault::Conflict) => render_error(s3_error!(ConditionalRequestConflict)),
            _ if bucket == catalog::PATH_SEGMENT => Ok(self.catalog.handle_request(&head).await),
            _ if operation.is_write() => apply_write(execute(head), plan, arrival).await,
            _ => match cached_reply {
                Some(response) => Ok(response),
                None => execute(head).await,
            },
        };
        let key_count = reply.as_ref().ok().and_then(|it| it.extensions().get::<ListedKeyCount>());
        let listing_time = plan.time_per_listed_key * key_count.map_or(0, |it| it.0.unsigned_abs());
        wait_until(arrival + plan.reply_after + listing_time).await;

        let response = reply?;
        // PyArrow reads an error's body into the buffer for the range, and does not retry if that
        // overflows.
        if is_ranged && response.status().is_server_error() {
            let mut bare = Response::new(Body::empty());
            *bare.status_mut() = response.status();
            return Ok(bare);
        }
        if operation != Operation::GetObject || !response.status().is_success() {
            return Ok(response);
        }
        let length = response.headers().get(CONTENT_LENGTH);
        let byte_count = length.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0);
        self.simulator.record_read_bytes(&bucket, byte_count);
        Ok(response.map(|body| shape_body(body, byte_count, plan, arrival + plan.reply_after)))
    }

    async fn simulate_outage(&self) -> Reply {
        if self.simulator.get_profile().outage == Some(Outage::Unavailable) {
            return render_error(s3_error!(ServiceUnavailable));
        }
        self.simulator.wait_for_end_of_hang().await;
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}

async fn execute_request(
    s3: S3Service,
    operation: Operation,
    mut head: Parts,
    body: Bytes,
) -> Reply {
    payload::remove_signature(&mut head);
    let body = payload::decode_body(&mut head.headers, body).and_then(|body| {
        if matches!(operation, Operation::PutObject | Operation::UploadPart) {
            payload::verify_checksums(&head.headers, &body)?;
        }
        Ok(body)
    });
    let request = match body {
        Ok(body) => Request::from_parts(head, Body::from(body)),
        Err(error) => return render_error(error),
    };
    // `s3s` would log each 404 and 412 as an error in the host program's log.
    let response = s3.call(request).with_subscriber(Dispatch::none()).await;
    response.map_err(|error| io::Error::other(format!("{error:?}")))
}

/// Runs a write in its own task because, as on S3, a client's disconnect does not cancel it.
async fn apply_write(
    execution: impl Future<Output = Reply> + Send + 'static,
    plan: Plan,
    arrival: Instant,
) -> Reply {
    let task = tokio::spawn(async move {
        wait_until(arrival + plan.apply_after).await;
        execution.await
    });
    match plan.fault {
        Some(Fault::LateWrite) => {}
        Some(Fault::LostReply) => drop(task.await),
        _ => return task.await?,
    }
    Err(io::ErrorKind::ConnectionAborted.into())
}

/// Paces a body of `byte_count` bytes from `start`, and ends it halfway if the plan says so.
fn shape_body(body: Body, byte_count: u64, plan: Plan, start: Instant) -> Body {
    let is_truncated = plan.fault == Some(Fault::TruncatedBody);
    if !is_truncated && get_transfer_time(byte_count, plan.bytes_per_second) < TIMER_LATENESS {
        return body;
    }
    let byte_limit = if is_truncated { byte_count / 2 } else { u64::MAX };
    let chunks = stream::try_unfold((body, 0), move |(mut body, sent_count)| async move {
        if sent_count == byte_limit {
            // hyper flushes while the body is pending, but discards its buffer on an error.
            tokio::time::sleep(TIMER_LATENESS).await;
            return Err(io::Error::from(io::ErrorKind::ConnectionAborted));
        }
        let Some(mut chunk) = body.try_next().await.map_err(io::Error::other)? else {
            return Ok(None);
        };
        chunk.truncate(usize::try_from(byte_limit - sent_count).unwrap_or(usize::MAX));
        let sent_count = sent_count + chunk.len() as u64;
        wait_until(start + get_transfer_time(sent_count, plan.bytes_per_second)).await;
        Ok(Some((chunk, (body, sent_count))))
    });
    StreamingBlob::wrap(chunks).into()
}

async fn wait_until(deadline: Instant) {
    let deadline = deadline - TIMER_LATENESS;
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline.into()).await;
    }
}

fn render_error(error: S3Error) -> Reply {
    error.to_http_response().map_err(io::Error::other)
}
