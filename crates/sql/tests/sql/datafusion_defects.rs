//! A reproducer on plain DataFusion for each defect that `src/optimize` avoids.
//!
//! Each asserts the wrong outcome, so it fails once an upgrade fixes the defect. A workaround can be
//! removed when all tests of its module fail. `tests/sql` has the right answers.

use arrow::util::display::array_value_to_string;
use datafusion::common::Result;
use datafusion::config::Dialect;
use datafusion::prelude::SessionContext;
use itertools::Itertools;
use shoal_sql::create_session_config;

async fn run_query(sql: &str) -> Result<String> {
    let mut config = create_session_config();
    config.options_mut().optimizer.join_reordering = false;
    config.options_mut().sql_parser.dialect = Dialect::PostgreSQL;
    let context = SessionContext::new_with_config(config);
    let mut rows = Vec::new();
    for batch in context.sql(sql).await?.collect().await? {
        for row in 0..batch.num_rows() {
            let values = batch.columns().iter().map(|column| array_value_to_string(column, row));
            rows.push(values.process_results(|mut values| values.join(" "))?);
        }
    }
    Ok(rows.join("; "))
}

/// Defines a test that `sql` gives exactly `wrong_outcome`, or an error that contains it.
macro_rules! reproduce {
    ($name:ident, $sql:expr, $wrong_outcome:expr) => {
        #[tokio::test]
        async fn $name() {
            match super::run_query($sql).await {
                Ok(rows) => assert_eq!(rows, $wrong_outcome),
                Err(error) => assert!(error.to_string().contains($wrong_outcome), "{error}"),
            }
        }
    };
}

mod sorts {
    reproduce!(
        hash_join_claims_the_order_of_its_build_side,
        "SELECT DISTINCT b.k, a.v
         FROM (SELECT * FROM (VALUES (7, 1), (7, 2)) t (k, v) ORDER BY v LIMIT 9) a
         JOIN (SELECT * FROM (VALUES (7), (7)) t (k) ORDER BY k LIMIT 9) b ON a.k = b.k",
        "7 1; 7 2; 7 1; 7 2"
    );
    reproduce!(
        window_is_evaluated_backwards,
        "SELECT array_agg(k) OVER (ORDER BY k), rank() OVER (ORDER BY k DESC)
         FROM (VALUES (1), (2)) t (k) ORDER BY k",
        "[1] 2; [2, 1] 1"
    );
    reproduce!(
        running_maximum_claims_that_nulls_are_last,
        "SELECT k, max(v) OVER (ORDER BY k) FROM (VALUES (1, NULL), (2, 5)) t (k, v) ORDER BY 2",
        "1 ; 2 5"
    );
    reproduce!(
        moving_count_claims_to_be_sorted,
        "SELECT count(*) OVER (PARTITION BY k ORDER BY v ROWS 1 PRECEDING)
         FROM (VALUES (1, 1), (1, 2), (2, 1)) t (k, v) ORDER BY 1",
        "1; 2; 1"
    );
    reproduce!(
        projection_claims_the_wrong_key,
        "SELECT rank() OVER (ORDER BY n), k
         FROM (SELECT k, count(*) AS n FROM (VALUES (2), (3), (1)) t (k) GROUP BY k) ORDER BY 1, 2",
        "1 2; 1 3; 1 1"
    );
    reproduce!(
        filter_claims_that_both_zeros_are_one_constant,
        "SELECT x::text FROM (VALUES ('0'::double), ('-0'::double)) t (x) WHERE x = 0 ORDER BY 1",
        "0.0; -0.0"
    );
    reproduce!(
        sort_that_an_aggregate_observes_is_removed,
        "SELECT array_agg(k) FROM (SELECT * FROM (VALUES (2), (1)) t (k) ORDER BY k)",
        "[2, 1]"
    );
}

mod removed_rules {
    reproduce!(
        statistics_answer_an_aggregate_with_a_filter,
        "SELECT count(*) FILTER (WHERE n > 5) FROM (SELECT count(*) AS n FROM (SELECT 1))",
        "does not match with the projection expression"
    );
    reproduce!(
        limit_removes_groups_below_a_window,
        "SELECT max(k) AS m, count(*) OVER () FROM (VALUES (1), (2), (3)) t (k)
         GROUP BY k ORDER BY m DESC NULLS LAST LIMIT 1",
        "3 1"
    );
}

mod dependencies {
    reproduce!(
        undetermined_column_becomes_a_group_key,
        "SELECT k, sum(n) FROM (
             SELECT k, v, count(*) AS n FROM (SELECT k FROM (VALUES (1)) t (k) GROUP BY k)
             JOIN (VALUES (1, 1), (1, 2)) u (j, v) ON j = k GROUP BY k, v)
         GROUP BY k HAVING v + sum(n) > 0",
        "1 1; 1 1"
    );
    reproduce!(
        key_of_a_join_input_determines_all_group_keys,
        "SELECT DISTINCT k FROM (
             SELECT k, v, count(*) FROM (SELECT k FROM (VALUES (1)) t (k) GROUP BY k)
             JOIN (VALUES (1, 1), (1, 2)) u (j, v) ON j = k GROUP BY k, v)",
        "1; 1"
    );
}

mod string_agg {
    reproduce!(
        two_orders_conflict,
        "SELECT string_agg(s, ',' ORDER BY s), string_agg(s, ',' ORDER BY k)
         FROM (VALUES ('a', 2), ('b', 1)) t (s, k)",
        "Conflicting ordering requirements"
    );
}

mod join_keys {
    reproduce!(
        key_has_the_name_of_a_group_key,
        "SELECT k, k % 4 FROM (VALUES (1)) t (k) GROUP BY k, k % 4
         HAVING EXISTS (SELECT 1 FROM (VALUES (1)) u (j) WHERE j = t.k % 4)",
        "Projections require unique expression names"
    );
}

mod null_equal_joins {
    reproduce!(
        equality_matches_two_nulls,
        "SELECT count(*) FROM (
             SELECT x, y FROM (VALUES (1, NULL::int)) a (k, x)
             JOIN (VALUES (1, NULL::int)) b (j, y) ON k IS NOT DISTINCT FROM j) t
         WHERE x = y",
        "1"
    );
}

mod filter_pushdown {
    reproduce!(
        condition_moves_below_a_total,
        "SELECT * FROM (SELECT 2 AS c, count(*) FROM (VALUES (1), (2)) t (k)) WHERE c = 1",
        "2 0"
    );
}

mod projection_pushdown {
    reproduce!(
        projection_moves_below_a_filter_with_a_projection,
        "SELECT b.k, b.v + b.w FROM (VALUES (1)) a (k) FULL JOIN (VALUES (2, 10, 20)) b (k, v, w)
         ON true WHERE a.k IS DISTINCT FROM 5",
        "does not match with the projection expression"
    );
}

mod nested_unions {
    reproduce!(
        filter_loses_the_qualifier_of_its_column,
        "SELECT count(*) FROM (
             SELECT * FROM (
                 SELECT b.k FROM (VALUES (1)) a (k), (VALUES (2)) b (k) UNION ALL SELECT 3)
             UNION ALL SELECT 4) u
         WHERE k = 2",
        "0"
    );
}

mod sanity_check {
    use std::sync::Arc;

    use arrow::datatypes::{DataType, Field, Schema};
    use datafusion::logical_expr::Operator;
    use datafusion::physical_expr::expressions::{binary, col, lit};
    use datafusion::physical_expr::{EquivalenceProperties, PhysicalSortExpr};

    #[test]
    fn sort_does_not_satisfy_its_own_keys() {
        let fields = ["j", "k"].map(|name| Field::new(name, DataType::Int32, true));
        let schema = Arc::new(Schema::new(fields.to_vec()));
        let [j, k] = ["j", "k"].map(|name| col(name, &schema).unwrap());
        let remainder = binary(Arc::clone(&k), Operator::Modulo, lit(4), &schema).unwrap();
        let mut claims = EquivalenceProperties::new(schema);
        claims.add_equal_conditions(Arc::clone(&remainder), k).unwrap();
        let keys = [j, remainder].map(PhysicalSortExpr::new_default);
        claims.reorder(keys.clone()).unwrap();
        assert!(!claims.ordering_satisfy(keys).unwrap());
    }
}

mod materialized_ctes {
    reproduce!(
        query_with_a_lateral_join_is_inlined,
        "WITH w AS MATERIALIZED (
             SELECT random() AS r FROM (VALUES (1)) a (k),
                 LATERAL (SELECT j FROM (VALUES (1)) b (j) WHERE j = a.k) c)
         SELECT count(*) FROM w JOIN w other ON w.r = other.r",
        "0"
    );
}

mod inferred_conditions {
    reproduce!(
        condition_fails_on_the_other_key,
        "SELECT m FROM (VALUES (0), (1)) a (m), (VALUES (1), (2)) b (n) WHERE m = n AND 6 / n > 2",
        "Divide by zero"
    );
}
