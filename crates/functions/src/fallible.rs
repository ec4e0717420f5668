//! Evaluates a kernel with NULL as the result of each row on which it fails.

use arrow::array::{ArrayRef, UInt64Array, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, concat, take};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{ColumnarValue, Expr, lit};
use itertools::Itertools;
use shoal_core::Error;

use super::{Arguments, Kernel, find_kernel};
use crate::error::convert_error;
use crate::error::wrap_error;

/// The class of SQLSTATE that reports an invalid value.
const DATA_EXCEPTION: &str = "22";

/// `(literal kernel name, that kernel's arguments…) -> its result`.
pub const TRY: Kernel = Kernel::new("pg.try", |arguments| {
    let name = arguments.get_literal(0);
    let kernel = find_kernel(name).ok_or_else(|| internal_datafusion_err!("no kernel {name:?}"))?;
    evaluate_or_bisect(kernel, &Arguments { values: &arguments.values[1..], ..*arguments })
});

/// `(T) -> U`: Arrow's cast, for [`TRY`].
pub const CAST: Kernel = Kernel::new("pg.cast", |arguments| {
    // This drops the elements that belong to no row, which must not raise an error.
    let rows = UInt64Array::from_iter_values(0..arguments.row_count as u64);
    let values = take(&arguments.get_array(0)?, &rows, None)?;
    let options = CastOptions { safe: false, ..CastOptions::default() };
    Ok(cast_with_options(&values, arguments.return_type, &options)?)
});

/// `(literal SQLSTATE, literal message[, ignored value]) -> T`: fails with that error.
pub const RAISE: Kernel = Kernel::new("pg.raise", |arguments| {
    Err(wrap_error(arguments.get_literal(0).to_owned().into(), arguments.get_literal(1)))
});

/// Makes `call` of a kernel a call of [`TRY`].
pub fn wrap_call(mut call: ScalarFunction) -> Expr {
    call.args.insert(0, lit(call.name()));
    call.func = TRY.create_function();
    Expr::ScalarFunction(call)
}

/// Returns `error` unless it reports an invalid value.
pub fn catch_data_error(error: DataFusionError) -> Result<()> {
    let error = convert_error(error);
    match is_data_error(&error) {
        true => Ok(()),
        false => Err(wrap_error(error.kind, error.message)),
    }
}

/// Returns whether a value caused `error`, so that `try` may suppress it.
pub fn is_data_error(error: &Error) -> bool {
    error.kind.get_sqlstate().starts_with(DATA_EXCEPTION)
}

fn evaluate_or_bisect(kernel: Kernel, arguments: &Arguments) -> Result<ArrayRef> {
    match (kernel.evaluate)(arguments) {
        Ok(results) => return Ok(results),
        Err(error) => catch_data_error(error)?,
    }
    let row_count = arguments.row_count;
    if row_count <= 1 {
        return Ok(new_null_array(arguments.return_type, row_count));
    }
    let evaluate_rows = |offset, row_count| {
        let values = arguments.values.iter().map(|value| match value {
            ColumnarValue::Array(array) => ColumnarValue::Array(array.slice(offset, row_count)),
            ColumnarValue::Scalar(_) => value.clone(),
        });
        evaluate_or_bisect(
            kernel,
            &Arguments { values: &values.collect_vec(), row_count, ..*arguments },
        )
    };
    let middle = row_count / 2;
    Ok(concat(&[&evaluate_rows(0, middle)?, &evaluate_rows(middle, row_count - middle)?])?)
}
