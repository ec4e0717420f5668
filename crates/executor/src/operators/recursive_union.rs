//! The `UNION` of a recursive query whose equal values can differ in their bytes, as `1.5` and `1.50` do.
//!
//! DataFusion compares whole rows. Here it runs `UNION ALL`, and both terms drop the rows that are not new.

use std::fmt;
use std::sync::{Arc, Mutex};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use futures::StreamExt;
use itertools::Itertools;
use shoal_functions::decimals::contains_numeric;
use shoal_functions::nested::canonicalize_values;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};

/// Keeps the rows of one term that neither term has returned before.
pub(crate) struct NewRowFilter {
    /// Each execution of the first term replaces them.
    seen_rows: Arc<Mutex<Option<SeenRows>>>,
    is_first_term: bool,
}

struct SeenRows {
    keys: Box<dyn GroupValues>,
    reservation: MemoryReservation,
}

impl NewRowFilter {
    /// Returns `plan`, with this filter on both terms if it is a recursive `UNION` of a `numeric`.
    pub(crate) fn wrap_terms(plan: PlanRef) -> Result<PlanRef> {
        let schema = plan.schema();
        let Some(query) = plan.downcast_ref::<RecursiveQueryExec>().filter(|it| {
            it.is_distinct() && schema.fields().iter().any(|it| contains_numeric(it.data_type()))
        }) else {
            return Ok(plan);
        };
        let seen_rows = Arc::default();
        let wrap_term = |term: &PlanRef, is_first_term| {
            let filter = Self { seen_rows: Arc::clone(&seen_rows), is_first_term };
            OperatorExec::create_plan(filter, vec![Arc::clone(term)], term.schema())
        };
        let first = wrap_term(query.static_term(), true);
        let second = wrap_term(query.recursive_term(), false);
        let name = query.name().to_owned();
        Ok(Arc::new(RecursiveQueryExec::try_new(name, schema, first, second, false)?))
    }
}

impl SeenRows {
    fn select_new_rows(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let keys: Vec<_> = batch.columns().iter().map(canonicalize_values).try_collect()?;
        let (first_index, mut group_indexes) = (self.keys.len(), Vec::new());
        self.keys.intern(&keys, &mut group_indexes)?;
        self.reservation.try_resize(self.keys.size())?;
        // The indexes of one batch's new groups need not be in the order of its rows.
        let mut is_unseen = vec![true; self.keys.len() - first_index];
        let is_new = group_indexes.into_iter().map(|index| {
            index.checked_sub(first_index).is_some_and(|it| std::mem::take(&mut is_unseen[it]))
        });
        Ok(filter_record_batch(batch, &BooleanArray::from(is_new.collect_vec()))?)
    }
}

impl StreamOperator for NewRowFilter {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let seen_rows = Arc::clone(&self.seen_rows);
        if self.is_first_term {
            let fields = schema.fields().iter().map(|it| it.as_ref().clone().with_nullable(true));
            let schema = Arc::new(Schema::new(fields.collect_vec()));
            *seen_rows.lock().expect("no holder of the lock panics") = Some(SeenRows {
                keys: new_group_values(schema, &GroupClustering::None)?,
                reservation: MemoryConsumer::new("RecursiveQueryHashTable")
                    .register(context.memory_pool()),
            });
        }
        let select_new_rows = move |batch: Result<RecordBatch>| {
            let mut seen_rows = seen_rows.lock().expect("no holder of the lock panics");
            seen_rows.as_mut().expect("the first term runs first").select_new_rows(&batch?)
        };
        Ok(inputs[0].execute(0, context)?.map(select_new_rows).boxed())
    }
}

impl fmt::Display for NewRowFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("NewRowFilter")
    }
}
