//! Decodes and encodes Avro container files, and keeps their schemas' text.
//!
//! The library would drop the attributes that Iceberg adds to logical types, and refuses some names that
//! other engines write. So it gets only the underlying types, and names in ASCII.

use std::collections::HashMap;
use std::error::Error as StdError;
use std::fmt::Display;

use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::types::Value as Avro;
use apache_avro::writer::datum::GenericDatumWriter;
use apache_avro::{Codec, DeflateSettings, Schema, Writer};
use bytes::Bytes;
use serde_json::{Value, json};
use shoal_catalog::decompress_avro_blocks;
use shoal_core::{Error, ErrorKind, Result, check_preemption};

use crate::report_encoding_error;

const MAGIC: &[u8] = b"Obj\x01";

type CodecResult<T> = std::result::Result<T, Box<dyn StdError>>;

/// Each value is bytes. It has `avro.schema`.
pub(crate) type Header = HashMap<String, Avro>;

/// An Avro file whose records are decoded one at a time.
pub(crate) struct Container<'a> {
    url: &'a str,
    content: &'a [u8],
    pub header: Header,
}

impl<'a> Container<'a> {
    pub(crate) fn open(url: &'a str, content: &'a [u8]) -> Result<Self> {
        let decode_header = || -> CodecResult<_> {
            let mut input = content.strip_prefix(MAGIC).ok_or("it is not an Avro file")?;
            let schema = create_header_schema()?;
            match GenericDatumReader::builder(&schema).build()?.read_value(&mut input)? {
                Avro::Map(header) => Ok(header),
                _ => Err("its header is no map".into()),
            }
        };
        let header = decode_header().map_err(|it| report_corruption(url, it))?;
        Ok(Self { url, content, header })
    }

    pub(crate) fn visit_records(&self, mut visit: impl FnMut(Avro) -> Result<()>) -> Result<()> {
        let url = self.url;
        let schema = parse_plain_schema(&self.header).map_err(|it| report_corruption(url, it))?;
        let reader = GenericDatumReader::builder(&schema)
            .build()
            .map_err(|it| report_corruption(url, it))?;
        for block in decompress_avro_blocks(url, self.content)? {
            let (record_count, block) = block?;
            let mut input = &block[..];
            for _ in 0..block.len().min(record_count) {
                visit(reader.read_value(&mut input).map_err(|it| report_corruption(url, it))?)?;
            }
            if !input.is_empty() {
                return Err(report_corruption(url, "a block has a wrong record count"));
            }
        }
        Ok(())
    }
}

/// Returns a file with the records that `write_records` passes to its argument.
pub(crate) fn write_container(
    mut header: Header,
    write_records: impl FnOnce(&mut dyn FnMut(Avro) -> Result<()>) -> Result<()>,
) -> Result<Bytes> {
    let schema = parse_plain_schema(&header).map_err(report_encoding_error)?;
    header.insert("avro.codec".to_owned(), Avro::Bytes(b"deflate".into()));
    let create_writer = || -> CodecResult<_> {
        let header = GenericDatumWriter::builder(&create_header_schema()?)
            .build()?
            .write_value_to_vec(Avro::Map(header))?;
        let (marker, codec) =
            (rand::random::<[u8; 16]>(), Codec::Deflate(DeflateSettings::default()));
        let start = [MAGIC, &header, &marker].concat();
        Ok(Writer::append_to_with_codec(&schema, start, codec, marker)?)
    };
    let mut writer = create_writer().map_err(report_encoding_error)?;
    write_records(&mut |record| {
        check_preemption()?;
        writer.append_value(record).map(drop).map_err(report_encoding_error)
    })?;
    writer.into_inner().map(Bytes::from).map_err(report_encoding_error)
}

fn report_corruption(url: &str, cause: impl Display) -> Error {
    Error::new(ErrorKind::Corrupt, format!("cannot decode {url}: {cause}"))
}

fn create_header_schema() -> CodecResult<Schema> {
    Ok(Schema::parse(json!({"type": "map", "values": "bytes"}))?)
}

fn parse_plain_schema(header: &Header) -> CodecResult<Schema> {
    let Some(Avro::Bytes(text)) = header.get("avro.schema") else {
        return Err("it has no schema".into());
    };
    let mut schema = serde_json::from_slice(text)?;
    simplify_schema(&mut schema);
    Ok(Schema::parse(schema)?)
}

fn simplify_schema(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(simplify_schema),
        Value::Object(attributes) => {
            attributes.remove("logicalType");
            if let Some(Value::String(name)) = attributes.get_mut("name") {
                let escape = |it: char| {
                    if it.is_ascii() { it.to_string() } else { format!("_x{:X}", u32::from(it)) }
                };
                *name = name.chars().map(escape).collect();
            }
            attributes.values_mut().for_each(simplify_schema);
        }
        _ => {}
    }
}
