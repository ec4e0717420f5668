//! The load phase: turns splits into row groups that can be decoded without I/O.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, OnceLock};

use datafusion::physical_expr::expressions::InListExpr;
use datafusion::physical_expr::{
    PhysicalExpr, PhysicalExprRef, conjunction_opt, split_conjunction,
};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use futures::TryFutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_core::{Error, ReadCounts, Result};

use crate::cache::{CachedVectors, RowGroupKey, compute_hash};
use crate::chunks::{MAX_CONCURRENT_REQUESTS, load_chunks};
use crate::clustered::{load_blocks, look_up_on_disk};
use crate::deletes::{GroupKeys, add_row_filters};
use crate::derived::Signatures;
use crate::detached::{Phase, run_detached};
use crate::error::run_decoder;
use crate::file_schema::FileSchema;
use crate::footer::open_files;
use crate::manifest_checks::{check_file_size, check_footer};
use crate::memory::{Reservation, can_read_ahead};
use crate::peer_reads::load_peer_columns;
use crate::projection::{ProjectedColumn, Projection};
use crate::pruning::{has_only_ordered_casts, prune_row_groups};
use crate::ranges::{ColumnRange, list_column_ranges};
use crate::row_group::{LoadedRowGroup, SelectedRowGroup};
use crate::row_mask::apply_row_masks;
use crate::skipping::{ProbeHistory, apply_indexes, probe_row_groups, should_probe};
use crate::value_lookup::{ValueCondition, look_up_values};
use crate::{ReadCounter, ScanContext, ScanSpec, SegmentFilter, SortBound, Split, get_field_id};

/// A longer `IN` list prunes no row groups.
const MAX_PRUNING_LIST_LENGTH: usize = 64;

/// What all task batches of one scan share on a node. Derived parts are computed on first use,
/// because a node that only plans the scan needs none of them.
pub(crate) struct SharedScan {
    pub(crate) spec: Arc<ScanSpec>,
    pub(crate) predicate: Option<Arc<dyn PhysicalExpr>>,
    pub(crate) group_keys: GroupKeys,
    pub(crate) ranges: Vec<ColumnRange>,
    /// A hash of the expressions that the consumer evaluates, other than its filters.
    pub(crate) consumer_hash: u128,
    signatures: OnceLock<Signatures>,
    pub(crate) probes: ProbeHistory,
    pruning_predicate: OnceLock<Option<Arc<PruningPredicate>>>,
    filter: OnceLock<SegmentFilter>,
    predicate_ranges: OnceLock<Vec<ColumnRange>>,
    value_conditions: OnceLock<Vec<ValueCondition>>,
    projections: Mutex<Vec<Arc<Projection>>>,
}

impl SharedScan {
    pub(crate) fn new(spec: Arc<ScanSpec>, predicate: Option<Arc<dyn PhysicalExpr>>) -> Self {
        let group_keys = GroupKeys::new(&spec);
        Self {
            spec,
            predicate,
            group_keys,
            ranges: Vec::new(),
            consumer_hash: 0,
            signatures: OnceLock::new(),
            probes: ProbeHistory::default(),
            pruning_predicate: OnceLock::new(),
            filter: OnceLock::new(),
            predicate_ranges: OnceLock::new(),
            value_conditions: OnceLock::new(),
            projections: Mutex::default(),
        }
    }

    /// Returns a scan that may also skip the rows that fail `condition`.
    pub(crate) fn with_value_condition(&self, condition: ValueCondition) -> Self {
        let mut conditions = self.get_value_conditions().to_vec();
        conditions.push(condition);
        conditions.sort_by_key(ValueCondition::count_keys);
        let scan = Self::new(self.spec.clone(), self.predicate.clone());
        Self {
            ranges: self.ranges.clone(),
            consumer_hash: self.consumer_hash,
            value_conditions: conditions.into(),
            ..scan
        }
    }

    /// Returns a scan that may also skip the rows that fail `condition`.
    pub(crate) fn with_condition(&self, condition: PhysicalExprRef) -> Self {
        let mut conditions = ValueCondition::parse_predicate(&condition, &self.spec);
        conditions.extend_from_slice(self.get_value_conditions());
        conditions.sort_by_key(ValueCondition::count_keys);
        let predicate = conjunction_opt(self.predicate.iter().cloned().chain([condition]));
        let scan = Self::new(self.spec.clone(), predicate);
        Self {
            ranges: self.ranges.clone(),
            consumer_hash: self.consumer_hash,
            value_conditions: conditions.into(),
            ..scan
        }
    }

    /// Returns the conditions in ascending order of their key counts.
    pub(crate) fn get_value_conditions(&self) -> &[ValueCondition] {
        self.value_conditions.get_or_init(|| {
            let parse = |predicate| ValueCondition::parse_predicate(predicate, &self.spec);
            let mut conditions = self.predicate.as_ref().map(parse).unwrap_or_default();
            conditions.sort_by_key(ValueCondition::count_keys);
            conditions
        })
    }

    pub(crate) fn get_signatures(&self) -> Signatures {
        *self.signatures.get_or_init(|| {
            let names = Vec::from_iter(
                self.spec.schema.fields().iter().map(|it| get_field_id(it).ok_or(it.name())),
            );
            let columns = compute_hash((&self.spec.table_name, names));
            [compute_hash((columns, self.consumer_hash)), columns]
        })
    }

    pub(crate) fn get_predicate_ranges(&self) -> &[ColumnRange] {
        self.predicate_ranges.get_or_init(|| list_column_ranges(self))
    }

    /// Returns the conditions of the predicate that are cheaper to test before decoding vectors.
    pub(crate) fn get_filter(&self) -> &SegmentFilter {
        self.filter
            .get_or_init(|| SegmentFilter::from_supported(self.predicate.as_ref(), &self.spec))
    }

    /// Returns the columns of `row_group` that need no decoding.
    fn find_columns(
        &self,
        context: &ScanContext,
        split: &Split,
        row_group: &SelectedRowGroup,
    ) -> Vec<Option<CachedVectors>> {
        let find_column = |(index, column): (usize, &ProjectedColumn)| {
            if let Some((constant_index, value)) =
                row_group.matches.as_ref().and_then(|it| it.constant)
                && constant_index == index
            {
                let data_type = column.field.data_type();
                return CachedVectors::from_constant(data_type, value, row_group.get_metadata());
            }
            // What is proven to be within the split's restriction is within the scan's range too.
            let mut ranges = split.restriction.as_deref().into_iter().chain(&self.ranges);
            let range = ranges.find(|range| range.column_index == index && range.is_only_use);
            (range.and_then(|range| range.create_placeholder(row_group)))
                .or_else(|| context.cache.get_column(row_group.get_column_key(column)))
        };
        row_group.projection.columns.iter().enumerate().map(find_column).collect()
    }

    pub(crate) fn get_pruning_predicate(&self) -> Option<&PruningPredicate> {
        // The builder would spend long on a list that it then ignores.
        let is_long_list = |conjunct: &PhysicalExprRef| {
            conjunct
                .downcast_ref::<InListExpr>()
                .is_some_and(|list| list.len() > MAX_PRUNING_LIST_LENGTH)
        };
        let build_predicate = || {
            let conjuncts = split_conjunction(self.predicate.as_ref()?).into_iter();
            PruningPredicateBuilder::new()
                .with_file_schema(self.spec.schema.clone())
                .with_max_in_list_size(MAX_PRUNING_LIST_LENGTH)
                .build(conjunction_opt(
                    conjuncts
                        .filter(|conjunct| !is_long_list(conjunct))
                        .filter(|conjunct| has_only_ordered_casts(conjunct, &self.spec.schema))
                        .cloned(),
                )?)
        };
        self.pruning_predicate.get_or_init(build_predicate).as_deref()
    }

    pub(crate) fn get_projection(
        &self,
        split: &Split,
        schema: &Arc<FileSchema>,
        reads_keys: bool,
    ) -> Result<Arc<Projection>> {
        let output_count = self.spec.schema.fields().len();
        let constant_ids = || split.constants.iter().map(|(id, _)| id);
        let mut projections = self.projections.lock();
        let known = projections.iter().find(|known| {
            Arc::ptr_eq(&known.file_schema, schema)
                && (known.columns.len() > output_count) == reads_keys
                && known.constant_ids.iter().eq(constant_ids())
        });
        if let Some(projection) = known {
            return Ok(projection.clone());
        }
        let projection = Arc::new(run_decoder(&split.url, || {
            Projection::new(
                &self.spec,
                schema.clone(),
                constant_ids().copied().collect(),
                reads_keys,
            )
        })?);
        projections.push(projection.clone());
        Ok(projection)
    }
}

/// The progress of a scan through its splits. Row groups leave it in the order of the splits, unless
/// it has a sort bound.
#[derive(Clone)]
pub(crate) struct Loader {
    pub(crate) scan: Arc<SharedScan>,
    pub(crate) splits: Arc<[Split]>,
    pub(crate) read_counter: Option<ReadCounter>,
    pub(crate) sort_bound: Option<Arc<SortBound>>,
    /// Whether the replica of a split may be asked to load it.
    can_delegate: bool,
    opened_split_count: usize,
    /// How many splits to open at once. It is lower if their footers are large.
    round_split_count: usize,
    selected: VecDeque<SelectedRowGroup>,
    loaded: VecDeque<LoadedRowGroup>,
    loaded_bytes: u64,
}

impl Loader {
    pub(crate) fn new(scan: Arc<SharedScan>, mut splits: Vec<Split>) -> Self {
        let table_name: Arc<str> = scan.spec.table_name.as_str().into();
        let table_identity = scan.spec.table_identity.as_deref().map(Arc::from);
        for split in &mut splits {
            (split.table_name, split.table_identity) =
                (Some(table_name.clone()), table_identity.clone());
        }
        let (splits, selected, loaded) = (splits.into(), VecDeque::new(), VecDeque::new());
        Self {
            scan,
            splits,
            read_counter: None,
            sort_bound: None,
            can_delegate: true,
            opened_split_count: 0,
            round_split_count: MAX_CONCURRENT_REQUESTS,
            selected,
            loaded,
            loaded_bytes: 0,
        }
    }

    /// For a load on behalf of another node. Nodes that disagree on the replica must not ask each other.
    pub(crate) fn without_delegation(self) -> Self {
        Self { can_delegate: false, ..self }
    }

    /// Returns a loader that has loaded nothing, with the same counter.
    pub(crate) fn restart(&self, scan: Arc<SharedScan>, splits: Vec<Split>) -> Self {
        Self { read_counter: self.read_counter.clone(), ..Self::new(scan, splits) }
    }

    pub(crate) fn update_read_counts(&self, update: impl FnOnce(&mut ReadCounts)) {
        if let Some(counter) = &self.read_counter {
            counter.update_counts(update);
        }
    }

    /// Puts the row groups first that the sort bound is least likely to exclude.
    pub(crate) fn sort_row_groups(&mut self) {
        let Some(bound) = &self.sort_bound else { return };
        self.selected.make_contiguous().sort_by_cached_key(|it| bound.rank_row_group(it));
        self.loaded.make_contiguous().sort_by_cached_key(|it| bound.rank_row_group(&it.row_group));
    }

    /// Drops the row groups that the sort bound excludes.
    pub(crate) fn apply_sort_bound(&mut self) {
        let Some(bound) = self.sort_bound.clone() else { return };
        // Both queues are sorted.
        while self.selected.pop_back_if(|it| bound.excludes_row_group(it)).is_some() {}
        while let Some(loaded) =
            self.loaded.pop_back_if(|it| bound.excludes_row_group(&it.row_group))
        {
            self.loaded_bytes -= loaded.row_group.get_loaded_bytes();
        }
    }

    /// Returns whether row groups may remain to be loaded.
    pub(crate) fn has_input(&self) -> bool {
        !self.selected.is_empty() || self.opened_split_count < self.splits.len()
    }

    /// Loads row groups for as long as there is spare memory.
    pub(crate) async fn read_ahead(&mut self, context: &Arc<ScanContext>) -> Result<()> {
        while self.selected.is_empty() && self.has_input() && self.has_room(context, 0) {
            let opened_split_count = self.opened_split_count;
            self.selected = self.select_row_groups(context, Phase::Load).await?.into();
            if self.opened_split_count == opened_split_count {
                break;
            }
            self.load_selected(context, Phase::Load).await?;
        }
        Ok(())
    }

    /// Loads further row groups concurrently, with at most one round of footer reads. It may load
    /// none, if all were pruned. The loader is unusable if the future fails or is dropped.
    pub(crate) async fn load_row_groups(&mut self, context: &Arc<ScanContext>) -> Result<()> {
        if self.selected.is_empty() {
            self.selected = self.select_row_groups(context, Phase::Compute).await?.into();
            self.sort_row_groups();
            self.apply_sort_bound();
        }
        // A probe decodes, so it is not part of the read-ahead, which has no compute thread.
        if self.selected.front().is_some_and(|row_group| should_probe(&self.scan, row_group)) {
            let selected = mem::take(&mut self.selected);
            self.selected =
                probe_row_groups(context, &self.scan, &self.splits, selected).await?.into();
        }
        self.load_selected(context, Phase::Compute).await
    }

    fn has_room(&self, context: &ScanContext, size_bytes: u64) -> bool {
        self.loaded_bytes.saturating_add(size_bytes) < context.get_load_limit()
            && can_read_ahead(size_bytes)
    }

    /// Loads the selected row groups that have room, and in the compute phase at least one.
    async fn load_selected(&mut self, context: &Arc<ScanContext>, phase: Phase) -> Result<()> {
        let required_count = usize::from(phase == Phase::Compute);
        let mut row_groups = Vec::with_capacity(self.selected.len());
        while let Some(size_bytes) = self.selected.front().map(SelectedRowGroup::get_uncached_bytes)
            && (row_groups.len() < required_count || self.has_room(context, size_bytes))
            && let Some(mut row_group) =
                self.selected.pop_front_if(|it| !should_probe(&self.scan, it))
        {
            row_group.reservation = match row_groups.len() < required_count {
                true => {
                    Reservation::acquire(
                        context,
                        "a row group",
                        row_group.estimate_decoding_bytes(),
                    )
                    .await?
                }
                false => Reservation::new("a row group", size_bytes)?,
            };
            self.loaded_bytes = self.loaded_bytes.saturating_add(row_group.get_loaded_bytes());
            row_groups.push(row_group);
        }
        if let Some(disk_cache) = &context.disk_cache {
            let derived = context.derivations.predict_columns(self.scan.get_signatures());
            disk_cache.load_columns(context, &mut row_groups, &derived).await;
        }
        let delegated_spec = self.can_delegate.then(|| self.scan.spec.clone());
        let splits = self.splits.clone();
        self.loaded
            .extend(fetch_columns(context, delegated_spec, splits, row_groups, phase).await?);
        // Vectors from the disk have replaced chunks of another size.
        self.loaded_bytes = self.loaded.iter().map(|it| it.row_group.get_loaded_bytes()).sum();
        Ok(())
    }

    /// Returns the next loaded row group. Its [`SelectedRowGroup::get_loaded_bytes`] must not change.
    pub(crate) fn peek_row_group(&mut self) -> Option<&mut SelectedRowGroup> {
        self.loaded.front_mut().map(|loaded| &mut loaded.row_group)
    }

    /// Removes the next loaded row group.
    pub(crate) fn take_row_group(&mut self) -> Option<LoadedRowGroup> {
        let loaded = self.loaded.pop_front()?;
        self.loaded_bytes -= loaded.row_group.get_loaded_bytes();
        Some(loaded)
    }

    /// Opens more splits, in the compute phase at least one. Returns their row groups that may match.
    async fn select_row_groups(
        &mut self,
        context: &Arc<ScanContext>,
        phase: Phase,
    ) -> Result<Vec<SelectedRowGroup>> {
        let first_index = self.opened_split_count;
        let splits =
            &self.splits[first_index..self.splits.len().min(first_index + self.round_split_count)];
        if let Some(split) = splits.first() {
            context.authorize_scan(&self.scan.spec, split).await?;
        }
        let has_footer = |split| context.cache.has_footer(context.get_file_key(split));
        let files = if phase == Phase::Load || splits.iter().all(has_footer) {
            open_files(context, splits, usize::from(phase == Phase::Compute)).await?
        } else {
            let (owner, all) = (context.clone(), self.splits.clone());
            let range = first_index..first_index + splits.len();
            run_detached(context, async move { open_files(&owner, &all[range], 1).await }).await?
        };
        self.opened_split_count += files.len();
        self.round_split_count = MAX_CONCURRENT_REQUESTS.min(files.len() + files.len() / 4 + 1);

        let mut row_groups = Vec::with_capacity(files.len());
        let (mut size_checks, mut owned_count) = (Vec::new(), 0);
        for ((split, file), split_index) in splits.iter().zip(&files).zip(first_index..) {
            let abandon_file = |error: &Error| context.abandon_if_corrupt(split, error);
            let projection = self
                .scan
                .get_projection(split, &file.footer.schema, false)
                .inspect_err(abandon_file)?;
            let unconfirmed_error = check_footer(&self.scan.spec, split, &file.footer, &projection)
                .inspect_err(abandon_file)?;
            if let Some(error) = unconfirmed_error {
                size_checks.push(
                    check_file_size(context, split, &file.footer, error).inspect_err(abandon_file),
                );
            }
            let rows = file.key.with_constants(&split.constants);
            let indices = file.footer.list_row_groups(split).filter(|&index| {
                split
                    .restriction
                    .as_ref()
                    .is_none_or(|it| it.may_match(&file.footer, index, &projection))
            });
            row_groups.extend(indices.filter_map(|row_group_index| {
                owned_count += 1;
                let mut ranges = self.scan.get_predicate_ranges().iter();
                if !ranges.all(|it| it.may_match(&file.footer, row_group_index, &projection)) {
                    return None;
                }
                let mut row_group = SelectedRowGroup {
                    split_index,
                    file: file.key,
                    small_file: file.small_file.clone(),
                    file_bytes: 0,
                    pages: None,
                    matches: None,
                    clustered_rows: Vec::new(),
                    derived_columns: Vec::new(),
                    missing_indexes: Vec::new(),
                    is_probed: false,
                    disk_bytes: 0,
                    restored_bytes: 0,
                    max_chunk_bytes: u64::MAX,
                    reservation: file.file_reservation.clone(),
                    footer: file.footer.clone(),
                    key: RowGroupKey { file: rows, row_group_index },
                    cached_columns: Vec::new(),
                    shared_columns: Vec::new(),
                    projection: projection.clone(),
                    row_filter: None,
                };
                if !look_up_values(context, self.scan.get_value_conditions(), &mut row_group) {
                    return None;
                }
                row_group.cached_columns = self.scan.find_columns(context, split, &row_group);
                Some(row_group)
            }));
        }
        try_join_all(size_checks).await?;
        // Filtering cached vectors costs less than preparing to prune them.
        if !row_groups.iter().all(SelectedRowGroup::is_cached)
            && let Some(predicate) = self.scan.get_pruning_predicate()
        {
            prune_row_groups(predicate, &mut row_groups);
        }
        look_up_on_disk(context, self.scan.get_value_conditions(), &mut row_groups).await;
        for row_group in row_groups.iter_mut().filter(|it| !it.clustered_rows.is_empty()) {
            let split = &self.splits[row_group.split_index];
            row_group.cached_columns = self.scan.find_columns(context, split, row_group);
        }
        self.update_read_counts(|counts| counts.row_group_count += owned_count as u64);
        context.counters.pruned_row_groups.increment((owned_count - row_groups.len()) as u64);
        apply_row_masks(&self.splits, &mut row_groups);
        add_row_filters(context, &self.scan, &self.splits, &mut row_groups).await?;
        for row_group in &mut row_groups {
            if row_group.row_filter.as_ref().is_some_and(|filter| filter.reads_keys()) {
                let split = &self.splits[row_group.split_index];
                row_group.projection =
                    self.scan.get_projection(split, &row_group.footer.schema, true)?;
                row_group.cached_columns = self.scan.find_columns(context, split, row_group);
            }
        }
        load_blocks(context, &mut row_groups).await;
        apply_indexes(context, &self.scan, &self.splits, &mut row_groups).await;
        for row_groups in
            row_groups.chunk_by_mut(|left, right| left.split_index == right.split_index)
        {
            join_concurrent_scans(context, &self.splits[row_groups[0].split_index], row_groups);
        }
        Ok(row_groups)
    }
}

/// Gets the missing columns of `row_groups` from peers, or else their chunks from the store. See
/// [`load_peer_columns`] for `delegated_spec`.
pub(crate) async fn fetch_columns(
    context: &Arc<ScanContext>,
    delegated_spec: Option<Arc<ScanSpec>>,
    splits: Arc<[Split]>,
    mut row_groups: Vec<SelectedRowGroup>,
    phase: Phase,
) -> Result<Vec<LoadedRowGroup>> {
    let is_complete = row_groups.iter().all(|it| it.list_missing_columns().next().is_none());
    let owner = context.clone();
    let fetch = async move {
        load_peer_columns(&owner, delegated_spec.as_deref(), &splits, &mut row_groups).await;
        load_chunks(&owner, &splits, row_groups).await
    };
    match phase == Phase::Load || is_complete {
        true => fetch.await,
        false => run_detached(context, fetch).await,
    }
}

/// Shares with other scans what the `row_groups` of `split` did not find in the cache.
fn join_concurrent_scans(
    context: &ScanContext,
    split: &Split,
    row_groups: &mut [SelectedRowGroup],
) {
    let mut small_file = row_groups[0].small_file.clone();
    let (mut small_file_bytes, mut footer_bytes) =
        (split.file_size, row_groups[0].footer.memory_bytes as u64);
    for row_group in row_groups.iter_mut().rev() {
        row_group.share_columns(context);
        row_group.small_file = None;
        row_group.file_bytes = mem::take(&mut footer_bytes);
        if row_group.list_required_chunks().next().is_some() {
            small_file = small_file.or_else(|| context.share_small_file(row_group.file, split));
            row_group.small_file = small_file.clone();
            row_group.file_bytes +=
                small_file.as_ref().map_or(0, |_| mem::take(&mut small_file_bytes));
            row_group.choose_streamed_chunks(context.get_load_limit());
            let keys = row_group
                .list_missing_columns()
                .map(|(_, column)| row_group.get_column_key(column));
            row_group.disk_bytes =
                keys.filter_map(|key| context.disk_cache.as_ref()?.get_column_bytes(key)).sum();
        }
    }
}
