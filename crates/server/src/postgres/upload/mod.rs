//! `COPY ... FROM STDIN`: `records` splits the client's bytes into values, and `columns` converts those.
//!
//! All rows are saved before the statement that writes them runs, so one bad row fails the whole upload.

mod columns;
mod records;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use pgwire::messages::copy::CopyInResponse;
use shoal_core::{Error, Result};
use shoal_sql::{CopyFormat, CopyOptions, Query, TemporaryObject};
use tokio::task::spawn_blocking;

use self::columns::RowConverter;
use self::records::{RecordSplitter, Records};
use super::connection::Connection;
use super::statements::{Outcome, run_cancellably, run_interruptibly};
use super::wire::{CopyInput, Failure, Wire};
use crate::request_memory::MIN_CHARGED_BYTES;
use crate::writes::{UPLOAD_BATCH_BYTES, release_upload, reserve_upload_batch};

/// The number of threads that convert the values of one upload.
const CONVERSION_CONCURRENCY: usize = 3;

impl Connection {
    pub(super) async fn run_upload(
        &mut self,
        query: Query,
        options: CopyOptions,
    ) -> Result<Outcome, Failure> {
        self.stage_write(&query, &[]).await?;
        let has_column_list = query.get_write().is_some_and(|it| !it.columns.is_empty());
        let mut request = self.create_request(query, Vec::new());
        let description = self.service.get_write_service()?.describe_upload(request.clone());
        let schema = run_interruptibly(description, &mut self.wire, &mut self.cancel).await?;
        let splitter = RecordSplitter::new(options.clone(), &schema, has_column_list)?;
        let converter = RowConverter::new(&request.session, &schema, options.format)?;

        let is_binary = options.format == CopyFormat::Binary;
        let codes = vec![i16::from(is_binary); schema.fields().len()];
        self.wire.write_message(CopyInResponse::new(
            is_binary.into(),
            codes.len() as i16,
            codes,
        ))?;
        self.wire.flush().await?;
        let mut input = CopyInput::default();
        let upload = self.save_rows(&mut input, schema, splitter, converter).await;
        // A client reads the reply only when it has sent all its data.
        self.wire.discard_copy_data(&mut input).await?;
        if let Err(error) = &upload {
            self.service.record_rejection(&request.session, request.query.get_text(), error).await;
        }
        let upload = upload?;

        let write = async {
            request.session = self.users.authorizer.refresh_session(&request.session).await?;
            self.execute_write(request.with_upload(&upload)?).await
        };
        let outcome = write.await;
        match &outcome {
            Ok(_) => release_upload(&*self.service, &upload, None).await,
            Err(Failure::Statement(it)) => release_upload(&*self.service, &upload, Some(it)).await,
            Err(Failure::Connection(_)) => {}
        }
        Ok(Outcome::Complete(format!("COPY {}", outcome?)))
    }

    async fn save_rows(
        &mut self,
        input: &mut CopyInput,
        schema: SchemaRef,
        splitter: RecordSplitter,
        converter: RowConverter,
    ) -> Result<TemporaryObject> {
        let (wire, memory) = (&mut self.wire, self.service.get_request_memory());
        let user = self.transaction.get_session().get_user();
        let save = async {
            let mut data = Vec::new();
            wire.read_copy_data(input, &mut data, MIN_CHARGED_BYTES).await?;
            let _permit = match input.is_complete() {
                true => None,
                false => Some(memory.admit_upload(user).await?),
            };
            let converter = Arc::new(converter);
            let codec = memory.open_codec(user);
            let reader = BlockReader { wire, input, splitter, data, has_records: false };
            let blocks = stream::try_unfold(Some(reader), read_block).and_then(move |records| {
                let (converter, codec) = (Arc::clone(&converter), codec.clone());
                async move {
                    let permit = reserve_upload_batch(&codec, converter.estimate_bytes(&records));
                    let permit = permit.await?;
                    Ok(move || Ok((converter.convert_records(records)?, permit)))
                }
            });
            // Unlike `try_buffered`, this reports the errors in the order of their lines.
            let batches = blocks.map(|convert| async { run_blocking(convert?).await? });
            let batches = batches.buffered(CONVERSION_CONCURRENCY).boxed();
            self.service.get_write_service()?.save_upload(schema, batches).await
        };
        run_cancellably(save, &mut self.cancel).await
    }
}

struct BlockReader<'a> {
    wire: &'a mut Wire,
    input: &'a mut CopyInput,
    splitter: RecordSplitter,
    /// The bytes that are not split yet.
    data: Vec<u8>,
    /// Whether those may have complete records.
    has_records: bool,
}

/// Returns the next records, and `reader` unless they are the last.
async fn read_block(
    reader: Option<BlockReader<'_>>,
) -> Result<Option<(Records, Option<BlockReader<'_>>)>> {
    let Some(BlockReader { wire, input, mut splitter, mut data, has_records }) = reader else {
        return Ok(None);
    };
    let min_bytes = if has_records { 0 } else { data.len() + UPLOAD_BATCH_BYTES / 2 };
    wire.read_copy_data(input, &mut data, min_bytes).await?;
    let is_last = input.is_complete();
    let split = move || (splitter.split_records(&mut data, is_last), splitter, data);
    let (records, splitter, data) = run_blocking(split).await?;
    let has_more = (!is_last || records.is_full) && records.error.is_none();
    let reader = BlockReader { wire, input, splitter, data, has_records: records.is_full };
    Ok(Some((records, has_more.then_some(reader))))
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let outcome = spawn_blocking(work).await;
    outcome.map_err(|error| Error::internal(format!("cannot decode an upload: {error}")))
}
