//! Parsing, its limits, and sessions.

use std::time::Duration;

use datafusion_proto::bytes::physical_plan_to_bytes;
use shoal_core::{ErrorKind, QueryId, WorkloadClass};
use shoal_sql::{MAX_NESTING_DEPTH, MAX_SQL_BYTES, Reattach, Session, Statement, parse};

use crate::support::{create_session, parse_query, plan_query, run_query};

fn get_error_kind(sql: &str) -> ErrorKind {
    parse(sql).err().unwrap_or_else(|| panic!("{sql:.100} was accepted")).kind
}

fn apply_settings(session: &mut Session, sql: &str) {
    for statement in parse(sql).unwrap() {
        match statement {
            Statement::Set { name, value, .. } => session.set(&name, &value).unwrap(),
            Statement::Reset { name } => session.reset(name.as_deref()).unwrap(),
            other => panic!("{other:?} changes no setting"),
        }
    }
}

#[test]
fn blank_text_has_no_statements() {
    for sql in ["", " \n", "-- ping", "/* a /* nested */ comment */ ;;"] {
        assert!(parse(sql).unwrap().is_empty(), "{sql}");
    }
}

#[test]
fn parameter_after_a_type_name_is_a_syntax_error() {
    for sql in [
        "SELECT * FROM t WHERE day >= DATE $1",
        "SELECT TIMESTAMP WITH TIME ZONE $1",
        "SELECT numeric(9, 2) $1",
        "SELECT * FROM t FOR TIMESTAMP AS OF TIMESTAMP $1",
        "SELECT * FROM pg_class WHERE relname = TEXT $1",
    ] {
        assert_eq!(get_error_kind(sql), ErrorKind::Syntax, "{sql}");
        parse(&sql.replace("$1", "'1'")).unwrap();
    }
}

#[test]
fn join_without_a_condition_is_a_syntax_error() {
    for from in [
        "a JOIN b?",
        "a LEFT JOIN b? WHERE a.id = b.id",
        "a FULL JOIN b?, c",
        "a JOIN b JOIN c ON true?",
        "(a INNER JOIN b?) CROSS JOIN c",
        "a WHERE EXISTS (SELECT 1 FROM b RIGHT JOIN c?)",
    ] {
        let sql = format!("SELECT * FROM {from}");
        assert_eq!(get_error_kind(&sql.replace('?', "")), ErrorKind::Syntax, "{sql}");
        parse(&sql.replace('?', " ON true")).unwrap();
    }
}

#[test]
fn each_query_keeps_its_own_text() {
    let statements = parse("select 'é;\n' ;\n /* next */ SELECT  2 -- end").unwrap();
    let [Statement::Query(first), Statement::Query(second)] = &statements[..] else { panic!() };
    assert_eq!([first.get_text(), second.get_text()], ["select 'é;\n'", "SELECT  2"]);
}

#[test]
fn other_statements_that_write_or_name_a_file_are_refused() {
    for sql in [
        "COPY (SELECT 1) TO 'out.csv'",
        "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'in.csv'",
        "alter table t add c int",
        "SELECT 1; DROP INDEX t",
        "SELECT 1 INTO t",
        "SELECT * FROM t FOR UPDATE",
        "WITH d AS (DELETE FROM t RETURNING *) SELECT * FROM d",
        "EXPLAIN ANALYZE INSERT INTO t VALUES (1)",
        "SELECT * FROM 'data.parquet'",
        "SELECT * FROM \"../other\".t",
    ] {
        assert_eq!(get_error_kind(sql), ErrorKind::ReadOnly, "{sql}");
    }
    assert!(create_session().set("datafusion.execution.batch_size", "1").is_err());
}

#[test]
fn oversized_statements_are_refused() {
    let count = 100_000;
    for sql in [
        format!("SELECT '{}'", "x".repeat(MAX_SQL_BYTES)),
        format!("SELECT a{}", " OR a".repeat(count)),
        format!("SELECT 1{}", "+1".repeat(count)),
        format!("SELECT 1{}", "::int".repeat(count)),
        format!("SELECT 1::int{}", "[]".repeat(count)),
        format!("SELECT {}1{}", "(".repeat(count), ")".repeat(count)),
        format!("SELECT {}a", "NOT ".repeat(count)),
        format!("SELECT {}1", "CASE WHEN ".repeat(count)),
        format!("SELECT 1{}", " UNION SELECT 1".repeat(count / 2)),
        format!("SELECT 1 FROM t{}", ", t".repeat(count)),
        format!("SELECT 1{} FROM FROM", "+1".repeat(count)),
        format!("SELECT {}1 +", "CAST(".repeat(100)),
        format!("SELECT 1 FROM {}t +", "(".repeat(100)),
        format!("{}SELECT 1", "EXPLAIN ".repeat(count)),
        format!("{}SELECT 1", "IF 1 THEN ".repeat(200)),
        format!("SELECT 1 FROM t{} +", " JOIN t".repeat(500)),
        format!("SELECT 1 FROM t{}", " JOIN t".repeat(count)),
        format!("SELECT 1{}", ", 1".repeat(count)),
    ] {
        let kind = get_error_kind(&sql);
        assert!(
            matches!(kind, ErrorKind::LimitExceeded | ErrorKind::Syntax),
            "{sql:.50}: {kind:?}"
        );
    }
}

#[test]
fn queries_that_expand_exponentially_are_refused() {
    let nest_subqueries = |depth| {
        format!(
            "{}SELECT 1 FROM t{}",
            "SELECT 1 FROM t WHERE a IN (".repeat(depth),
            ")".repeat(depth)
        )
    };
    let chain_ctes = |body: &str, length: usize| {
        let define =
            |index| format!(", c{} AS ({})", index + 1, body.replace('?', &format!("c{index}")));
        let definitions: String = (0..length).map(define).collect();
        format!("WITH c0 AS (SELECT 1){definitions} SELECT * FROM c{length}")
    };
    for sql in [
        nest_subqueries(13),
        chain_ctes("SELECT (SELECT max(a) FROM ?)", 30),
        chain_ctes("SELECT 1 FROM ? a, ? b", 30),
    ] {
        let error = parse(&sql).expect_err(&sql);
        assert!(error.to_string().contains("expands to over 16384"), "{sql}: {error}");
    }
    for sql in [nest_subqueries(12), chain_ctes("SELECT (SELECT 1) FROM ? JOIN t USING (a)", 100)] {
        assert!(parse(&sql).is_ok(), "{sql}");
    }
}

#[tokio::test]
async fn oversized_function_results_are_refused() {
    for expression in [
        "repeat('xy', 2000000000)",
        "repeat('x', 200000000 + n::int)",
        "lpad('x', 2000000000)",
        "'x'::char(2000000000)",
        "array_repeat(ARRAY[1, 2], 2000000000)",
        "array_resize(ARRAY[1], 2000000000, 1)",
        "range(1, 2000000000)",
        "replace(repeat('x', 100000), 'x', repeat('y', 100000))",
        "array_to_string(range(1, 100000 + n), repeat(',', 100000))",
        r"regexp_replace(repeat('x', 10000 + n::int), '.+', repeat('\&', 100000))",
        "format(repeat('%1$s', 10000), repeat('x', 100000 + n::int))",
        "array_replace(array_repeat('x', 100000 + n), 'x', repeat('y', 100000))",
        &format!("concat_ws(repeat('x', 1000000){})", ", n".repeat(200)),
    ] {
        let sql = format!("SELECT n, {expression} FROM generate_series(1, 2) AS numbers(n)");
        let error = run_query(&create_session(), &sql, &[]).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::LimitExceeded, "{expression}: {error}");
    }
}

#[tokio::test]
async fn constants_count_once_for_each_row_of_a_concatenation() {
    for template in [
        "n || ?",
        "n::text::bytea || ?::bytea",
        "concat(n, ?)",
        "overlay(n::text PLACING ? FROM 1)",
        "ARRAY[n::text, ?]",
        "ARRAY[n::text] || ARRAY[?]",
        "array_append(ARRAY[n::text], ?)",
    ] {
        let expression = template.replace('?', &format!("'{}'", "x".repeat(100_000)));
        let sql = format!("SELECT {expression} FROM generate_series(1, 3000) AS numbers(n)");
        let error = run_query(&create_session(), &sql, &[]).await.map(drop).unwrap_err();
        assert_eq!(error.kind, ErrorKind::LimitExceeded, "{template}: {error}");
    }
}

#[tokio::test]
async fn function_result_that_exceeds_the_free_memory_is_refused() {
    shoal_sql::set_memory_probe(|| Some(200_000_000));
    for (function_name, arguments) in [
        ("repeat", "'x', 250000000"),
        ("split", "repeat('a', 8000000), 'a'"),
        ("regexp_extract_all", "repeat('a', 8000000), 'a'"),
    ] {
        let sql = format!("SELECT {function_name}({arguments}) IS NULL");
        let error = run_query(&create_session(), &sql, &[]).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutOfMemory, "{error}");
        assert!(error.to_string().contains(&format!("{function_name} needs")), "{error}");
    }
}

#[tokio::test]
async fn type_that_grows_with_each_with_query_is_limited() {
    let create_sql = |value: &str, level_count: usize| {
        let format_level = |it| format!(", c{} AS (SELECT {value} AS x FROM c{it})", it + 1);
        let levels = String::from_iter((0..level_count).map(format_level));
        format!("WITH c0 AS (SELECT id AS x FROM freight.shipments){levels} TABLE c{level_count}")
    };
    for (value, level_count) in [("ROW(x, x)", 15), ("ROW(x)", 31), ("ARRAY[x]", 31)] {
        let result = plan_query(&create_session(), &create_sql(value, level_count), &[]).await;
        assert_eq!(result.map(drop).unwrap_err().kind, ErrorKind::LimitExceeded, "{value}");
    }
    plan_query(&create_session(), &create_sql("ROW(x)", 30), &[]).await.unwrap();
}

#[tokio::test]
async fn large_constants_are_not_folded_into_the_plan() {
    let sql = "SELECT repeat('x', 1000000) || status FROM freight.shipments";
    let plan = plan_query(&create_session(), sql, &[]).await.unwrap().plan;
    assert!(physical_plan_to_bytes(plan).unwrap().len() < 10_000);
}

#[test]
fn explain_accepts_a_query_that_starts_with_a_parenthesis() {
    for (sql, expected) in [
        ("EXPLAIN (SELECT 1) UNION (SELECT 2)", false),
        ("EXPLAIN ((VALUES (1)))", false),
        ("EXPLAIN (ANALYZE) (SELECT 1) UNION SELECT 2", true),
    ] {
        let statement = parse(sql).unwrap().remove(0);
        assert!(matches!(statement, Statement::Explain { analyze, .. } if analyze == expected));
    }
}

#[tokio::test]
async fn large_statements_within_the_limits_are_planned() {
    let session = create_session();
    let list = (0..20_000).map(|number| number.to_string()).collect::<Vec<_>>().join(",");
    let sql = format!("SELECT count(*) FROM (VALUES (5), (-5)) t(x) WHERE x IN ({list})");
    assert_eq!(run_query(&session, &sql, &[]).await.unwrap(), [["1"]]);

    let chain: String =
        (0..500).map(|number| format!(" OR id > {number} AND weight < {number}")).collect();
    let depth = MAX_NESTING_DEPTH - 4;
    for sql in [
        format!("SELECT id FROM freight.shipments WHERE false{chain}"),
        format!("SELECT id{} FROM freight.shipments", " + id".repeat(depth)),
        format!("SELECT status{} FROM freight.shipments", "::varchar(1)".repeat(depth)),
        format!("SELECT 1{}", " UNION ALL SELECT 1".repeat(200)),
        format!("{}SELECT 1{}", "SELECT * FROM (".repeat(depth), ") t".repeat(depth)),
    ] {
        plan_query(&session, &sql, &[]).await.unwrap();
    }
}

#[test]
fn query_result_is_a_reattach() {
    let id = QueryId(7);
    let statements =
        parse(&format!("select * from query_result('{id}'); SELECT * FROM query_result($1)"))
            .unwrap();
    let [Statement::Reattach(literal), Statement::Reattach(parameter)] = &statements[..] else {
        panic!()
    };
    assert_eq!(*literal, Reattach::Id(id));
    assert_eq!(parameter.get_query_id(&[id.to_string().into()]).unwrap(), id);
    assert_eq!(get_error_kind("SELECT * FROM query_result('x')"), ErrorKind::UnknownQuery);
    assert!(parse_query("SELECT * FROM query_result($1) LIMIT 1").unwrap().has_tables());
}

#[test]
fn commands_that_drivers_send_are_accepted() {
    let sql = "BEGIN READ ONLY; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED;
        DEALLOCATE ALL; COMMIT; END; ROLLBACK; CLOSE ALL; UNLISTEN *; RESET ALL; DISCARD ALL";
    assert_eq!(parse(sql).unwrap().len(), 10);
    assert!(matches!(
        parse("EXPLAIN (ANALYZE) SELECT 1").unwrap()[..],
        [Statement::Explain { analyze: true, .. }]
    ));
    for (sql, expected) in [
        ("SHOW TRANSACTION ISOLATION LEVEL", "read committed"),
        ("show time zone", "UTC"),
        ("show standard_conforming_strings", "on"),
        ("SHOW shoal.workload_class", "analyst"),
    ] {
        let [Statement::Show { name: Some(name) }] = &parse(sql).unwrap()[..] else {
            panic!("{sql}")
        };
        assert_eq!(create_session().show(name).unwrap().value, expected);
    }
    assert!(!parse_query("WITH t AS (SELECT 1) SELECT * FROM t").unwrap().has_tables());
}

#[test]
fn settings_are_validated_and_reset() {
    let mut session = Session::new("dashboard", "lake");
    session.set_default("TimeZone", "europe/berlin").unwrap();
    apply_settings(
        &mut session,
        "SET shoal.workload_class = analyst; SET statement_timeout TO '1.5s'; SET TIME ZONE 'UTC+3';
         SET shoal.takeover_timeout = off; SET shoal.fragment_cache = off; SET search_path = 'A', b",
    );
    assert_eq!(session.get_workload_class(), WorkloadClass::Analyst);
    assert_eq!(session.get_statement_timeout(), Some(Duration::from_millis(1500)));
    assert_eq!(session.get_takeover_timeout(), None);
    assert_eq!(session.get_time_zone().to_string(), "-03:00");
    assert_eq!(session.get_search_path(), ["A", "b"]);
    assert!(!session.is_fragment_cache_enabled());
    for (name, value) in
        [("timezone", "Mars"), ("statement_timeout", "-1"), ("server_version", "9")]
    {
        assert_eq!(session.set(name, value).unwrap_err().kind, ErrorKind::InvalidParameter);
    }

    apply_settings(&mut session, "RESET ALL");
    assert_eq!(session.get_workload_class(), WorkloadClass::Dashboard);
    assert_eq!(session.get_takeover_timeout(), Some(Duration::from_secs(60)));
    assert_eq!(session.get_time_zone().to_string(), "Europe/Berlin");
}
