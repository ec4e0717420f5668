//! Tells whether two keys are spellings of one expression.

use std::iter::zip;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Function, FunctionArguments, visit_expressions};

use super::fold_identifier;
use super::sort_keys::fold_spelling;

pub(super) struct Spelling {
    /// The result of [`fold_spelling`].
    pub(super) form: Expr,
    /// The parts of each column reference.
    names: Vec<Vec<String>>,
    has_subquery: bool,
}

impl Spelling {
    pub(super) fn new(expr: &Expr) -> Self {
        let (mut names, mut has_subquery) = (Vec::new(), false);
        let _: ControlFlow<()> = visit_expressions(expr, |node| {
            match node {
                Expr::Identifier(name) => names.push(vec![fold_identifier(name)]),
                Expr::CompoundIdentifier(parts) => {
                    names.push(parts.iter().map(fold_identifier).collect());
                }
                Expr::Exists { .. }
                | Expr::InSubquery { .. }
                | Expr::Subquery(_)
                | Expr::Function(Function { args: FunctionArguments::Subquery(_), .. }) => {
                    has_subquery = true;
                }
                _ => {}
            }
            ControlFlow::Continue(())
        });
        Self { form: fold_spelling(expr.clone()), names, has_subquery }
    }

    /// `is_implied(table, column)` tells whether the name `column` alone means that of `table`. It is
    /// not asked for an expression that has a subquery.
    pub(super) fn is_same(&self, other: &Self, is_implied: impl Fn(&str, &str) -> bool) -> bool {
        self.form == other.form
            && zip(&self.names, &other.names).all(|(left, right)| match (&left[..], &right[..]) {
                _ if self.has_subquery => left == right,
                ([_], [.., table, column]) | ([.., table, column], [_]) => {
                    is_implied(table, column)
                }
                _ => left.ends_with(right) || right.ends_with(left),
            })
    }
}
