//! Compares two plans of one query by the table columns that each operator reads.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Distinct, Expr, Join, LogicalPlan, MaterializedCteId, MaterializedCtePlan, lit,
};
use itertools::Itertools;

use crate::optimize::plans::grow_stack;

/// Returns a hash that ignores aliases, and the order and number of intermediate columns unless
/// the result depends on them.
pub(crate) fn compute_lineage_hash(plan: &LogicalPlan) -> Result<u64> {
    LineageTracer::default().trace_plan(plan).map(compute_hash)
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Hashes of the computations that yield an operator's rows and each of its columns.
#[derive(Clone, Default, Hash)]
struct Lineage {
    rows: u64,
    columns: Vec<u64>,
}

/// The input columns of an operator, with their hashes.
type Scope = Vec<(Column, u64)>;

fn create_scope(plan: &LogicalPlan, hashes: impl IntoIterator<Item = u64>) -> Scope {
    plan.schema().columns().into_iter().zip(hashes).collect()
}

fn find_hash(scope: &Scope, column: &Column) -> Option<u64> {
    let entry = scope.iter().find(|(it, _)| it == column);
    entry.or_else(|| scope.iter().find(|(it, _)| it.name == column.name)).map(|(_, hash)| *hash)
}

/// Gives each output column of `plan` the hash of its input column, or derives one from `rows`.
fn derive_lineage(plan: &LogicalPlan, scope: &Scope, rows: u64) -> Lineage {
    let hash_column =
        |column: Column| find_hash(scope, &column).unwrap_or(compute_hash((rows, column.name)));
    Lineage { rows, columns: plan.schema().columns().into_iter().map(hash_column).collect() }
}

#[derive(Default)]
struct LineageTracer {
    /// The columns that an outer reference may name, outermost first.
    outer_scope: Scope,
    ctes: HashMap<MaterializedCteId, Lineage>,
}

impl LineageTracer {
    fn trace_plan(&mut self, plan: &LogicalPlan) -> Result<Lineage> {
        grow_stack(|| match plan {
            LogicalPlan::Join(join) => self.trace_join(plan, join),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)) => {
                let lineage = self.trace_plan(&cte.cte)?;
                self.ctes.insert(cte.id, lineage);
                self.trace_plan(&cte.continuation)
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => {
                Ok(self.ctes.get(&scan.id).cloned().unwrap_or_default())
            }
            LogicalPlan::Subquery(subquery) => self.trace_plan(&subquery.subquery),
            LogicalPlan::SubqueryAlias(alias) => self.trace_plan(&alias.input),
            _ => self.trace_operator(plan),
        })
    }

    fn trace_operator(&mut self, plan: &LogicalPlan) -> Result<Lineage> {
        let (mut inputs, mut scope) = (Vec::new(), Scope::new());
        for input in plan.inputs() {
            let lineage = self.trace_plan(input)?;
            scope.extend(create_scope(input, lineage.columns.iter().copied()));
            inputs.push(lineage);
        }
        let mut exprs: Vec<_> =
            plan.expressions().iter().map(|it| self.trace_expr(it, &scope)).try_collect()?;
        if let LogicalPlan::Aggregate(aggregate) = plan
            && aggregate.group_expr.iter().all(|key| matches!(key, Expr::Column(_)))
        {
            exprs[..aggregate.group_expr.len()].sort_unstable();
        }
        let input_rows = inputs.iter().map(|input| input.rows).collect_vec();
        let rows = compute_hash((&input_rows, &exprs));
        let mut lineage = match plan {
            LogicalPlan::Projection(_) => Lineage { rows: input_rows[0], columns: exprs },
            LogicalPlan::Distinct(Distinct::On(distinct)) => {
                let (mut keys, start) = (exprs, distinct.on_expr.len());
                let columns = keys.drain(start..start + distinct.select_expr.len()).collect();
                Lineage { rows: compute_hash((input_rows, keys)), columns }
            }
            LogicalPlan::Window(_) => {
                Lineage { rows: input_rows[0], columns: [&inputs[0].columns[..], &exprs].concat() }
            }
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                let list_operands =
                    |index: usize| inputs.iter().map(|it| it.columns.get(index)).collect_vec();
                let columns = (0..plan.schema().fields().len()).map(list_operands);
                Lineage { rows, columns: columns.map(compute_hash).collect() }
            }
            LogicalPlan::TableScan(scan) => {
                derive_lineage(plan, &scope, compute_hash(&scan.table_name))
            }
            _ => derive_lineage(plan, &scope, rows),
        };
        if matches!(plan, LogicalPlan::Distinct(Distinct::All(_)))
            || matches!(plan, LogicalPlan::RecursiveQuery(query) if query.is_distinct)
        {
            lineage.rows = compute_hash((rows, lineage.columns.iter().sorted().collect_vec()));
        }
        Ok(lineage)
    }

    fn trace_join(&mut self, plan: &LogicalPlan, join: &Join) -> Result<Lineage> {
        let left = self.trace_plan(&join.left)?;
        let left_scope = create_scope(&join.left, left.columns);
        let right = self.trace_correlated_plan(&join.right, &left_scope)?;
        // The sides of a self-join must have different hashes.
        let right_hashes = right.columns.iter().map(|hash| compute_hash((left.rows, hash)));
        let right_scope = create_scope(&join.right, right_hashes);
        let mut conditions = Vec::new();
        for (left_key, right_key) in &join.on {
            let left_hash = self.trace_expr(left_key, &left_scope)?;
            conditions.push(compute_hash((left_hash, self.trace_expr(right_key, &right_scope)?)));
        }
        let scope = [left_scope, right_scope].concat();
        for condition in join.filter.iter().flat_map(split_conjunction) {
            conditions.push(self.trace_expr(condition, &scope)?);
        }
        conditions.sort_unstable();
        Ok(derive_lineage(plan, &scope, compute_hash((left.rows, right.rows, conditions))))
    }

    fn trace_correlated_plan(&mut self, plan: &LogicalPlan, scope: &Scope) -> Result<Lineage> {
        let outer_length = self.outer_scope.len();
        self.outer_scope.extend_from_slice(scope);
        let lineage = self.trace_plan(plan);
        self.outer_scope.truncate(outer_length);
        lineage
    }

    fn trace_expr(&mut self, expr: &Expr, scope: &Scope) -> Result<u64> {
        let replace_references = |expr: Expr| {
            let hash = match &expr {
                Expr::Alias(alias) => return Ok(Transformed::yes(*alias.expr.clone())),
                Expr::WindowFunction(call) => {
                    let mut call = call.clone();
                    call.params.partition_by.sort_by_cached_key(Expr::to_string);
                    return Ok(Transformed::yes(Expr::WindowFunction(call)));
                }
                Expr::Column(column) => compute_hash(find_hash(scope, column)),
                Expr::OuterReferenceColumn(_, column) => {
                    let entry = self.outer_scope.iter().rfind(|(it, _)| it == column);
                    compute_hash((&column.relation, entry.map(|(_, hash)| hash)))
                }
                Expr::Exists(Exists { subquery, .. }) => {
                    self.trace_correlated_plan(&subquery.subquery, scope)?.rows
                }
                Expr::ScalarSubquery(subquery) => {
                    compute_hash(self.trace_correlated_plan(&subquery.subquery, scope)?)
                }
                Expr::InSubquery(InSubquery { expr, subquery, .. })
                | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                    let lineage = self.trace_correlated_plan(&subquery.subquery, scope)?;
                    compute_hash((expr.to_string(), lineage))
                }
                _ => return Ok(Transformed::no(expr)),
            };
            Ok(Transformed::yes(lit(hash)))
        };
        // A projection of columns keeps their hashes, because only one of the plans may have it.
        match expr {
            Expr::Alias(alias) => self.trace_expr(&alias.expr, scope),
            Expr::Column(column) => Ok(find_hash(scope, column).unwrap_or_default()),
            _ => {
                Ok(compute_hash(expr.clone().transform_up(replace_references).data()?.to_string()))
            }
        }
    }
}
