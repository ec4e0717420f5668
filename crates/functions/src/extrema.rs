//! `greatest` and `least` of a type whose equal values can be told apart.

use arrow::compute::kernels::cmp::{gt, lt};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{is_null, or_kleene};
use datafusion::common::internal_datafusion_err;

use crate::{Kernel, find_kernel};

/// `(T…, literal name, literal key kernel, NULL of the key's type) -> T`: the first of the values with the
/// `greatest` or the `least` key, ignoring NULL.
pub const SELECT: Kernel = Kernel::new("pg.select_extremum", |arguments| {
    let value_count = arguments.values.len() - 4;
    let compare = if arguments.get_literal(value_count) == "greatest" { gt } else { lt };
    let key_kernel = find_kernel(arguments.get_literal(value_count + 1))
        .ok_or_else(|| internal_datafusion_err!("the key of an extremum is no kernel"))?;
    let key_type = arguments.values[value_count + 2].data_type();
    let mut selected = arguments.get_array(0)?;
    for index in 1..value_count {
        let values = arguments.get_array(index)?;
        let [keys, selected_keys] =
            [&values, &selected].map(|it| key_kernel.evaluate_column(it, &key_type));
        let is_selected = or_kleene(&compare(&keys?, &selected_keys?)?, &is_null(&selected)?)?;
        selected = zip(&is_selected, &values, &selected)?;
    }
    Ok(selected)
});
