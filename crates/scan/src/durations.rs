//! Arrow's durations. Parquet stores them as plain integers, so only the Arrow schema that is embedded
//! in a footer has their unit.

use arrow::datatypes::{DataType, Schema, TimeUnit};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData};

use crate::error::run_decoder;
use crate::footer::get_footer_value;

/// A field, at any depth, that was written as a duration.
#[derive(Clone, Debug)]
pub struct DurationField {
    /// The names of the column and of the struct fields that lead to it.
    pub path: Vec<String>,
    /// The unit of the stored integers.
    pub unit: TimeUnit,
}

/// Returns the embedded Arrow schema. An invalid one is ignored, because the file is readable without it.
pub(crate) fn read_arrow_schema(url: &str, metadata: &FileMetaData) -> Option<Schema> {
    get_footer_value(metadata, ARROW_SCHEMA_META_KEY)?;
    let entries = metadata.key_value_metadata();
    run_decoder(url, || parquet_to_arrow_schema(metadata.schema_descr(), entries)).ok()
}

/// Omits the fields that have only NULL.
pub(crate) fn list_duration_fields(url: &str, footer: &ParquetMetaData) -> Box<[DurationField]> {
    let mut durations = Vec::new();
    if let Some(schema) = read_arrow_schema(url, footer.file_metadata()) {
        collect_durations(&DataType::Struct(schema.fields), &mut Vec::new(), &mut durations);
    }
    let has_values = |index: usize| {
        footer.row_groups().iter().any(|it| !it.columns().get(index).is_some_and(is_all_null))
    };
    let durations = durations.into_iter().enumerate();
    durations.filter_map(|(index, field)| field.filter(|_| has_values(index))).collect()
}

fn is_all_null(chunk: &ColumnChunkMetaData) -> bool {
    chunk.statistics().is_some_and(|it| {
        it.null_count_opt() == Some(chunk.num_values() as u64) && it.min_bytes_opt().is_none()
    })
}

/// Adds one entry to `output` for each Parquet column.
///
/// Writers differ in the names of a list's element and of a map's key and value.
fn collect_durations(
    data_type: &DataType,
    path: &mut Vec<String>,
    output: &mut Vec<Option<DurationField>>,
) {
    let children = match data_type {
        &DataType::Duration(unit) => {
            return output.push(Some(DurationField { path: path.clone(), unit }));
        }
        DataType::Dictionary(_, values) => return collect_durations(values, path, output),
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::ListView(element)
        | DataType::LargeListView(element)
        | DataType::FixedSizeList(element, _) => vec![("element", element)],
        DataType::Map(entries, _) => match entries.data_type() {
            DataType::Struct(pair) => ["key", "value"].into_iter().zip(pair).collect(),
            _ => return,
        },
        DataType::Struct(fields) => fields.iter().map(|it| (it.name().as_str(), it)).collect(),
        _ => return output.push(None),
    };
    for (name, field) in children {
        path.push(name.to_owned());
        collect_durations(field.data_type(), path, output);
        path.pop();
    }
}
