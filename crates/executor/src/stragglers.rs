//! An experiment: with `SHOAL_EXPERIMENT_STRAGGLERS=P`, that share of scan tasks takes 10x longer.

use std::sync::LazyLock;
use std::task::Poll;
use std::time::{Duration, Instant};

use crate::pool::{is_time_slice_over, measure_poll_time};

static PROBABILITY: LazyLock<f64> = LazyLock::new(|| {
    std::env::var("SHOAL_EXPERIMENT_STRAGGLERS").map_or(0.0, |text| text.parse().unwrap_or(0.0))
});

pub(crate) async fn add_stragglers<T>(task_count: usize, compute: impl Future<Output = T>) -> T {
    let (output, compute_time) = measure_poll_time(compute).await;
    let straggler_count = (0..task_count).filter(|_| draw_uniform() < *PROBABILITY).count();
    let mut remaining = compute_time * 9 * straggler_count as u32 / task_count.max(1) as u32;
    let spin = std::future::poll_fn(|context| {
        let start = Instant::now();
        while !remaining.is_zero() && !is_time_slice_over() {}
        remaining = remaining.saturating_sub(start.elapsed());
        if remaining == Duration::ZERO {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    spin.await;
    output
}

fn draw_uniform() -> f64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(0) as f64 / u64::MAX as f64
}
