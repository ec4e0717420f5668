//! The `FROM` items that have a name: `WITH` queries, tables and views.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use datafusion::common::{Result, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::TableAlias;
use itertools::Itertools;
use shoal_core::{ErrorKind, TableVersion};
use shoal_functions::decimals::get_arrow_scale;
use shoal_functions::error::wrap_error;
use shoal_functions::trino::types::{TYPE_KEY, TrinoType};

use super::from::{BoundRelation, rename_columns};
use super::{Binder, BoundQuery, OutputColumn};
use crate::ColumnRule;
use crate::dialects::Dialect;
use crate::parse::fold_identifier;
use crate::parse::{SAVED_RESULT_NAMESPACE, TableMention, VersionClause};
use crate::types::{
    Bound, Kind, NUMERIC, SqlType, create_list_type, create_timestamptz_type, get_decimal_type,
    raise_deferred_errors,
};

impl Binder<'_> {
    pub(super) fn bind_named_relation(
        &mut self,
        mention: &TableMention,
        alias: Option<&TableAlias>,
    ) -> Result<BoundRelation> {
        if mention.namespace.is_none()
            && let Some(query) = self.scan_cte(&mention.name)?
        {
            return self.create_relation(query, Some(&mention.name), alias);
        }
        // The table is already pinned. This decides the types of the clause's parameters.
        mention.version.as_ref().map(|clause| self.bind_version(clause)).transpose()?;
        let query = self.bind_catalog_relation(&mention.reference)?;
        let name = alias.map_or_else(|| mention.name.clone(), |alias| fold_identifier(&alias.name));
        let mut relation = self.create_relation(query, Some(&name), None)?;
        let item = &mut relation.items[0];
        if !self.is_in_policy_wrapper() {
            self.parse_json_columns(&mut item.columns)?;
        }
        if let Some(mapping) = self.sources.mappings.get(&mention.reference) {
            self.restore_original_columns(item, mapping)?;
        }
        if self.typer.dialect == Dialect::Trino && self.has_folded_names(mention) {
            item.columns.iter_mut().for_each(|it| it.name = it.name.to_lowercase());
        }
        if let Some(alias) = alias {
            item.row.take_if(|_| !alias.columns.is_empty());
            rename_columns(&mut item.columns, alias)?;
        } else {
            item.namespace = self.sources.namespaces.get(&mention.reference).cloned();
        }
        Ok(relation)
    }

    /// Gives a table's `columns` their declared JSON types.
    pub(super) fn parse_json_columns(&self, columns: &mut [OutputColumn]) -> Result<()> {
        if self.typer.dialect == Dialect::Postgres {
            for column in columns {
                column.value = self.typer.parse_json_column(column.value.clone(), column.rule)?;
            }
        }
        Ok(())
    }

    /// Trino's tables have columns in lower case. A view or a query's result keeps their spelling.
    fn has_folded_names(&self, mention: &TableMention) -> bool {
        !self.sources.views.contains_key(&mention.reference)
            && mention.namespace.as_deref() != Some(SAVED_RESULT_NAMESPACE)
    }

    pub(super) fn bind_catalog_relation(
        &mut self,
        reference: &TableReference,
    ) -> Result<BoundQuery> {
        let sources = self.sources;
        if let Some(view) = sources.views.get(reference) {
            return self.bind_view(view);
        }
        if let Some(policy) = sources.policies.get(reference) {
            return self.bind_policy(policy);
        }
        let (Some(table), Some(name)) =
            (sources.tables.get(reference), sources.table_names.get(reference))
        else {
            let message = format!("table \"{reference}\" does not exist");
            return Err(wrap_error(ErrorKind::UndefinedTable, message));
        };
        // Plans compare their tables only by name. No table's own name has a third part.
        let (namespace, table_name) = (name.namespace.as_str(), name.name.as_str());
        let scan_name = match (&name.version, sources.unpinned_tables.contains(reference)) {
            (TableVersion::Current, false) => TableReference::partial(namespace, table_name),
            state => TableReference::full(format!("{state:?}"), namespace, table_name),
        };
        let plan = LogicalPlanBuilder::scan(scan_name, provider_as_source(table.clone()), None)?;
        let columns = plan.schema().iter().map(|column @ (_, field)| {
            let value = Bound { expr: Expr::from(column), sql_type: SqlType::from_field(field) };
            let is_fixed = get_decimal_type(value.get_type()).is_some();
            let rule = ColumnRule::from_field(field);
            let rule = rule.or(is_fixed.then_some(ColumnRule::FixedScale(true)));
            OutputColumn { rule, ..OutputColumn::new(field.name(), value) }
        });
        let query = BoundQuery { columns: columns.collect(), plan: plan.build()? };
        if self.typer.dialect != Dialect::Trino {
            return Ok(query);
        }
        let (schema, is_saved_result) = (table.schema(), name.namespace == SAVED_RESULT_NAMESPACE);
        let values = query.list_values().into_iter().zip(schema.fields());
        let values =
            values.map(|(value, field)| self.convert_stored_value(value, field, is_saved_result));
        self.project_query(query, values.try_collect()?)
    }

    /// No type of Trino holds both the months and the days of PostgreSQL's interval, so that is text. A
    /// temporary table's `numeric` is the decimal that an Iceberg table would store.
    fn convert_stored_value(
        &self,
        value: Bound,
        field: &Field,
        is_saved_result: bool,
    ) -> Result<Bound> {
        match field.data_type() {
            _ if let Some(target) = find_decimal_type(field).filter(|_| !is_saved_result) => {
                self.typer.bind_cast(value, &SqlType::new(target))
            }
            DataType::Interval(_) if field.metadata().contains_key(TYPE_KEY) => {
                Ok(value.with_trino_type(TrinoType::from_field(field)))
            }
            DataType::Interval(_) => self.typer.bind_cast(value, &SqlType::TEXT),
            _ => Ok(value),
        }
    }

    /// Evaluates a time travel clause. While a query is only described, a version that depends on a
    /// parameter is the current one.
    pub(crate) fn bind_version(&mut self, clause: &VersionClause) -> Result<TableVersion> {
        let (VersionClause::Snapshot(operand) | VersionClause::Timestamp(operand)) = clause;
        let operand = self.bind_expr(operand)?;
        let operand = self.typer.convert_to_instant(operand)?;
        raise_deferred_errors(&operand.expr)?;
        let sql_type = match clause {
            VersionClause::Snapshot(_) if Kind::from_type(operand.get_type()) == Kind::Text => {
                SqlType::TEXT
            }
            VersionClause::Snapshot(_) => SqlType::BIGINT,
            VersionClause::Timestamp(_) => SqlType::new(create_timestamptz_type()),
        };
        let version = self.typer.bind_cast(operand, &sql_type)?.expr;
        raise_deferred_errors(&version)?;
        match self.typer.evaluate_constant(&version)? {
            Some(ScalarValue::Utf8View(Some(name))) => Ok(TableVersion::Named(name)),
            Some(ScalarValue::Int64(Some(id))) => Ok(TableVersion::Snapshot(id)),
            Some(ScalarValue::TimestampMicrosecond(Some(micros), _)) => {
                Ok(TableVersion::AsOf { micros })
            }
            Some(_) if self.typer.is_describing() => Ok(TableVersion::Current),
            _ => Err(wrap_error(
                ErrorKind::InvalidParameter,
                "the operand of AS OF must be a constant that is not NULL",
            )),
        }
    }
}

/// Returns the type with a fixed scale for a `numeric` that has a scale for each value, or an array of those.
fn find_decimal_type(field: &Field) -> Option<DataType> {
    match field.data_type() {
        &NUMERIC => Some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, get_arrow_scale(field))),
        DataType::List(element) => find_decimal_type(element).map(create_list_type),
        _ => None,
    }
}
