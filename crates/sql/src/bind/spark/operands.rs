//! The operands for which a construct differs from PostgreSQL's in some types or values.
//!
//! The construct itself is bound as in PostgreSQL. Its operands' rules convert, check or refuse each
//! operand when it is bound, which for an aggregate is inside the aggregate's scope.

use std::collections::HashMap;
use std::ptr;

use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_functions::foreign;

use crate::bind::Binder;
use crate::dialects::Dialect::Spark;
use crate::types::{Bound, Kind, SqlType};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OperandRule {
    /// Only records the operand's type.
    Unchanged,
    /// `IN` with a subquery, whose NULL has the effect of false.
    Condition,
    Compared,
    /// Casts the operand to the type of the earlier one at this address.
    CastLike(usize),
    TextToDate,
    ToDouble,
    /// The operand of the named construct, whose result for an integer has another type.
    NonInteger(&'static str),
    JoinedText,
}

/// The operands of the constructs that are being bound, by the addresses of their syntax nodes.
#[derive(Default)]
pub(in crate::bind) struct PendingOperands {
    rules: HashMap<usize, OperandRule>,
    bound_types: HashMap<usize, SqlType>,
}

pub(super) fn get_address(operand: &ast::Expr) -> usize {
    ptr::from_ref(operand).addr()
}

/// In Spark a string literal is text, so only NULL is [`Kind::Unknown`].
pub(super) fn get_dialect_kind(sql_type: &SqlType) -> Kind {
    match sql_type.kind {
        Kind::Unknown if !sql_type.data_type.is_null() => Kind::Text,
        Kind::Numeric => Kind::Decimal,
        kind => kind,
    }
}

impl Binder<'_> {
    pub(in crate::bind) fn bind_spark_expr(&mut self, expr: &ast::Expr) -> Result<Bound> {
        let mut value = self.translate_expr(expr)?;
        let rule = self.pending_operands.rules.get(&get_address(expr)).copied();
        // Spark may turn this NULL into false.
        if matches!(expr, ast::Expr::InSubquery { .. }) && rule != Some(OperandRule::Condition) {
            let is_null = value.expr.clone().is_null();
            value = self.refuse_if(
                value,
                is_null,
                "NULL from IN with a subquery outside of a condition",
            )?;
        }
        let Some(rule) = rule else { return Ok(value) };
        self.pending_operands.bound_types.insert(get_address(expr), value.sql_type.clone());
        self.apply_rule(rule, value)
    }

    /// Calls `bind`, and applies each of `rules` when its operand is bound. An operand that is not
    /// bound as one value, such as a row constructor, is refused.
    pub(super) fn run_with_rules<T>(
        &mut self,
        rules: &[(&ast::Expr, OperandRule)],
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.pending_operands
            .rules
            .extend(rules.iter().map(|(operand, rule)| (get_address(operand), *rule)));
        let mut result = bind(self);
        for (operand, _) in rules {
            self.pending_operands.rules.remove(&get_address(operand));
            if self.pending_operands.bound_types.remove(&get_address(operand)).is_none()
                && result.is_ok()
            {
                result = Err(self.typer.dialect.wrap_refusal(format!("`{operand}`")));
            }
        }
        result
    }

    pub(super) fn get_operand_type(&self, address: usize) -> Result<&SqlType> {
        let sql_type = self.pending_operands.bound_types.get(&address);
        sql_type.ok_or_else(|| internal_datafusion_err!("the operand at {address:#x} is not bound"))
    }

    pub(super) fn apply_rule(&mut self, rule: OperandRule, value: Bound) -> Result<Bound> {
        use OperandRule::*;
        let kind = get_dialect_kind(&value.sql_type);
        let refuse = |construct| Err(self.create_type_refusal(construct, [&value.sql_type]));
        match rule {
            Compared if value.get_type().is_nested() || *value.get_type() == DataType::Float32 => {
                refuse("a comparison")
            }
            NonInteger(construct) if kind == Kind::Integer => refuse(construct),
            JoinedText if !matches!(kind, Kind::Text | Kind::Unknown) => refuse("concat_ws"),
            CastLike(address) => {
                let target = self.get_operand_type(address)?.clone();
                if target.data_type.is_null() || target.data_type == *value.get_type() {
                    return Ok(value);
                }
                let value = self.prepare_cast_operand(value, &target)?;
                self.typer.bind_cast(value, &target)
            }
            TextToDate if kind == Kind::Text => self.typer.convert_operand(value, DataType::Date32),
            ToDouble => self.typer.convert_operand(value, DataType::Float64),
            _ => Ok(value),
        }
    }

    /// Returns the value whose cast to `target` in PostgreSQL equals the cast of `value` in the dialect.
    pub(super) fn prepare_cast_operand(&mut self, value: Bound, target: &SqlType) -> Result<Bound> {
        use Kind::{Boolean, Date, Decimal, Float, Integer, Text, Unknown};
        match (get_dialect_kind(&value.sql_type), get_dialect_kind(target)) {
            (Decimal | Float, Integer) => self.bind_scalar_call("trunc", vec![value]),
            (Unknown | Boolean, _) | (Text | Integer | Decimal | Date, Text) => Ok(value),
            (Text, to) if to.is_number() || to.is_datetime() => Ok(value),
            (from, to)
                if from.is_number() && to.is_number() || from.is_datetime() && to.is_datetime() =>
            {
                Ok(value)
            }
            _ => Err(self.create_type_refusal("CAST", [&value.sql_type, target])),
        }
    }

    /// Returns `value`, which refuses `construct` in a row for which `condition` is true.
    fn refuse_if(&self, value: Bound, condition: Expr, construct: &str) -> Result<Bound> {
        let value = self.typer.resolve_unknown(value)?;
        let message = format!("a view cannot be read: {}", Spark.create_refusal(construct));
        let expr = foreign::REFUSE_IF
            .call([value.expr, condition, lit(message)], &value.sql_type.data_type)?;
        Ok(Bound { expr, ..value })
    }

    pub(super) fn create_type_refusal<'t>(
        &self,
        construct: &str,
        types: impl IntoIterator<Item = &'t SqlType>,
    ) -> DataFusionError {
        let mut types = types
            .into_iter()
            .map(|it| if get_dialect_kind(it) == Kind::Text { SqlType::TEXT } else { it.clone() });
        self.typer.dialect.wrap_refusal(format!("{construct} with {}", types.join(" and ")))
    }
}
