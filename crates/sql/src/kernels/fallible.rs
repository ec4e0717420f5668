//! Evaluates a kernel with NULL as the result of each row on which it fails.

use arrow::array::{ArrayRef, new_null_array};
use arrow::compute::concat;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;

use super::{Arguments, Kernel, find_kernel};
use crate::convert_error;
use crate::error::wrap_error;

/// The class of SQLSTATE that reports an invalid value.
const DATA_EXCEPTION: &str = "22";

/// `(literal kernel name, that kernel's arguments…) -> its result`.
pub(crate) const TRY: Kernel = Kernel::new("pg.try", |arguments| {
    let name = arguments.get_literal(0);
    let kernel = find_kernel(name).ok_or_else(|| internal_datafusion_err!("no kernel {name:?}"))?;
    evaluate_or_bisect(kernel, &Arguments { values: &arguments.values[1..], ..*arguments })
});

fn evaluate_or_bisect(kernel: Kernel, arguments: &Arguments) -> Result<ArrayRef> {
    let error = match (kernel.evaluate)(arguments) {
        Ok(results) => return Ok(results),
        Err(error) => convert_error(error),
    };
    let row_count = arguments.row_count;
    if !error.kind.get_sqlstate().starts_with(DATA_EXCEPTION) {
        return Err(wrap_error(error.kind, error.message));
    } else if row_count <= 1 {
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
