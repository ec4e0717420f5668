//! Vectorised functions with PostgreSQL's semantics.
//!
//! Only the [binder](crate::binder) can name a kernel, and it converts the arguments to exactly
//! the types that the kernel expects. A serialised plan holds only a function's name, so a kernel
//! has no state: the time zone is an argument, and a last, unused argument carries the return type.

pub(crate) mod buckets;
pub(crate) mod bytes;
pub(crate) mod calendar;
pub(crate) mod characters;
pub(crate) mod collections;
pub(crate) mod constructors;
pub(crate) mod datetime;
pub(crate) mod decimal;
pub(crate) mod fallible;
pub(crate) mod float_aggregates;
pub(crate) mod floats;
pub(crate) mod foreign;
pub(crate) mod interval;
pub(crate) mod interval_input;
pub(crate) mod interval_sums;
pub(crate) mod json;
pub(crate) mod like;
pub(crate) mod lists;
mod moments;
pub(crate) mod moving_frame;
pub(crate) mod nested;
pub(crate) mod nth_element;
pub(crate) mod numeric;
pub(crate) mod ordered_sets;
pub(crate) mod patterns;
pub(crate) mod regex;
pub(crate) mod reproducible_moments;
pub(crate) mod reproducible_sums;
mod row;
pub(crate) mod series;
pub(crate) mod strings;
pub(crate) mod text;
pub(crate) mod volatile;
pub(crate) mod window;

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, Datum, ListArray, PrimitiveArray, Scalar, StringViewArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use shoal_core::ErrorKind;

use crate::error::wrap_error;
use crate::result_size::check_free_memory;
use crate::timeout::check_deadline;

/// Starts the name of every kernel, and of no function that SQL can call.
pub(crate) const NAME_PREFIX: &str = "pg.";

/// A compiled format has up to one item for each character, and an item may own a small block.
const COMPILED_BYTES_PER_BYTE: usize = 32;

/// `(T) -> T`. The result is nullable and has no field metadata.
pub(crate) const IDENTITY: Kernel = Kernel::new("pg.identity", |arguments| arguments.get_array(0));

const KERNELS: &[Kernel] = &[
    IDENTITY,
    buckets::OF_DECIMAL,
    buckets::OF_FLOAT,
    buckets::OF_THRESHOLDS,
    bytes::FORMAT,
    bytes::LENGTH,
    bytes::PARSE,
    bytes::REVERSE,
    bytes::SUBSTRING,
    characters::CAPITALIZE,
    characters::FROM_CODE_POINT,
    characters::LOWERCASE,
    characters::MAP_CASE,
    characters::SPLIT,
    characters::TRUNCATE,
    characters::TRUNCATE_BYTES,
    collections::BUILD_MAP,
    collections::DISTINCT,
    collections::HISTOGRAM,
    constructors::DATE,
    constructors::INTERVAL,
    constructors::TIME,
    constructors::TIMESTAMP,
    constructors::TIMESTAMP_IN_ZONE,
    datetime::ADD_INTERVAL,
    datetime::AGE,
    datetime::AT_OFFSET,
    datetime::AT_TIME_ZONE,
    datetime::BIN,
    datetime::CEILING_DATE,
    datetime::COUNT_UNITS,
    datetime::EXTRACT,
    datetime::FIRST_OCCURRENCE,
    datetime::FLOOR_DATE,
    datetime::FROM_LOCAL,
    datetime::OVERLAPS,
    datetime::TO_LOCAL,
    datetime::TRUNCATE,
    datetime::TRUNCATE_IN_ZONE,
    datetime::WITH_TIME_ZONE,
    datetime::ZONE_OFFSET,
    decimal::ADD.kernel,
    decimal::DIVIDE.kernel,
    decimal::ENCODE_SQUARE,
    decimal::ESTIMATE_SCALE,
    decimal::EXPONENTIAL.kernel,
    decimal::FORMAT_INEXACT,
    decimal::FROM_FLOAT,
    decimal::FROM_TEXT,
    decimal::GET_SCALE,
    decimal::LOGARITHM.kernel,
    decimal::MULTIPLY.kernel,
    decimal::NATURAL_LOGARITHM.kernel,
    decimal::PACK_SCALE,
    decimal::POWER.kernel,
    decimal::SET_SCALE,
    decimal::SQUARE_ROOT.kernel,
    decimal::SUBTRACT.kernel,
    decimal::TRIM_ZEROS,
    decimal::UNPACK_SCALE,
    decimal::VARIANCE,
    fallible::CAST,
    fallible::RAISE,
    fallible::TRY,
    floats::ADD,
    floats::DIVIDE,
    floats::EXPECT_BETWEEN,
    floats::EXPECT_POSITIVE,
    floats::EXPONENTIAL,
    floats::HAS_SIGN,
    floats::MULTIPLY,
    floats::NARROW,
    floats::NORMALIZE,
    floats::PARSE,
    floats::POWER,
    floats::SIGN,
    floats::SIGN_ZERO,
    floats::SUBTRACT,
    foreign::ADD_INTERVAL,
    foreign::COMPUTE_FLOAT,
    foreign::PARSE_TIMESTAMP,
    foreign::REFUSE_IF,
    foreign::REJECT_IF,
    foreign::RENAME_FIELDS,
    interval::ADD,
    interval::DECODE,
    interval::DIVIDE,
    interval::ENCODE,
    interval::EXTRACT,
    interval::JUSTIFY,
    interval::JUSTIFY_DAYS,
    interval::JUSTIFY_HOURS,
    interval::MULTIPLY,
    interval::SUBTRACT,
    interval::SUBTRACT_TIMESTAMPS,
    interval::TO_MICROS,
    interval::TRUNCATE,
    interval_sums::AVERAGE,
    interval_sums::PACK,
    interval_sums::UNPACK,
    json::COUNT_CHILDREN,
    json::EXTRACT,
    json::FOLLOW_PATH,
    json::GET_ELEMENT,
    json::GET_MEMBER,
    json::GET_TYPE,
    json::LIST_ELEMENTS,
    json::LIST_KEYS,
    json::LIST_VALUES,
    json::UNQUOTE,
    json::VALIDATE,
    json::binary::CONCATENATE,
    json::binary::CONTAINS,
    json::binary::DECODE,
    json::binary::DECODE_JSONB,
    json::binary::ENCODE,
    json::binary::GET_KEY,
    json::binary::NORMALIZE,
    json::builders::AGGREGATE,
    json::builders::AGGREGATE_OBJECT,
    json::builders::BUILD_ARRAY,
    json::builders::BUILD_OBJECT,
    json::builders::CONVERT,
    json::operators::DELETE,
    json::operators::HAS_KEYS,
    json::operators::SELECT,
    like::TEST,
    lists::COMPARE_ANY,
    lists::COMPARE_NESTED,
    lists::COUNT_FIELDS,
    lists::ENCODE_KEY,
    lists::LIST_ENTRIES,
    lists::LOOK_UP_KEY,
    lists::MAP_ELEMENTS,
    lists::PERCENTILE_CONTINUOUS,
    lists::PERCENTILE_DISCRETE,
    lists::PERCENTILE_OF_INTERVALS,
    lists::SINGLE_ELEMENT,
    nested::CANONICALIZE,
    nested::DECODE,
    nested::ENCODE,
    nested::SORT_KEY,
    numeric::ADD,
    numeric::CLAMP_NEGATIVE,
    numeric::FACTORIAL,
    numeric::MULTIPLY,
    numeric::ROUND_DECIMAL,
    numeric::ROUND_TO_EVEN,
    numeric::SUBTRACT,
    numeric::WIDE_LITERAL,
    numeric::WRAP_MINIMUM,
    ordered_sets::HYPOTHETICAL_RANK,
    ordered_sets::MODE,
    patterns::FORMAT,
    patterns::FORMAT_INTERVAL,
    patterns::FORMAT_NUMBER,
    patterns::PARSE,
    patterns::PARSE_NUMBER,
    patterns::PARSE_STRICTLY,
    patterns::TRANSLATE_JODA,
    patterns::TRANSLATE_MYSQL,
    regex::COUNT,
    regex::MATCH,
    regex::MATCHES,
    regex::POSITION,
    regex::REPLACE,
    regex::SPLIT,
    regex::SUBSTRING,
    regex::TEST,
    regex::TRANSLATE,
    regex::TRANSLATE_SIMILAR,
    regex::java::EXTRACT,
    regex::java::EXTRACT_ALL,
    series::GENERATE,
    series::GENERATE_MULTIPLES,
    strings::CONCATENATE,
    strings::EDIT_DISTANCE,
    strings::FORMAT,
    strings::QUOTE_FIELD,
    strings::QUOTE_IDENTIFIER,
    strings::QUOTE_LITERAL,
    strings::TRANSLATE_LIKE,
    strings::WRAP_LINES,
    text::FORMAT,
    text::PARSE,
    text::PARSE_ISO_8601,
    text::TRY_PARSE,
    volatile::NUMBERED_CALL,
    volatile::RANDOM_FOR_PAIR,
];

pub(crate) fn create_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    KERNELS.iter().map(|kernel| kernel.create_function())
}

pub(crate) fn find_kernel(name: &str) -> Option<Kernel> {
    KERNELS.iter().copied().find(|kernel| kernel.name == name)
}

/// An immutable function, identified by its name.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kernel {
    name: &'static str,
    evaluate: fn(&Arguments) -> Result<ArrayRef>,
    is_null_preserving: bool,
}

impl Kernel {
    pub(crate) const fn new(
        name: &'static str,
        evaluate: fn(&Arguments) -> Result<ArrayRef>,
    ) -> Self {
        Self { name, evaluate, is_null_preserving: false }
    }

    /// For a kernel whose result is NULL exactly if an argument is, as that of an operator.
    const fn new_null_preserving(
        name: &'static str,
        evaluate: fn(&Arguments) -> Result<ArrayRef>,
    ) -> Self {
        Self { name, evaluate, is_null_preserving: true }
    }

    pub(crate) fn create_function(self) -> Arc<ScalarUDF> {
        Arc::new(ScalarUDF::new_from_impl(self))
    }

    pub(crate) fn get_name(self) -> &'static str {
        self.name
    }

    pub(crate) fn is_called_by(self, expr: &Expr) -> bool {
        matches!(expr, Expr::ScalarFunction(call) if call.name() == self.name)
    }

    /// Returns the expression that applies this kernel to `arguments`.
    pub(crate) fn call(
        self,
        arguments: impl IntoIterator<Item = Expr>,
        return_type: &DataType,
    ) -> Result<Expr> {
        let arguments = arguments.into_iter().chain([create_type_marker(return_type)?]);
        Ok(Expr::ScalarFunction(ScalarFunction::new_udf(
            self.create_function(),
            arguments.collect(),
        )))
    }
}

/// Returns the unused argument that carries `return_type`.
fn create_type_marker(return_type: &DataType) -> Result<Expr> {
    // Literals compare equal whatever their time zones, so the values must tell these apart.
    Ok(lit(match return_type {
        DataType::List(field) if matches!(field.data_type(), DataType::Timestamp(_, Some(_))) => {
            ScalarValue::List(ScalarValue::new_list_nullable(&[], field.data_type()))
        }
        DataType::Timestamp(_, Some(_)) => ScalarValue::new_zero(return_type)?,
        _ => ScalarValue::try_from(return_type)?,
    }))
}

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> =
            LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &SIGNATURE
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types.last().cloned().unwrap_or(DataType::Null))
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let mut fields = call.arg_fields.iter();
        let return_type = fields.next_back().map_or(DataType::Null, |it| it.data_type().clone());
        let is_nullable = !self.is_null_preserving || fields.any(|it| it.is_nullable());
        Ok(Arc::new(Field::new(self.name, return_type, is_nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_deadline()?;
        let return_type = call.return_field.data_type();
        let arguments = Arguments { values: &call.args, row_count: call.number_rows, return_type };
        let result = (self.evaluate)(&arguments)?;
        if result.len() == call.number_rows {
            Ok(ColumnarValue::Array(result))
        } else {
            ScalarValue::try_from_array(&result, 0).map(ColumnarValue::Scalar)
        }
    }
}

/// One batch of a kernel's input.
pub(crate) struct Arguments<'a> {
    values: &'a [ColumnarValue],
    row_count: usize,
    return_type: &'a DataType,
}

impl Arguments<'_> {
    fn get_array(&self, index: usize) -> Result<ArrayRef> {
        self.values[index].to_array(self.row_count)
    }

    fn get_primitives<T: ArrowPrimitiveType>(&self, index: usize) -> Result<PrimitiveArray<T>> {
        let array = self.get_array(index)?;
        // The optimiser evaluates predicates on an untyped NULL in place of each column.
        if array.data_type().is_null() {
            return Ok(PrimitiveArray::new_null(array.len()));
        }
        Ok(array.as_primitive().clone())
    }

    fn get_lists(&self, index: usize) -> Result<ListArray> {
        let lists = self.get_array(index)?.as_list_opt().map(trim_lists);
        lists.ok_or_else(|| internal_datafusion_err!("argument {index} of a kernel is not a list"))
    }

    fn get_texts(&self, index: usize) -> Result<StringViewArray> {
        Ok(cast(&self.get_array(index)?, &DataType::Utf8View)?.as_string_view().clone())
    }

    fn get_text_columns<const N: usize>(&self) -> Result<[StringViewArray; N]> {
        let columns: Vec<_> = (0..N).map(|index| self.get_texts(index)).collect::<Result<_>>()?;
        Ok(columns.try_into().expect("the range has N indexes"))
    }

    /// Maps the rows in which none of the first `N` arguments, which are text, is NULL.
    fn map_texts<const N: usize>(
        &self,
        apply: impl Fn([&str; N]) -> Result<Option<String>>,
    ) -> Result<ArrayRef> {
        let columns = self.get_text_columns()?;
        let results =
            (0..self.row_count).map(|row| get_row(&columns, row).map_or(Ok(None), &apply));
        Ok(cast(&results.collect::<Result<StringViewArray>>()?, self.return_type)?)
    }

    /// Unlike [`Self::get_array`], doesn't repeat a constant for every row.
    fn get_datum(&self, index: usize) -> Result<Box<dyn Datum>> {
        Ok(match &self.values[index] {
            ColumnarValue::Array(array) => Box::new(Arc::clone(array)),
            ColumnarValue::Scalar(value) => Box::new(Scalar::new(value.to_array()?)),
        })
    }

    /// Returns an argument that the binder always supplies as a text literal.
    fn get_literal(&self, index: usize) -> &str {
        match &self.values[index] {
            ColumnarValue::Scalar(value) => value.try_as_str().flatten().unwrap_or_default(),
            ColumnarValue::Array(_) => "",
        }
    }

    /// Calls `visit` for each row with the compiled form of the text argument at `index`, or with
    /// `None` where that is NULL. It is compiled again only when it differs from the row before.
    fn for_each_compiled<C>(
        &self,
        index: usize,
        compile: impl Fn(&str) -> Result<C>,
        mut visit: impl FnMut(usize, Option<&C>) -> Result<()>,
    ) -> Result<()> {
        let compile = |text: &str| {
            check_free_memory("a compiled pattern", text.len() * COMPILED_BYTES_PER_BYTE)?;
            compile(text)
        };
        if let ColumnarValue::Scalar(value) = &self.values[index] {
            let compiled = value.try_as_str().flatten().map(compile).transpose()?;
            return (0..self.row_count).try_for_each(|row| visit(row, compiled.as_ref()));
        }
        let texts = self.get_texts(index)?;
        let (mut previous, mut compiled) = (None, None);
        for (row, text) in texts.iter().enumerate() {
            if text != previous {
                (previous, compiled) = (text, text.map(&compile).transpose()?);
            }
            visit(row, compiled.as_ref())?;
        }
        Ok(())
    }

    /// Maps argument 0 with the compiled form of the text argument 1, such as a time zone.
    fn map_with_compiled<I: ArrowPrimitiveType, O: ArrowPrimitiveType, C>(
        &self,
        compile: impl Fn(&str) -> Result<C>,
        apply: impl Fn(I::Native, &C) -> Result<O::Native>,
    ) -> Result<ArrayRef> {
        let values = self.get_primitives::<I>(0)?;
        if let ColumnarValue::Scalar(constant) = &self.values[1]
            && let Some(text) = constant.try_as_str().flatten()
        {
            let compiled = compile(text)?;
            return self.finish(values.try_unary::<_, O, _>(|value| apply(value, &compiled))?);
        }
        let mut results = PrimitiveArray::<O>::builder(values.len());
        self.for_each_compiled(1, compile, |row, compiled| {
            let compiled = compiled.filter(|_| values.is_valid(row));
            results.append_option(compiled.map(|it| apply(values.value(row), it)).transpose()?);
            Ok(())
        })?;
        self.finish(results.finish())
    }

    /// Maps the rows in which neither argument 0 nor argument 1 is NULL.
    fn map_pairs<L: ArrowPrimitiveType, R: ArrowPrimitiveType, O: ArrowPrimitiveType>(
        &self,
        apply: impl Fn(L::Native, R::Native) -> Result<O::Native>,
    ) -> Result<ArrayRef> {
        let (left, right) = (self.get_primitives::<L>(0)?, self.get_primitives::<R>(1)?);
        let apply = |left, right| apply(left, right).map_err(Into::into);
        self.finish(arrow::compute::try_binary::<_, _, _, O>(&left, &right, apply)?)
    }

    /// Gives `results` the time zone, or the precision and scale, of the return type.
    fn finish<T: ArrowPrimitiveType>(&self, results: PrimitiveArray<T>) -> Result<ArrayRef> {
        Ok(Arc::new(results.with_data_type(self.return_type.clone())))
    }
}

/// A slice of lists keeps the elements of all other rows. This drops them, so that work on all
/// elements is proportional to the slice.
fn trim_lists(lists: &ListArray) -> ListArray {
    let (field, offsets, elements, nulls) = lists.clone().into_parts();
    let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let offsets = if start == 0 { offsets } else { OffsetBuffer::from_lengths(offsets.lengths()) };
    ListArray::new(field, offsets, elements.slice(start, end - start), nulls)
}

/// Returns the values of `row`, unless one is NULL.
fn get_row<const N: usize>(columns: &[StringViewArray; N], row: usize) -> Option<[&str; N]> {
    let is_valid = columns.iter().all(|column| column.is_valid(row));
    is_valid.then(|| columns.each_ref().map(|column| column.value(row)))
}

fn create_range_error(type_name: &str) -> DataFusionError {
    wrap_error(ErrorKind::NumericOverflow, format!("{type_name} out of range"))
}

fn create_division_error() -> DataFusionError {
    wrap_error(ErrorKind::DivisionByZero, "division by zero")
}
