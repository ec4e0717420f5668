//! The HTTP endpoints that change the profile and report the counters.

use hyper::{Method, Response, StatusCode};
use s3s::Body;
use serde::Serialize;
use serde_json::Value;

use crate::backend::{DeleteMarkers, MarkerRange};
use crate::simulation::{Profile, Simulator};

/// A bucket name cannot start with an underscore, so these paths never hide a bucket.
pub(crate) const PATH_PREFIX: &str = "/_shoal/";

pub(crate) fn handle_request(
    simulator: &Simulator,
    delete_markers: &DeleteMarkers,
    method: &Method,
    endpoint: &str,
    body: &[u8],
) -> Response<Body> {
    match (method, endpoint) {
        (&Method::GET, "counters") => create_response(StatusCode::OK, simulator.get_counters()),
        (&Method::GET, "profile") => create_response(StatusCode::OK, simulator.get_profile()),
        (&Method::PUT, "profile") => match update_profile(simulator, body) {
            Ok(profile) => create_response(StatusCode::OK, profile),
            Err(error) => create_error_response(StatusCode::BAD_REQUEST, &error.to_string()),
        },
        (&Method::PUT, "delete-markers") => match serde_json::from_slice::<MarkerRange>(body) {
            Ok(range) => {
                delete_markers.set_range(&range);
                create_response(StatusCode::OK, range)
            }
            Err(error) => create_error_response(StatusCode::BAD_REQUEST, &error.to_string()),
        },
        _ => create_error_response(
            StatusCode::NOT_FOUND,
            "expected GET /_shoal/counters, GET /_shoal/profile, PUT /_shoal/profile or \
             PUT /_shoal/delete-markers",
        ),
    }
}

/// Applies `body`: a JSON string that names a profile, or an object with the fields to change.
fn update_profile(simulator: &Simulator, body: &[u8]) -> anyhow::Result<Profile> {
    let profile = match serde_json::from_slice(body)? {
        Value::String(name) => name.parse().map_err(anyhow::Error::msg)?,
        Value::Object(changes) => {
            let mut fields = serde_json::to_value(simulator.get_profile())?;
            changes.into_iter().for_each(|(name, value)| fields[name] = value);
            serde_json::from_value(fields)?
        }
        _ => anyhow::bail!("expected a profile name or an object with profile fields"),
    };
    simulator.set_profile(profile)?;
    Ok(profile)
}

fn create_error_response(status: StatusCode, message: &str) -> Response<Body> {
    create_response(status, serde_json::json!({ "error": message }))
}

pub(crate) fn create_response(status: StatusCode, document: impl Serialize) -> Response<Body> {
    let json = serde_json::to_string_pretty(&document).expect("all map keys are strings");
    Response::builder()
        .status(status)
        .header(hyper::header::CONTENT_TYPE, "application/json")
        .body(Body::from(json + "\n"))
        .expect("the status and header are valid")
}
