//! Keeps the output of a stage that reads one scan, and updates it for the splits of each run.

use std::iter::zip;
use std::mem::take;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;
use metrics::counter;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_core::TestSwitch;
use shoal_planner::{PlanRef, WindowReach, trace_scan_column};
use shoal_scan::{KeySet, RowSetReader, Split, TableScanExec};

use super::consumer::{Consumer, ConsumerState, EncodedOutput};
use super::create_fallback_error;
use super::hash_index::KeyHash;
use super::joined_tables::{JoinedRows, JoinedTables, ScanIndex};
use super::keyed_rows::{EncodedRows, KeyedRows};
use super::moving_bounds::MovingBounds;
use super::neighbors::select_neighbors;
use super::outputs::{InlinedShuffle, StageOutputs, assign_probe_splits};
use super::row_sets::{
    ChangedValues, RowChanges, RowComparison, RowSets, count_masked_rows, count_rows,
    count_selected_rows, measure_row_sets, read_row_sets, select_splits,
};
use super::states::get_max_output_bytes;

/// The rows that are computed again when a subtraction fails.
const MAX_PARTITION_ROW_COUNT: u64 = 1 << 20;
/// The rows whose output is held before it is merged.
const MAX_CHUNK_ROW_COUNT: u64 = 16 << 20;
/// The same if their keys are looked up in a large joined table, or if the output is not reduced.
const MAX_JOINED_CHUNK_ROW_COUNT: u64 = 4 << 20;
/// Fewer rows are always subtracted.
const MIN_DISCARDED_ROW_COUNT: u64 = 64 << 10;
/// With fewer unchanged rows for each changed one, a window runs on all rows of the changed keys.
const MIN_ROWS_PER_NEIGHBORHOOD: u64 = 8;
/// Fewer groups fit the CPU's caches.
const MAX_CHEAP_OUTPUT_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct ScanState {
    /// Each split belongs to one.
    partitions: Vec<Partition>,
    joined_rows: JoinedRows,
    /// The values of its [`MovingBounds`].
    pub(super) bounds: Vec<i64>,
    /// Whether its last run has discarded a partition.
    pub(super) has_discarded: bool,
}

/// The stage's output for the rows of some splits.
#[derive(Clone)]
struct Partition {
    row_sets: RowSets,
    output: ConsumerState,
}

/// The partitions, the joined tables, the joined inputs and the bounds of a [`ScanState`].
pub(super) type EncodedState =
    (Vec<(RowSets, EncodedOutput)>, Vec<RowSets>, Vec<Vec<EncodedRows>>, Vec<i64>);

impl ScanState {
    pub(super) fn encode_state(&self) -> Result<EncodedState> {
        let partitions =
            self.partitions.iter().map(|it| Ok((it.row_sets.clone(), it.output.encode_output()?)));
        let JoinedRows { tables, inputs } = &self.joined_rows;
        let inputs = inputs.iter().map(|parts| parts.iter().map(KeyedRows::encode_pages).collect());
        let inputs = inputs.collect::<Result<_>>()?;
        Ok((partitions.collect::<Result<_>>()?, tables.clone(), inputs, self.bounds.clone()))
    }

    pub(super) fn decode_state((partitions, tables, inputs, bounds): EncodedState) -> Result<Self> {
        let decode_partition = |(row_sets, rows)| {
            Ok(Partition { row_sets, output: ConsumerState::decode_output(rows)? })
        };
        let partitions = partitions.into_iter().map(decode_partition).collect::<Result<_>>()?;
        let inputs =
            inputs.into_iter().map(|it| it.into_iter().map(KeyedRows::decode_pages).collect());
        let joined_rows = JoinedRows { tables, inputs: inputs.collect::<Result<_>>()? };
        Ok(Self { partitions, joined_rows, bounds, has_discarded: false })
    }

    pub(super) fn list_outputs(&self) -> impl Iterator<Item = &ConsumerState> {
        self.partitions.iter().map(|partition| &partition.output)
    }

    pub(super) fn copy_parts(&self) -> Vec<KeyedRows> {
        self.list_outputs().map(|output| output.rows.clone()).collect()
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let JoinedRows { tables, inputs } = &self.joined_rows;
        let row_sets = self.partitions.iter().map(|it| &it.row_sets).chain(tables);
        let rows = self.list_outputs().map(|it| &it.rows).chain(inputs.iter().flatten());
        row_sets.map(measure_row_sets).sum::<usize>()
            + rows.map(KeyedRows::get_memory_bytes).sum::<usize>()
    }
}

/// One run of a stage.
pub(super) struct ScanStage<'a> {
    pub(super) outputs: &'a StageOutputs,
    pub(super) consumer: &'a Consumer,
    /// The same with the bounds of the earlier run.
    pub(super) earlier_consumer: &'a Consumer,
    pub(super) bounds: &'a MovingBounds<'a, ScanIndex>,
    /// See [`Consumer::create_state`].
    pub(super) key_columns: Option<&'a [usize]>,
    /// The last leaf of the consumer's plan.
    pub(super) scan: &'a TableScanExec,
    pub(super) reader: &'a RowSetReader,
    pub(super) joins: JoinedTables<'a>,
    pub(super) shuffle: Option<InlinedShuffle>,
    /// A first run reads each column once, so the cache evicts those first that no later run needs.
    pub(super) is_first_run: bool,
}

/// How the joined rows and the bounds have changed since the last run.
struct JoinChanges {
    earlier: JoinedRows,
    later: JoinedRows,
    /// See [`JoinedTables::find_changed_values`].
    values: Vec<(usize, ChangedValues)>,
}

impl ScanStage<'_> {
    /// Returns the state for `splits`, and adds the hashes of the groups that differ from those of
    /// `earlier` to `changed`.
    pub(super) async fn update_state(
        &self,
        ScanState { partitions: mut earlier, mut joined_rows, bounds, .. }: ScanState,
        splits: Vec<&Split>,
        changed: &mut Vec<KeyHash>,
    ) -> Result<ScanState> {
        let JoinedTables { scan_context, context, .. } = self.joins;
        let mut splits = select_splits(scan_context, self.reader, self.scan, splits).await?;
        let is_known = |key: &u128| earlier.iter().any(|it| it.row_sets.contains_key(key));
        self.joins.jobs.count_new_rows(self.scan, &splits, is_known).await;
        let later = self.joins.read_rows(&mut joined_rows).await?;
        // An error in the rows of the earlier run, such as an evicted file, only discards its output.
        let values = match earlier.is_empty() {
            true => None,
            false => self
                .joins
                .find_changed_values([&joined_rows, &later], self.bounds.list_changes(&bounds))
                .await
                .ok(),
        };
        let is_followed = values.is_some();
        let joins = JoinChanges { earlier: joined_rows, later, values: values.unwrap_or_default() };
        let (mut uncovered, mut partitions) = (FxHashMap::from_iter(splits.clone()), Vec::new());
        let mut has_discarded = false;
        for mut partition in earlier.drain(..) {
            let output = partition.output.rows.clone();
            let outcome = match is_followed {
                true => self.update_partition(&mut partition, &uncovered, &joins, changed).await,
                false => Err(create_fallback_error("the changes of a joined table are unknown")),
            };
            if let Ok(true) = outcome {
                partition.row_sets.keys().for_each(|key| _ = uncovered.remove(key));
                partitions.push(partition);
            } else {
                let row_count = count_rows(&partition.row_sets);
                has_discarded = true;
                tracing::debug!(?outcome, row_count, "a partition of a state is discarded");
                changed.extend(output.list_batches()?.iter().flat_map(|it| output.hash_keys(it)));
            }
        }

        let (partition_limit, chunk_limit) = match self.consumer.is_invertible() {
            _ if self.shuffle.is_some() => (u64::MAX, u64::MAX),
            true if joins.later.has_large_table() || matches!(self.consumer, Consumer::Rows(_)) => {
                (u64::MAX, MAX_JOINED_CHUNK_ROW_COUNT)
            }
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
                output: self.consumer.create_state(self.key_columns),
            });
            let row_sets = read_row_sets(scan_context, self.reader, chunk, &RowSets::new()).await?;
            if !self.is_first_run {
                self.joins.jobs.load_new_rows(self.scan, &row_sets, &RowSets::new()).await?;
            }
            let added = row_sets.values().filter_map(|it| it.rows.confine_split(&it.split));
            let added = self.reduce_splits(self.consumer, added.collect(), &joins.later).await?;
            self.consumer.add_rows(&mut partition.output, added, changed, context).await?;
            partition.row_sets.extend(row_sets);
            partitions.push(partition);
            if partitions.iter().map(|it| it.output.rows.measure_live_memory()).sum::<usize>()
                > get_max_output_bytes(scan_context)
            {
                return Err(create_fallback_error("the output of a stage is too large to keep"));
            }
        }
        Ok(ScanState {
            partitions,
            joined_rows: joins.later,
            bounds: self.bounds.values.clone(),
            has_discarded,
        })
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
        let is_single = self.shuffle.is_some() || self.consumer.is_invertible();
        let is_costly = self.shuffle.is_some()
            || output.rows.measure_rows() > MAX_CHEAP_OUTPUT_BYTES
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
        for (column_index, values) in &joins.values {
            rows.add_affected_rows(scan_context, self.scan, *column_index, values).await?;
        }
        let RowChanges { added, removed } = rows.list_changes();
        let mut unchanged = Vec::new();
        if let Some(InlinedShuffle { key_index, .. }) = self.shuffle {
            let splits = [&added[..], &removed].concat();
            let row_count = count_masked_rows(&splits);
            let keys = KeySet::read_keys(scan_context, self.scan, key_index, splits).await?;
            // The rows whose key is NULL are not looked up.
            if (keys.len() as u64) < row_count {
                return Ok(false);
            } else if !keys.is_empty() {
                unchanged = rows
                    .find_unchanged_rows(scan_context, self.scan, key_index, &KeySet::new(keys))
                    .await?;
            }
        }
        // To compute most rows twice costs more than to start again.
        let reach = self.find_window_reach();
        let removed_count = count_masked_rows(&removed)
            + if reach.is_some() { 0 } else { count_masked_rows(&unchanged) };
        if removed_count > MIN_DISCARDED_ROW_COUNT
            && 2 * removed_count > count_selected_rows(later.values())
        {
            return Ok(false);
        }
        *row_sets = later;
        let [added, removed] = match self.shuffle {
            Some(shuffle) => {
                self.run_changed_keys([added, removed], unchanged, (shuffle, reach), joins).await?
            }
            None => [
                self.reduce_splits(self.consumer, added, &joins.later).await?,
                self.reduce_splits(self.earlier_consumer, removed, &joins.earlier).await?,
            ],
        };
        let (earlier, changes) = (output.clone(), [added, removed]);
        if self.consumer.update_state(output, changes.clone(), changed, context).await? {
            return Ok(true);
        }
        *output = earlier;
        self.recompute_groups(row_sets, &mut output.rows, changes.concat(), &joins.later, changed)
            .await
    }

    fn find_window_reach(&self) -> Option<WindowReach> {
        let shuffle = self.shuffle.filter(|_| self.consumer.cancels_equal_rows())?;
        let operators = shuffle.list_consumers(self.consumer.get_change_plan());
        WindowReach::from_operators(&operators, shuffle.output_key_index)
    }

    /// Returns the outputs for the added and for the removed rows in `changes`, each with the
    /// `unchanged` rows of their keys. With a `reach`, only the difference of the outputs is right.
    async fn run_changed_keys(
        &self,
        changes: [Vec<Split>; 2],
        unchanged: Vec<Split>,
        (shuffle, reach): (InlinedShuffle, Option<WindowReach>),
        joins: &JoinChanges,
    ) -> Result<[Vec<RecordBatch>; 2]> {
        let mut splits = changes.concat();
        if splits.is_empty() {
            return Ok(Default::default());
        }
        let (changed_count, unchanged_count) =
            (count_masked_rows(&splits), count_masked_rows(&unchanged));
        self.count_rows(changed_count + unchanged_count).await;
        if !self.joins.has_only_key(shuffle.key_index) {
            splits.extend(unchanged.iter().cloned());
        }
        let later_plan = self.prepare_plan(self.consumer, &splits, &joins.later).await?;
        let earlier_plan =
            self.prepare_plan(self.earlier_consumer, &splits, &joins.earlier).await?;
        let ([added, removed], outputs) = (changes, self.outputs);
        let added = outputs.run_producer(&later_plan, added, shuffle).await?;
        let removed = outputs.run_producer(&earlier_plan, removed, shuffle).await?;
        let mut unchanged = outputs.run_producer(&later_plan, unchanged, shuffle).await?;
        let is_sparse = unchanged_count > MIN_ROWS_PER_NEIGHBORHOOD * changed_count;
        if let Some(reach) = reach.filter(|_| is_sparse) {
            let changed = added.parts.iter().chain(&removed.parts);
            unchanged.parts =
                select_neighbors(&unchanged.parts, changed, shuffle.output_key_index, &reach)?;
        }
        let [added, removed] =
            [&added, &removed].map(|it| [&it.parts[..], &unchanged.parts].concat());
        Ok([
            outputs.run_consumer(&later_plan, added, shuffle).await?,
            outputs.run_consumer(&earlier_plan, removed, shuffle).await?,
        ])
    }

    /// If `output` is grouped by an integer column of the scan, replaces the groups that have a value of
    /// `changed_groups` in that column by those of the rows in `row_sets`. Returns whether it has.
    async fn recompute_groups(
        &self,
        row_sets: &RowSets,
        output: &mut KeyedRows,
        changed_groups: Vec<RecordBatch>,
        joined_rows: &JoinedRows,
        changed: &mut Vec<KeyHash>,
    ) -> Result<bool> {
        let Some((key_index, column_index)) = self.find_group_column() else { return Ok(false) };
        let read_keys = |groups: &RecordBatch| -> Result<Int64Array> {
            Ok(cast(groups.column(key_index), &DataType::Int64)?.as_primitive().clone())
        };
        let keys: Vec<_> = changed_groups.iter().map(read_keys).try_collect()?;
        let Some(keys) = keys.iter().flatten().collect::<Option<FxHashSet<_>>>() else {
            return Ok(false);
        };
        let sets = Vec::from_iter(row_sets.values().map(|rows| &**rows));
        let key_set = KeySet::new(keys.iter().copied().collect());
        let masks =
            key_set.find_rows(self.joins.scan_context, self.scan, column_index, &sets).await?;
        let splits = zip(masks, sets).filter_map(|(rows, set)| rows.confine_split(&set.split));
        let mut groups = self.reduce_splits(self.consumer, splits.collect(), joined_rows).await?;
        let hashes = groups.iter().chain(&changed_groups).flat_map(|it| output.hash_keys(it));
        let hashes = hashes.collect_vec();
        for earlier in output.take_rows(&hashes.iter().copied().collect())? {
            // Another key may have the same hash.
            let is_kept = read_keys(&earlier)?;
            let is_kept = is_kept.iter().map(|key| key.is_none_or(|key| !keys.contains(&key)));
            groups.push(filter_record_batch(&earlier, &BooleanArray::from_iter(is_kept))?);
        }
        changed.extend(hashes);
        output.insert_rows(groups).map(|()| true)
    }

    /// Returns the index of the widest group key that is an integer column of the scan, and that column's.
    fn find_group_column(&self) -> Option<(usize, usize)> {
        let (Consumer::Groups(reduction), None) = (self.consumer, self.shuffle) else {
            return None;
        };
        let keys = reduction.list_column_keys().into_iter().filter_map(|(key_index, column)| {
            let (scan, index) = trace_scan_column(reduction.get_plan().children()[0], column)?;
            let data_type = scan.get_spec().schema.field(index).data_type();
            (Arc::ptr_eq(scan.get_spec(), self.scan.get_spec()) && data_type.is_signed_integer())
                .then(|| (data_type.primitive_width(), (key_index, index)))
        });
        keys.max().map(|(_, indices)| indices)
    }

    async fn reduce_splits(
        &self,
        consumer: &Consumer,
        splits: Vec<Split>,
        joined_rows: &JoinedRows,
    ) -> Result<Vec<RecordBatch>> {
        if splits.is_empty() {
            return Ok(Vec::new());
        }
        self.count_rows(count_masked_rows(&splits)).await;
        self.run_plan(consumer, splits, joined_rows).await
    }

    async fn count_rows(&self, row_count: u64) {
        self.joins.jobs.count_rows(row_count).await;
        counter!("shoal_incremental_rows_total").increment(row_count);
    }

    /// Returns the totals that an aggregate emits for no rows.
    pub(super) async fn reduce_no_rows(&self, state: &ScanState) -> Result<Vec<RecordBatch>> {
        self.run_plan(self.consumer, Vec::new(), &state.joined_rows).await
    }

    async fn run_plan(
        &self,
        consumer: &Consumer,
        splits: Vec<Split>,
        joined_rows: &JoinedRows,
    ) -> Result<Vec<RecordBatch>> {
        let plan = self.prepare_plan(consumer, &splits, joined_rows).await?;
        let Some(shuffle) = self.shuffle else {
            return self.outputs.run_plan(&plan, vec![assign_probe_splits(&plan, splits)]).await;
        };
        let mut rows = self.outputs.run_producer(&plan, splits, shuffle).await?;
        self.outputs.run_consumer(&plan, take(&mut rows.parts), shuffle).await
    }

    /// Returns the plan of `consumer` with those of `joined_rows` that `splits` may match.
    async fn prepare_plan(
        &self,
        consumer: &Consumer,
        splits: &[Split],
        joined_rows: &JoinedRows,
    ) -> Result<PlanRef> {
        self.joins.assign_rows(consumer.create_initial_plan(), joined_rows, self.scan, splits).await
    }
}
