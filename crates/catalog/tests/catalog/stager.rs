//! Copies an Iceberg table into a warehouse, and rewrites the paths that it records.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use apache_avro::Reader;
use apache_avro::types::Value;
use apache_avro::writer::datum::GenericDatumWriter;
use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::compute::concat_batches;
use arrow_avro::reader::read_header_info;
use datafusion::parquet::arrow::arrow_reader::ParquetRecordBatchReader;

use crate::warehouse::Warehouse;
use crate::writer::write_parquet;

/// The field ID of the `file_path` column of position delete files.
const FILE_PATH_FIELD_ID: i32 = 2_147_483_546;

pub(crate) fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// Returns the first `metadata` directory below a directory called `name`.
fn find_metadata_directory(directory: &Path, name: &str) -> Option<PathBuf> {
    if directory.ends_with("metadata") && directory.iter().any(|segment| segment == name) {
        return Some(directory.to_owned());
    }
    list_paths(directory).iter().find_map(|child| find_metadata_directory(child, name))
}

/// Copies a table's files into the `metadata` directory of a table of a warehouse. The recorded
/// sizes of the files that it rewrites become wrong, which the catalog must tolerate.
pub(crate) struct Stager<'a> {
    warehouse: &'a Warehouse,
    source_root: PathBuf,
    target: PathBuf,
    is_on_s3: bool,
}

impl<'a> Stager<'a> {
    pub(crate) async fn stage_table(
        warehouse: &'a Warehouse,
        source_root: PathBuf,
        name: &str,
        is_on_s3: bool,
    ) {
        let source = find_metadata_directory(&source_root, name).expect(name);
        let target = warehouse.get_table_directory(name).join("metadata");
        fs::create_dir_all(&target).unwrap();
        let stager = Self { warehouse, source_root, target, is_on_s3 };
        for path in list_paths(&source) {
            let file_name = path.file_name().unwrap().to_str().unwrap();
            let bytes = fs::read(&path).unwrap();
            let (file_name, bytes) = match path.extension().and_then(|it| it.to_str()) {
                Some("avro") => (file_name.to_owned(), stager.rewrite_avro(&bytes)),
                Some("json") => (rename_metadata_file(file_name), stager.rewrite_json(&bytes)),
                _ => (file_name.to_owned(), bytes),
            };
            fs::write(stager.target.join(file_name), bytes).unwrap();
        }
        if is_on_s3 {
            warehouse.upload_table(name).await;
        }
    }

    /// Returns the source and the target of the file that the table calls `path`.
    fn locate_file(&self, path: &str) -> (PathBuf, PathBuf) {
        let path = path.trim_start_matches("hdfs://localhost:20500").trim_start_matches(['.', '/']);
        let target = match path.rsplit_once('/') {
            Some((_, name)) if name.ends_with(".avro") => self.target.join(name),
            _ => self.target.join(path),
        };
        (self.source_root.join(path), target)
    }

    fn relocate_path(&self, path: &str) -> String {
        let target = self.locate_file(path).1.to_str().unwrap().to_owned();
        if self.is_on_s3 { self.warehouse.convert_to_s3_url(&target) } else { target }
    }

    /// Some files of old snapshots are not in the corpus.
    fn copy_file(&self, path: &str, has_positions: bool) {
        let (source, target) = self.locate_file(path);
        let Ok(file) = File::open(&source) else { return };
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        if !has_positions || path.ends_with(".puffin") {
            return fs::write(target, fs::read(source).unwrap()).unwrap();
        }
        let batches = Vec::from_iter(
            ParquetRecordBatchReader::try_new(file, 1024).unwrap().map(Result::unwrap),
        );
        let (schema, mut columns, _) =
            concat_batches(&batches[0].schema(), &batches).unwrap().into_parts();
        let paths =
            columns[0].as_string::<i32>().iter().map(|path| self.relocate_path(path.unwrap()));
        columns[0] = Arc::new(StringArray::from_iter_values(paths));
        write_parquet(&target, &RecordBatch::try_new(schema, columns).unwrap());
    }

    fn rewrite_json(&self, bytes: &[u8]) -> Vec<u8> {
        let mut decompressed = Vec::new();
        if flate2::read::GzDecoder::new(bytes).read_to_end(&mut decompressed).is_ok() {
            let json = self.rewrite_json(&decompressed);
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(&json).unwrap();
            return encoder.finish().unwrap();
        }
        let mut document: serde_json::Value = serde_json::from_slice(bytes).unwrap();
        for snapshot in document["snapshots"].as_array_mut().into_iter().flatten() {
            let path = &mut snapshot["manifest-list"];
            *path = self.relocate_path(path.as_str().unwrap()).into();
        }
        serde_json::to_vec(&document).unwrap()
    }

    /// Keeps the header, so that the catalog sees the original writer's schema and codec.
    fn rewrite_avro(&self, bytes: &[u8]) -> Vec<u8> {
        let header = read_header_info(bytes).unwrap();
        let reader = Reader::new(bytes).unwrap();
        let schema = reader.writer_schema().clone();
        let writer = GenericDatumWriter::builder(&schema).build().unwrap();
        let long_schema = apache_avro::Schema::Long;
        let long_writer = GenericDatumWriter::builder(&long_schema).build().unwrap();
        let mut output = bytes[..header.header_len() as usize].to_vec();
        for record in reader {
            let mut record = record.unwrap();
            self.relocate_record(&mut record);
            let mut block = writer.write_value_to_vec(record).unwrap();
            if header.compression().unwrap().is_some() {
                apache_avro::Codec::Deflate(Default::default()).compress(&mut block).unwrap();
            }
            long_writer.write_value(&mut output, 1_i64).unwrap();
            long_writer.write_value(&mut output, block.len() as i64).unwrap();
            output.extend(block);
            output.extend(header.sync());
        }
        output
    }

    fn relocate_record(&self, record: &mut Value) {
        let fields = match record {
            Value::Record(fields) => fields,
            Value::Union(_, value) => return self.relocate_record(value),
            Value::Array(values) => {
                return values.iter_mut().for_each(|it| self.relocate_record(it));
            }
            _ => return,
        };
        let has_positions = fields.contains(&("content".into(), Value::Int(1)));
        let is_path_bound = fields.contains(&("key".into(), Value::Int(FILE_PATH_FIELD_ID)));
        for (name, value) in fields {
            match (name.as_str(), value) {
                ("manifest_path", Value::String(path)) => *path = self.relocate_path(path),
                ("file_path", Value::String(path)) => {
                    self.copy_file(path, has_positions);
                    *path = self.relocate_path(path);
                }
                ("referenced_data_file", Value::Union(_, value)) => {
                    if let Value::String(path) = &mut **value {
                        *path = self.relocate_path(path);
                    }
                }
                ("value", Value::Bytes(bound)) if is_path_bound => {
                    *bound = self.relocate_path(str::from_utf8(bound).unwrap()).into();
                }
                (_, value) => self.relocate_record(value),
            }
        }
    }
}

/// Gives the metadata files of other catalogs their names in the Hadoop layout.
fn rename_metadata_file(name: &str) -> String {
    match name.split_once('-').and_then(|(version, _)| version.parse::<u32>().ok()) {
        Some(version) => format!("v{version}.metadata.json"),
        None => name.replace("vfinal", "v1"),
    }
}
