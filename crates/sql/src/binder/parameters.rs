//! The values and the inferred types of `$n`.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::Binder;
use super::conversions::protect_bigint;
use super::types::{Category, Operand, TEXT};
use crate::error::wrap_error;
use crate::kernels::json::binary::{JSONB, NORMALIZE};

/// The metadata key by which the NULL that stands for an inferred parameter has its index.
const INDEX_KEY: &str = "parameter_index";

impl Binder {
    /// Returns the parameter's value, or `placeholder` itself while its type is unknown.
    pub(super) fn bind_parameter(&self, placeholder: Placeholder) -> Result<Expr> {
        let Some(value) = self.find_parameter(&placeholder).and_then(OnceLock::get) else {
            return Ok(Expr::Placeholder(placeholder));
        };
        if let Some(expr) = self.bind_wide_parameter(value)? {
            return Ok(expr);
        }
        let index = parse_index(&placeholder).filter(|it| self.type_conflicts.contains_key(it));
        let metadata = index.map(|it| BTreeMap::from([(INDEX_KEY.to_owned(), it.to_string())]));
        let create_literal = |value| Expr::Literal(value, metadata.map(Into::into));
        // A constant of a catalog query is already encoded.
        if value.data_type() != JSONB || self.is_in_catalog_query {
            return Ok(protect_bigint(create_literal(value.clone())));
        }
        self.assume_jsonb();
        NORMALIZE.call([create_literal(value.cast_to(&TEXT)?)], &JSONB)
    }

    /// Records each inferred parameter among the `operands` of a comparison whose type would convert
    /// a text operand, so that `'007'` would equal `'7'`.
    pub(super) fn record_type_conflicts(&self, operands: &[Operand]) {
        if !operands.iter().any(|it| it.get_category() == Category::Text && !it.is_untyped()) {
            return;
        }
        for operand in operands.iter().filter(|it| it.get_category() != Category::Text) {
            if let Some(index) = find_inferred_index(&operand.expr)
                && let Some(has_conflict) = self.type_conflicts.get(&index)
            {
                has_conflict.store(true, Ordering::Relaxed);
            }
        }
    }

    /// The first use of a parameter decides its type.
    pub(super) fn record_parameter_type(
        &self,
        placeholder: &Placeholder,
        data_type: &DataType,
    ) -> Result<()> {
        if let Some(parameter) = self.find_parameter(placeholder).filter(|_| !data_type.is_null()) {
            let null = ScalarValue::try_from(data_type)?;
            parameter.get_or_init(|| null);
        }
        Ok(())
    }

    /// Makes the parameters among `operands` text, if only string literals and NULL are beside them.
    pub(super) fn record_text_parameters(&self, operands: &[Operand]) -> Result<()> {
        if operands.iter().all(Operand::is_untyped)
            && operands.iter().any(|it| it.get_category() == Category::Text)
        {
            for operand in operands {
                if let Expr::Placeholder(placeholder) = &operand.expr {
                    self.record_parameter_type(placeholder, &DataType::Utf8)?;
                }
            }
        }
        Ok(())
    }

    /// Fails if one of the `operands` of `operator`, which are all untyped, is a parameter.
    pub(super) fn refuse_untyped_parameters<const N: usize>(
        &self,
        operator: Operator,
        operands: [&Operand; N],
    ) -> Result<()> {
        for operand in operands.into_iter().filter(|it| it.is_untyped()) {
            if let Expr::Placeholder(placeholder) = &operand.expr
                && let Some(index) = parse_index(placeholder)
            {
                self.ambiguous_parameter_index.get_or_init(|| index);
                let message = format!(
                    "operator {operator} does not decide the type of parameter {}; add a cast",
                    placeholder.id
                );
                return Err(wrap_error(ErrorKind::UndefinedFunction, message));
            }
        }
        Ok(())
    }

    /// Returns the index of the parameter that [`Self::refuse_untyped_parameters`] refused.
    pub(crate) fn get_ambiguous_parameter_index(&self) -> Option<usize> {
        self.ambiguous_parameter_index.get().copied()
    }

    /// Gives the untyped parameters among `arguments` the types that `function` expects.
    pub(super) fn type_parameters(
        &self,
        function: &ScalarUDF,
        arguments: Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<Vec<Expr>> {
        if arguments.iter().any(|argument| matches!(argument, Expr::Placeholder(_))) {
            let fields =
                arguments.iter().map(|argument| argument.to_field(schema).map(|(_, field)| field));
            let mut fields: Vec<_> = fields.try_collect()?;
            for (index, argument) in arguments.iter().enumerate() {
                let Expr::Placeholder(placeholder) = argument else { continue };
                for candidate in
                    [DataType::Utf8, DataType::Int64, DataType::Float64, DataType::Null]
                {
                    fields[index] = Arc::new(Field::new("", candidate, true));
                    if let Ok(expected) = fields_with_udf(&fields, function) {
                        self.record_parameter_type(placeholder, expected[index].data_type())?;
                        break;
                    }
                }
            }
        }
        Ok(arguments)
    }

    /// Returns a type for every parameter, given the `plan` that this binder helped to build. It
    /// is text where nothing decides.
    pub(crate) fn infer_parameter_types(
        &self,
        plan: &LogicalPlan,
    ) -> Result<Vec<Option<DataType>>> {
        plan.apply_with_subqueries(|node| {
            node.apply_expressions(|root| {
                root.apply(|expr| {
                    if let Expr::Placeholder(placeholder) = expr {
                        let data_type = match (node, &placeholder.field) {
                            (LogicalPlan::Limit(_), _) => &DataType::Int64,
                            (LogicalPlan::Filter(_), _) if expr == root => &DataType::Boolean,
                            (_, Some(field)) => field.data_type(),
                            (_, None) => &DataType::Null,
                        };
                        self.record_parameter_type(placeholder, data_type)?;
                    }
                    Ok(TreeNodeRecursion::Continue)
                })
            })
        })?;
        let get_type = |value: &OnceLock<ScalarValue>| {
            value.get().map_or(DataType::Utf8, ScalarValue::data_type)
        };
        Ok(self.parameters.iter().map(get_type).map(Some).collect())
    }

    /// Returns the types that were declared or that a use has decided so far. A parameter with a
    /// type conflict is untyped text, which each use converts as it would a literal.
    pub(crate) fn get_parameter_types(&self) -> Vec<Option<DataType>> {
        let get_type = |(index, value): (usize, &OnceLock<ScalarValue>)| match self
            .type_conflicts
            .get(&index)
            .is_some_and(|it| it.load(Ordering::Relaxed))
        {
            true => Some(DataType::Utf8),
            false => value.get().map(ScalarValue::data_type),
        };
        self.parameters.iter().enumerate().map(get_type).collect()
    }

    fn find_parameter(&self, placeholder: &Placeholder) -> Option<&OnceLock<ScalarValue>> {
        self.parameters.get(parse_index(placeholder)?)
    }
}

fn parse_index(placeholder: &Placeholder) -> Option<usize> {
    placeholder.id.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

/// Returns the index of the parameter if `expr` is the NULL that stands for an inferred one.
pub(super) fn find_inferred_index(expr: &Expr) -> Option<usize> {
    let value = match expr {
        // `protect_bigint` adds a cast.
        Expr::Cast(cast) => &*cast.expr,
        Expr::ScalarFunction(call) if NORMALIZE.is_called_by(expr) => &call.args[0],
        _ => expr,
    };
    let Expr::Literal(_, Some(metadata)) = value else { return None };
    metadata.inner().get(INDEX_KEY)?.parse().ok()
}

/// Returns the expression of `operand` after a conversion to its own type. An inferred parameter
/// becomes the plain NULL that its first use did, so that a group key matches its select item.
pub(super) fn keep_operand_type(operand: Operand) -> Result<Expr> {
    match find_inferred_index(&operand.expr) {
        Some(_) => ScalarValue::try_from(&operand.data_type).map(lit),
        None => Ok(operand.expr),
    }
}
