//! Splits the data of `COPY` into records and values, by PostgreSQL's rules for each format.

use arrow::array::{BinaryViewArray, BinaryViewBuilder};
use arrow::datatypes::Schema;
use bytes::Buf;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{CopyFormat, CopyOptions};

use crate::postgres::copy::BINARY_HEADER;
use crate::postgres::wire::MAX_MESSAGE_BYTES;
use crate::writes::{UPLOAD_BATCH_BYTES, UPLOAD_BATCH_VALUE_COUNT};

const MAX_RECORD_BYTES: usize = MAX_MESSAGE_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const BINARY_SIGNATURE_BYTES: usize = 11;
/// A set bit among these flags of the binary header changes the format.
const CRITICAL_FLAGS: u32 = 0xffff_0000;

/// Consecutive records, as unescaped bytes.
pub(super) struct Records {
    pub(super) columns: Vec<BinaryViewArray>,
    /// The line at which each begins. In the binary format, that is its number.
    pub(super) line_numbers: Vec<u64>,
    /// The error of the record that follows them. An error in one of their values precedes it.
    pub(super) error: Option<Error>,
    /// Whether they have the most values of a batch, so that more records may be complete.
    pub(super) is_full: bool,
}

struct Value {
    /// Its end in [`RecordSplitter::bytes`].
    end: usize,
    is_quoted: bool,
    is_null: bool,
}

pub(super) struct RecordSplitter {
    options: CopyOptions,
    names: Vec<String>,
    /// Whether `FORCE_NULL` and `FORCE_NOT_NULL` name each column.
    forced_columns: Vec<(bool, bool)>,
    has_column_list: bool,
    is_special: [bool; 256],
    /// That of the next record.
    line_number: u64,
    is_started: bool,
    has_pending_header: bool,
    /// Whether a blank line has preceded the pending header.
    has_blank_header: bool,
    /// Whether the lines end with a carriage return alone. The first line decides it.
    uses_bare_returns: Option<bool>,
    has_end_marker: bool,
    /// The values of the current record.
    values: Vec<Value>,
    bytes: Vec<u8>,
}

pub(super) fn locate_error(error: Error, line_number: u64, column: Option<&str>) -> Error {
    let column = column.map(|name| format!(", column {name:?}")).unwrap_or_default();
    Error::new(error.kind, format!("COPY line {line_number}{column}: {}", error.message))
}

fn create_format_error(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidCopyData, message)
}

impl RecordSplitter {
    pub(super) fn new(
        options: CopyOptions,
        schema: &Schema,
        has_column_list: bool,
    ) -> Result<Self> {
        let names = Vec::from_iter(schema.fields().iter().map(|it| it.name().clone()));
        let mut forced_names = options.force_null.iter().chain(&options.force_not_null);
        if let Some(name) = forced_names.find(|it| *it != "*" && !names.contains(it)) {
            let message = format!("the forced column {name:?} is not among those of COPY");
            return Err(Error::new(ErrorKind::UndefinedColumn, message));
        }
        let has_name = |list: &[String], name| list.iter().any(|it| it == "*" || it == name);
        let forced_columns = names
            .iter()
            .map(|it| (has_name(&options.force_null, it), has_name(&options.force_not_null, it)));
        let mut is_special = [false; 256];
        let escape = if options.format == CopyFormat::Csv { options.quote } else { b'\\' };
        for byte in [b'\n', b'\r', options.delimiter, escape] {
            is_special[usize::from(byte)] = true;
        }
        Ok(Self {
            forced_columns: forced_columns.collect(),
            has_column_list,
            is_special,
            line_number: 1,
            is_started: false,
            has_pending_header: options.has_header,
            has_blank_header: false,
            uses_bare_returns: None,
            has_end_marker: false,
            values: Vec::new(),
            bytes: Vec::new(),
            options,
            names,
        })
    }

    /// Removes a batch of complete records from `data`, all of which must be such if it `is_last`.
    pub(super) fn split_records(&mut self, data: &mut Vec<u8>, is_last: bool) -> Records {
        let mut columns =
            Vec::from_iter(self.names.iter().map(|_| BinaryViewBuilder::with_capacity(0)));
        let (mut line_numbers, mut rest) = (Vec::new(), &data[..]);
        let max_row_count = UPLOAD_BATCH_VALUE_COUNT.div_ceil(self.names.len().max(1));
        let error = loop {
            if line_numbers.len() == max_row_count {
                break None;
            }
            let line_number = self.line_number;
            match self.take_record(&mut rest, is_last) {
                Ok(Some(true)) => self.append_values(&mut columns),
                Ok(Some(false)) => continue,
                Ok(None) if rest.len() > MAX_RECORD_BYTES => {
                    let message = format!(
                        "the record exceeds {MAX_RECORD_BYTES} bytes, or has a quote that is not closed"
                    );
                    let error = Error::new(ErrorKind::LimitExceeded, message);
                    break Some(locate_error(error, line_number, None));
                }
                Ok(None) => break None,
                Err(error) => break Some(locate_error(error, line_number, None)),
            }
            line_numbers.push(line_number);
        };
        data.drain(..data.len() - rest.len());
        // A long record must not keep its buffers.
        if self.bytes.capacity() > UPLOAD_BATCH_BYTES {
            self.bytes = Vec::new();
        }
        let columns = columns.iter_mut().map(|it| it.finish()).collect();
        Records { columns, is_full: line_numbers.len() == max_row_count, line_numbers, error }
    }

    /// Returns whether the next record of `input` is a row, or `None` if there is no complete one.
    fn take_record(&mut self, input: &mut &[u8], is_last: bool) -> Result<Option<bool>> {
        self.values.clear();
        self.bytes.clear();
        if self.options.format == CopyFormat::Binary {
            let mut rest = *input;
            let outcome = self.take_binary_record(&mut rest).transpose()?;
            if outcome.is_some() {
                *input = rest;
            } else if is_last && !(self.is_started && input.is_empty()) {
                return Err(create_format_error("the binary data ends within a row or its header"));
            }
            return Ok(outcome);
        }
        if !std::mem::replace(&mut self.is_started, true) {
            *input = input.strip_prefix(BYTE_ORDER_MARK).unwrap_or(input);
        }
        if input.is_empty() {
            return Ok(None);
        }
        let Some((line_bytes, total_bytes, line_count)) = self.split_line(input, is_last)? else {
            return Ok(None);
        };
        let line = &input[..line_bytes];
        input.advance(total_bytes);
        self.line_number += line_count;
        // Only in a table of one column can a blank line be a row.
        let is_blank = self.values.len() == 1 && line.trim_ascii().is_empty();
        if is_blank && (self.names.len() > 1 || self.has_end_marker) {
            self.has_blank_header = self.has_pending_header;
            return Ok(Some(false));
        } else if self.has_end_marker {
            return Err(create_format_error(r"data follows the end marker \."));
        } else if line == br"\." {
            self.has_end_marker = true;
            return Ok(Some(false));
        } else if std::mem::take(&mut self.has_pending_header) && self.is_header() {
            return check_encoding(line).and_then(|()| self.check_header()).map(|()| Some(false));
        }
        // A wrong encoding is the likelier cause of a wrong count.
        let check = self.check_value_count(self.values.len());
        check.or_else(|error| check_encoding(line).and(Err(error))).map(|()| Some(true))
    }

    /// Fills `values`. Returns the record's size without and with its line break, and its number of lines.
    fn split_line(&mut self, input: &[u8], is_last: bool) -> Result<Option<(usize, usize, u64)>> {
        let (mut index, mut value_start, mut is_quoted, mut line_count) = (0, 0, false, 1);
        loop {
            let run = input[index..].iter().take_while(|it| !self.is_special[usize::from(**it)]);
            let run_end = index + run.count();
            self.bytes.extend_from_slice(&input[index..run_end]);
            index = run_end;
            let break_bytes = match input[index..] {
                // An escape has up to four bytes, and a carriage return may precede a line feed.
                [] | [b'\r'] if !is_last => return Ok(None),
                [] => 0,
                [b'\r', b'\n', ..] => self.check_line_break(false).map(|()| 2)?,
                [byte @ (b'\r' | b'\n'), ..] => self.check_line_break(byte == b'\r').map(|()| 1)?,
                [byte, ..] if byte == self.options.delimiter => {
                    self.finish_value(&input[value_start..index], is_quoted);
                    (index, value_start, is_quoted) = (index + 1, index + 1, false);
                    continue;
                }
                _ => {
                    let (rest, is_csv) =
                        (&input[index + 1..], self.options.format == CopyFormat::Csv);
                    let size_bytes = match is_csv {
                        true => self.unquote_text(rest),
                        false => unescape_byte(rest, &mut self.bytes),
                    };
                    let Some(size_bytes) = size_bytes else {
                        let message = format!(
                            "the data ends {} of value {}",
                            if is_csv { "within the quotes" } else { "after a backslash" },
                            self.values.len() + 1
                        );
                        return if is_last { Err(create_format_error(message)) } else { Ok(None) };
                    };
                    let line_break =
                        if self.uses_bare_returns == Some(true) { b'\r' } else { b'\n' };
                    line_count +=
                        rest[..size_bytes].iter().filter(|it| **it == line_break).count() as u64;
                    (index, is_quoted) = (index + 1 + size_bytes, is_csv);
                    continue;
                }
            };
            self.finish_value(&input[value_start..index], is_quoted);
            return Ok(Some((index, index + break_bytes, line_count)));
        }
    }

    /// Unquotes the text up to the closing quote in `input`, and returns its size with that quote.
    fn unquote_text(&mut self, input: &[u8]) -> Option<usize> {
        let (CopyOptions { quote, escape, .. }, mut index) = (&self.options, 0);
        loop {
            let run_end =
                index + input[index..].iter().position(|it| it == quote || it == escape)?;
            self.bytes.extend_from_slice(&input[index..run_end]);
            index = run_end + 1;
            match input[run_end..] {
                [first, second, ..] if first == *escape && [quote, escape].contains(&&second) => {
                    self.bytes.push(second);
                    index += 1;
                }
                [first, ..] if first == *quote => return Some(index),
                _ => self.bytes.push(*escape),
            }
        }
    }

    /// A stray carriage return would otherwise split a value into two rows.
    fn check_line_break(&mut self, is_bare_return: bool) -> Result<()> {
        if *self.uses_bare_returns.get_or_insert(is_bare_return) == is_bare_return {
            return Ok(());
        }
        let name = if is_bare_return { "carriage return" } else { "line feed" };
        Err(create_format_error(format!("a {name} in a value must be quoted or escaped")))
    }

    fn finish_value(&mut self, raw: &[u8], is_quoted: bool) {
        let is_null = !is_quoted && raw == self.options.null_text.as_bytes();
        self.values.push(Value { end: self.bytes.len(), is_quoted, is_null });
    }

    /// Returns `None` if `input` ends within the record.
    fn take_binary_record(&mut self, input: &mut &[u8]) -> Option<Result<bool>> {
        if !self.is_started {
            let signature = input.split_off(..BINARY_SIGNATURE_BYTES)?;
            if !BINARY_HEADER.starts_with(signature)
                || input.try_get_u32().ok()? & CRITICAL_FLAGS != 0
            {
                return Some(Err(create_format_error("the data lacks the header of binary COPY")));
            }
            let extension_bytes = input.try_get_u32().ok()?;
            input.split_off(..extension_bytes as usize)?;
            self.is_started = true;
            return Some(Ok(false));
        }
        let value_count = input.try_get_i16().ok()?;
        if self.has_end_marker {
            return Some(Err(create_format_error("data follows the end marker")));
        }
        let Ok(value_count) = usize::try_from(value_count) else {
            self.has_end_marker = true;
            return Some(Ok(false));
        };
        if let Err(error) = self.check_value_count(value_count) {
            return Some(Err(error));
        }
        for _ in 0..value_count {
            let size_bytes = usize::try_from(input.try_get_i32().ok()?).ok();
            self.bytes.extend_from_slice(input.split_off(..size_bytes.unwrap_or(0))?);
            let is_null = size_bytes.is_none();
            self.values.push(Value { end: self.bytes.len(), is_quoted: false, is_null });
        }
        self.line_number += 1;
        Some(Ok(true))
    }

    fn list_values(&self) -> impl Iterator<Item = (&Value, &[u8])> {
        let starts = [0].into_iter().chain(self.values.iter().map(|it| it.end));
        self.values.iter().zip(starts).map(|(value, start)| (value, &self.bytes[start..value.end]))
    }

    fn append_values(&self, columns: &mut [BinaryViewBuilder]) {
        for (index, (value, bytes)) in self.list_values().enumerate() {
            let (forces_null, forces_value) = self.forced_columns[index];
            let is_null = match value.is_quoted {
                true => forces_null && bytes == self.options.null_text.as_bytes(),
                false => value.is_null && !forces_value,
            };
            columns[index].append_option((!is_null).then_some(bytes));
        }
    }

    fn check_value_count(&self, value_count: usize) -> Result<()> {
        let (column_count, delimiter) = (self.names.len(), char::from(self.options.delimiter));
        let cause = match self.names.get(value_count) {
            _ if value_count == column_count => return Ok(()),
            Some(name) => format!("missing data for column {name:?}"),
            None => format!("extra data after the last column {:?}", self.names[column_count - 1]),
        };
        let hint = match self.options.format {
            CopyFormat::Binary => String::new(),
            _ => format!(" with DELIMITER {delimiter:?}"),
        };
        Err(create_format_error(format!(
            "{cause}: found {value_count} of {column_count} values{hint}"
        )))
    }

    /// Returns the column that each value of the current record names, if it names any.
    fn find_named_columns(&self) -> Vec<Option<usize>> {
        let find_column = |(_, text): (_, &[u8])| {
            let is_similar =
                |name: &String| name.as_bytes().eq_ignore_ascii_case(text.trim_ascii());
            let exact = self.names.iter().position(|it| it.as_bytes() == text);
            exact.or_else(|| self.names.iter().position(is_similar))
        };
        self.list_values().map(find_column).collect()
    }

    /// PostgreSQL takes a blank first line for the header. The next is then a row, unless it has only column names.
    fn is_header(&self) -> bool {
        !self.has_blank_header
            || self.options.checks_header
            || self.find_named_columns().iter().all(Option::is_some)
    }

    fn check_header(&self) -> Result<()> {
        if !self.options.checks_header {
            return self.check_header_order();
        }
        self.check_value_count(self.values.len())?;
        match self.list_values().zip(&self.names).find(|((_, it), name)| *it != name.as_bytes()) {
            Some(((_, found), name)) => Err(create_format_error(format!(
                "the header has {:?} for column {name:?}",
                String::from_utf8_lossy(found)
            ))),
            None => Ok(()),
        }
    }

    /// A header that has the table's columns in another order contradicts the statement.
    fn check_header_order(&self) -> Result<()> {
        let indices: Option<Vec<_>> = self.find_named_columns().into_iter().collect();
        let is_permutation = |it: &Vec<_>| it.len() == self.names.len() && it.iter().all_unique();
        match indices.filter(is_permutation) {
            Some(indices) if !self.has_column_list && !indices.is_sorted() => {
                let quote =
                    |index: usize| format!("\"{}\"", self.names[index].replace('"', "\"\""));
                Err(create_format_error(format!(
                    "the header has the table's columns in another order: add the column list ({}) to COPY",
                    indices.into_iter().map(quote).join(", ")
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Fails unless `text` is UTF-8 without a NUL byte, which is what PostgreSQL accepts.
pub(super) fn check_encoding(text: &[u8]) -> Result<()> {
    let cause = match str::from_utf8(text) {
        Err(error) => format!("the byte 0x{:02x} is not valid UTF-8", text[error.valid_up_to()]),
        Ok(_) if text.contains(&0) => "the text has a NUL byte, as UTF-16 does".to_owned(),
        Ok(_) => return Ok(()),
    };
    let message = format!("{cause}: convert the file to the encoding UTF-8");
    Err(Error::new(ErrorKind::InvalidEncoding, message))
}

/// Appends the byte that `input` denotes after a backslash, and returns the size of that escape.
fn unescape_byte(input: &[u8], output: &mut Vec<u8>) -> Option<usize> {
    let parse_digits = |digits: &[u8], radix, max_count| {
        let digits = digits.iter().take(max_count).map_while(|it| char::from(*it).to_digit(radix));
        digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1))
    };
    let (value, size_bytes) = match *input.first()? {
        b'0'..=b'7' => parse_digits(input, 8, 3),
        b'x' if let (value, count @ 1..) = parse_digits(&input[1..], 16, 2) => (value, 1 + count),
        byte => {
            (b"btnvfr".iter().position(|it| *it == byte).map_or(byte, |it| 8 + it as u8).into(), 1)
        }
    };
    output.push(value as u8);
    Some(size_bytes)
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field};
    use shoal_sql::Statement;

    use super::*;

    /// Returns the values and the first error, if the data arrives in blocks of `block_bytes`.
    fn split_all(options: &str, data: &[u8], block_bytes: usize) -> (Vec<String>, Option<String>) {
        let statement = shoal_sql::parse(&format!("COPY t FROM STDIN {options}")).unwrap().pop();
        let Some(Statement::CopyFrom { options, .. }) = statement else { unreachable!() };
        let schema =
            Schema::new(["a", "b"].map(|it| Field::new(it, DataType::Utf8, true)).to_vec());
        let mut splitter = RecordSplitter::new(options, &schema, false).unwrap();
        let (head, tail) = data.split_at(data.len().min(BYTE_ORDER_MARK.len()));
        let (mut pending, mut rows) = (head.to_vec(), Vec::new());
        for block in tail.chunks(block_bytes).chain([&[][..]]) {
            pending.extend(block);
            let Records { columns, line_numbers, error, .. } =
                splitter.split_records(&mut pending, block.is_empty());
            for (index, number) in line_numbers.iter().enumerate() {
                let values = columns.iter().map(|it| it.iter().nth(index).unwrap());
                let values = Vec::from_iter(values.map(|it| it.map(String::from_utf8_lossy)));
                rows.push(format!("{number} {values:?}"));
            }
            if let Some(error) = error {
                return (rows, Some(error.message));
            }
        }
        (rows, None)
    }

    const SAMPLES: [(&str, &[u8]); 4] = [
        ("CSV HEADER", b"\xef\xbb\xbfa,b\r\n\"x\"\"\ny\",\r\n\r\n\"\",\\N\n1,2"),
        ("(FORMAT csv, ESCAPE '\\')", b"\"a\\\"\\\\\\b\",c\r1,2\r"),
        ("", b"\\N\ta\\tb\\x41\\101\\\n\n\\\\N\t\n\\.\n"),
        (
            "BINARY",
            b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\x01x\0\x02\0\0\0\x01a\xff\xff\xff\xff\xff\xff",
        ),
    ];

    #[test]
    fn values_follow_postgres() {
        let expected: [&[&str]; 4] = [
            &[
                r#"2 [Some("x\"\ny"), None]"#,
                r#"5 [Some(""), Some("\\N")]"#,
                r#"6 [Some("1"), Some("2")]"#,
            ],
            &[r#"1 [Some("a\"\\\\b"), Some("c")]"#, r#"2 [Some("1"), Some("2")]"#],
            &[r#"1 [None, Some("a\tbAA\n")]"#, r#"3 [Some("\\N"), Some("")]"#],
            &[r#"1 [Some("a"), None]"#],
        ];
        for ((options, data), expected) in SAMPLES.into_iter().zip(expected) {
            let (rows, error) = split_all(options, data, usize::MAX);
            assert_eq!(
                (Vec::from_iter(rows.iter().map(|it| &**it)), error),
                (expected.to_vec(), None)
            );
        }
    }

    #[test]
    fn fuzz_records_do_not_depend_on_block_boundaries() {
        for (options, sample) in SAMPLES {
            for input in shoal_fuzz::generate_inputs(&[sample], 500) {
                let expected = split_all(options, &input, usize::MAX);
                assert_eq!(
                    split_all(options, &input, 1),
                    expected,
                    "{:?}",
                    input.escape_ascii().to_string()
                );
            }
        }
    }
}
