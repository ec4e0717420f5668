//! Table resolution, parameters, column names and the shape of plans.

use std::future::pending;

use arrow::datatypes::{DataType, TimeUnit};
use async_trait::async_trait;
use datafusion::physical_plan::displayable;
use shoal_core::{ErrorKind, TableVersion};
use shoal_sql::{Relation, SqlPlanner, TableName, TableResolver};

use crate::support::{TestCatalog, create_session, parse_query, plan_query, run_query};

async fn list_lookups(sql: &str) -> Vec<(String, TableVersion)> {
    let (mut session, catalog) = (create_session(), TestCatalog::default());
    session.set("search_path", "other, freight").unwrap();
    session.set("timezone", "Etc/GMT-1").unwrap();
    SqlPlanner::new()
        .plan(&session, &parse_query(sql).unwrap(), &[5_i64.into()], &catalog)
        .await
        .unwrap();
    let lookups = catalog.lookups.into_inner().unwrap();
    lookups.iter().map(|name| (name.to_string(), name.version.clone())).collect()
}

#[tokio::test]
async fn table_that_is_named_twice_is_pinned_once() {
    let sql = "WITH shipments AS (SELECT * FROM shipments)
        SELECT 1 FROM shipments a, Freight.Shipments b, lake.freight.shipments c";
    let expected = ["other.shipments", "freight.shipments"]
        .map(|name| (name.to_owned(), TableVersion::Current));
    assert_eq!(list_lookups(sql).await, expected);
}

#[tokio::test]
async fn time_travel_selects_a_version() {
    let sql = "SELECT shipments.id FROM freight.shipments FOR VERSION AS OF 8744736658442914487
        JOIN freight.shipments FOR TIMESTAMP AS OF TIMESTAMP '1970-01-01 01:00:01' AS b USING (id)
        JOIN freight.shipments FOR VERSION AS OF $1 c ON c.id = b.id";
    let versions: Vec<_> =
        list_lookups(sql).await.into_iter().map(|(_, version)| version).collect();
    let as_of = TableVersion::AsOf { micros: 1_000_000 };
    assert_eq!(
        versions,
        [TableVersion::Snapshot(8744736658442914487), as_of, TableVersion::Snapshot(5)]
    );
}

#[tokio::test]
async fn time_travel_keeps_the_zone_of_its_literal() {
    for literal in [
        "TIMESTAMP '1970-01-01 09:00:01 Asia/Tokyo'",
        "'1970-01-01T00:00:01Z'::timestamp",
        "CAST('1969-12-31 19:00:00-05' AS timestamp) + INTERVAL '1 second'",
        "TIMESTAMP '1970-01-01 09:00:01' AT TIME ZONE 'Asia/Tokyo'",
    ] {
        let sql = format!("SELECT id FROM freight.shipments FOR TIMESTAMP AS OF {literal}");
        let (_, version) = list_lookups(&sql).await.remove(0);
        assert_eq!(version, TableVersion::AsOf { micros: 1_000_000 }, "{literal}");
    }
}

#[tokio::test]
async fn catalog_other_than_the_database_is_an_error() {
    let sql = "SELECT id FROM staging.freight.shipments";
    let error = plan_query(&create_session(), sql, &[]).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::UndefinedTable);
    assert!(error.message.contains(r#"catalog "staging""#), "{error}");
}

#[tokio::test]
async fn columns_have_postgresql_names() {
    let sql = "SELECT count(*), count(id), 1 + 1, NULL, status, status, max(id)::text, '1'::int,
        CASE WHEN true THEN 1 END, extract(year FROM now()), 1 AS \"A#1\" FROM freight.shipments GROUP BY status";
    let schema = plan_query(&create_session(), sql, &[]).await.unwrap().schema;
    let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
    assert_eq!(
        names.join(" "),
        "count count ?column? ?column? status status max int4 case extract A#1"
    );
}

#[tokio::test]
async fn parameter_types_are_inferred() {
    let sql = "SELECT $1, $2::int, id + $3, substr(status, $4) FROM freight.shipments, generate_series(1, $5)
        WHERE created_at BETWEEN $6 AND now() AND id = ANY($7) AND ship_date IN ($8) AND weight > $9 LIMIT $10";
    let (session, query) = (create_session(), parse_query(sql).unwrap());
    let description =
        SqlPlanner::new().describe(&session, &query, &[], &TestCatalog::default()).await;
    let expected = [
        DataType::Utf8,
        DataType::Int32,
        DataType::Int64,
        DataType::Int64,
        DataType::Int32,
        DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        DataType::new_list(DataType::Int64, true),
        DataType::Date32,
        DataType::Float64,
        DataType::Int64,
    ];
    assert_eq!(description.unwrap().parameter_types, expected);
}

#[tokio::test]
async fn text_parameters_convert_like_literals() {
    let sql = "SELECT $1 + 1, DATE '2024-01-02' > $2, 2 = ANY($3), $4, $5 * 2";
    let parameters = [
        "41".into(),
        "2024-01-01".into(),
        "{1,2}".into(),
        "'; --".into(),
        2_000_000_000_i64.into(),
    ];
    let rows = run_query(&create_session(), sql, &parameters).await.unwrap();
    assert_eq!(rows, [["42", "t", "t", "'; --", "4000000000"]]);
    let error = run_query(&create_session(), sql, &parameters[1..]).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidParameter);
}

#[tokio::test]
async fn predicates_on_a_column_compare_it_with_literals() {
    let mut session = create_session();
    for zone in ["UTC", "America/New_York"] {
        session.set("timezone", zone).unwrap();
        let sql = "SELECT id FROM freight.shipments WHERE id IN (1, 2, 3, 4) AND status = ANY('{a,b}')
            AND price > 5 AND price < 9.5 AND weight > 0.1 AND ship_date >= current_date - INTERVAL '7 days'
            AND ship_date < now() AND local_at < DATE '9999-01-01'
            AND created_at BETWEEN '2024-01-01' AND date_trunc('day', now()) + INTERVAL '1 day'";
        let plan = plan_query(&session, sql, &[]).await.unwrap().plan;
        let text = displayable(plan.as_ref()).indent(false).to_string();
        assert!(
            text.contains("FilterExec") && !text.contains("CAST") && !text.contains("pg."),
            "{text}"
        );
    }
}

#[tokio::test]
async fn values_that_cannot_be_exact_are_refused() {
    let large = "90000000000000000000000000000000000000";
    for (sql, expected) in [
        (
            format!("SELECT sum(x) FROM (VALUES ({large}), ({large}), ({large}), ({large})) t(x)"),
            ErrorKind::NumericOverflow,
        ),
        (
            format!("SELECT (x + 1) * (x + 1) FROM (VALUES ({large})) t(x)"),
            ErrorKind::NumericOverflow,
        ),
        ("SELECT to_char(now(), 'RM')".to_owned(), ErrorKind::Unsupported),
        ("SELECT DATE '01/02/2024'".to_owned(), ErrorKind::InvalidDatetime),
        ("SELECT \"pg.extract\"(1, 2)".to_owned(), ErrorKind::UndefinedFunction),
        ("SELECT * FROM read_parquet('a')".to_owned(), ErrorKind::UndefinedFunction),
    ] {
        assert_eq!(
            run_query(&create_session(), &sql, &[]).await.unwrap_err().kind,
            expected,
            "{sql}"
        );
    }
}

#[tokio::test]
async fn field_ids_do_not_prevent_unions() {
    for sql in [
        "WITH RECURSIVE r(n) AS (SELECT id FROM freight.shipments UNION ALL
            SELECT n + 3 FROM r WHERE n < 9) SELECT count(*) + 1 FROM r",
        "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION
            SELECT s.id FROM r JOIN freight.shipments s ON s.id = n) SELECT * FROM r",
        "SELECT coalesce(id, id) FROM freight.shipments UNION SELECT 1",
    ] {
        assert_eq!(run_query(&create_session(), sql, &[]).await.unwrap(), [["1"]], "{sql}");
    }
}

/// The binder never waits, so without its own checks it would reach the undefined column.
#[tokio::test]
async fn statement_timeout_interrupts_the_planner() {
    let mut session = create_session();
    session.set("statement_timeout", "1ms").unwrap();
    let sql = format!("SELECT 1{} + undefined", " UNION ALL SELECT 1 + 1".repeat(500));
    let error = plan_query(&session, &sql, &[]).await.map(drop).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Cancelled, "{error}");
}

struct StalledCatalog;

#[async_trait]
impl TableResolver for StalledCatalog {
    async fn resolve_table(&self, _: &TableName) -> shoal_core::Result<Relation> {
        pending().await
    }
}

#[tokio::test]
async fn statement_timeout_interrupts_a_wait_for_the_catalog() {
    let (mut session, query) = (create_session(), parse_query("SELECT * FROM a.b").unwrap());
    session.set("statement_timeout", "1ms").unwrap();
    let error = SqlPlanner::new().plan(&session, &query, &[], &StalledCatalog).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Cancelled, "{error}");
}

#[tokio::test]
async fn joins_on_keys_precede_a_cross_product() {
    let mut session = create_session();
    session.set("search_path", "freight").unwrap();
    for (sql, expected_joins) in [
        (
            "SELECT a.id FROM shipments a, shipments b, shipments c WHERE b.id = c.id",
            ["Cross", "Hash"],
        ),
        (
            "SELECT (SELECT count(*) FROM shipments a, shipments b WHERE a.id = o.id AND b.id = o.id)
             FROM shipments o",
            ["Hash", "Hash"],
        ),
    ] {
        let plan = plan_query(&session, sql, &[]).await.unwrap().plan;
        let text = displayable(plan.as_ref()).indent(false).to_string();
        let joins = text.lines().filter_map(|line| Some(line.trim().split_once("JoinExec")?.0));
        assert!(joins.eq(expected_joins), "{text}");
    }
}

#[tokio::test]
async fn domain_of_floats_does_not_materialise_the_rows_that_it_joins() {
    let sql = "SELECT (SELECT count(*) FROM freight.shipments a WHERE a.id <> o.id AND EXISTS (
            SELECT 1 FROM freight.shipments b WHERE b.weight < o.weight HAVING count(*) > a.id))
        FROM freight.shipments o";
    let plan = plan_query(&create_session(), sql, &[]).await.unwrap().plan;
    let text = displayable(plan.as_ref()).indent(false).to_string();
    assert!(text.contains("first_value") && !text.contains("MaterializedCte"), "{text}");
}
