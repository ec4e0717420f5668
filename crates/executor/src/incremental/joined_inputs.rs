//! Follows the changes of the other stages' outputs that a stage joins with its scan.
//!
//! As with a joined table, a probe row whose matches have changed is removed and added again.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use itertools::Itertools;
use shoal_core::TestSwitch;
use shoal_planner::{Exchange, JoinedInput, PlanRef, RowSource, cast_batch};
use shoal_scan::{KeySet, ScanContext, Split, TableScanExec};
use shoal_vector::VectorBatch;

use super::create_fallback_error;
use super::joined_tables::BUILD_ROWS_PER_LOOKUP;
use super::keyed_rows::{KeyHashes, KeyedRows, cancel_equal_rows, hash_columns};
use super::outputs::{KeyedOutput, StageOutputs};
use super::row_sets::count_masked_rows;

/// A smaller build side costs less than reading the keys of the probe rows.
const MIN_SELECTED_ROW_COUNT: u64 = 2000;

/// The output of a [`JoinedInput`] in one run, by its key. Its rows may have further columns.
pub(super) type InputRows = Vec<KeyedRows>;

/// A joined input of one run of a stage.
pub(super) struct FollowedInput<'a> {
    pub(super) input: JoinedInput,
    pub(super) rows: InputRows,
    /// The stage's own output, if it has the same `rows`.
    output: Option<&'a KeyedOutput>,
}

impl<'a> FollowedInput<'a> {
    pub(super) fn new(input: JoinedInput, outputs: &'a StageOutputs) -> Result<Self> {
        let has_key = |output: &&KeyedOutput| {
            output.parts.iter().all(|part| part.get_key_columns() == [input.key_index])
        };
        let output = outputs.get_keyed_output(input.stage).filter(has_key);
        let rows = match output {
            Some(output) => output.parts.clone(),
            None => {
                let mut rows = KeyedRows::new([input.key_index]);
                let batches = outputs.read_rows(input.stage)?;
                let batches = batches.iter().map(|it| cast_batch(it.clone(), &input.schema));
                rows.insert_rows(batches.try_collect()?)?;
                vec![rows]
            }
        };
        Ok(Self { input, rows, output })
    }

    /// Returns the keys whose rows differ from those of the `earlier` run. Fails if one is NULL and a
    /// join may match it, since such probe rows are not looked up.
    pub(super) fn find_changed_keys(&self, earlier: &InputRows) -> Result<Vec<i64>> {
        let is_earlier = |parts: &[KeyedRows]| {
            parts.len() == earlier.len()
                && zip(parts, earlier).all(|(it, other)| it.is_copy_of(other))
        };
        if is_earlier(&self.rows) {
            return Ok(Vec::new());
        }
        let changes = self.output.and_then(|it| it.changes.as_ref()).filter(|it| is_earlier(&it.0));
        let hashes = changes.map(|(_, hashes)| KeyHashes::from_iter(hashes.iter().copied()));
        let [removed, added] = [earlier, &self.rows].map(|parts| {
            let rows = self.select_rows(parts, hashes.as_ref())?;
            let batches: Vec<_> = rows.iter().map(VectorBatch::to_batch).try_collect()?;
            Result::<_>::Ok(
                concat_batches(&self.input.schema, &batches)?.project(&self.input.read_columns)?,
            )
        });
        let key_index = self.input.read_columns.partition_point(|&it| it < self.input.key_index);
        let mut keys = Vec::new();
        for rows in cancel_equal_rows([&removed?, &added?])? {
            let column = cast(rows.column(key_index), &DataType::Int64)?;
            if column.null_count() > 0 && self.input.matches_nulls {
                return Err(create_fallback_error("the matches of a NULL key have changed"));
            }
            keys.extend(column.as_primitive::<Int64Type>().iter().flatten());
        }
        Ok(keys)
    }

    /// Returns `plan` with those of `rows` that the masked `splits` of the tasks' `scan` may match.
    pub(super) async fn assign_rows(
        &self,
        plan: PlanRef,
        rows: &InputRows,
        (context, scan): (&Arc<ScanContext>, &TableScanExec),
        splits: &[Split],
    ) -> Result<PlanRef> {
        let row_count = rows.iter().map(KeyedRows::count_rows).sum::<usize>() as u64;
        let mut hashes = None;
        if row_count
            > (BUILD_ROWS_PER_LOOKUP * count_masked_rows(splits)).max(MIN_SELECTED_ROW_COUNT)
            || TestSwitch::ForceIncremental.is_enabled()
        {
            let mut keys = vec![None];
            for &key_index in &self.input.probe_key_indices {
                let values = KeySet::read_keys(context, scan, key_index, splits.to_vec()).await?;
                keys.extend(values.into_iter().map(Some));
            }
            let key_type = self.input.schema.field(self.input.key_index).data_type();
            let keys: ArrayRef = cast(&Int64Array::from(keys), key_type)?;
            hashes =
                Some(KeyHashes::from_iter(hash_columns(std::slice::from_ref(&keys), keys.len())));
        }
        let rows = RowSource::Coded(self.select_rows(rows, hashes.as_ref())?.into());
        let load_leaf = |leaf: PlanRef| {
            let input = Exchange::from_plan(&leaf).map(Exchange::get_input);
            Ok(match input.filter(|it| it.stage == self.input.stage) {
                Some(it) => {
                    Transformed::yes(Exchange::create_leaf(it, leaf.schema(), Some(rows.clone())))
                }
                None => Transformed::no(leaf),
            })
        };
        plan.transform_up(load_leaf).data()
    }

    /// Returns the rows whose key has one of `hashes`, or all without those, in the exchange's schema.
    fn select_rows(
        &self,
        parts: &InputRows,
        hashes: Option<&KeyHashes>,
    ) -> Result<Vec<VectorBatch>> {
        let parts = parts.iter().map(|part| match hashes {
            Some(hashes) => part.select_rows(hashes),
            None => part.select_bucket(0, 1),
        });
        let project_rows = |rows: Result<VectorBatch>| {
            let rows = rows?;
            let columns = rows.get_columns()[..self.input.schema.fields().len()].to_vec();
            Ok(VectorBatch::try_new(Arc::clone(&self.input.schema), columns, rows.get_row_count())?)
        };
        parts.flatten_ok().map(project_rows).collect()
    }
}
