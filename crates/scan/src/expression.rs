//! Evaluates DataFusion's expressions on vectors.
//!
//! No function is written twice, apart from the operators of `integer_expression`. Speed comes from calling DataFusion on fewer rows, once for each
//! distinct value of a column or combination of conditions, or not at all, because the result for a segment is cached.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr,
    Literal, NegativeExpr, NotExpr, TryCastExpr, lit,
};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion_proto::physical_plan::DefaultPhysicalExtensionCodec;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use prost::Message;
use shoal_core::TestSwitch;
use shoal_functions::fallibility::can_physical_expr_fail;
use shoal_functions::monotonicity::Disorder;
use shoal_functions::strings::CONCATENATE;
use shoal_vector::{Codes, Values, Vector};

use crate::cache::compute_hash;
use crate::filter::intersect_ranges;
use crate::fixed_comparisons::use_fixed_comparisons;
use crate::integer_expression::{evaluate_integers, has_integer_nodes, parse_epoch_difference};
use crate::joint_domain::evaluate_combinations;
use crate::ranges::{contains_range, parse_column_range};
use crate::step_function::{evaluate_steps, find_step_disorder};
use crate::{ScanContext, ScanSpec, Segment};

/// Evaluating on a column's domain pays if the column has this many times more rows.
const MIN_ROWS_PER_CODE: usize = 2;
/// If fewer than one in this many rows are needed, a cached result would take too many queries to pay.
const MAX_ROWS_PER_NEEDED_ROW: usize = 128;
/// A compiled expression that is still in use after this long counts as recurring.
const FIRST_USE_PERIOD: Duration = Duration::from_secs(2);
/// A larger expression is not compiled, which also bounds the depth of recursion.
const MAX_NODE_COUNT: usize = 2048;
/// A larger expression is not split, because each level of nested conditions is compiled again.
const MAX_SPLIT_NODE_COUNT: usize = 96;
/// For fewer rows, the fixed costs of the parts exceed the gain.
const MIN_SPLIT_ROW_COUNT: usize = 512;

/// A function of some columns of one row.
///
/// It may be evaluated on rows or values that the query never reaches. An error therefore means
/// only that the caller must compute the result in another way.
#[derive(Debug)]
pub struct RowExpression {
    /// It refers to the columns in `schema`.
    expression: PhysicalExprRef,
    schema: SchemaRef,
    input_indices: Vec<usize>,
    /// It is `None` unless the expression is a step function.
    step_disorder: Option<Disorder>,
    /// An equivalent expression that [`evaluate_integers`] may support.
    integer_form: Option<PhysicalExprRef>,
    /// It must not be evaluated for values that no row has, or that a `CASE` excludes.
    has_unbounded_call: bool,
    is_splittable: bool,
    split_form: OnceLock<Option<Box<SplitExpression>>>,
}

/// An expression as a function of its conditions, its differences of timestamps and its other
/// columns. A condition has at most three values, so conditions have few combinations even if their
/// columns have many.
#[derive(Debug)]
struct SplitExpression {
    /// They refer to the inputs of the original expression.
    parts: Vec<RowExpression>,
    /// It refers to `parts`.
    root: RowExpression,
}

impl SplitExpression {
    /// Returns `None` if all parts would be columns, or if one has an unbounded call.
    fn new(expression: &PhysicalExprRef, schema: &Schema) -> Option<Box<Self>> {
        let (mut parts, mut fields) = (Vec::<PhysicalExprRef>::new(), Vec::new());
        let mut replace_part = |node: PhysicalExprRef| {
            let data_type = node.data_type(schema)?;
            let is_condition = data_type == DataType::Boolean && !node.is::<Literal>();
            if !(is_condition || node.is::<Column>() || parse_epoch_difference(&node).is_some()) {
                return Ok(Transformed::no(node));
            }
            let is_same = |part: &PhysicalExprRef| node.is::<Column>() && part.eq(&node);
            let index = parts.iter().position(is_same).unwrap_or_else(|| {
                parts.push(node);
                fields.push(Arc::new(Field::new("", data_type, true)));
                parts.len() - 1
            });
            Ok(Transformed::yes(Arc::new(Column::new("", index)) as _))
        };
        let root = expression.clone().map_children(|it| it.transform_down(&mut replace_part));
        let root = root.ok().filter(|_| !parts.iter().all(|part| part.is::<Column>()))?.data;
        let parts = parts.iter().map(|part| RowExpression::new(part, schema.fields()).ok());
        let parts = parts.map(|part| part.filter(|it| !it.has_unbounded_call));
        let parts = parts.collect::<Option<_>>()?;
        Some(Box::new(Self { parts, root: RowExpression::new(&root, &fields).ok()? }))
    }

    /// It evaluates each condition on all rows, so it declines those on plain columns, which are slow.
    fn evaluate(&self, inputs: &[Vector], row_count: usize) -> Option<Vector> {
        let mut conditions = self.parts.iter().filter(|part| !part.is_column());
        if conditions.any(|it| it.input_indices.iter().any(|&it| inputs[it].as_coded().is_none())) {
            return None;
        }
        let evaluate_part = |part: &RowExpression, inputs: &[Vector]| {
            let inputs = Vec::from_iter(part.input_indices.iter().map(|&it| inputs[it].clone()));
            part.evaluate(&inputs, row_count).ok()
        };
        let parts = self.parts.iter().map(|part| evaluate_part(part, inputs));
        evaluate_part(&self.root, &parts.collect::<Option<Vec<_>>>()?)
    }
}

/// Returns whether `node` may return a string or an array much larger than its arguments, as `lpad` does.
fn is_unbounded_call(node: &PhysicalExprRef, schema: &Schema) -> bool {
    node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| {
        let data_type = call.return_type();
        !(data_type.is_primitive() || *data_type == DataType::Boolean)
            && call.name() != CONCATENATE.get_name()
            && can_physical_expr_fail(node, schema)
    })
}

impl RowExpression {
    /// Compiles `expression`, which refers to `fields`. It fails if the expression is volatile or
    /// has a node that is not known to depend on its children alone.
    pub fn new(expression: &PhysicalExprRef, fields: &[Arc<Field>]) -> Result<Self> {
        let is_splittable = Self::count_supported_nodes(expression)? <= MAX_SPLIT_NODE_COUNT;
        let mut input_indices = Vec::new();
        let renumbered = expression.clone().transform_up(|node| {
            let Some(column) = node.downcast_ref::<Column>() else {
                return Ok(Transformed::no(node));
            };
            let index = input_indices.iter().position(|&index| index == column.index());
            let index = index.unwrap_or_else(|| {
                input_indices.push(column.index());
                input_indices.len() - 1
            });
            Ok(Transformed::yes(Arc::new(Column::new("", index)) as _))
        })?;
        let create_field = |&index: &usize| Field::new("", fields[index].data_type().clone(), true);
        let schema =
            Arc::new(Schema::new(input_indices.iter().map(create_field).collect::<Vec<_>>()));
        let step_disorder = find_step_disorder(&renumbered.data, &schema);
        let (expression, split_form) = (renumbered.data, OnceLock::new());
        let integer_form =
            Some(use_fixed_comparisons(&expression, &schema)).filter(has_integer_nodes);
        let has_unbounded_call = expression.exists(|node| Ok(is_unbounded_call(node, &schema)))?;
        Ok(Self {
            expression,
            schema,
            input_indices,
            step_disorder,
            integer_form,
            has_unbounded_call,
            is_splittable,
            split_form,
        })
    }

    /// Fails if [`Self::new`] would.
    pub fn check_support(expression: &PhysicalExprRef) -> Result<()> {
        Self::count_supported_nodes(expression).map(drop)
    }

    fn count_supported_nodes(expression: &PhysicalExprRef) -> Result<usize> {
        let mut node_count = 0;
        let check_node = |node: &PhysicalExprRef| {
            node_count += usize::from(!node.is::<Literal>());
            if node_count > MAX_NODE_COUNT || !is_pure(node) {
                return not_impl_err!("the expression cannot be evaluated on vectors");
            }
            Ok(TreeNodeRecursion::Continue)
        };
        expression.apply(check_node)?;
        Ok(node_count)
    }

    /// Returns the indices among the original fields of the columns that the expression reads.
    pub fn get_input_indices(&self) -> &[usize] {
        &self.input_indices
    }

    /// Returns whether the expression is only a column.
    pub fn is_column(&self) -> bool {
        self.expression.is::<Column>()
    }

    /// Returns a hash that identifies the function, given the types of its inputs.
    pub fn compute_definition(&self) -> Result<u128> {
        // The encoding that carried the expression here is complete. Its `Hash` need not be.
        let encoded = serialize_physical_expr(&self.expression, &DefaultPhysicalExtensionCodec {})?;
        Ok(compute_hash(encoded.encode_to_vec()))
    }

    /// Evaluates the expression. `inputs` correspond to [`Self::get_input_indices`].
    pub fn evaluate(&self, inputs: &[Vector], row_count: usize) -> Result<Vector> {
        if self.expression.is::<Literal>() && row_count > 1 {
            return Ok(self.evaluate_rows(&[], 1)?.take_rows(&vec![0_u8; row_count].into())?);
        }
        let evaluate_codes = || {
            (!TestSwitch::NoFusion.is_enabled()).then(|| self.evaluate_codes(inputs, row_count))?
        };
        let vector = self.evaluate_cheaply(inputs).or_else(|| self.evaluate_step_function(inputs));
        match vector.or_else(evaluate_codes) {
            Some(vector) => Ok(vector),
            None => self.evaluate_rows(inputs, row_count),
        }
    }

    /// Evaluates the expression if it is a column, or a function of one that has few codes.
    fn evaluate_cheaply(&self, inputs: &[Vector]) -> Option<Vector> {
        let [input] = inputs else { return None };
        if self.expression.is::<Column>() {
            return Some(input.clone());
        }
        let input = input.as_coded()?;
        let domain = input.list_domain(input.codes.get_count() / MIN_ROWS_PER_CODE)?;
        let results = self.evaluate_rows(&[domain], input.max_code as usize + 1).ok()?;
        results.encode_strings().take_rows(&input.codes).ok()
    }

    fn evaluate_codes(&self, inputs: &[Vector], row_count: usize) -> Option<Vector> {
        let evaluate_domains = |domains: &[Vector], count| self.evaluate_rows(domains, count).ok();
        let evaluate_integer_form =
            || evaluate_integers(self.integer_form.as_ref()?, &self.schema, inputs, row_count);
        let evaluate_split_form = || {
            let is_worthwhile = row_count >= MIN_SPLIT_ROW_COUNT && self.is_splittable;
            let split = || SplitExpression::new(&self.expression, &self.schema);
            is_worthwhile
                .then(|| self.split_form.get_or_init(split))?
                .as_ref()?
                .evaluate(inputs, row_count)
        };
        (inputs.len() > 1 && !self.has_unbounded_call)
            .then(|| evaluate_combinations(inputs, row_count, evaluate_domains))
            .flatten()
            .or_else(evaluate_integer_form)
            .or_else(evaluate_split_form)
    }

    fn evaluate_step_function(&self, inputs: &[Vector]) -> Option<Vector> {
        evaluate_steps(inputs.first()?.as_coded()?, self.step_disorder?, |points| {
            let point_count = points.get_row_count();
            self.evaluate_rows(&[points], point_count).ok()
        })
    }

    fn evaluate_rows(&self, inputs: &[Vector], row_count: usize) -> Result<Vector> {
        let columns = inputs.iter().map(Vector::to_array).collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?;
        Ok(Vector::from_array(&self.expression.evaluate(&batch)?.into_array(row_count)?))
    }
}

fn is_pure(node: &PhysicalExprRef) -> bool {
    macro_rules! is_one_of {
        ($($kind:ty),*) => { $(node.is::<$kind>())||* };
    }
    is_one_of!(Column, Literal, BinaryExpr, CaseExpr, CastExpr, TryCastExpr, InListExpr, LikeExpr)
        || is_one_of!(IsNullExpr, IsNotNullExpr, NegativeExpr, NotExpr)
        || node.is::<ScalarFunctionExpr>() && !node.is_volatile_node()
}

/// A [`RowExpression`] over the columns of a scan.
#[derive(Debug)]
pub struct SegmentExpression {
    expression: RowExpression,
    /// A hash of the expression and of the columns that it reads, if its results are cached.
    definition: Option<u128>,
    is_group_key: bool,
    /// When its results begin to be cached.
    cached_from: OnceLock<Instant>,
    range_case: Option<Box<RangeCase>>,
}

/// `CASE WHEN` a column is in a range, as in an aggregate with a `FILTER` on a time. The bounds of most
/// segments decide it for all their rows.
#[derive(Debug)]
struct RangeCase {
    column_index: usize,
    range: RangeInclusive<i128>,
    /// The results inside and outside of the range.
    branches: [SegmentExpression; 2],
}

impl RangeCase {
    fn parse(expression: &PhysicalExprRef, spec: &ScanSpec) -> Option<Box<Self>> {
        let case = expression.downcast_ref::<CaseExpr>().filter(|it| it.expr().is_none())?;
        let [(condition, inside)] = case.when_then_expr() else { return None };
        let (column_index, range) = parse_column_range(condition, spec)?;
        let data_type = expression.data_type(&spec.schema).ok()?;
        let null = lit(ScalarValue::try_from(&data_type).ok()?);
        let compile = |branch: &PhysicalExprRef| {
            (branch.data_type(&spec.schema).ok()? == data_type)
                .then(|| SegmentExpression::new_cached(branch, spec).ok())?
        };
        let branches = [compile(inside)?, compile(case.else_expr().unwrap_or(&null))?];
        Some(Box::new(Self { column_index, range, branches }))
    }

    fn choose_branch(&self, segment: &Segment) -> Option<&SegmentExpression> {
        let vector = segment.get_column(self.column_index).ok()?.as_coded()?;
        let Values::Integers { base } = vector.values else { return None };
        let bounds = i128::from(base) + 1..=i128::from(base) + i128::from(vector.max_code);
        if intersect_ranges(&self.range, &bounds).is_empty() {
            return Some(&self.branches[1]);
        }
        (!vector.has_nulls && contains_range(&self.range, &bounds)).then_some(&self.branches[0])
    }
}

impl SegmentExpression {
    /// Compiles an expression whose result is cached for each segment, from its second use on.
    ///
    /// Dashboards vary the literals in their filters far more than what they select or group by,
    /// so a key such as `date_trunc('day', created_at)` is computed once for all their queries.
    pub fn new_cached(expression: &PhysicalExprRef, spec: &ScanSpec) -> Result<Self> {
        let range_case = RangeCase::parse(expression, spec);
        let uncached = Self { range_case, ..Self::new_uncached(expression, spec)? };
        if expression.is::<Column>() || expression.is::<Literal>() {
            Ok(uncached)
        } else {
            uncached.enable_caching(spec)
        }
    }

    /// Like [`Self::new_cached`], for results in the form of [`Vector::encode_group_key`].
    pub fn new_group_key(expression: &PhysicalExprRef, spec: &ScanSpec) -> Result<Self> {
        let uncached = Self { is_group_key: true, ..Self::new_uncached(expression, spec)? };
        if expression.is::<Column>() { Ok(uncached) } else { uncached.enable_caching(spec) }
    }

    fn enable_caching(self, spec: &ScanSpec) -> Result<Self> {
        let inputs = self.expression.input_indices.iter();
        let inputs: Vec<_> =
            inputs.map(|&index| spec.hash_column(spec.schema.field(index))).collect();
        let definition = (self.expression.compute_definition()?, inputs, self.is_group_key);
        Ok(Self { definition: Some(compute_hash(definition)), ..self })
    }

    pub(crate) fn new_uncached(expression: &PhysicalExprRef, spec: &ScanSpec) -> Result<Self> {
        Ok(Self {
            expression: RowExpression::new(expression, spec.schema.fields())?,
            definition: None,
            is_group_key: false,
            cached_from: OnceLock::new(),
            range_case: None,
        })
    }

    /// Returns the index of the scan's column, if that is the whole expression.
    pub fn find_column_index(&self) -> Option<usize> {
        self.expression.expression.is::<Column>().then(|| self.expression.input_indices[0])
    }

    /// Returns the key of the cached results, unless this query is the first to use it. Most
    /// expressions with a parameter never recur, and would only evict others.
    fn find_definition(&self, context: &ScanContext) -> Option<u128> {
        let definition = self.definition.filter(|_| context.get_max_retained_bytes() > 0)?;
        let now = Instant::now();
        let choose_start = || match context.history.record_key(definition) {
            true => now,
            false => now + FIRST_USE_PERIOD,
        };
        (*self.cached_from.get_or_init(choose_start) <= now).then_some(definition)
    }

    /// Evaluates the expression on all rows of `segment`, selected or not.
    pub fn evaluate(&self, context: &ScanContext, segment: &Segment) -> Result<Vector> {
        if let Some(branch) = self.range_case.as_ref().and_then(|it| it.choose_branch(segment)) {
            return branch.evaluate(context, segment);
        }
        let compute =
            || self.compute_vector(&self.list_inputs(segment)?, segment.selection.get_row_count());
        match self.find_definition(context) {
            Some(definition) => segment.get_or_derive_vector(context, definition, compute),
            None => compute(),
        }
    }

    /// Evaluates the expression on the rows of `segment` at `indices`. No other row makes it fail.
    pub fn evaluate_at(
        &self,
        context: &ScanContext,
        segment: &Segment,
        indices: &Codes,
    ) -> Result<Vector> {
        if let Some(branch) = self.range_case.as_ref().and_then(|it| it.choose_branch(segment)) {
            return branch.evaluate_at(context, segment, indices);
        }
        let row_count = segment.selection.get_row_count();
        let compute_all_rows = || {
            if indices.get_count() * MAX_ROWS_PER_NEEDED_ROW < row_count {
                return Err(());
            }
            self.compute_vector(&self.list_inputs(segment).map_err(drop)?, row_count).map_err(drop)
        };
        if let Some(definition) =
            segment.cache_key.as_ref().and_then(|_| self.find_definition(context))
            && let Ok(vector) = segment.get_or_derive_vector(context, definition, compute_all_rows)
        {
            return Ok(vector.take_rows(indices)?);
        }
        let inputs =
            self.expression.input_indices.iter().map(|&it| segment.take_column(it, indices));
        self.compute_vector(&inputs.collect::<Result<Vec<_>, _>>()?, indices.get_count())
    }

    fn compute_vector(&self, inputs: &[Vector], row_count: usize) -> Result<Vector> {
        let vector = self.expression.evaluate(inputs, row_count)?;
        Ok(if self.is_group_key { vector.encode_group_key() } else { vector })
    }

    /// Evaluates the expression if that takes no work for each row but a table lookup.
    pub(crate) fn evaluate_cheaply(&self, segment: &Segment) -> Option<Vector> {
        self.expression.evaluate_cheaply(&self.list_inputs(segment).ok()?)
    }

    fn list_inputs(&self, segment: &Segment) -> Result<Vec<Vector>> {
        let indices = self.expression.input_indices.iter();
        indices.map(|&index| Ok(segment.get_column(index)?.clone())).collect()
    }
}
