//! What a client observes under each fault, and the behaviour that only a file-backed store has.
//! The S3 conformance suite is in `python/tests`.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use reqwest::{Client, Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};
use shoal_store::{Counters, Fault, Operation, Profile, StoreOptions, StoreServer};
use tempfile::TempDir;

struct Fixture {
    server: StoreServer,
    client: Client,
    root: TempDir,
}

impl Fixture {
    /// Starts a store whose bucket `lake` holds the object `old`.
    fn start(profile: Profile) -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("lake")).unwrap();
        fs::write(root.path().join("lake/old"), [7; 1000]).unwrap();
        let server = StoreServer::start(StoreOptions::new(root.path(), profile)).unwrap();
        Self { server, client: Client::builder().no_proxy().build().unwrap(), root }
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}/{path}", self.server.get_endpoint_url()))
    }

    fn build_conditional_put(&self, path: &str) -> RequestBuilder {
        self.build_request(Method::PUT, path).header("if-none-match", "*").body("new")
    }

    async fn put_profile(&self, document: Value) -> (StatusCode, Value) {
        let request = self.build_request(Method::PUT, "_shoal/profile").json(&document);
        let response = request.send().await.unwrap();
        (response.status(), response.json().await.unwrap())
    }

    async fn get_text(&self, path: &str) -> String {
        self.build_request(Method::GET, path).send().await.unwrap().text().await.unwrap()
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.root.path().join(path)
    }
}

/// Returns the status of the reply, or `None` if the connection closed without one.
async fn fetch_status(request: RequestBuilder) -> Option<u16> {
    request.send().await.ok().map(|response| response.status().as_u16())
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("the condition stayed false");
}

#[tokio::test]
async fn rejected_writes_are_not_applied() {
    for (changes, expected_status) in [
        (json!({"error_probability": 1}), Some(500)),
        (json!({"conflict_probability": 1}), Some(409)),
        (json!({"outage": "unavailable"}), Some(503)),
        (json!({"outage": "disconnect"}), None),
    ] {
        let store = Fixture::start(Profile::INSTANT);
        store.put_profile(changes).await;
        assert_eq!(fetch_status(store.build_conditional_put("lake/new")).await, expected_status);
        store.put_profile(json!("instant")).await;
        assert_eq!(fetch_status(store.build_conditional_put("lake/new")).await, Some(200));
    }
}

#[tokio::test]
async fn unconditional_writes_never_conflict_or_arrive_late() {
    let profile =
        Profile { conflict_probability: 1.0, late_write_probability: 1.0, ..Profile::INSTANT };
    let store = Fixture::start(profile);
    assert_eq!(fetch_status(store.build_request(Method::PUT, "lake/new")).await, Some(200));
}

#[tokio::test]
async fn lost_reply_applies_the_write() {
    let store = Fixture::start(Profile { lost_reply_probability: 1.0, ..Profile::INSTANT });
    assert_eq!(fetch_status(store.build_conditional_put("lake/new")).await, None);
    assert_eq!(store.get_text("lake/new").await, "new");
}

#[tokio::test]
async fn late_write_is_applied_after_the_connection_closes() {
    let store = Fixture::start(Profile::INSTANT);
    for (stall_ms, path) in [(3_000_000, "lake/pending"), (20, "lake/applied")] {
        let changes = json!({"late_write_probability": 1, "stall_min_ms": stall_ms, "stall_max_ms": stall_ms});
        store.put_profile(changes).await;
        assert_eq!(fetch_status(store.build_conditional_put(path)).await, None);
    }
    wait_until(|| store.get_path("lake/applied").exists()).await;
    assert!(!store.get_path("lake/pending").exists());
}

#[tokio::test]
async fn disconnect_does_not_cancel_a_write() {
    let store = Fixture::start(Profile { write_median_ms: 1000.0, ..Profile::INSTANT });
    let request = tokio::spawn(store.build_conditional_put("lake/new").send());
    wait_until(|| store.server.get_counters().get_request_count() == 1).await;
    request.abort();
    wait_until(|| store.get_path("lake/new").exists()).await;
    assert_eq!(store.get_text("lake/new").await, "new");
}

#[tokio::test]
async fn truncated_body_ends_before_its_content_length() {
    let store = Fixture::start(Profile { truncation_probability: 1.0, ..Profile::INSTANT });
    let response = store.build_request(Method::GET, "lake/old").send().await.unwrap();
    assert_eq!(response.content_length(), Some(1000));
    assert!(response.bytes().await.is_err());
}

#[tokio::test]
async fn hang_lasts_until_the_outage_ends() {
    let store = Fixture::start(Profile::INSTANT);
    store.put_profile(json!({"outage": "hang"})).await;
    let request = tokio::spawn(fetch_status(store.build_conditional_put("lake/new")));
    wait_until(|| store.server.get_counters().get_fault_count(Fault::Outage) == 1).await;
    assert!(!request.is_finished());
    store.put_profile(json!({"outage": null})).await;
    assert_eq!(request.await.unwrap(), None);
    assert!(!store.get_path("lake/new").exists());
}

#[tokio::test]
async fn throttled_requests_get_slow_down() {
    let store =
        Fixture::start(Profile { partition_reads_per_second: Some(1.0), ..Profile::INSTANT });
    let replies = futures::future::join_all((0..100).map(|_| store.get_text("lake/old"))).await;
    let throttled_count = replies.iter().filter(|reply| reply.contains("SlowDown")).count();
    assert!((1..100).contains(&throttled_count), "{throttled_count}");
    assert_eq!(
        store.server.get_counters().get_fault_count(Fault::SlowDown),
        throttled_count as u64
    );
}

#[tokio::test]
async fn invalid_profile_is_rejected_with_its_cause() {
    let store = Fixture::start(Profile::INSTANT);
    for (document, cause) in [
        (json!({"error_probability": 2}), "error_probability is 2"),
        (json!({"partition_count": 0}), "partition_count is 0"),
        (json!({"latency": 1}), "unknown field `latency`"),
        (json!("glacier"), "unknown profile"),
    ] {
        let (status, reply) = store.put_profile(document).await;
        assert_eq!(status, StatusCode::BAD_REQUEST);
        assert!(reply["error"].as_str().unwrap().contains(cause), "{reply}");
    }
    let profile: Profile = serde_json::from_str(&store.get_text("_shoal/profile").await).unwrap();
    assert_eq!(profile, Profile::INSTANT);
}

#[tokio::test]
async fn counters_report_operations_and_bytes_by_bucket() {
    let store = Fixture::start(Profile::INSTANT);
    fetch_status(store.build_conditional_put("lake/new")).await;
    for path in ["lake/old", "lake/missing", "lake?list-type=2"] {
        store.get_text(path).await;
    }
    let counters: Counters =
        serde_json::from_str(&store.get_text("_shoal/counters").await).unwrap();
    let bucket = &counters.buckets["lake"];
    let expected =
        [(Operation::GetObject, 2), (Operation::ListObjects, 1), (Operation::PutObject, 1)];
    assert_eq!(bucket.requests, expected.into());
    assert_eq!((bucket.read_bytes, bucket.written_bytes), (1000, 3));
}

#[tokio::test]
async fn objects_are_plain_files() {
    let store = Fixture::start(Profile::INSTANT);
    fs::create_dir_all(store.get_path("lake/empty/nested")).unwrap();
    fetch_status(store.build_conditional_put("lake/a/day%3D1%252F2")).await;
    assert_eq!(fs::read(store.get_path("lake/a/day=1%2F2")).unwrap(), b"new");

    let listing = store.get_text("lake?list-type=2&delimiter=/").await;
    assert!(
        listing.contains("<Key>old</Key>") && listing.contains("<Prefix>a/</Prefix>"),
        "{listing}"
    );
    assert!(!listing.contains("empty"), "{listing}");

    assert_eq!(store.get_text("lake?list-type=2&delimiter=/").await, listing);
    fs::write(store.get_path("lake/old"), "changed").unwrap();
    let response = store.build_request(Method::GET, "lake/old").send().await.unwrap();
    assert!(!listing.contains(response.headers()["etag"].to_str().unwrap().trim_matches('"')));
}

#[tokio::test]
async fn keys_that_are_not_file_names_are_rejected() {
    let store = Fixture::start(Profile::INSTANT);
    fs::write(store.get_path("outside"), "content").unwrap();
    let long_key = "k".repeat(300);
    for key in ["..%2Foutside", "%2Foutside", "a//b", "a%00b", "old/child", &long_key] {
        let request = store.build_request(Method::PUT, &format!("lake/{key}"));
        assert_eq!(fetch_status(request).await, Some(400), "{key}");
    }
    assert!(store.get_text("lake/..%2Foutside").await.contains("InvalidArgument"));
    assert!(store.get_text("lake?list-type=2&prefix=../").await.contains("<KeyCount>0<"));
}

#[tokio::test]
async fn replica_serves_its_own_objects_and_aliases_and_forwards_the_rest() {
    let upstream = Fixture::start(Profile::INSTANT);
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("lake")).unwrap();
    fs::write(root.path().join("lake/data.parquet"), "local").unwrap();
    let options = StoreOptions {
        has_aliases: true,
        immutable_suffixes: vec!["key".to_owned()],
        upstream: Some(upstream.server.get_address().to_string()),
        ..StoreOptions::new(root.path(), Profile::INSTANT)
    };
    let server = StoreServer::start(options).unwrap();
    let replica = Fixture { server, client: upstream.client.clone(), root };

    assert_eq!(replica.get_text("lake/data~7.parquet").await, "local");
    assert_eq!(upstream.server.get_counters().get_request_count(), 0);
    assert_eq!(fetch_status(replica.build_conditional_put("lake/old")).await, Some(412));
    assert_eq!(fetch_status(replica.build_conditional_put("lake/key")).await, Some(200));
    assert_eq!(replica.get_text("lake/key").await, "new");
    assert!(upstream.get_path("lake/key").exists() && !replica.get_path("lake/key").exists());
    assert_eq!(replica.server.get_counters().get_request_count(), 1);

    let upstream_count = upstream.server.get_counters().get_request_count();
    assert_eq!(replica.get_text("lake/key").await, "new");
    assert_eq!(upstream.server.get_counters().get_request_count(), upstream_count);
}

#[tokio::test]
async fn each_listed_key_adds_to_the_latency() {
    let fixture = Fixture::start(Profile { listed_key_ms: 100.0, ..Profile::INSTANT });
    fs::write(fixture.get_path("lake/other"), "").unwrap();
    let start = std::time::Instant::now();
    assert!(fixture.get_text("lake?list-type=2").await.contains("<KeyCount>2<"));
    assert!(start.elapsed() > Duration::from_millis(190));
}

#[tokio::test]
async fn rest_catalog_serves_the_current_version_under_the_profile() {
    let fixture = Fixture::start(Profile::INSTANT);
    let directory = fixture.get_path("lake/warehouse/sales/orders/metadata");
    fs::create_dir_all(&directory).unwrap();
    let commit_version = |version: u32| {
        let snapshots = Vec::from_iter((1..=version).map(|id| json!({"snapshot-id": id})));
        let metadata = json!({"snapshots": snapshots, "refs": {"main": {"snapshot-id": version}}});
        let path = directory.join(format!("v{version}.metadata.json"));
        fs::write(path, metadata.to_string()).unwrap();
        fs::write(directory.join("version-hint.text"), version.to_string()).unwrap();
    };
    let build_get = |path: &str| {
        fixture.build_request(Method::GET, &format!("_iceberg/lake/warehouse/v1/namespaces{path}"))
    };
    let fetch_json = async |path| build_get(path).send().await.unwrap().json::<Value>().await;

    commit_version(1);
    assert_eq!(fetch_json("").await.unwrap(), json!({"namespaces": [["sales"]]}));
    assert_eq!(fetch_json("/sales/tables").await.unwrap()["identifiers"][0]["name"], "orders");
    assert_eq!(fetch_status(build_get("/sales/tables/other")).await, Some(404));
    let etag = build_get("/sales/tables/orders").send().await.unwrap().headers()["etag"].clone();
    let build_conditional_get = || build_get("/sales/tables/orders").header("if-none-match", &etag);
    assert_eq!(fetch_status(build_conditional_get()).await, Some(304));

    commit_version(2);
    let table: Value = build_conditional_get().send().await.unwrap().json().await.unwrap();
    let location = "s3://lake/warehouse/sales/orders/metadata/v2.metadata.json";
    assert_eq!(table["metadata-location"], location);
    assert_eq!(table["metadata"]["snapshots"], json!([{"snapshot-id": 1}, {"snapshot-id": 2}]));
    let table = fetch_json("/sales/tables/orders?snapshots=refs").await.unwrap();
    assert_eq!(table["metadata"]["snapshots"], json!([{"snapshot-id": 2}]));

    fixture.put_profile(json!({"unavailable_probability": 1})).await;
    assert_eq!(fetch_status(build_conditional_get()).await, Some(503));
}
