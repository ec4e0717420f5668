//! Casts to `char(n)` in a catalog query, whose interpreter has no such type.
//!
//! The value is text without its padding. That is PostgreSQL's meaning wherever it converts the
//! value to text or compares it, and a result column is padded again. Any other use is refused.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::ptr;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CharacterLength, DataType, Expr, FunctionArg, FunctionArgExpr,
    FunctionArguments, GroupByExpr, OrderByKind, SelectItem, SetExpr, Value, Visitor,
};
use shoal_core::Result;
use shoal_traversal::Visit;

use super::long_lists::get_packed_list;
use super::{create_unsupported_error, fold_object_name};
use super::{parse_definition, take_expr};
use crate::dialects::Dialect;

/// The functions that ignore the padding of their arguments.
const TEXT_FUNCTIONS: &str = "btrim char_length character_length count initcap left length lower \
    lpad ltrim md5 replace reverse right rpad rtrim split_part starts_with strpos upper";

/// Returns the `n` of `char(n)`.
pub(super) fn get_fixed_length(data_type: &DataType) -> Option<u64> {
    match data_type {
        DataType::Char(length) | DataType::Character(length) => match length {
            Some(CharacterLength::IntegerLength { length, .. }) => Some(*length),
            _ => Some(1),
        },
        _ => None,
    }
}

pub(super) fn pad_result_columns(query: &mut ast::Query) -> Result<()> {
    let SetExpr::Select(select) = &mut *query.body else { return Ok(()) };
    for item in &mut select.projection {
        if let SelectItem::ExprWithAlias { expr, .. } = item
            && let Expr::Cast { data_type, .. } = expr
            && let Some(length) = get_fixed_length(data_type)
        {
            let mut padded = parse_definition(&format!("rpad({length})"), Dialect::Postgres)?;
            if let Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) =
                &mut padded
            {
                list.args.insert(0, FunctionArg::Unnamed(take_expr(expr).into()));
            }
            *expr = padded;
        }
    }
    Ok(())
}

/// Refuses each `char(n)` in the statement `query` whose padding could change the result.
pub(super) fn check_padding(query: &ast::Query) -> Result<()> {
    let mut checker = PaddingChecker::default();
    if let SetExpr::Select(select) = &*query.body {
        checker.accept_operands(select.projection.iter().filter_map(|item| match item {
            SelectItem::UnnamedExpr(expr @ Expr::Cast { .. })
            | SelectItem::ExprWithAlias { expr: expr @ Expr::Cast { .. }, .. } => Some(expr),
            _ => None,
        }));
    }
    if query.visit(&mut checker).is_break() {
        return Err(create_unsupported_error("char(n) where its padding could matter"));
    }
    Ok(())
}

#[derive(Default)]
struct PaddingChecker {
    /// The addresses of the expressions that may have the type.
    accepted: HashSet<*const Expr>,
}

impl PaddingChecker {
    fn accept_operands<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr>) {
        for mut operand in operands {
            while let Expr::Nested(inner) = operand {
                operand = inner;
            }
            if matches!(operand, Expr::Cast { .. }) {
                self.accepted.insert(operand);
            }
        }
    }

    /// A literal or a parameter would become a `char(n)` too, and lose its trailing spaces.
    fn accept_comparison<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr> + Clone) {
        let may_be_padded = |operand: &Expr| match operand {
            Expr::Value(value) => {
                matches!(value.value, Value::Placeholder(_))
                    || value.clone().into_string().is_some_and(|text| text.ends_with(' '))
            }
            _ => false,
        };
        if !operands.clone().into_iter().any(may_be_padded) {
            self.accept_operands(operands);
        }
    }
}

impl Visitor for PaddingChecker {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_ref().map(|it| &it.kind) {
            self.accept_operands(keys.iter().map(|key| &key.expr));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            self.accept_operands(keys);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, StringConcat};
        match expr {
            Expr::Cast { data_type, .. }
            | Expr::TypedString(ast::TypedString { data_type, .. })
                if is_padded(data_type)
                    && !(get_fixed_length(data_type).is_some()
                        && self.accepted.contains(&ptr::from_ref(expr))) =>
            {
                return ControlFlow::Break(());
            }
            Expr::Cast { expr, .. } | Expr::Substring { expr, .. } | Expr::Trim { expr, .. } => {
                self.accept_operands([&**expr]);
            }
            Expr::BinaryOp { left, op: StringConcat, right } => {
                self.accept_operands([&**left, &**right]);
            }
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => {
                self.accept_comparison([&**left, &**right]);
            }
            Expr::InList { list, .. } if get_packed_list(list).is_some_and(has_padded_string) => {}
            Expr::InList { expr, list, .. } => self.accept_comparison(list.iter().chain([&**expr])),
            Expr::Function(function) => {
                let name = fold_object_name(&function.name).pop().unwrap_or_default();
                if TEXT_FUNCTIONS.split(' ').any(|other| other == name)
                    && let FunctionArguments::List(list) = &function.args
                {
                    self.accept_operands(list.args.iter().filter_map(|argument| match argument {
                        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
                        _ => None,
                    }));
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn has_padded_string(packed_list: &str) -> bool {
    let strings = serde_json::from_str::<Vec<String>>(packed_list).unwrap_or_default();
    strings.iter().any(|text| text.ends_with(' '))
}

fn is_padded(data_type: &DataType) -> bool {
    match data_type {
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _)) => is_padded(element),
        DataType::Custom(name, _) => fold_object_name(name).pop().is_some_and(|it| it == "bpchar"),
        _ => get_fixed_length(data_type).is_some(),
    }
}
