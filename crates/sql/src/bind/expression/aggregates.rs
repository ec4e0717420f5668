//! Calls of aggregates and window functions, with their clauses.

use std::mem;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, WindowFrameBound,
};
use itertools::Itertools;
use shoal_functions::window::FrameOptions;

use super::functions::{get_function_name, inherit_modifier, list_arguments};
use crate::bind::ordering::parse_sort_options;
use crate::bind::{Binder, CallKind, create_invalid_error};
use crate::dialects::Dialect;
use crate::parse::get_exclusion;
use crate::types::{
    AggregateCall, Bound, Definition, Frame, Function, Resolution, SortKey, Window,
    are_partition_values, create_unsupported_error, list_overloads,
};

impl Binder<'_> {
    pub(super) fn bind_aggregate_call(
        &mut self,
        name: &str,
        syntax: &ast::Function,
    ) -> Result<Bound> {
        let (function, call) = self.resolve_aggregate(name, syntax)?;
        // The other arguments only select among the values of the first.
        let has_partition_values =
            are_partition_values(call.arguments.get(..1).unwrap_or_default());
        let (call, modifier) = self.typer.prepare_char_selection(call)?;
        let result = self.typer.bind_aggregate(function, call)?.with_text_modifier(modifier);
        Ok(inherit_modifier(self.register_calls(result)?, has_partition_values))
    }

    /// Binds `syntax[position]`. Returns `None` unless `syntax` calls `array_agg`.
    pub(super) fn bind_aggregated_element(
        &mut self,
        syntax: &ast::Function,
        position: i64,
    ) -> Result<Option<Bound>> {
        if get_function_name(syntax) != "array_agg" || self.typer.dialect == Dialect::Spark {
            return Ok(None);
        }
        let (_, call) = self.resolve_aggregate("array_agg", syntax)?;
        let (call, modifier) = self.typer.prepare_char_selection(call)?;
        let element = self.typer.bind_aggregated_element(call, position)?;
        self.register_calls(element.with_text_modifier(modifier)).map(Some)
    }

    /// Replaces each aggregate or window function in `result` with the column that computes it.
    pub(crate) fn register_calls(&mut self, result: Bound) -> Result<Bound> {
        let register = |node: Expr| match AggregateCall::find_applied_call(&node) {
            Some(call @ Bound { expr: Expr::AggregateFunction(_), .. }) => {
                Ok(Transformed::yes(self.add_aggregate(call)?.expr))
            }
            Some(call) => Ok(Transformed::yes(self.add_window(call)?.expr)),
            None => Ok(Transformed::no(node)),
        };
        Ok(Bound { expr: result.expr.transform_down(register).data()?, ..result })
    }

    /// Selects the overload that `syntax` calls, and binds its arguments and clauses.
    fn resolve_aggregate(
        &mut self,
        name: &str,
        syntax: &ast::Function,
    ) -> Result<(&'static Function, AggregateCall)> {
        let (has_window, is_ordered_set) = (syntax.over.is_some(), !syntax.within_group.is_empty());
        let overloads =
            list_overloads(name).iter().copied().filter(|function| match function.definition {
                Definition::OrderedSet(_) => is_ordered_set && !has_window,
                Definition::Window => !is_ordered_set && has_window && syntax.filter.is_none(),
                _ => !is_ordered_set,
            });
        if overloads.clone().next().is_none() {
            return Err(
                match list_overloads(name)
                    .iter()
                    .any(|it| matches!(it.definition, Definition::Window))
                {
                    true => create_invalid_error(format!(
                        "window function {name} requires OVER, and takes no FILTER"
                    )),
                    false => create_unsupported_error(format!(
                        "{name} with this use of WITHIN GROUP and OVER"
                    )),
                },
            );
        }
        let kind = if has_window { CallKind::Window } else { CallKind::Aggregate };
        let mut call = self.bind_call_arguments(kind, |binder| binder.bind_call_clauses(syntax))?;
        match self.typer.resolve_call(name, overloads, mem::take(&mut call.arguments))? {
            Resolution::Overload(function, arguments) => {
                Ok((function, AggregateCall { name: function.get_name(), arguments, ..call }))
            }
            Resolution::Bound(_) => internal_err!("function {name} is scalar"),
        }
    }

    pub(crate) fn bind_call_clauses(&mut self, syntax: &ast::Function) -> Result<AggregateCall> {
        let arguments = match list_arguments(syntax) {
            [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] => Vec::new(),
            arguments => self.bind_arguments(arguments)?,
        };
        let mut call = AggregateCall {
            arguments,
            null_treatment: syntax.null_treatment.map(Into::into),
            ..Default::default()
        };
        call.order_by = self.bind_call_keys(&syntax.within_group)?;
        if let FunctionArguments::List(list) = &syntax.args {
            call.is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
            for clause in &list.clauses {
                match clause {
                    FunctionArgumentClause::OrderBy(keys)
                        if syntax.over.is_none() && call.order_by.is_empty() =>
                    {
                        call.order_by = self.bind_call_keys(keys)?;
                    }
                    FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => {
                        call.null_treatment = Some((*treatment).into())
                    }
                    _ => {
                        return Err(create_unsupported_error(format!(
                            "{clause} in this call of {}",
                            syntax.name
                        )));
                    }
                }
            }
        }
        call.filter =
            syntax.filter.as_ref().map(|it| self.bind_condition(it, "FILTER")).transpose()?;
        // DataFusion renames such an aggregate when it answers it from statistics.
        call.filter.take_if(|filter| filter.as_literal() == Some(&true.into()));
        call.window = syntax.over.as_ref().map(|it| self.bind_over_clause(it)).transpose()?;
        Ok(call)
    }

    fn bind_call_keys(&mut self, keys: &[ast::OrderByExpr]) -> Result<Vec<SortKey>> {
        let bind_key = |key: &ast::OrderByExpr| {
            let (is_ascending, nulls_first) = parse_sort_options(key)?;
            Ok(SortKey { value: self.bind_expr(&key.expr)?, is_ascending, nulls_first })
        };
        keys.iter().map(bind_key).collect()
    }

    fn bind_over_clause(&mut self, window: &ast::WindowType) -> Result<Window> {
        let mut window = self.resolve_window(window)?;
        let exclusion = window.order_by.last().and_then(get_exclusion);
        window.order_by.pop_if(|_| exclusion.is_some());
        let (partition_by, order_by) =
            (self.bind_exprs(&window.partition_by)?, self.bind_call_keys(&window.order_by)?);
        let Some(frame) = &window.window_frame else {
            return self.typer.bind_window(&partition_by, order_by, None);
        };
        let bounds =
            [&frame.start_bound, frame.end_bound.as_ref().unwrap_or(&WindowFrameBound::CurrentRow)];
        let bounds = bounds.into_iter().map(|bound| match bound {
            WindowFrameBound::Preceding(Some(offset)) => {
                Ok(("PRECEDING".to_owned(), Some(self.bind_expr(offset)?)))
            }
            WindowFrameBound::Following(Some(offset)) => {
                Ok(("FOLLOWING".to_owned(), Some(self.bind_expr(offset)?)))
            }
            _ => Result::<_>::Ok((bound.to_string(), None)),
        });
        let (start, end) = bounds.collect_tuple().expect("a frame has two bounds");
        let (start, end) = (start?, end?);
        let options = FrameOptions::parse([
            &frame.units.to_string(),
            &start.0,
            &end.0,
            exclusion.unwrap_or("NO OTHERS"),
        ])?;
        self.typer.bind_window(
            &partition_by,
            order_by,
            Some(Frame { options, offsets: [start.1, end.1] }),
        )
    }
}
