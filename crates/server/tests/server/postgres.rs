//! The PostgreSQL protocol as a driver uses it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::{ArrayRef, Float64Array, RecordBatch, TimestampMicrosecondArray};
use chrono::{DateTime, NaiveDate, Utc};
use futures::TryStreamExt;
use shoal_core::{QueryId, QueryState, WorkloadClass};
use shoal_server::{QueryService, ServerOptions};
use tokio_postgres::{AsyncMessage, Client, NoTls, SimpleQueryMessage};

use crate::service::{
    BLOCKED, BUSY, ENDLESS, NUMBER_COUNT, TRUNCATED, TestServer, UNCANCELLABLE, UNPLANNABLE,
    run_with_timeout,
};

/// Returns the first column of each row.
pub(crate) async fn query_text(client: &Client, sql: &str) -> Vec<String> {
    let messages = client.simple_query(sql).await.unwrap();
    let get_value = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap().to_owned()),
        _ => None,
    };
    messages.into_iter().filter_map(get_value).collect()
}

fn get_sqlstate<T>(result: Result<T, tokio_postgres::Error>) -> String {
    result.err().unwrap().code().unwrap().code().to_owned()
}

#[tokio::test]
async fn prepared_statement_infers_types_and_exchanges_binary_values() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    let instant = DateTime::from_timestamp_micros(1_700_000_000_123_456).unwrap();
    let instants = TimestampMicrosecondArray::from(vec![0, instant.timestamp_micros()]);
    let instants: ArrayRef = Arc::new(instants.with_timezone("UTC"));
    server.service.add_table("events", RecordBatch::try_from_iter([("ts", instants)]).unwrap());
    let sql = "SELECT label, $2::date, ts, $4::text[], $5::float8 \
               FROM numbers, events WHERE n = $1 AND ts = $3";
    let statement = client.prepare(sql).await.unwrap();
    let date = NaiveDate::from_ymd_opt(1999, 12, 31).unwrap();
    let texts = vec![Some("a".to_owned()), None];
    for n in [3i64, 4] {
        let row = client
            .query_one(&statement, &[&n, &date, &instant, &texts, &None::<f64>])
            .await
            .unwrap();
        assert_eq!(row.get::<_, &str>(0), format!("row {n}"));
        assert_eq!(row.get::<_, NaiveDate>(1), date);
        assert_eq!(row.get::<_, DateTime<Utc>>(2), instant);
        assert_eq!(row.get::<_, Vec<Option<String>>>(3), texts);
        assert_eq!(row.get::<_, Option<f64>>(4), None);
    }
}

#[tokio::test]
async fn suspended_portal_returns_each_row_once() {
    let server = TestServer::start().await;
    let mut client = server.connect().await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT n FROM numbers ORDER BY n", &[]).await.unwrap();
    let mut numbers = Vec::<i64>::new();
    for expected_count in [7000, 7000, 6000, 0] {
        let rows = transaction.query_portal(&portal, 7000).await.unwrap();
        assert_eq!(rows.len(), expected_count);
        numbers.extend(rows.iter().map(|row| row.get::<_, i64>(0)));
    }
    assert_eq!(numbers, Vec::from_iter(0..NUMBER_COUNT));
}

#[tokio::test]
async fn notice_names_the_query_and_cancel_request_cancels_it() {
    let server = TestServer::start().await;
    let config = format!("host=127.0.0.1 user=a port={}", server.postgres_address.port());
    let (client, mut connection) = tokio_postgres::connect(&config, NoTls).await.unwrap();
    let token = client.cancel_token();
    let query =
        tokio::spawn(async move { client.batch_execute(&format!("SELECT {BLOCKED} 1")).await });
    let message =
        run_with_timeout(std::future::poll_fn(|task| connection.poll_message(task))).await;
    let Some(Ok(AsyncMessage::Notice(notice))) = message else { panic!("{message:?}") };
    assert_eq!(notice.message(), format!("query_id={}", QueryId(0)));

    tokio::spawn(connection);
    token.cancel_query(NoTls).await.unwrap();
    assert_eq!(get_sqlstate(run_with_timeout(query).await.unwrap()), "57014");
    let status = server.service.get_status("a", QueryId(0)).await.unwrap();
    assert!(matches!(status.state, QueryState::Cancelled(_)));
}

#[tokio::test]
async fn late_cancel_request_ends_the_rest_of_a_script() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    let sql = format!("SELECT {BLOCKED} {UNCANCELLABLE} 1; SELECT 2");
    let cancel = async {
        while server.service.get_status("a", QueryId(0)).await.is_err() {
            tokio::task::yield_now().await;
        }
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(run_with_timeout(client.simple_query(&sql)), cancel);
    assert_eq!(get_sqlstate(outcome), "57014");
    assert!(server.service.get_status("a", QueryId(1)).await.is_err());
    assert_eq!(query_text(&client, "SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn cancel_request_interrupts_describe() {
    let server = TestServer::start().await;
    let (client, sql) = (server.connect().await, format!("SELECT {UNPLANNABLE} 1"));
    let cancel = async {
        while server.service.describe_count.load(Ordering::Relaxed) == 0 {
            tokio::task::yield_now().await;
        }
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(run_with_timeout(client.prepare(&sql)), cancel);
    assert_eq!(get_sqlstate(outcome), "57014");
}

#[tokio::test]
async fn cancel_request_interrupts_explain() {
    let server = TestServer::start().await;
    let (client, sql) = (server.connect().await, format!("EXPLAIN SELECT {UNPLANNABLE} 1"));
    let cancel = async {
        while server.service.describe_count.load(Ordering::Relaxed) == 0 {
            tokio::task::yield_now().await;
        }
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(run_with_timeout(client.simple_query(&sql)), cancel);
    assert_eq!(get_sqlstate(outcome), "57014");
}

#[tokio::test]
async fn endless_result_streams_until_it_is_cancelled() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    let sql = format!("SELECT {ENDLESS} * FROM numbers");
    let mut rows = pin!(client.query_raw(&sql, [0i32; 0]).await.unwrap());
    rows.try_next().await.unwrap().unwrap();
    client.cancel_token().cancel_query(NoTls).await.unwrap();
    let outcome = run_with_timeout(rows.try_for_each(async |_| Ok(()))).await;
    assert_eq!(get_sqlstate(outcome), "57014");
    assert_eq!(query_text(&client, "SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn reattach_returns_the_saved_rows_or_error() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    client.batch_execute("SELECT max(n) FROM numbers").await.unwrap();
    assert_eq!(get_sqlstate(client.batch_execute("SELECT 1 / n FROM numbers").await), "22012");
    let reattach = async |id| {
        client.query_one(&format!("SELECT * FROM query_result('{}')", QueryId(id)), &[]).await
    };
    assert_eq!(reattach(0).await.unwrap().get::<_, i64>(0), NUMBER_COUNT - 1);
    assert_eq!(get_sqlstate(reattach(1).await), "22012");
    assert_eq!(get_sqlstate(reattach(2).await), "42704");
}

#[tokio::test]
async fn reattach_by_parameter_is_described_correctly_when_prepared_again() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    client.batch_execute("SELECT 1::bigint AS first; SELECT 2::bigint AS second").await.unwrap();
    let sql = "SELECT * FROM query_result($1)";
    let ids = [QueryId(0).to_string(), QueryId(1).to_string()];
    assert_eq!(get_sqlstate(client.query_one(sql, &[&ids[0]]).await), "0A000");
    let statement = client.prepare(sql).await.unwrap();
    assert_eq!(client.query_one(&statement, &[&ids[0]]).await.unwrap().get::<_, i64>("first"), 1);
    assert_eq!(get_sqlstate(client.query_one(&statement, &[&ids[1]]).await), "0A000");
    assert_eq!(client.query_one(sql, &[&ids[1]]).await.unwrap().get::<_, i64>("second"), 2);
}

#[tokio::test]
async fn refusal_and_truncation_are_errors_of_the_query() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    assert_eq!(get_sqlstate(client.query(&format!("SELECT {BUSY} 1"), &[]).await), "53000");
    let sql = format!("SELECT {TRUNCATED} * FROM numbers");
    assert_eq!(get_sqlstate(client.query(&sql, &[]).await), "XX001");
    assert!(query_text(&client, "EXPLAIN SELECT max(n) FROM numbers WHERE n > 1").await.len() > 1);
}

#[tokio::test]
async fn changed_column_type_is_an_error() {
    let server = TestServer::start().await;
    let client = server.connect().await;
    let statement = client.prepare("SELECT n FROM numbers").await.unwrap();
    let floats: ArrayRef = Arc::new(Float64Array::from(vec![1.0]));
    server.service.add_table("numbers", RecordBatch::try_from_iter([("n", floats)]).unwrap());
    assert_eq!(get_sqlstate(client.query(&statement, &[]).await), "0A000");
}

#[tokio::test]
async fn startup_options_are_the_session_defaults() {
    let server = TestServer::start().await;
    let options =
        r"user=a options='-c shoal.workload_class=dashboard --application-name=two\\ words'";
    let client = server.connect_with(options).await.unwrap();
    assert_eq!(
        query_text(&client, "RESET ALL; SHOW application_name; SELECT 1").await,
        ["two words", "1"]
    );
    assert_eq!(
        server.service.get_last_request().session.get_workload_class(),
        WorkloadClass::Dashboard
    );
    assert_eq!(get_sqlstate(server.connect_with("user=a options='-c absent=1'").await), "22023");
}

#[tokio::test]
async fn connection_beyond_the_limit_is_refused_until_one_closes() {
    let options = ServerOptions { max_connections: 1, ..ServerOptions::default() };
    let server = TestServer::start_with_options(options).await;
    let client = server.connect().await;
    assert_eq!(get_sqlstate(server.connect_with("user=a").await), "53300");
    drop(client);
    run_with_timeout(async { while server.connect_with("user=a").await.is_err() {} }).await;
}
