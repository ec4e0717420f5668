//! JSON's casts, operators and functions. Most of their kernels read text, to which `json`, `jsonb`,
//! structs, maps and arrays convert.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit, when};
use itertools::Itertools;
use shoal_functions::field_names::get_field_name;
use shoal_functions::json::{self, binary, builders, operators};
use shoal_functions::{Kernel, find_kernel};

use super::arrays::map_elements;
use super::{
    Bound, JSON, JSONB, Kind, Modifier, TEXT, Typer, call_builtin, call_kernel, create_list_type,
    create_signature_error,
};

impl Typer {
    /// Converts `value` to `target`, where one of them is a JSON type or is reported as one.
    pub(super) fn convert_json(&self, value: Bound, target: &DataType) -> Result<Expr> {
        let source_kind = value.get_kind();
        let text = self.convert_to_json_text(value)?;
        match Kind::from_type(target) {
            Kind::Jsonb => binary::NORMALIZE.call([text.expr], &JSONB),
            Kind::Json if source_kind <= Kind::Text => {
                Ok(call_kernel(json::VALIDATE, [text.expr], &TEXT)?.cast_to(&JSON).expr)
            }
            Kind::Json | Kind::Text => Ok(text.cast_to(target).expr),
            _ if source_kind != Kind::Jsonb => self.convert(text, target),
            kind => {
                let scalar = text.map_expr(|text| call_builtin("nullif", vec![text, lit("null")]));
                self.convert(
                    if kind == Kind::Integer { self.convert_to_decimal(scalar)? } else { scalar },
                    target,
                )
            }
        }
    }

    pub(super) fn convert_to_json_text(&self, value: Bound) -> Result<Bound> {
        match (value.get_kind(), &value.expr) {
            (Kind::Jsonb, _) => call_kernel(binary::DECODE, [value.expr], &TEXT),
            // The text that a kernel returned needs no copy into the type `json` and back.
            (Kind::Json, Expr::Cast(cast)) if matches!(&*cast.expr, Expr::ScalarFunction(call) if find_kernel(call.name()).is_some()) => {
                Bound::from_kernel_call((*cast.expr).clone())
            }
            (Kind::Json, _) => Ok(value.cast_to(&TEXT)),
            _ if value.get_type().is_nested() => {
                call_kernel(builders::CONVERT, [self.get_zone_literal(), value.expr], &TEXT)
            }
            (Kind::Unknown | Kind::Text, _) => self.convert_to_text(value),
            _ => Err(create_signature_error("a JSON operator, function or cast", [&value])),
        }
    }

    /// A cast of Trino's JSON applies to a string without its quotes, and to NULL for `null`.
    pub(super) fn unquote_json(&self, value: Bound) -> Result<Bound> {
        match value.sql_type.modifier {
            Modifier::TrinoJson => call_kernel(json::UNQUOTE, [value.expr], &TEXT),
            _ => Ok(value),
        }
    }

    /// Binds `value -> key`, whose result is `jsonb` if `value` is.
    pub(super) fn bind_json_child(&self, _: &str, [value, key]: [Bound; 2]) -> Result<Bound> {
        let is_index = key.get_kind() == Kind::Integer;
        let key = self.convert_to_text(key)?.expr;
        if value.get_kind() == Kind::Jsonb {
            let mode = lit(if is_index { "element" } else { "member" });
            return call_kernel(operators::SELECT, [value.expr, key, mode], &JSONB);
        }
        if let Some(member) = self.select_struct_member(&value, &key).filter(|_| !is_index) {
            return member;
        }
        let kernel = if is_index { json::GET_ELEMENT } else { json::GET_MEMBER };
        Ok(call_kernel(kernel, [self.convert_to_json_text(value)?.expr, key], &TEXT)?
            .cast_to(&JSON))
    }

    /// Binds `column -> 'name'` to one field of a struct column, so that a scan reads no other.
    fn select_struct_member(&self, value: &Bound, key: &Expr) -> Option<Result<Bound>> {
        let name = key.as_literal()?.try_as_str()??;
        // The fields of `ROW(…)` have other names in JSON.
        let fields = value.list_fields().filter(|it| it.first().is_some_and(|it| it.0 != "c0"))?;
        let named = fields.into_iter().filter(|(field_name, _)| get_field_name(field_name) == name);
        let (_, field) = named.exactly_one().ok().filter(|_| value.expr.try_as_col().is_some())?;
        let select = || {
            let text =
                builders::CONVERT.call([self.get_zone_literal(), field.expr.clone()], &TEXT)?;
            let [null, json_null] =
                [None, Some("null".into())].map(|it| lit(ScalarValue::Utf8View(it)));
            let member = when(value.expr.clone().is_null(), null)
                .when(field.expr.is_null(), json_null)
                .otherwise(text)?;
            Ok(Bound::new(member, TEXT).cast_to(&JSON))
        };
        Some(select())
    }

    /// Binds `value #> path`, whose result is `jsonb` if `value` is.
    pub(super) fn bind_json_path(&self, _: &str, [value, path]: [Bound; 2]) -> Result<Bound> {
        if value.get_kind() == Kind::Jsonb {
            return call_kernel(operators::SELECT, [value.expr, path.expr, lit("path")], &JSONB);
        }
        let text = self.convert_to_json_text(value)?;
        Ok(call_kernel(json::FOLLOW_PATH, [text.expr, path.expr], &TEXT)?.cast_to(&JSON))
    }

    /// Binds `value - keys`, where `keys` is a key, an index or an array of keys.
    pub(crate) fn bind_json_deletion(&self, value: Bound, keys: Bound) -> Result<Bound> {
        let mode = lit(if keys.get_kind() == Kind::Integer { "element" } else { "member" });
        let keys = match keys.get_kind() {
            Kind::Array => self.convert(keys, &create_list_type(TEXT))?,
            _ => self.convert_to_text(keys)?.expr,
        };
        call_kernel(operators::DELETE, [self.convert(value, &JSONB)?, keys, mode], &JSONB)
    }

    /// Returns the text of each JSON value in `array`, as `->>` does.
    pub(super) fn unquote_elements(&self, _: &str, [array]: [Bound; 1]) -> Result<Bound> {
        map_elements(array, |element| call_kernel(json::UNQUOTE, [element.expr], &TEXT))
    }

    pub(super) fn build_jsonb(&self, kernel: Kernel, values: Vec<Bound>) -> Result<Bound> {
        self.convert_operand(self.build_json(kernel, values)?, JSONB)
    }

    /// Calls `kernel`, which writes JSON for `values` of any type.
    pub(super) fn build_json(&self, kernel: Kernel, values: Vec<Bound>) -> Result<Bound> {
        let mut arguments = vec![self.get_zone_literal()];
        for value in values {
            arguments.push(self.resolve_unknown(self.pad_char(value)?)?.expr);
        }
        Ok(call_kernel(kernel, arguments, &TEXT)?.cast_to(&JSON))
    }
}
