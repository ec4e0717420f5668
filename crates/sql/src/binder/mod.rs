//! Gives each operator, cast and function call its PostgreSQL meaning.
//!
//! The binder runs inside DataFusion's SQL planner, from the leaves of each expression upwards, so
//! it always knows the final types of the operands. It converts them explicitly and selects either
//! a DataFusion operator that already agrees with PostgreSQL or a [kernel](crate::kernels). The
//! clock, the session and the parameters enter the plan as literals.

mod aggregates;
mod arguments;
mod arithmetic;
mod arrays;
mod builtins;
mod clauses;
mod comparisons;
mod conversions;
mod datetime;
mod decimal_origins;
mod decimal_scales;
mod decimals;
mod deferred_errors;
mod exact_scales;
mod functions;
mod joins;
mod json;
mod json_columns;
mod json_scopes;
mod keys;
mod names;
mod outer_aggregates;
mod outer_names;
mod parameters;
mod relations;
mod scale_columns;
mod signatures;
mod signed_zeros;
mod strings;
mod structs;
mod subqueries;
mod subscripts;
mod text_operands;
mod try_call;
mod try_cast;
mod types;
mod unnest;
mod wide_parameters;
mod windows;

use std::collections::{HashMap, HashSet};
use std::slice;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, DFSchemaRef, DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawFieldAccessExpr, RawScalarExpr,
    RawWindowExpr, TypePlanner,
};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Cast, Expr, Operator, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use itertools::Itertools;
use shoal_core::ErrorKind;

pub(crate) use self::arguments::has_converted_arguments;
use self::conversions::name_cast;
pub(crate) use self::decimals::adapt_inexact_results;
use self::decimals::declare_scale;
pub(crate) use self::deferred_errors::raise_deferred_errors;
pub(crate) use self::functions::find_function;
pub(crate) use self::joins::expose_join_keys;
use self::json_columns::JsonColumns;
pub(crate) use self::json_scopes::JsonScopePlanner;
pub(crate) use self::keys::extract_key;
use self::types::Operand;
use self::wide_parameters::{is_wide_parameter, narrow_for_cast};
use crate::Session;
use crate::context::get_shared_state;
use crate::error::wrap_error;
use crate::kernels::bytes::UUID;
use crate::kernels::datetime::parse_zone;
use crate::session::TimeZone;
use crate::syntax::ForeignDialect;
use crate::types::FIELD_ID_KEY;
use shoal_functions::deadline::check_deadline;

/// The names by which a normalised syntax tree hands a construct to the binder.
pub(crate) mod markers {
    /// `(expression)`: bind the outermost node of the expression.
    pub(crate) const BIND: &str = "$bind";
    /// `(subquery)`: `ARRAY(subquery)`.
    pub(crate) const ARRAY: &str = "$array";
    /// `(start, stop[, step])`: `generate_series` as an array.
    pub(crate) const SERIES: &str = "$series";
    /// `(expression[, number])`: the same, with a name that no different expression or number has.
    pub(crate) const NAMED: &str = "$named";
    /// `(value)`: unary minus.
    pub(crate) const NEGATE: &str = "$negate";
    /// `(text)`: a numeric literal.
    pub(crate) const NUMBER: &str = "$number";
    /// `(value)`: a cast to `numeric` without a precision.
    pub(crate) const NUMERIC: &str = "$numeric";
    /// `(value)`: `TRY_CAST` to `numeric` without a precision.
    pub(crate) const TRY_NUMERIC: &str = "$try_numeric";
    /// `(value)`: a cast to `numeric[]` without a precision.
    pub(crate) const NUMERIC_ARRAY: &str = "$numeric_array";
    /// `(parameter)`: `date($n)`, which is a function of `timestamptz` and not a cast.
    pub(crate) const DATE_OF_PARAMETER: &str = "$date_of_parameter";
    /// `(text, start[, length])`: `substr`, which unlike `substring` takes no pattern.
    pub(crate) const SUBSTR: &str = "$substr";
    /// `(value, other)`: `value`. `other` is bound only for the types of its parameters.
    pub(crate) const FIRST: &str = "$first";
    /// `(value, array, operator)`.
    pub(crate) const ANY: &str = "$any";
    /// `(value, array, operator)`.
    pub(crate) const ALL: &str = "$all";
    /// `(value, text)`: `IN` with a JSON array of integers or of strings.
    pub(crate) const IN_LIST: &str = "$in_list";
    /// `(values, fraction, direction)`.
    pub(crate) const PERCENTILE_CONTINUOUS: &str = "$percentile_cont";
    /// `(values, fraction, direction)`.
    pub(crate) const PERCENTILE_DISCRETE: &str = "$percentile_disc";
    /// `(values, direction)`.
    pub(crate) const MODE: &str = "$mode";
    /// `(function, aggregate, [value, key, sort options]…)`: `function(value…) WITHIN GROUP (…)`.
    /// The aggregate carries the `FILTER`.
    pub(crate) const HYPOTHETICAL_RANK: &str = "$hypothetical_rank";
    /// `(window function, units, exclusion, start, its offset, end, its offset)`.
    pub(crate) const FRAME: &str = "$frame";
    /// `(value, number)`: a grouping key that differs from every other with the same value.
    pub(crate) const KEY: &str = "$key";
    /// `(value, number, other keys…)`: a [`KEY`] if `value` binds to one of the other keys, or else `value`.
    pub(crate) const DISTINCT_KEY: &str = "$distinct_key";
    /// `(value, number)`: a [`KEY`] if `value` reads no column of this query, or else `value`.
    pub(crate) const CONSTANT_KEY: &str = "$constant_key";
    /// `(value, [key, result]…)`: the result of the first key that `value` binds to, or else `value`. A
    /// merged column equals the column that it copies.
    pub(crate) const EQUAL_KEY: &str = "$equal_key";
    /// `(position)`: that column of the select list, in `DISTINCT ON` or `ORDER BY`.
    pub(crate) const OUTPUT_COLUMN: &str = "$output_column";
    /// `(column)`: a name that means no outer column if any column of this query has it.
    pub(crate) const OWN_COLUMN: &str = "$own_column";
    /// `(table.column, fields…, other)`: that field if the column is a struct that has it, or else `other`.
    pub(crate) const FIELD_OR_COLUMN: &str = "$field_or_column";
    /// `(name, other, tables…)`: the column `name` if exactly one of the tables has it, or else `other`.
    pub(crate) const WILDCARD_COLUMN: &str = "$wildcard_column";
    /// `(table.column)`: a name that means no outer column if this query has that table.
    pub(crate) const OWN_TABLE: &str = "$own_table";
    /// The alias of a derived table that sees the merged columns of the [`USING`] joins that it lists.
    pub(crate) const MERGED_SCOPE: &str = "$merged_scope";
    /// `(column)`: the merged column that it names or that copies it or, if there is none, itself.
    pub(crate) const MERGED: &str = "$merged";
    /// `(name, whether an outer join may pad it, scalar column[, column of that name])`: a `FROM` item's
    /// row. That of a function is a scalar if its only column has the name in the third argument.
    pub(crate) const ROW: &str = "$row";
    /// `(source, arguments of ROW…)`: the row of an earlier `FROM` item, in a lateral function.
    pub(crate) const LATERAL_ROW: &str = "$lateral_row";
    /// `(source, namespace, table, name, column)`: the column `name` of an outer table, or else `column`
    /// if `table` alone means the table in `namespace`.
    pub(crate) const QUALIFIED_COLUMN: &str = "$qualified_column";
    /// `(source, table, name, whether an outer join may pad it, column)`: the column `name` of an outer
    /// `FROM` item, or else that field of `column`, which has the name of the item.
    pub(crate) const OUTER_COLUMN: &str = "$outer_column";
    /// `(column, the sources of each enclosing query, from the innermost…)`: a name that is an error if
    /// it is ambiguous in the first query that has it.
    pub(crate) const OUTER_NAME: &str = "$outer_name";
    /// Starts the alias of the parentheses around the `FROM` item that is a `source` of those four.
    pub(crate) const ROW_SOURCE: &str = "$row_source#";
    /// The alias of the parentheses around a `FROM` list that has a scope of its own.
    pub(crate) const LATERAL_SCOPE: &str = "$lateral_scope";
    /// Starts the name of a select item that only `ORDER BY` or `DISTINCT ON` reads.
    pub(crate) const HIDDEN_PREFIX: &str = "$hidden#";
    /// The alias of a derived table that loses those items.
    pub(crate) const REMOVE_HIDDEN: &str = "$remove_hidden";
    /// `(value or table.*…)`: a row constructor.
    pub(crate) const EXPANDED_ROW: &str = "$expanded_row";
    /// Starts the name of a `FROM` item's column that is NULL only where an outer join padded it.
    pub(crate) const PRESENCE_PREFIX: &str = "$present#";
    /// `(row constructor, row constructor, operator)`, of which one has `table.*`.
    pub(crate) const ROW_COMPARISON: &str = "$row_comparison";
    /// `(EXISTS subquery, test, fields…)`: a comparison of a row with a subquery.
    pub(crate) const ROW_SUBQUERY: &str = "$row_subquery";
    /// `(value)`: Trino's `try`.
    pub(crate) const TRY: &str = "try";
    /// `(call, number)`: a volatile call, whose copies have the same number.
    pub(crate) const VOLATILE: &str = "$volatile";
    /// Stands for the name of the column of `unnest` in an alias that gives it none.
    pub(crate) const UNNAMED_COLUMN: &str = "$unnamed";
    /// The type of that column if the query may use the alias as a value. The further parts of its name
    /// are the query's `FROM` items, and its modifiers are the query's unqualified names.
    pub(crate) const WHOLE_ELEMENT: &str = "$whole_element";
    /// `(column, name, whether it names a select item, whether it names an alias that input columns
    /// shadow, [tables, aliases…]…)`: the field `name` of a
    /// [`WHOLE_ELEMENT`] with one of the aliases, unless `column` belongs to the same or a nearer query.
    /// The queries start with the innermost, and NUL separates the names of their tables.
    pub(crate) const ELEMENT_FIELD: &str = "$element_field";
    /// `(column)`: in a Spark view, a name that an earlier select item has as its alias.
    pub(crate) const LATERAL_ALIAS: &str = "$lateral_alias";
    /// The alias of a derived table that holds `VALUES` or a set operation.
    pub(crate) const UNIFY: &str = "$unify";
    /// The alias of a derived table that holds an operand of a recursive `UNION`.
    pub(crate) const RECURSIVE_TERM: &str = "$recursive_term";
    /// Starts the alias of a derived table that has the column types of the `WITH` query whose name
    /// follows.
    pub(crate) const JSON_CTE: &str = "$json_cte#";
    /// The alias of a derived table that clears the innermost scope of JSON columns.
    pub(crate) const JSON_RESET: &str = "$json_reset";
    /// `(true)` starts the scope of a subquery's JSON columns, and `(false)` ends it.
    /// `(such a call, value[, such a call])` is `value`.
    pub(crate) const JSON_SCOPE: &str = "$json_scope";
    /// Starts the alias of a parenthesised join with `USING` or `NATURAL`.
    pub(crate) const USING: &str = "$using";
    /// `(name[, column])`: the input column of that name, or else `column` if that is an outer
    /// column, or else the renamed alias.
    pub(crate) const INPUT_OR_ALIAS: &str = "$input_or_alias";
    /// Ends the name of an alias that was renamed so that it hides no input column.
    pub(crate) const ALIAS_SUFFIX: &str = "#alias";
    /// The alias of a derived table whose columns lose [`ALIAS_SUFFIX`].
    pub(crate) const RESTORE_ALIASES: &str = "$restore_aliases";
}

/// Binds one query.
#[derive(Debug)]
pub(crate) struct Binder {
    pub(crate) session: Session,
    zone: TimeZone,
    now_micros: i64,
    /// The dialect of the view that is being bound, unless it is Shoal's.
    dialect: Option<ForeignDialect>,
    /// A parameter without a declared type is empty until its first use sets a typed NULL.
    parameters: Vec<OnceLock<ScalarValue>>,
    /// Whether the parameters' values are only NULLs that stand for their types.
    is_describing: bool,
    /// For each parameter without a declared type, whether it was compared with text after an earlier
    /// use gave it another type.
    type_conflicts: HashMap<usize, AtomicBool>,
    /// The index of the parameter for which binding failed because an operator did not decide its type.
    ambiguous_parameter_index: OnceLock<usize>,
    /// The operands of the aggregates and window functions so far.
    exprs_by_name: Mutex<HashMap<String, Vec<Expr>>>,
    /// The aggregates of outer columns whose subqueries are still being planned.
    outer_aggregates: Mutex<Vec<Expr>>,
    /// Whether any expression so far creates a `jsonb` value, as opposed to a `json` value.
    has_jsonb: AtomicBool,
    json_columns: Mutex<JsonColumns>,
    has_deferred_error: AtomicBool,
    /// Whether the expression is part of a query on the system catalogs.
    is_in_catalog_query: bool,
    /// The names of the partition columns of the Parquet directories so far.
    partition_columns: Mutex<HashSet<String>>,
    /// The schema of each [`markers::ROW_SOURCE`] and [`markers::USING`] so far, by its alias.
    marked_schemas: Mutex<HashMap<String, DFSchemaRef>>,
    /// The namespace of each table that the query names without one.
    table_namespaces: Mutex<HashMap<String, String>>,
    /// The number of operands of a recursive `UNION` that are being bound.
    recursive_term_depth: AtomicUsize,
}

impl Binder {
    /// Creates a binder for a query that will be executed.
    pub(crate) fn for_values(session: &Session, values: &[ScalarValue]) -> Result<Arc<Self>> {
        Self::create(session, values.iter().cloned().map(OnceLock::from).collect(), false)
            .map(Arc::new)
    }

    /// Creates a binder for an expression of a catalog query, whose constants are `values`.
    pub(crate) fn for_catalog_query(
        session: &Session,
        values: &[ScalarValue],
    ) -> Result<Arc<Self>> {
        let binder =
            Self::create(session, values.iter().cloned().map(OnceLock::from).collect(), false)?;
        Ok(Arc::new(Self { is_in_catalog_query: true, ..binder }))
    }

    /// Creates a binder for a query that is only described.
    pub(crate) fn for_types(session: &Session, types: &[Option<DataType>]) -> Result<Arc<Self>> {
        let parameters = types.iter().map(|data_type| match data_type {
            Some(data_type) => ScalarValue::try_from(data_type).map(OnceLock::from),
            None => Ok(OnceLock::new()),
        });
        Self::create(session, parameters.try_collect()?, true).map(Arc::new)
    }

    fn create(
        session: &Session,
        parameters: Vec<OnceLock<ScalarValue>>,
        is_describing: bool,
    ) -> Result<Self> {
        let zone = parse_zone(session.get_value("TimeZone"))?;
        let (mut session, start_times) = (session.clone(), session.get_start_times());
        session.set_start_times(Some(start_times));
        let now_micros =
            chrono::DateTime::<chrono::Utc>::from(start_times.transaction).timestamp_micros();
        let untyped_indexes = parameters.iter().positions(|value| value.get().is_none());
        let type_conflicts = untyped_indexes.map(|index| (index, AtomicBool::default())).collect();
        Ok(Self {
            session,
            zone,
            now_micros,
            dialect: None,
            parameters,
            is_describing,
            type_conflicts,
            ambiguous_parameter_index: OnceLock::new(),
            exprs_by_name: Mutex::default(),
            outer_aggregates: Mutex::default(),
            has_jsonb: AtomicBool::default(),
            json_columns: Mutex::default(),
            has_deferred_error: AtomicBool::default(),
            is_in_catalog_query: false,
            partition_columns: Mutex::default(),
            marked_schemas: Mutex::default(),
            table_namespaces: Mutex::default(),
            recursive_term_depth: AtomicUsize::default(),
        })
    }

    /// Returns the session's time zone as a kernel's argument.
    fn get_zone_literal(&self) -> Expr {
        lit(self.session.get_value("TimeZone"))
    }

    /// Binds a node that DataFusion planned without consulting the binder.
    fn bind_node(&self, mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
        self.convert_aggregate_arguments(&mut expr, schema)?;
        match expr {
            Expr::Placeholder(placeholder) => self.bind_parameter(placeholder),
            // Only the field of the cast tells `uuid` from other bytes.
            Expr::Cast(cast) if *cast.field.data_type() == UUID => {
                let operand = Operand::new(*cast.expr, schema)?;
                let value = self.defer_cast_error(operand, &UUID, |it| self.convert(it, &UUID))?;
                Ok(name_cast(Expr::Cast(Cast { expr: Box::new(value), ..cast }), &UUID))
            }
            Expr::Cast(cast) => {
                let (operand, target) = (Operand::new(*cast.expr, schema)?, cast.field.data_type());
                declare_scale(
                    self.defer_cast_error(operand, target, |it| {
                        self.bind_cast(narrow_for_cast(it, target), target)
                    })?,
                    target,
                )
            }
            Expr::TryCast(cast) => {
                let (operand, target) = (Operand::new(*cast.expr, schema)?, cast.field.data_type());
                declare_scale(self.bind_try_cast(operand, target)?, target)
            }
            Expr::OuterReferenceColumn(_, ref column) => {
                Ok(joins::find_merged_column(&column.name, schema).unwrap_or(expr))
            }
            // DataFusion gives an alias to `count(*)`, and to a function that is called by a synonym.
            Expr::Alias(alias)
                if matches!(*alias.expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) =>
            {
                self.bind_node(*alias.expr, schema)
            }
            Expr::Between(between) => self.bind_between(between, schema),
            Expr::Case(case) => self.bind_case(case, schema),
            Expr::IsNull(value) if is_wide_parameter(&value) => Ok(lit(false)),
            Expr::IsNotNull(value) if is_wide_parameter(&value) => Ok(lit(true)),
            Expr::IsNull(value) => structs::bind_null_test(*value, false, schema),
            Expr::IsNotNull(value) => structs::bind_null_test(*value, true, schema),
            Expr::InList(list) => {
                let operands = Operand::from_list(list.list, schema)?;
                self.bind_in_list(Operand::new(*list.expr, schema)?, operands, list.negated)
            }
            Expr::ScalarSubquery(it) if it.subquery.schema().fields().is_empty() => {
                Err(wrap_error(ErrorKind::Syntax, "the subquery must return only one column"))
            }
            Expr::InSubquery(mut test) => {
                self.unify_with_subquery(
                    slice::from_mut(&mut *test.expr),
                    &mut test.subquery,
                    schema,
                )?;
                Ok(Expr::InSubquery(test))
            }
            Expr::SetComparison(mut test) => {
                self.unify_with_subquery(
                    slice::from_mut(&mut *test.expr),
                    &mut test.subquery,
                    schema,
                )?;
                Ok(Expr::SetComparison(test))
            }
            Expr::BinaryExpr(binary)
                if matches!(binary.op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom) =>
            {
                self.bind_comparison(
                    Operand::new(*binary.left, schema)?,
                    binary.op,
                    Operand::new(*binary.right, schema)?,
                )
            }
            Expr::WindowFunction(call) => self.bind_window_function(call, schema),
            Expr::AggregateFunction(_) => self.bind_aggregate(expr, schema),
            _ => Ok(Operand::new(expr, schema)?.expr),
        }
    }
}

impl ExprPlanner for Binder {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        check_deadline()?;
        let operator = match raw.op {
            BinaryOperator::Plus => Operator::Plus,
            BinaryOperator::Minus => Operator::Minus,
            BinaryOperator::Multiply => Operator::Multiply,
            BinaryOperator::Divide => Operator::Divide,
            BinaryOperator::Modulo => Operator::Modulo,
            BinaryOperator::Eq => Operator::Eq,
            BinaryOperator::NotEq => Operator::NotEq,
            BinaryOperator::Lt => Operator::Lt,
            BinaryOperator::LtEq => Operator::LtEq,
            BinaryOperator::Gt => Operator::Gt,
            BinaryOperator::GtEq => Operator::GtEq,
            BinaryOperator::StringConcat => Operator::StringConcat,
            BinaryOperator::BitwiseAnd => Operator::BitwiseAnd,
            BinaryOperator::BitwiseOr => Operator::BitwiseOr,
            BinaryOperator::PGBitwiseXor => Operator::BitwiseXor,
            BinaryOperator::PGBitwiseShiftLeft => Operator::BitwiseShiftLeft,
            BinaryOperator::PGBitwiseShiftRight => Operator::BitwiseShiftRight,
            BinaryOperator::PGRegexMatch | BinaryOperator::PGRegexNotMatch
                if let Some(test) = strings::bind_large_match(&raw.left, &raw.right, schema)? =>
            {
                let is_negated = raw.op == BinaryOperator::PGRegexNotMatch;
                return Ok(PlannerResult::Planned(if is_negated { !test } else { test }));
            }
            BinaryOperator::And | BinaryOperator::Or if self.skips_deferred_error(&raw)? => {
                return Ok(PlannerResult::Planned(raw.left));
            }
            _ => return Ok(PlannerResult::Original(raw)),
        };
        let (left, right) = (Operand::new(raw.left, schema)?, Operand::new(raw.right, schema)?);
        let bound = match operator {
            Operator::StringConcat => self.bind_concatenation(left, right),
            Operator::Minus if json::is_json_value(&left.data_type) => {
                self.bind_json_function("$jsonb_delete", vec![left, right])
            }
            _ if operator.is_numerical_operators() => self.bind_arithmetic(left, operator, right),
            _ if operator.negate().is_some() => self.bind_comparison(left, operator, right),
            _ => self.bind_bitwise(left, operator, right),
        };
        bound.map(PlannerResult::Planned)
    }

    fn plan_field_access(
        &self,
        raw: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        self.bind_subscript(raw, schema)
    }

    fn plan_scalar(
        &self,
        mut raw: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        raw.args.iter_mut().try_for_each(joins::expose_subquery_keys)?;
        check_deadline()?;
        if raw.func.name() == markers::JSON_SCOPE {
            return Ok(PlannerResult::Planned(self.bind_json_scope(raw.args)));
        }
        if clauses::CLAUSE_MARKERS.contains(&raw.func.name()) {
            return self.bind_clause(raw.func.name(), raw.args, schema).map(PlannerResult::Planned);
        }
        Ok(match self.bind_function(raw, schema)? {
            PlannerResult::Planned(expr) => {
                PlannerResult::Planned(self.attach_outer_aggregates(expr, schema)?)
            }
            original => original,
        })
    }

    fn plan_aggregate(&self, mut raw: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        if let ("count", false, [row]) = (raw.func.name(), raw.distinct, &mut raw.args[..])
            && names::is_unpadded_row(row)
        {
            *row = lit(1_i64);
        }
        let keys = raw.order_by.iter_mut().map(|key| &mut key.expr);
        // The arguments of `grouping` must stay equal to the group keys.
        let arguments = if raw.func.name() == "grouping" { &mut [] } else { &mut raw.args[..] };
        self.distinguish_literals(raw.func.name(), arguments);
        self.distinguish_names(arguments.iter_mut().chain(keys).chain(raw.filter.as_deref_mut()));
        Ok(self
            .bind_outer_aggregate(&raw)?
            .map_or(PlannerResult::Original(raw), PlannerResult::Planned))
    }

    fn plan_window(&self, mut raw: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        windows::guard_arguments(&mut raw.args, raw.filter.as_deref())?;
        let keys = raw.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut raw.partition_by);
        self.distinguish_literals(raw.func_def.name(), &mut raw.args);
        self.distinguish_names(raw.args.iter_mut().chain(keys).chain(raw.filter.as_deref_mut()));
        Ok(PlannerResult::Original(raw))
    }
}

impl TypePlanner for Binder {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        Ok(types::map_sql_type(sql_type)?
            .map(|data_type| Arc::new(Field::new("", data_type, true))))
    }
}

/// Evaluates `expr` if it names no column, parameter or volatile function.
fn evaluate_constant(expr: &Expr) -> Result<Option<ScalarValue>> {
    if let Expr::Literal(value, _) = expr {
        return Ok(Some(value.clone()));
    }
    if is_constant(expr) { simplify_to_literal(expr) } else { Ok(None) }
}

/// As [`evaluate_constant`], also for `CASE` and its conditions.
fn evaluate_conditional_constant(expr: &Expr) -> Result<Option<ScalarValue>> {
    let is_conditional = |node: &Expr| {
        matches!(
            node,
            Expr::Between(_)
                | Expr::Case(_)
                | Expr::InList(_)
                | Expr::IsFalse(_)
                | Expr::IsNotFalse(_)
                | Expr::IsNotNull(_)
                | Expr::IsNotTrue(_)
                | Expr::IsNull(_)
                | Expr::IsTrue(_)
                | Expr::Like(_)
                | Expr::Not(_)
                | Expr::TryCast(_)
        )
    };
    match expr.exists(|node| Ok(is_variable_node(node) && !is_conditional(node)))? {
        true => Ok(None),
        false => simplify_to_literal(expr),
    }
}

fn simplify_to_literal(expr: &Expr) -> Result<Option<ScalarValue>> {
    let simplifier = ExprSimplifier::new(SimplifyContext::default());
    let expr = simplifier.simplify(simplifier.coerce(expr.clone(), &DFSchema::empty())?)?;
    Ok(expr.as_literal().cloned())
}

fn is_constant(expr: &Expr) -> bool {
    matches!(expr.exists(|node| Ok(is_variable_node(node))), Ok(false))
}

fn is_variable_node(node: &Expr) -> bool {
    node.is_volatile_node()
        || !matches!(
            node,
            Expr::Literal(..)
                | Expr::Cast(_)
                | Expr::Alias(_)
                | Expr::BinaryExpr(_)
                | Expr::Negative(_)
                | Expr::ScalarFunction(_)
        )
}

/// Calls one of DataFusion's scalar functions.
fn call_builtin(name: &str, arguments: Vec<Expr>) -> Expr {
    let function = Arc::clone(&get_shared_state().scalar_functions()[name]);
    Expr::ScalarFunction(ScalarFunction::new_udf(function, arguments))
}

fn create_signature_error<'a>(
    name: &str,
    operands: impl IntoIterator<Item = &'a Operand>,
) -> DataFusionError {
    let types =
        operands.into_iter().map(|operand| types::format_type(&operand.data_type)).join(", ");
    wrap_error(ErrorKind::UndefinedFunction, format!("{name} is not defined for ({types})"))
}
