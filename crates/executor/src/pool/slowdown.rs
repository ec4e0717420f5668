//! Measures how much CPU time the process gets while its compute threads hold work.
//!
//! The time of its other threads counts as received, because they have priority over the compute
//! threads: a node that reads or plans a lot is busy, not slow.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

/// Spans a period of a typical CPU quota, so that a sample includes the throttled time.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(60);

pub(crate) struct SlowdownMeter {
    sample: Sample,
    busy_count: usize,
    updated_at: Instant,
}

struct Sample {
    /// The total over the compute threads.
    busy_time: Duration,
    /// The time in which any of them held work.
    active_time: Duration,
    cpu_time_at_start: Duration,
}

impl Sample {
    fn start() -> Self {
        Self {
            busy_time: Duration::ZERO,
            active_time: Duration::ZERO,
            cpu_time_at_start: read_process_cpu_time(),
        }
    }

    fn compute_slowdown(&self) -> f32 {
        let cpu_time = read_process_cpu_time() - self.cpu_time_at_start;
        self.busy_time.div_duration_f32(cpu_time.max(Duration::from_micros(1))).max(1.0)
    }
}

impl SlowdownMeter {
    pub(crate) fn new() -> Self {
        Self { sample: Sample::start(), busy_count: 0, updated_at: Instant::now() }
    }

    /// Records that `busy_count` compute threads hold work from `now` on.
    pub(crate) fn set_busy_count(&mut self, now: Instant, busy_count: usize) {
        self.sample.busy_time += (now - self.updated_at) * self.busy_count as u32;
        self.sample.active_time += (now - self.updated_at) * u32::from(self.busy_count > 0);
        (self.busy_count, self.updated_at) = (busy_count, now);
    }

    /// Returns the slowdown since the last sample, once the threads have worked long enough.
    pub(crate) fn take_sample(&mut self) -> Option<f32> {
        (self.sample.active_time >= MIN_SAMPLE_TIME)
            .then(|| std::mem::replace(&mut self.sample, Sample::start()).compute_slowdown())
    }
}

/// Occupies the calling thread for the length of one sample, and returns its slowdown.
pub(crate) fn run_probe() -> f32 {
    let (sample, start) = (Sample::start(), Instant::now());
    while start.elapsed() < MIN_SAMPLE_TIME {
        std::hint::spin_loop();
    }
    Sample { busy_time: start.elapsed(), ..sample }.compute_slowdown()
}

fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).expect("POSIX defines this clock").into()
}
