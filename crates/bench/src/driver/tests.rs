//! The retry rules, against nodes that follow a script on the PostgreSQL protocol.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::request::{ClientOptions, ClusterClient};
use crate::nodes::{NodeDirectory, NodeInfo};
use crate::record::RequestRecord;

type Message = (u8, &'static [u8]);

const AUTHENTICATED: Message = (b'R', b"\0\0\0\0");
const READY: Message = (b'Z', b"I");
const ACCEPTED: Message = (b'N', b"SNOTICE\0C00000\0Mquery_id=q1\0\0");
const BUSY: Message = (b'E', b"SERROR\0C53000\0Mbusy\0\0");
/// One text column named `n`.
const COLUMNS: Message = (b'T', b"\0\x01n\0\0\0\0\0\0\0\0\0\0\x19\xff\xff\xff\xff\xff\xff\0\0");
const ROW: Message = (b'D', b"\0\x01\0\0\0\x017");
const ANSWER: &[Message] = &[ACCEPTED, COLUMNS, ROW, (b'C', b"SELECT 1\0"), READY];

async fn read_body(stream: &mut TcpStream) -> Vec<u8> {
    let mut body = vec![0; stream.read_u32().await.unwrap() as usize - 4];
    stream.read_exact(&mut body).await.unwrap();
    body
}

async fn write_messages(stream: &mut TcpStream, messages: &[Message]) {
    for &(tag, body) in messages {
        let length = (body.len() as u32 + 4).to_be_bytes();
        stream.write_all(&[&[tag], &length[..], body].concat()).await.unwrap();
    }
}

/// Sends one request to nodes that each write their reply and then close the connection.
/// Returns its record and the statements that the nodes received.
async fn execute_request(
    replies: [&'static [Message]; 2],
    options: ClientOptions,
) -> (RequestRecord, Vec<String>) {
    let statements = Arc::new(Mutex::new(Vec::new()));
    let directory = NodeDirectory::default();
    let mut nodes = JoinSet::new();
    for reply in replies {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let pg = listener.local_addr().unwrap().to_string();
        let (id, http, other_fields) = (pg.clone(), pg.clone(), Default::default());
        directory.write().push(NodeInfo { id, pid: 0, pg, http, other_fields });
        let statements = statements.clone();
        nodes.spawn(async move {
            let (mut stream, _) = listener.accept().await.unwrap();
            read_body(&mut stream).await;
            write_messages(&mut stream, &[AUTHENTICATED, READY]).await;
            assert_eq!(stream.read_u8().await.unwrap(), b'Q');
            let sql = String::from_utf8(read_body(&mut stream).await).unwrap();
            statements.lock().push(sql.trim_end_matches('\0').to_owned());
            write_messages(&mut stream, reply).await;
        });
    }
    let mut record = RequestRecord { sql: "SELECT 7".to_owned(), ..Default::default() };
    let client = ClusterClient::new(directory, options).unwrap();
    client.execute_request(&mut record).await;
    (record, statements.lock().clone())
}

#[tokio::test]
async fn resubmits_a_query_that_was_not_accepted() {
    let (record, statements) = execute_request([&[], ANSWER], Default::default()).await;
    assert_eq!(statements, ["SELECT 7", "SELECT 7"]);
    assert_eq!(record.query_id.as_deref(), Some("q1"));
    assert!(record.error.is_none() && !record.is_reattached);
}

#[tokio::test]
async fn reattaches_to_an_accepted_query_and_discards_partial_rows() {
    let (record, statements) =
        execute_request([&[ACCEPTED, COLUMNS, ROW], ANSWER], Default::default()).await;
    assert_eq!(statements, ["SELECT 7", "SELECT * FROM query_result('q1')"]);
    assert_eq!(record.rows, [[Some("7".to_owned())]]);
    assert!(record.is_reattached);
}

#[tokio::test]
async fn does_not_retry_a_refusal() {
    let (record, statements) = execute_request([&[BUSY, READY], ANSWER], Default::default()).await;
    assert_eq!(statements, ["SELECT 7"]);
    assert_eq!(record.get_latency_millis(), f64::INFINITY);
    assert_eq!(record.error.unwrap().code, "53000");
}

#[tokio::test]
async fn retries_a_refusal_at_the_next_node_on_request() {
    let options = ClientOptions { max_refusal_retries: 1, ..Default::default() };
    let (record, statements) = execute_request([&[BUSY, READY], ANSWER], options).await;
    assert_eq!(statements, ["SELECT 7", "SELECT 7"]);
    assert!(record.error.is_none() && record.refusal_micros.len() == 1);
}

#[tokio::test]
async fn a_client_behind_a_load_balancer_neither_reattaches_nor_resubmits() {
    let options = ClientOptions { has_load_balancer: true, ..Default::default() };
    let (record, statements) = execute_request([&[ACCEPTED, COLUMNS, ROW], ANSWER], options).await;
    assert_eq!(statements, ["SELECT 7"]);
    assert_eq!(record.error.unwrap().code, "08006");
}

#[test]
fn the_sample_has_fifty_answers_of_each_template() {
    let options = ClientOptions { sampled_share: 0.0, ..Default::default() };
    let client = ClusterClient::new(NodeDirectory::default(), options).unwrap();
    for template in ["first", "second"] {
        let mut records =
            vec![RequestRecord { template: template.into(), ..Default::default() }; 80];
        records.iter_mut().for_each(|record| client.discard_unsampled_answer(record));
        assert_eq!(records.iter().filter(|record| !record.is_answer_discarded).count(), 50);
    }
}
