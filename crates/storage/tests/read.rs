//! Reads the same files from local disk and through the S3 stand-in.

use std::fs;

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use shoal_core::{ErrorKind, Result};
use shoal_storage::Storage;
use shoal_store::{Fault, Profile, StoreOptions, StoreServer};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

const CONTENT: &[u8] = b"0123456789";
const ESCAPED_KEY: &str = "table/city=S%C3%A3o+Paulo/hour=2024-01-01 10:00/é#?.parquet";

struct Fixture {
    storage: Storage,
    server: StoreServer,
    root: TempDir,
}

impl Fixture {
    fn start(profile: Profile, runtime: Handle) -> Self {
        let root = tempfile::tempdir().unwrap();
        for key in ["table/b", "table/a", "table2/c", ESCAPED_KEY] {
            let path = root.path().join("lake").join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, CONTENT).unwrap();
        }
        let server = StoreServer::start(StoreOptions::new(root.path(), profile)).unwrap();
        Self {
            storage: Storage::with_s3_endpoint(runtime, &server.get_endpoint_url()),
            server,
            root,
        }
    }

    fn get_urls(&self, key: &str) -> [String; 2] {
        [format!("s3://lake/{key}"), format!("file://{}/lake/{key}", self.root.path().display())]
    }
}

#[tokio::test]
async fn escaped_keys_are_read_as_written() {
    let fixture = Fixture::start(Profile::INSTANT, Handle::current());
    let storage = &fixture.storage;
    for url in &fixture.get_urls(ESCAPED_KEY) {
        assert_eq!(storage.read(url).await.unwrap(), CONTENT);
        assert_eq!(storage.read_range(url, 2..5).await.unwrap(), "234");
        assert_eq!(storage.read_range(url, 2..2).await.unwrap(), "");
        assert_eq!(storage.read_suffix_if_match(url, 3, 10, None).await.unwrap(), "789");
        assert_eq!(storage.read_suffix_if_match(url, 99, 10, None).await.unwrap(), CONTENT);
        assert_eq!(storage.head_optional(url).await.unwrap().unwrap().size, 10);
    }
}

#[tokio::test]
async fn missing_objects_and_bytes_are_permanent_errors_that_name_the_url() {
    let fixture = Fixture::start(Profile::INSTANT, Handle::current());
    let storage = &fixture.storage;
    for url in
        ["table/missing", "table/a/child", "table"].iter().flat_map(|key| fixture.get_urls(key))
    {
        let error = storage.read(&url).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::MissingFile, "{error}");
        assert!(error.message.contains(&url));
        assert_eq!(storage.read_optional(&url).await, Ok(None));
        assert_eq!(storage.head_optional(&url).await, Ok(None));
    }
    for url in &fixture.get_urls("table/a") {
        for range in [5..11, 10..11] {
            let error = storage.read_range(url, range).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Corrupt, "{error}");
            assert!(error.message.contains(url));
        }
    }
    assert_eq!(storage.list("s3://missing/x").await.unwrap_err().kind, ErrorKind::MissingFile);
}

#[tokio::test]
async fn listings_are_sorted_and_stay_inside_the_directory() {
    let fixture = Fixture::start(Profile::INSTANT, Handle::current());
    for url in &fixture.get_urls("table") {
        let objects = fixture.storage.list(url).await.unwrap();
        let names: Vec<_> =
            objects.iter().map(|object| object.location.filename().unwrap()).collect();
        assert_eq!(names, ["a", "b", "é#?.parquet"]);
        let children = fixture.storage.list_children(url).await.unwrap();
        assert_eq!(children.objects, objects[..2]);
        let names: Vec<_> = children.common_prefixes.iter().map(|path| path.filename()).collect();
        assert_eq!(names, [Some("city=S%C3%A3o+Paulo")]);
    }
    for url in &fixture.get_urls("missing") {
        assert_eq!(fixture.storage.list(url).await.unwrap(), []);
    }
}

#[tokio::test]
async fn reads_survive_errors_truncation_and_throttling() {
    let profile = Profile {
        error_probability: 0.15,
        truncation_probability: 0.15,
        partition_reads_per_second: Some(100.0),
        ..Profile::INSTANT
    };
    let fixture = Fixture::start(profile, Handle::current());
    let reads = (0..200).map(|_| fixture.storage.read_range("s3://lake/table/a", 1..9));
    assert!(try_join_all(reads).await.unwrap().iter().all(|bytes| bytes == "12345678"));
    let counters = fixture.server.get_counters();
    assert!(counters.get_fault_count(Fault::InternalError) > 0);
    assert!(counters.get_fault_count(Fault::TruncatedBody) > 0);
}

#[tokio::test]
async fn listing_repeats_only_the_page_that_failed() {
    let fixture =
        Fixture::start(Profile { error_probability: 0.5, ..Profile::INSTANT }, Handle::current());
    fixture.storage.set_hedging(false);
    for index in 0..4500 {
        fs::write(fixture.root.path().join(format!("lake/table2/{index}")), "").unwrap();
    }
    assert_eq!(fixture.storage.list("s3://lake/table2").await.unwrap().len(), 4501);
    let counters = fixture.server.get_counters();
    assert_eq!(counters.get_request_count() - counters.get_fault_count(Fault::InternalError), 5);
}

#[tokio::test]
async fn listing_repeats_a_page_that_is_another_document_with_status_200() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let storage = Storage::with_s3_endpoint(Handle::current(), &endpoint);
    storage.set_hedging(false);
    let bodies = [
        "<Error><Code>InternalError</Code><Message>ListObjectsV2 failed</Message></Error>",
        "<html><body>Maintenance</body></html>",
        "<ListBucketResult><Contents><Key>table/a</Key><Size>1</Size>\
         <LastModified>2026-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>",
    ];
    tokio::spawn(async move {
        for body in bodies {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let head =
                format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", body.len());
            lines.get_mut().write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        }
    });
    assert_eq!(storage.list("s3://lake/table").await.unwrap().len(), 1);
}

/// Reads `url` from a socket that sends one response, for what the stand-in cannot do. Returns the
/// outcome and the request line.
async fn read_with_response(url: &str, status: u16, body: &str) -> (Result<Bytes>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let storage = Storage::with_s3_endpoint(Handle::current(), &endpoint);
    let respond = async {
        let mut socket = BufReader::new(listener.accept().await.unwrap().0);
        let mut request_line = String::new();
        socket.read_line(&mut request_line).await.unwrap();
        let head = format!("HTTP/1.1 {status} Status\r\ncontent-length: {}", body.len());
        socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        (socket, request_line)
    };
    let (outcome, (_socket, request_line)) = tokio::join!(storage.read(url), respond);
    (outcome, request_line)
}

#[tokio::test]
async fn wrong_region_and_expired_token_are_not_retried() {
    for (status, code, expected) in [
        (301, "PermanentRedirect", ErrorKind::Unavailable),
        (400, "ExpiredToken", ErrorKind::PermissionDenied),
    ] {
        let body = format!("<Code>{code}</Code><Message></Message><Token-0>secret</Token-0>");
        let error = read_with_response("s3://lake/a", status, &body).await.0.unwrap_err();
        assert!(error.kind == expected && !error.message.contains("secret"), "{error:?}");
    }
}

#[tokio::test]
async fn key_with_an_empty_segment_is_requested_as_written() {
    let (outcome, request_line) = read_with_response("s3://lake/db//t/a", 200, "rows").await;
    assert_eq!(request_line, "GET /lake/db//t/a HTTP/1.1\r\n");
    assert_eq!(outcome.unwrap(), "rows");
}

#[tokio::test]
async fn reads_survive_requests_that_never_finish() {
    let profile = Profile {
        stall_probability: 0.1,
        stall_min_ms: 3e6,
        stall_max_ms: 3e6,
        ..Profile::INSTANT
    };
    let fixture = Fixture::start(profile, Handle::current());
    let reads = (0..50).map(|_| fixture.storage.read("s3://lake/table/a"));
    assert!(try_join_all(reads).await.unwrap().iter().all(|bytes| bytes == CONTENT));
    assert!(fixture.server.get_counters().buckets["lake"].stall_count > 0);
}

#[tokio::test]
async fn resolved_client_sends_one_request_per_call() {
    let fixture =
        Fixture::start(Profile { error_probability: 1.0, ..Profile::INSTANT }, Handle::current());
    let (store, path) = fixture.storage.resolve("s3://lake/new").unwrap();
    store.put(&path, "content".into()).await.unwrap_err();
    assert_eq!(fixture.server.get_counters().get_request_count(), 1);
}

#[test]
fn reads_may_be_polled_outside_a_runtime() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let fixture = Fixture::start(Profile::INSTANT, runtime.handle().clone());
    for url in &fixture.get_urls("table/a") {
        assert_eq!(futures::executor::block_on(fixture.storage.read(url)).unwrap(), CONTENT);
    }
}
