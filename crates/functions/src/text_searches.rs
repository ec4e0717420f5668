//! Makes `strpos` and the functions that trim take linear time.
//!
//! DataFusion compares each position of the text with all of the second argument, with no
//! preemption point.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rustc_hash::FxHashSet;

/// If either argument is no longer, DataFusion's time is linear in the other.
const MAX_COMPARED_BYTES: usize = 256;

/// Wraps `function` if it is one of those.
pub fn wrap_text_search(function: &mut Arc<ScalarUDF>) {
    if matches!(function.name(), "strpos" | "btrim" | "ltrim" | "rtrim") {
        *function = Arc::new(LinearSearch(Arc::clone(function)).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct LinearSearch(Arc<ScalarUDF>);

impl ScalarUDFImpl for LinearSearch {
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

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn is_strict(&self) -> bool {
        self.0.inner().is_strict()
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [texts, patterns] = &call.args[..] else { return self.0.invoke_with_args(call) };
        let convert_argument = |argument: &ColumnarValue, row_count| -> Result<_> {
            let views = argument.cast_to(&DataType::Utf8View, None)?.to_array(row_count)?;
            Ok(views.as_string_view().clone())
        };
        let is_long = |length: u32| length as usize > MAX_COMPARED_BYTES;
        let row_count =
            if matches!(patterns, ColumnarValue::Scalar(_)) { 1 } else { call.number_rows };
        if !convert_argument(patterns, row_count)?.lengths().any(is_long) {
            return self.0.invoke_with_args(call);
        }
        let texts = convert_argument(texts, call.number_rows)?;
        if !texts.lengths().any(is_long) {
            return self.0.invoke_with_args(call);
        }
        let patterns = convert_argument(patterns, texts.len())?;
        let rows = std::iter::zip(&texts, &patterns).map(|(text, pattern)| text.zip(pattern));
        let results: ArrayRef = match self.name() {
            "strpos" => Arc::new(Int64Array::from_iter(rows.map(|row| row.map(find_position)))),
            name => {
                Arc::new(StringViewArray::from_iter(rows.map(|row| Some(trim_text(name, row?)))))
            }
        };
        Ok(cast(&results, call.return_type())?.into())
    }
}

fn find_position((text, pattern): (&str, &str)) -> i64 {
    let offset = (pattern.len() <= text.len()).then(|| text.find(pattern)).flatten();
    offset.map_or(0, |offset| text[..offset].chars().count() as i64 + 1)
}

fn trim_text<'a>(function_name: &str, (text, characters): (&'a str, &str)) -> &'a str {
    // Collecting would reserve room for each repetition of a character.
    let mut set = FxHashSet::default();
    characters.chars().for_each(|character| _ = set.insert(character));
    let is_trimmed = |character| set.contains(&character);
    match function_name {
        "ltrim" => text.trim_start_matches(is_trimmed),
        "rtrim" => text.trim_end_matches(is_trimmed),
        _ => text.trim_matches(is_trimmed),
    }
}
