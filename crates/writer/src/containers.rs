//! Decodes and encodes Avro container files, and keeps their schemas' text.
//!
//! The library would drop the attributes that Iceberg adds to logical types, and refuses some names that
//! other engines write. So it gets only the underlying types, and names in ASCII.

use std::collections::HashMap;
use std::error::Error as StdError;

use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::types::Value as Avro;
use apache_avro::writer::datum::GenericDatumWriter;
use apache_avro::{Codec, DeflateSettings, Schema, Writer};
use bytes::Bytes;
use serde_json::{Value, json};
use shoal_catalog::decompress_avro_blocks;
use shoal_core::{Error, ErrorKind, Result};

use crate::report_encoding_error;

const MAGIC: &[u8] = b"Obj\x01";

type CodecResult<T> = std::result::Result<T, Box<dyn StdError>>;

pub(crate) struct Container {
    /// Each value is bytes. It has `avro.schema`.
    pub header: HashMap<String, Avro>,
    pub records: Vec<Avro>,
}

impl Container {
    pub(crate) fn decode(url: &str, content: &[u8]) -> Result<Self> {
        let blocks = decompress_avro_blocks(url, content)?;
        let decode = || -> CodecResult<_> {
            let mut input = content.strip_prefix(MAGIC).ok_or("it is not an Avro file")?;
            let header_schema = create_header_schema()?;
            let header =
                GenericDatumReader::builder(&header_schema).build()?.read_value(&mut input)?;
            let Avro::Map(header) = header else { return Err("its header is no map".into()) };
            let (schema, mut records) = (parse_plain_schema(&header)?, Vec::new());
            let reader = GenericDatumReader::builder(&schema).build()?;
            for (record_count, block) in &blocks {
                let mut input = &block[..];
                for _ in 0..block.len().min(*record_count) {
                    records.push(reader.read_value(&mut input)?);
                }
                if !input.is_empty() {
                    return Err("a block has a wrong record count".into());
                }
            }
            Ok(Self { header, records })
        };
        decode().map_err(|it| Error::new(ErrorKind::Corrupt, format!("cannot decode {url}: {it}")))
    }

    pub(crate) fn encode(mut self) -> Result<Bytes> {
        let encode = || -> CodecResult<_> {
            let schema = parse_plain_schema(&self.header)?;
            self.header.insert("avro.codec".to_owned(), Avro::Bytes(b"deflate".into()));
            let header = GenericDatumWriter::builder(&create_header_schema()?)
                .build()?
                .write_value_to_vec(Avro::Map(self.header))?;
            let (marker, codec) =
                (rand::random::<[u8; 16]>(), Codec::Deflate(DeflateSettings::default()));
            let start = [MAGIC, &header, &marker].concat();
            let mut writer = Writer::append_to_with_codec(&schema, start, codec, marker)?;
            writer.extend(self.records)?;
            Ok(writer.into_inner()?)
        };
        encode().map(Bytes::from).map_err(report_encoding_error)
    }
}

fn create_header_schema() -> CodecResult<Schema> {
    Ok(Schema::parse(json!({"type": "map", "values": "bytes"}))?)
}

fn parse_plain_schema(header: &HashMap<String, Avro>) -> CodecResult<Schema> {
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
