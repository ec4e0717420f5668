//! Whole-row references, and the names by which DataFusion tells expressions apart.

use std::collections::HashMap;
use std::mem;
use std::sync::{Arc, MutexGuard};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, TableReference};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, ident, lit, when};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::joins::{find_merged_column, qualify_merged_columns};
use super::unnest::separate_levels;
use super::{Binder, call_builtin, markers};
use crate::error::wrap_error;
use crate::kernels::IDENTITY;
use crate::optimize::plans::{evaluate_integer, get_subquery, grow_stack};

impl Binder {
    /// Gives an alias to each of `exprs` that has the name of a different, earlier expression.
    ///
    /// DataFusion finds the result of an aggregate by a name that it derives from the arguments,
    /// and that name omits subqueries, casts and some parentheses.
    pub(super) fn distinguish_names<'a>(&self, exprs: impl IntoIterator<Item = &'a mut Expr>) {
        for expr in
            exprs.into_iter().filter(|it| !matches!(it, Expr::Column(_) | Expr::Literal(..)))
        {
            if let (name, index @ 1..) = self.register_name(expr) {
                *expr = mem::take(expr).alias(format!("{name}#{index}"));
            }
        }
    }

    /// Gives an alias to each constant in the `arguments` of `function` that differs only in its casts
    /// from that argument of an earlier call. [`Self::distinguish_names`] ignores bare literals.
    pub(super) fn distinguish_literals(&self, function: &str, arguments: &mut [Expr]) {
        for (position, argument) in arguments.iter_mut().enumerate() {
            if skip_casts(argument).as_literal().is_some() {
                let name = format!("{}#{function}#{position}", argument.schema_name());
                if function == "count" && *skip_casts(argument) == lit(1_i64) {
                    // DataFusion later gives this argument to `count(*)`.
                    self.register_expression(name.clone(), &lit(1_i64));
                }
                if let index @ 1.. = self.register_expression(name.clone(), argument) {
                    *argument = mem::take(argument).alias(format!("{name}#{index}"));
                }
            }
        }
    }

    /// Returns the name of `expr`, and its index among the different expressions with that name.
    fn register_name(&self, expr: &Expr) -> (String, usize) {
        let name = expr.schema_name().to_string();
        (name.clone(), self.register_expression(name, expr))
    }

    fn register_expression(&self, name: String, expr: &Expr) -> usize {
        let mut exprs_by_name = self.exprs_by_name.lock().expect("no holder of the lock panics");
        let namesakes = exprs_by_name.entry(name).or_default();
        namesakes.iter().position(|other| other == expr).unwrap_or_else(|| {
            namesakes.push(expr.clone());
            namesakes.len() - 1
        })
    }

    /// Binds [`markers::LATERAL_ROW`]. DataFusion does not show the binder the preceding `FROM` items.
    pub(super) fn bind_lateral_row(
        &self,
        source: &str,
        names @ [relation, _]: [&str; 2],
        may_be_padded: bool,
        column: Option<&Expr>,
    ) -> Result<Expr> {
        let schema = self.lock_marked_schemas().get(source).cloned();
        let schema = schema.unwrap_or_else(|| Arc::new(DFSchema::empty()));
        let convert_column = |node: Expr| {
            Ok(match node.try_as_col().and_then(|it| schema.qualified_field_from_column(it).ok()) {
                Some(column) => Transformed::yes(create_outer_reference(column)),
                None => Transformed::no(node),
            })
        };
        match column {
            Some(column) if schema.has_column_with_unqualified_name(relation) => Ok(column.clone()),
            _ => bind_whole_row(names, may_be_padded, column, &schema)?
                .transform_up(convert_column)
                .data(),
        }
    }

    /// Binds [`markers::QUALIFIED_COLUMN`]. Returns `None` if the name keeps DataFusion's meaning.
    pub(super) fn find_outer_column(
        &self,
        [source, namespace, table, name]: [&str; 4],
    ) -> Option<Expr> {
        if self.lock_table_namespaces().get(table).is_some_and(|it| it == namespace) {
            return None;
        }
        let schemas = self.lock_marked_schemas();
        schemas
            .get(source)?
            .qualified_field_with_unqualified_name(name)
            .ok()
            .map(create_outer_reference)
    }

    /// Returns the field of `column` at `path`, if it has one. Other dialects ignore the case of its name.
    pub(super) fn find_nested_field<'a>(
        &self,
        column: &Expr,
        mut path: impl Iterator<Item = &'a str>,
        schema: &DFSchema,
    ) -> Option<Expr> {
        path.try_fold(column.clone(), |row, name| {
            let DataType::Struct(fields) = row.get_type(schema).ok()? else { return None };
            let field = fields.iter().find(|it| {
                it.name() == name || self.dialect.is_some() && it.name().eq_ignore_ascii_case(name)
            })?;
            Some(call_builtin("get_field", vec![row, lit(field.name())]))
        })
    }

    pub(crate) fn lock_table_namespaces(&self) -> MutexGuard<'_, HashMap<String, String>> {
        self.table_namespaces.lock().expect("no holder of the lock panics")
    }

    pub(super) fn lock_marked_schemas(&self) -> MutexGuard<'_, HashMap<String, DFSchemaRef>> {
        self.marked_schemas.lock().expect("no holder of the lock panics")
    }

    /// Adds the parentheses and the subqueries that the names of `expr` and its operands omit.
    ///
    /// DataFusion finds a group key, a sort key and the operand of `unnest` by name. Unlike
    /// [`Self::distinguish_names`], this treats an expression alike wherever it occurs, so a group key
    /// still matches its repetitions.
    pub(super) fn complete_name(&self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        if matches!(&expr, Expr::AggregateFunction(call) if call.func.name() != "grouping") {
            return Ok(expr);
        }
        let has_bare_operands = is_operation(&expr);
        let mut precedence = match &expr {
            Expr::BinaryExpr(binary) => binary.op.precedence(),
            _ => u8::MAX,
        };
        let complete_operand = |operand: Expr| {
            let operand = grow_stack(|| self.complete_name(operand, schema))?;
            let needs_parentheses = match skip_casts(&operand) {
                Expr::BinaryExpr(binary) => binary.op.precedence() < precedence,
                other => is_operation(other),
            };
            // Operators associate to the left.
            precedence = precedence.saturating_add(1);
            let name = (has_bare_operands && needs_parentheses)
                .then(|| format!("({})", operand.schema_name()));
            Ok(Transformed::yes(name.into_iter().fold(operand, Expr::alias)))
        };
        match expr.map_children(complete_operand)?.data {
            Expr::Unnest(unnest) => separate_levels(unnest, schema),
            expr if get_subquery(&expr).is_some() => {
                let (name, index) = self.register_name(&expr);
                Ok(expr.alias(format!("{name}#subquery#{index}")))
            }
            expr => Ok(expr),
        }
    }
}

/// The result is nullable, because an outer join may pad the `FROM` item that has the column.
fn create_outer_reference((qualifier, field): (Option<&TableReference>, &FieldRef)) -> Expr {
    let nullable_field = Arc::new(field.as_ref().clone().with_nullable(true));
    Expr::OuterReferenceColumn(nullable_field, Column::from((qualifier, field)))
}

/// Returns whether the name of `expr` starts or ends with that of an operand.
fn is_operation(expr: &Expr) -> bool {
    matches!(
        expr,
        Expr::Between(_)
            | Expr::BinaryExpr(_)
            | Expr::InList(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_)
            | Expr::IsNotNull(_)
            | Expr::IsNotTrue(_)
            | Expr::IsNotUnknown(_)
            | Expr::IsNull(_)
            | Expr::IsTrue(_)
            | Expr::IsUnknown(_)
            | Expr::Like(_)
            | Expr::Negative(_)
            | Expr::Not(_)
            | Expr::SimilarTo(_)
    )
}

fn skip_casts(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => skip_casts(expr),
        _ => expr,
    }
}

/// Returns the grouping key `expr` without its aliases, and without the markers of its operands.
pub(super) fn create_key_form(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let expr = qualify_merged_columns(expr.clone(), schema).ok()?;
    let remove_marker = |node: Expr| {
        Ok(match node {
            Expr::Alias(alias) => Transformed::yes(*alias.expr),
            Expr::ScalarFunction(mut call) if IDENTITY.is_called_by(&node) => {
                Transformed::yes(call.args.swap_remove(0))
            }
            _ => Transformed::no(node),
        })
    };
    expr.transform_up(remove_marker).data().ok()
}

/// Returns the column at `position`, from 1, of `schema`, which starts with the select list.
pub(super) fn find_output_column(position: &Expr, schema: &DFSchema) -> Result<Expr> {
    let index = evaluate_integer(position).and_then(|it| usize::try_from(it).ok()?.checked_sub(1));
    index.and_then(|index| schema.iter().nth(index)).map(Expr::from).ok_or_else(|| {
        wrap_error(ErrorKind::InvalidQuery, "a DISTINCT ON position is not in the select list")
    })
}

/// Returns the input column `name`, or else `column` if it belongs to an outer query or is the field of
/// an element. A name that is only an alias is accepted as an extension, which TPC-DS uses.
pub(super) fn resolve_input_or_alias(name: &str, column: Option<&Expr>, schema: &DFSchema) -> Expr {
    match (schema.qualified_field_with_unqualified_name(name), column) {
        (Ok(field), _) => Expr::Column(field.into()),
        _ if schema.has_column_with_unqualified_name(name) => {
            find_merged_column(name, schema).unwrap_or_else(|| ident(name))
        }
        (_, Some(outer @ (Expr::OuterReferenceColumn(..) | Expr::ScalarFunction(_)))) => {
            outer.clone()
        }
        _ => ident(format!("{name}{}", markers::ALIAS_SUFFIX)),
    }
}

/// Returns the column `name` of `schema`, if exactly one of `tables` has it.
pub(super) fn find_table_column(name: &str, tables: &[&str], schema: &DFSchema) -> Option<Expr> {
    let columns = schema.iter().filter(|(table, field)| {
        field.name() == name && table.is_some_and(|it| tables.contains(&it.table()))
    });
    columns.exactly_one().ok().map(Expr::from)
}

/// Binds [`markers::OWN_TABLE`]. Fails if `column` is an outer column whose table `schema` hides.
pub(super) fn check_own_table(column: &Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::OuterReferenceColumn(_, Column { relation: Some(relation), name, .. }) = column
        && schema.iter().any(|(own, _)| own.is_some_and(|it| it.table() == relation.table()))
    {
        let message = format!("column {}.{name} does not exist", relation.table());
        return Err(wrap_error(ErrorKind::UndefinedColumn, message));
    }
    Ok(column.clone())
}

/// Binds a reference to the whole row of `relation`, unless `column` of the same name exists. If its
/// only column is `scalar_name`, that value stands for the row.
pub(super) fn bind_whole_row(
    [relation, scalar_name]: [&str; 2],
    may_be_padded: bool,
    column: Option<&Expr>,
    schema: &DFSchema,
) -> Result<Expr> {
    match column {
        Some(Expr::Column(_)) if !schema.has_column_with_unqualified_name(relation) => {}
        Some(column) => return Ok(column.clone()),
        None => {}
    }
    let (presence, columns) = list_row_columns(relation, schema)?;
    if let [scalar] = &columns[..]
        && scalar.name == scalar_name
    {
        return Ok(Expr::Column(scalar.clone()).alias(relation));
    }
    let fields = columns.into_iter().flat_map(|it| [lit(&it.name), Expr::Column(it)]);
    let row = call_builtin("named_struct", fields.collect());
    let row = match presence {
        Some(presence) => when(Expr::Column(presence), row).end()?,
        None if may_be_padded => {
            let message = format!("above an outer join, write the row {relation} as {relation}.*");
            return Err(wrap_error(ErrorKind::Unsupported, message));
        }
        None => row,
    };
    Ok(row.alias(relation))
}

/// Returns whether `expr` is a whole row that cannot be NULL, so that counting it reads no column.
pub(super) fn is_unpadded_row(expr: &Expr) -> bool {
    matches!(expr, Expr::Alias(row)
        if matches!(&*row.expr, Expr::ScalarFunction(call) if call.name() == "named_struct"))
}

/// Binds `ROW(…)`, in which `t.*` stands for the columns of `t`.
pub(super) fn bind_expanded_row(arguments: Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
    let mut fields = Vec::new();
    for argument in arguments {
        match argument {
            #[expect(deprecated, reason = "DataFusion still plans an argument `t.*` as this")]
            Expr::Wildcard { qualifier: Some(relation), .. } => {
                let (_, columns) = list_row_columns(relation.table(), schema)?;
                fields.extend(columns.into_iter().map(Expr::Column));
            }
            _ => fields.push(argument),
        }
    }
    Ok(call_builtin("struct", fields))
}

/// Returns the presence column of `relation`, if it has one, and its other columns.
fn list_row_columns(relation: &str, schema: &DFSchema) -> Result<(Option<Column>, Vec<Column>)> {
    let columns = schema.columns().into_iter();
    let mut columns = columns
        .filter(|it| it.relation.as_ref().is_some_and(|it| it.table() == relation))
        .collect_vec();
    let presence = columns.pop_if(|column| column.name.starts_with(markers::PRESENCE_PREFIX));
    if columns.is_empty() {
        let message =
            format!("{relation:?} is not an item with columns in the FROM of this SELECT");
        return Err(wrap_error(ErrorKind::UndefinedTable, message));
    }
    if !columns.iter().map(|column| &column.relation).all_equal() {
        let message = format!("the row {relation:?} is ambiguous; give its table an alias");
        return Err(wrap_error(ErrorKind::InvalidQuery, message));
    }
    Ok((presence, columns))
}
