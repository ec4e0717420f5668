//! Recursive `WITH` queries.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, cast};
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::IDENTITY;
use shoal_functions::error::wrap_error;

use super::ctes::{Cte, CteSource};
use super::from::rename_columns;
use super::query::Consumer;
use super::set_operations::check_column_counts;
use super::views::origins::check_column_pairs;
use super::{Binder, BoundQuery, create_invalid_error};
use crate::dialects::Dialect;
use crate::optimize::plans::{any_operator, rename_columns as project_as};
use crate::types::keys::has_equality_key;
use crate::types::trino::erase_chars;
use crate::types::{
    Bound, CharType, FIELD_ID_KEY, Kind, NUMERIC, SqlType, create_unsupported_error,
};

impl Binder<'_> {
    pub(super) fn bind_recursive_query(
        &mut self,
        cte: &ast::Cte,
        name: &str,
    ) -> Result<BoundQuery> {
        use SetQuantifier::{All, Distinct};
        if let ast::Query { with, body, order_by: None, limit_clause: None, fetch: None, .. } =
            &*cte.query
            && let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } =
                &**body
            && matches!(set_quantifier, All | Distinct | SetQuantifier::None)
        {
            let index = self.ctes.len();
            self.ctes.push(Cte { name: name.to_owned(), source: CteSource::Incomplete });
            let query = self.bind_with(with.as_ref(), |binder| {
                binder.bind_recursive_union(
                    index,
                    &cte.alias,
                    [left, right],
                    *set_quantifier != All,
                )
            });
            self.ctes.truncate(index);
            return query;
        }
        Err(create_unsupported_error(
            "a recursive query other than a UNION without ORDER BY or LIMIT",
        ))
    }

    /// `cte_index` is that of the query among the visible ones. Its first operand decides its types.
    fn bind_recursive_union(
        &mut self,
        cte_index: usize,
        alias: &ast::TableAlias,
        [first, second]: [&SetExpr; 2],
        is_distinct: bool,
    ) -> Result<BoundQuery> {
        let mut first = self.bind_body(first, Consumer::Query)?;
        rename_columns(&mut first.columns, alias)?;
        let values = first.list_values().into_iter().map(|value| {
            // `UNION` compares the bytes of all values but those of a `numeric`.
            let char_type = value.get_char_type().map(|it| CharType { is_trimmed: true, ..it });
            let sql_type =
                choose_column_type(&value.sql_type, self.typer.dialect).with_char_type(char_type);
            let value = self.convert_recursive_column(value, &sql_type)?;
            if is_distinct && sql_type.kind != Kind::Numeric && has_equality_key(value.get_type()) {
                let feature = format!("type {sql_type} in the UNION of a recursive query");
                return Err(create_unsupported_error(feature));
            }
            Ok(value)
        });
        let values = values.collect::<Result<_>>()?;
        let mut first = self.project_query(first, values)?;

        let name = self.namespace.create_qualifier(&self.ctes[cte_index].name);
        let fields = first.plan.schema().fields().iter();
        let schema =
            Schema::new(fields.map(|it| it.as_ref().clone().with_nullable(true)).collect_vec());
        let table = provider_as_source(Arc::new(CteWorkTable::new(name.table(), schema.into())));
        let scan = LogicalPlanBuilder::scan(name.clone(), table, None)?.build()?;
        self.ctes[cte_index].source =
            CteSource::WorkTable(BoundQuery::from_positions(scan.clone(), first.columns.clone()));

        let second = self.bind_body(second, Consumer::SetOperation)?;
        check_column_counts(&first, &second, "UNION")?;
        check_column_pairs(&first.columns, &second.columns)?;
        check_recursive_term(&second.plan, &scan)?;
        first.columns.iter_mut().zip(&second.columns).for_each(|it| it.0.merge_rule(it.1));
        let exprs = first.columns.iter().zip(second.list_values()).map(|(column, value)| {
            let (expected, actual) = (&column.value.sql_type, &value.sql_type);
            let common = self.typer.find_column_type(&[&column.value, &value], "UNION")?;
            let fits = match self.typer.dialect {
                Dialect::Trino if common.kind != Kind::Integer => {
                    erase_chars(common.get_trino_type()) == erase_chars(expected.get_trino_type())
                }
                _ => {
                    common.kind == expected.kind
                        || common.kind.is_numeric() && expected.kind.is_numeric()
                }
            };
            if !fits {
                let [expected, actual] = [expected, actual].map(|it| match self.typer.dialect {
                    Dialect::Trino => it.get_trino_type().to_string(),
                    _ => it.to_string(),
                });
                let message = format!(
                    "column {:?} of a recursive query has type {expected} in the first operand but \
                     {actual} in the second: cast the first",
                    column.name
                );
                return Err(wrap_error(ErrorKind::TypeMismatch, message));
            }
            Ok(self.convert_recursive_column(value, expected)?.expr)
        });
        let exprs = exprs.collect::<Result<_>>()?;
        let second = project_as(second.plan, exprs, first.plan.schema(), &[])?;
        let plan = LogicalPlanBuilder::from(first.plan).to_recursive_query(
            name.table().to_owned(),
            second,
            is_distinct,
        )?;
        Ok(BoundQuery::from_positions(plan.build()?, first.columns))
    }

    /// The operands must have equal metadata, so this removes that of a table's column.
    fn convert_recursive_column(&self, value: Bound, sql_type: &SqlType) -> Result<Bound> {
        let value = self.typer.coerce_column(value, sql_type)?;
        let expr = cast(value.expr, sql_type.data_type.clone());
        Ok(Bound { expr: IDENTITY.call([expr], &sql_type.data_type)?, sql_type: sql_type.clone() })
    }
}

fn choose_column_type(first: &SqlType, dialect: Dialect) -> SqlType {
    match first.kind {
        Kind::Decimal | Kind::Numeric | Kind::Text if dialect == Dialect::Trino => {
            SqlType::from_trino_type(first.get_trino_type())
        }
        Kind::Decimal | Kind::Numeric => SqlType::new(NUMERIC),
        Kind::Text => SqlType::TEXT,
        _ => SqlType { data_type: remove_field_ids(&first.data_type), ..first.clone() },
    }
}

/// Makes the types of equal columns of different tables equal. The fields of a struct keep an empty
/// ID, which tells them from those of a row constructor.
fn remove_field_ids(data_type: &DataType) -> DataType {
    let clear_id = |field: &Arc<Field>| {
        let mut metadata = field.metadata().clone();
        if metadata.contains_key(FIELD_ID_KEY) {
            metadata.insert(FIELD_ID_KEY.to_owned(), String::new());
        }
        let data_type = remove_field_ids(field.data_type());
        field.as_ref().clone().with_data_type(data_type).with_metadata(metadata)
    };
    match data_type {
        DataType::List(element) => DataType::new_list(remove_field_ids(element.data_type()), true),
        DataType::Map(entries, is_sorted) => DataType::Map(clear_id(entries).into(), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(clear_id).collect()),
        other => other.clone(),
    }
}

/// An aggregate without keys has a row even for no input, so the recursion might never end.
fn check_recursive_term(term: &LogicalPlan, work_table: &LogicalPlan) -> Result<()> {
    let is_total = |operator: &LogicalPlan| {
        matches!(operator, LogicalPlan::Aggregate(it)
            if matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)])
                && has_from_item(&it.input, work_table))
    };
    if any_operator(term, is_total) {
        let message = "aggregate functions without GROUP BY are not allowed in a recursive term";
        return Err(create_invalid_error(message));
    }
    Ok(())
}

/// Returns whether `plan` has `scan` outside of any derived table.
fn has_from_item(plan: &LogicalPlan, scan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(item) => *item.input == *scan,
        _ => plan.inputs().into_iter().any(|input| has_from_item(input, scan)),
    }
}
