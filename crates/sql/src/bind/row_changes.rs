//! `DELETE`, `UPDATE` and `MERGE`, as a query with one row for each change.
//!
//! Its columns are the file and the position of the changed row, the index of the clause that applies, each
//! value that any clause assigns, and, if a clause updates, the row's old values. No name resolves to the
//! file, the position or the index.

use std::{mem, slice};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::logical_expr::{Case, Expr, JoinType, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, FunctionArg, FunctionArgExpr, MergeAction, MergeClause,
    MergeClauseKind, MergeInsertKind, MergeUpdateKind, SetExpr, TableFactor, TableWithJoins,
    UpdateTableFromKind,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::expression::functions::{get_function_name, list_arguments};
use super::from::BoundRelation;
use super::scope::{Clause, FromItem};
use super::{Binder, BoundQuery, OutputColumn, wrap_parse_error};
use crate::dialects::Dialect;
use crate::optimize::plans::{
    add_filter, create_join, create_projection, list_columns, name_expression,
};
use crate::parse::{
    ROW_IDENTITY_COLUMNS, find_changed_table, fold_identifier, parse_target_mention,
};
use crate::types::{Bound, FIELD_ID_KEY, ValueOrigin, create_unsupported_error};

/// The clause index of a row that stays as it is.
const NO_CLAUSE_INDEX: i32 = -1;

/// The table that a statement changes.
struct Target {
    relation: BoundRelation,
    path: Bound,
    position: Bound,
    /// The Iceberg field ID and the value of each column.
    old_values: Vec<(Option<String>, Bound)>,
}

/// The output columns so far.
struct Changes<'a> {
    /// The types of the columns that are still to be bound.
    remaining_fields: slice::Iter<'a, FieldRef>,
    values: Vec<Bound>,
    /// The columns of the subqueries of `SET (…) = (SELECT …)`, each of which is evaluated once.
    subquery_rows: Vec<Expr>,
    /// In a `MERGE`, whether the clause that is being bound applies to the row.
    guard: Option<Expr>,
}

impl<'a> Changes<'a> {
    fn take_field(&mut self) -> Result<&'a Field> {
        let field = self.remaining_fields.next().map(AsRef::as_ref);
        field.ok_or_else(|| internal_datafusion_err!("the write has more values than columns"))
    }

    /// Keeps `value` from failing in the rows of other clauses.
    fn apply_guard(&self, value: Bound) -> Bound {
        match (&self.guard, &value.expr) {
            (None, _) | (_, Expr::Column(_) | Expr::Literal(..)) => value,
            (Some(guard), _) => value.guard_with(guard.clone()),
        }
    }
}

impl Binder<'_> {
    /// `fields` has the type of each output column.
    pub(super) fn bind_row_changes(
        &mut self,
        tree: &ast::Query,
        fields: &[FieldRef],
    ) -> Result<BoundQuery> {
        // The commit of a batch reads rows that have those columns already.
        if find_changed_table(&tree.body).is_none() {
            let query = self.bind_query(tree)?;
            let values =
                query.list_values().into_iter().map(|it| self.typer.format_json_column(it));
            return self.project_query(query, values.collect::<Result<_>>()?);
        }
        self.bind_with(tree.with.as_ref(), |binder| {
            binder.run_in_scope(Clause::From, |binder| binder.bind_changes(&tree.body, fields))
        })
    }

    fn bind_changes(&mut self, body: &SetExpr, fields: &[FieldRef]) -> Result<BoundQuery> {
        let Target { relation, path, position, old_values } = self.bind_target(body)?;
        let clause_column = self.get_scope_mut().create_column("clause", DataType::Int32);
        let clause_index = Expr::Column(clause_column.clone());
        let values =
            vec![path.clone(), position, Bound::new(clause_index.clone(), DataType::Int32)];
        let remaining_fields = fields.get(values.len()..).unwrap_or_default().iter();
        let changes =
            &mut Changes { remaining_fields, values, subquery_rows: Vec::new(), guard: None };
        let plan = match body {
            SetExpr::Delete(ast::Statement::Delete(delete)) => {
                changes.values[2].expr = lit(0);
                let plan = self.join_sources(relation, delete.using.as_deref())?;
                self.filter_rows(plan, delete.selection.as_ref())?
            }
            SetExpr::Update(ast::Statement::Update(update)) => {
                changes.values[2].expr = lit(0);
                let sources = update.from.as_ref().map(|from| match from {
                    UpdateTableFromKind::AfterSet(it) | UpdateTableFromKind::BeforeSet(it) => {
                        &it[..]
                    }
                });
                let plan = self.join_sources(relation, sources)?;
                self.bind_assignments(&update.assignments, changes)?;
                self.filter_rows(plan, update.selection.as_ref())?
            }
            SetExpr::Merge(ast::Statement::Merge(merge)) => {
                let (plan, selection) =
                    self.bind_merge(merge, relation, &path.expr, &clause_index, changes)?;
                let plan = append_columns(plan, vec![name_expression(selection, clause_column)])?;
                let is_changed = clause_index.not_eq(lit(NO_CLAUSE_INDEX));
                let is_needed = match self.typer.dialect {
                    Dialect::Postgres | Dialect::Spark => is_changed,
                    // Trino also refuses two matches of a row to which no clause applies.
                    Dialect::Trino => is_changed.or(path.expr.is_not_null()),
                };
                add_filter(plan, [is_needed])?
            }
            _ => return internal_err!("the statement changes no rows"),
        };
        for field in mem::take(&mut changes.remaining_fields) {
            changes.values.push(find_old_value(&old_values, field)?);
        }
        let plan = append_columns(plan, mem::take(&mut changes.subquery_rows))?;
        let columns = changes.values.drain(..).map(|value| OutputColumn::new("value", value));
        self.project_columns(plan, columns.collect())
    }

    /// The target is a table even if a `WITH` query has its name. It is not yet visible.
    fn bind_target(&mut self, body: &SetExpr) -> Result<Target> {
        let Some(factor @ TableFactor::Table { name, alias, .. }) = find_changed_table(body) else {
            return internal_err!("the statement has no target");
        };
        let reference = parse_target_mention(factor).map_err(wrap_parse_error)?.reference;
        let query = self.bind_catalog_relation(&reference)?;
        let fields = query.plan.schema().fields().iter();
        let field_ids = fields.map(|it| it.metadata().get(FIELD_ID_KEY).cloned()).collect_vec();
        let name = name.0.last().and_then(|it| it.as_ident()).map(fold_identifier);
        let mut relation = self.create_relation(query, name.as_deref(), alias.as_ref())?;
        let item = &mut relation.items[0];
        item.namespace =
            self.sources.namespaces.get(&reference).filter(|_| alias.is_none()).cloned();
        let (position, path) = (item.columns.pop(), item.columns.pop());
        let Some((path, position)) = path
            .zip(position)
            .filter(|(path, position)| [&path.name, &position.name] == ROW_IDENTITY_COLUMNS)
        else {
            return Err(create_unsupported_error("changing the rows of a system table"));
        };
        let old_values = field_ids.into_iter().zip(item.columns.iter().map(|it| it.value.clone()));
        let old_values = old_values.collect();
        self.parse_json_columns(&mut item.columns)?;
        Ok(Target { relation, path: path.value, position: position.value, old_values })
    }

    /// Returns the product of `target` and `sources`, which cannot read it, and makes all visible.
    fn join_sources(
        &mut self,
        target: BoundRelation,
        sources: Option<&[TableWithJoins]>,
    ) -> Result<LogicalPlan> {
        let source_plan = sources.map(|it| self.bind_from(it)).transpose()?;
        self.add_target_items(target.items)?;
        Ok(match source_plan {
            Some(right) => LogicalPlan::Join(create_join(target.plan, right, JoinType::Inner, [])?),
            None => target.plan,
        })
    }

    fn add_target_items(&mut self, items: Vec<FromItem>) -> Result<()> {
        self.check_item_names(&self.get_scope().items, &items)?;
        self.get_scope_mut().items.extend(items);
        Ok(())
    }

    /// All other expressions of the statement must have been bound.
    fn filter_rows(
        &mut self,
        plan: LogicalPlan,
        condition: Option<&ast::Expr>,
    ) -> Result<LogicalPlan> {
        self.enter_clause(Clause::Where);
        let condition = condition.map(|it| self.bind_condition(it, "WHERE")).transpose()?;
        add_filter(self.add_presence_columns(plan)?, condition)
    }

    /// Returns the join of the source and `target`, and the expression that computes `clause_index`.
    fn bind_merge(
        &mut self,
        merge: &ast::Merge,
        target: BoundRelation,
        path: &Expr,
        clause_index: &Expr,
        changes: &mut Changes,
    ) -> Result<(LogicalPlan, Expr)> {
        let BoundRelation { plan: source_plan, items: mut source_items } =
            self.bind_factor(&merge.source)?;
        self.get_scope_mut().items = source_items.clone();
        self.add_target_items(target.items)?;
        let join_condition = self.bind_condition(&merge.on, "JOIN")?;
        let (mut branches, mut clause_count) = (Vec::new(), 0);
        for clause in &merge.clauses {
            let index = match clause.action {
                MergeAction::DoNothing { .. } => NO_CLAUSE_INDEX,
                _ => clause_count,
            };
            clause_count += i32::from(index != NO_CLAUSE_INDEX);
            changes.guard = Some(clause_index.clone().eq(lit(index)));
            let condition = if clause.clause_kind == MergeClauseKind::Matched {
                self.bind_merge_clause(clause, path.clone().is_not_null(), changes)?
            } else {
                self.run_with_items(&mut source_items, |binder| {
                    binder.bind_merge_clause(clause, path.clone().is_null(), changes)
                })?
            };
            branches.push((Box::new(condition), Box::new(lit(index))));
        }
        let has_inserts =
            merge.clauses.iter().any(|it| matches!(it.action, MergeAction::Insert(_)));
        let join_type = if has_inserts { JoinType::Left } else { JoinType::Inner };
        let join = create_join(source_plan, target.plan, join_type, [join_condition])?;
        let selection = Case::new(None, branches, Some(Box::new(lit(NO_CLAUSE_INDEX))));
        Ok((self.add_presence_columns(LogicalPlan::Join(join))?, Expr::Case(selection)))
    }

    /// Returns the clause's condition, which is evaluated only for the rows that pass `match_test`.
    fn bind_merge_clause(
        &mut self,
        clause: &MergeClause,
        match_test: Expr,
        changes: &mut Changes,
    ) -> Result<Expr> {
        self.enter_clause(Clause::When);
        let condition = match &clause.predicate {
            Some(it) => {
                Bound::from_condition(self.bind_condition(it, "WHEN")?).guard_with(match_test).expr
            }
            None => match_test,
        };
        match &clause.action {
            MergeAction::Update(update) if let MergeUpdateKind::Set(list) = &update.kind => {
                self.bind_assignments(list, changes)?
            }
            MergeAction::Insert(insert) if let MergeInsertKind::Values(values) = &insert.kind => {
                self.enter_clause(Clause::Assignment);
                for value in values.rows.iter().flat_map(|row| &row.content) {
                    self.assign_expr(value, changes)?;
                }
            }
            _ => {}
        }
        Ok(condition)
    }

    fn bind_assignments(&mut self, list: &[Assignment], changes: &mut Changes) -> Result<()> {
        self.enter_clause(Clause::Assignment);
        list.iter().try_for_each(|Assignment { target, value }| match target {
            AssignmentTarget::ColumnName(_) => self.assign_expr(value, changes),
            AssignmentTarget::Tuple(names) => self.assign_row(value, names.len(), changes),
        })
    }

    /// Binds the right side of `SET (<columns>) = <row>`.
    fn assign_row(
        &mut self,
        row: &ast::Expr,
        column_count: usize,
        changes: &mut Changes,
    ) -> Result<()> {
        let check_count = |value_count: usize| match value_count == column_count {
            true => Ok(()),
            false => Err(wrap_error(
                ErrorKind::Syntax,
                format!("SET has {value_count} values for {column_count} columns"),
            )),
        };
        if let Some(items) = list_row_items(row) {
            check_count(items.len())?;
            return items.into_iter().try_for_each(|item| self.assign_expr(item, changes));
        }
        let values = match row {
            ast::Expr::Subquery(query) => self.bind_row_subquery(query, changes)?,
            _ => self.bind_row_fields(row)?.ok_or_else(|| {
                create_unsupported_error(
                    "SET of a list of columns to other than a row or a subquery",
                )
            })?,
        };
        check_count(values.len())?;
        values.into_iter().try_for_each(|value| {
            let field = changes.take_field()?;
            let value = self.typer.fit_numeric_scale(value, ValueOrigin::Computed, field)?;
            let value = self.typer.bind_assignment(value, field)?;
            changes.values.push(changes.apply_guard(value));
            Ok(())
        })
    }

    /// Returns the values of the only row of `query`, which are NULL if it has none.
    fn bind_row_subquery(
        &mut self,
        query: &ast::Query,
        changes: &mut Changes,
    ) -> Result<Vec<Bound>> {
        let (query, types) = self.run_in_namespace("", |binder| {
            let query = binder.bind_query(query)?;
            let values = query.list_values().into_iter().map(Bound::normalize).collect_vec();
            let types = values.iter().map(|it| it.sql_type.clone()).collect_vec();
            let row = binder.typer.bind_row(values)?;
            binder.project_query(query, vec![row]).map(|query| (query, types))
        })?;
        let sql_type = query.columns[0].value.sql_type.clone();
        let row = Bound { expr: Expr::ScalarSubquery(query.into_subquery()), sql_type };
        let Bound { expr, sql_type } = changes.apply_guard(row);
        let column = self.get_scope_mut().create_column("row", sql_type.data_type.clone());
        changes.subquery_rows.push(name_expression(expr, column.clone()));
        let row = Bound { expr: Expr::Column(column), sql_type };
        let fields = row.list_fields().unwrap_or_default().into_iter().zip(types);
        Ok(fields.map(|((_, value), sql_type)| Bound { sql_type, ..value }).collect())
    }

    fn assign_expr(&mut self, expr: &ast::Expr, changes: &mut Changes) -> Result<()> {
        let field = changes.take_field()?;
        let value = self.bind_written_expr(expr, field)?;
        let value = self.typer.bind_assignment(value, field)?;
        changes.values.push(changes.apply_guard(value));
        Ok(())
    }
}

/// Returns the items of a row constructor that has no wildcard.
fn list_row_items(row: &ast::Expr) -> Option<Vec<&ast::Expr>> {
    match row {
        ast::Expr::Tuple(items) => Some(items.iter().collect()),
        ast::Expr::Function(call) if get_function_name(call) == "row" => {
            let items = list_arguments(call).iter().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(item)) => Some(item),
                _ => None,
            });
            items.collect()
        }
        _ => None,
    }
}

/// `field` is from the schema that is written, which may be newer than the one that is read.
fn find_old_value(old_values: &[(Option<String>, Bound)], field: &Field) -> Result<Bound> {
    let id = field.metadata().get(FIELD_ID_KEY);
    let found = old_values.iter().find(|(other_id, _)| other_id.as_ref() == id);
    found.map(|(_, value)| value.clone()).ok_or_else(|| {
        let message = format!("column {:?} was added to the table meanwhile", field.name());
        wrap_error(ErrorKind::WriteConflict, message)
    })
}

fn append_columns(plan: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    if exprs.is_empty() {
        return Ok(plan);
    }
    let exprs = [list_columns(plan.schema()), exprs].concat();
    create_projection(plan, exprs)
}
