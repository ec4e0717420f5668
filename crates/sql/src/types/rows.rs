//! Rows and structs: their construction, fields, null tests, comparisons and conversions.

use arrow::datatypes::{DataType, Field, Fields};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::bytes::declare_uuid;
use shoal_functions::error::wrap_error;
use shoal_functions::{lists, strings};

use super::chars::FIELD_RULE;
use super::{
    Bound, CharType, Kind, ROW_FIELD_KEY, TEXT, Typer, call_function, call_kernel, has_no_names,
};
use crate::dialects::Dialect;

/// Fields are compared one after the other up to this count, and by halves beyond it, which limits the
/// depth of the expansion.
const MAX_SEQUENTIAL_FIELD_COUNT: usize = 32;

impl Typer {
    /// Binds `ROW(values…)`. A string literal stays untyped, for a comparison with another row.
    pub(crate) fn bind_row(&self, values: Vec<Bound>) -> Result<Bound> {
        call_function("struct", values.into_iter().map(Bound::normalize).collect())
    }

    /// As [`Self::bind_row`], for a row that is a value, in which a `char(n)` keeps its padding and its type.
    pub(super) fn bind_padded_row(&self, _: &str, values: Vec<Bound>) -> Result<Bound> {
        let char_types = values.iter().map(Bound::get_char_type).collect_vec();
        let row = self.bind_row(values.into_iter().map(|it| self.pad_char(it)).try_collect()?)?;
        let DataType::Struct(fields) = row.get_type() else { return Ok(row) };
        if char_types.iter().all(Option::is_none) {
            return Ok(row);
        }
        let fields = fields.iter().zip(char_types);
        let target =
            DataType::Struct(fields.map(|it| declare_char(Field::clone(it.0), it.1)).collect());
        Ok(row.cast_to(&target))
    }

    /// Returns a row with the given fields, whose names must be distinct.
    pub(crate) fn create_row(&self, fields: Vec<(String, Bound)>) -> Result<Bound> {
        let arguments = fields
            .into_iter()
            .flat_map(|(name, value)| [Bound::from_value(name.into()), value.normalize()]);
        self.bind_named_row("named_struct", arguments.collect())
    }

    /// Binds `named_struct(name, value, …)`, and marks its fields to tell it from a table's struct.
    pub(super) fn bind_named_row(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let values = arguments.iter().skip(1).step_by(2);
        let value_types = values.map(|it| it.sql_type.clone()).collect_vec();
        let row =
            call_function(name, arguments.into_iter().map(|it| self.pad_char(it)).try_collect()?)?;
        let DataType::Struct(fields) = row.get_type() else { return Ok(row) };
        let fields = fields.iter().zip(value_types).map(|(field, value_type)| {
            let field = Field::clone(field).with_metadata([(ROW_FIELD_KEY, "")]);
            let field = if value_type.kind == Kind::Uuid { declare_uuid(field) } else { field };
            declare_char(field, value_type.get_char_type())
        });
        let target = DataType::Struct(fields.collect());
        Ok(row.cast_to(&target))
    }

    /// Binds `(value).name`. The fields of a row constructor are `f1`, `f2` and so on.
    pub(crate) fn bind_field(&self, value: Bound, name: &str) -> Result<Bound> {
        let fields = match value.get_type() {
            DataType::Struct(fields) => fields,
            _ if matches!(value.get_kind(), Kind::Map | Kind::Jsonb) => {
                return self.bind_subscript(value, Bound::from_value(name.into()));
            }
            _ => {
                let message =
                    format!("type {} has no fields, so it has none named {name:?}", value.sql_type);
                return Err(wrap_error(ErrorKind::InvalidQuery, message));
            }
        };
        let index = fields.find(name).map(|(index, _)| index).or_else(|| match self.dialect {
            _ if has_no_names(fields) => {
                (0..fields.len()).find(|index| name == format!("f{}", index + 1))
            }
            Dialect::Postgres => None,
            _ => fields
                .iter()
                .positions(|it| it.name().to_lowercase() == name.to_lowercase())
                .exactly_one()
                .ok(),
        });
        let create_error =
            || wrap_error(ErrorKind::UndefinedColumn, format!("field {name:?} does not exist"));
        index.map(|index| value.get_field((index, &fields[index]))).ok_or_else(create_error)
    }

    /// A row is NULL only if all of its fields are, and is not NULL only if none of them is. For a
    /// table's struct, as for any other type, the test is of the value itself.
    pub(crate) fn bind_null_test(&self, value: Bound, is_negated: bool) -> Result<Expr> {
        let test = if is_negated { Expr::is_not_null } else { Expr::is_null };
        Ok(match value.get_type() {
            _ if value.get_kind() != Kind::Row || self.dialect != Dialect::Postgres => {
                test(value.expr)
            }
            _ if let Some(fields) = value.get_constructor_arguments() => {
                fields.iter().cloned().map(test).tree_reduce(Expr::and).unwrap_or(lit(true))
            }
            data_type => {
                let field_count =
                    if let DataType::Struct(fields) = data_type { fields.len() } else { 0 };
                let expected_count = if is_negated { field_count as i32 } else { 0 };
                lists::COUNT_FIELDS.call([value.expr], &DataType::Int32)?.eq(lit(expected_count))
            }
        })
    }

    /// Compares two row constructors field by field. That gives three-valued logic, and lets each field
    /// prune files.
    pub(crate) fn compare_fields(
        &self,
        left: &[Bound],
        operator: Operator,
        right: &[Bound],
    ) -> Result<Expr> {
        let middle = match left.len() {
            count if count != right.len() || count == 0 => {
                return Err(wrap_error(
                    ErrorKind::Syntax,
                    "the compared rows have unequal numbers of fields",
                ));
            }
            1 => {
                return Ok(self.bind_comparison(left[0].clone(), operator, right[0].clone())?.expr);
            }
            ..=MAX_SEQUENTIAL_FIELD_COUNT => 1,
            count => count / 2,
        };
        let test_head = |operator| self.compare_fields(&left[..middle], operator, &right[..middle]);
        let test_tail = || self.compare_fields(&left[middle..], operator, &right[middle..]);
        Ok(match operator {
            Operator::Eq | Operator::IsNotDistinctFrom => test_head(operator)?.and(test_tail()?),
            Operator::NotEq | Operator::IsDistinctFrom => test_head(operator)?.or(test_tail()?),
            Operator::Lt | Operator::LtEq => {
                test_head(Operator::Lt)?.or(test_head(Operator::Eq)?.and(test_tail()?))
            }
            _ => test_head(Operator::Gt)?.or(test_head(Operator::Eq)?.and(test_tail()?)),
        })
    }

    /// Converts the fields at each position so that they can be compared. Returns `None` unless all
    /// `operands` are rows with the same number of fields, and their types differ.
    pub(super) fn unify_fields(&self, operands: &[Bound]) -> Result<Option<Vec<Bound>>> {
        let rows: Option<Vec<_>> = operands.iter().map(Bound::list_fields).collect();
        let Some(rows) = rows.filter(|rows| {
            rows.iter().map(Vec::len).all_equal()
                && !operands.iter().map(Bound::get_type).all_equal()
        }) else {
            return Ok(None);
        };
        let unify_column = |index: usize| {
            self.unify_for_comparison(rows.iter().map(|row| row[index].1.clone()).collect())
        };
        let columns: Vec<_> = (0..rows[0].len()).map(unify_column).try_collect()?;
        let rows = operands.iter().enumerate().map(|(index, operand)| {
            let fields = columns.iter().map(|column| column[index].clone()).collect();
            Ok(keep_null(operand, call_function("struct", fields)?))
        });
        rows.collect::<Result<_>>().map(Some)
    }

    /// Converts the fields of `row` to `targets`. A row constructor has no names of its own.
    pub(super) fn convert_row(&self, row: Bound, targets: &Fields) -> Result<Bound> {
        let values = row.list_fields().unwrap_or_default();
        let is_unnamed = matches!(row.get_type(), DataType::Struct(fields) if has_no_names(fields));
        if !is_unnamed || values.len() != targets.len() {
            check_field_names(row.get_type(), &DataType::Struct(targets.clone()))?;
        }
        let has_arrow_casts = values.iter().zip(targets).all(|((_, value), field)| {
            value.get_type() == field.data_type()
                || value.get_kind() <= Kind::Interval
                    && value.get_kind() == Kind::from_type(field.data_type())
        });
        if has_arrow_casts && is_unnamed == has_no_names(targets) {
            return Ok(row);
        }
        let fields = values.into_iter().zip(targets).map(|((_, value), field)| {
            Ok((field.name().clone(), self.convert_operand(value, field.data_type().clone())?))
        });
        Ok(keep_null(&row, self.create_row(fields.collect::<Result<_>>()?)?))
    }

    /// Returns the text of `row`, such as `(1,"a b",)`.
    pub(super) fn format_row(&self, row: Bound) -> Result<Bound> {
        let create_text = |text: &str| Bound::from_value(text.into());
        let mut parts = vec![create_text("(")];
        for (index, (_, field)) in row.list_fields().unwrap_or_default().into_iter().enumerate() {
            parts.extend((index > 0).then(|| create_text(",")));
            parts.push(call_kernel(
                strings::QUOTE_FIELD,
                [self.convert_to_output_text(field)?.expr],
                &TEXT,
            )?);
        }
        parts.push(create_text(")"));
        Ok(keep_null(&row, call_function("concat", parts)?))
    }
}

fn declare_char(field: Field, char_type: Option<CharType>) -> Field {
    if char_type.is_some() { FIELD_RULE.attach_to(field) } else { field }
}

/// Makes `result`, which is computed from the fields of `row`, NULL where `row` is.
fn keep_null(row: &Bound, result: Bound) -> Bound {
    match row.get_constructor_arguments() {
        Some(_) => result,
        None => result.guard_with(row.expr.clone().is_not_null()),
    }
}

/// Gives `row` the field names of a row constructor, if its own conflict with those of `target`.
pub(super) fn remove_field_names(row: Bound, target: &DataType) -> Result<Bound> {
    let (DataType::Struct(targets), Some(values)) = (target, row.list_fields()) else {
        return Ok(row);
    };
    if has_no_names(targets)
        || values.len() != targets.len()
        || check_field_names(row.get_type(), target).is_ok()
    {
        return Ok(row);
    }
    let values = values
        .into_iter()
        .zip(targets)
        .map(|((_, value), it)| remove_field_names(value, it.data_type()));
    Ok(keep_null(&row, call_function("struct", values.try_collect()?)?))
}

/// Refuses to convert between structs whose fields have other names, at any depth. DataFusion would
/// match them by name and fill in NULL. In PostgreSQL each row keeps its names, which a column can't.
pub(crate) fn check_field_names(source: &DataType, target: &DataType) -> Result<()> {
    match (source, target) {
        (DataType::Struct(sources), DataType::Struct(targets)) => {
            let [left, right] =
                [sources, targets].map(|it| it.iter().map(|field| field.name()).collect_vec());
            if left != right {
                let message = format!(
                    "combining rows with the fields {left:?} and {right:?} is not supported; give the \
                     fields the same names and order"
                );
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
            sources.iter().zip(targets).try_for_each(|(left, right)| {
                check_field_names(left.data_type(), right.data_type())
            })
        }
        (DataType::List(element), other) | (other, DataType::List(element)) => {
            let other = if let DataType::List(field) = other { field.data_type() } else { other };
            check_field_names(element.data_type(), other)
        }
        (DataType::Map(left, _), DataType::Map(right, _)) => {
            match (left.data_type(), right.data_type()) {
                (DataType::Struct(left), DataType::Struct(right)) => {
                    check_field_names(left[1].data_type(), right[1].data_type())
                }
                _ => Ok(()),
            }
        }
        _ => Ok(()),
    }
}
