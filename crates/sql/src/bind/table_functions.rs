//! Functions in `FROM`. Each can read the items before it.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::{Result, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, Operator, cast, lit};
use datafusion::sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, TableAlias, TableFactor,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::calendar::NANOS_PER_MICRO;
use shoal_functions::error::wrap_error;
use shoal_functions::series;

use super::from::{BoundRelation, rename_columns};
use super::scope::Clause;
use super::trino::expand_unnested_row;
use super::{Binder, BoundQuery, OutputColumn};
use crate::context::get_shared_state;
use crate::dialects::Dialect;
use crate::optimize::plans::{add_filter, list_columns};
use crate::parse::{fold_identifier, fold_object_name};
use crate::types::{
    Bound, Kind, SqlType, call_builtin, call_kernel, create_signature_error,
    create_unsupported_error, raise_deferred_errors,
};

/// DataFusion's `generate_series` without the upper bound.
const RANGE: &str = "range";
const SERIES: &str = "generate_series";

impl Binder<'_> {
    pub(super) fn bind_function_factor(&mut self, factor: &TableFactor) -> Result<BoundRelation> {
        let get_name = |name| fold_object_name(name).pop().unwrap_or_default();
        match factor {
            TableFactor::Table {
                name,
                args: Some(list),
                alias,
                with_ordinality,
                sample: None,
                ..
            } => self.bind_function_item(
                &get_name(name),
                &list.args,
                *with_ordinality,
                alias.as_ref(),
            ),
            TableFactor::Function { name, args, alias, with_ordinality, .. } => {
                self.bind_function_item(&get_name(name), args, *with_ordinality, alias.as_ref())
            }
            TableFactor::UNNEST {
                array_exprs, alias, with_ordinality, with_offset: false, ..
            } => {
                let arguments = array_exprs.iter().cloned().map(FunctionArgExpr::Expr);
                let arguments = arguments.map(FunctionArg::Unnamed).collect_vec();
                self.bind_function_item("unnest", &arguments, *with_ordinality, alias.as_ref())
            }
            _ => Err(create_unsupported_error(format!("the FROM item {factor}"))),
        }
    }

    fn bind_function_item(
        &mut self,
        function: &str,
        arguments: &[FunctionArg],
        has_ordinality: bool,
        alias: Option<&TableAlias>,
    ) -> Result<BoundRelation> {
        let name = alias.map_or_else(|| function.to_owned(), |alias| fold_identifier(&alias.name));
        let query = self.run_in_scope(Clause::FromFunction, |binder| {
            binder.bind_function_rows(function, arguments, has_ordinality, &name)
        })?;
        let mut relation = self.create_relation(query, Some(&name), None)?;
        let item = &mut relation.items[0];
        if let [column] = &item.columns[..] {
            item.row = Some(column.value.clone());
        }
        // A struct gives a column for each field, unless the alias has one name for it.
        let name_count = alias.map_or(0, |alias| alias.columns.len());
        let has_one_array = item.columns.len() == 1 + usize::from(has_ordinality);
        if self.typer.dialect == Dialect::Trino {
            item.columns = item.columns.drain(..).flat_map(expand_unnested_row).collect();
        } else if name_count > item.columns.len() || name_count == 0 && has_one_array {
            let expand =
                |it: OutputColumn| OutputColumn::expand_row(&it.value).unwrap_or_else(|| vec![it]);
            item.columns = item.columns.drain(..).flat_map(expand).collect();
        }
        alias.into_iter().try_for_each(|alias| rename_columns(&mut item.columns, alias))?;
        Ok(relation)
    }

    /// A single column without a name of its own is called `item_name`.
    fn bind_function_rows(
        &mut self,
        function: &str,
        arguments: &[FunctionArg],
        has_ordinality: bool,
        item_name: &str,
    ) -> Result<BoundQuery> {
        let mut arguments = Cow::Borrowed(arguments);
        if function == RANGE && arguments.len() == 1 {
            let start = ast::Expr::value(ast::Value::Number("0".to_owned(), false));
            arguments.to_mut().insert(0, FunctionArg::Unnamed(FunctionArgExpr::Expr(start)));
        }
        let arrays = match self.typer.dialect {
            Dialect::Trino => self.bind_unnested_arrays(function, &arguments)?,
            _ => self.bind_table_function(
                if function == RANGE { SERIES } else { function },
                &arguments,
            )?,
        };
        let mut arrays = arrays.ok_or_else(|| {
            let message = format!("table function {function:?} does not exist");
            wrap_error(ErrorKind::UndefinedFunction, message)
        })?;
        let default_name = if arrays.len() == 1 { item_name } else { function };
        let series_operands = match &arrays[..] {
            [(_, array)] if [RANGE, SERIES].contains(&function) => get_series_operands(array),
            _ => None,
        };
        if let Some(operands) = series_operands.as_ref().filter(|_| !has_ordinality)
            && let Some(query) = self.scan_constant_series(function, operands, item_name)?
        {
            return Ok(query);
        }
        if has_ordinality {
            arrays.push(("ordinality", create_positions(arrays.iter().map(|it| &it.1))?));
        }
        let mut columns = Vec::new();
        for (name, array) in arrays {
            let element_type = array.sql_type.get_element_type();
            let element_type =
                element_type.ok_or_else(|| create_signature_error(function, [&array]))?;
            let name = if name.is_empty() { default_name } else { name };
            columns.push(OutputColumn::new(name, self.add_set_returning(array, element_type)?));
        }
        let mut plan = self.expand_all_sets(LogicalPlanBuilder::empty(true).build()?)?;
        if let Some([_, stop, _]) = series_operands.filter(|_| function == RANGE) {
            let value = columns[0].value.clone();
            plan =
                add_filter(plan, [self.typer.bind_comparison(value, Operator::NotEq, stop)?.expr])?;
        }
        self.project_columns(plan, columns)
    }

    /// Returns a scan that generates the series without an array, if DataFusion can.
    fn scan_constant_series(
        &self,
        function: &str,
        operands: &[Bound; 3],
        column_name: &str,
    ) -> Result<Option<BoundQuery>> {
        let mut arguments = Vec::new();
        for operand in operands {
            raise_deferred_errors(&operand.expr)?;
            let value = self.typer.evaluate_constant(&operand.expr)?;
            let Some(value) = value.and_then(convert_series_operand) else { return Ok(None) };
            arguments.push(lit(value));
        }
        let state = get_shared_state();
        let table = state.table_functions()[function]
            .create_table_provider_with_args(TableFunctionArgs::new(&arguments, state))?;
        // Plans compare their tables only by name.
        let name = TableReference::bare(format!("{function}({})", arguments.iter().join(", ")));
        let scan = LogicalPlanBuilder::scan(name, provider_as_source(table), None)?.build()?;
        let sql_type = operands[0].sql_type.clone();
        let expr = cast(list_columns(scan.schema()).remove(0), sql_type.data_type.clone());
        let column = OutputColumn::new(column_name, Bound { expr, sql_type });
        self.project_columns(scan, vec![column]).map(Some)
    }
}

/// Returns the start, the stop and the step of the series `array`.
fn get_series_operands(array: &Bound) -> Option<[Bound; 3]> {
    let Expr::ScalarFunction(call) = &array.expr else { return None };
    let [start, stop, step] = call.args.first_chunk()?.clone();
    let sql_type = array.sql_type.get_element_type()?;
    let step_type =
        if sql_type.kind == Kind::Integer { sql_type.clone() } else { SqlType::INTERVAL };
    let operands = [(start, sql_type.clone()), (stop, sql_type), (step, step_type)];
    series::GENERATE
        .is_called_by(&array.expr)
        .then(|| operands.map(|(expr, sql_type)| Bound { expr, sql_type }))
}

/// DataFusion computes a series in `bigint` or in nanoseconds. It refuses NULL, and with a step of
/// days or months it stops at a local time that is skipped or repeated.
fn convert_series_operand(value: ScalarValue) -> Option<ScalarValue> {
    match value {
        _ if value.is_null() => None,
        ScalarValue::IntervalMonthDayNano(step) => {
            step.is_some_and(|it| it.months == 0 && it.days == 0).then_some(value)
        }
        ScalarValue::TimestampMicrosecond(micros, zone) => Some(ScalarValue::TimestampNanosecond(
            Some(micros?.checked_mul(NANOS_PER_MICRO)?),
            zone,
        )),
        _ => value.data_type().is_integer().then(|| value.cast_to(&DataType::Int64).ok())?,
    }
}

/// Returns an array of the positions in the longest of `arrays`.
fn create_positions<'a>(arrays: impl Iterator<Item = &'a Bound>) -> Result<Bound> {
    let lengths = arrays.map(|array| call_builtin("array_length", vec![array.expr.clone()]));
    let length = cast(call_builtin("greatest", lengths.collect()), DataType::Int64);
    let arguments = [lit(1_i64), length, lit(1_i64), lit("UTC")];
    call_kernel(series::GENERATE, arguments, &SqlType::BIGINT.create_array_type().data_type)
}
