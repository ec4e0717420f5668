//! A call of an aggregate or a window function, before a rule selects what computes it.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::{Cast, Expr, SortExpr, cast};
use shoal_functions::moving_frame::find_moving_variant;

use super::bound::apply_signature;
use super::keys::get_sort_key;
use super::windows::Window;
use super::{Bound, create_case};
use crate::context::get_shared_state;

/// A key of `ORDER BY` in a call, in `WITHIN GROUP` or in `OVER`.
#[derive(Clone, Debug)]
pub(crate) struct SortKey {
    pub(crate) value: Bound,
    pub(crate) is_ascending: bool,
    pub(crate) nulls_first: bool,
}

impl SortKey {
    pub(super) fn from_value(value: Bound, is_ascending: bool) -> Self {
        Self { value, is_ascending, nulls_first: !is_ascending }
    }

    pub(super) fn create_sort_expr(&self) -> Result<SortExpr> {
        Ok(SortExpr::new(get_sort_key(&self.value)?, self.is_ascending, self.nulls_first))
    }
}

/// The name, the arguments and the clauses of a call.
#[derive(Clone, Debug, Default)]
pub(crate) struct AggregateCall {
    pub(crate) name: &'static str,
    pub(crate) arguments: Vec<Bound>,
    pub(crate) is_distinct: bool,
    pub(crate) filter: Option<Expr>,
    /// The keys of `ORDER BY` or `WITHIN GROUP`.
    pub(crate) order_by: Vec<SortKey>,
    pub(crate) null_treatment: Option<NullTreatment>,
    pub(crate) window: Option<Window>,
}

impl AggregateCall {
    /// Applies the registered aggregate `name` to `arguments`, with the clauses of this call.
    pub(super) fn apply(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let mut function = Arc::clone(&get_shared_state().aggregate_functions()[name]);
        let first_argument =
            arguments.first().filter(|_| self.is_distinct).map(|it| it.expr.clone());
        let (arguments, fields) = apply_signature(self.name, &*function, arguments)?;
        let data_type = function.return_field(&fields)?.data_type().clone();
        if let Some(window) = &self.window {
            if self.has_moving_frame() {
                function = find_moving_variant(&function).unwrap_or(function);
            }
            // DataFusion computes the arguments for all rows, also for those on which they may fail.
            let guard = |argument: Expr| match &self.filter {
                Some(filter) if argument.any_column_refs() && argument.try_as_col().is_none() => {
                    create_case(filter.clone(), argument, None)
                }
                _ => argument,
            };
            return window.create_call(
                self,
                function.into(),
                arguments.into_iter().map(guard).collect(),
                data_type,
            );
        }
        // With `DISTINCT`, DataFusion requires that the sort key is the argument.
        let order_by = self.order_by.iter().map(|key| {
            match first_argument.as_ref() == Some(&key.value.expr) {
                true => Ok(SortExpr::new(arguments[0].clone(), key.is_ascending, key.nulls_first)),
                false => key.create_sort_expr(),
            }
        });
        let (order_by, filter) =
            (order_by.collect::<Result<_>>()?, self.filter.clone().map(Box::new));
        let call = AggregateFunction::new_udf(
            function,
            arguments,
            self.is_distinct,
            filter,
            order_by,
            self.null_treatment,
        );
        Ok(attach_type(Expr::AggregateFunction(call), data_type))
    }

    /// Returns the aggregate or the window function that a rule put at `node`, with its type.
    pub(crate) fn find_applied_call(node: &Expr) -> Option<Bound> {
        let Expr::Cast(Cast { expr, field }) = node else { return None };
        matches!(**expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_))
            .then(|| Bound::new((**expr).clone(), field.data_type().clone()))
    }

    /// Applies the registered aggregate `name` to the call's own arguments.
    pub(super) fn apply_to_arguments(&self, name: &str) -> Result<Bound> {
        self.apply(name, self.arguments.clone())
    }

    /// Returns whether DataFusion's operator removes rows from the aggregate's state.
    pub(super) fn has_moving_frame(&self) -> bool {
        let frame = self.window.as_ref().and_then(|window| window.streamed_frame.as_ref());
        !self.is_distinct && frame.is_some_and(|frame| !frame.is_ever_expanding())
    }
}

/// Wraps `call` in a cast to its own type, from which [`AggregateCall::find_applied_call`] reads that.
pub(super) fn attach_type(call: Expr, data_type: DataType) -> Bound {
    Bound::new(cast(call, data_type.clone()), data_type)
}
