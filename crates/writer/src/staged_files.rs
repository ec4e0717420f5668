//! Collects the files of a write for its commit. Those of a large write go into manifests at once, so that
//! neither memory nor the first step grows with their number, and a repeated request does not encode them again.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result as DataFusionResult;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use shoal_commit::WritePlan;
use shoal_core::{Error, Result};
use shoal_ledger::WrittenTable;
use shoal_planner::BatchStream;
use shoal_storage::ListRange;
use uuid::Uuid;

use crate::manifests::{SnapshotVersion, encode_manifest};
use crate::operators::count_affected_rows;
use crate::partitions::wrap_error;
use crate::snapshots::MAX_MANIFEST_FILE_COUNT;
use crate::written_files::DataFile;
use crate::{Writer, report_encoding_error};

/// The encoded size of the data files of one manifest, and at most of the first step.
const MAX_UNSTAGED_BYTES: usize = 4 << 20;
/// A commit holds up to this many times the encoded size of the files in its first step.
const COMMIT_MEMORY_FACTOR: usize = 8;

/// Returns the start of the name of each staged manifest of the write `plan_id`: half of a UUID.
pub(crate) fn format_staged_prefix(plan_id: u64) -> String {
    Uuid::from_u64_pair(plan_id, 0).to_string()[.."01234567-89ab-cdef-".len()].to_owned()
}

impl Writer {
    /// Returns the files in `input` that it has not added to `plan`. `reservation` then covers their commit.
    pub(crate) async fn collect_files(
        &self,
        plan: &mut WritePlan,
        mut input: BatchStream,
        reservation: &MemoryReservation,
    ) -> DataFusionResult<Vec<DataFile>> {
        let (mut data_files, mut data_bytes) = (Vec::new(), 0);
        // Their partitions are found only at the commit.
        let mut delete_files = Vec::new();
        while let Some(batch) = input.try_next().await? {
            let column = cast(batch.column(0), &DataType::BinaryView)?;
            for encoded in column.as_binary_view().iter().flatten() {
                let file: DataFile = postcard::from_bytes(encoded)
                    .map_err(|it| wrap_error(report_encoding_error(it)))?;
                if file.deleted_url.is_some() {
                    reservation.try_grow(encoded.len() * COMMIT_MEMORY_FACTOR)?;
                    delete_files.push(file);
                    continue;
                }
                if data_bytes >= MAX_UNSTAGED_BYTES || data_files.len() == MAX_MANIFEST_FILE_COUNT {
                    self.stage_files(plan, std::mem::take(&mut data_files))
                        .await
                        .map_err(wrap_error)?;
                    reservation.shrink(std::mem::take(&mut data_bytes) * COMMIT_MEMORY_FACTOR);
                }
                reservation.try_grow(encoded.len() * COMMIT_MEMORY_FACTOR)?;
                data_bytes += encoded.len();
                data_files.push(file);
            }
        }
        delete_files.extend(data_files);
        Ok(delete_files)
    }

    async fn stage_files(&self, plan: &mut WritePlan, files: Vec<DataFile>) -> Result<()> {
        self.check_mounts(plan).await?;
        self.check_local_files(files.iter().map(|it| &*it.url)).await?;
        let storage = self.authorize_write(plan).await?;
        let layout = plan.layout.as_ref().ok_or_else(|| Error::internal("files need a layout"))?;
        let name = Uuid::from_u64_pair(plan.id, rand::random());
        let url = format!("{}/{name}-m0.avro", layout.metadata_url);
        // The entries inherit their sequence number from the manifest list.
        let snapshot = SnapshotVersion { id: plan.id as i64, sequence_number: 0 };
        let (content, manifest) =
            encode_manifest(&url, (&layout.schema, &layout.spec), &files, snapshot)?;
        let upload = async move { storage.write_object(&url, content).await };
        self.upload_runtime.spawn(upload).await.map_err(report_encoding_error)??;
        let staged = plan.staged_files.get_or_insert_default();
        staged.file_count += files.len();
        staged.affected_row_count += count_affected_rows(&files);
        staged.size_bytes += files.iter().map(|it| it.size_bytes).sum::<i64>();
        staged.manifests.push(serde_json::to_value(manifest).map_err(report_encoding_error)?);
        Ok(())
    }

    /// Returns the URLs of the manifests that any attempt of the write `plan_id` has staged, except `used_urls`.
    pub(crate) async fn list_unused_manifests(
        &self,
        table: &WrittenTable,
        plan_id: u64,
        used_urls: &BTreeSet<String>,
    ) -> Result<Vec<String>> {
        let range = ListRange { prefix: format_staged_prefix(plan_id), ..ListRange::default() };
        let storage = self.authorize_files(table).await?;
        let objects = storage.list_range(&table.metadata_url, range).await?;
        let names = objects.iter().filter_map(|it| it.location.filename());
        let urls = names.map(|name| format!("{}/{name}", table.metadata_url));
        Ok(urls.filter(|it| !used_urls.contains(it)).collect())
    }
}
