//! Removes a private extension from a footer that the `parquet` crate otherwise refuses.
//!
//! Dremio stored a list in field 15 of `ColumnMetaData` before the format assigned that ID to the
//! integer `bloom_filter_length`. Thrift readers are meant to skip a field of an unexpected type,
//! but the crate's reader does not check the type.

use std::ops::Range;

/// The field IDs from `FileMetaData` through `row_groups`, `columns` and `meta_data` to the field.
const EXTENSION_PATH: [i64; 4] = [4, 1, 3, 15];
/// A footer whose values nest deeper is not repaired.
const MAX_DEPTH: usize = 32;

// Type codes of Thrift's compact protocol.
const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// Returns `footer` without the extension, or `None` if it has none or is malformed.
pub(crate) fn remove_extension_fields(footer: &[u8]) -> Option<Vec<u8>> {
    let mut walker = Walker { footer, offset: 0, path: Vec::new(), extensions: Vec::new() };
    walker.skip_struct(0)?;
    let mut repaired = Vec::with_capacity(footer.len());
    let mut kept_start = 0;
    for extension in walker.extensions {
        repaired.extend_from_slice(&footer[kept_start..extension.start]);
        kept_start = extension.end;
    }
    repaired.extend_from_slice(&footer[kept_start..]);
    (repaired.len() < footer.len()).then_some(repaired)
}

struct Walker<'a> {
    footer: &'a [u8],
    offset: usize,
    /// The IDs of the fields that enclose `offset`.
    path: Vec<i64>,
    /// The bytes from each extension to the end of its struct. Later fields are optional, and
    /// cannot stay because their IDs are encoded relative to the extension's.
    extensions: Vec<Range<usize>>,
}

impl Walker<'_> {
    fn skip_struct(&mut self, depth: usize) -> Option<()> {
        let (mut field_id, mut extension_start) = (0_i64, None);
        loop {
            let field_start = self.offset;
            let header = self.read_byte()?;
            let (id_delta, field_type) = (header >> 4, header & 0xf);
            if field_type == STOP {
                self.extensions.extend(extension_start.map(|start| start..field_start));
                return Some(());
            }
            field_id = match id_delta {
                0 => self.read_signed_varint()?,
                _ => field_id.checked_add(id_delta.into())?,
            };
            self.path.push(field_id);
            if self.path == EXTENSION_PATH && field_type != I32 {
                extension_start.get_or_insert(field_start);
            }
            // The type code of a boolean field is also its value.
            if !matches!(field_type, TRUE | FALSE) {
                self.skip_value(field_type, depth + 1)?;
            }
            self.path.pop();
        }
    }

    fn skip_value(&mut self, value_type: u8, depth: usize) -> Option<()> {
        match value_type {
            _ if depth > MAX_DEPTH => None,
            TRUE | FALSE | BYTE => self.skip_bytes(1),
            I16 | I32 | I64 => self.read_varint().map(drop),
            DOUBLE => self.skip_bytes(8),
            BINARY => self.read_varint().and_then(|length| self.skip_bytes(length as usize)),
            LIST => {
                let header = self.read_byte()?;
                let length = match header >> 4 {
                    0xf => self.read_varint()?,
                    short_length => short_length.into(),
                };
                (0..length).try_for_each(|_| self.skip_value(header & 0xf, depth + 1))
            }
            STRUCT => self.skip_struct(depth),
            _ => None,
        }
    }

    fn skip_bytes(&mut self, length: usize) -> Option<()> {
        self.offset = self.offset.checked_add(length).filter(|&end| end <= self.footer.len())?;
        Some(())
    }

    fn read_byte(&mut self) -> Option<u8> {
        self.skip_bytes(1).map(|()| self.footer[self.offset - 1])
    }

    fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn read_signed_varint(&mut self) -> Option<i64> {
        self.read_varint().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a footer with one column chunk, whose `ColumnMetaData` has `fields`.
    fn encode_footer(fields: &[u8]) -> Vec<u8> {
        let (one_struct, row_groups, columns) = (0x10 | STRUCT, 0x40 | LIST, 0x10 | LIST);
        let prefix = [row_groups, one_struct, columns, one_struct, 0x30 | STRUCT];
        [&prefix, fields, &[STOP; 4]].concat()
    }

    #[test]
    fn removes_field_15_only_if_it_is_not_an_integer() {
        let extended = encode_footer(&[0x10 | I32, 2, 0xe0 | LIST, 0x20 | I64, 0x81, 1, 7]);
        assert_eq!(remove_extension_fields(&extended), Some(encode_footer(&[0x10 | I32, 2])));
        assert_eq!(remove_extension_fields(&extended[..10]), None);
        assert_eq!(remove_extension_fields(&encode_footer(&[0xf0 | I32, 2])), None);
    }

    #[test]
    fn fuzz_footers() {
        // A version, then a list of integers at `EXTENSION_PATH`, then a string.
        let valid = b"\x15\x02\x39\x1c\x19\x1c\x3c\xf9\x25\x02\x04\0\0\0\x28\x02ab\0";
        assert!(remove_extension_fields(valid).is_some());
        for input in shoal_fuzz::generate_inputs(&[valid], 20_000) {
            assert!(remove_extension_fields(&input).is_none_or(|it| it.len() < input.len()));
        }
    }
}
