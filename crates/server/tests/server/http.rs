//! The HTTP API.

use std::sync::atomic::Ordering;

use arrow::ipc::reader::StreamReader;
use reqwest::{Client, RequestBuilder, Response};
use serde_json::{Value, json};
use shoal_core::{QueryId, WorkloadClass};
use shoal_server::ServerOptions;
use tokio::net::TcpStream;

use crate::service::{BLOCKED, BUSY, NUMBER_COUNT, TRUNCATED, TestServer};

const ARROW: &str = "application/vnd.apache.arrow.stream";

pub(crate) fn create_client() -> Client {
    Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

pub(crate) fn create_submission(server: &TestServer, body: Value) -> RequestBuilder {
    create_client().post(server.get_url("/v1/queries")).json(&body)
}

async fn get_path(server: &TestServer, path: &str) -> Response {
    create_client().get(server.get_url(path)).send().await.unwrap()
}

async fn fetch_result(server: &TestServer, sql: &str, accept: &str) -> reqwest::Result<Response> {
    let response = create_submission(server, json!({"sql": sql})).send().await.unwrap();
    assert_eq!(response.status(), 202);
    let path = format!("{}/result", response.headers()["location"].to_str().unwrap());
    create_client().get(server.get_url(&path)).header("accept", accept).send().await
}

async fn summarize_error(response: Response) -> String {
    let status = response.status().as_u16();
    let body: Value = response.json().await.unwrap();
    format!("{status} {}", body["error"]["code"].as_str().unwrap())
}

#[tokio::test]
async fn query_is_submitted_inspected_and_cancelled() {
    let server = TestServer::start().await;
    let body = json!({"sql": format!("SELECT {BLOCKED} 1"), "workload_class": "dashboard", "idempotency_key": "key"});
    let response =
        create_submission(&server, body).basic_auth("maria", Some("")).send().await.unwrap();
    let expected = json!({
        "query_id": QueryId(0).to_string(),
        "state": "running",
        "driver": "0000000000000007",
        "snapshots": {"public.numbers": "42"},
        "manifest_url": null,
        "error": null,
    });
    assert_eq!(response.json::<Value>().await.unwrap(), expected);
    let request = server.service.get_last_request();
    assert_eq!(request.session.get_user(), "maria");
    assert_eq!(request.session.get_workload_class(), WorkloadClass::Dashboard);
    assert_eq!(request.idempotency_key.as_deref(), Some("key"));

    let path = format!("/v1/queries/{}", QueryId(0));
    assert_eq!(get_path(&server, &path).await.json::<Value>().await.unwrap(), expected);
    let response = create_client().delete(server.get_url(&path)).send().await.unwrap();
    assert_eq!(response.json::<Value>().await.unwrap()["state"], "cancelled");
    assert_eq!(
        summarize_error(get_path(&server, &format!("{path}/result")).await).await,
        "409 57014"
    );
    assert_eq!(summarize_error(get_path(&server, "/v1/queries/absent").await).await, "404 42704");
}

#[tokio::test]
async fn json_and_csv_lose_no_value() {
    let server = TestServer::start().await;
    let sql = "SELECT 9007199254740993 AS i, 1.10::numeric(5,2) AS d, 'NaN'::float8 AS f, \
               'a,\"b' AS t, '' AS t, NULL::int AS n";
    let body: Value = fetch_result(&server, sql, "*/*").await.unwrap().json().await.unwrap();
    assert_eq!(body["rows"], json!([[9007199254740993i64, "1.10", "NaN", "a,\"b", "", null]]));
    assert_eq!(body["columns"][1], json!({"name": "d", "type": "numeric(5,2)"}));
    let response = fetch_result(&server, sql, "application/json;q=0.5, text/csv").await.unwrap();
    let expected = "i,d,f,t,t,n\n9007199254740993,1.10,NaN,\"a,\"\"b\",\"\",\n";
    assert_eq!(response.text().await.unwrap(), expected);
    assert_eq!(fetch_result(&server, sql, "image/png").await.unwrap().status(), 406);
}

#[tokio::test]
async fn empty_and_large_results_are_complete_in_every_format() {
    let server = TestServer::start().await;
    for count in [0, NUMBER_COUNT as usize] {
        let sql = format!("SELECT * FROM numbers WHERE n < {count}");
        let fetch_body = async |accept| {
            fetch_result(&server, &sql, accept).await.unwrap().bytes().await.unwrap()
        };
        let document: Value =
            serde_json::from_slice(&fetch_body("application/json").await).unwrap();
        assert_eq!(document["rows"].as_array().unwrap().len(), count);
        assert_eq!(
            str::from_utf8(&fetch_body("text/csv").await).unwrap().lines().count(),
            count + 1
        );
        let ipc = fetch_body(ARROW).await;
        let reader = StreamReader::try_new(&ipc[..], None).unwrap();
        assert_eq!(reader.schema().field(1).name(), "label");
        assert_eq!(reader.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), count);
    }
}

#[tokio::test]
async fn failure_in_mid_stream_is_never_a_complete_response() {
    let server = TestServer::start().await;
    let sql = format!("SELECT {TRUNCATED} * FROM numbers");
    for accept in ["application/json", "text/csv", ARROW] {
        let download = async { fetch_result(&server, &sql, accept).await?.bytes().await };
        assert!(download.await.is_err(), "{accept}");
    }
    let response =
        fetch_result(&server, &format!("SELECT {TRUNCATED} 1"), "text/csv").await.unwrap();
    assert_eq!(summarize_error(response).await, "500 XX001");
}

#[tokio::test]
async fn invalid_submission_names_its_cause() {
    let server = TestServer::start().await;
    for (body, expected) in [
        (json!({"sql": "SELEC"}), "400 42601"),
        (json!({"sql": "SELECT 1; SELECT 2"}), "400 0A000"),
        (json!({"sql": "SELECT 1", "workload_class": "batch"}), "400 08P01"),
        (json!({"sql": "SELECT 1", "settings": {"statement_timeout": "soon"}}), "400 22023"),
        (json!({"sql": "x".repeat(8 * shoal_sql::MAX_SQL_BYTES)}), "413 54000"),
    ] {
        let response = create_submission(&server, body).send().await.unwrap();
        assert_eq!(summarize_error(response).await, expected);
    }
    let response = create_submission(&server, json!({"sql": format!("SELECT {BUSY} 1")}))
        .send()
        .await
        .unwrap();
    assert_eq!(response.headers()["retry-after"], "1");
    assert_eq!(summarize_error(response).await, "429 53000");
}

#[tokio::test]
async fn web_page_cannot_submit_a_query() {
    let server = TestServer::start().await;
    let own_origin = server.get_url("");
    for (name, value, expected) in [
        ("origin", "http://site.invalid", 403),
        ("origin", "null", 403),
        ("host", "localhost.site.invalid", 403),
        ("origin", &own_origin, 202),
        ("host", "[::1]:8080", 202),
    ] {
        let request = create_submission(&server, json!({"sql": "SELECT 1"})).header(name, value);
        assert_eq!(request.send().await.unwrap().status(), expected, "{name}: {value}");
    }
    let form =
        create_client().post(server.get_url("/v1/queries")).header("content-type", "text/plain");
    assert_eq!(form.body(r#"{"sql": "SELECT 1"}"#).send().await.unwrap().status(), 415);
}

#[tokio::test]
async fn readiness_and_metrics_come_from_the_service() {
    let server = TestServer::start().await;
    assert_eq!(get_path(&server, "/health/ready").await.status(), 200);
    server.service.is_draining.store(true, Ordering::Relaxed);
    assert_eq!(get_path(&server, "/health/ready").await.status(), 503);
    assert_eq!(get_path(&server, "/health/ready?not_ready_status=404").await.status(), 404);
    assert_eq!(get_path(&server, "/health/ready?not_ready_status=200").await.status(), 400);
    assert_eq!(
        get_path(&server, "/metrics").await.text().await.unwrap(),
        "shoal_cluster_members 1\n"
    );
}

#[tokio::test]
async fn connection_beyond_the_limit_is_refused() {
    let options = ServerOptions { max_connections: 1, ..ServerOptions::default() };
    let server = TestServer::start_with_options(options).await;
    let _idle = TcpStream::connect(server.http_address).await.unwrap();
    assert_eq!(summarize_error(get_path(&server, "/metrics").await).await, "503 53300");
}
