//! The buffer into which rows are encoded. Its size is bounded, however large a value's text is.
//!
//! Without a sink, a writer stops once the buffer is full, and its caller discards the partial row. With
//! one, the buffer is drained instead. A length or a quote must precede its value, so a value that does
//! not fit the buffer is then written twice: first to measure it, and then to send it.

use std::io;
use std::ops::{Deref, DerefMut};

use bytes::{BufMut, BytesMut};

/// The buffer is full from this size on. It can exceed that by the text of one slice.
pub(crate) const PIECE_BYTES: usize = 1 << 20;
/// The part of a long string that is written at once. It is a multiple of base64's 3 bytes.
const SLICE_BYTES: usize = 48 << 10;
/// A little less than the largest length that PostgreSQL's protocol can express.
pub(super) const MAX_LENGTH: usize = 2047 << 20;
const LENGTH_BYTES: usize = size_of::<i32>();

/// Takes the next bytes, and returns whether it accepts more. An empty argument only asks that.
type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> bool;

#[derive(Default)]
pub(crate) struct Output<'a> {
    buffer: BytesMut,
    sink: Option<Sink<'a>>,
    /// Whether `sink` ignores all but the number of bytes.
    is_counting: bool,
    /// Whether a writer has omitted bytes.
    is_truncated: bool,
    /// Whether that was for a length above [`MAX_LENGTH`].
    is_too_long: bool,
}

impl<'a> Output<'a> {
    pub(super) fn with_capacity(size_bytes: usize) -> Self {
        Self { buffer: BytesMut::with_capacity(size_bytes), ..Self::default() }
    }

    pub(super) fn with_sink(sink: Sink<'a>) -> Self {
        Self { sink: Some(sink), ..Self::default() }
    }

    /// Returns all that `write` writes, for text that is in memory anyway, such as column names.
    pub(crate) fn collect_bytes(write: impl FnOnce(&mut Output)) -> BytesMut {
        let mut bytes = BytesMut::new();
        let mut append = |piece: &[u8]| {
            bytes.put_slice(piece);
            true
        };
        let mut output = Output::with_sink(&mut append);
        write(&mut output);
        let tail = output.buffer;
        bytes.unsplit(tail);
        bytes
    }

    pub(super) fn into_buffer(self) -> BytesMut {
        self.buffer
    }

    pub(super) fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    pub(super) fn is_too_long(&self) -> bool {
        self.is_too_long
    }

    /// Call it before each item of a sequence, and stop writing if it returns false.
    #[inline]
    pub(crate) fn make_room(&mut self) -> bool {
        if self.buffer.len() >= PIECE_BYTES {
            self.drain_buffer();
        }
        !self.is_truncated
    }

    #[cold]
    fn drain_buffer(&mut self) {
        let Some(sink) = self.sink.as_mut().filter(|_| !self.is_truncated) else {
            self.is_truncated = true;
            return;
        };
        self.is_truncated = !sink(&self.buffer);
        self.buffer.clear();
    }

    /// Passes `bytes` to `write` in slices.
    #[inline]
    pub(crate) fn write_slices(&mut self, bytes: &[u8], write: impl Fn(&[u8], &mut BytesMut)) {
        for slice in bytes.chunks(SLICE_BYTES) {
            if !self.make_room() {
                return;
            }
            write(slice, &mut self.buffer);
        }
    }

    /// Appends `bytes` of any length.
    #[inline]
    pub(crate) fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_slices(bytes, |slice, buffer| buffer.extend_from_slice(slice));
    }

    /// Writes a 32-bit length, and the bytes of `write`. The length is `own_bytes` plus their number.
    #[inline]
    pub(crate) fn write_with_length(&mut self, own_bytes: usize, write: impl Fn(&mut Output)) {
        if self.is_counting {
            self.put_u32(0);
            return write(self);
        }
        let write_all = |output: &mut Output| {
            output.put_u32(0);
            write(output);
        };
        let set_length = |buffer: &mut BytesMut, start: usize| {
            let length = (own_bytes + buffer.len() - start - LENGTH_BYTES) as u32;
            buffer[start..start + LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        };
        if self.try_write_whole(write_all, set_length) {
            return;
        }
        let mut length = own_bytes;
        let tail = self.inspect_pieces(true, &write, |piece| {
            length += piece.len();
            length <= MAX_LENGTH
        });
        length += tail.len();
        self.is_too_long |= length > MAX_LENGTH;
        self.is_truncated |= self.is_too_long;
        self.put_u32(length as u32);
        write(self);
    }

    /// Writes the bytes of `write`. If `needs_quotes` holds for them, or for a piece of a large value, they
    /// are in double quotes, with `escape` before `"` and before itself.
    #[inline]
    pub(crate) fn write_quoted(
        &mut self,
        escape: u8,
        needs_quotes: impl Fn(&[u8]) -> bool,
        write: impl Fn(&mut Output),
    ) {
        let quote = |buffer: &mut BytesMut, start: usize| {
            if needs_quotes(&buffer[start..]) {
                quote_suffix(buffer, start, escape);
            }
        };
        if self.try_write_whole(&write, quote) {
            return;
        }
        let mut is_quoted = false;
        let tail = self.inspect_pieces(false, &write, |piece| {
            is_quoted = needs_quotes(piece);
            !is_quoted
        });
        if !is_quoted && !needs_quotes(&tail) {
            return write(self);
        }
        self.put_u8(b'"');
        self.write_escaped(|buffer, start| escape_quotes(buffer, start, escape), write);
        self.put_u8(b'"');
    }

    /// Writes the bytes of `write`. `escape` replaces those of a buffer from an index on, each by itself.
    #[inline]
    pub(crate) fn write_escaped(
        &mut self,
        escape: impl Fn(&mut BytesMut, usize),
        write: impl Fn(&mut Output),
    ) {
        if self.try_write_whole(&write, &escape) {
            return;
        }
        let mut append = |piece: &[u8]| {
            self.write_slices(piece, |slice, buffer| {
                let start = buffer.len();
                buffer.put_slice(slice);
                escape(buffer, start);
            });
            self.check_sink()
        };
        let mut output = Output::with_sink(&mut append);
        write(&mut output);
        output.drain_buffer();
    }

    /// Runs `write`, and then `finish` with the index of its first byte. Returns false, having written
    /// nothing, if the caller must write the value in pieces instead.
    #[inline]
    fn try_write_whole(
        &mut self,
        write: impl FnOnce(&mut Output),
        finish: impl FnOnce(&mut BytesMut, usize),
    ) -> bool {
        if !self.make_room() {
            return true;
        }
        let (sink, start) = (self.sink.take(), self.buffer.len());
        write(self);
        self.sink = sink;
        if !self.is_truncated {
            finish(&mut self.buffer, start);
        } else if self.sink.is_some() {
            self.buffer.truncate(start);
            self.is_truncated = false;
            return false;
        }
        true
    }

    /// Passes the bytes of `write` to `inspect` until that returns false. Returns the last piece instead.
    fn inspect_pieces(
        &mut self,
        is_counting: bool,
        write: &dyn Fn(&mut Output),
        mut inspect: impl FnMut(&[u8]) -> bool,
    ) -> BytesMut {
        let mut sink = |piece: &[u8]| (piece.is_empty() || inspect(piece)) && self.check_sink();
        let mut output = Output { is_counting, ..Output::with_sink(&mut sink) };
        write(&mut output);
        output.buffer
    }

    /// Returns whether the sink still accepts bytes.
    fn check_sink(&mut self) -> bool {
        self.is_truncated = self.is_truncated || !self.sink.as_mut().is_some_and(|sink| sink(&[]));
        !self.is_truncated
    }
}

/// The buffer is for a bounded number of bytes.
impl Deref for Output<'_> {
    type Target = BytesMut;

    fn deref(&self) -> &BytesMut {
        &self.buffer
    }
}

impl DerefMut for Output<'_> {
    fn deref_mut(&mut self) -> &mut BytesMut {
        &mut self.buffer
    }
}

/// A write fails if the output is truncated.
impl io::Write for Output<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_bytes(bytes);
        if self.is_truncated { Err(io::ErrorKind::WriteZero.into()) } else { Ok(()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Puts the bytes from `start` on in double quotes, with `escape` before `"` and before itself.
pub(super) fn quote_suffix(buffer: &mut BytesMut, start: usize, escape: u8) {
    buffer.put_u8(0);
    let end = buffer.len() - 1;
    buffer.copy_within(start..end, start + 1);
    buffer[start] = b'"';
    escape_quotes(buffer, start + 1, escape);
    buffer.put_u8(b'"');
}

fn escape_quotes(buffer: &mut BytesMut, start: usize, escape: u8) {
    escape_suffix(buffer, start, escape, |byte| (byte == b'"' || byte == escape).then_some(byte));
}

/// Replaces each byte from `start` on for which `find_escape` has a result by `prefix` and that result.
pub(crate) fn escape_suffix(
    buffer: &mut BytesMut,
    start: usize,
    prefix: u8,
    find_escape: impl Fn(u8) -> Option<u8>,
) {
    let Some(offset) = buffer[start..].iter().position(|&byte| find_escape(byte).is_some()) else {
        return;
    };
    let text = buffer[start + offset..].to_vec();
    buffer.truncate(start + offset);
    for byte in text {
        match find_escape(byte) {
            Some(escape) => buffer.put_slice(&[prefix, escape]),
            None => buffer.put_u8(byte),
        }
    }
}
