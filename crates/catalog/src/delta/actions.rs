//! Decodes the `add` actions that the kernel yields.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{Array, AsArray, StructArray};
use arrow::datatypes::{Int32Type, Int64Type};
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::{Engine, FilteredEngineData, Snapshot};
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::{Constant, DeleteFile, Deletes};
use url::Url;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::engine::{KERNEL_ROOT, LogEngine};
use super::index::{DataFile, IndexedFile};
use super::paths::resolve_path;
use super::statistics::index_statistics;
use crate::declared_schema::DeclaredSchema;
use crate::pruning::BoundsIndexBuilder;
use crate::splits::compute_split_offsets;

/// Estimates the rows of a file without statistics.
const TYPICAL_ROW_BYTES: u64 = 50;
/// The length before a stored deletion vector and the checksum after it.
const VECTOR_FRAME_BYTES: u64 = 8;

pub(super) struct ActionDecoder<'a> {
    pub engine: &'a LogEngine,
    pub declared: &'a DeclaredSchema,
    pub snapshot: &'a Snapshot,
    pub table_id: &'a str,
}

/// The fields that a scan's rows and a commit's `add` actions have in common.
struct AddColumns<'a>(&'a StructArray);

impl<'a> AddColumns<'a> {
    fn find_column(&self, name: &str, row: usize) -> Option<&'a dyn Array> {
        let constants =
            || self.0.column_by_name("fileConstantValues")?.as_struct_opt()?.column_by_name(name);
        self.0
            .column_by_name(name)
            .or_else(constants)
            .map(AsRef::as_ref)
            .filter(|it| it.is_valid(row))
    }

    fn find_text(&self, name: &str, row: usize) -> Option<&'a str> {
        find_text(self.find_column(name, row)?, row)
    }

    fn find_number(&self, name: &str, row: usize) -> Option<i64> {
        let column = self.find_column(name, row)?;
        let narrow = || Some(column.as_primitive_opt::<Int32Type>()?.value(row).into());
        column.as_primitive_opt::<Int64Type>().map(|it| it.value(row)).or_else(narrow)
    }

    /// An empty string is NULL, whatever the type.
    fn find_partition_value(&self, physical_name: &str, row: usize) -> Option<&'a str> {
        let values = self.find_column("partitionValues", row)?.as_map_opt()?;
        let mut entries =
            values.value_offsets()[row] as usize..values.value_offsets()[row + 1] as usize;
        let entry = entries.find(|&it| {
            find_text(values.keys(), it).is_some_and(|it| it.eq_ignore_ascii_case(physical_name))
        })?;
        find_text(values.values(), entry).filter(|it| !it.is_empty())
    }
}

fn find_text(column: &dyn Array, row: usize) -> Option<&str> {
    let view = || Some(column.as_string_view_opt()?.value(row));
    column
        .as_string_opt::<i32>()
        .map(|it| it.value(row))
        .or_else(view)
        .filter(|_| column.is_valid(row))
}

impl ActionDecoder<'_> {
    pub(super) fn decode_files(&self, batch: FilteredEngineData) -> Result<Vec<IndexedFile>> {
        let (data, selection) = batch.into_parts();
        let data = ArrowEngineData::try_from_engine_data(data)
            .map_err(|it| self.engine.convert_error(it))?;
        let rows = StructArray::from(data.record_batch().clone());
        let columns = AddColumns(
            rows.column_by_name("add").and_then(|it| it.as_struct_opt()).unwrap_or(&rows),
        );
        // Rows beyond the selection are selected.
        let is_selected =
            |&row: &usize| selection.get(row) != Some(&false) && columns.0.is_valid(row);
        let selected = Vec::from_iter((0..rows.len()).filter(is_selected));
        let mut bounds = BoundsIndexBuilder::new(selected.len());
        let mut files = Vec::<DataFile>::new();
        for (container, row) in selected.into_iter().enumerate() {
            let statistics = columns.find_text("stats", row);
            let row_count = statistics
                .and_then(|it| index_statistics(&mut bounds, container, it, self.declared));
            let file = self.decode_file(&columns, row, row_count)?;
            self.declared.index_partition(&mut bounds, container, file.partition.iter().map(Some));
            files.push(file);
        }
        let bounds = Arc::new(bounds.build());
        let files = files.into_iter().enumerate();
        Ok(files
            .map(|(container, file)| IndexedFile {
                file: file.into(),
                bounds: bounds.clone(),
                container,
            })
            .collect())
    }

    fn report_invalid_field(&self, name: &str) -> Error {
        let url = self.engine.get_table_url();
        Error::new(
            ErrorKind::Corrupt,
            format!("invalid Delta log in {url}: an add action has no valid {name}"),
        )
    }

    fn decode_file(
        &self,
        columns: &AddColumns,
        row: usize,
        trusted_row_count: Option<u64>,
    ) -> Result<DataFile> {
        let table_url = self.engine.get_table_url();
        let path =
            columns.find_text("path", row).ok_or_else(|| self.report_invalid_field("path"))?;
        let size = columns
            .find_number("size", row)
            .and_then(|it| u64::try_from(it).ok())
            .filter(|&it| it > 0);
        let size = size.ok_or_else(|| self.report_invalid_field("size"))?;
        let modified_at = columns.find_number("modificationTime", row).unwrap_or_default();
        let partition = (self.declared.partition_columns.iter()).map(|it| {
            // The error omits the value, which the user's policy may hide.
            it.parse_value(columns.find_partition_value(&it.physical_name, row)).ok_or_else(|| {
                self.report_invalid_field(&format!("partition value of \"{}\"", it.physical_name))
            })
        });
        let partition = partition.collect::<Result<Box<[Constant]>>>()?;
        let vector = columns.find_column("deletionVector", row).and_then(|it| it.as_struct_opt());
        let vector = vector.map(|it| self.decode_vector(&AddColumns(it), row)).transpose()?;
        let url = resolve_path(table_url, path);
        Ok(DataFile {
            url_hash: xxh3_64(url.as_bytes()),
            url: url.into(),
            size,
            modified_at,
            generation: compute_hash((self.table_id, modified_at, size)),
            row_count: trusted_row_count.unwrap_or(size.div_ceil(TYPICAL_ROW_BYTES)),
            has_row_count: trusted_row_count.is_some(),
            partition_hash: compute_hash(&partition),
            partition,
            statistics_hash: compute_hash(columns.find_text("stats", row)),
            split_offsets: compute_split_offsets(size, &[]),
            vector: vector.map(Box::new),
        })
    }

    /// Returns the unique ID of a deletion vector, and its deletes.
    fn decode_vector(&self, columns: &AddColumns, row: usize) -> Result<(String, Deletes)> {
        let find_integer =
            |name| i32::try_from(columns.find_number(name, row)?).ok().filter(|it| *it >= 0);
        let decode = || {
            let storage_type = columns.find_text("storageType", row)?.parse().ok()?;
            let (path, cardinality) = (
                columns.find_text("pathOrInlineDv", row)?,
                columns.find_number("cardinality", row)?,
            );
            DeletionVectorDescriptor::try_new(
                storage_type,
                path,
                find_integer("offset"),
                find_integer("sizeInBytes")?,
                cardinality,
            )
            .ok()
        };
        let vector = decode().ok_or_else(|| self.report_invalid_field("deletionVector"))?;
        let root = Url::parse(KERNEL_ROOT).expect("the root is a URL");
        let deletes =
            match vector.absolute_path(&root).map_err(|it| self.engine.convert_error(it))? {
                // Iceberg's deletion vectors have the same encoding.
                Some(location) => {
                    let start = vector.offset.unwrap_or(1) as u64;
                    let range = start..start + vector.size_in_bytes as u64 + VECTOR_FRAME_BYTES;
                    let url = resolve_path(self.engine.get_table_url(), location.as_str()).into();
                    let generation = compute_hash(self.table_id);
                    Deletes::Vector {
                        file: DeleteFile { url, file_size: range.end, generation, row_count: None },
                        range,
                    }
                }
                None => {
                    let positions = vector.read(self.engine.storage_handler(), &root);
                    let mut bitmap = Vec::new();
                    positions
                        .map_err(|it| self.engine.convert_error(it))?
                        .serialize_into(&mut bitmap)
                        .expect("a vector accepts all bytes");
                    Deletes::InlineVector(bitmap.into())
                }
            };
        Ok((
            vector.unique_id_for(self.snapshot).map_err(|it| self.engine.convert_error(it))?,
            deletes,
        ))
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest()
}
