//! The ranks, `lag` and `lead`, over rows that are sorted by partition and order.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::UInt64Array;
use arrow::datatypes::Schema;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::PhysicalExprRef;
use shoal_scan::RowExpression;
use shoal_vector::{Vector, VectorBatch, with_codes};

use super::grouping::identify_values;
use super::{compile_expression, compile_expressions, evaluate};
use crate::{check_preemption, create_fallback_error};

/// A window function that depends only on the positions of rows.
#[derive(Clone)]
#[expect(missing_docs, reason = "the ranks are named after their SQL functions")]
pub enum PositionalFunction<E = PhysicalExprRef> {
    RowNumber,
    Rank,
    DenseRank,
    /// The `value` of the row at `offset` from the current one, or `default` beyond the partition.
    Shift {
        value: E,
        offset: isize,
        default: ScalarValue,
    },
}

pub(super) struct Window {
    partition_keys: Vec<RowExpression>,
    order_keys: Vec<RowExpression>,
    functions: Vec<PositionalFunction<RowExpression>>,
}

impl Window {
    pub(super) fn compile(
        partition_keys: &[PhysicalExprRef],
        order_keys: &[PhysicalExprRef],
        functions: &[PositionalFunction],
        input: &Schema,
    ) -> Result<Self> {
        use PositionalFunction::{DenseRank, Rank, RowNumber, Shift};
        let compile_function = |function: &PositionalFunction| {
            Ok(match function {
                RowNumber => RowNumber,
                Rank => Rank,
                DenseRank => DenseRank,
                Shift { value, offset, default } if default.is_null() => {
                    let value = compile_expression(value, input)?;
                    Shift { value, offset: *offset, default: default.clone() }
                }
                Shift { .. } => return Err(create_fallback_error("lag or lead has a default")),
            })
        };
        Ok(Self {
            partition_keys: compile_expressions(partition_keys, input)?,
            order_keys: compile_expressions(order_keys, input)?,
            functions: functions.iter().map(compile_function).collect::<Result<_>>()?,
        })
    }

    pub(super) fn compute_results(&self, rows: &VectorBatch) -> Result<Vec<Vector>> {
        let mut partition_starts = vec![false; rows.get_row_count()];
        partition_starts[0] = true;
        mark_changes(&mut partition_starts, &self.partition_keys, rows)?;
        let mut rank_starts = partition_starts.clone();
        mark_changes(&mut rank_starts, &self.order_keys, rows)?;
        // `update` gets the previous result in the partition, the row number and whether the rank changes.
        let scan_rows = |update: fn(u64, u64, bool) -> u64| {
            let (mut result, mut row_number) = (0, 0);
            let results = zip(&partition_starts, &rank_starts).map(|(&is_first, &is_new_rank)| {
                row_number = row_number * u64::from(!is_first) + 1;
                result = update(result * u64::from(!is_first), row_number, is_new_rank);
                result
            });
            Vector::Plain(Arc::new(UInt64Array::from(Vec::from_iter(results))))
        };
        let compute_result = |function: &PositionalFunction<RowExpression>| {
            check_preemption()?;
            Ok(match function {
                PositionalFunction::RowNumber => scan_rows(|_, row_number, _| row_number),
                PositionalFunction::Rank => {
                    scan_rows(|rank, row_number, is_new| if is_new { row_number } else { rank })
                }
                PositionalFunction::DenseRank => {
                    scan_rows(|rank, _, is_new| rank + u64::from(is_new))
                }
                PositionalFunction::Shift { value, offset, .. } => {
                    shift_values(&evaluate(value, rows)?, *offset, &partition_starts)?
                }
            })
        };
        self.functions.iter().map(compute_result).collect()
    }
}

/// Sets `changes` for each of `rows` that differs in `keys` from the one before it.
fn mark_changes(changes: &mut [bool], keys: &[RowExpression], rows: &VectorBatch) -> Result<()> {
    for key in keys {
        with_codes!(&identify_values(&evaluate(key, rows)?)?.0, |codes| {
            let pairs = zip(&mut changes[1..], zip(&codes[1..], &codes[..]));
            pairs.for_each(|(is_change, (code, previous))| *is_change |= code != previous);
        });
    }
    Ok(())
}

/// Returns for each row the value at `offset` from it, or NULL if that is in another partition.
fn shift_values(values: &Vector, offset: isize, partition_starts: &[bool]) -> Result<Vector> {
    let mut partition_count = 0_u32;
    let partitions = Vec::from_iter(partition_starts.iter().map(|&is_first| {
        partition_count += u32::from(is_first);
        partition_count
    }));
    let find_source = |(row, partition): (usize, &u32)| {
        let source = row.wrapping_add_signed(offset);
        let is_valid = partitions.get(source) == Some(partition);
        (std::hint::select_unpredictable(is_valid, source, row) as u32, is_valid)
    };
    let (sources, validity): (Vec<_>, Vec<_>) =
        partitions.iter().enumerate().map(find_source).unzip();
    Ok(values.take_rows(&sources.into())?.clear_rows(&validity)?)
}
