//! Traversal of SQL syntax trees, compiled once for all visitors.
//!
//! The `Visit` and `VisitMut` traits of `sqlparser` are generic over the visitor, so each visitor
//! type instantiates the traversal of the whole grammar. The traits and functions of this crate
//! have the same names and signatures, but call the visitor through a trait object. `clippy.toml`
//! disallows the originals.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Expr, ObjectName, Visitor, VisitorMut};

/// Adapts `visitor` to the break type `()`, and stores its own `break_value`.
struct BreakRecorder<'a, V, B> {
    visitor: &'a mut V,
    break_value: Option<B>,
}

/// The only visitor type for which the traversal is instantiated. `V` is a trait object.
struct ErasedVisitor<'a, V: ?Sized>(&'a mut V);

/// Defines the trait `$visit` for `$visitor`. The optional token is `mut`.
macro_rules! define_traversal {
    ($visit:ident, $visitor:ident $(, $mutability:tt)?) => {
        #[doc = concat!("A node that a [`", stringify!($visitor), "`] can traverse.")]
        pub trait $visit {
            /// Traverses this node and its descendants with a type-erased `visitor`.
            fn visit_erased(
                &$($mutability)? self,
                visitor: &mut dyn $visitor<Break = ()>,
            ) -> ControlFlow<()>;

            /// Traverses this node and its descendants until `visitor` breaks.
            fn visit<V: $visitor>(&$($mutability)? self, visitor: &mut V) -> ControlFlow<V::Break> {
                let mut recorder = BreakRecorder { visitor, break_value: None };
                let _ = self.visit_erased(&mut recorder);
                recorder.break_value.map_or(ControlFlow::Continue(()), ControlFlow::Break)
            }
        }

        define_traversal!(@containers $visit, $visitor, [$($mutability)?], Option Vec);

        impl<T: $visit> $visit for Box<T> {
            fn visit_erased(
                &$($mutability)? self,
                visitor: &mut dyn $visitor<Break = ()>,
            ) -> ControlFlow<()> {
                T::visit_erased(self, visitor)
            }
        }

        define_traversal!(@nodes $visit, $visitor, [$($mutability)?],
            Cte Distinct Expr Function FunctionArg FunctionArguments GroupByExpr Join JoinConstraint
            JoinOperator LimitClause NamedWindowDefinition OrderBy OrderByExpr Query Select
            SelectItem SetExpr Statement Subscript TableFactor TableFunctionArgs TableWithJoins
            Values WindowSpec With
        );

        define_traversal!(@adapters $visitor, [$($mutability)?],
            pre_visit_expr post_visit_expr: Expr,
            pre_visit_group_by post_visit_group_by: GroupByExpr,
            pre_visit_ident post_visit_ident: Ident,
            pre_visit_order_by post_visit_order_by: OrderBy,
            pre_visit_order_by_expr post_visit_order_by_expr: OrderByExpr,
            pre_visit_query post_visit_query: Query,
            pre_visit_relation post_visit_relation: ObjectName,
            pre_visit_select post_visit_select: Select,
            pre_visit_statement post_visit_statement: Statement,
            pre_visit_table_factor post_visit_table_factor: TableFactor,
            pre_visit_value post_visit_value: ValueWithSpan
        );
    };
    (@reference [$($mutability:tt)?] $node:ty) => { &$($mutability)? $node };
    (@containers $visit:ident, $visitor:ident, $mutability:tt, $($container:ident)+) => {$(
        impl<T: $visit> $visit for $container<T> {
            fn visit_erased(
                self: define_traversal!(@reference $mutability Self),
                visitor: &mut dyn $visitor<Break = ()>,
            ) -> ControlFlow<()> {
                IntoIterator::into_iter(self).try_for_each(|node| T::visit_erased(node, visitor))
            }
        }
    )+};
    (@nodes $visit:ident, $visitor:ident, $mutability:tt, $($node:ident)+) => {$(
        impl $visit for ast::$node {
            // Cross-crate inlining would instantiate the traversal again in the caller's crate.
            #[inline(never)]
            #[expect(clippy::disallowed_methods, reason = "the single instantiation")]
            fn visit_erased(
                self: define_traversal!(@reference $mutability Self),
                visitor: &mut dyn $visitor<Break = ()>,
            ) -> ControlFlow<()> {
                ast::$visit::visit(self, &mut ErasedVisitor(visitor))
            }
        }
    )+};
    (@adapters $visitor:ident, $mutability:tt, $($($method:ident)+: $node:ident),+) => {
        #[warn(clippy::missing_trait_methods)]
        impl<V: $visitor> $visitor for BreakRecorder<'_, V, V::Break> {
            type Break = ();

            $($(fn $method(
                &mut self,
                node: define_traversal!(@reference $mutability ast::$node),
            ) -> ControlFlow<()> {
                self.visitor.$method(node).map_break(|value| self.break_value = Some(value))
            })+)+
        }

        impl<'a> $visitor for ErasedVisitor<'_, dyn $visitor<Break = ()> + 'a> {
            type Break = ();

            $($(fn $method(
                &mut self,
                node: define_traversal!(@reference $mutability ast::$node),
            ) -> ControlFlow<()> {
                self.0.$method(node)
            })+)+
        }
    };
}

define_traversal!(Visit, Visitor);
define_traversal!(VisitMut, VisitorMut, mut);

struct ExpressionVisitor<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for ExpressionVisitor<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for ExpressionVisitor<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

struct RelationVisitor<F>(F);

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for RelationVisitor<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, relation: &ObjectName) -> ControlFlow<B> {
        self.0(relation)
    }
}

/// Calls `callback` with each expression under `root` in pre-order, until it breaks.
pub fn visit_expressions<B>(
    root: &impl Visit,
    mut callback: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    root.visit(&mut ExpressionVisitor::<&mut dyn FnMut(&Expr) -> _>(&mut callback))
}

/// Calls `callback` with each expression under `root` in post-order, until it breaks.
pub fn visit_expressions_mut<B>(
    root: &mut impl VisitMut,
    mut callback: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    root.visit(&mut ExpressionVisitor::<&mut dyn FnMut(&mut Expr) -> _>(&mut callback))
}

/// Calls `callback` with each relation name under `root`, until it breaks.
pub fn visit_relations<B>(
    root: &impl Visit,
    callback: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    root.visit(&mut RelationVisitor(callback))
}

#[cfg(test)]
mod tests {
    use sqlparser::dialect::PostgreSqlDialect;
    use sqlparser::parser::Parser;

    use super::*;

    fn parse_expression(sql: &str) -> Expr {
        Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).unwrap().parse_expr().unwrap()
    }

    #[test]
    fn traversal_returns_the_first_break_value() {
        let expr = parse_expression("(SELECT 1 FROM first_table, second_table)");
        let result = visit_relations(&expr, |name| ControlFlow::Break(name.to_string()));
        assert_eq!(result.break_value().as_deref(), Some("first_table"));
    }

    #[test]
    fn shared_traversal_is_pre_order_and_mutable_traversal_is_post_order() {
        let mut exprs = vec![Some(parse_expression("a + b")), None];
        let mut visited = Vec::new();
        let mut record_expression = |expr: &Expr| {
            visited.push(expr.to_string());
            ControlFlow::<()>::Continue(())
        };
        assert!(visit_expressions(&exprs, &mut record_expression).is_continue());
        assert!(visit_expressions_mut(&mut exprs, |expr| record_expression(expr)).is_continue());
        assert_eq!(visited, ["a + b", "a", "b", "a", "b", "a + b"]);
    }
}
