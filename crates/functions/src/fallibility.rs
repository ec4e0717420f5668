//! Decides whether an expression can fail for some row.
//!
//! A rewrite may evaluate an expression for rows that the query does not evaluate it for only if it
//! cannot. Each operator, cast and function counts as fallible unless it is listed here.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::ExprSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr,
    Literal, NotExpr, TryCastExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use crate::{IDENTITY, Kernel, characters, decimals, fallible, floats, lists};

/// DataFusion's functions that fail for no value.
const INFALLIBLE_FUNCTIONS: [&str; 15] = [
    "array_length",
    "btrim",
    "cardinality",
    "character_length",
    "coalesce",
    "ends_with",
    "get_field",
    "isnan",
    "lower",
    "ltrim",
    "nullif",
    "rtrim",
    "starts_with",
    "strpos",
    "upper",
];

const INFALLIBLE_KERNELS: [Kernel; 14] = [
    IDENTITY,
    characters::LOWERCASE,
    characters::PAD_SPACES,
    characters::TRIM_SPACES,
    decimals::ABSOLUTE_VALUE,
    decimals::FROM_FIXED,
    decimals::GREATER_SCALE,
    decimals::NEGATE,
    decimals::SIGN,
    decimals::TO_TEXT,
    decimals::TRIM_SCALE,
    fallible::TRY,
    floats::NORMALIZE,
    lists::ENCODE_KEY,
];

const PLAIN_OPERATORS: [Operator; 10] = [
    Operator::And,
    Operator::Eq,
    Operator::Gt,
    Operator::GtEq,
    Operator::IsDistinctFrom,
    Operator::IsNotDistinctFrom,
    Operator::Lt,
    Operator::LtEq,
    Operator::NotEq,
    Operator::Or,
];

/// The node of a logical or physical expression.
enum Operation<'a> {
    /// A column, a literal, a conditional, or a test of its operands.
    Infallible,
    Binary {
        operator: Operator,
        has_constant_right: bool,
    },
    Cast {
        source: DataType,
        target: &'a DataType,
    },
    Call(&'a str),
}

impl<'a> Operation<'a> {
    fn from_logical(node: &'a Expr, schema: &dyn ExprSchema) -> Option<Self> {
        let is_variable = |node: &Expr| {
            Ok(matches!(
                node,
                Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)
            ))
        };
        let create_binary = |operator, right: &Expr| Self::Binary {
            operator,
            has_constant_right: matches!(right.exists(is_variable), Ok(false)),
        };
        Some(match node {
            Expr::BinaryExpr(binary) => create_binary(binary.op, &binary.right),
            Expr::Like(like) => create_binary(Operator::LikeMatch, &like.pattern),
            Expr::Cast(cast) => Self::Cast {
                source: cast.expr.get_type(schema).ok()?,
                target: cast.field.data_type(),
            },
            Expr::ScalarFunction(call) => Self::Call(call.name()),
            Expr::Alias(_)
            | Expr::Between(_)
            | Expr::Case(_)
            | Expr::Column(_)
            | Expr::InList(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_)
            | Expr::IsNotNull(_)
            | Expr::IsNotTrue(_)
            | Expr::IsNull(_)
            | Expr::IsTrue(_)
            | Expr::Literal(..)
            | Expr::Not(_)
            | Expr::ScalarVariable(..)
            | Expr::TryCast(_) => Self::Infallible,
            _ => return None,
        })
    }

    fn from_physical(node: &'a Arc<dyn PhysicalExpr>, schema: &Schema) -> Option<Self> {
        let create_binary = |operator, right: &Arc<dyn PhysicalExpr>| Self::Binary {
            operator,
            has_constant_right: right.is::<Literal>(),
        };
        if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
            Some(create_binary(*binary.op(), binary.right()))
        } else if let Some(like) = node.downcast_ref::<LikeExpr>() {
            Some(create_binary(Operator::LikeMatch, like.pattern()))
        } else if let Some(cast) = node.downcast_ref::<CastExpr>() {
            Some(Self::Cast {
                source: cast.expr().data_type(schema).ok()?,
                target: cast.cast_type(),
            })
        } else if let Some(call) = node.downcast_ref::<ScalarFunctionExpr>() {
            Some(Self::Call(call.name()))
        } else {
            let is_infallible = node.is::<CaseExpr>()
                || node.is::<Column>()
                || node.is::<InListExpr>()
                || node.is::<IsNotNullExpr>()
                || node.is::<IsNullExpr>()
                || node.is::<Literal>()
                || node.is::<NotExpr>()
                || node.is::<TryCastExpr>();
            is_infallible.then_some(Self::Infallible)
        }
    }

    /// Returns whether it is a comparison, a logical operator or a widening cast, or one of their leaves.
    fn is_plain(&self) -> bool {
        match self {
            Self::Call(_) => false,
            Self::Binary { operator, .. } => PLAIN_OPERATORS.contains(operator),
            Self::Infallible => true,
            Self::Cast { source, target } => !can_cast_fail(source, target),
        }
    }

    fn can_fail(self) -> bool {
        use Operator::{LikeMatch, RegexMatch, RegexNotMatch};
        match self {
            Self::Infallible => false,
            Self::Binary {
                operator: LikeMatch | RegexMatch | RegexNotMatch,
                has_constant_right,
            } => !has_constant_right,
            Self::Binary { operator, .. } => {
                !operator.is_logic_operator() && operator.negate().is_none()
            }
            Self::Cast { source, target } => can_cast_fail(&source, target),
            Self::Call(name) => {
                !INFALLIBLE_FUNCTIONS.contains(&name)
                    && !INFALLIBLE_KERNELS.iter().any(|it| it.get_name() == name)
            }
        }
    }
}

fn can_cast_fail(source: &DataType, target: &DataType) -> bool {
    let count_integer_digits = |data_type: &DataType| match *data_type {
        DataType::Decimal128(precision, scale) => Some(i16::from(precision) - i16::from(scale)),
        DataType::Int8 | DataType::Int16 => Some(5),
        DataType::Int32 => Some(10),
        DataType::Int64 => Some(19),
        _ => None,
    };
    match (source, target) {
        (DataType::Decimal128(_, from), DataType::Decimal128(_, to)) if from > to => true,
        (_, DataType::Decimal128(..)) => count_integer_digits(source)
            .is_none_or(|count| Some(count) > count_integer_digits(target)),
        (_, DataType::Float64) => !source.is_numeric(),
        _ if target.is_string() => !source.is_string() && !source.is_numeric(),
        _ => !CastExpr::check_bigger_cast(target, source),
    }
}

/// Returns whether `node` itself can fail, given the values of its operands.
pub fn can_node_fail(node: &Expr, schema: &dyn ExprSchema) -> bool {
    Operation::from_logical(node, schema).is_none_or(Operation::can_fail)
}

/// Returns whether any node of `expr` can fail.
pub fn can_expr_fail(expr: &Expr, schema: &dyn ExprSchema) -> bool {
    expr.exists(|node| Ok(can_node_fail(node, schema))).unwrap_or(true)
}

/// As [`can_expr_fail`], for a physical expression.
pub fn can_physical_expr_fail(expr: &Arc<dyn PhysicalExpr>, schema: &Schema) -> bool {
    expr.exists(|node| Ok(Operation::from_physical(node, schema).is_none_or(Operation::can_fail)))
        .unwrap_or(true)
}

/// Returns whether `expr` only compares scalar columns and constants. It calls no function and matches no
/// pattern, so it alone may be evaluated for a row that a policy hides.
pub fn is_plain_expr(expr: &Expr, schema: &dyn ExprSchema) -> bool {
    let is_other = |node: &Expr| {
        Ok(matches!(node, Expr::TryCast(_))
            || matches!(node, Expr::Column(_)) && node.get_type(schema)?.is_nested()
            || !Operation::from_logical(node, schema).is_some_and(|it| it.is_plain()))
    };
    matches!(expr.exists(is_other), Ok(false))
}

/// As [`is_plain_expr`], for a physical expression.
pub fn is_plain_physical_expr(expr: &Arc<dyn PhysicalExpr>, schema: &Schema) -> bool {
    let is_other = |node: &Arc<dyn PhysicalExpr>| {
        Ok(node.is::<TryCastExpr>()
            || node.is::<Column>() && node.data_type(schema)?.is_nested()
            || !Operation::from_physical(node, schema).is_some_and(|it| it.is_plain()))
    };
    matches!(expr.exists(is_other), Ok(false))
}
