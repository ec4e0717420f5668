//! The predicates whose operands may be row constructors, lists or subqueries.

use datafusion::common::Result;
use datafusion::logical_expr::expr::{InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::sql::sqlparser::ast::{
    self, Expr as Syntax, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::lists::parse_comparison;

use super::functions::{get_function_name, list_arguments};
use super::{negate_if, skip_parentheses};
use crate::bind::keys::remove_spellings;
use crate::bind::views::origins::check_positions;
use crate::bind::{Binder, BoundQuery};
use crate::parse::get_packed_list;
use crate::types::{Bound, call_function, create_unsupported_error, join_tests};

/// An operand of a comparison.
#[derive(Clone)]
enum Operand {
    Value(Bound),
    /// The fields of a row constructor.
    Fields(Vec<Bound>),
}

impl Binder<'_> {
    /// Returns `None` unless `expr` is `(a, b)` or `ROW(a, t.*)`.
    pub(crate) fn bind_row_fields(&mut self, expr: &Syntax) -> Result<Option<Vec<Bound>>> {
        let mut fields = Vec::new();
        match skip_parentheses(expr) {
            Syntax::Tuple(items) if !items.is_empty() => fields = self.bind_exprs(items)?,
            Syntax::Function(call) if get_function_name(call) == "row" => {
                for argument in list_arguments(call) {
                    match argument {
                        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => {
                            fields.extend(
                                self.expand_qualified_wildcard(name)?
                                    .into_iter()
                                    .map(|(_, value)| value),
                            );
                        }
                        _ => fields.push(self.bind_argument(argument)?),
                    }
                }
            }
            _ => return Ok(None),
        }
        Ok(Some(fields))
    }

    fn bind_operand(&mut self, expr: &Syntax) -> Result<Operand> {
        match self.bind_row_fields(expr)? {
            Some(fields) => Ok(Operand::Fields(fields)),
            None => self.bind_expr(expr).map(Operand::Value),
        }
    }

    fn convert_to_value(&self, operand: Operand) -> Result<Bound> {
        match operand {
            Operand::Value(value) => Ok(value),
            Operand::Fields(fields) => self.typer.bind_row(fields),
        }
    }

    fn compare_operands(&self, left: Operand, operator: Operator, right: Operand) -> Result<Expr> {
        if let (Operand::Fields(left), Operand::Fields(right)) = (&left, &right) {
            return self.typer.compare_fields(left, operator, right);
        }
        Ok(self
            .typer
            .bind_comparison(self.convert_to_value(left)?, operator, self.convert_to_value(right)?)?
            .expr)
    }

    pub(super) fn bind_comparison_syntax(
        &mut self,
        left: &Syntax,
        operator: Operator,
        right: &Syntax,
    ) -> Result<Expr> {
        let left = self.bind_operand(left)?;
        let right = match (&left, right) {
            (Operand::Fields(fields), Syntax::Subquery(query))
                if operator.returns_null_on_null() =>
            {
                let query = self.bind_compared_subquery(query, fields.len())?;
                let row = self.typer.bind_row(query.list_values())?;
                // Decorrelation evaluates the copies of the subquery once.
                let subquery = self.project_query(query, vec![row.clone()])?.into_subquery();
                let fields = row.map_expr(|_| Expr::ScalarSubquery(subquery)).list_fields();
                Operand::Fields(fields.into_iter().flatten().map(|(_, value)| value).collect())
            }
            _ => self.bind_operand(right)?,
        };
        self.compare_operands(left, operator, right)
    }

    pub(super) fn bind_between(
        &mut self,
        value: &Syntax,
        low: &Syntax,
        high: &Syntax,
    ) -> Result<Expr> {
        // The parser marks the lower bound of `BETWEEN SYMMETRIC` as `Prior`.
        let (low, is_symmetric) =
            if let Syntax::Prior(low) = low { (&**low, true) } else { (low, false) };
        let (value, low) = (self.bind_operand(value)?, self.bind_operand(low)?);
        // This comparison decides the type of a parameter before the upper bound uses it.
        let is_above_low = self.compare_operands(value.clone(), Operator::GtEq, low.clone())?;
        let high = self.bind_operand(high)?;
        let compare = |operator, bound: &Operand| {
            self.compare_operands(value.clone(), operator, bound.clone())
        };
        let test = is_above_low.and(compare(Operator::LtEq, &high)?);
        Ok(if is_symmetric {
            test.or(compare(Operator::GtEq, &high)?.and(compare(Operator::LtEq, &low)?))
        } else {
            test
        })
    }

    pub(super) fn bind_in_list(
        &mut self,
        value: &Syntax,
        list: &[Syntax],
        is_negated: bool,
    ) -> Result<Expr> {
        let test = match self.bind_operand(value)? {
            value if let Some(json) = get_packed_list(list) => {
                self.typer.bind_packed_list(self.convert_to_value(value)?, json)?
            }
            Operand::Value(value) => {
                let mut list = self.bind_exprs(list)?;
                self.typer.convert_char_constants(&value, &mut list)?;
                return self.typer.bind_in_list(value, list, is_negated);
            }
            row => {
                let compare_item = |item| {
                    let item = self.bind_operand(item)?;
                    self.compare_operands(row.clone(), Operator::Eq, item)
                };
                join_tests(list.iter().map(compare_item).try_collect()?)
            }
        };
        Ok(negate_if(is_negated, test))
    }

    /// Binds `value <operator> ANY (values)`, or `ALL` if `is_all`.
    pub(super) fn bind_quantifier(
        &mut self,
        value: &Syntax,
        operator: &str,
        values: &Syntax,
        is_all: bool,
    ) -> Result<Expr> {
        let subquery = match values {
            // `ARRAY(subquery)` means the same here, and becomes a join instead of one large value.
            Syntax::Subquery(query) => Some(query),
            Syntax::Function(
                call @ ast::Function { args: FunctionArguments::Subquery(query), .. },
            ) if get_function_name(call) == "array" => Some(query),
            _ => None,
        };
        if let Some(query) = subquery.filter(|_| !operator.contains('~')) {
            return self.bind_quantified_subquery(
                value,
                parse_comparison(operator)?,
                query,
                is_all,
            );
        }
        let value = self.bind_expr(value)?;
        let array = match subquery {
            Some(query) => self.bind_array_subquery(query)?,
            None => self.bind_expr(values)?,
        };
        // `ALL` is the negation of `ANY` with the negated operator.
        let has_match = if operator.contains('~') {
            let prefix = if operator.starts_with('!') == is_all { "" } else { "!" };
            self.typer.bind_any_match(
                value,
                &format!("{prefix}{}", operator.trim_start_matches('!')),
                array,
            )?
        } else {
            let operator = parse_comparison(operator)?;
            self.typer.bind_any(
                value,
                operator.negate().filter(|_| is_all).unwrap_or(operator),
                array,
            )?
        };
        Ok(negate_if(is_all, has_match))
    }

    pub(super) fn bind_quantified_subquery(
        &mut self,
        value: &Syntax,
        op: Operator,
        query: &ast::Query,
        is_all: bool,
    ) -> Result<Expr> {
        let values = match self.bind_operand(value)? {
            Operand::Fields(fields) => fields,
            Operand::Value(value) => vec![value],
        };
        let query = self.bind_compared_subquery(query, values.len())?;
        match !is_membership(op, is_all) && values.len() > 1 {
            true => self.compare_row_with_subquery(values, op, query, is_all),
            false => self.compare_with_subquery(values, op, query, is_all),
        }
    }

    /// `ANY` is `true IN (SELECT <comparison> …)`, and `ALL` is `false NOT IN (SELECT <comparison> …)`.
    fn compare_row_with_subquery(
        &self,
        fields: Vec<Bound>,
        op: Operator,
        query: BoundQuery,
        is_all: bool,
    ) -> Result<Expr> {
        if fields.iter().any(|it| it.expr.is_volatile()) {
            return Err(create_unsupported_error(format!(
                "comparing a row constructor that is volatile by {op} with ANY or ALL (subquery)"
            )));
        }
        let convert_field = |field: Bound| {
            let expr = self.get_scope().convert_to_outer(remove_spellings(field.expr))?;
            Ok(Bound { expr, ..field })
        };
        let fields: Vec<_> = fields.into_iter().map(convert_field).collect::<Result<_>>()?;
        let test = self.typer.compare_fields(&fields, op, &query.list_values())?;
        let subquery = self.project_query(query, vec![Bound::from_condition(test)])?;
        Ok(Expr::InSubquery(InSubquery::new(lit(!is_all).into(), subquery.into_subquery(), is_all)))
    }

    /// `query` has a column for each of `values`.
    pub(in crate::bind) fn compare_with_subquery(
        &self,
        values: Vec<Bound>,
        op: Operator,
        query: BoundQuery,
        is_all: bool,
    ) -> Result<Expr> {
        let pairs = values
            .into_iter()
            .zip(query.list_values())
            .map(|pair| self.typer.unify_pair(self.typer.align_in_dialect(pair.into())?));
        let (mut keys, columns): (Vec<_>, Vec<_>) = pairs.map_ok(<(_, _)>::from).try_collect()?;
        let key = if keys.len() == 1 { keys.remove(0) } else { call_function("struct", keys)? };
        let (expr, subquery) =
            (Box::new(key.expr), self.project_query(query, columns)?.into_subquery());
        if is_membership(op, is_all) {
            return Ok(Expr::InSubquery(InSubquery::new(expr, subquery, is_all)));
        }
        let quantifier = if is_all { SetQuantifier::All } else { SetQuantifier::Any };
        Ok(Expr::SetComparison(SetComparison { expr, subquery, op, quantifier }))
    }

    fn bind_compared_subquery(
        &mut self,
        query: &ast::Query,
        value_count: usize,
    ) -> Result<BoundQuery> {
        let query = self.bind_subquery(query)?;
        check_positions(&query.columns)?;
        if query.columns.len() != value_count || value_count == 0 {
            let message = format!(
                "cannot compare {value_count} values with a subquery of {} columns",
                query.columns.len()
            );
            return Err(wrap_error(ErrorKind::Syntax, message));
        }
        Ok(query)
    }

    /// Binds `LIKE`, whose variant `operator` spells.
    pub(super) fn bind_like(
        &mut self,
        text: &Syntax,
        operator: &str,
        pattern: &Syntax,
        escape: Option<&Syntax>,
        has_any: bool,
    ) -> Result<Expr> {
        let quantifier = match pattern {
            _ if has_any => Some((pattern, false)),
            // The parser takes `ALL` and `SOME` for functions.
            Syntax::Function(call)
                if let [FunctionArg::Unnamed(FunctionArgExpr::Expr(patterns))] =
                    list_arguments(call) =>
            {
                let name = get_function_name(call);
                matches!(name.as_str(), "all" | "some").then_some((patterns, name == "all"))
            }
            _ => None,
        };
        match (quantifier, escape) {
            (Some(_), Some(_)) => {
                return Err(create_unsupported_error("ESCAPE together with ANY or ALL"));
            }
            (Some((patterns, is_all)), None) => {
                return self.bind_quantifier(text, operator, patterns, is_all);
            }
            _ => {}
        }
        let text = self.bind_expr(text)?;
        let pattern = match escape {
            Some(escape) => self.bind_call_syntax("$translate_like", [pattern, escape])?,
            None => self.bind_expr(pattern)?,
        };
        Ok(self.typer.bind_match(operator, [text, pattern])?.expr)
    }
}

/// Returns whether the comparison is `IN` or `NOT IN`.
fn is_membership(operator: Operator, is_all: bool) -> bool {
    operator == if is_all { Operator::NotEq } else { Operator::Eq }
}
