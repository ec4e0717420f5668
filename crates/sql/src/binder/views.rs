//! Gives the plan of a view's query the columns that the view declares.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, cast, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::Binder;
use super::computed_columns::is_computed_column;
use super::decimals::is_inexact_type;
use super::foreign::find_struct_field;
use super::foreign_conversions::allow_any_zone;
use super::structs::{check_field_names, has_no_names};
use super::types::{Category, Operand, format_type};
use crate::error::wrap_error;
use crate::kernels::foreign;
use crate::kernels::numeric::get_scale;
use crate::syntax::ForeignDialect;
use crate::views::PinnedView;

pub(crate) const FIELD_ID_KEY: &str = "PARQUET:field_id";
const STALE_MESSAGE: &str = "its query no longer matches its schema";

impl Binder {
    /// Creates a binder for the query of a view, with the same `now()`.
    pub(crate) fn create_view_binder(&self, dialect: Option<ForeignDialect>) -> Arc<Self> {
        let mut session = self.session.clone();
        // Trino computes in the zone of each value, which for an Iceberg column is UTC.
        if dialect == Some(ForeignDialect::Trino) {
            session.set("TimeZone", "UTC").expect("UTC is a time zone");
        }
        Arc::new(Self {
            zone: session.get_time_zone(),
            session,
            dialect,
            parameters: Vec::new(),
            type_conflicts: HashMap::new(),
            ambiguous_parameter_index: Default::default(),
            exprs_by_name: Mutex::default(),
            outer_aggregates: Mutex::default(),
            has_jsonb: false.into(),
            json_columns: Mutex::default(),
            has_deferred_error: false.into(),
            partition_columns: Mutex::default(),
            marked_schemas: Mutex::default(),
            table_namespaces: Mutex::default(),
            recursive_term_depth: 0.into(),
            ..*self
        })
    }

    pub(crate) fn bind_view_columns(
        &self,
        view: &PinnedView,
        plan: LogicalPlan,
    ) -> Result<LogicalPlan> {
        let plan = self.decode_json_columns(allow_any_output_zone(plan))?;
        let bind_column = |(column, field): (Column, &Arc<Field>)| {
            let index = plan.schema().index_of_column(&column)?;
            let is_stored = plan.schema().field(index).metadata().contains_key(FIELD_ID_KEY)
                && !is_computed_column(&plan, index);
            let value = Operand::new(Expr::Column(column), plan.schema())?;
            Result::<_>::Ok(
                self.convert_view_column(view, field, value, is_stored)?.alias(field.name()),
            )
        };
        let columns = select_columns(view, &plan)?.into_iter().zip(view.definition.schema.fields());
        let columns: Vec<_> = columns.map(bind_column).try_collect()?;
        LogicalPlanBuilder::from(plan).project(columns)?.build()
    }

    /// Converts `value` to the type of `field`, unless that would change it. The engines differ in
    /// the types that they derive, so a computed column, unlike a stored one, is checked row by row.
    fn convert_view_column(
        &self,
        view: &PinnedView,
        field: &Field,
        value: Operand,
        is_stored: bool,
    ) -> Result<Expr> {
        let (actual, name) = (value.data_type.clone(), field.name());
        let rules = MatchRules { is_stored, is_case_insensitive: self.dialect.is_some() };
        if let Some(target) = rules.match_types(&actual, field.data_type()) {
            // The table's struct may have gained fields, or reordered them.
            let is_matched_by_name = check_field_names(&actual, &target).is_err()
                && !matches!(&actual, DataType::Struct(fields) if has_no_names(fields));
            let converted = match is_matched_by_name {
                true => cast(value.expr, target.clone()),
                false => self.convert(value, &target)?,
            };
            return match target == *field.data_type() {
                true => Ok(converted),
                false => foreign::RENAME_FIELDS.call([converted], field.data_type()),
            };
        }
        let describe_type = |it: &DataType| {
            if it.is_nested() || it.is_decimal() { it.to_string() } else { format_type(it) }
        };
        let [from, to] = [&actual, field.data_type()].map(Category::from_type);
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
        let converted = self.convert_operand(value.clone(), field.data_type().clone())?;
        let restored = self.convert_operand(converted.clone(), actual)?;
        let is_changed = self.bind_comparison(restored, Operator::NotEq, value)?;
        let message = format!("view \"{}\": {STALE_MESSAGE}: {cause}", view.name);
        foreign::REJECT_IF.call([converted.expr, is_changed, lit(message)], &converted.data_type)
    }
}

/// A column of a view is an instant, whatever zone Trino would show it in.
fn allow_any_output_zone(mut plan: LogicalPlan) -> LogicalPlan {
    if let LogicalPlan::Projection(projection) = &mut plan {
        let aliases = projection.expr.iter_mut().filter(|expr| matches!(expr, Expr::Alias(_)));
        aliases.for_each(allow_any_zone);
    }
    plan
}

/// Returns the column of `plan` for each column of `view`.
fn select_columns(view: &PinnedView, plan: &LogicalPlan) -> Result<Vec<Column>> {
    let (columns, fields) = (plan.schema().columns(), view.definition.schema.fields());
    if !view.body.has_wildcard {
        let (actual, declared) = (columns.len(), fields.len());
        let create_error =
            || create_stale_error(format!("it has {actual} columns, not {declared}"));
        return (actual == declared).then_some(columns).ok_or_else(create_error);
    }
    let find_column = |(index, field): (usize, &Arc<Field>)| {
        let query_names = view.definition.query_column_names.as_ref();
        let name = query_names.and_then(|names| names.get(index)).unwrap_or(field.name());
        let name = if view.body.dialect.is_some() { &name.to_lowercase() } else { name };
        let matches = columns.iter().filter(|column| {
            view.body.query.0.column_names.get(&column.name).unwrap_or(&column.name) == name
        });
        (matches.cloned().exactly_one())
            .map_err(|_| create_stale_error(format!("it has no single column {name:?}")))
    };
    fields.iter().enumerate().map(find_column).collect()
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
                            find_struct_field(actual, field.name())
                                .filter(|_| self.is_case_insensitive)
                        })?;
                    Some(match_field(source, field)?.with_name(source.name()))
                };
                return fields.iter().map(match_child).collect::<Option<_>>().map(Struct);
            }
            (Float64, Float32) => false,
            _ => match (Category::from_type(actual), Category::from_type(declared)) {
                (Category::Null, _) | (Category::Date, Category::Timestamp) => true,
                // A quotient has no scale of its own.
                (Category::Decimal, Category::Decimal)
                    if is_inexact_type(actual) && !self.is_stored =>
                {
                    true
                }
                (Category::Integer | Category::Decimal, Category::Integer | Category::Decimal) => {
                    get_scale(actual) <= get_scale(declared)
                }
                (Category::Integer | Category::Decimal, Category::Float) => {
                    *declared == Float64 && (!self.is_stored || *actual == DataType::Int32)
                }
                (Category::Date | Category::Timestamp, Category::TimestampTz)
                | (Category::TimestampTz, Category::Timestamp) => !self.is_stored,
                (Category::Other, Category::Other) => {
                    actual == declared || actual.is_binary() && declared.is_binary()
                }
                (from, to) => from == to,
            },
        };
        is_kept.then(|| declared.clone())
    }
}

pub(crate) fn create_stale_error(cause: String) -> datafusion::common::DataFusionError {
    wrap_error(ErrorKind::InvalidQuery, format!("{STALE_MESSAGE}: {cause}"))
}
