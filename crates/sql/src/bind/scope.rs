//! What the expressions of one `SELECT` can read, and the calls that they have made.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast;
use shoal_functions::field_names::get_field_name;

use super::Binder;
use super::columns::ColumnNamer;
use super::views::origins::ColumnOrigin;
use crate::ColumnRule;
use crate::optimize::plans::{any_expression, any_node, any_operator, get_subquery};
use crate::types::{Bound, has_no_names};

/// A column of a query or of a `FROM` item, under its SQL name.
#[derive(Clone, Debug)]
pub(crate) struct OutputColumn {
    pub(crate) name: String,
    pub(crate) value: Bound,
    /// Identifies the table's column that only wildcards have passed on as this one.
    pub(crate) origin: Option<ColumnOrigin>,
    /// The rule that a new table gives this column.
    pub(crate) rule: Option<ColumnRule>,
}

impl OutputColumn {
    pub(crate) fn new(name: impl Into<String>, value: Bound) -> Self {
        Self { name: name.into(), value, origin: None, rule: None }
    }

    /// Keeps the rule only if `other`, which supplies further rows of the column, has the same type.
    pub(super) fn merge_rule(&mut self, other: &Self) {
        if self.rule != other.rule || self.value.get_type() != other.value.get_type() {
            self.rule = Some(ColumnRule::FixedScale(false));
        }
    }

    /// Returns a column for each field, or `None` unless `row` is a row or a struct.
    pub(super) fn expand_row(row: &Bound) -> Option<Vec<Self>> {
        let is_anonymous =
            matches!(row.get_type(), DataType::Struct(fields) if has_no_names(fields));
        let columns = row.list_fields()?.into_iter().zip(1..).map(|((name, value), position)| {
            match is_anonymous {
                true => Self::new(format!("f{position}"), value),
                false => Self::new(get_field_name(&name), value),
            }
        });
        Some(columns.collect())
    }
}

/// A table, subquery, function or join in `FROM`.
#[derive(Clone, Default)]
pub(super) struct FromItem {
    pub(super) name: Option<String>,
    /// The qualified namespace of a table that has no alias.
    pub(super) namespace: Option<String>,
    pub(super) columns: Vec<OutputColumn>,
    /// Whether its columns need the item's name, because those of a join replace them.
    pub(super) needs_qualifier: bool,
    /// The value of the item's bare name, unless that is the row of `columns`.
    pub(super) row: Option<Bound>,
    /// The qualifiers of the relations that supply its columns.
    pub(super) qualifiers: Vec<TableReference>,
    /// Whether an outer join can replace its row with NULL.
    pub(super) is_padded: bool,
    /// The columns that `USING` has merged, which Trino omits from `<name>.*`.
    pub(super) merged_names: Vec<String>,
}

/// The clause that is being bound, which decides the calls that are allowed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clause {
    Constant,
    From,
    FromFunction,
    Select,
    Where,
    GroupBy,
    Having,
    Qualify,
    OrderBy,
    /// The condition of a clause of `MERGE`.
    When,
    /// A value that `UPDATE` or `MERGE` writes.
    Assignment,
}

impl Clause {
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Constant => "VALUES, LIMIT, OFFSET and AS OF",
            Self::From | Self::FromFunction => "FROM",
            Self::Select => "the select list",
            Self::Where => "WHERE",
            Self::GroupBy => "GROUP BY",
            Self::Having => "HAVING",
            Self::Qualify => "QUALIFY",
            Self::OrderBy => "ORDER BY",
            Self::When => "a WHEN condition of MERGE",
            Self::Assignment => "a value of UPDATE or MERGE",
        }
    }
}

/// A call, and the column that will have its result.
pub(super) struct PendingCall {
    pub(super) column: Column,
    pub(super) expr: Expr,
}

pub(super) struct Scope {
    pub(super) clause: Clause,
    /// The items that the expression being bound can read.
    pub(super) items: Vec<FromItem>,
    /// The select items so far.
    pub(super) outputs: Vec<OutputColumn>,
    pub(super) namer: ColumnNamer,
    /// All columns that belong to this scope, whether they are visible or not.
    fields: HashMap<Column, FieldRef>,
    /// The qualifiers of the relations that need a column which is NULL only in a padded row.
    pub(super) presence_qualifiers: Vec<TableReference>,
    pub(super) named_windows: HashMap<String, ast::WindowSpec>,
    pub(super) aggregates: Vec<PendingCall>,
    /// The column and the arguments of each call of `grouping`.
    pub(super) grouping_calls: Vec<(Column, Vec<Bound>)>,
    pub(super) windows: Vec<PendingCall>,
    /// Each expression is the array of the call's rows.
    pub(super) set_returning_calls: Vec<PendingCall>,
    /// See [`Binder::attach_spelling`].
    pub(super) keeps_spellings: bool,
    /// Whether the operands of an aggregate of this scope are being bound.
    pub(super) is_in_aggregate: bool,
    /// The addresses of the nodes that [`Binder::record_filter_conjuncts`] has found.
    pub(super) filter_conjuncts: Vec<usize>,
    /// In a policy, whether the select item that is being bound mentions exactly one column.
    pub(super) item_has_one_name: bool,
}

impl Scope {
    pub(super) fn new(clause: Clause, namer: ColumnNamer) -> Self {
        Self {
            clause,
            items: Vec::new(),
            outputs: Vec::new(),
            namer,
            fields: HashMap::new(),
            presence_qualifiers: Vec::new(),
            named_windows: HashMap::new(),
            aggregates: Vec::new(),
            grouping_calls: Vec::new(),
            windows: Vec::new(),
            set_returning_calls: Vec::new(),
            keeps_spellings: false,
            is_in_aggregate: false,
            filter_conjuncts: Vec::new(),
            item_has_one_name: false,
        }
    }

    pub(super) fn add_input(&mut self, schema: &DFSchema) {
        self.namer.reserve_names(schema);
        self.fields.extend(schema.iter().map(|it| (Column::from(it), Arc::clone(it.1))));
    }

    pub(super) fn add_column(&mut self, column: &Column, data_type: DataType) {
        self.fields.insert(column.clone(), Arc::new(Field::new(&column.name, data_type, true)));
    }

    pub(super) fn create_column(&mut self, prefix: &str, data_type: DataType) -> Column {
        let column = self.namer.create_column(prefix);
        self.add_column(&column, data_type);
        column
    }

    pub(super) fn find_column_type(&self, column: &Column) -> Option<&DataType> {
        self.fields.get(column).map(|field| field.data_type())
    }

    pub(super) fn has_column(&self, column: &Column) -> bool {
        self.fields.contains_key(column)
    }

    /// Returns the form that `expr`, which reads this scope, has in a subquery.
    pub(super) fn convert_to_outer(&self, expr: Expr) -> Result<Expr> {
        let convert = |node: Expr| match node {
            Expr::Column(column) if let Some(field) = self.fields.get(&column) => {
                // An outer join or a grouping set can make any column NULL.
                let field = Arc::new(field.as_ref().clone().with_nullable(true));
                Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
            }
            _ => Ok(Transformed::no(node)),
        };
        expr.transform_up(convert).data()
    }
}

impl Binder<'_> {
    pub(super) fn get_scope(&self) -> &Scope {
        self.scopes.last().expect("the root scope is never removed")
    }

    pub(super) fn get_scope_mut(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("the root scope is never removed")
    }

    pub(super) fn run_in_scope<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.scopes.push(Scope::new(clause, self.namespace.create_namer()));
        let result = bind(self);
        self.scopes.pop();
        result
    }

    pub(super) fn enter_clause(&mut self, clause: Clause) {
        self.get_scope_mut().clause = clause;
    }
}

/// Tests the columns and the outer references of `expr`, and the outer references of its subqueries.
pub(super) fn any_reference(expr: &Expr, mut predicate: impl FnMut(&Column) -> bool) -> bool {
    any_node(expr, |node| match node {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => predicate(column),
        _ => get_subquery(node).is_some_and(|nested| {
            let mut is_match =
                |it: &Expr| matches!(it, Expr::OuterReferenceColumn(_, it) if predicate(it));
            any_operator(&nested.subquery, |it| {
                any_expression(it, |it| any_node(it, &mut is_match))
            })
        }),
    })
}

/// Returns whether `expr` reads the result of one of `calls`.
pub(super) fn reads_calls(expr: &Expr, calls: &[PendingCall]) -> bool {
    !calls.is_empty() && any_reference(expr, |column| calls.iter().any(|it| it.column == *column))
}
