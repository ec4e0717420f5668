//! Text files that users write.

/// Removes the UTF-8 byte order mark with which editors on Windows may start a file.
pub fn strip_byte_order_mark(content: &[u8]) -> &[u8] {
    content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content)
}
