//! Encodes a result as one Parquet file, a row group at a time.

use std::mem;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, LogicalType, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use shoal_core::{Error, ErrorKind, Result};
use tokio::task::spawn_blocking;

use super::export_result;
use crate::QueryResult;

/// A transfer holds one row group in memory.
const ROW_GROUP_BYTES: usize = 8 << 20;

/// Returns the parts of the file, each with the number of rows that were encoded since the previous one.
pub(crate) fn encode_parquet(
    result: QueryResult,
) -> Result<BoxStream<'static, Result<(Bytes, usize)>>> {
    let QueryResult { schema, batches } = export_result(result);
    for (index, field) in schema.fields().iter().enumerate() {
        if field.data_type().to_string().contains("Interval(") {
            let message = format!(
                "Parquet has no type for the interval in column {:?}; cast it",
                field.name()
            );
            return Err(Error::new(ErrorKind::Unsupported, message));
        } else if schema.fields()[..index].iter().any(|it| it.name() == field.name()) {
            let message =
                format!("a Parquet file cannot have two columns {:?}; rename one", field.name());
            return Err(Error::new(ErrorKind::InvalidQuery, message));
        }
    }
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
    let columns = ArrowSchemaConverter::new().convert(&schema);
    let columns = columns.and_then(|it| annotate_uuids(&it.root_schema_ptr()));
    // Arrow's own schema would make readers return the engine's string views.
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_parquet_schema(SchemaDescriptor::new(columns.map_err(convert_parquet_error)?))
        .with_skip_arrow_metadata(true);
    let writer = ArrowWriter::try_new_with_options(Vec::new(), schema, options);
    let state = (Some(writer.map_err(convert_parquet_error)?), batches);
    let parts = stream::try_unfold(state, async |(writer, mut batches)| {
        let Some(mut writer) = writer else { return Ok(None) };
        let batch = batches.try_next().await?;
        let encode = move || {
            match &batch {
                Some(batch) => writer.write(batch)?,
                None => drop(writer.finish()?),
            }
            let part = (
                mem::take(writer.inner_mut()).into(),
                batch.as_ref().map_or(0, |it| it.num_rows()),
            );
            Ok((part, batch.map(|_| writer)))
        };
        let outcome = spawn_blocking(encode).await.map_err(|it| Error::internal(it.to_string()))?;
        let (part, writer) = outcome.map_err(convert_parquet_error)?;
        Ok(Some((part, (writer, batches))))
    });
    Ok(parts.boxed())
}

/// Gives each `uuid` in `node` its logical type. No other column has 16 plain bytes.
fn annotate_uuids(node: &TypePtr) -> Result<TypePtr, ParquetError> {
    Ok(match &**node {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(annotate_uuids).collect::<Result<_, _>>()?;
            Type::GroupType { basic_info: basic_info.clone(), fields }.into()
        }
        Type::PrimitiveType { basic_info, physical_type, type_length: 16, .. }
            if basic_info.logical_type_ref().is_none() =>
        {
            let builder = Type::primitive_type_builder(node.name(), *physical_type).with_length(16);
            let builder = builder.with_repetition(basic_info.repetition());
            builder.with_logical_type(Some(LogicalType::Uuid)).build()?.into()
        }
        _ => node.clone(),
    })
}

fn convert_parquet_error(error: ParquetError) -> Error {
    Error::new(ErrorKind::Unsupported, format!("cannot encode the result as Parquet: {error}"))
}
