//! Trino's types, and the kernels of its functions that differ from PostgreSQL's.
//!
//! A function that a dashboard applies to every row has a vectorised kernel. The others work row by
//! row on a [`Value`]. The binder's function table has the parameter and result types of each.

/// Defines a kernel that works row by row. Unless it is `nullable`, a NULL argument gives NULL.
macro_rules! define_kernel {
    ($name:literal, |$values:pat_param| $result:expr) => {
        define_kernel!(@ $name, true, $values, $result)
    };
    ($name:literal, nullable |$values:pat_param| $result:expr) => {
        define_kernel!(@ $name, false, $values, $result)
    };
    (@ $name:literal, $is_strict:expr, $values:pat, $result:expr) => {
        $crate::Kernel::new(concat!("pg.trino_", $name), |arguments| {
            $crate::trino::map_rows(arguments, $is_strict, &mut |values| match values {
                $values => Ok($crate::trino::value::Value::from($result)),
                #[allow(unreachable_patterns, reason = "a kernel may take any number of arguments")]
                _ => datafusion::common::internal_err!("{} got {} arguments", $name, values.len()),
            })
        })
    };
}

mod arrays;
mod casts;
mod date_fields;
mod date_patterns;
mod datetime;
mod encodings;
mod formatting;
mod json;
mod json_text;
pub mod lambdas;
mod locales;
mod numbers;
mod pattern_syntax;
mod patterns;
mod printf;
mod sorting;
mod statistics;
mod strings;
pub mod types;
mod value;
pub mod zones;

use arrow::array::ArrayRef;
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::ColumnarValue;
use shoal_core::ErrorKind;

pub use self::casts::describe_timestamp;
pub(crate) use self::numbers::find_float_function;
use self::value::{Value, build_array};
use crate::deadline::check_cancellation;
use crate::error::wrap_error;
use crate::result_size::check_allocation;
use crate::{Arguments, Kernel};

/// The results that may be added between two checks of the memory and of cancellation.
const MAX_UNCHECKED_BYTES: usize = 16 << 10;

pub(crate) fn list_kernels() -> impl Iterator<Item = &'static Kernel> {
    let modules = [
        arrays::KERNELS,
        casts::KERNELS,
        date_patterns::KERNELS,
        datetime::KERNELS,
        encodings::KERNELS,
        json::KERNELS,
        lambdas::KERNELS,
        numbers::KERNELS,
        printf::KERNELS,
        statistics::KERNELS,
        strings::KERNELS,
        patterns::KERNELS,
    ];
    modules.into_iter().flatten()
}

/// Returns the kernel that [`define_kernel`] has given `name`.
pub fn find_kernel(name: &str) -> Option<Kernel> {
    list_kernels().copied().find(|it| it.get_name().strip_prefix("pg.trino_") == Some(name))
}

/// Calls `apply` with the arguments of each row. If `is_strict`, it skips the rows that have a NULL.
fn map_rows(
    arguments: &Arguments,
    is_strict: bool,
    apply: &mut dyn FnMut(&[Value]) -> Result<Value>,
) -> Result<ArrayRef> {
    let columns = &arguments.values[..arguments.values.len() - 1];
    let read_constant = |column: &ColumnarValue| match column {
        ColumnarValue::Scalar(constant) => Value::read(&constant.to_array()?, 0),
        ColumnarValue::Array(_) => Ok(Value::Null),
    };
    let mut values = columns.iter().map(read_constant).collect::<Result<Vec<_>>>()?;
    let mut results = Vec::with_capacity(arguments.row_count);
    let (mut size_bytes, mut checked_bytes) = (0, 0);
    for row in 0..arguments.row_count {
        for (value, column) in values.iter_mut().zip(columns) {
            if let ColumnarValue::Array(array) = column {
                *value = Value::read(array, row)?;
            }
        }
        let result = if is_strict && values.iter().any(Value::is_null) {
            Value::Null
        } else {
            apply(&values)?
        };
        size_bytes += result.estimate_size_bytes();
        if size_bytes - checked_bytes > MAX_UNCHECKED_BYTES {
            checked_bytes = size_bytes;
            check_allocation("a function", size_bytes).and_then(|()| check_cancellation())?;
        }
        results.push(result);
    }
    build_array(results, arguments.return_type)
}

fn create_argument_error(message: impl Into<String>) -> DataFusionError {
    wrap_error(ErrorKind::InvalidParameter, message)
}

/// Unlike the error of an argument, `TRY` does not suppress this one.
fn create_unsupported_error(feature: impl std::fmt::Display) -> DataFusionError {
    wrap_error(ErrorKind::Unsupported, format!("{feature} is not supported"))
}

/// Returns `value`, the parameter `name`, unless it is less than `minimum`.
fn expect_count(value: &Value, name: &str, minimum: usize) -> Result<usize> {
    let count = usize::try_from(value.as_integer()).ok().filter(|it| *it >= minimum);
    count.ok_or_else(|| {
        create_argument_error(format!(
            "{name} is {}, but must be at least {minimum}",
            value.as_integer()
        ))
    })
}
