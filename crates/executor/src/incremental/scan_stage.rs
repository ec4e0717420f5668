//! Keeps the output of a stage that reduces one scan, and updates it for the splits of each run.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use metrics::counter;
use rustc_hash::FxHashMap;
use shoal_core::TestSwitch;
use shoal_scan::{KeySet, RowSetReader, Split, TableScanExec};

use super::create_fallback_error;
use super::hash_index::KeyHash;
use super::joined_tables::{JoinedRows, JoinedTables};
use super::keyed_rows::{EncodedRows, KeyedRows};
use super::outputs::{InlinedShuffle, StageOutputs};
use super::reduction::Reduction;
use super::row_sets::{
    RowChanges, RowComparison, RowSets, count_masked_rows, count_rows, count_selected_rows,
    measure_row_sets, read_row_sets, select_splits,
};
use super::states::get_max_output_bytes;

/// The rows that are computed again when a subtraction fails.
const MAX_PARTITION_ROW_COUNT: u64 = 1 << 20;
/// The rows whose output is held before it is merged.
const MAX_CHUNK_ROW_COUNT: u64 = 16 << 20;
/// The same if their keys are looked up in a large joined table.
const MAX_JOINED_CHUNK_ROW_COUNT: u64 = 4 << 20;
/// Fewer groups fit the CPU's caches.
const MAX_CHEAP_OUTPUT_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct ScanState {
    /// Each split belongs to one.
    partitions: Vec<Partition>,
    joined_rows: JoinedRows,
}

/// The stage's output for the rows of some splits.
#[derive(Clone)]
struct Partition {
    row_sets: RowSets,
    output: KeyedRows,
}

/// The partitions and the joined rows of a [`ScanState`].
pub(super) type EncodedState = (Vec<(RowSets, EncodedRows)>, Vec<RowSets>);

impl ScanState {
    pub(super) fn encode_state(&self) -> Result<EncodedState> {
        let partitions =
            self.partitions.iter().map(|it| Ok((it.row_sets.clone(), it.output.encode_pages()?)));
        Ok((partitions.collect::<Result<_>>()?, self.joined_rows.0.clone()))
    }

    pub(super) fn decode_state((partitions, joined_rows): EncodedState) -> Result<Self> {
        let decode_partition =
            |(row_sets, rows)| Ok(Partition { row_sets, output: KeyedRows::decode_pages(rows)? });
        let partitions = partitions.into_iter().map(decode_partition).collect::<Result<_>>()?;
        Ok(Self { partitions, joined_rows: JoinedRows(joined_rows) })
    }

    pub(super) fn list_outputs(&self) -> Vec<KeyedRows> {
        self.partitions.iter().map(|partition| partition.output.clone()).collect()
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let row_sets = self.partitions.iter().map(|it| &it.row_sets).chain(&self.joined_rows.0);
        row_sets.map(measure_row_sets).sum::<usize>()
            + self.partitions.iter().map(|it| it.output.get_memory_bytes()).sum::<usize>()
    }
}

/// One run of a stage.
pub(super) struct ScanStage<'a> {
    pub(super) outputs: &'a StageOutputs,
    pub(super) reduction: &'a Reduction,
    /// The last leaf of the reduction's plan.
    pub(super) scan: &'a TableScanExec,
    pub(super) reader: &'a RowSetReader,
    pub(super) joins: JoinedTables<'a>,
    pub(super) shuffle: Option<InlinedShuffle>,
    /// A first run reads each column once, so the cache evicts those first that no later run needs.
    pub(super) is_first_run: bool,
}

/// How the joined tables have changed since the last run.
struct JoinChanges {
    earlier: JoinedRows,
    later: JoinedRows,
    /// See [`JoinedTables::find_changed_keys`].
    keys: Vec<(usize, KeySet)>,
}

impl ScanStage<'_> {
    /// Returns the state for `splits`, and adds the hashes of the groups that differ from those of
    /// `earlier` to `changed`.
    pub(super) async fn update_state(
        &self,
        ScanState { partitions: mut earlier, mut joined_rows }: ScanState,
        splits: Vec<&Split>,
        changed: &mut Vec<KeyHash>,
    ) -> Result<ScanState> {
        let JoinedTables { scan_context, context, .. } = self.joins;
        let mut splits = select_splits(scan_context, self.reader, self.scan, splits).await?;
        let is_known = |key: &u128| earlier.iter().any(|it| it.row_sets.contains_key(key));
        self.joins.jobs.count_new_rows(self.scan, &splits, is_known).await;
        let later = self.joins.read_rows(&mut joined_rows).await?;
        // An error in the rows of the earlier run, such as an evicted file, only discards its output.
        let keys = match earlier.is_empty() {
            true => None,
            false => self.joins.find_changed_keys(&joined_rows, &later).await.ok(),
        };
        let is_followed = keys.is_some();
        let joins = JoinChanges { earlier: joined_rows, later, keys: keys.unwrap_or_default() };
        let (mut uncovered, mut partitions) = (FxHashMap::from_iter(splits.clone()), Vec::new());
        for mut partition in earlier.drain(..) {
            let output = partition.output.clone();
            let outcome = match is_followed {
                true => self.update_partition(&mut partition, &uncovered, &joins, changed).await,
                false => Err(create_fallback_error("the changes of a joined table are unknown")),
            };
            if let Ok(true) = outcome {
                partition.row_sets.keys().for_each(|key| _ = uncovered.remove(key));
                partitions.push(partition);
            } else {
                let row_count = count_rows(&partition.row_sets);
                tracing::debug!(?outcome, row_count, "a partition of a state is discarded");
                changed.extend(output.list_batches()?.iter().flat_map(|it| output.hash_keys(it)));
            }
        }

        let (partition_limit, chunk_limit) = match self.reduction.is_invertible() {
            _ if self.shuffle.is_some() => (u64::MAX, u64::MAX),
            true if joins.later.has_large_table() => (u64::MAX, MAX_JOINED_CHUNK_ROW_COUNT),
            true => (u64::MAX, MAX_CHUNK_ROW_COUNT),
            false => (MAX_PARTITION_ROW_COUNT, MAX_PARTITION_ROW_COUNT),
        };
        splits.retain(|(key, _)| uncovered.contains_key(key));
        let mut splits = splits.into_iter().peekable();
        while let Some(first) = splits.next() {
            let (mut row_count, mut chunk) = (first.1.row_count, vec![first]);
            while let Some(next) =
                splits.next_if(|it| row_count.saturating_add(it.1.row_count) <= chunk_limit)
            {
                row_count += next.1.row_count;
                chunk.push(next);
            }
            let has_room = |partition: &mut Partition| {
                count_rows(&partition.row_sets).saturating_add(row_count) <= partition_limit
            };
            let mut partition = partitions.pop_if(has_room).unwrap_or_else(|| Partition {
                row_sets: RowSets::new(),
                output: self.reduction.create_rows(),
            });
            let row_sets = read_row_sets(scan_context, self.reader, chunk, &RowSets::new()).await?;
            if !self.is_first_run {
                self.joins.jobs.load_new_rows(self.scan, &row_sets, &RowSets::new()).await?;
            }
            let added = row_sets.values().filter_map(|it| it.rows.confine_split(&it.split));
            let added = self.reduce_splits(added.collect(), &joins.later).await?;
            self.reduction.add_rows(&mut partition.output, added, changed, context).await?;
            partition.row_sets.extend(row_sets);
            partitions.push(partition);
            if partitions.iter().map(|it| it.output.measure_live_memory()).sum::<usize>()
                > get_max_output_bytes(scan_context)
            {
                return Err(create_fallback_error("the output of a stage is too large to keep"));
            }
        }
        Ok(ScanState { partitions, joined_rows: joins.later })
    }

    /// Applies the changes to the splits of `partition`, and removes those that are not among
    /// `splits`. Returns false if the partition is to be discarded instead.
    async fn update_partition(
        &self,
        Partition { row_sets, output }: &mut Partition,
        splits: &FxHashMap<u128, &Split>,
        joins: &JoinChanges,
        changed: &mut Vec<KeyHash>,
    ) -> Result<bool> {
        let JoinedTables { scan_context, context, .. } = self.joins;
        let (mut kept, mut retired_count) = (Vec::new(), 0_u64);
        for (&key, rows) in row_sets.iter_mut() {
            if let Some(&split) = splits.get(&key) {
                kept.push((key, split));
            } else {
                retired_count = retired_count.saturating_add(rows.split.row_count);
                Arc::make_mut(rows).split.is_retired = true;
            }
        }
        // Hashing a row costs more than to subtract and add it, unless it has a join or a large group.
        let is_single = self.shuffle.is_some() || self.reduction.is_invertible();
        let is_costly = self.shuffle.is_some()
            || output.measure_rows() > MAX_CHEAP_OUTPUT_BYTES
            || joins.later.has_large_table()
            || TestSwitch::ForceIncremental.is_enabled();
        if is_single && is_costly {
            let new_splits = splits.iter().filter(|(key, _)| !row_sets.contains_key(key));
            kept.extend(new_splits.map(|(&key, &split)| (key, split)));
        } else if kept.is_empty() || retired_count > count_rows(row_sets) / 2 {
            return Ok(false);
        }
        let later = read_row_sets(scan_context, self.reader, kept, row_sets).await?;
        let new_sets = later.iter().filter(|(key, _)| !row_sets.contains_key(key));
        let new_count = count_selected_rows(new_sets.map(|(_, rows)| rows));
        if new_count > MAX_PARTITION_ROW_COUNT
            && new_count / 2 > count_selected_rows(row_sets.values())
        {
            return Ok(false);
        }
        self.joins.jobs.load_new_rows(self.scan, &later, row_sets).await?;
        let mut rows = RowComparison::new(row_sets, &later);
        rows.cancel_moved_rows(scan_context, self.scan).await?;
        for (column_index, keys) in &joins.keys {
            rows.add_affected_keys(scan_context, self.scan, *column_index, keys).await?;
        }
        if let Some(InlinedShuffle { key_index, .. }) = self.shuffle {
            let splits = rows.list_changed_splits();
            let row_count = count_masked_rows(&splits);
            let keys = KeySet::read_keys(scan_context, self.scan, key_index, splits).await?;
            // The rows whose key is NULL are not looked up.
            if (keys.len() as u64) < row_count {
                return Ok(false);
            } else if !keys.is_empty() {
                rows.add_affected_keys(scan_context, self.scan, key_index, &KeySet::new(keys))
                    .await?;
            }
        }
        let RowChanges { added, removed } = rows.list_changes();
        *row_sets = later;
        let removed = self.reduce_splits(removed, &joins.earlier).await?;
        let added = self.reduce_splits(added, &joins.later).await?;
        self.reduction.update_rows(output, added, removed, changed, context).await
    }

    async fn reduce_splits(
        &self,
        splits: Vec<Split>,
        joined_rows: &JoinedRows,
    ) -> Result<Vec<RecordBatch>> {
        if splits.is_empty() {
            return Ok(Vec::new());
        }
        let row_count = count_masked_rows(&splits);
        self.joins.jobs.count_rows(row_count).await;
        counter!("shoal_incremental_rows_total").increment(row_count);
        self.run_plan(splits, joined_rows).await
    }

    /// Returns the totals that an aggregate emits for no rows.
    pub(super) async fn reduce_no_rows(&self, state: &ScanState) -> Result<Vec<RecordBatch>> {
        self.run_plan(Vec::new(), &state.joined_rows).await
    }

    async fn run_plan(
        &self,
        splits: Vec<Split>,
        joined_rows: &JoinedRows,
    ) -> Result<Vec<RecordBatch>> {
        let plan = Arc::clone(self.reduction.get_plan());
        let plan = self.joins.assign_rows(plan, joined_rows, self.scan, &splits).await?;
        let scan = Arc::new(self.scan.with_splits(splits));
        match self.shuffle {
            Some(shuffle) => self.outputs.run_shuffled_plan(&plan, scan, shuffle).await,
            None => self.outputs.run_plan(&plan, vec![scan]).await,
        }
    }
}
