//! Bounds the types of computed values. Each `WITH` query can double one, and the steps that hash or
//! compare a type do not check the deadline.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

/// The decoder of a plan fragment accepts 100 nested messages, and each level takes three.
const MAX_TYPE_DEPTH: usize = 30;
const MAX_NESTED_FIELD_COUNT: usize = 50_000;

/// Fails if `data_type` has too many levels or fields.
pub(crate) fn check_type_size(data_type: &DataType) -> Result<()> {
    count_fields(data_type, 0, &mut 0)
}

fn count_fields(data_type: &DataType, depth: usize, field_count: &mut usize) -> Result<()> {
    let fields = match data_type {
        DataType::Struct(fields) => &fields[..],
        DataType::List(field) | DataType::LargeList(field) | DataType::Map(field, _) => {
            std::slice::from_ref(field)
        }
        _ => return Ok(()),
    };
    *field_count += fields.len();
    if depth == MAX_TYPE_DEPTH || *field_count > MAX_NESTED_FIELD_COUNT {
        let message = format!(
            "the type of an expression has more than {MAX_TYPE_DEPTH} levels of rows, arrays and \
             maps, or more than {MAX_NESTED_FIELD_COUNT} fields in them"
        );
        return Err(wrap_error(ErrorKind::LimitExceeded, message));
    }
    fields.iter().try_for_each(|it| count_fields(it.data_type(), depth + 1, field_count))
}
