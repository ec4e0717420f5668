//! Makes `array_has_all` and `array_has_any` take linear time.
//!
//! DataFusion compares all pairs of elements, with no preemption point.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, ListArray};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rustc_hash::FxHashSet;

/// If either array of each row is no longer, comparing all pairs is about as fast as hashing.
const MAX_SEARCHED_LENGTH: i32 = 64;

/// Wraps `function` if it is one of the two.
pub fn wrap_array_test(function: &mut Arc<ScalarUDF>) {
    if matches!(function.name(), "array_has_all" | "array_has_any") {
        *function = Arc::new(HashedArrayTest(Arc::clone(function)).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct HashedArrayTest(Arc<ScalarUDF>);

impl ScalarUDFImpl for HashedArrayTest {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let has_constant = call.args.iter().any(|it| matches!(it, ColumnarValue::Scalar(_)));
        if has_constant && self.name() == "array_has_any" {
            // DataFusion hashes the constant.
            return self.0.invoke_with_args(call);
        }
        let (left, right) = (call.args[0].to_array(1)?, call.args[1].to_array(1)?);
        let is_long = |lists: &&ListArray| {
            (0..lists.len()).any(|row| lists.value_length(row) > MAX_SEARCHED_LENGTH)
        };
        let lists = left.as_list_opt().filter(is_long).zip(right.as_list_opt().filter(is_long));
        let Some((left, right)) = lists else { return self.0.invoke_with_args(call) };
        let converter = RowConverter::new(vec![SortField::new(left.value_type())])?;
        let test_row = |row: usize| {
            // A constant has one row.
            let (left_row, right_row) = (row % left.len(), row % right.len());
            if left.is_null(left_row) || right.is_null(right_row) {
                return Ok(None);
            }
            let elements = converter.convert_columns(&[left.value(left_row)])?;
            let elements: FxHashSet<_> = elements.iter().collect();
            let searched = converter.convert_columns(&[right.value(right_row)])?;
            let mut matches = searched.iter().map(|element| elements.contains(&element));
            Ok(Some(match self.name() {
                "array_has_all" => matches.all(|is_match| is_match),
                _ => matches.any(|is_match| is_match),
            }))
        };
        let results = (0..call.number_rows).map(test_row).collect::<Result<BooleanArray>>()?;
        Ok(ColumnarValue::Array(Arc::new(results)))
    }
}
