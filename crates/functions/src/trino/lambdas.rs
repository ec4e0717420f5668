//! Lambdas and `TRY`.
//!
//! A lambda's body is a serialised physical expression in a literal, and each column that it captures
//! is an argument. So the optimiser and the distributed planner see an ordinary scalar function.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, ListArray, RecordBatch, RecordBatchOptions,
    UInt32Array, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{concat, filter, interleave, prep_null_mask_filter, take};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{ColumnarValue, Expr, lit};
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr, create_physical_expr};
use datafusion_proto::physical_plan::from_proto::parse_physical_expr;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use datafusion_proto::protobuf::PhysicalExprNode;
use itertools::Itertools;
use prost::Message;
use shoal_core::{Error, ErrorKind};

use super::create_argument_error;
use super::sorting::sort_lists;
use crate::deadline::check_cancellation;
use crate::error::{convert_error, wrap_error};
use crate::fallible::is_data_error;
use crate::result_size::check_allocation;
use crate::value_set::FunctionCodec;
use crate::{Arguments, Kernel};

static CONTEXT: LazyLock<TaskContext> = LazyLock::new(|| {
    let functions =
        crate::create_functions().into_iter().map(|it| (it.name().to_owned(), it)).collect();
    let (session_id, config, higher_order, aggregates, windows, runtime) = Default::default();
    TaskContext::new(
        None,
        session_id,
        config,
        functions,
        higher_order,
        aggregates,
        windows,
        runtime,
    )
});

/// `(body, captures…)`: NULL for each row on which the body fails. No error of it quotes a value.
pub const CATCH_ALL: Kernel = Kernel::new("pg.catch_all", |arguments| {
    evaluate_with_handler(arguments, |error| match error.kind {
        ErrorKind::Cancelled => Err(wrap_error(error.kind, error.message)),
        // These may not recur, so NULL would make the result nondeterministic.
        ErrorKind::OutOfMemory | ErrorKind::Busy | ErrorKind::Unavailable => {
            Err(wrap_error(error.kind, "a row filter or a mask lacked the resources to run"))
        }
        _ => Ok(()),
    })
});

/// Returns the error to raise, or `Ok` if the result of the failing row is NULL.
type ErrorHandler = fn(Error) -> Result<()>;

/// The first argument is the body, whose columns are its parameters and then the remaining arguments.
pub(super) const KERNELS: &[Kernel] = &[
    // `(body, captures…)`.
    Kernel::new("pg.trino_try", |arguments| {
        // A pattern that is refused here may be valid in Trino.
        evaluate_with_handler(arguments, |error| {
            match is_data_error(&error) && error.kind != ErrorKind::InvalidRegex {
                true => Ok(()),
                false => Err(wrap_error(error.kind, error.message)),
            }
        })
    }),
    CATCH_ALL,
    // `(body of an element, array, captures…)`.
    Kernel::new("pg.trino_transform", |arguments| {
        let (lists, results) = apply_to_elements(arguments)?;
        create_lists(arguments, lists.offsets().clone(), results, &lists)
    }),
    Kernel::new("pg.trino_filter", |arguments| {
        let (lists, results) = apply_to_elements(arguments)?;
        let mask = if results.null_count() > 0 {
            &prep_null_mask_filter(results.as_boolean())
        } else {
            results.as_boolean()
        };
        let lengths = lists
            .offsets()
            .windows(2)
            .map(|ends| (ends[0]..ends[1]).filter(|it| mask.value(*it as usize)).count());
        create_lists(
            arguments,
            OffsetBuffer::from_lengths(lengths),
            filter(lists.values(), mask)?,
            &lists,
        )
    }),
    Kernel::new("pg.trino_any_match", test_any_element),
    // `(body of two elements, array, captures…)`.
    Kernel::new("pg.trino_array_sort_by", sort_by_comparator),
    // `(body of a state and an element, array, initial state, captures…)`.
    Kernel::new("pg.trino_reduce", reduce_lists),
];

/// Returns whether `expr` applies a lambda.
pub fn is_call(expr: &Expr) -> bool {
    KERNELS.iter().any(|kernel| kernel.is_called_by(expr))
}

/// Serialises `body`, which reads only the columns `fields`.
pub fn encode_body(body: Expr, fields: Vec<Field>) -> Result<Expr> {
    let schema = Arc::new(DFSchema::try_from(Schema::new(fields))?);
    let body = crate::simplify::coerce_and_simplify(body, &schema)?;
    let body = create_physical_expr(&body, &schema, &Default::default(), &Default::default())?;
    Ok(lit(ScalarValue::Binary(Some(
        serialize_physical_expr(&body, &FunctionCodec)?.encode_to_vec(),
    ))))
}

/// If `node` calls [`CATCH_ALL`], returns its body as an expression over `schema`. It has the value of
/// `node` wherever that is not NULL.
pub fn inline_caught_body(
    node: &Arc<dyn PhysicalExpr>,
    schema: &Schema,
) -> Option<Arc<dyn PhysicalExpr>> {
    let call = node.downcast_ref::<ScalarFunctionExpr>();
    let [body, captures @ .., _] = call.filter(|it| it.name() == CATCH_ALL.get_name())?.args()
    else {
        return None;
    };
    let ScalarValue::Binary(Some(bytes)) = body.downcast_ref::<Literal>()?.value() else {
        return None;
    };
    let types: Vec<_> = captures.iter().map(|it| it.data_type(schema)).try_collect().ok()?;
    let inline_capture = |node: Arc<dyn PhysicalExpr>| {
        Ok(match node.downcast_ref::<Column>() {
            Some(column) => Transformed::yes(Arc::clone(&captures[column.index()])),
            None => Transformed::no(node),
        })
    };
    decode_body(bytes, types.iter()).ok()?.0.transform_up(inline_capture).data().ok()
}

/// Returns the body in `bytes`, and the schema of its columns, which have `types`.
fn decode_body<'a>(
    bytes: &[u8],
    types: impl Iterator<Item = &'a DataType>,
) -> Result<(Arc<dyn PhysicalExpr>, Schema)> {
    let fields =
        types.enumerate().map(|(index, it)| Field::new(format!("#{index}"), it.clone(), true));
    let schema = Schema::new(fields.collect_vec());
    let node = PhysicalExprNode::decode(bytes)
        .map_err(|error| internal_datafusion_err!("invalid lambda: {error}"))?;
    Ok((parse_physical_expr(&node, &CONTEXT, &schema, &FunctionCodec)?, schema))
}

fn evaluate_with_handler(arguments: &Arguments, handle_error: ErrorHandler) -> Result<ArrayRef> {
    let lambda = Lambda::decode(arguments, &[], 1)?;
    let batch = lambda.create_batch(lambda.captures.clone(), arguments.row_count)?;
    lambda.evaluate_or_bisect(&batch, arguments.return_type, handle_error)
}

struct Lambda {
    body: Arc<dyn PhysicalExpr>,
    schema: Arc<Schema>,
    captures: Vec<ArrayRef>,
}

impl Lambda {
    fn decode(
        arguments: &Arguments,
        parameter_types: &[&DataType],
        first_capture: usize,
    ) -> Result<Self> {
        let ColumnarValue::Scalar(ScalarValue::Binary(Some(bytes))) = &arguments.values[0] else {
            return internal_err!("the body of a lambda is not a literal");
        };
        let captures: Vec<_> = (first_capture..arguments.values.len() - 1)
            .map(|it| arguments.get_array(it))
            .try_collect()?;
        let types = parameter_types.iter().copied().chain(captures.iter().map(|it| it.data_type()));
        let (body, schema) = decode_body(bytes, types)?;
        Ok(Self { body, schema: Arc::new(schema), captures })
    }

    fn create_batch(&self, columns: Vec<ArrayRef>, row_count: usize) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns, &options)?)
    }

    /// Evaluates the body for each of `parameters`, with the captures of `rows`.
    fn evaluate(&self, mut parameters: Vec<ArrayRef>, rows: &UInt32Array) -> Result<ArrayRef> {
        check_cancellation()?;
        for capture in &self.captures {
            let mean_bytes = capture.to_data().get_slice_memory_size()? / capture.len().max(1);
            check_allocation(
                "a lambda",
                if capture.data_type().is_nested() { mean_bytes * rows.len() } else { 0 },
            )?;
            parameters.push(take(capture, rows, None)?);
        }
        self.body.evaluate(&self.create_batch(parameters, rows.len())?)?.into_array(rows.len())
    }

    fn evaluate_or_bisect(
        &self,
        batch: &RecordBatch,
        return_type: &DataType,
        handle_error: ErrorHandler,
    ) -> Result<ArrayRef> {
        let (row_count, middle) = (batch.num_rows(), batch.num_rows() / 2);
        match self.body.evaluate(batch) {
            Ok(results) => return results.cast_to(return_type, None)?.into_array(row_count),
            Err(error) => handle_error(convert_error(error))?,
        }
        check_cancellation()?;
        if row_count <= 1 {
            return Ok(new_null_array(return_type, row_count));
        }
        let [first, second] = [batch.slice(0, middle), batch.slice(middle, row_count - middle)]
            .map(|it| self.evaluate_or_bisect(&it, return_type, handle_error));
        Ok(concat(&[&first?, &second?])?)
    }
}

/// Returns argument 1 without the elements that belong to no row.
fn read_lists(arguments: &Arguments) -> Result<ListArray> {
    let rows = UInt32Array::from_iter_values(0..arguments.row_count as u32);
    let lists = take(&arguments.get_array(1)?, &rows, None)?;
    Ok(lists.as_list_opt().cloned().unwrap_or_else(|| {
        ListArray::new_null(Field::new_list_field(DataType::Null, true).into(), rows.len())
    }))
}

fn apply_to_elements(arguments: &Arguments) -> Result<(ListArray, ArrayRef)> {
    let lists = read_lists(arguments)?;
    let lambda = Lambda::decode(arguments, &[lists.values().data_type()], 2)?;
    let results = lambda.evaluate(vec![Arc::clone(lists.values())], &list_element_rows(&lists))?;
    Ok((lists, results))
}

/// Returns the row of each element.
fn list_element_rows(lists: &ListArray) -> UInt32Array {
    let lengths = lists.offsets().lengths().zip(0..);
    UInt32Array::from_iter_values(
        lengths.flat_map(|(length, row)| std::iter::repeat_n(row, length)),
    )
}

/// An element after the first match of its array raises no error.
fn test_any_element(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = read_lists(arguments)?;
    let lambda = Lambda::decode(arguments, &[lists.values().data_type()], 2)?;
    let mut matches =
        (0..lists.len()).map(|row| lists.is_valid(row).then_some(false)).collect_vec();
    let test_elements = |matches: &mut [Option<bool>], elements, rows: UInt32Array| {
        let results = lambda.evaluate(vec![elements], &rows)?;
        for (row, result) in rows.values().iter().zip(results.as_boolean()) {
            if result != Some(false) && matches[*row as usize] != Some(true) {
                matches[*row as usize] = result;
            }
        }
        Result::<()>::Ok(())
    };
    if test_elements(&mut matches, Arc::clone(lists.values()), list_element_rows(&lists)).is_err() {
        let mut rows = (0..lists.len()).collect_vec();
        for position in 0.. {
            rows.retain(|row| lists.value_length(*row) > position && matches[*row] != Some(true));
            if rows.is_empty() {
                break;
            }
            let indexes = rows.iter().map(|row| (lists.offsets()[*row] + position) as u32);
            let elements = take(lists.values(), &UInt32Array::from_iter_values(indexes), None)?;
            test_elements(&mut matches, elements, rows.iter().map(|it| *it as u32).collect())?;
        }
    }
    Ok(Arc::new(BooleanArray::from(matches)))
}

fn sort_by_comparator(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = read_lists(arguments)?;
    let (elements, rows) = (lists.values(), list_element_rows(&lists));
    let lambda = Lambda::decode(arguments, &[elements.data_type(); 2], 2)?;
    let is_less = |pairs: &[(u32, u32)]| {
        if pairs.is_empty() {
            return Ok(Vec::new());
        }
        let left = UInt32Array::from_iter_values(pairs.iter().map(|it| it.0));
        let right = UInt32Array::from_iter_values(pairs.iter().map(|it| it.1));
        let parameters = vec![take(elements, &left, None)?, take(elements, &right, None)?];
        let results = lambda.evaluate(parameters, take(&rows, &left, None)?.as_primitive())?;
        let results = results.as_primitive::<Int64Type>().iter().map(|result| match result {
            Some(result @ -1..=1) => Ok(result < 0),
            _ => Err(create_argument_error("the comparator of array_sort must return -1, 0 or 1")),
        });
        results.collect()
    };
    let ranges = lists.offsets().windows(2).map(|it| it[0] as usize..it[1] as usize).collect_vec();
    let order = UInt32Array::from(sort_lists(&ranges, &is_less)?);
    create_lists(arguments, lists.offsets().clone(), take(elements, &order, None)?, &lists)
}

fn create_lists(
    arguments: &Arguments,
    offsets: OffsetBuffer<i32>,
    elements: ArrayRef,
    source: &ListArray,
) -> Result<ArrayRef> {
    let DataType::List(field) = arguments.return_type else {
        return internal_err!("expected a list type");
    };
    let elements = arrow::compute::cast(&elements, field.data_type())?;
    Ok(Arc::new(ListArray::try_new(Arc::clone(field), offsets, elements, source.nulls().cloned())?))
}

/// Evaluates the body once for each position, on the rows whose arrays are that long.
fn reduce_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, mut states) = (read_lists(arguments)?, arguments.get_array(2)?);
    let lambda = Lambda::decode(arguments, &[states.data_type(), lists.values().data_type()], 3)?;
    for position in 0..lists.offsets().lengths().max().unwrap_or(0) {
        let rows = lists.offsets().lengths().positions(|length| length > position).collect_vec();
        let elements = UInt32Array::from_iter_values(
            rows.iter().map(|row| (lists.offsets()[*row] as usize + position) as u32),
        );
        let indexes = UInt32Array::from_iter_values(rows.iter().map(|row| *row as u32));
        let parameters =
            vec![take(&states, &indexes, None)?, take(lists.values(), &elements, None)?];
        let results =
            arrow::compute::cast(&lambda.evaluate(parameters, &indexes)?, states.data_type())?;
        let sources = (0..lists.len())
            .map(|row| rows.binary_search(&row).map_or((0, row), |index| (1, index)));
        states = interleave(&[&states, &results], &sources.collect_vec())?;
    }
    Ok(states)
}
