//! The calls that wait for a write: updates, and the ingestion of a stream of batches.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, make_array};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow_flight::FlightData;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{
    Session, Statement, TEMPORARY_NAMESPACE, TemporaryObject, UPLOAD_TABLE, WriteEffect, parse,
};
use tonic::Status;

use super::error::{report_malformed, report_unsupported};
use super::handlers::{FlightHandlers, refuse_transaction};
use super::parameters::{
    convert_column, convert_type, count_string_bytes, report_invalid_value, trim_elements,
};
use super::prepared::check_decoded_size;
use super::rounding::round_nanoseconds;
use super::sessions::SessionState;
use crate::QueryRequest;
use crate::encoding::count_values;
use crate::logins::Authorizer;
use crate::request_memory::CodecMemory;
use crate::writes::{
    UPLOAD_BATCH_BYTES, UPLOAD_BATCH_VALUE_COUNT, UploadBatch, find_shadowed_names, release_upload,
    reserve_upload_batch,
};

/// The most values in one message. Only nulls and booleans are so small.
const MAX_VALUE_COUNT: u64 = 1 << 26;
const MAX_SLICE_ROW_COUNT: usize = 1 << 15;
/// A converted value is a view or a decimal at most, and exists twice.
const BYTES_PER_VALUE: usize = 32;
const MAX_ATTEMPT_COUNT: usize = 3;

impl FlightHandlers {
    /// Returns the number of rows that the write of `request` reports.
    pub(super) async fn run_write(
        &self,
        request: QueryRequest,
        state: &SessionState,
    ) -> Result<u64> {
        let (session, effect) = (request.session.clone(), request.check_temporary_write()?);
        let query_id = match effect {
            Some(WriteEffect::Nothing) => return Ok(0),
            Some(_) if let Err(error) = state.require_token() => return Err(error),
            Some(WriteEffect::Definition) => None,
            _ => Some(self.service.submit(request.clone()).await?.query_id),
        };
        if let (None, Some(query_id)) = (effect, query_id) {
            let result = self.service.wait_for_result(session.get_user(), query_id).await?;
            return Ok(result.read_written_count().await? as u64);
        }
        let writes = self.service.get_write_service()?;
        let (objects, row_count) = writes.change_temporary_objects(request, query_id).await?;
        state.save_objects(&*self.service, &session, objects).await.map(|()| row_count)
    }

    pub(super) async fn ingest_rows(
        &self,
        (session, state): (&Session, &SessionState),
        authorizer: &Authorizer,
        command: CommandStatementIngest,
        messages: BoxStream<'static, Result<FlightData, Status>>,
    ) -> Result<u64> {
        refuse_transaction(command.transaction_id.as_deref())?;
        if let Some(name) = command.options.keys().next() {
            return Err(report_unsupported(&format!("the ingest option {name:?}")));
        }
        if command.temporary {
            state.require_token()?;
        }
        let session = &state.attach_objects(&*self.service, session, true).await?;
        let memory = self.service.get_request_memory().open_codec(session.get_user());
        let (schema, batches) = decode_rows(messages, memory).await?;
        let request = self.choose_statement(session, &command, &schema).await?;
        let upload = self.service.get_write_service()?.save_upload(schema.clone(), batches).await;
        if let Err(error) = &upload {
            self.service.record_rejection(session, request.query.get_text(), error).await;
        }
        let upload = upload?;
        let write = async {
            let session = authorizer.refresh_session(session).await?;
            self.write_upload((&session, state), &command, &schema, &upload).await
        };
        let outcome = write.await;
        release_upload(&*self.service, &upload, outcome.as_ref().err()).await;
        outcome
    }

    /// Chooses the statement by the table's state after the upload, and again if another client
    /// creates or drops the table before that statement can apply.
    async fn write_upload(
        &self,
        (session, state): (&Session, &SessionState),
        command: &CommandStatementIngest,
        schema: &Schema,
        upload: &TemporaryObject,
    ) -> Result<u64> {
        let mut attempt_count = 0;
        loop {
            let session = state.attach_objects(&*self.service, session, true).await?;
            let request = self.choose_statement(&session, command, schema).await?;
            attempt_count += 1;
            match self.run_write(request.with_upload(upload)?, state).await {
                Err(Error {
                    kind: ErrorKind::DuplicateTable | ErrorKind::UndefinedTable, ..
                }) if attempt_count < MAX_ATTEMPT_COUNT => {}
                outcome => return outcome,
            }
        }
    }

    /// Returns the statement that writes the upload. It fails if that cannot run.
    async fn choose_statement(
        &self,
        session: &Session,
        command: &CommandStatementIngest,
        schema: &Schema,
    ) -> Result<QueryRequest> {
        let quote = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        let parts = match command.temporary {
            true => [None, Some(TEMPORARY_NAMESPACE), Some(&*command.table)],
            false => [command.catalog.as_deref(), command.schema.as_deref(), Some(&*command.table)],
        };
        let name = parts.into_iter().flatten().filter(|it| !it.is_empty()).map(quote).join(".");
        let columns = schema.fields().iter().map(|it| quote(it.name())).join(", ");
        // A column of Arrow's null type is saved as text, and takes its target's type as a literal does.
        let format_value = |it: &Field| match it.data_type() {
            DataType::Null => "NULL".to_owned(),
            _ => quote(it.name()),
        };
        let values = schema.fields().iter().map(|it| format_value(it)).join(", ");
        let source = format!("SELECT {values} FROM {TEMPORARY_NAMESPACE}.{}", quote(UPLOAD_TABLE));
        let create_request = async |verb: &str, keyword: &str| match parse(&format!(
            "{verb} {name} ({columns}) {keyword}{source}"
        ))?
        .pop()
        {
            Some(Statement::Query(it)) => {
                let mut session = session.clone();
                session
                    .set_shadowed_names(find_shadowed_names(&*self.service, &session, &it).await?);
                Ok(QueryRequest::new(session, it, Vec::new()))
            }
            _ => Err(Error::internal("an ingestion has no statement")),
        };
        let insertion = create_request("INSERT INTO", "").await?;
        let options = command.table_definition_options.unwrap_or_default();
        let lookup = self.service.get_write_service()?.describe_upload(insertion.clone()).await;
        let exists = match lookup {
            Err(error) if error.kind == ErrorKind::UndefinedTable => {
                if options.if_not_exist() != TableNotExistOption::Create {
                    return Err(error);
                }
                false
            }
            Err(error) if error.kind != ErrorKind::UndefinedColumn => return Err(error),
            Err(error) if options.if_exists() == TableExistsOption::Append => return Err(error),
            _ => true,
        };
        match options.if_exists() {
            TableExistsOption::Replace => create_request("CREATE OR REPLACE TABLE", "AS ").await,
            _ if !exists => create_request("CREATE TABLE", "AS ").await,
            TableExistsOption::Append => Ok(insertion),
            _ => Err(Error::new(ErrorKind::DuplicateTable, format!("{name} already exists"))),
        }
    }
}

/// Returns the client's rows in the engine's types, in batches of about [`UPLOAD_BATCH_BYTES`].
async fn decode_rows(
    messages: BoxStream<'static, Result<FlightData, Status>>,
    memory: CodecMemory,
) -> Result<(SchemaRef, BoxStream<'static, Result<UploadBatch>>)> {
    // The first message may hold only the descriptor.
    let messages = messages.try_filter(|it| ready(!it.data_header.is_empty())).map(|message| {
        let message = message?;
        check_decoded_size(&message, "uploaded rows", MAX_VALUE_COUNT)
            .map_err(|it| FlightError::ExternalError(it.into()))?;
        Ok(message)
    });
    let mut payloads = FlightDataDecoder::new(messages).map_err(|error| match &error {
        FlightError::ExternalError(it) if let Some(error) = it.downcast_ref::<Error>() => {
            error.clone()
        }
        error => report_malformed("uploaded rows", error),
    });
    let Some(DecodedPayload::Schema(source)) = payloads.try_next().await?.map(|it| it.payload)
    else {
        return Err(report_malformed("uploaded rows", "they have no schema"));
    };
    let fields = source.fields().iter().map(|field| {
        let data_type =
            convert_type(field.data_type(), true).and_then(|it| convert_type(&it, false));
        let data_type = data_type.map_err(|it| locate_error(it, field, None))?;
        Ok(Field::new(field.name(), data_type, true))
    });
    let schema = Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?));
    if schema.fields().is_empty() {
        return Err(report_malformed("uploaded rows", "they have no column"));
    }
    let batches = payloads.try_filter_map(|it| match it.payload {
        DecodedPayload::RecordBatch(batch) => ready(Ok(Some(batch))),
        DecodedPayload::None => ready(Ok(None)),
        DecodedPayload::Schema(_) => {
            ready(Err(report_malformed("uploaded rows", "they have two schemas")))
        }
    });
    let batches = batches.boxed().fuse().boxed();
    let reader = RowReader {
        schema: schema.clone(),
        batches,
        slices: VecDeque::new(),
        row_count: 0,
        memory,
    };
    let read = async |mut reader: RowReader| Ok(reader.read_batch().await?.map(|it| (it, reader)));
    Ok((schema, stream::try_unfold(reader, read).boxed()))
}

struct RowReader {
    schema: SchemaRef,
    batches: BoxStream<'static, Result<RecordBatch>>,
    /// The client's rows that are not converted yet.
    slices: VecDeque<RecordBatch>,
    /// The number of converted rows.
    row_count: usize,
    memory: CodecMemory,
}

impl RowReader {
    async fn read_batch(&mut self) -> Result<Option<UploadBatch>> {
        let (mut batches, mut size_bytes, mut permit) = (Vec::new(), 0, None);
        // With a permit, this must not wait for the client.
        while size_bytes < UPLOAD_BATCH_BYTES / 2 && permit.is_none() {
            let slice = match self.slices.pop_front() {
                Some(slice) => slice,
                None if let Some(batch) = self.batches.try_next().await? => batch,
                None => break,
            };
            // Views and dictionaries can repeat one string any number of times.
            let row_count = slice.num_rows();
            let value_count: usize = slice.columns().iter().map(count_values).sum();
            let is_small =
                row_count <= MAX_SLICE_ROW_COUNT && value_count <= UPLOAD_BATCH_VALUE_COUNT;
            if row_count == 1 {
                permit = reserve_upload_batch(&self.memory, value_count * BYTES_PER_VALUE).await?;
            }
            let views = (is_small || row_count <= 1).then(|| self.convert_rows(&slice, true));
            let slice_bytes = views.as_ref().and_then(|it| it.as_ref().ok()).map(measure_rows);
            if row_count > 1 && slice_bytes.is_none_or(|it| it > UPLOAD_BATCH_BYTES) {
                self.slices.push_front(slice.slice(row_count / 2, row_count - row_count / 2));
                self.slices.push_front(slice.slice(0, row_count / 2));
                continue;
            }
            let views = views.expect("one row is a small slice")?;
            size_bytes += slice_bytes
                .filter(|it| *it <= super::MAX_UPLOAD_MESSAGE_BYTES)
                .ok_or_else(|| {
                    let message = format!(
                        "uploaded row {} exceeds {} bytes",
                        self.row_count + 1,
                        super::MAX_UPLOAD_MESSAGE_BYTES
                    );
                    Error::new(ErrorKind::LimitExceeded, message)
                })?;
            batches.push(self.convert_rows(&views, false)?);
            self.row_count += row_count;
            tokio::task::yield_now().await;
        }
        let batch = concat_batches(&self.schema, &batches);
        let batch = batch.map_err(|it| report_malformed("uploaded rows", it))?;
        Ok((!batches.is_empty()).then_some((batch, permit)))
    }

    /// An error names the first row of `rows`, so the caller halves those until one remains.
    fn convert_rows(&self, rows: &RecordBatch, as_views: bool) -> Result<RecordBatch> {
        let columns = rows.columns().iter().zip(self.schema.fields()).map(|(column, field)| {
            let target = convert_type(column.data_type(), as_views)?;
            let rounded = trim_elements(column).and_then(|it| round_nanoseconds(it.to_data()));
            let rounded = rounded.map_err(report_invalid_value);
            let column = rounded.and_then(|it| convert_column(&make_array(it), &target));
            Ok((
                field.name(),
                column.map_err(|it| locate_error(it, field, Some(self.row_count + 1)))?,
                true,
            ))
        });
        RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)
            .map_err(|it| report_malformed("uploaded rows", it))
    }
}

fn measure_rows(rows: &RecordBatch) -> usize {
    let measure = |it: &ArrayRef| {
        count_string_bytes(it) + count_values(it) - it.len()
            + it.len() * it.data_type().primitive_width().unwrap_or(16)
    };
    rows.columns().iter().map(measure).sum()
}

fn locate_error(error: Error, field: &Field, row_number: Option<usize>) -> Error {
    let row = row_number.map(|it| format!("row {it}, ")).unwrap_or_default();
    Error::new(error.kind, format!("uploaded {row}column {:?}: {}", field.name(), error.message))
}
