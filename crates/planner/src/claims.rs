//! Checks on the rows what each operator claims of them, under [`TestSwitch::CheckClaims`].
//!
//! A false claim fails the query if Shoal relies on it. DataFusion's other inferences are hidden
//! from every operator that could act on them, so a false one is only logged.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::kernels::cmp;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Constraint, Result, ScalarValue, Statistics, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateOutputMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use datafusion::physical_plan::{ExecutionPlanProperties, displayable};
use datafusion_proto::protobuf::FileScanExecConf;
use futures::StreamExt;
use itertools::Itertools;
use prost::Message;
use shoal_core::TestSwitch;
use shoal_scan::TableScanExec;
use shoal_sql::derive_trusted_ordering;
use xxhash_rust::xxh3::xxh3_128;

use crate::PlanRef;
use crate::codec::decode_protobuf;
use crate::nesting::run_with_stack;
use crate::operators::{BatchStream, Concat, OperatorExec, StreamOperator};

/// Returns `plan` with a check above each operator.
pub fn add_claim_checks(plan: &PlanRef) -> Result<PlanRef> {
    let add_checks = |child| run_with_stack(|| add_claim_checks(child));
    let children = plan.children().into_iter().map(add_checks).try_collect()?;
    let statistics = compute_statistics(plan)?;
    let operator = CheckClaims {
        operator: displayable(plan.as_ref()).one_line().to_string(),
        trusted_claims: list_trusted_claims(plan, &statistics),
        inferred_claims: list_inferred_claims(plan, &statistics),
    };
    let input = replace_children_if_necessary(Arc::clone(plan), children)?;
    Ok(OperatorExec::create_replacement(operator, vec![input], plan))
}

/// Returns the statistics of `plan` if it is a scan and claims are checked. Otherwise workers do not
/// need them.
pub(crate) fn encode_scan_ranges(plan: &PlanRef) -> Result<Vec<u8>> {
    if !(TestSwitch::CheckClaims.is_enabled() && plan.is::<TableScanExec>()) {
        return Ok(Vec::new());
    }
    let statistics = Some(compute_statistics(plan)?.as_ref().into());
    // datafusion-proto exports the message for statistics only as a field of this one.
    Ok(FileScanExecConf { statistics, ..Default::default() }.encode_to_vec())
}

/// Returns `plan` with the statistics of [`encode_scan_ranges`].
pub(crate) fn decode_scan_ranges(plan: PlanRef, encoded: &[u8]) -> Result<PlanRef> {
    let FileScanExecConf { statistics, .. } = decode_protobuf(encoded)?;
    let Some((scan, statistics)) = plan.downcast_ref::<TableScanExec>().zip(statistics) else {
        return Ok(plan);
    };
    let (spec, predicate) = (Arc::clone(scan.get_spec()), scan.get_predicate().cloned());
    let statistics = Statistics::try_from(&statistics)?;
    let copy = TableScanExec::new(spec, predicate, scan.get_splits().to_vec(), statistics);
    Ok(Arc::new(if scan.is_indexed() { copy.into_indexed() } else { copy }))
}

fn compute_statistics(plan: &PlanRef) -> Result<Arc<Statistics>> {
    StatisticsContext::new().compute_arc(plan, &StatisticsArgs::new())
}

#[derive(Clone)]
enum Claim {
    Sorted(Vec<PhysicalSortExpr>),
    Unique(Vec<PhysicalExprRef>),
    Constant(PhysicalExprRef),
    Equal(PhysicalExprRef, PhysicalExprRef),
    Range(PhysicalExprRef, ScalarValue, ScalarValue),
}

fn list_trusted_claims(plan: &PlanRef, statistics: &Statistics) -> Vec<Claim> {
    if plan.is::<TableScanExec>() || plan.is::<OperatorExec<Concat>>() {
        return list_inferred_claims(plan, statistics);
    }
    match plan.downcast_ref::<AggregateExec>() {
        Some(aggregate) if aggregate.mode().output_mode() == AggregateOutputMode::Final => {
            vec![Claim::Unique(aggregate.output_group_expr())]
        }
        _ => vec![Claim::Sorted(derive_trusted_ordering(plan))],
    }
}

fn list_inferred_claims(plan: &PlanRef, statistics: &Statistics) -> Vec<Claim> {
    let (properties, schema) = (plan.equivalence_properties(), plan.schema());
    let create_column =
        |index: usize| Arc::new(Column::new(schema.field(index).name(), index)) as PhysicalExprRef;
    let mut claims =
        properties.oeq_class().iter().map(|it| Claim::Sorted(it.to_vec())).collect_vec();
    for Constraint::PrimaryKey(indexes) | Constraint::Unique(indexes) in &**properties.constraints()
    {
        claims.push(Claim::Unique(indexes.iter().copied().map(create_column).collect()));
    }
    claims.extend(properties.constants().into_iter().map(|it| Claim::Constant(it.expr)));
    for class in properties.eq_group().iter() {
        claims.extend(
            class.iter().cloned().tuple_windows().map(|(left, right)| Claim::Equal(left, right)),
        );
    }
    for (index, column) in statistics.column_statistics.iter().enumerate() {
        if let Some((minimum, maximum)) =
            column.min_value.get_value().zip(column.max_value.get_value())
        {
            claims.push(Claim::Range(create_column(index), minimum.clone(), maximum.clone()));
        }
    }
    claims
}

impl fmt::Display for Claim {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Sorted(keys) => write!(formatter, "ordering ({})", keys.iter().format(", ")),
            Self::Unique(keys) => write!(formatter, "key ({})", keys.iter().format(", ")),
            Self::Constant(value) => write!(formatter, "constant {value}"),
            Self::Equal(left, right) => write!(formatter, "equality {left} = {right}"),
            Self::Range(value, minimum, maximum) => {
                write!(formatter, "range {minimum} <= {value} <= {maximum}")
            }
        }
    }
}

/// The check of one claim in one execution.
struct ClaimCheck {
    claim: Claim,
    previous_row: Option<Vec<u8>>,
    row_digests: HashSet<u128>,
}

impl ClaimCheck {
    fn new(claim: &Claim) -> Self {
        Self { claim: claim.clone(), previous_row: None, row_digests: HashSet::new() }
    }

    /// Returns whether the claim still holds after `batch`.
    fn check_batch(&mut self, batch: &RecordBatch) -> Result<bool> {
        Ok(match &self.claim {
            Claim::Sorted(keys) => self.check_neighbours(&encode_rows(keys, batch)?, <[u8]>::le),
            Claim::Constant(value) => {
                self.check_neighbours(&encode_values([value], batch)?, <[u8]>::eq)
            }
            Claim::Unique(keys) => encode_values(keys, batch)?
                .iter()
                .all(|row| self.row_digests.insert(xxh3_128(row.data()))),
            Claim::Equal(left, right) => {
                encode_values([left], batch)?.iter().eq(&encode_values([right], batch)?)
            }
            Claim::Range(value, minimum, maximum) => {
                let values = value.evaluate(batch)?.into_array(batch.num_rows())?;
                minimum <= maximum
                    && cmp::lt(&values, &minimum.to_scalar()?)?.true_count() == 0
                    && cmp::gt(&values, &maximum.to_scalar()?)?.true_count() == 0
            }
        })
    }

    fn check_neighbours(&mut self, rows: &Rows, is_valid: fn(&[u8], &[u8]) -> bool) -> bool {
        rows.iter().all(|row| {
            let previous_row = self.previous_row.replace(row.data().to_vec());
            previous_row.is_none_or(|previous_row| is_valid(&previous_row, row.data()))
        })
    }
}

/// Returns the rows of `keys` as byte strings that compare as the keys do.
fn encode_rows(keys: &[PhysicalSortExpr], batch: &RecordBatch) -> Result<Rows> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for key in keys {
        let column = key.evaluate_to_sort_column(batch)?.values;
        fields.push(SortField::new_with_options(column.data_type().clone(), key.options));
        columns.push(column);
    }
    Ok(RowConverter::new(fields)?.convert_columns(&columns)?)
}

fn encode_values<'a>(
    values: impl IntoIterator<Item = &'a PhysicalExprRef>,
    batch: &RecordBatch,
) -> Result<Rows> {
    encode_rows(
        &values.into_iter().cloned().map(PhysicalSortExpr::new_default).collect_vec(),
        batch,
    )
}

struct CheckClaims {
    operator: String,
    trusted_claims: Vec<Claim>,
    inferred_claims: Vec<Claim>,
}

impl StreamOperator for CheckClaims {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let [mut trusted_checks, mut inferred_checks] =
            [&self.trusted_claims, &self.inferred_claims]
                .map(|claims| claims.iter().map(ClaimCheck::new).collect_vec());
        let operator = self.operator.trim_end().to_owned();
        let check_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            for check in &mut trusted_checks {
                if !check.check_batch(&batch)? {
                    return internal_err!("the trusted {} is false for {operator}", check.claim);
                }
            }
            // An expression of a claim can fail on rows for which the query never evaluates it.
            for check in
                inferred_checks.extract_if(.., |it| matches!(it.check_batch(&batch), Ok(false)))
            {
                tracing::warn!("the inferred {} is false for {operator}", check.claim);
            }
            Ok(batch)
        };
        Ok(inputs[0].execute(0, context)?.map(check_batch).boxed())
    }
}

impl fmt::Display for CheckClaims {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("CheckClaims")
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int32Array};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::physical_expr::expressions::lit;
    use datafusion::physical_plan::common::collect;
    use futures::FutureExt;

    use super::*;

    fn create_batch(values: &[i32]) -> RecordBatch {
        let column: ArrayRef = Arc::new(Int32Array::from(values.to_vec()));
        RecordBatch::try_from_iter([("k", column)]).unwrap()
    }

    #[test]
    fn violation_is_found_across_batches() {
        let column: PhysicalExprRef = Arc::new(Column::new("k", 0));
        for (claim, valid_values, invalid_value) in [
            (Claim::Sorted(vec![PhysicalSortExpr::new_default(column.clone())]), [1, 3], 2),
            (Claim::Unique(vec![column.clone()]), [1, 3], 1),
            (Claim::Constant(column.clone()), [1, 1], 2),
            (Claim::Equal(column.clone(), lit(1)), [1, 1], 2),
            (Claim::Range(column, 1.into(), 3.into()), [1, 3], 4),
        ] {
            let mut check = ClaimCheck::new(&claim);
            assert!(check.check_batch(&create_batch(&valid_values)).unwrap(), "{claim}");
            assert!(!check.check_batch(&create_batch(&[invalid_value])).unwrap(), "{claim}");
        }
    }

    #[test]
    fn false_trusted_claim_fails_the_query() {
        let (rows, key) = (create_batch(&[2, 1]), Arc::new(Column::new("k", 0)));
        let (schema, ordering) = (rows.schema(), [PhysicalSortExpr::new_default(key)].into());
        let input = MemorySourceConfig::try_new_exec(&[vec![rows]], schema.clone(), None).unwrap();
        let plan = OperatorExec::create_sorted_plan(Concat, vec![input], schema, Some(ordering));
        let batches = add_claim_checks(&plan).unwrap().execute(0, Arc::default()).unwrap();
        let error = collect(batches).now_or_never().unwrap().unwrap_err();
        assert!(error.to_string().contains("the trusted ordering (k@0 ASC) is false"), "{error}");
    }
}
