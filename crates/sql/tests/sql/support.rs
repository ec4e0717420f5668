//! An in-memory catalog, and execution of a plan after a round trip through its serialised form.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use async_trait::async_trait;
use datafusion::catalog::MemTable;
use datafusion::common::ScalarValue;
use datafusion::physical_plan::{collect, displayable};
use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{
    PlannedQuery, Query, Relation, Session, SqlPlanner, Statement, TableName, TableResolver,
    convert_error, create_session_config, create_task_context, parse,
};

/// Decimals and floats are compared to this many fractional digits.
const COMPARED_SCALE: usize = 9;

/// Has one empty table, `freight.shipments`, and records every lookup.
#[derive(Default)]
pub(crate) struct TestCatalog {
    pub(crate) lookups: Mutex<Vec<TableName>>,
}

#[async_trait]
impl TableResolver for TestCatalog {
    async fn resolve_table(&self, name: &TableName) -> Result<Relation> {
        self.lookups.lock().unwrap().push(name.clone());
        if name.to_string() != "freight.shipments" {
            return Err(Error::new(
                ErrorKind::UndefinedTable,
                format!("table {name} does not exist"),
            ));
        }
        let columns = [
            ("id", DataType::Int64),
            ("status", DataType::Utf8View),
            ("price", DataType::Decimal128(12, 2)),
            ("weight", DataType::Float64),
            ("ship_date", DataType::Date32),
            ("local_at", DataType::Timestamp(TimeUnit::Microsecond, None)),
            ("created_at", DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))),
        ];
        let fields = columns.into_iter().zip(1..).map(|((name, data_type), id): (_, i32)| {
            let metadata = HashMap::from([("PARQUET:field_id".to_owned(), id.to_string())]);
            Field::new(name, data_type, true).with_metadata(metadata)
        });
        Ok(Relation::Table(Arc::new(
            MemTable::try_new(Arc::new(Schema::new(fields.collect::<Vec<_>>())), vec![vec![]])
                .unwrap(),
        )))
    }
}

pub(crate) fn create_session() -> Session {
    Session::new("analyst", "lake")
}

pub(crate) fn parse_query(sql: &str) -> Result<Query> {
    match parse(sql)?.remove(0) {
        Statement::Query(query) => Ok(query),
        other => panic!("{sql} is not a query: {other:?}"),
    }
}

pub(crate) async fn plan_query(
    session: &Session,
    sql: &str,
    parameters: &[ScalarValue],
) -> Result<PlannedQuery> {
    SqlPlanner::new().plan(session, &parse_query(sql)?, parameters, &TestCatalog::default()).await
}

/// Also checks that describing the query gives the names and types of its result.
pub(crate) async fn run_query(
    session: &Session,
    sql: &str,
    parameters: &[ScalarValue],
) -> Result<Vec<Vec<String>>> {
    let PlannedQuery { mut plan, schema } = plan_query(session, sql, parameters).await?;
    let types: Vec<_> = parameters.iter().map(|value| Some(value.data_type())).collect();
    let description = SqlPlanner::new()
        .describe(session, &parse_query(sql)?, &types, &TestCatalog::default())
        .await?;
    let list_columns = |schema: &Schema| -> Vec<_> {
        schema
            .fields()
            .iter()
            .map(|field| (field.name().clone(), field.data_type().clone()))
            .collect()
    };
    if list_columns(&description.schema) != list_columns(&schema) {
        return Err(Error::internal(format!(
            "described {} but planned {schema}",
            description.schema
        )));
    }

    let context = Arc::new(create_task_context(create_session_config(), Arc::default()));
    // These two need the codec of the planner crate.
    let text = displayable(plan.as_ref()).indent(false).to_string();
    if !text.contains("RecursiveQueryExec") && !text.contains("pg.in_set") {
        let bytes = physical_plan_to_bytes(plan).map_err(convert_error)?;
        plan = physical_plan_from_bytes(&bytes, &context).map_err(convert_error)?;
    }
    let batches = collect(plan, context).await.map_err(convert_error)?;
    Ok(batches.iter().flat_map(format_rows).collect())
}

fn format_rows(batch: &RecordBatch) -> Vec<Vec<String>> {
    let format_row =
        |row| batch.columns().iter().map(|column| format_value(&column.slice(row, 1))).collect();
    (0..batch.num_rows()).map(format_row).collect()
}

fn format_value(value: &ArrayRef) -> String {
    let format = |value: &ArrayRef| {
        ArrayFormatter::try_new(value, &FormatOptions::new()).unwrap().value(0).to_string()
    };
    let number = match value.data_type() {
        _ if value.logical_null_count() > 0 => return "NULL".to_owned(),
        DataType::Boolean => return format(value)[..1].to_owned(),
        DataType::Decimal128(..) => {
            format(&cast(value, &DataType::Decimal256(76, COMPARED_SCALE as i8)).unwrap())
        }
        DataType::Float32 | DataType::Float64 => {
            format!("{:.COMPARED_SCALE$}", format(value).parse::<f64>().unwrap())
        }
        _ => {
            return Some(format(value))
                .filter(|text| !text.is_empty())
                .unwrap_or("(empty)".to_owned());
        }
    };
    number.trim_end_matches('0').trim_end_matches('.').to_owned()
}
