//! Tells whether two keys are spellings of one expression.

use std::iter::zip;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExactNumberInfo, Expr, Function, FunctionArguments, TableWithJoins,
    TimezoneInfo,
};
use shoal_traversal::visit_expressions;

use super::fold_identifier;
use super::joins::may_merge_column;
use super::normalize::take_expr;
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

    /// Like [`Self::is_same`], in a `SELECT` whose `from` has the items called `tables`.
    pub(super) fn is_same_in(
        &self,
        other: &Self,
        from: &[TableWithJoins],
        tables: &[String],
    ) -> bool {
        self.is_same(other, |table, column| {
            tables.iter().any(|it| it == table)
                && !from.iter().any(|it| may_merge_column(it, column))
        })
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

/// Replaces `data_type` with the synonym that stands for all of its names.
pub(super) fn fold_type_name(data_type: &mut DataType) {
    *data_type = match *data_type {
        DataType::Bool => DataType::Boolean,
        DataType::CharacterVarying(length) => DataType::Varchar(length),
        DataType::Dec(digits) | DataType::Decimal(digits) => DataType::Numeric(digits),
        DataType::Float4 => DataType::Real,
        DataType::Float8 | DataType::Float(ExactNumberInfo::None) => DataType::DoublePrecision,
        DataType::Int2(None) => DataType::SmallInt(None),
        DataType::Int(None) | DataType::Int4(None) => DataType::Integer(None),
        DataType::Int8(None) => DataType::BigInt(None),
        DataType::Timestamp(precision, TimezoneInfo::Tz) => {
            DataType::Timestamp(precision, TimezoneInfo::WithTimeZone)
        }
        DataType::Timestamp(precision, TimezoneInfo::WithoutTimeZone) => {
            DataType::Timestamp(precision, TimezoneInfo::None)
        }
        _ => return,
    };
}

/// Replaces `expr` with the equivalent cast, if it is a literal such as `DATE '2024-01-01'`.
pub(super) fn convert_typed_literal(expr: &mut Expr) {
    let (operand, data_type) = match expr {
        Expr::TypedString(literal) => {
            (Expr::Value(literal.value.clone()), literal.data_type.clone())
        }
        Expr::Interval(literal) if literal.leading_field.is_none() => {
            (take_expr(&mut literal.value), DataType::Interval { fields: None, precision: None })
        }
        _ => return,
    };
    *expr = Expr::Cast { kind: CastKind::Cast, expr: Box::new(operand), data_type, format: None };
}
