//! Converts values to the types of the columns that they are written to.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::trino::types::TYPE_KEY;
use shoal_functions::{characters, json};

use super::arrays::map_elements;
use super::common_type::contains_type;
use super::trino::TrinoType;
use super::type_names::round_fraction;
use super::{
    Bound, JSON, JSONB, Kind, NUMERIC, SqlType, TEXT, Typer, call_kernel, check_field_names,
    has_no_names,
};
use crate::ColumnRule;
use crate::dialects::Dialect;

impl Typer {
    /// Returns the value that `column` stores for `value`. The fields of its structs may be in another order.
    pub(crate) fn bind_assignment(&self, value: Bound, column: &Field) -> Result<Bound> {
        let value = self.convert_for_column(value, column)?;
        match ColumnRule::from_field(column) {
            Some(rule) => self.apply_rule(value, rule, column.name()),
            None => Ok(value),
        }
    }

    fn apply_rule(&self, value: Bound, rule: ColumnRule, column_name: &str) -> Result<Bound> {
        match rule {
            _ if value.sql_type.get_element_type().is_some() => {
                map_elements(value, |element| self.apply_rule(element, rule, column_name))
            }
            ColumnRule::TimePrecision(precision) => round_fraction(value, precision),
            ColumnRule::CharLength(length @ 1..) => {
                let arguments = [value.expr, lit(length.to_string()), lit(column_name)];
                call_kernel(characters::CHECK_LENGTH, arguments, &TEXT)
            }
            ColumnRule::Json => call_kernel(json::VALIDATE, [value.expr], &TEXT),
            ColumnRule::Jsonb => self.convert_to_text(self.convert_operand(value, JSONB)?),
            ColumnRule::CharLength(0)
            | ColumnRule::UnconstrainedNumeric
            | ColumnRule::FixedScale(_)
            | ColumnRule::Varchar => Ok(value),
        }
    }

    /// Converts the `cells` of one column of a `VALUES` list to the type of `column`.
    pub(crate) fn convert_written_cells(
        &self,
        cells: Vec<Bound>,
        column: &Field,
    ) -> Result<Vec<Bound>> {
        let is_untyped_parameter = |it: &Bound| {
            matches!(it.expr, Expr::Placeholder(_)) || it.is_unknown() && !it.get_type().is_null()
        };
        let cells = match self.dialect {
            // Trino first converts them to their common type.
            Dialect::Trino if !cells.iter().any(is_untyped_parameter) => {
                self.unify_trino_values(cells, "VALUES")?.0
            }
            Dialect::Trino | Dialect::Postgres | Dialect::Spark => cells,
        };
        cells.into_iter().map(|cell| self.convert_for_column(cell, column)).collect()
    }

    pub(super) fn convert_for_column(&self, value: Bound, column: &Field) -> Result<Bound> {
        let value = match ColumnRule::from_field(column) {
            Some(ColumnRule::CharLength(0)) => self.pad_char(value)?,
            _ => value.trim_char()?,
        };
        match self.dialect {
            Dialect::Postgres | Dialect::Spark => self.apply_assignment_cast(value, column),
            Dialect::Trino => self.apply_trino_cast(value, column),
        }
    }

    /// Applies the casts that PostgreSQL calls assignment casts.
    fn apply_assignment_cast(&self, value: Bound, column: &Field) -> Result<Bound> {
        let target = match SqlType::from_field(column) {
            // The Arrow type of Iceberg's `fixed[16]` is that of `uuid`.
            SqlType { kind: Kind::Bytea, .. } => SqlType::new(DataType::Binary),
            _ => SqlType::new(reorder_fields(column.data_type(), value.get_type())),
        };
        let is_datetime = |kind| matches!(kind, Kind::Date | Kind::Timestamp | Kind::TimestampTz);
        let (from, to) = (value.get_kind(), target.kind);
        if value.get_type().is_nested() && value.get_type().equals_datatype(&target.data_type) {
            return check_assigned_names(value.get_type(), &target.data_type).map(|()| value);
        } else if from == to
            || from == Kind::Unknown
            || matches!(value.expr, Expr::Placeholder(_))
            || from.is_number() && to.is_number()
            || is_datetime(from) && is_datetime(to)
            || to == Kind::Text && !value.get_type().is_nested()
            || matches!((from, to), (Kind::Row, Kind::Struct) | (Kind::Struct, Kind::Row))
            // The other assignment casts of PostgreSQL.
            || matches!((from, to), (Kind::Timestamp | Kind::TimestampTz, Kind::Time))
        {
            return self.bind_cast(value, &target);
        }
        Err(create_mismatch_error(column, SqlType::from_field(column), value.sql_type))
    }

    /// Trino casts a value if its type and the column's have a supertype. It matches fields by position.
    fn apply_trino_cast(&self, value: Bound, column: &Field) -> Result<Bound> {
        let (source, target) = (value.get_trino_type(), TrinoType::from_field(column));
        let (source_type, target_type) = (value.get_type(), column.data_type());
        if source_type.equals_datatype(target_type)
            && check_field_names(source_type, target_type).is_ok()
        {
            return Ok(value);
        }
        // No table of Trino has a column for these.
        let is_foreign = |it: &DataType| matches!(it, &JSON | &NUMERIC);
        // A column of PostgreSQL's intervals is read as text.
        let is_interval_text = value.get_kind() == Kind::Text
            && matches!(target_type, DataType::Interval(_))
            && !column.metadata().contains_key(TYPE_KEY);
        if is_interval_text {
            return self.bind_cast(value, &SqlType::INTERVAL);
        } else if value.is_unknown()
            || [source_type, target_type].iter().any(|it| contains_type(it, &is_foreign))
        {
            return self.apply_assignment_cast(value, column);
        }
        match (self.find_supertype(&source, &target), &target) {
            (None, _) => Err(create_mismatch_error(column, target, source)),
            (_, TrinoType::TimestampTz(_, Some(_))) => self.convert_to_instant(value),
            _ => self.convert_trino(value, &target),
        }
    }
}

fn create_mismatch_error(
    column: &Field,
    target: impl std::fmt::Display,
    source: impl std::fmt::Display,
) -> datafusion::common::DataFusionError {
    let name = column.name();
    let message = format!("column {name:?} is of type {target}, but its value is of type {source}");
    wrap_error(ErrorKind::TypeMismatch, message)
}

/// Gives each struct in `target` the field order of its counterpart in `source`, if both have the same names.
fn reorder_fields(target: &DataType, source: &DataType) -> DataType {
    let reorder = |target: &FieldRef, source: &FieldRef| {
        let data_type = reorder_fields(target.data_type(), source.data_type());
        // The writer refuses a NULL in a required field. A cast refuses any nullable source.
        let is_nullable = target.is_nullable() || source.is_nullable();
        Arc::new(Field::clone(target).with_data_type(data_type).with_nullable(is_nullable))
    };
    match (target, source) {
        (DataType::Struct(targets), DataType::Struct(sources))
            if targets.len() == sources.len() =>
        {
            let find_target =
                |source: &FieldRef| Some(reorder(targets.find(source.name())?.1, source));
            let named: Option<Fields> = sources.iter().map(find_target).collect();
            let named = named.filter(|fields| fields.iter().map(|it| it.name()).all_unique());
            let pairs = targets.iter().zip(sources);
            DataType::Struct(named.unwrap_or_else(|| pairs.map(|it| reorder(it.0, it.1)).collect()))
        }
        (DataType::List(target), DataType::List(source)) => DataType::List(reorder(target, source)),
        (DataType::Map(target, is_sorted), DataType::Map(source, _)) => {
            DataType::Map(reorder(target, source), *is_sorted)
        }
        _ => target.clone(),
    }
}

/// Like [`check_field_names`] for types that differ only in names, but accepts a row constructor.
fn check_assigned_names(source: &DataType, target: &DataType) -> Result<()> {
    let check_parts = |sources: &Fields, targets: &Fields| {
        let mut pairs = sources.iter().zip(targets);
        pairs
            .try_for_each(|(left, right)| check_assigned_names(left.data_type(), right.data_type()))
    };
    match (source, target) {
        (DataType::Struct(sources), DataType::Struct(targets)) => {
            let has_same_names = sources.iter().zip(targets).all(|it| it.0.name() == it.1.name());
            match has_same_names || has_no_names(sources) {
                true => check_parts(sources, targets),
                false => check_field_names(source, target),
            }
        }
        (DataType::List(source), DataType::List(target)) => {
            check_assigned_names(source.data_type(), target.data_type())
        }
        (DataType::Map(source, _), DataType::Map(target, _))
            if let (DataType::Struct(sources), DataType::Struct(targets)) =
                (source.data_type(), target.data_type()) =>
        {
            check_parts(sources, targets)
        }
        _ => Ok(()),
    }
}
