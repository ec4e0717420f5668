//! These tests run on Tokio's paused clock, so their durations are exact.

use std::cell::Cell;

use futures::future::{join_all, pending};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_core::{Error, ErrorKind};

use super::*;
use crate::permits::RESERVE_SHARE_COUNT;

/// Runs one operation whose nth request behaves as `respond(n)`, and counts its requests.
async fn run_operation<F: Future<Output = Result<()>>>(
    policy: &Policy,
    class: RequestClass,
    respond: impl Fn(usize) -> F,
) -> (Result<()>, usize) {
    let request_count = Cell::new(0);
    let result =
        policy.run(class, || respond(request_count.replace(request_count.get() + 1))).await;
    (result, request_count.get())
}

async fn succeed_after(delay: Duration) -> Result<()> {
    sleep(delay).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn second_hedge_rescues_two_stalled_requests() {
    let start = Instant::now();
    let respond = |index| succeed_after(Duration::from_secs(if index < 2 { 9 } else { 0 }));
    let outcome = run_operation(&Policy::new(true), RequestClass::Metadata, respond).await;
    assert_eq!(outcome, (Ok(()), 3));
    assert_eq!(start.elapsed(), INITIAL_P95 * 3);
}

#[tokio::test(start_paused = true)]
async fn throttled_hedges_of_a_stalled_request_are_retried() {
    let start = Instant::now();
    let respond = |index| async move {
        match index {
            0 => pending().await,
            1..5 => Err(Error::new(ErrorKind::Unavailable, "429")),
            _ => Ok(()),
        }
    };
    let outcome = run_operation(&Policy::new(true), RequestClass::Metadata, respond).await;
    assert_eq!(outcome, (Ok(()), 6));
    assert!(start.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn budget_limits_hedges_when_every_request_is_slow() {
    const OPERATION_COUNT: usize = 5000;
    let policy = Policy::new(true);
    let respond = |_| succeed_after(Duration::from_secs(1));
    let operations =
        (0..OPERATION_COUNT).map(|_| run_operation(&policy, RequestClass::Metadata, respond));
    let request_count: usize = join_all(operations).await.iter().map(|(_, count)| count).sum();
    let hedge_count = request_count - OPERATION_COUNT;
    assert!((100..=100 + OPERATION_COUNT / 10).contains(&hedge_count), "{hedge_count}");
}

#[tokio::test(start_paused = true)]
async fn transient_errors_are_retried_until_the_deadline() {
    let start = Instant::now();
    let error = Error::new(ErrorKind::Unavailable, "503");
    let respond = |_| std::future::ready(Err(error.clone()));
    let (result, _) = run_operation(&Policy::new(true), RequestClass::List, respond).await;
    assert_eq!(result, Err(error));
    assert!(
        (RETRY_DURATION..=RETRY_DURATION + shoal_retry::MAX_BACKOFF * 2).contains(&start.elapsed())
    );
}

/// Starts an operation every `interval`, and returns the outcome of each and when it ended.
async fn run_load(
    operation_count: u32,
    interval: Duration,
    is_failing: impl Fn(Duration) -> bool,
) -> Vec<(Result<()>, usize, Duration)> {
    let (policy, start, is_failing) = (&Policy::new(true), Instant::now(), &is_failing);
    let respond = |_| async move {
        sleep(Duration::from_millis(20)).await;
        match is_failing(start.elapsed()) {
            true => Err(Error::new(ErrorKind::Unavailable, "503")),
            false => Ok(()),
        }
    };
    join_all((0..operation_count).map(|index| async move {
        sleep(interval * index).await;
        let (result, count) = run_operation(policy, RequestClass::Range(1024), respond).await;
        (result, count, start.elapsed())
    }))
    .await
}

#[tokio::test(start_paused = true)]
async fn outage_gets_under_twice_the_requests_and_fails_operations_within_ten_seconds() {
    let interval = Duration::from_millis(20);
    let outcomes = run_load(3000, interval, |_| true).await;
    let request_count: usize = outcomes.iter().map(|(_, count, _)| count).sum();
    assert!(request_count < 2 * outcomes.len(), "{request_count}");
    for (index, (result, _, ended_at)) in (0..).zip(outcomes) {
        assert!(result.is_err() && ended_at - interval * index < Duration::from_secs(10));
    }
}

#[tokio::test(start_paused = true)]
async fn operations_outlast_a_short_outage_that_exhausts_the_budget() {
    let outage = Duration::from_secs(4);
    for (result, _, ended_at) in run_load(500, Duration::ZERO, |time| time < outage).await {
        assert!(result.is_ok() && ended_at < outage + Duration::from_secs(2), "{ended_at:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn service_that_fails_half_of_its_requests_fails_no_operation() {
    let generator = parking_lot::Mutex::new(StdRng::seed_from_u64(1));
    let is_failing = |_| generator.lock().random_bool(0.5);
    let outcomes = run_load(2000, Duration::from_millis(2), is_failing).await;
    assert!(outcomes.iter().all(|(result, ..)| result.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn request_that_fails_after_the_deadline_is_still_retried() {
    let respond = |index| async move {
        sleep(RETRY_DURATION * 2).await;
        if index == 0 { Err(Error::new(ErrorKind::Unavailable, "reset")) } else { Ok(()) }
    };
    let outcome = run_operation(&Policy::new(false), RequestClass::Range(1 << 30), respond).await;
    assert_eq!(outcome, (Ok(()), 2));
}

#[tokio::test(start_paused = true)]
async fn permanent_errors_are_not_retried() {
    let error = Error::new(ErrorKind::MissingFile, "404");
    let respond = |_| std::future::ready(Err(error.clone()));
    let outcome = run_operation(&Policy::new(true), RequestClass::Metadata, respond).await;
    assert_eq!(outcome, (Err(error), 1));
}

#[tokio::test(start_paused = true)]
async fn small_reads_do_not_queue_behind_bulk_reads() {
    let policy = Policy::new(false);
    let bulk_reads = (0..MAX_CONCURRENT_BULK_READS * 2)
        .map(|_| run_operation(&policy, RequestClass::Range(8 << 20), |_| pending()));
    let small_read = async {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(policy.bulk_permits.shared_permits.available_permits(), 0);
        run_operation(&policy, RequestClass::Range(1024), |_| succeed_after(Duration::ZERO)).await
    };
    tokio::select! {
        _ = join_all(bulk_reads) => panic!("a pending request completed"),
        outcome = small_read => assert_eq!(outcome, (Ok(()), 1)),
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_scope_does_not_delay_another_scope() {
    use RequestClass::{List, Metadata, Range};
    for class in [Metadata, List, Range(1024), Range(8 << 20)] {
        let policy = Policy::new(false);
        let stalled_reads =
            (0..2000).map(|_| policy.run_in_scope("archive", class, pending::<Result<()>>));
        let healthy_reads = async {
            sleep(Duration::from_secs(1)).await;
            let send = || succeed_after(Duration::from_millis(10));
            let reads = (0..100).map(|_| policy.run_in_scope("events", class, send));
            tokio::time::timeout(Duration::from_millis(200), join_all(reads)).await
        };
        tokio::select! {
            _ = join_all(stalled_reads) => panic!("a pending request completed"),
            results = healthy_reads => assert_eq!(results, Ok(vec![Ok(()); 100]), "{class:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrency_is_bounded_and_cancellation_releases_permits() {
    const LIMIT: usize = MAX_CONCURRENT_METADATA_READS;
    let policy = Policy::new(false);
    let cases = [(1, LIMIT + LIMIT / RESERVE_SHARE_COUNT), (1000, 2 * LIMIT)];
    for (scope_count, expected_count) in cases.repeat(2) {
        let request_count = Cell::new(0);
        let send = || {
            request_count.set(request_count.get() + 1);
            pending::<Result<()>>()
        };
        let scopes: Vec<_> = (0..2000).map(|index| (index % scope_count).to_string()).collect();
        let reads = scopes.iter().map(|it| policy.run_in_scope(it, RequestClass::Metadata, send));
        tokio::time::timeout(Duration::from_secs(1), join_all(reads)).await.unwrap_err();
        assert_eq!(request_count.get(), expected_count);
    }
}

#[test]
fn estimate_is_exceeded_by_one_sample_in_twenty() {
    let mut rng = StdRng::seed_from_u64(1);
    let estimate = LatencyEstimate::new(0);
    let mut slower_count = 0;
    for _ in 0..20_000 {
        let sample = Duration::from_micros(rng.random_range(0..400_000));
        slower_count += usize::from(sample > estimate.get_p95());
        estimate.record(sample);
    }
    assert!((950..1050).contains(&slower_count), "{slower_count}");
}
