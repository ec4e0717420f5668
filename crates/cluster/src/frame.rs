//! The framing of peer connections.
//!
//! A payload travels as one or more frames of bounded size. Frames of different streams may
//! interleave, so a small response does not wait for a large one, and the arrival of frames
//! measures progress. A frame is, in big-endian order:
//!
//! `kind: u8, stream_id: u64, payload_length: u32, chunk_length: u32, chunk`

use std::io;

use bytes::{Buf, BufMut, Bytes};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};

/// The largest message, request or response.
pub const MAX_PAYLOAD_BYTES: usize = 2 << 30;

const MAX_CHUNK_BYTES: usize = 256 << 10;
const HEADER_BYTES: usize = 17;

/// Bounds the streams of one connection that have begun and not ended.
pub(crate) const MAX_OPEN_STREAMS: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Message,
    Request,
    Response,
    /// Replaces a response. The payload is a serialised [`shoal_core::Error`].
    Failure,
    /// Ends a stream early. The requester sends it, and the responder confirms it.
    Cancel,
    /// Shows that the accepting node is alive.
    Heartbeat,
}

impl Kind {
    const ALL: [Self; 6] = [
        Self::Message,
        Self::Request,
        Self::Response,
        Self::Failure,
        Self::Cancel,
        Self::Heartbeat,
    ];
}

/// A payload or a part of one.
#[derive(Debug)]
pub(crate) struct Frame {
    pub(crate) kind: Kind,
    pub(crate) stream_id: u64,
    payload_length: usize,
    pub(crate) bytes: Bytes,
}

impl Frame {
    pub(crate) fn new(kind: Kind, stream_id: u64, payload: Bytes) -> Self {
        Self { kind, stream_id, payload_length: payload.len(), bytes: payload }
    }

    /// Splits the frame, without copying, into at least one frame of the size that peers accept.
    pub(crate) fn into_chunks(mut self) -> impl Iterator<Item = Self> {
        (0..self.bytes.len().div_ceil(MAX_CHUNK_BYTES).max(1)).map(move |_| {
            let bytes = self.bytes.split_to(self.bytes.len().min(MAX_CHUNK_BYTES));
            Self { bytes, ..self }
        })
    }
}

/// Buffers small frames until [`Self::flush`]. Large chunks bypass the buffer.
pub(crate) struct FrameWriter<W>(BufWriter<W>);

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub(crate) fn new(writer: W) -> Self {
        Self(BufWriter::new(writer))
    }

    pub(crate) async fn write_frame(&mut self, frame: Frame) -> io::Result<()> {
        for chunk in frame.into_chunks() {
            let mut header = [0; HEADER_BYTES];
            let mut cursor = header.as_mut_slice();
            cursor.put_u8(chunk.kind as u8);
            cursor.put_u64(chunk.stream_id);
            cursor.put_u32(chunk.payload_length as u32);
            cursor.put_u32(chunk.bytes.len() as u32);
            self.0.write_all_buf(&mut Buf::chain(header.as_slice(), chunk.bytes)).await?;
        }
        Ok(())
    }

    pub(crate) async fn flush(&mut self) -> io::Result<()> {
        self.0.flush().await
    }
}

/// Reassembles payloads, reading each chunk directly into its final position.
pub(crate) struct FrameReader<R> {
    reader: BufReader<R>,
    partial_payloads: FxHashMap<u64, Vec<u8>>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(crate) fn new(reader: R) -> Self {
        Self { reader: BufReader::new(reader), partial_payloads: FxHashMap::default() }
    }

    /// Reads one frame, and returns the whole payload if it was the last. Not cancel-safe.
    pub(crate) async fn read_frame(&mut self) -> io::Result<Option<Frame>> {
        let mut header = [0; HEADER_BYTES];
        self.reader.read_exact(&mut header).await?;
        let mut cursor = header.as_slice();
        let code = cursor.get_u8();
        let kind = *Kind::ALL
            .get(usize::from(code))
            .ok_or_else(|| create_protocol_error(format!("unknown frame kind {code}")))?;
        let stream_id = cursor.get_u64();
        let payload_length = cursor.get_u32() as usize;
        let chunk_length = cursor.get_u32() as usize;

        let partial = self.partial_payloads.remove(&stream_id).filter(|_| kind != Kind::Cancel);
        let mut payload = partial.unwrap_or_default();
        let end = payload.len() + chunk_length;
        if payload_length > MAX_PAYLOAD_BYTES
            || chunk_length > MAX_CHUNK_BYTES
            || end > payload_length
            || self.partial_payloads.len() > MAX_OPEN_STREAMS
        {
            return Err(create_protocol_error(format!(
                "frame with payload_length {payload_length} and chunk_length {chunk_length} \
                 exceeds a limit"
            )));
        }
        payload.try_reserve_exact(payload_length - payload.len())?;
        while payload.len() < end {
            let remaining = end - payload.len();
            if self.reader.read_buf(&mut (&mut payload).limit(remaining)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        if end < payload_length {
            self.partial_payloads.insert(stream_id, payload);
            return Ok(None);
        }
        Ok(Some(Frame::new(kind, stream_id, payload.into())))
    }
}

pub(crate) fn create_protocol_error(
    cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    async fn encode_frames(frames: impl IntoIterator<Item = Frame>) -> Vec<u8> {
        let mut encoded = Vec::new();
        let mut writer = FrameWriter::new(&mut encoded);
        for frame in frames {
            writer.write_frame(frame).await.unwrap();
        }
        writer.flush().await.unwrap();
        encoded
    }

    #[tokio::test]
    async fn cancel_discards_a_partial_payload_and_spares_other_streams() {
        let payload = Bytes::from_iter((0..MAX_CHUNK_BYTES + 5).map(|index| index as u8));
        let mut kept = Frame::new(Kind::Response, 1, payload.clone()).into_chunks();
        let mut cancelled = Frame::new(Kind::Response, 2, payload.clone()).into_chunks();
        let cancel = Some(Frame::new(Kind::Cancel, 2, Bytes::new()));
        let frames = [kept.next(), cancelled.next(), cancel, kept.next()];
        let encoded = encode_frames(frames.into_iter().flatten()).await;

        let mut reader = FrameReader::new(encoded.as_slice());
        assert!(reader.read_frame().await.unwrap().is_none());
        assert!(reader.read_frame().await.unwrap().is_none());
        assert_eq!(reader.read_frame().await.unwrap().unwrap().kind, Kind::Cancel);
        assert_eq!(reader.read_frame().await.unwrap().unwrap().bytes, payload);
        assert!(reader.partial_payloads.is_empty());
    }

    #[tokio::test]
    async fn corrupt_frames_never_yield_more_bytes_than_were_received() {
        let frames = Kind::ALL.map(|kind| Frame::new(kind, 1, Bytes::from_static(b"payload")));
        let valid = encode_frames(frames).await;
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let mut corrupt = valid.clone();
            corrupt[random.random_range(0..valid.len())] = random.random();
            let mut reader = FrameReader::new(corrupt.as_slice());
            while let Ok(frame) = reader.read_frame().await {
                assert!(frame.is_none_or(|frame| frame.bytes.len() < valid.len()));
            }
        }
    }
}
