//! Gives the query of a view the columns that the view declares.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use itertools::Itertools;
use shoal_functions::foreign;
use shoal_functions::trino::types::is_zoned_type;

use super::computed_columns::is_computed_column;
use super::create_stale_error;
use super::query_types::keeps_query_type;
use crate::bind::{Binder, BoundQuery, OutputColumn};
use crate::dialects::Dialect;
use crate::tables::views::PinnedView;
use crate::types::trino::split_zoned;
use crate::types::{Bound, FIELD_ID_KEY, Kind, SqlType, check_field_names, has_no_names};

impl Binder<'_> {
    /// `has_same_dialect` tells whether the query that reads `view` is in its dialect.
    pub(super) fn project_declared_columns(
        &self,
        view: &PinnedView,
        query: BoundQuery,
        has_same_dialect: bool,
    ) -> Result<BoundQuery> {
        let mut columns = Vec::new();
        for (index, field) in self
            .match_columns(view, &query.columns)?
            .into_iter()
            .zip(view.definition.schema.fields())
        {
            query.columns[index].check_not_dropped()?;
            let is_stored = query.plan.schema().field(index).metadata().contains_key(FIELD_ID_KEY)
                && !is_computed_column(&query.plan, index);
            let value = self.typer.resolve_unknown(query.columns[index].value.clone())?;
            let rule = query.columns[index].rule;
            let value = match value {
                value
                    if has_same_dialect && keeps_query_type(&view.definition, &value, field)
                        || value.get_char_type().is_some()
                            && value.get_type() == field.data_type() =>
                {
                    columns.push(OutputColumn { rule, ..OutputColumn::new(field.name(), value) });
                    continue;
                }
                // A statement in Trino's dialect computes in the zone of the view's value.
                value if self.typer.keeps_view_zone(&value, field) => {
                    columns
                        .push(OutputColumn::new(field.name(), self.typer.widen_precision(value)));
                    continue;
                }
                value if is_zoned_type(value.get_type()) => split_zoned(value).0,
                value if value.get_type().is_nested() => self.typer.convert_written_time(value)?,
                value if matches!(value.get_kind(), Kind::Json | Kind::Jsonb) => {
                    self.typer.convert_to_text(value)?
                }
                value => value,
            };
            let expr = self.convert_view_column(view, field, value, is_stored)?;
            columns.push(OutputColumn::new(
                field.name(),
                Bound { expr, sql_type: SqlType::from_field(field) },
            ));
        }
        self.project_columns(query.plan, columns)
    }

    /// Returns the index in `columns` of each column that `view` declares.
    fn match_columns(&self, view: &PinnedView, columns: &[OutputColumn]) -> Result<Vec<usize>> {
        let mut names = view.definition.list_query_column_names();
        // In Trino's dialect, only the result has names for the columns of expressions.
        for (index, name) in names.iter_mut().enumerate() {
            if *name == format!("_col{index}") && columns.iter().all(|it| it.name != *name) {
                *name = "";
            }
        }
        let (actual, declared) = (columns.len(), names.len());
        // Under a column list, the query's names may repeat. Equal ones are matched in order.
        let find_column = |(index, name): (usize, &&str)| {
            let actual = columns.iter().positions(|column| self.is_same_name(&column.name, name));
            let declared = names.iter().positions(|it| self.is_same_name(it, name));
            let (actual, declared) = (actual.collect_vec(), declared.collect_vec());
            (declared.iter().position(|it| *it == index))
                .filter(|_| actual.len() == declared.len())
                .map(|occurrence| actual[occurrence])
                .ok_or_else(|| create_stale_error(format!("it has no single column {name:?}")))
        };
        match view.body.has_wildcard {
            true => names.iter().enumerate().map(find_column).collect(),
            false if actual == declared => Ok((0..actual).collect()),
            false => Err(create_stale_error(format!("it has {actual} columns, not {declared}"))),
        }
    }

    /// Converts `value` to the type of `field`, unless that would change it. The engines differ in
    /// the types that they derive, so a computed column, unlike a stored one, is checked row by row.
    fn convert_view_column(
        &self,
        view: &PinnedView,
        field: &Field,
        value: Bound,
        is_stored: bool,
    ) -> Result<Expr> {
        let (actual, name) = (value.get_type().clone(), field.name());
        let rules =
            MatchRules { is_stored, is_case_insensitive: self.typer.dialect != Dialect::Postgres };
        if let Some(target) = rules.match_types(&actual, field.data_type()) {
            // The table's struct may have gained fields, or reordered them.
            let is_matched_by_name = check_field_names(&actual, &target).is_err()
                && !matches!(&actual, DataType::Struct(fields) if has_no_names(fields));
            let converted = match is_matched_by_name {
                true => cast(value.expr, target.clone()),
                false => self.typer.convert(value, &target)?,
            };
            return match target == *field.data_type() {
                true => Ok(converted),
                false => foreign::RENAME_FIELDS.call([converted], field.data_type()),
            };
        }
        let describe_type = |it: &DataType| {
            if it.is_nested() || Kind::from_type(it) == Kind::Decimal {
                it.to_string()
            } else {
                SqlType::new(it.clone()).to_string()
            }
        };
        let [from, to] = [&actual, field.data_type()].map(Kind::from_type);
        let cause = format!(
            "{name:?} is {}, not {}",
            describe_type(&actual),
            describe_type(field.data_type())
        );
        if is_stored
            || !(from.is_number() && to.is_number() || from.is_datetime() && to.is_datetime())
        {
            return Err(create_stale_error(cause));
        }
        let converted = self.typer.convert_operand(value.clone(), field.data_type().clone())?;
        let restored = self.typer.convert_operand(converted.clone(), actual)?;
        let is_changed = self.typer.bind_comparison(restored, Operator::NotEq, value)?.expr;
        let message = format!("view \"{}\": {}: {cause}", view.name, super::STALE_MESSAGE);
        foreign::REJECT_IF.call([converted.expr, is_changed, lit(message)], field.data_type())
    }
}

#[derive(Clone, Copy)]
struct MatchRules {
    /// Whether the column is one of an Iceberg table.
    is_stored: bool,
    is_case_insensitive: bool,
}

impl MatchRules {
    /// Returns `declared`, with the spelling that `actual` has for the names of fields, if converting
    /// to it keeps each value or fails.
    fn match_types(self, actual: &DataType, declared: &DataType) -> Option<DataType> {
        use DataType::{Float32, Float64, List, Map, Struct};
        let match_field = |actual: &Field, declared: &Field| {
            Some(
                declared
                    .clone()
                    .with_data_type(self.match_types(actual.data_type(), declared.data_type())?),
            )
        };
        let is_kept = match (actual, declared) {
            (List(actual), List(declared)) => {
                return Some(List(match_field(actual, declared)?.into()));
            }
            (Map(actual, _), Map(entries, is_sorted)) => {
                let (Struct(actual), Struct(declared)) = (actual.data_type(), entries.data_type())
                else {
                    return None;
                };
                let fields = actual
                    .iter()
                    .zip(declared)
                    .map(|(actual, declared)| match_field(actual, declared));
                let pair = Struct(fields.collect::<Option<_>>()?);
                return Some(Map(Field::clone(entries).with_data_type(pair).into(), *is_sorted));
            }
            (Struct(sources), Struct(fields))
                if has_no_names(sources) && sources.len() == fields.len() =>
            {
                let fields =
                    sources.iter().zip(fields).map(|(source, field)| match_field(source, field));
                return fields.collect::<Option<_>>().map(Struct);
            }
            // A cast matches fields by name, and fills a missing one with NULL.
            (Struct(sources), Struct(fields)) => {
                let match_child = |field: &Arc<Field>| {
                    let source = (sources.find(field.name()).map(|(_, source)| source.as_ref()))
                        .or_else(|| {
                            find_field_in_any_case(sources, field.name())
                                .filter(|_| self.is_case_insensitive)
                        })?;
                    Some(match_field(source, field)?.with_name(source.name()))
                };
                return fields.iter().map(match_child).collect::<Option<_>>().map(Struct);
            }
            (Float64, Float32) => false,
            _ => match (Kind::from_type(actual), Kind::from_type(declared)) {
                (Kind::Unknown, _) | (Kind::Date, Kind::Timestamp) => true,
                // A quotient has no scale of its own.
                (Kind::Numeric, Kind::Decimal) => true,
                (Kind::Integer | Kind::Decimal, Kind::Integer | Kind::Decimal) => {
                    get_scale(actual) <= get_scale(declared)
                }
                (Kind::Integer | Kind::Decimal | Kind::Numeric, Kind::Float) => {
                    *declared == Float64 && (!self.is_stored || *actual == DataType::Int32)
                }
                (Kind::Date | Kind::Timestamp, Kind::TimestampTz)
                | (Kind::TimestampTz, Kind::Timestamp) => !self.is_stored,
                (Kind::Bytea | Kind::Uuid, Kind::Bytea | Kind::Uuid)
                | (Kind::Json | Kind::Jsonb, Kind::Text) => true,
                (from, to) => from == to,
            },
        };
        is_kept.then(|| declared.clone())
    }
}

fn find_field_in_any_case<'a>(fields: &'a Fields, name: &str) -> Option<&'a Field> {
    let matches = fields.iter().filter(|field| field.name().to_lowercase() == name.to_lowercase());
    matches.exactly_one().ok().map(AsRef::as_ref)
}

fn get_scale(data_type: &DataType) -> i8 {
    if let DataType::Decimal128(_, scale) = data_type { *scale } else { 0 }
}
