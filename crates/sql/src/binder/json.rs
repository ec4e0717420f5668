//! JSON's operators and functions. Their kernels read text, to which `jsonb`, structs and maps convert.

use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit};
use itertools::Itertools;
use serde::de::IgnoredAny;
use shoal_core::ErrorKind;

use super::conversions::lift_conversion;
use super::types::{Category, Operand, TEXT};
use super::{Binder, call_builtin, create_signature_error, markers};
use crate::error::wrap_error;
use crate::kernels::Kernel;
use crate::kernels::json::binary::{self, JSONB};
use crate::kernels::json::{self, builders, operators};

/// The names that [`Binder::bind_json_function`] handles.
pub(super) const JSON_FUNCTIONS: &[&str] = &[
    "$json",
    "$json_agg",
    "$json_child",
    "$json_encode_all",
    "$json_object_agg",
    "$json_path",
    markers::JSON_SCOPE,
    "$json_text",
    "$json_unquote_all",
    "$jsonb",
    "$jsonb_delete_path",
    "$jsonb_encode_all",
    "$jsonb_has_key",
    "$jsonb_has_keys",
    "$typed_json",
    "json_build_array",
    "json_build_object",
    "jsonb_build_array",
    "jsonb_build_object",
    "to_json",
];

impl Binder {
    pub(super) fn bind_json_function(&self, name: &str, operands: Vec<Operand>) -> Result<Expr> {
        self.has_jsonb.fetch_or(name.contains("jsonb"), Relaxed);
        let get_text = |value: &Operand| self.convert_to_json_text(value.clone());
        let encode = |text| {
            if name.contains("jsonb") { binary::NORMALIZE } else { binary::ENCODE }
                .call([text], &JSONB)
        };
        let map_elements = |kernel: Kernel, array: &Operand, element_type| {
            lift_conversion(kernel.call([ident("element")], element_type)?, array.expr.clone())
        };
        let apply = |kernel: Kernel, value: &Operand, keys: &Operand, mode, return_type| {
            let value = self.convert(value.clone(), &JSONB)?;
            kernel.call([value, self.convert_to_texts(keys.clone())?, mode], return_type)
        };
        let apply_step = |kernel: Kernel, value: &Operand, key: &Operand, mode, return_type| {
            let value = self.convert(value.clone(), &JSONB)?;
            kernel.call([value, self.convert_to_text(key.clone())?, lit(mode)], return_type)
        };
        let select_mode =
            |key: &Operand| if key.data_type.is_integer() { "element" } else { "member" };
        match (name, &operands[..]) {
            ("$typed_json", [value]) if value.data_type == JSONB => Ok(value.expr.clone()),
            ("$jsonb", [value]) if binary::NORMALIZE.is_called_by(&value.expr) => {
                Ok(value.expr.clone())
            }
            ("$jsonb", [Operand { expr: Expr::Placeholder(placeholder), .. }]) => {
                self.record_parameter_type(placeholder, &JSONB)?;
                let parameter = self.bind_parameter(placeholder.clone())?;
                self.bind_json_function(name, vec![Operand::new(parameter, &DFSchema::empty())?])
            }
            ("$json_child", [value, key]) if value.data_type == JSONB => {
                apply_step(operators::SELECT, value, key, select_mode(key), &JSONB)
            }
            ("$json_path", [value, path]) if value.data_type == JSONB => {
                apply(operators::SELECT, value, path, lit("path"), &JSONB)
            }
            ("$jsonb_subscript", [value, key]) => {
                apply_step(operators::SELECT, value, key, "path", &JSONB)
            }
            ("$jsonb_has_key", [value, key]) => {
                apply_step(operators::HAS_KEYS, value, key, "any", &DataType::Boolean)
            }
            ("$jsonb_delete", [value, keys]) if keys.data_type.is_list() => {
                apply(operators::DELETE, value, keys, lit("member"), &JSONB)
            }
            ("$jsonb_delete", [value, key]) => {
                apply_step(operators::DELETE, value, key, select_mode(key), &JSONB)
            }
            ("$jsonb_delete_path", [value, path]) => {
                apply(operators::DELETE, value, path, lit("path"), &JSONB)
            }
            ("$jsonb_has_keys", [value, keys, mode]) => {
                apply(operators::HAS_KEYS, value, keys, mode.expr.clone(), &DataType::Boolean)
            }
            ("$json", [value]) if is_json(&value.data_type) => get_text(value),
            ("$json", [value]) => {
                json::VALIDATE.call([self.convert_to_text(value.clone())?], &TEXT)
            }
            ("$json_text", [value]) => get_text(value),
            ("$jsonb" | "$typed_json", [value]) => encode(get_text(value)?),
            ("$json_child", [value, key]) => {
                let kernel =
                    if key.data_type.is_integer() { json::GET_ELEMENT } else { json::GET_MEMBER };
                kernel.call([get_text(value)?, self.convert_to_text(key.clone())?], &TEXT)
            }
            ("$json_path", [value, path]) => {
                let path = self.convert_to_texts(path.clone())?;
                json::FOLLOW_PATH.call([get_text(value)?, path], &TEXT)
            }
            ("$json_encode_all", [array]) => map_elements(binary::ENCODE, array, &JSONB),
            ("$jsonb_encode_all", [array]) => map_elements(binary::NORMALIZE, array, &JSONB),
            ("$json_unquote_all", [array]) => map_elements(json::UNQUOTE, array, &TEXT),
            ("$json_agg", [_]) => encode(self.build_json(builders::AGGREGATE, operands)?),
            ("$json_object_agg", [_]) => {
                encode(self.build_json(builders::AGGREGATE_OBJECT, operands)?)
            }
            ("to_json", [_]) => encode(self.build_json(builders::CONVERT, operands)?),
            ("json_build_array" | "jsonb_build_array", _) => {
                encode(self.build_json(builders::BUILD_ARRAY, operands)?)
            }
            ("json_build_object" | "jsonb_build_object", _) => {
                encode(self.build_json(builders::BUILD_OBJECT, operands)?)
            }
            _ => Err(create_signature_error(&format!("function {name}"), &operands)),
        }
    }

    /// Applies `kernel` to two JSON values.
    pub(super) fn bind_json_operator(
        &self,
        kernel: Kernel,
        operands: [Operand; 2],
        return_type: &DataType,
    ) -> Result<Expr> {
        let [left, right] = operands.map(|operand| self.convert_to_json_text(operand));
        kernel.call([left?, right?], return_type)
    }

    /// Returns whether `operand` is `jsonb`, or may be. `json` has the same Arrow type, so only its
    /// expression, or the absence of `jsonb` from the query, tells them apart.
    fn may_be_jsonb(&self, operand: &Operand) -> bool {
        operand.data_type == JSONB
            && self.has_jsonb.load(Relaxed)
            && !self.creates_json(&operand.expr)
    }

    /// Declares that a column whose origin the binder does not see may be `jsonb`.
    pub(crate) fn assume_jsonb(&self) {
        self.has_jsonb.store(true, Relaxed);
    }

    /// Returns whether the common type of `operands` is `json`.
    pub(super) fn are_plain_json(&self, operands: &[Operand]) -> bool {
        operands.iter().any(|it| it.data_type == JSONB)
            && operands.iter().all(|it| {
                it.get_category() <= Category::Text
                    || it.data_type == JSONB && !self.may_be_jsonb(it)
            })
    }

    /// Converts text to `json`, which keeps it as it is.
    pub(super) fn convert_to_json(&self, operand: Operand) -> Result<Expr> {
        if operand.data_type == JSONB {
            return Ok(operand.expr);
        }
        binary::ENCODE.call([self.convert_to_text(operand)?], &JSONB)
    }

    /// Returns whether `||` of `operands` is that of `jsonb`. With `json`, a string literal is text.
    pub(super) fn concatenates_jsonb(&self, operands: [&Operand; 2]) -> bool {
        let is_json_text = |text| serde_json::from_str::<IgnoredAny>(text).is_ok();
        operands.iter().all(|it| it.data_type == JSONB)
            || operands.iter().any(|it| binary::NORMALIZE.is_called_by(&it.expr))
            || operands.iter().any(|it| self.may_be_jsonb(it))
                && operands.iter().all(|it| it.get_text().is_none_or(is_json_text))
    }

    pub(super) fn bind_jsonb_concatenation(&self, operands: [Operand; 2]) -> Result<Expr> {
        self.has_jsonb.store(true, Relaxed);
        let has_literal = operands.iter().any(Operand::is_untyped);
        let [left, right] = operands.map(|operand| match operand.data_type {
            JSONB if has_literal => binary::DECODE_JSONB.call([operand.expr], &TEXT),
            _ => self.convert_to_json_text(operand),
        });
        binary::CONCATENATE.call([left?, right?], &JSONB)
    }

    /// Converts text to `jsonb`, or `jsonb` to `target`.
    pub(super) fn convert_jsonb(&self, operand: Operand, target: &DataType) -> Result<Expr> {
        let expr = self.convert_to_json_text(operand)?;
        if *target == JSONB {
            self.has_jsonb.store(true, Relaxed);
            return binary::NORMALIZE.call([expr], &JSONB);
        } else if Category::from_type(target) == Category::Text {
            return self.convert(Operand { expr, data_type: TEXT }, target);
        }
        let scalar =
            Operand { expr: call_builtin("nullif", vec![expr, lit("null")]), data_type: TEXT };
        self.convert(
            if target.is_integer() { self.convert_to_decimal(scalar)? } else { scalar },
            target,
        )
    }

    /// Converts the `jsonb` columns of a query's result to text.
    pub(crate) fn decode_json_columns(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if !plan.schema().fields().iter().any(|field| contains_jsonb(field.data_type())) {
            return Ok(plan);
        }
        let columns = plan.schema().iter().map(|(qualifier, field)| {
            let column = Operand { expr: Expr::Column((qualifier, field).into()), data_type: field.data_type().clone() };
            let target = match field.data_type() {
                &JSONB => TEXT,
                DataType::List(element) if *element.data_type() == JSONB => DataType::new_list(TEXT, true),
                other if contains_jsonb(other) => {
                    let message = "a result with jsonb inside a row is not supported; apply to_jsonb to the row";
                    return Err(wrap_error(ErrorKind::Unsupported, message));
                }
                _ => return Ok(column.expr),
            };
            Ok(self.convert(column, &target)?.alias_qualified(qualifier.cloned(), field.name()))
        });
        let columns: Vec<_> = columns.try_collect()?;
        LogicalPlanBuilder::from(plan).project(columns)?.build()
    }

    fn convert_to_json_text(&self, value: Operand) -> Result<Expr> {
        match &value.data_type {
            &JSONB => binary::DECODE.call([value.expr], &TEXT),
            other if is_json(other) => self.build_json(builders::CONVERT, vec![value]),
            _ => self.expect_text("a JSON operator or function", value),
        }
    }

    fn convert_to_texts(&self, array: Operand) -> Result<Expr> {
        self.convert(array, &DataType::new_list(TEXT, true))
    }

    fn build_json(&self, kernel: Kernel, operands: Vec<Operand>) -> Result<Expr> {
        let values = operands.into_iter().map(|operand| operand.expr);
        kernel.call(std::iter::once(self.get_zone_literal()).chain(values), &TEXT)
    }
}

/// Returns whether the operators that arrays or numbers also have are those of `jsonb` for `data_type`.
pub(super) fn is_json_value(data_type: &DataType) -> bool {
    matches!(data_type, &JSONB | DataType::Map(..) | DataType::Struct(_))
}

fn is_json(data_type: &DataType) -> bool {
    *data_type == JSONB || data_type.is_nested()
}

pub(super) fn contains_jsonb(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(field) | DataType::Map(field, _) => contains_jsonb(field.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| contains_jsonb(field.data_type())),
        _ => *data_type == JSONB,
    }
}
