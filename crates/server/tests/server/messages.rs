//! Checks the exact sequence of PostgreSQL messages, which drivers hide.

use std::sync::atomic::Ordering;

use bytes::{Bytes, BytesMut};
use pgwire::messages::extendedquery::{Bind, Close, Describe, Execute, Parse, Sync};
use pgwire::messages::simplequery::Query;
use pgwire::messages::startup::Startup;
use pgwire::messages::{DecodeContext, Message, PgWireBackendMessage as Reply, ProtocolVersion};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_core::QueryId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::authentication::start_server_with_users;
use crate::service::{BLOCKED, TRUNCATED, TestServer, run_with_timeout};

pub(crate) struct RawClient {
    stream: TcpStream,
    input: BytesMut,
    output: BytesMut,
    /// The values of the most recent row.
    pub(crate) last_row: Vec<u8>,
}

impl RawClient {
    pub(crate) async fn connect(server: &TestServer) -> Self {
        let mut client = Self::send_startup(server).await;
        let replies = client.read_until("Ready").await;
        assert!(replies.contains("client_encoding=UTF8"), "{replies}");
        client
    }

    async fn open(server: &TestServer) -> Self {
        let stream = TcpStream::connect(server.postgres_address).await.unwrap();
        Self { stream, input: BytesMut::new(), output: BytesMut::new(), last_row: Vec::new() }
    }

    async fn send_startup(server: &TestServer) -> Self {
        let mut client = Self::open(server).await;
        let mut startup = Startup::new();
        startup.parameters.insert("user".to_owned(), "analyst".to_owned());
        client.queue(startup);
        client
    }

    fn queue(&mut self, message: impl Message) -> &mut Self {
        message.encode(&mut self.output).unwrap();
        self
    }

    /// Sends the queued messages, and summarises the replies up to one that starts with `prefix`.
    async fn read_until(&mut self, prefix: &str) -> String {
        self.stream.write_all(&self.output.split()).await.unwrap();
        let mut replies = Vec::<String>::new();
        while !replies.last().is_some_and(|reply| reply.starts_with(prefix) || reply == "Closed") {
            let context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
            match Reply::decode(&mut self.input, &context).unwrap() {
                Some(reply) => replies.push(self.summarize_reply(reply)),
                None => {
                    if run_with_timeout(self.stream.read_buf(&mut self.input)).await.unwrap() == 0 {
                        replies.push("Closed".to_owned());
                    }
                }
            }
        }
        replies.join("; ")
    }

    fn summarize_reply(&mut self, reply: Reply) -> String {
        let find_field = |fields: Vec<(u8, String)>, code| {
            fields.into_iter().find(|field| field.0 == code).unwrap().1
        };
        match reply {
            Reply::ReadyForQuery(ready) => format!("Ready {:?}", ready.status),
            Reply::CommandComplete(complete) => complete.tag,
            Reply::ErrorResponse(error) => format!("Error {}", find_field(error.fields, b'C')),
            Reply::NoticeResponse(_) => "Notice".to_owned(),
            Reply::ParameterStatus(status) => format!("{}={}", status.name, status.value),
            Reply::DataRow(row) => {
                self.last_row = row.data.to_vec();
                "Row".to_owned()
            }
            other => format!("{other:?}").split('(').next().unwrap().to_owned(),
        }
    }

    async fn run_query(&mut self, sql: &str) -> String {
        self.queue(Query::new(sql.to_owned())).read_until("Ready").await
    }

    async fn synchronize(&mut self) -> String {
        self.queue(Sync::new()).read_until("Ready").await
    }

    /// Runs `sql` as libpq does. A format code of 1 selects binary.
    pub(crate) async fn run_with_parameter(
        &mut self,
        sql: &str,
        oid: u32,
        format_code: i16,
        value: &[u8],
        result_format_code: i16,
    ) -> String {
        let values = vec![Some(Bytes::copy_from_slice(value))];
        self.queue(Parse::new(None, sql.to_owned(), vec![oid]))
            .queue(Bind::new(None, None, vec![format_code], values, vec![result_format_code]))
            .queue(Describe::new(b'P', None))
            .queue(Execute::new(None, 0))
            .synchronize()
            .await
    }
}

fn create_parse(name: &str, sql: &str) -> Parse {
    Parse::new(Some(name.to_owned()), sql.to_owned(), Vec::new())
}

fn create_bind(name: &str) -> Bind {
    Bind::new(None, Some(name.to_owned()), Vec::new(), Vec::new(), Vec::new())
}

#[tokio::test]
async fn simple_query_runs_statements_until_the_first_error() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    assert_eq!(client.run_query("-- ping").await, "EmptyQueryResponse; Ready Idle");
    assert_eq!(
        client.run_query("SELECT 1; SELECT * FROM absent; SELECT 2").await,
        "Notice; RowDescription; Row; SELECT 1; Error 42P01; Ready Idle"
    );
}

#[tokio::test]
async fn query_id_arrives_before_the_outcome_and_survives_a_disconnect() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    client.queue(Query::new(format!("SELECT {BLOCKED} 5"))).read_until("Notice").await;
    drop(client);

    let mut client = RawClient::connect(&server).await;
    server.service.finish_query(QueryId(0));
    let replies = client.run_query(&format!("SELECT * FROM query_result('{}')", QueryId(0))).await;
    assert_eq!(replies, "RowDescription; Row; SELECT 1; Ready Idle");
    let id = QueryId(0).to_string();
    client.run_with_parameter("SELECT * FROM query_result($1)", 0, 0, id.as_bytes(), 0).await;
    assert_eq!(&client.last_row[4..], b"5");
}

#[tokio::test]
async fn error_aborts_a_transaction_until_it_ends() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    for (sql, expected) in [
        ("BEGIN; SAVEPOINT s", "BEGIN; SAVEPOINT; Ready Transaction"),
        ("SELEC", "Error 42601; Ready Error"),
        ("SELECT 1", "Error 25P02; Ready Error"),
        ("ROLLBACK TO s", "ROLLBACK; Ready Transaction"),
        ("VACUUM numbers", "Error 25006; Ready Error"),
        ("COMMIT", "ROLLBACK; Ready Idle"),
    ] {
        assert_eq!(client.run_query(sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn settings_are_transactional_and_reported() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    for (sql, expected) in [
        ("SET TIME ZONE 'Asia/Tokyo'", "SET; TimeZone=Asia/Tokyo; Ready Idle"),
        ("BEGIN; SET timezone = 'UTC'", "BEGIN; SET; TimeZone=UTC; Ready Transaction"),
        ("ROLLBACK", "ROLLBACK; TimeZone=Asia/Tokyo; Ready Idle"),
        ("BEGIN; SET LOCAL timezone = 'UTC'", "BEGIN; SET; TimeZone=UTC; Ready Transaction"),
        ("COMMIT", "COMMIT; TimeZone=Asia/Tokyo; Ready Idle"),
        ("SET timezone = 'UTC'; SET timezone = 'Nowhere'", "SET; Error 22023; Ready Idle"),
        ("RESET ALL", "RESET; TimeZone=UTC; Ready Idle"),
    ] {
        assert_eq!(client.run_query(sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn pipelined_describe_does_not_plan_twice() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    assert_eq!(
        client.run_with_parameter("SELECT label FROM numbers WHERE n = $1", 0, 0, b"12", 0).await,
        "ParseComplete; BindComplete; Notice; RowDescription; Row; SELECT 1; Ready Idle"
    );
    assert_eq!(&client.last_row[4..], b"row 12");
    assert_eq!(server.service.describe_count.load(Ordering::Relaxed), 0);

    client
        .queue(create_parse("s", "SELECT 1"))
        .queue(create_bind("s"))
        .queue(Describe::new(b'P', None));
    assert_eq!(
        client.synchronize().await,
        "ParseComplete; BindComplete; RowDescription; Ready Idle"
    );
}

#[tokio::test]
async fn extended_error_discards_messages_until_sync() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    client.queue(create_parse("s", "")).queue(create_parse("s", "")).queue(create_bind("s"));
    assert_eq!(client.synchronize().await, "ParseComplete; Error 42P05; Ready Idle");
    client.queue(create_bind("s")).queue(Execute::new(None, 0));
    client.queue(Close::new(b'S', Some("s".to_owned()))).queue(create_bind("s"));
    assert_eq!(
        client.synchronize().await,
        "BindComplete; EmptyQueryResponse; CloseComplete; Error 26000; Ready Idle"
    );
    assert_eq!(client.queue(Execute::new(None, 0)).synchronize().await, "Error 34000; Ready Idle");
}

#[tokio::test]
async fn cursor_that_failed_does_not_resume_after_the_lost_rows() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    for command in ["FETCH", "MOVE"] {
        client
            .run_query(&format!("CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT {TRUNCATED} 1"))
            .await;
        let replies = client.run_query(&format!("{command} ALL c")).await;
        assert!(replies.ends_with("Error XX001; Ready Idle"), "{replies}");
        assert_eq!(client.run_query("FETCH ALL c").await, "Error 55000; Ready Idle");
    }
}

#[tokio::test]
async fn malformed_message_closes_only_its_connection() {
    let server = TestServer::start().await;
    let mut bystander = RawClient::connect(&server).await;
    for (bytes, expected) in [
        (&b"Q\x7f\xff\xff\xff"[..], "Error 54000; Closed"),
        (b"Q\0\0\0\0", "Error 08P01; Closed"),
        (b"?\0\0\0\x04", "Error 08P01; Closed"),
        (b"B\0\0\0\x05\0", "Error 08P01; Closed"),
    ] {
        let mut client = RawClient::connect(&server).await;
        client.output.extend_from_slice(bytes);
        assert_eq!(client.read_until("Closed").await, expected);
    }
    assert_eq!(bystander.run_query("").await, "EmptyQueryResponse; Ready Idle");
}

#[tokio::test]
async fn invalid_utf8_fails_only_its_statement() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    client.output.extend_from_slice(b"Q\0\0\0\x0fSELECT '\xe9'\0");
    assert_eq!(client.read_until("Ready").await, "Error 22P02; Ready Idle");
    client.output.extend_from_slice(b"P\0\0\0\x12\0SELECT '\xe9'\0\0\0");
    assert_eq!(client.queue(create_bind("")).synchronize().await, "Error 22P02; Ready Idle");
    assert_eq!(client.run_query("").await, "EmptyQueryResponse; Ready Idle");
}

#[tokio::test]
async fn only_a_scram_exchange_may_follow_the_startup_message() {
    let server = start_server_with_users().await;
    for (bytes, expected) in [
        (&b"Q\0\0\0\x0dSELECT 1\0"[..], "Error 08P01; Closed"),
        (b"p\0\0\0\x0bsecret\0", "Error 08P01; Closed"),
        (b"p\0\0\0\x16SCRAM-SHA-256\0\xff\xff\xff\xff", "Error 08P01; Closed"),
        (b"p\0\x01\0\0", "Error 54000; Closed"),
    ] {
        let mut client = RawClient::send_startup(&server).await;
        assert_eq!(client.read_until("Authentication").await, "Authentication");
        client.output.extend_from_slice(bytes);
        assert_eq!(client.read_until("Closed").await, expected);
    }
}

#[tokio::test]
async fn corrupt_parameter_is_decoded_or_refused() {
    let server = TestServer::start().await;
    let mut client = RawClient::connect(&server).await;
    let mut random = StdRng::seed_from_u64(1);
    for (oid, format_code, valid) in [
        (1700, 0, &b"-12.50e3"[..]),
        (1700, 1, b"\0\x02\0\0\x40\0\0\x02\0\x0c\x13\x88"),
        (17, 0, b"a\\001\\\\"),
        (1009, 0, b"{a,\"b\\\"\",NULL}"),
        (1007, 1, b"\0\0\0\x01\0\0\0\0\0\0\0\x17\0\0\0\x01\0\0\0\x01\0\0\0\x04\0\0\0\x07"),
        (1114, 0, b"2024-02-29 01:02:03.5+02"),
        (1186, 0, b"1 day -02:03:04.5"),
    ] {
        let type_errors: &[&str] = match oid {
            1114 => &["Error 22007", "Error 22008", "Error 22009"],
            1186 => &["Error 22007", "Error 22015"],
            _ => &[],
        };
        let outcomes = [&["BindComplete", "Error 22P0"], type_errors].concat();
        for _ in 0..300 {
            let mut value = valid.to_vec();
            value[random.random_range(0..valid.len())] = random.random();
            let values = vec![Some(value.into())];
            client.queue(Parse::new(None, String::new(), vec![oid]));
            client.queue(Bind::new(None, None, vec![format_code], values, Vec::new()));
            let replies = client.synchronize().await;
            assert!(outcomes.iter().any(|outcome| replies.contains(outcome)), "{replies}");
        }
    }
}

#[tokio::test]
async fn long_reported_setting_keeps_the_connection_open() {
    let server = TestServer::start().await;
    let sql = format!("SET application_name = '{}'", "é".repeat(20_000));
    assert!(RawClient::connect(&server).await.run_query(&sql).await.ends_with("é; Ready Idle"));
}

#[tokio::test]
async fn startup_needs_version_3_and_a_user_and_defaults_an_empty_database() {
    let server = TestServer::start().await;
    for (major_version, user, expected) in [
        (2, "maria", "Error 08P01; Closed"),
        (3, "", "Error 08P01; Closed"),
        (3, "maria", "Ready Idle"),
    ] {
        let (mut client, mut startup) = (RawClient::open(&server).await, Startup::new());
        startup.protocol_number_major = major_version;
        startup.parameters = [("user".into(), user.into()), ("database".into(), "".into())].into();
        assert!(client.queue(startup).read_until("Ready").await.ends_with(expected));
        if expected == "Ready Idle" {
            client.run_query("SELECT current_database()").await;
            assert_eq!(&client.last_row[4..], user.as_bytes());
        }
    }
}

#[tokio::test]
async fn drain_tells_an_unread_cursor_to_reattach() {
    for (row_count, expected) in [("1", "Error 58030; Closed"), ("ALL", "Error 57P01; Closed")] {
        let options = shoal_server::ServerOptions::default();
        let server = TestServer::start_with_options(options.clone()).await;
        let mut client = RawClient::connect(&server).await;
        client.run_query("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM numbers").await;
        client.run_query(&format!("MOVE {row_count} c")).await;
        options.drain.expiry.cancel();
        let (replies, ()) = tokio::join!(client.read_until("Closed"), options.drain.close_all());
        assert_eq!(replies, expected);
    }
}
