//! Lost inputs, errors and cancellation.

use std::time::Duration;

use shoal_core::{
    AttemptError, ErrorKind, NodeId, Priority, QueryGraph, Result, UserKey, WorkloadClass,
};
use shoal_planner::{SplitOptions, split_plan};
use tokio::sync::oneshot;

use crate::harness::{Cluster, QUERY_ID, StageOutputs, create_assignment};
use crate::tables::Tables;

pub(crate) async fn create_graph(tables: &Tables, sql: &str) -> QueryGraph {
    let query = tables.plan_query(sql).await;
    split_plan(query.plan, &query.schema, &SplitOptions::default()).unwrap()
}

pub(crate) fn get_error_kind<T: std::fmt::Debug>(outcome: Result<T, AttemptError>) -> ErrorKind {
    match outcome {
        Err(AttemptError::Failed(error)) => error.kind,
        other => panic!("expected a failure, got {other:?}"),
    }
}

#[tokio::test]
async fn missing_output_is_reported_as_lost() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let graph = create_graph(&tables, "select sum(k) from orders").await;
    let mut outputs = StageOutputs::new();
    cluster.run_next_stage(&graph, &mut outputs).await.unwrap();
    let lost = outputs[0][0].0;
    cluster.executors[lost.holder.0 as usize].remove_output(QUERY_ID, lost.attempt_id);
    for executor in &cluster.executors {
        let outcome =
            executor.run_attempt(create_assignment(&graph, &outputs, vec![0]), || ()).await;
        assert_eq!(outcome, Err(AttemptError::InputsLost(vec![lost])));
    }
}

#[tokio::test]
async fn output_of_an_unreachable_holder_is_reported_as_lost() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let graph = create_graph(&tables, "select sum(k) from orders").await;
    let mut outputs = StageOutputs::new();
    cluster.run_next_stage(&graph, &mut outputs).await.unwrap();
    outputs[0][0].0.holder = NodeId(99);
    let expected = AttemptError::InputsLost(vec![outputs[0][0].0]);
    assert_eq!(cluster.run_next_stage(&graph, &mut outputs).await, Err(expected));
}

#[tokio::test]
async fn error_in_a_shared_build_keeps_its_kind() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let sql = "select 1 from orders join (select 9 / id k from customers) c using (k)";
    let outcome = cluster.run_graph(&create_graph(&tables, sql).await).await;
    assert_eq!(get_error_kind(outcome), ErrorKind::DivisionByZero);
}

/// Each executor has one thread, so the second attempt finishes only if the first yields.
#[tokio::test]
async fn dashboard_preempts_an_endless_query_which_stops_when_dropped() {
    let (tables, cluster) = (Tables::create_sample(), Cluster::start());
    let executor = &cluster.executors[0];
    let short = create_graph(&tables, "select 1").await;
    for sql in [
        "select sum(value % 2) from generate_series(1, 1000000000000000) t (value)",
        "with recursive t (n) as (select 1 union all select n from t) select sum(n) from t",
    ] {
        let mut endless = create_assignment(&create_graph(&tables, sql).await, &vec![], vec![0]);
        endless.priority.class = WorkloadClass::Analyst;
        endless.query_id.0 += 1;
        let endless_id = endless.query_id;
        let (report_loaded, loaded) = oneshot::channel();
        let run_short = async |class| {
            let mut assignment = create_assignment(&short, &vec![], vec![0]);
            assignment.priority = shoal_core::Priority { class, accepted_at_micros: 1 };
            executor.run_attempt(assignment, || ()).await.unwrap().row_count
        };
        let preempt = async {
            loaded.await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
            run_short(WorkloadClass::Dashboard).await
        };
        tokio::select! {
            outcome = executor.run_attempt(endless, || report_loaded.send(()).unwrap()) => {
                panic!("the endless query returned {outcome:?}")
            }
            row_count = preempt => assert_eq!(row_count, 1),
        }
        // A newer query of the same class runs only after the older one has stopped.
        assert_eq!(run_short(WorkloadClass::Analyst).await, 1);
        executor.release_query(endless_id);
    }
}

#[tokio::test]
async fn attempt_that_runs_after_its_release_leaves_nothing_behind() {
    let (tables, cluster) = (Tables::create_sample(), Cluster::start());
    let graph = create_graph(&tables, "select * from orders").await;
    let executor = &cluster.executors[0];
    let attempt = executor.run_attempt(create_assignment(&graph, &vec![], vec![0]), || ());
    cluster.release_query();
    assert!(attempt.await.unwrap().row_count > 0);
    assert_eq!(executor.get_reserved_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn panic_in_planning_is_an_error() {
    let cluster = Cluster::start();
    let priority = Priority { class: WorkloadClass::Analyst, accepted_at_micros: 0 };
    let planning = async { panic!("no such rule") };
    let outcome: Result<()> =
        cluster.executors[0].run_planning(QUERY_ID, priority, UserKey::default(), planning).await;
    let error = outcome.unwrap_err();
    assert_eq!(
        (error.kind, &*error.message),
        (ErrorKind::Internal, "planning panicked: no such rule")
    );
}
