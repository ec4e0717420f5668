//! A socket with its buffers, after start-up.

use std::io;

use bytes::{Buf, BytesMut};
use pgwire::messages::extendedquery::Flush;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::simplequery::{MESSAGE_TYPE_BYTE_QUERY, Query};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage};
use pgwire::tokio::server::MaybeTls;
use shoal_core::{Error, ErrorKind, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::listener::discard_input;
use crate::request_memory::{MIN_CHARGED_BYTES, STALL_TIMEOUT};

/// Messages are handed to the socket whenever this many bytes are buffered.
const OUTPUT_CHUNK_BYTES: usize = 64 << 10;

/// A larger output buffer is freed after a flush, because no quota counts those of idle connections.
const MAX_RETAINED_OUTPUT_BYTES: usize = 2 << 10;

/// Bounds a message with its parameter values. SQL text has a lower limit of its own.
pub(super) const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// How much of the next messages is read during a statement, to notice a disconnect behind them.
const MAX_PIPELINED_BYTES: usize = 64 << 10;

/// The sender of an upload may pause for this long, as when another program produces its rows.
const COPY_IDLE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(600);

/// The minimum free space that each read is given.
const READ_BYTES: usize = 4 << 10;

/// A type byte and a length that counts itself.
const HEADER_BYTES: usize = 5;
const FUNCTION_CALL: u8 = b'F';

/// Drivers prepare a statement again when an error has this message and this routine.
pub(super) const RESULT_TYPE_CHANGED: &str = "cached plan must not change result type";
const REVALIDATION_ROUTINE: &str = "RevalidateCachedQuery";

/// Why a message could not be handled.
pub(super) enum Failure {
    /// The client receives the error and the connection continues.
    Statement(Error),
    /// The connection is lost.
    Connection(io::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

/// The progress of a client that sends the data of `COPY FROM STDIN`.
#[derive(Default)]
pub(super) struct CopyInput {
    /// Of the current message.
    remaining_bytes: usize,
    /// The client's reason, while the current message is `CopyFail`.
    failure: Option<Vec<u8>>,
    is_complete: bool,
    /// The socket or the protocol has failed.
    is_broken: bool,
}

impl CopyInput {
    pub(super) fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn report_breakage(&mut self, message: &str) -> Error {
        self.is_broken = true;
        create_protocol_error(message)
    }
}

/// A message, and an error if it must not be run.
pub(super) type CheckedMessage = (PgWireFrontendMessage, Result<()>);

pub(super) struct Wire {
    stream: MaybeTls,
    input: BytesMut,
    /// Holds only whole messages. It is flushed before each wait for the client.
    output: BytesMut,
}

impl Wire {
    pub(super) fn new(stream: MaybeTls, input: BytesMut, output: BytesMut) -> Self {
        Self { stream, input, output }
    }

    /// Returns `None` at the end of the stream. A message that is malformed or longer than
    /// `max_bytes` closes the connection.
    pub(super) async fn read_message(
        &mut self,
        max_bytes: usize,
    ) -> io::Result<Option<CheckedMessage>> {
        loop {
            self.flush_if_full().await?;
            match self.decode_message(max_bytes) {
                Ok(Some(message)) => return Ok(Some(message)),
                Ok(None) => self.flush().await?,
                Err(error) => {
                    // A client reads the error only if it could send its whole message.
                    if error.kind == ErrorKind::LimitExceeded {
                        discard_input(&mut self.stream).await;
                    }
                    return self.close_with_error(&error).await.map(|()| None);
                }
            }
            if self.read_remainder().await? == 0 {
                return Ok(None);
            }
        }
    }

    /// Returns the length of the next message, or `None` at the end of the stream.
    pub(super) async fn read_length(&mut self) -> io::Result<Option<usize>> {
        while self.peek_length().is_none() {
            self.flush().await?;
            if self.read_input().await? == 0 {
                return Ok(None);
            }
        }
        Ok(self.peek_length())
    }

    /// Returns the type of the next message that is not of `skipped_type`, or `None` if none starts within
    /// [`READ_BYTES`]. No message is consumed.
    pub(super) async fn peek_type_after(&mut self, skipped_type: u8) -> io::Result<Option<u8>> {
        let mut offset = 0;
        while offset < READ_BYTES {
            match self.input.get(offset..).and_then(<[u8]>::first_chunk::<HEADER_BYTES>) {
                Some(&[message_type, length @ ..]) if message_type == skipped_type => {
                    offset += 1 + u32::from_be_bytes(length) as usize;
                }
                Some(&[message_type, ..]) => return Ok(Some(message_type)),
                None => {
                    self.flush().await?;
                    if self.read_input().await? == 0 {
                        break;
                    }
                }
            }
        }
        Ok(None)
    }

    fn peek_length(&self) -> Option<usize> {
        let &[_, length @ ..] = self.input.first_chunk::<HEADER_BYTES>()?;
        Some(u32::from_be_bytes(length) as usize)
    }

    /// Discards the next message, which has `length`, and returns a substitute that fails with `error`.
    pub(super) async fn refuse_message(
        &mut self,
        length: usize,
        error: Error,
    ) -> io::Result<Option<CheckedMessage>> {
        let substitute = match self.peek_message_type() {
            Some(MESSAGE_TYPE_BYTE_QUERY | FUNCTION_CALL) => {
                PgWireFrontendMessage::Query(Query::new(String::new()))
            }
            _ => PgWireFrontendMessage::Flush(Flush::new()),
        };
        let mut remaining_bytes = 1 + length;
        while self.input.len() < remaining_bytes {
            remaining_bytes -= self.input.len();
            self.input.clear();
            if self.read_input().await? == 0 {
                return Ok(None);
            }
        }
        self.input.advance(remaining_bytes);
        Ok(Some((substitute, Err(error))))
    }

    /// Reads more of a message. A large one holds memory that other clients wait for.
    async fn read_remainder(&mut self) -> io::Result<usize> {
        match self.peek_length().filter(|length| *length >= MIN_CHARGED_BYTES) {
            Some(length) => {
                self.input.reserve(1 + length + READ_BYTES - self.input.len());
                timeout(STALL_TIMEOUT, self.read_input()).await?
            }
            None => self.read_input().await,
        }
    }

    /// Appends the data of `COPY` to `data`, until that has `min_bytes` or the client has sent all. A
    /// message of any size is read in parts. Cancel-safe.
    pub(super) async fn read_copy_data(
        &mut self,
        copy: &mut CopyInput,
        data: &mut Vec<u8>,
        min_bytes: usize,
    ) -> Result<()> {
        while !copy.is_complete && data.len() < min_bytes {
            let size_bytes = copy.remaining_bytes.min(self.input.len());
            match &mut copy.failure {
                Some(reason) => {
                    reason.extend(self.input[..size_bytes].iter().take(READ_BYTES - reason.len()))
                }
                None => data.extend_from_slice(&self.input[..size_bytes]),
            }
            self.input.advance(size_bytes);
            copy.remaining_bytes -= size_bytes;
            if let (0, Some(reason)) = (copy.remaining_bytes, &copy.failure) {
                copy.is_complete = true;
                let reason = String::from_utf8_lossy(reason);
                let message =
                    format!("the client has failed COPY: {}", reason.trim_end_matches('\0'));
                return Err(Error::new(ErrorKind::Cancelled, message));
            } else if let (0, Some(length)) = (copy.remaining_bytes, self.peek_length()) {
                match (self.input[0], length.checked_sub(HEADER_BYTES - 1)) {
                    (b'd', Some(body_bytes)) => copy.remaining_bytes = body_bytes,
                    (b'f', Some(body_bytes)) => {
                        (copy.remaining_bytes, copy.failure) = (body_bytes, Some(Vec::new()))
                    }
                    (b'c', Some(0)) => copy.is_complete = true,
                    // The extended protocol sends these before it knows that the statement is a `COPY`.
                    (b'H' | b'S', Some(0)) => {}
                    _ => return Err(copy.report_breakage("unexpected message during COPY")),
                }
                self.input.advance(HEADER_BYTES);
            } else {
                self.input.reserve(OUTPUT_CHUNK_BYTES);
                let read = timeout(COPY_IDLE_TIMEOUT, self.stream.read_buf(&mut self.input));
                if !matches!(read.await, Ok(Ok(1..))) {
                    return Err(
                        copy.report_breakage("the client has stopped sending the data of COPY")
                    );
                }
            }
        }
        Ok(())
    }

    /// Skips what the client still sends of `copy`.
    pub(super) async fn discard_copy_data(&mut self, copy: &mut CopyInput) -> io::Result<()> {
        while !copy.is_complete && !copy.is_broken {
            _ = self.read_copy_data(copy, &mut Vec::new(), OUTPUT_CHUNK_BYTES).await;
        }
        // What remains would keep the large buffer.
        self.input = BytesMut::from(&self.input[..]);
        if copy.is_broken {
            let error = create_protocol_error("COPY was not ended by CopyDone or CopyFail in time");
            self.close_with_error(&error).await?;
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(())
    }

    /// Returns whether input, or its end, arrives before `deadline` completes.
    pub(super) async fn wait_for_input(
        &mut self,
        deadline: impl Future<Output = ()>,
    ) -> io::Result<bool> {
        if !self.input.is_empty() {
            return Ok(true);
        }
        self.flush().await?;
        tokio::select! {
            biased;
            result = self.read_input() => result.map(|_| true),
            () = deadline => Ok(false),
        }
    }

    fn decode_message(&mut self, max_bytes: usize) -> Result<Option<CheckedMessage>> {
        let Some(&[kind, length @ ..]) = self.input.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(length) as usize;
        if length > max_bytes {
            let message = format!("the message has {length} bytes; the limit is {max_bytes}");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        // pgwire cannot decode it. Like a Query, it is answered up to ReadyForQuery.
        if kind == FUNCTION_CALL && length >= HEADER_BYTES {
            if self.input.len() <= length {
                return Ok(None);
            }
            self.input = BytesMut::from(&self.input[1 + length..]);
            let error = Error::new(ErrorKind::Unsupported, "FunctionCall is not supported");
            return Ok(Some((PgWireFrontendMessage::Query(Query::new(String::new())), Err(error))));
        }
        let body = self.input.get(HEADER_BYTES..=length).unwrap_or_default();
        let check = validate_sql_text(kind, body);
        let mut context = DecodeContext::default();
        context.awaiting_frontend_ssl = false;
        context.awaiting_frontend_startup = false;
        let message = PgWireFrontendMessage::decode(&mut self.input, &context)
            .map_err(|error| create_protocol_error(error.to_string()))?;
        // What remains would keep the buffer of a large message.
        if message.is_some() && length >= MIN_CHARGED_BYTES {
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(message.map(|message| (message, check)))
    }

    /// Returns whether every message has been handled and every reply sent.
    pub(super) fn is_awaiting_client(&self) -> bool {
        self.input.is_empty() && self.output.is_empty()
    }

    /// Returns the type byte of the next message, if it has begun to arrive.
    pub(super) fn peek_message_type(&self) -> Option<u8> {
        self.input.first().copied()
    }

    /// Completes when the client disconnects. Pipelined messages are kept. Cancel-safe.
    pub(super) async fn wait_for_disconnect(&mut self) -> io::Error {
        while self.input.len() < MAX_PIPELINED_BYTES {
            match self.read_input().await {
                Ok(0) => return io::ErrorKind::UnexpectedEof.into(),
                Ok(_) => {}
                Err(error) => return error,
            }
        }
        std::future::pending().await
    }

    async fn read_input(&mut self) -> io::Result<usize> {
        // An idle connection would keep the buffer of its longest message or pipeline.
        if self.input.is_empty() {
            self.input = BytesMut::new();
        }
        self.input.reserve(READ_BYTES);
        self.stream.read_buf(&mut self.input).await
    }

    pub(super) fn write_message(&mut self, message: impl Message) -> io::Result<()> {
        Ok(message.encode(&mut self.output)?)
    }

    pub(super) fn write_notice(&mut self, message: &str) -> io::Result<()> {
        self.write_message(NoticeResponse::new(create_fields("NOTICE", "00000", message)))
    }

    pub(super) fn write_warning(&mut self, message: &str) -> io::Result<()> {
        self.write_message(NoticeResponse::new(create_fields("WARNING", "01000", message)))
    }

    pub(super) fn write_error(&mut self, error: &Error) -> io::Result<()> {
        let mut fields = create_fields("ERROR", error.kind.get_sqlstate(), &error.message);
        if error.message.starts_with(RESULT_TYPE_CHANGED) {
            fields.push((b'R', REVALIDATION_ROUTINE.to_owned()));
        }
        self.write_message(ErrorResponse::new(fields))
    }

    pub(super) async fn close_with_error(&mut self, error: &Error) -> io::Result<()> {
        let fields = create_fields("FATAL", error.kind.get_sqlstate(), &error.message);
        self.write_message(ErrorResponse::new(fields))?;
        self.flush().await?;
        self.stream.shutdown().await
    }

    /// Writes whole `messages`, or the next piece of a large one, without copying them if they are many.
    pub(super) async fn write_encoded(&mut self, messages: &[u8]) -> io::Result<()> {
        if self.output.len() + messages.len() < OUTPUT_CHUNK_BYTES {
            self.output.extend_from_slice(messages);
            return Ok(());
        }
        self.flush().await?;
        self.stream.write_all(messages).await
    }

    async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.output.len() >= OUTPUT_CHUNK_BYTES { self.flush().await } else { Ok(()) }
    }

    pub(super) async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        if self.output.capacity() > MAX_RETAINED_OUTPUT_BYTES {
            self.output = BytesMut::new();
        }
        self.stream.flush().await
    }
}

/// pgwire replaces invalid bytes and ignores what follows a zero byte, which would silently change
/// the statement.
fn validate_sql_text(message_type: u8, body: &[u8]) -> Result<()> {
    let strings = body.split(|&byte| byte == 0);
    let string_count = match message_type {
        b'Q' if !strings.clone().skip(1).eq([b""]) => {
            return Err(create_protocol_error(
                "a Query message must be one zero-terminated string",
            ));
        }
        b'Q' => 1,
        b'P' => 2,
        _ => 0,
    };
    if strings.take(string_count).all(|text| str::from_utf8(text).is_ok()) {
        return Ok(());
    }
    Err(Error::new(ErrorKind::InvalidText, "the SQL text is not valid UTF-8"))
}

fn create_fields(severity: &str, sqlstate: &str, message: &str) -> Vec<(u8, String)> {
    let fields = [(b'S', severity), (b'V', severity), (b'C', sqlstate), (b'M', message)];
    fields.into_iter().map(|(code, text)| (code, escape_nul(text))).collect()
}

/// A zero byte would end one of the protocol's strings early.
pub(super) fn escape_nul(text: &str) -> String {
    text.replace('\0', "\\0")
}

pub(super) fn create_protocol_error(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::ProtocolViolation, message)
}
