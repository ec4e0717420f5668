//! Implicit conversions: the common type of several values, and the types of output columns.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{Cast, Expr};
use itertools::{Itertools, izip};
use shoal_core::ErrorKind;
use shoal_functions::bytes::declare_uuid;
use shoal_functions::error::wrap_error;

use super::numeric::{declare_arrow_scale, widen_numeric};
use super::rows::remove_field_names;
use super::trino::erase_chars;
use super::{
    Bound, CharType, JSONB, Kind, Modifier, SqlType, TEXT, Typer, UUID, create_list_type,
    has_no_names, is_constant,
};
use crate::dialects::Dialect;

/// What a common type is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The operands of a comparison, of which only the values matter.
    Comparison,
    /// The alternatives of one value, as in `CASE` or `UNION`, each of which keeps its scale.
    Selection,
    /// The same in Trino and Spark, where the result has one scale.
    ForeignSelection,
}

impl Typer {
    /// Returns the type of a value that is one of `values`. `context` names the construct in errors.
    pub(crate) fn find_common_type(&self, values: &[&Bound], context: &str) -> Result<SqlType> {
        let common = self.unify_types(values.iter().copied(), Purpose::Selection, context)?;
        // Each text type converts implicitly to the others, so PostgreSQL keeps the first.
        Ok(match values.iter().find(|it| !it.is_unknown()).map(|it| it.sql_type.modifier) {
            Some(Modifier::Varchar) if common.has_text_scalars() => {
                common.with_modifier(Modifier::Varchar)
            }
            _ => common.with_char_type(CharType::find_common(values)),
        })
    }

    /// The result is text if all `values` are untyped.
    pub(super) fn unify_types<'a>(
        &self,
        values: impl IntoIterator<Item = &'a Bound>,
        purpose: Purpose,
        context: &str,
    ) -> Result<SqlType> {
        let (untyped, typed): (Vec<_>, Vec<_>) = values.into_iter().partition(|it| it.is_unknown());
        let Some(first) = typed.first() else { return Ok(SqlType::new(DataType::Utf8)) };
        let is_foreign = purpose == Purpose::Selection && self.dialect != Dialect::Postgres;
        let purpose = if is_foreign { Purpose::ForeignSelection } else { purpose };
        let casts_text = typed.iter().all(|value| self.converts_implicitly(value));
        let widen = |common: SqlType, next: &SqlType| {
            widen_type(&common, &next.normalize(), purpose, casts_text).ok_or_else(|| {
                let kind = match purpose {
                    Purpose::Comparison => ErrorKind::UndefinedFunction,
                    _ => ErrorKind::TypeMismatch,
                };
                let operand =
                    if common.kind.min(next.kind) == Kind::Text { "the text" } else { "one value" };
                let message = format!(
                    "the types {common} and {next} cannot be matched in {context}; cast {operand}"
                );
                wrap_error(kind, message)
            })
        };
        let mut common =
            typed.iter().map(|it| &it.sql_type).try_fold(first.sql_type.normalize(), widen)?;
        for value in untyped {
            if let Some(number) = self.keep_literal_scale(value, &common)? {
                common = widen(common, &number.sql_type)?;
            }
        }
        Ok(match typed.iter().map(|it| it.sql_type.modifier).all_equal_value() {
            Ok(modifier @ (Modifier::PartitionValue | Modifier::TrinoJson)) => {
                common.with_modifier(modifier)
            }
            _ => common,
        })
    }

    /// Returns the common type of the typed `operands`, or `None` if there is none.
    pub(super) fn find_operand_type<'a>(
        &self,
        operands: impl IntoIterator<Item = &'a Bound>,
    ) -> Option<DataType> {
        let mut typed = operands.into_iter().filter(|it| !it.is_unknown()).peekable();
        typed.peek()?;
        Some(self.unify_types(typed, Purpose::Comparison, "").ok()?.data_type)
    }

    /// Returns `false` for text, or an array of it, that needs a cast to become another type.
    pub(super) fn converts_implicitly(&self, value: &Bound) -> bool {
        let element_type = value.sql_type.get_element_type();
        element_type.as_ref().unwrap_or(&value.sql_type).kind != Kind::Text
            || value.sql_type.modifier == Modifier::PartitionValue
            // Drivers declare every string as text, as JDBC does for `setString`.
            || self.is_parameter_value(value)
            // The elements are string literals or untyped parameters.
            || element_type.is_some_and(|it| it.data_type == DataType::Utf8) && is_constant(&value.expr)
            // Spark casts the text. Some columns of the system catalogs are numbers only in PostgreSQL.
            || self.dialect != Dialect::Postgres
            || self.is_in_catalog_query
    }

    /// Reads a string literal that meets a `numeric`, or an array of them, with its own scale. `'1.005'`
    /// must not be rounded to the scale of a column.
    pub(super) fn keep_literal_scale(
        &self,
        value: &Bound,
        other: &SqlType,
    ) -> Result<Option<Bound>> {
        let is_convertible = value.is_unknown() || self.is_parameter_value(value);
        if !is_convertible || self.get_literal_text(value).is_none() {
            Ok(None)
        } else if other.kind == Kind::Decimal {
            self.convert_to_decimal(value.clone()).map(Some)
        } else if other.get_element_type().is_some_and(|it| it.kind == Kind::Decimal) {
            self.convert_to_decimals(value.clone()).map(Some)
        } else {
            Ok(None)
        }
    }

    /// Gives `value` the type `other` if it is untyped.
    pub(crate) fn convert_like(&self, value: Bound, other: &SqlType) -> Result<Bound> {
        match self.keep_literal_scale(&value, other)? {
            Some(number) => Ok(number),
            None if value.is_unknown() && other.kind != Kind::Unknown => {
                self.convert_operand(value, other.normalize().data_type)
            }
            None => Ok(value),
        }
    }

    /// Converts the alternatives of one value to their common type, which is also returned.
    pub(crate) fn unify(&self, values: Vec<Bound>, context: &str) -> Result<(Vec<Expr>, SqlType)> {
        let common = self.find_common_type(&values.iter().collect_vec(), context)?;
        Ok((
            values.into_iter().map(|it| self.convert_to_common(it, &common)).try_collect()?,
            common,
        ))
    }

    /// Converts `value` to the result of [`Self::find_common_type`].
    pub(super) fn convert_to_common(&self, mut value: Bound, common: &SqlType) -> Result<Expr> {
        if let Some(char_type) = common.get_char_type() {
            if common.kind == Kind::Array {
                value = self.parse_char_array(value)?;
            }
            value = self.convert_to_char(value, char_type)?;
        }
        self.convert(value, &common.data_type)
    }

    /// Converts `value` to a common type. The fields of rows are matched by position.
    pub(crate) fn coerce(&self, value: Bound, target: &SqlType) -> Result<Bound> {
        let value = remove_field_names(value, &target.data_type)?;
        Ok(Bound { expr: self.convert_to_common(value, target)?, sql_type: target.clone() })
    }

    /// Makes `value` text if it is untyped.
    pub(crate) fn resolve_unknown(&self, value: Bound) -> Result<Bound> {
        match value.sql_type.modifier {
            // Trino and Spark have columns of an unknown type.
            _ if value.get_type().is_null() && self.dialect != Dialect::Postgres => Ok(value),
            _ if value.is_unknown() => self.convert_operand(value, TEXT),
            Modifier::InferredParameter(_) => Ok(value.with_modifier(Modifier::None)),
            _ => Ok(value),
        }
    }

    /// Returns a column of the statement's result as clients receive it. JSON is text, `char(n)` is
    /// padded, and Arrow's extension type tells `uuid` from bytes.
    pub(crate) fn convert_result_column(&self, value: Bound) -> Result<Bound> {
        if self.dialect != Dialect::Trino {
            return self.convert_for_clients(value);
        }
        let trino_type = erase_chars(value.get_trino_type());
        let mut column = match self.convert_trino_result(value)? {
            value if value.get_type().is_null() => self.convert_operand(value, TEXT)?,
            value => self.convert_for_clients(value)?,
        };
        column.sql_type.trino_type = Some(Arc::new(trino_type));
        Ok(column)
    }

    fn convert_for_clients(&self, value: Bound) -> Result<Bound> {
        let value = self.pad_char(value)?;
        let uuid_field = Arc::new(declare_uuid(Field::new_list_field(UUID, true)));
        match (value.get_kind(), value.sql_type.get_element_type().map(|it| it.kind)) {
            (Kind::Uuid, _) => {
                Ok(value.map_expr(|it| Expr::Cast(Cast { expr: it.into(), field: uuid_field })))
            }
            (_, Some(Kind::Uuid)) => Ok(value.cast_to(&DataType::List(uuid_field))),
            (Kind::Numeric, _) => Ok(declare_arrow_scale(value)),
            (Kind::Json | Kind::Jsonb, _) => self.convert_operand(value, TEXT),
            (_, Some(Kind::Json | Kind::Jsonb)) => {
                self.convert_operand(value, create_list_type(TEXT))
            }
            _ if contains_type(value.get_type(), &|it| *it == JSONB) => {
                let message =
                    "a result with jsonb inside a row is not supported; apply to_jsonb to the row";
                Err(wrap_error(ErrorKind::Unsupported, message))
            }
            _ => self.resolve_unknown(value),
        }
    }
}

/// Returns whether `is_match` is true for `data_type` or for a part of it at any depth.
pub(super) fn contains_type(data_type: &DataType, is_match: &impl Fn(&DataType) -> bool) -> bool {
    is_match(data_type)
        || match data_type {
            DataType::List(field) | DataType::Map(field, _) => {
                contains_type(field.data_type(), is_match)
            }
            DataType::Struct(fields) => {
                fields.iter().any(|it| contains_type(it.data_type(), is_match))
            }
            _ => false,
        }
}

fn widen_type(
    left: &SqlType,
    right: &SqlType,
    purpose: Purpose,
    casts_text: bool,
) -> Option<SqlType> {
    if left == right || left.data_type == right.data_type && left.kind != Kind::Numeric {
        return Some(left.clone());
    }
    let widen_fields = |left: &Field, right: &Field| {
        let [left, right] = [left, right].map(|it| SqlType::from_field(it).normalize());
        Some(widen_type(&left, &right, purpose, casts_text)?.data_type)
    };
    let (lesser, greater) = if left.kind <= right.kind { (left, right) } else { (right, left) };
    Some(SqlType::new(match (lesser.kind, greater.kind, &left.data_type, &right.data_type) {
        (.., DataType::List(left), DataType::List(right)) => {
            create_list_type(widen_fields(left, right)?)
        }
        (.., DataType::Struct(left), DataType::Struct(right)) if left.len() == right.len() => {
            let names = if has_no_names(left) { right } else { left };
            let has_names = !has_no_names(names);
            let fields = izip!(names, left, right).map(|(named, left, right)| {
                let data_type = widen_fields(left, right)?;
                let field = Field::clone(named).with_nullable(true).with_data_type(data_type);
                // `widen_fields` converts `fixed(16)` to `Binary`, so only a `uuid` is declared.
                Some(if has_names { declare_uuid(field) } else { field })
            });
            DataType::Struct(fields.collect::<Option<_>>()?)
        }
        (Kind::Text, Kind::Text | Kind::Json, ..) => TEXT,
        (Kind::Text, ..) if !casts_text => return None,
        (
            Kind::Text | Kind::Integer | Kind::Decimal | Kind::Numeric,
            Kind::Decimal | Kind::Numeric,
            ..,
        ) => {
            return Some(widen_numeric(left, right, purpose != Purpose::Selection));
        }
        // An operator computes `real` and an exact number in `float8`, but a list of both is `real`.
        (kind, Kind::Float, ..) if kind.is_number() => match (kind, purpose) {
            (Kind::Float, _) | (_, Purpose::Comparison) => DataType::Float64,
            _ => greater.data_type.clone(),
        },
        (Kind::Unknown | Kind::Text, ..)
        | (Kind::Date | Kind::Timestamp, Kind::Timestamp | Kind::TimestampTz, ..)
        | (Kind::Time, Kind::Interval, ..)
        | (Kind::Json, Kind::Jsonb, ..) => greater.data_type.clone(),
        (first, second, left, right) if first == second => comparison_coercion(left, right)?,
        _ => return None,
    }))
}
