//! Results that the attempts of the last stage write to the ledger.

use arrow::ipc::reader::StreamReader;
use futures::TryStreamExt;
use shoal_core::ErrorKind;
use shoal_ledger::ResultPart;

use crate::failures::{create_graph, get_error_kind};
use crate::harness::{Cluster, QUERY_ID, StageOutputs, list_strategies};
use crate::tables::Tables;

/// 6,000 rows of 3 kB.
const LARGE_RESULT: &str = "select id, rpad(id::text, 3000, 'p') from orders";

fn start_cluster() -> (Tables, Cluster) {
    (Tables::create_scaled_sample(10), Cluster::start())
}

fn count_uploaded_rows(cluster: &Cluster) -> u64 {
    cluster.result_files.chunks.lock().iter().map(|chunk| chunk.row_count).sum()
}

#[tokio::test]
async fn uploaded_and_fetched_ranges_of_a_sorted_result_keep_their_order() {
    let (tables, mut cluster) = start_cluster();
    // Only the attempts that get one of the long values fill a file.
    let sql = "select id, rpad('', case when id % 3000 between 1500 and 1509 then 300000 else 1 end) \
        from orders order by id";
    let [.., in_ranges] = list_strategies();
    assert_eq!(cluster.check_strategies(&tables, sql, true, &[in_ranges]).await, 6000);
    assert!((1..6000).contains(&count_uploaded_rows(&cluster)));
}

#[tokio::test]
async fn result_has_only_the_files_of_the_winning_attempts() {
    let (tables, mut cluster) = start_cluster();
    let graph = create_graph(&tables, LARGE_RESULT).await;
    cluster.run_next_stage(&graph, &mut StageOutputs::new()).await.unwrap();
    // The outputs are lost, and their files remain.
    cluster.release_query();
    assert_eq!(cluster.run_graph(&graph).await.unwrap().len(), 6000);
    assert!(count_uploaded_rows(&cluster) > 6000);
}

#[tokio::test]
async fn uploaded_output_is_fetched_as_file_names_and_outlives_its_producer() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select rpad(value::text, 3000) from generate_series(1, 2000) t (value)";
    let (graph, mut outputs) = (create_graph(&tables, sql).await, StageOutputs::new());
    cluster.run_next_stage(&graph, &mut outputs).await.unwrap();
    let (location, _) = outputs[0][0];
    let driver = &cluster.executors[(location.holder.0 as usize + 1) % cluster.executors.len()];
    let parts = driver.read_result(QUERY_ID, graph.result_schema.clone(), vec![location]);
    let parts: Vec<_> = parts.try_collect().await.unwrap();
    cluster.release_query();
    let count_rows = |part| {
        let ResultPart::File(file) = part else {
            panic!("rows were sent instead of a file's name")
        };
        let chunk = cluster.result_files.chunks.lock()[file.key.parse::<usize>().unwrap()].clone();
        let batches = StreamReader::try_new(&chunk.ipc[..], None).unwrap();
        batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>()
    };
    assert_eq!(parts.into_iter().map(count_rows).sum::<usize>(), 2000);
    // A driver that had not fetched the names computes the output again.
    let outcome = cluster.finish_graph(&graph, outputs).await;
    assert!(matches!(outcome, Err(shoal_core::AttemptError::InputsLost(_))));
    assert_eq!(cluster.run_graph(&graph).await.unwrap().len(), 2000);
}

#[tokio::test]
async fn name_of_a_discarded_file_reaches_no_driver() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select rpad(value::text, 3000) from generate_series(1, 2000) t (value)";
    let (graph, mut outputs) = (create_graph(&tables, sql).await, StageOutputs::new());
    cluster.run_next_stage(&graph, &mut outputs).await.unwrap();
    let (location, _) = outputs[0][0];
    let holder = &cluster.executors[location.holder.0 as usize];
    assert_eq!(holder.export_output(QUERY_ID, location.attempt_id, u64::MAX), None);
    cluster.result_files.discarded_key.set("0".into()).unwrap();
    for executor in &cluster.executors {
        let mut parts = executor.read_result(QUERY_ID, graph.result_schema.clone(), vec![location]);
        let part = futures::StreamExt::next(&mut parts).await;
        assert!(matches!(part, Some(Err(shoal_core::AttemptError::InputsLost(_)))));
    }
}

#[tokio::test]
async fn failed_upload_fails_the_attempt_with_a_transient_error() {
    let (tables, mut cluster) = start_cluster();
    cluster.result_files.max_count.set(0).unwrap();
    let graph = create_graph(&tables, LARGE_RESULT).await;
    assert_eq!(get_error_kind(cluster.run_graph(&graph).await), ErrorKind::Unavailable);
}

#[tokio::test]
async fn result_that_exceeds_the_limit_fails() {
    let (tables, mut cluster) =
        (Tables::create_scaled_sample(1), Cluster::start_with_memory_limit(1 << 20));
    let graph = create_graph(&tables, "select * from generate_series(1, 100000000)").await;
    assert_eq!(get_error_kind(cluster.run_graph(&graph).await), ErrorKind::LimitExceeded);
    let chunks = cluster.result_files.chunks.lock();
    assert!(chunks.iter().map(|chunk| chunk.ipc.len()).sum::<usize>() <= 8 << 20);
}

#[tokio::test]
async fn batch_of_long_values_is_divided_among_files() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select rpad(value::text, 500000) from generate_series(1, 40) t (value)";
    assert_eq!(cluster.run_graph(&create_graph(&tables, sql).await).await.unwrap().len(), 40);
    assert_eq!(count_uploaded_rows(&cluster), 40);
    assert!(cluster.result_files.chunks.lock().iter().all(|chunk| chunk.ipc.len() < 5 << 20));
}
