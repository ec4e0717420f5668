//! The form of a vectorised scalar function, and access to its arguments.
//!
//! Only the binder can name a kernel, and it converts the arguments to exactly
//! the types that the kernel expects. A serialised plan holds only a function's name, so a kernel
//! has no state: the time zone is an argument, and a last, unused argument carries the return type.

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

use crate::deadline::check_deadline;
use crate::error::wrap_error;
use crate::result_size::check_free_memory;

/// Starts the name of every kernel, and of no function that SQL can call.
pub const NAME_PREFIX: &str = "pg.";

/// A compiled format has up to one item for each character, and an item may own a small block.
const COMPILED_BYTES_PER_BYTE: usize = 32;

/// `(T) -> T`. The result is nullable and has no field metadata.
pub const IDENTITY: Kernel = Kernel::new("pg.identity", |arguments| arguments.get_array(0));

/// An immutable function, identified by its name.
#[derive(Clone, Copy, Debug)]
pub struct Kernel {
    name: &'static str,
    pub(crate) evaluate: fn(&Arguments) -> Result<ArrayRef>,
    is_null_preserving: bool,
}

impl Kernel {
    /// `name` must start with [`NAME_PREFIX`], and the registry must list the kernel.
    pub const fn new(name: &'static str, evaluate: fn(&Arguments) -> Result<ArrayRef>) -> Self {
        Self { name, evaluate, is_null_preserving: false }
    }

    /// For a kernel whose result is NULL exactly if an argument is, as that of an operator.
    pub(crate) const fn new_null_preserving(
        name: &'static str,
        evaluate: fn(&Arguments) -> Result<ArrayRef>,
    ) -> Self {
        Self { name, evaluate, is_null_preserving: true }
    }

    /// Returns the kernel as a DataFusion function.
    pub fn create_function(self) -> Arc<ScalarUDF> {
        Arc::new(ScalarUDF::new_from_impl(self))
    }

    /// Returns the name that plans use.
    pub fn get_name(self) -> &'static str {
        self.name
    }

    /// Returns whether the root of `expr` is a call of this kernel.
    pub fn is_called_by(self, expr: &Expr) -> bool {
        matches!(expr, Expr::ScalarFunction(call) if call.name() == self.name)
    }

    /// Applies this kernel to one column, outside a plan.
    pub fn evaluate_column(self, values: &ArrayRef, return_type: &DataType) -> Result<ArrayRef> {
        let (row_count, values) = (values.len(), &[ColumnarValue::Array(Arc::clone(values))]);
        (self.evaluate)(&Arguments { values, row_count, return_type })
    }

    /// Returns the expression that applies this kernel to `arguments`.
    pub fn call(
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
pub(crate) fn create_type_marker(return_type: &DataType) -> Result<Expr> {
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
pub struct Arguments<'a> {
    pub(crate) values: &'a [ColumnarValue],
    pub(crate) row_count: usize,
    pub(crate) return_type: &'a DataType,
}

impl Arguments<'_> {
    pub(crate) fn get_array(&self, index: usize) -> Result<ArrayRef> {
        self.values[index].to_array(self.row_count)
    }

    pub(crate) fn get_primitives<T: ArrowPrimitiveType>(
        &self,
        index: usize,
    ) -> Result<PrimitiveArray<T>> {
        let array = self.get_array(index)?;
        // The optimiser evaluates predicates on an untyped NULL in place of each column.
        if array.data_type().is_null() {
            return Ok(PrimitiveArray::new_null(array.len()));
        }
        Ok(array.as_primitive().clone())
    }

    pub(crate) fn get_lists(&self, index: usize) -> Result<ListArray> {
        let lists = self.get_array(index)?.as_list_opt().map(trim_lists);
        lists.ok_or_else(|| internal_datafusion_err!("argument {index} of a kernel is not a list"))
    }

    pub(crate) fn get_texts(&self, index: usize) -> Result<StringViewArray> {
        Ok(cast(&self.get_array(index)?, &DataType::Utf8View)?.as_string_view().clone())
    }

    pub(crate) fn get_text_columns<const N: usize>(&self) -> Result<[StringViewArray; N]> {
        let columns: Vec<_> = (0..N).map(|index| self.get_texts(index)).collect::<Result<_>>()?;
        Ok(columns.try_into().expect("the range has N indexes"))
    }

    /// Maps the rows in which none of the first `N` arguments, which are text, is NULL.
    pub(crate) fn map_texts<const N: usize>(
        &self,
        apply: impl Fn([&str; N]) -> Result<Option<String>>,
    ) -> Result<ArrayRef> {
        let columns = self.get_text_columns()?;
        let results =
            (0..self.row_count).map(|row| get_row(&columns, row).map_or(Ok(None), &apply));
        Ok(cast(&results.collect::<Result<StringViewArray>>()?, self.return_type)?)
    }

    /// Unlike [`Self::get_array`], doesn't repeat a constant for every row.
    pub(crate) fn get_datum(&self, index: usize) -> Result<Box<dyn Datum>> {
        Ok(match &self.values[index] {
            ColumnarValue::Array(array) => Box::new(Arc::clone(array)),
            ColumnarValue::Scalar(value) => Box::new(Scalar::new(value.to_array()?)),
        })
    }

    /// Returns an argument that the binder always supplies as a text literal.
    pub(crate) fn get_literal(&self, index: usize) -> &str {
        match &self.values[index] {
            ColumnarValue::Scalar(value) => value.try_as_str().flatten().unwrap_or_default(),
            ColumnarValue::Array(_) => "",
        }
    }

    /// Calls `visit` for each row with the compiled form of the text argument at `index`, or with
    /// `None` where that is NULL. It is compiled again only when it differs from the row before.
    pub(crate) fn for_each_compiled<C>(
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
    pub(crate) fn map_with_compiled<I: ArrowPrimitiveType, O: ArrowPrimitiveType, C>(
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
    pub(crate) fn map_pairs<L: ArrowPrimitiveType, R: ArrowPrimitiveType, O: ArrowPrimitiveType>(
        &self,
        apply: impl Fn(L::Native, R::Native) -> Result<O::Native>,
    ) -> Result<ArrayRef> {
        let (left, right) = (self.get_primitives::<L>(0)?, self.get_primitives::<R>(1)?);
        let apply = |left, right| apply(left, right).map_err(Into::into);
        self.finish(arrow::compute::try_binary::<_, _, _, O>(&left, &right, apply)?)
    }

    /// Gives `results` the time zone, or the precision and scale, of the return type.
    pub(crate) fn finish<T: ArrowPrimitiveType>(
        &self,
        results: PrimitiveArray<T>,
    ) -> Result<ArrayRef> {
        Ok(Arc::new(results.with_data_type(self.return_type.clone())))
    }
}

/// A slice of lists keeps the elements of all other rows. This drops them, so that work on all
/// elements is proportional to the slice.
pub(crate) fn trim_lists(lists: &ListArray) -> ListArray {
    let (field, offsets, elements, nulls) = lists.clone().into_parts();
    let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let offsets = if start == 0 { offsets } else { OffsetBuffer::from_lengths(offsets.lengths()) };
    ListArray::new(field, offsets, elements.slice(start, end - start), nulls)
}

/// Returns the values of `row`, unless one is NULL.
pub(crate) fn get_row<const N: usize>(
    columns: &[StringViewArray; N],
    row: usize,
) -> Option<[&str; N]> {
    let is_valid = columns.iter().all(|column| column.is_valid(row));
    is_valid.then(|| columns.each_ref().map(|column| column.value(row)))
}

pub(crate) fn create_range_error(type_name: &str) -> DataFusionError {
    wrap_error(ErrorKind::NumericOverflow, format!("{type_name} out of range"))
}

pub(crate) fn create_division_error() -> DataFusionError {
    wrap_error(ErrorKind::DivisionByZero, "division by zero")
}
