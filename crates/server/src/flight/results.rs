//! Tickets, and the streams of batches that they name.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, Int64Array, IntervalMonthDayNanoArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, Fields, IntervalUnit, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{Any, Command, TicketStatementQuery};
use arrow_flight::{FlightData, FlightEndpoint, FlightInfo, Ticket};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use prost::Message;
use shoal_core::{QueryId, Result};
use shoal_sql::IntervalFields;
use tonic::Status;

use super::error::{convert_error, report_malformed};
use super::parameters::trim_elements;
use crate::QueryResult;
use crate::encoding::{export_result, export_schema, measure_batch};

/// Half of the limit that gRPC clients have by default.
const TARGET_MESSAGE_BYTES: usize = 2 << 20;

const ROW_COUNT_PREFIX: &str = "rows=";

/// What the ticket of a statement names.
pub(super) enum StatementTicket {
    Query(QueryId),
    /// The result of a finished write to a temporary object.
    RowCount(i64),
}

pub(super) type FlightDataStream = BoxStream<'static, Result<FlightData, Status>>;

/// Describes a flight of one endpoint. It has no location, which means the node that answered. It
/// has no schema either: the stream's is the saved one, and describing would plan the query twice.
pub(super) fn create_flight_info(ticket: Command) -> FlightInfo {
    let ticket = Ticket::new(ticket.into_any().encode_to_vec());
    FlightInfo::new().with_endpoint(FlightEndpoint::new().with_ticket(ticket)).with_ordered(true)
}

pub(super) fn create_ticket(query_id: QueryId) -> Command {
    let statement_handle = query_id.to_string().into();
    Command::TicketStatementQuery(TicketStatementQuery { statement_handle })
}

pub(super) fn create_count_ticket(row_count: u64) -> Command {
    let statement_handle = format!("{ROW_COUNT_PREFIX}{row_count}").into();
    Command::TicketStatementQuery(TicketStatementQuery { statement_handle })
}

/// Returns the result of a write of `row_count` rows.
pub(super) fn create_count_result(row_count: i64) -> QueryResult {
    let column: ArrayRef = Arc::new(Int64Array::from(vec![row_count]));
    RecordBatch::try_from_iter([("rows", column)]).expect("there is one column").into()
}

pub(super) fn parse_ticket(ticket: &TicketStatementQuery) -> Result<StatementTicket> {
    let handle = String::from_utf8_lossy(&ticket.statement_handle);
    match handle.strip_prefix(ROW_COUNT_PREFIX).and_then(|it| it.parse().ok()) {
        Some(row_count) => Ok(StatementTicket::RowCount(row_count)),
        None => handle.parse().map(StatementTicket::Query),
    }
}

/// Returns the ticket of the first endpoint of `info`.
pub(super) fn find_ticket(info: &FlightInfo) -> Result<StatementTicket> {
    let ticket = info.endpoint.first().and_then(|endpoint| {
        Any::decode(endpoint.ticket.as_ref()?.ticket.clone()).ok()?.unpack().ok()?
    });
    parse_ticket(&ticket.ok_or_else(|| report_malformed("FlightInfo", "no ticket of a query"))?)
}

/// A failure ends the stream with an error status, so no client can take it for complete.
pub(super) fn stream_result(result: QueryResult) -> FlightDataStream {
    let result = export_result(result);
    let schema = convert_schema(&result.schema);
    let encoder = FlightDataEncoderBuilder::new()
        .with_schema(schema.clone())
        .with_max_flight_data_size(usize::MAX);
    let batches = result.batches.map(move |batch| -> Result<_, FlightError> {
        let (slices, schema) = (split_batch(batch.map_err(convert_error)?), schema.clone());
        Ok(stream::iter(slices).map(move |slice| Ok(convert_batch(&slice, &schema)?)))
    });
    encoder.build(batches.try_flatten()).map_err(Status::from).boxed()
}

/// The encoder would do this by the size of each column's allocation. The columns of a decoded batch
/// share one, so it would send a batch of 500 columns in 500 times too many messages.
fn split_batch(batch: RecordBatch) -> Vec<RecordBatch> {
    let (size_bytes, row_count) = (measure_batch(&batch), batch.num_rows());
    if size_bytes <= TARGET_MESSAGE_BYTES || row_count <= 1 {
        return vec![batch];
    }
    // Rows differ in size, so each slice is measured again.
    let step = row_count.div_ceil(size_bytes.div_ceil(TARGET_MESSAGE_BYTES));
    let starts = (0..row_count).step_by(step);
    starts.flat_map(|start| split_batch(batch.slice(start, step.min(row_count - start)))).collect()
}

/// Replaces view types with plain ones. A batch is sliced to fit gRPC's message limit, and
/// each slice of a view array would carry all its data buffers. Older clients also lack the types.
pub(super) fn convert_schema(schema: &Schema) -> SchemaRef {
    Arc::new(Schema::new(convert_fields(export_schema(schema).fields())))
}

fn convert_fields(fields: &Fields) -> Fields {
    fields.iter().map(convert_field).collect()
}

fn convert_field(field: &FieldRef) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        DataType::List(item) => DataType::List(convert_field(item)),
        DataType::LargeList(item) => DataType::LargeList(convert_field(item)),
        DataType::Map(entries, is_sorted) => DataType::Map(convert_field(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(convert_fields(fields)),
        _ => return field.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(data_type))
}

fn convert_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let cast_options = CastOptions { safe: false, ..CastOptions::default() };
    let columns = (batch.columns().iter().zip(schema.fields()))
        .map(|(column, field)| {
            let column = trim_elements(column)?;
            let column = cast_with_options(&column, field.data_type(), &cast_options)?;
            Ok::<_, ArrowError>(convert_intervals(&column.to_data())?.map_or(column, make_array))
        })
        .collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options)
}

/// Gives each interval in `data` the meaning that Arrow defines. Returns `None` if there is none.
fn convert_intervals(data: &ArrayData) -> Result<Option<ArrayData>, ArrowError> {
    if *data.data_type() == DataType::Interval(IntervalUnit::MonthDayNano) {
        let intervals: IntervalMonthDayNanoArray =
            IntervalMonthDayNanoArray::from(data.clone()).unary(IntervalFields::remove_carry_count);
        return Ok(Some(intervals.into_data()));
    }
    let converted: Vec<_> = data.child_data().iter().map(convert_intervals).try_collect()?;
    if converted.iter().all(Option::is_none) {
        return Ok(None);
    }
    let children = converted.into_iter().zip(data.child_data());
    let children = children.map(|(converted, child)| converted.unwrap_or_else(|| child.clone()));
    data.clone().into_builder().child_data(children.collect()).build().map(Some)
}
