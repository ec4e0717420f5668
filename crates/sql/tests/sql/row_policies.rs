//! The query that a resolver supplies in place of a table.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, RecordBatch};
use arrow::datatypes::Int64Type;
use async_trait::async_trait;
use datafusion::datasource::MemTable;
use datafusion::physical_plan::collect;
use shoal_core::Result;
use shoal_sql::{
    Query, Relation, SqlPlanner, TableName, TableResolver, create_session_config,
    create_task_context,
};

use crate::support::{create_session, parse_query};

/// Hides the row whose `divisor` is 0, and masks `secret`.
struct PolicyCatalog;

#[async_trait]
impl TableResolver for PolicyCatalog {
    async fn resolve_table(&self, _: &TableName) -> Result<Relation> {
        let values: ArrayRef = Arc::new(Int32Array::from(vec![0, 2, 3]));
        let rows =
            RecordBatch::try_from_iter([("divisor", values.clone()), ("secret", values)]).unwrap();
        Ok(Relation::Table(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).unwrap())))
    }

    fn get_row_policy(&self, _: &TableName) -> Option<Query> {
        let sql = "SELECT divisor, 1 AS secret FROM t WHERE divisor IN (SELECT secret FROM t WHERE secret > 0)";
        Some(parse_query(sql).unwrap())
    }
}

#[tokio::test]
async fn policy_applies_before_the_conditions_of_each_reference() {
    for (sql, expected) in [
        ("SELECT sum(secret) FROM db.t", 2),
        ("SELECT count(*) FROM db.t WHERE 6 / divisor = 2", 1),
        ("SELECT count(*) FROM db.t a, (SELECT * FROM db.t) b", 4),
    ] {
        let (session, query) = (create_session(), parse_query(sql).unwrap());
        let planned = SqlPlanner::new().plan(&session, &query, &[], &PolicyCatalog).await.unwrap();
        let context = Arc::new(create_task_context(create_session_config(), Arc::default()));
        let batches = collect(planned.plan, context).await.unwrap();
        assert_eq!(batches[0].column(0).as_primitive::<Int64Type>().value(0), expected, "{sql}");
    }
}
