//! One query's or transaction's view of a Hive table.
//!
//! Partitions are requested by the table's name, and a rename may move its directory. So a listing counts
//! only if the metastore and the file system still have the same table after it.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::common::Statistics;
use datafusion::logical_expr::utils::split_conjunction;
use futures::{StreamExt, TryStreamExt, join, stream, try_join};
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::{Constant, RowVisibility, Split};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::Xxh3Default;

use super::{HiveTable, Partition, PartitionCondition, create_table_change_error};
use crate::directory::{JobFiles, ListedFile, LocationFiles};
use crate::format::{TableFormat, TableSource};
use crate::pruning::{Predicate, compile_filters};
use crate::scan_plan::ScanPlan;
use crate::splits::compute_split_offsets;

const MAX_CONCURRENT_LISTINGS: usize = 32;
/// A scan or a `REPEATABLE READ` transaction that would list more partitions is refused.
const MAX_PARTITION_COUNT: usize = 100_000;
/// The delays before the further attempts of a listing during which the table changed.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];

pub(super) struct PinnedHiveTable {
    table: Arc<HiveTable>,
    /// It is held while a scan is planned, so that all scans see the same files in a partition.
    state: Mutex<State>,
}

/// The verified listings.
#[derive(Clone, Default)]
struct State {
    partitions: FxHashMap<Vec<PartitionCondition>, Arc<[Partition]>>,
    /// By the values of the partition: its URL and its files. An error fails only the scans that need it.
    files: FxHashMap<Vec<String>, Result<(Arc<str>, LocationFiles)>>,
    /// The UUIDs of the Spark jobs whose files are skipped.
    unfinished_jobs: FxHashSet<String>,
    /// Whether all partitions are listed, under the key without conditions.
    is_complete: bool,
}

impl State {
    fn is_committed(&self, file: &ListedFile) -> bool {
        file.find_job_uuid().is_none_or(|it| !self.unfinished_jobs.contains(it))
    }
}

/// What is compared with its value after a listing. An error counts only if a partition is in the
/// table's directory.
struct DirectoryState {
    inode: Result<Option<(u64, u64)>>,
    job_files: Option<Result<JobFiles>>,
}

impl PinnedHiveTable {
    pub(super) fn new(table: Arc<HiveTable>) -> Self {
        Self { table, state: Mutex::default() }
    }

    /// Returns the partitions that may match the filters of `plan`, or all, in order of their values.
    async fn select_partitions(
        &self,
        state: &mut State,
        plan: Option<(&mut ScanPlan, &[i32])>,
    ) -> Result<Vec<Partition>> {
        let table = &*self.table;
        let filters =
            plan.iter().flat_map(|it| &it.0.filters.conjuncts).flat_map(split_conjunction);
        let conditions = filters.filter_map(|it| table.derive_condition(it));
        let conditions = Vec::from_iter(conditions.filter(|_| !state.is_complete));
        let candidates = match state.partitions.get(&conditions) {
            Some(partitions) => partitions.clone(),
            None => table.list_partitions(&conditions).await?.into(),
        };
        state.partitions.insert(conditions, candidates.clone());
        let (selected, is_hidden) = match plan {
            Some((plan, ids)) => {
                (self.prune_partitions(&candidates, plan, ids), has_hidden_rows(plan))
            }
            None => (candidates.to_vec(), true),
        };
        if selected.len() > MAX_PARTITION_COUNT {
            let count = match is_hidden {
                true => "more".to_owned(),
                false => selected.len().to_string(),
            };
            let message = format!(
                "the query reads {count} partitions of {}; the limit is {MAX_PARTITION_COUNT}, and \
                 REPEATABLE READ lists all partitions",
                table.format_name()
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        let (mut partitions, unloaded): (Vec<_>, _) = (selected.into_iter())
            .partition(|it| it.storage.is_some() || state.files.contains_key(&it.values));
        partitions.extend(table.load_partitions(unloaded).await?);
        partitions.sort_unstable_by(|left, right| left.values.cmp(&right.values));
        Ok(partitions)
    }

    /// A value that is not of its key's type passes every filter, so that its partition is reported. For a
    /// user with a policy it is NULL instead, because the partition may be hidden.
    fn prune_partitions(
        &self,
        candidates: &[Partition],
        plan: &mut ScanPlan,
        ids: &[i32],
    ) -> Vec<Partition> {
        let (declared, is_hidden) = (&self.table.declared, has_hidden_rows(plan));
        let parse_values = |partition| {
            let values = self.table.parse_values(partition).into_iter();
            Vec::from_iter(values.map(|it| it.or(is_hidden.then_some(Constant::Null))))
        };
        let values = Vec::from_iter(candidates.iter().map(parse_values));
        let index = self.table.index_partitions(values.iter().map(Vec::as_slice));
        let dimensions = declared.list_bucket_dimensions();
        let predicate = compile_filters(&plan.filters.conjuncts, &declared.schema, &dimensions);
        let may_match = |&index: &usize| {
            let values = values[index].iter().cloned().collect::<Option<Vec<_>>>();
            values.map(|it| declared.select_constants(&it, ids)).is_none_or(|constants| {
                plan.filters.partition_filters.iter_mut().all(|it| it.may_match(&constants))
            })
        };
        let containers = predicate.select_containers(&index);
        containers.set_indices().filter(may_match).map(|it| candidates[it].clone()).collect()
    }

    async fn read_directory_state(&self) -> DirectoryState {
        let HiveTable { identity, locations, .. } = &*self.table;
        // The listing of a table without partitions includes its temporary files.
        let list_job_files = async {
            match identity.key_names.is_empty() {
                true => None,
                false => Some(JobFiles::list(&locations.storage, &identity.url).await),
            }
        };
        let (inode, job_files) = join!(locations.find_inode(&identity.url), list_job_files);
        DirectoryState { inode, job_files }
    }

    /// Adds to `state` those of `partitions` that it lacks, and fails unless they are this table's.
    /// `before` was read before the partitions were.
    async fn list_files(
        &self,
        state: &mut State,
        partitions: &[Partition],
        before: &DirectoryState,
    ) -> Result<()> {
        let table = &*self.table;
        let (url, locations) = (&table.identity.url, &*table.locations);
        let new_partitions =
            Vec::from_iter(partitions.iter().filter(|it| !state.files.contains_key(&it.values)));
        let listings =
            (0..new_partitions.len()).map(|index| table.list_files(new_partitions[index]));
        let listings: Vec<_> =
            stream::iter(listings).buffered(MAX_CONCURRENT_LISTINGS).collect().await;
        if let Some(error) =
            listings.iter().find_map(|it| it.as_ref().err().filter(|it| it.kind.is_transient()))
        {
            return Err(error.clone());
        }
        let check_directory = async {
            let is_inside = |it: &&(Arc<str>, _)| table.contains_url(&it.0);
            let listings = Vec::from_iter(listings.iter().flatten().filter(is_inside));
            if listings.is_empty() {
                return Ok(FxHashSet::default());
            } else if locations.find_inode(url).await? != before.inode.clone()? {
                return Err(create_table_change_error(&table.namespace, &table.name));
            }
            let files = Vec::from_iter(listings.iter().flat_map(|it| &*it.1));
            match &before.job_files {
                Some(Ok(job_files)) => {
                    job_files.list_unfinished_jobs(&locations.storage, url, &files).await
                }
                Some(Err(error)) => Err(error.clone()),
                None => Ok(FxHashSet::default()),
            }
        };
        let (uuids, ()) = try_join!(check_directory, table.check_identity())?;
        state.unfinished_jobs.extend(uuids);
        state.files.extend(new_partitions.into_iter().map(|it| it.values.clone()).zip(listings));
        Ok(())
    }

    async fn load_splits(
        &self,
        state: &State,
        partition: &Partition,
    ) -> Result<(Vec<Constant>, Vec<Split>)> {
        let values = self.table.parse_values(partition).into_iter().collect::<Option<Vec<_>>>();
        let values = values.ok_or_else(|| self.table.create_value_error(partition))?;
        let (url, files) = state.files[&partition.values].clone()?;
        let mut files = files.to_vec();
        files.retain(|file| state.is_committed(file));
        Ok((values, self.table.locations.load_splits(&url, &files).await?))
    }

    /// Returns the partition values and the files of the partitions that `plan` needs.
    async fn collect_splits(
        &self,
        state: &mut State,
        plan: &mut ScanPlan,
        ids: &[i32],
    ) -> Result<Vec<(Vec<Constant>, Vec<Split>)>> {
        let (is_complete, mut missing_row_count) =
            (state.is_complete, plan.get_missing_row_count());
        let is_hidden = has_hidden_rows(plan);
        let read_directory =
            async { if is_complete { None } else { Some(self.read_directory_state().await) } };
        let (partitions, before) =
            join!(self.select_partitions(state, Some((plan, ids))), read_directory);
        let (partitions, mut output, mut start) = (partitions?, Vec::new(), 0);
        loop {
            // Under a limit, each batch is about as large as all before it.
            let end = missing_row_count.map_or(usize::MAX, |_| 2 * start + MAX_CONCURRENT_LISTINGS);
            let batch = &partitions[start..end.min(partitions.len())];
            if let Some(before) = &before {
                self.list_files(state, batch, before)
                    .await
                    .map_err(|it| self.redact_error(it, is_hidden))?;
            }
            let state = &*state;
            let loads = (0..batch.len()).map(|index| self.load_splits(state, &batch[index]));
            let mut loads = stream::iter(loads).buffered(MAX_CONCURRENT_LISTINGS);
            while missing_row_count != Some(0)
                && let Some((values, splits)) =
                    loads.try_next().await.map_err(|it| self.redact_error(it, is_hidden))?
            {
                let row_count = splits.iter().map(|it| it.row_count).fold(0, u64::saturating_add);
                missing_row_count = missing_row_count.map(|it| it.saturating_sub(row_count));
                output.push((values, splits));
            }
            if end >= partitions.len() || missing_row_count == Some(0) {
                return Ok(output);
            }
            start = end;
        }
    }

    /// The values and the URL of a partition may be hidden by the user's policy.
    fn redact_error(&self, error: Error, is_hidden: bool) -> Error {
        if !is_hidden
            || error.kind == ErrorKind::WriteConflict
            || self.table.identity.key_names.is_empty()
        {
            return error;
        }
        let message = format!(
            "a partition of {} cannot be read; the cause is shown only to a user without a row filter or \
             a mask on it",
            self.table.format_name()
        );
        Error::new(error.kind, message)
    }

    async fn list_all_partitions(&self) -> Result<State> {
        let mut state = State::default();
        let (partitions, before) =
            join!(self.select_partitions(&mut state, None), self.read_directory_state());
        self.list_files(&mut state, &partitions?, &before).await?;
        Ok(State { is_complete: true, ..state })
    }
}

fn has_hidden_rows(plan: &ScanPlan) -> bool {
    plan.spec.row_visibility != RowVisibility::All
}

/// A dropped partition or a moved directory may be gone from the next listing.
fn may_be_concurrent_change(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::WriteConflict | ErrorKind::MissingFile)
}

#[async_trait]
impl TableFormat for PinnedHiveTable {
    fn get_schema(&self) -> &SchemaRef {
        &self.table.declared.schema
    }

    fn compute_digest(&self) -> Option<u128> {
        None
    }

    fn estimate_statistics(&self) -> Option<Statistics> {
        None
    }

    fn count_files(&self) -> Option<u64> {
        None
    }

    fn is_partitioned_by(&self, field_id: i32) -> bool {
        self.table.declared.is_partitioned_by(field_id)
    }

    async fn pin_all_files(&self) -> Result<()> {
        let mut state = self.state.lock().await;
        if !state.is_complete {
            *state = self.list_all_partitions().await?;
        }
        Ok(())
    }

    async fn compute_file_digest(&self) -> Option<u128> {
        let state = self.state.lock().await;
        let hash_partition = |(values, listing): (_, &Result<(Arc<str>, LocationFiles)>)| {
            let mut hasher = Xxh3Default::new();
            (values, listing.as_ref().ok().map(|it| &it.0)).hash(&mut hasher);
            for file in listing.iter().flat_map(|it| &*it.1).filter(|it| state.is_committed(it)) {
                file.hash(&mut hasher);
            }
            hasher.digest128()
        };
        let digests = state.files.iter().map(hash_partition);
        state.is_complete.then(|| digests.fold(self.table.get_state_digest(), u128::wrapping_add))
    }

    async fn plan_scan(&self, plan: &mut ScanPlan) -> Result<()> {
        let ids = self.table.declared.prepare_scan(&mut plan.spec)?;
        let (mut state, mut delays) = (self.state.lock().await, RETRY_DELAYS.into_iter());
        let partitions = loop {
            let previous_state = (!state.is_complete).then(|| state.clone());
            let error = match self.collect_splits(&mut state, plan, &ids).await {
                Ok(partitions) => break partitions,
                Err(error) => error,
            };
            let Some(previous_state) = previous_state else { return Err(error) };
            *state = previous_state;
            match delays.next().filter(|_| may_be_concurrent_change(&error)) {
                Some(delay) => tokio::time::sleep(delay).await,
                None => return Err(error),
            }
        };
        for (values, splits) in partitions {
            let constants = self.table.declared.select_constants(&values, &ids);
            let values = Vec::from_iter(values.into_iter().map(Some));
            let index = self.table.index_partitions(std::iter::repeat_n(&values[..], splits.len()));
            let offsets =
                Vec::from_iter(splits.iter().map(|it| compute_split_offsets(it.file_size, &[])));
            plan.add_files(&Predicate::TRUE, &index, |index| {
                Ok((
                    Split { constants: constants.clone(), ..splits[index].clone() },
                    &offsets[index],
                ))
            })?;
        }
        Ok(())
    }
}
