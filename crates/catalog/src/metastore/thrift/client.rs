//! Calls a Hive metastore in Thrift's binary protocol, without frames or SASL.

use std::io::{BufReader, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use thrift::protocol::{
    TBinaryInputProtocol, TBinaryOutputProtocol, TInputProtocol, TMessageIdentifier, TMessageType,
    TOutputProtocol, TType,
};
use thrift::{ProtocolErrorKind, TConfiguration, TransportErrorKind};
use tokio::sync::Semaphore;

use super::value::{Value, ValueReader};
use crate::metastore::create_service_error;
use crate::metastore::retries::REQUEST_TIMEOUT;
use crate::options::create_url_error;

/// A metastore has a thread for each connection.
const MAX_CONNECTION_COUNT: usize = 4;
/// Load balancers drop idle connections without notice.
const MAX_IDLE_TIME: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// It ends a call before its retry, which then has a connection and goes to the next replica.
const SOCKET_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_sub(Duration::from_millis(500));

/// An exception that a method declares.
pub(super) struct Exception {
    /// Its field in the method's result.
    pub id: i16,
    pub message: String,
}

impl Exception {
    /// A `MetaException` may stand for an outage of the metastore's database.
    pub(super) fn into_error(self) -> Error {
        let is_denial = ["AccessControlException", "Permission denied"]
            .iter()
            .any(|it| self.message.contains(it));
        let kind = if is_denial { ErrorKind::PermissionDenied } else { ErrorKind::Unavailable };
        create_service_error(kind, self.message.lines().next().unwrap_or_default())
    }
}

pub(super) type Reply = std::result::Result<Value, Exception>;

pub(super) struct ThriftClient {
    /// The replicas, as `<host>:<port>`.
    addresses: Vec<String>,
    /// Selects the replica of the next connection.
    failure_count: AtomicUsize,
    max_response_bytes: usize,
    permits: Arc<Semaphore>,
    idle_connections: Mutex<Vec<(TcpStream, Instant)>>,
}

impl ThriftClient {
    /// `address` follows `thrift://`.
    pub(super) fn new(address: &str, max_response_bytes: usize) -> Result<Self> {
        let addresses =
            address.split(',').map(|it| it.trim_start_matches("thrift://").trim_end_matches('/'));
        let addresses = Vec::from_iter(addresses.map(str::to_owned));
        let is_valid = |address: &String| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            !host.is_empty() && !host.contains(['@', '/']) && port.parse::<u16>().is_ok()
        };
        if !addresses.iter().all(is_valid) {
            return Err(create_url_error("expected thrift://<host>:<port>[,<host>:<port>…]"));
        }
        let (failure_count, idle_connections) = Default::default();
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        Ok(Self { addresses, failure_count, max_response_bytes, permits, idle_connections })
    }

    /// Sends one request. A request that `is_change` gets a new connection, since the failure of an
    /// old one would leave its outcome unknown.
    pub(super) async fn call_method(
        self: &Arc<Self>,
        method: &'static str,
        arguments: Value,
        is_change: bool,
    ) -> Result<Reply> {
        let permit = self.permits.clone().acquire_owned().await.expect("the semaphore stays open");
        let client = self.clone();
        // The library blocks. An abandoned call keeps its permit until the socket times out.
        let call = tokio::task::spawn_blocking(move || {
            let (_permit, failure_count) = (permit, client.failure_count.load(Relaxed));
            let address = &client.addresses[failure_count % client.addresses.len()];
            client.exchange_messages(address, method, &arguments, is_change).map_err(|error| {
                _ = client.failure_count.compare_exchange(
                    failure_count,
                    failure_count + 1,
                    Relaxed,
                    Relaxed,
                );
                client.idle_connections.lock().clear();
                convert_error(address, method, error)
            })
        });
        call.await.map_err(|error| Error::internal(format!("a metastore call failed: {error}")))?
    }

    fn exchange_messages(
        &self,
        address: &str,
        method: &str,
        arguments: &Value,
        is_change: bool,
    ) -> thrift::Result<Reply> {
        let idle = self.idle_connections.lock().pop();
        let mut stream = match idle.filter(|it| !is_change && it.1.elapsed() < MAX_IDLE_TIME) {
            Some((stream, _)) => stream,
            None => connect_socket(address)?,
        };
        let mut request = Vec::new();
        let mut output = TBinaryOutputProtocol::new(&mut request, true);
        output.write_message_begin(&TMessageIdentifier::new(method, TMessageType::Call, 0))?;
        arguments.write(&mut output)?;
        stream.write_all(&request)?;

        let limits =
            TConfiguration::builder().max_string_size(Some(self.max_response_bytes.min(16 << 20)));
        let mut input =
            TBinaryInputProtocol::with_config(BufReader::new(&stream), true, limits.build()?);
        if input.read_message_begin()?.message_type == TMessageType::Exception {
            return Err(thrift::Error::read_application_error_from_in_protocol(&mut input)?.into());
        }
        let mut reader = ValueReader { input, remaining_bytes: self.max_response_bytes };
        let result = reader.read_value(TType::Struct, 0)?;
        self.idle_connections.lock().push((stream, Instant::now()));
        let Value::Struct(mut fields) = result else { unreachable!("a struct was requested") };
        Ok(match fields.pop() {
            None => Ok(Value::create_struct([])),
            Some((0, value)) => Ok(value),
            Some((id, it)) => {
                Err(Exception { id, message: it.get_field(1).to_text().unwrap_or_default() })
            }
        })
    }
}

fn connect_socket(address: &str) -> std::io::Result<TcpStream> {
    let mut outcome = Err(std::io::ErrorKind::AddrNotAvailable.into());
    for address in address.to_socket_addrs()? {
        outcome = outcome.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    }
    let stream = outcome?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    Ok(stream)
}

fn convert_error(address: &str, method: &str, error: thrift::Error) -> Error {
    let (kind, cause) = match error {
        thrift::Error::Protocol(it) if it.kind == ProtocolErrorKind::SizeLimit => {
            (ErrorKind::LimitExceeded, format!("{}; raise --memory-limit", it.message))
        }
        thrift::Error::Protocol(it) => (ErrorKind::Unavailable, it.message),
        thrift::Error::Transport(it) if it.kind == TransportErrorKind::EndOfFile => (
            ErrorKind::Unavailable,
            format!(
                "{}; a metastore that requires Kerberos or TLS closes the connection",
                it.message
            ),
        ),
        thrift::Error::Transport(it) => (ErrorKind::Unavailable, it.message),
        thrift::Error::Application(it) => (ErrorKind::Unavailable, it.message),
        thrift::Error::User(it) => (ErrorKind::Unavailable, it.to_string()),
    };
    create_service_error(kind, format!("{method} at thrift://{address}: {cause}"))
}
