//! Measures how much CPU time the compute threads get while they hold work.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;

/// Spans several periods of a CPU quota, so that a sample includes the throttled time.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(150);

/// Totals over the compute threads since the last sample.
#[derive(Default)]
pub(crate) struct SlowdownMeter(Mutex<Usage>);

#[derive(Default)]
struct Usage {
    elapsed: Duration,
    cpu_time: Duration,
}

impl Usage {
    fn measure(work: impl FnOnce()) -> Self {
        let (start, cpu_start) = (Instant::now(), read_thread_cpu_time());
        work();
        Self { cpu_time: read_thread_cpu_time() - cpu_start, elapsed: start.elapsed() }
    }

    fn compute_slowdown(&self) -> f32 {
        self.elapsed.div_duration_f32(self.cpu_time.max(Duration::from_micros(1))).max(1.0)
    }
}

impl SlowdownMeter {
    /// Runs one time slice, and returns its length.
    pub(crate) fn measure_slice(&self, work: impl FnOnce()) -> Duration {
        let slice = Usage::measure(work);
        let mut total = self.0.lock();
        total.elapsed += slice.elapsed;
        total.cpu_time += slice.cpu_time;
        slice.elapsed
    }

    pub(crate) fn take_sample(&self) -> Option<f32> {
        let mut total = self.0.lock();
        (total.elapsed >= MIN_SAMPLE_TIME).then(|| std::mem::take(&mut *total).compute_slowdown())
    }
}

/// Occupies the calling thread for the length of one sample, and returns its slowdown.
pub(crate) fn run_probe() -> f32 {
    let start = Instant::now();
    let spin = || {
        while start.elapsed() < MIN_SAMPLE_TIME {
            std::hint::spin_loop();
        }
    };
    Usage::measure(spin).compute_slowdown()
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("POSIX defines this clock").into()
}
