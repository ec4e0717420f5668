//! `WITH` queries, and which of them are evaluated only once.
//!
//! Each reference is first bound as a scan. Once all references are known, a query that need not be
//! materialised replaces its scans, so that the filters of each reference can prune its tables.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{
    Distinct, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan,
    MaterializedCteScan,
};
use datafusion::sql::sqlparser::ast::{self, CteAsMaterialized};
use itertools::Itertools;

use super::from::rename_columns;
use super::{Binder, BoundQuery, create_invalid_error, wrap_parse_error};
use crate::optimize::is_correlated;
use crate::optimize::plans::{any_operator, grow_stack, inline_cte, is_volatile};
use crate::parse::{collect_mentions, fold_identifier};
use crate::types::create_unsupported_error;

/// The visible `WITH` queries, from the outermost.
pub(super) type Ctes = Vec<Cte>;

pub(super) struct Cte {
    pub(super) name: String,
    pub(super) source: CteSource,
}

pub(super) enum CteSource {
    Query(Definition),
    /// A recursive query, inside its first operand.
    Incomplete,
    /// A recursive query, inside its second operand: the rows of the previous iteration.
    WorkTable(BoundQuery),
}

pub(super) struct Definition {
    id: MaterializedCteId,
    body: BoundQuery,
    materialization: Option<CteAsMaterialized>,
    /// Whether its rows change with each iteration of an enclosing recursive query.
    reads_work_table: bool,
}

impl Binder<'_> {
    /// Calls `bind_body` while the queries of `with` are visible.
    pub(super) fn bind_with(
        &mut self,
        with: Option<&ast::With>,
        bind_body: impl FnOnce(&mut Self) -> Result<BoundQuery>,
    ) -> Result<BoundQuery> {
        let outer_count = self.ctes.len();
        let query =
            with.map_or(Ok(()), |with| self.define_ctes(with)).and_then(|()| bind_body(self));
        let ctes = self.ctes.split_off(outer_count);
        let BoundQuery { plan, columns } = query?;
        Ok(BoundQuery { plan: ctes.into_iter().try_rfold(plan, attach_cte)?, columns })
    }

    fn define_ctes(&mut self, with: &ast::With) -> Result<()> {
        let mut pending = Vec::<(String, Vec<String>, _)>::new();
        for cte in &with.cte_tables {
            let name = fold_identifier(&cte.alias.name);
            if pending.iter().any(|(other, ..)| *other == name) {
                let message = format!("WITH query name {name:?} specified more than once");
                return Err(create_invalid_error(message));
            }
            let dependencies =
                if with.recursive { list_free_names(&cte.query)? } else { Vec::new() };
            pending.push((name, dependencies, cte));
        }
        // With `RECURSIVE`, a query can read later ones.
        while !pending.is_empty() {
            let index = pending.iter().position(|(name, dependencies, _)| {
                pending.iter().all(|(other, ..)| other == name || !dependencies.contains(other))
            });
            let index =
                index.ok_or_else(|| create_unsupported_error("mutual recursion in WITH"))?;
            let (name, dependencies, cte) = pending.remove(index);
            let definition = self.bind_cte(cte, &name, dependencies.contains(&name))?;
            self.ctes.push(Cte { name, source: CteSource::Query(definition) });
        }
        Ok(())
    }

    fn bind_cte(&mut self, cte: &ast::Cte, name: &str, is_recursive: bool) -> Result<Definition> {
        let qualifier = self.namespace.create_qualifier(&format!("{name}:with"));
        let label = self.namespace.count_qualifiers().to_string();
        let mut body = self.run_in_namespace(&label, |binder| match is_recursive {
            true => binder.bind_recursive_query(cte, name),
            false => binder.bind_query(&cte.query),
        })?;
        rename_columns(&mut body.columns, &cte.alias)?;
        let reads_work_table = self.ctes.iter().any(|cte| match &cte.source {
            CteSource::Query(other) => {
                other.reads_work_table && count_scans(&body.plan, other.id) > 0
            }
            CteSource::Incomplete => false,
            CteSource::WorkTable(table) => any_operator(&body.plan, |it| *it == table.plan),
        });
        let body = body.add_qualifier(qualifier)?;
        // Only the repetitions of a subquery have equal qualifiers, and those must stay equal.
        let id = match self.cte_ids.iter().find(|(plan, _)| *plan == body.plan) {
            Some((_, id)) => *id,
            None => self.cte_ids.push_mut((body.plan.clone(), MaterializedCteId::next())).1,
        };
        Ok(Definition { id, body, materialization: cte.materialized, reads_work_table })
    }

    /// Returns `None` unless `name` is that of a visible `WITH` query.
    pub(super) fn scan_cte(&self, name: &str) -> Result<Option<BoundQuery>> {
        let Some(cte) = self.ctes.iter().rfind(|cte| cte.name == name) else { return Ok(None) };
        match &cte.source {
            CteSource::Query(Definition { id, body, .. }) => {
                let scan = MaterializedCteScan::new(*id, name, Arc::clone(body.plan.schema()));
                let plan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan));
                Ok(Some(BoundQuery { plan, columns: body.columns.clone() }))
            }
            CteSource::Incomplete => Err(create_invalid_error(format!(
                "the recursive query {name:?} must not read itself in its first operand"
            ))),
            CteSource::WorkTable(table) => Ok(Some(table.clone())),
        }
    }
}

/// Returns the unqualified table names in `query` that it does not define itself.
fn list_free_names(query: &ast::Query) -> Result<Vec<String>> {
    let mentions = collect_mentions(query).map_err(wrap_parse_error)?.into_iter();
    Ok(mentions.filter(|it| it.namespace.is_none()).map(|it| it.name).collect_vec())
}

/// Defines `cte` above `plan`, or replaces its scans in `plan`.
fn attach_cte(plan: LogicalPlan, cte: Cte) -> Result<LogicalPlan> {
    let CteSource::Query(Definition { id, body, materialization, reads_work_table }) = cte.source
    else {
        return Ok(plan);
    };
    let is_materialized = match (count_scans(&plan, id), materialization) {
        (0, _) => return Ok(plan),
        _ if reads_work_table => false,
        // As a derived table, it is evaluated once for each outer row.
        (1, _) if has_direct_scan(&plan, id) && is_correlated(&body.plan)? => false,
        (_, Some(CteAsMaterialized::Materialized)) => true,
        (2.., None) if may_vary(&body.plan) => true,
        _ => is_volatile(&body.plan),
    };
    if !is_materialized {
        return inline_cte(plan, id, &body.plan);
    }
    let definition = MaterializedCte::try_new(id, cte.name, body.plan.into(), plan.into())?;
    Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(definition)))
}

fn is_scan_of(operator: &LogicalPlan, id: MaterializedCteId) -> bool {
    matches!(operator, LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(it)) if it.id == id)
}

/// Returns whether `plan` scans the query `id` outside of its subqueries and lateral joins.
fn has_direct_scan(plan: &LogicalPlan, id: MaterializedCteId) -> bool {
    is_scan_of(plan, id)
        || !matches!(plan, LogicalPlan::Subquery(_))
            && plan.inputs().into_iter().any(|it| grow_stack(|| has_direct_scan(it, id)))
}

/// A scan that each iteration of a recursive query repeats counts more than once.
fn count_scans(plan: &LogicalPlan, id: MaterializedCteId) -> usize {
    let is_scan = |operator: &LogicalPlan| is_scan_of(operator, id);
    let mut count = 0;
    any_operator(plan, |operator| {
        count += usize::from(match operator {
            LogicalPlan::RecursiveQuery(query) => any_operator(&query.recursive_term, is_scan),
            _ => is_scan(operator),
        });
        false
    });
    count
}

/// Returns whether `plan` does more than filter and join, so that two evaluations may differ, as those
/// of a `LIMIT`, or of an `ASOF` join with ties, do.
fn may_vary(plan: &LogicalPlan) -> bool {
    any_operator(plan, |operator| match operator {
        LogicalPlan::Aggregate(aggregate) => !aggregate.aggr_expr.is_empty(),
        LogicalPlan::AsOfJoin(_)
        | LogicalPlan::Distinct(Distinct::On(_))
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_) => true,
        _ => false,
    })
}
