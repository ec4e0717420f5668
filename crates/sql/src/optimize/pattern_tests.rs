//! Gives `LIKE` and `~` to kernels that bound their memory and can be cancelled.
//!
//! DataFusion's operators remain for small constant patterns, which prune files and have estimates.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{BinaryExpr, Expr, Like, LogicalPlan, Operator};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use shoal_functions::{Kernel, like, regex};

/// It runs after type coercion, and before the optimiser evaluates the tests of two constants.
#[derive(Debug)]
pub(crate) struct BoundPatternTests;

impl AnalyzerRule for BoundPatternTests {
    fn name(&self) -> &str {
        "bound_pattern_tests"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewrite_operator = |operator: LogicalPlan| {
            let names = NamePreserver::new(&operator);
            let rewrite_expr = |expr: Expr| {
                if !expr.exists(|node| Ok(PatternTest::find(node).is_some()))? {
                    return Ok(Transformed::no(expr));
                }
                let name = names.save(&expr);
                Ok(expr.transform_up(rewrite_test)?.update_data(|expr| name.restore(expr)))
            };
            // Each key of a grouping set is a column with a name of its own.
            operator.map_expressions(|expr| match expr {
                Expr::GroupingSet(_) => expr.map_children(rewrite_expr),
                _ => rewrite_expr(expr),
            })
        };
        plan.transform_up(rewrite_operator).data()
    }
}

struct PatternTest<'a> {
    text: &'a Expr,
    pattern: &'a Expr,
    is_negated: bool,
    kernel: Kernel,
    is_simple: fn(&str) -> bool,
}

impl<'a> PatternTest<'a> {
    /// Normalisation has removed `ESCAPE` and the operators that ignore case.
    fn find(expr: &'a Expr) -> Option<Self> {
        use Operator::{RegexMatch, RegexNotMatch};
        match expr {
            Expr::Like(Like { negated, expr, pattern, .. }) => Some(Self {
                text: expr,
                pattern,
                is_negated: *negated,
                kernel: like::TEST,
                is_simple: like::is_simple,
            }),
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (RegexMatch | RegexNotMatch), right }) => {
                Some(Self {
                    text: left,
                    pattern: right,
                    is_negated: *op == RegexNotMatch,
                    kernel: regex::TEST,
                    is_simple: regex::is_simple,
                })
            }
            _ => None,
        }
    }

    fn has_simple_pattern(&self) -> bool {
        let is_simple = |pattern: &Expr| {
            let value = pattern.as_literal();
            value.is_some_and(|it| it.try_as_str().flatten().is_none_or(self.is_simple))
        };
        match self.pattern {
            Expr::Literal(..) => is_simple(self.pattern),
            _ if self.pattern.any_column_refs() => false,
            // The optimiser reports an error, if the query needs the pattern.
            _ => (ExprSimplifier::new(SimplifyContext::default()).simplify(self.pattern.clone()))
                .is_ok_and(|pattern| is_simple(&pattern)),
        }
    }
}

fn rewrite_test(expr: Expr) -> Result<Transformed<Expr>> {
    let Some(test) = PatternTest::find(&expr).filter(|test| !test.has_simple_pattern()) else {
        return Ok(Transformed::no(expr));
    };
    let call = test.kernel.call([test.text.clone(), test.pattern.clone()], &DataType::Boolean)?;
    Ok(Transformed::yes(if test.is_negated { !call } else { call }))
}
