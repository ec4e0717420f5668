//! Evaluates any filter whose columns all have one value in a file, as partition columns do.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use rustc_hash::FxHashMap;
use shoal_scan::{Constant, get_field_id};

/// One conjunct of a scan's filters.
pub(crate) struct PartitionFilter {
    /// It refers to the columns of `schema`.
    condition: PhysicalExprRef,
    schema: SchemaRef,
    field_ids: Vec<i32>,
    outcomes: FxHashMap<PartitionKey, bool>,
}

/// A hash of the values.
#[derive(PartialEq, Eq, Hash)]
struct PartitionKey(u128);

impl PartitionFilter {
    /// Returns `None` if `condition` reads a column that cannot be a partition. Unless
    /// `are_all_values_exact`, neither can a timestamp, which some Iceberg writers shift or round, nor a
    /// float, whose partition has the NaNs and zeros of both signs.
    pub(crate) fn new(
        condition: &PhysicalExprRef,
        schema: &Schema,
        are_all_values_exact: bool,
    ) -> Option<Self> {
        let indices = Vec::from_iter(collect_columns(condition).iter().map(Column::index));
        let schema = Arc::new(schema.project(&indices).ok()?);
        let field_ids = schema.fields().iter().map(|field| match field.data_type() {
            DataType::Timestamp(..) | DataType::Float32 | DataType::Float64
                if !are_all_values_exact =>
            {
                None
            }
            _ => get_field_id(field),
        });
        let field_ids = field_ids.collect::<Option<_>>()?;
        let renumbered = condition.clone().transform_up(|node| {
            let Some(column) = node.downcast_ref::<Column>() else {
                return Ok(Transformed::no(node));
            };
            Ok(Transformed::yes(Arc::new(Column::new_with_schema(column.name(), &schema)?) as _))
        });
        Some(Self {
            condition: renumbered.ok()?.data,
            schema,
            field_ids,
            outcomes: Default::default(),
        })
    }

    /// Returns `false` if the filter is false or NULL for a file with these `constants`.
    pub(crate) fn may_match(&mut self, constants: &[(i32, Constant)]) -> bool {
        let find_value = |id: &i32| constants.iter().find(|it| it.0 == *id).map(|it| &it.1);
        let Some(values) = self.field_ids.iter().map(find_value).collect::<Option<Vec<_>>>() else {
            return true;
        };
        let evaluate = || {
            let columns = (values.iter().zip(self.schema.fields()))
                .map(|(value, field)| value.to_scalar(field.data_type())?.to_array().ok());
            let batch = RecordBatch::try_new(self.schema.clone(), columns.collect::<Option<_>>()?);
            let outcome = self.condition.evaluate(&batch.ok()?).ok()?.into_array(1).ok()?;
            Some(outcome.as_boolean_opt()?.true_count() > 0)
        };
        // After an error the file is read, and its rows decide whether the query fails.
        *self.outcomes.entry(compute_key(&values)).or_insert_with(|| evaluate().unwrap_or(true))
    }
}

fn compute_key(values: &[&Constant]) -> PartitionKey {
    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
    std::hash::Hash::hash(values, &mut hasher);
    PartitionKey(hasher.digest128())
}
