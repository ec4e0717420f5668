//! Measures how much CPU time the process gets while its compute threads hold work.
//!
//! The time of its other threads counts as received, because they have priority over the compute
//! threads: a node that reads or plans a lot is busy, not slow. With more cores than compute threads,
//! most of that time displaces none of them, and can hide a slowdown. [`Slowdown::threads`] allows for that.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

/// Spans a period of a typical CPU quota, so that a sample includes the throttled time.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(60);

/// The time for which the compute threads held work, divided by the CPU time that they got for it.
pub struct Slowdown {
    /// The CPU time is that of the whole process, so brief contention with other programs rarely shows.
    pub process: f32,
    /// Other threads' CPU time counts only by the compute threads' share of the cores.
    pub threads: f32,
}

pub(crate) struct SlowdownMeter {
    /// The compute threads' share of the cores that the process may use.
    core_share: f32,
    sample: Sample,
    busy_count: usize,
    updated_at: Instant,
}

struct Sample {
    /// The total over the compute threads.
    busy_time: Duration,
    /// The time in which any of them held work.
    active_time: Duration,
    /// The length of the slices that have ended, and the CPU time of their threads.
    slice_time: Duration,
    slice_cpu_time: Duration,
    cpu_time_at_start: Duration,
}

impl Sample {
    fn start() -> Self {
        Self {
            busy_time: Duration::ZERO,
            active_time: Duration::ZERO,
            slice_time: Duration::ZERO,
            slice_cpu_time: Duration::ZERO,
            cpu_time_at_start: read_cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID),
        }
    }

    fn compute_slowdown(&self, core_share: f32) -> Slowdown {
        let cpu_time = read_cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID) - self.cpu_time_at_start;
        let displaced_time = cpu_time.saturating_sub(self.slice_cpu_time).mul_f32(core_share);
        let divide_times = |time: Duration, cpu_time: Duration| {
            time.div_duration_f32(cpu_time.max(Duration::from_micros(1))).max(1.0)
        };
        Slowdown {
            process: divide_times(self.busy_time, cpu_time),
            threads: divide_times(self.slice_time, self.slice_cpu_time + displaced_time),
        }
    }
}

impl SlowdownMeter {
    pub(crate) fn new(slot_count: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let core_share = (slot_count as f32 / core_count as f32).min(1.0);
        Self { core_share, sample: Sample::start(), busy_count: 0, updated_at: Instant::now() }
    }

    /// Records a slice that lasted for `elapsed`, in which its thread got `cpu_time`.
    pub(crate) fn record_slice(&mut self, elapsed: Duration, cpu_time: Duration) {
        self.sample.slice_time += elapsed;
        self.sample.slice_cpu_time += cpu_time;
    }

    /// Records that `busy_count` compute threads hold work from `now` on.
    pub(crate) fn set_busy_count(&mut self, now: Instant, busy_count: usize) {
        self.sample.busy_time += (now - self.updated_at) * self.busy_count as u32;
        self.sample.active_time += (now - self.updated_at) * u32::from(self.busy_count > 0);
        (self.busy_count, self.updated_at) = (busy_count, now);
    }

    /// Returns the slowdown since the last sample, once the threads have worked long enough.
    pub(crate) fn take_sample(&mut self) -> Option<Slowdown> {
        (self.sample.active_time >= MIN_SAMPLE_TIME).then(|| {
            std::mem::replace(&mut self.sample, Sample::start()).compute_slowdown(self.core_share)
        })
    }
}

/// Occupies the calling thread for the length of one sample, and returns its slowdown.
pub(crate) fn run_probe() -> f32 {
    let (sample, start) = (Sample::start(), Instant::now());
    while start.elapsed() < MIN_SAMPLE_TIME {
        std::hint::spin_loop();
    }
    Sample { busy_time: start.elapsed(), ..sample }.compute_slowdown(1.0).process
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    read_cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn read_cpu_time(clock_id: ClockId) -> Duration {
    clock_gettime(clock_id).expect("POSIX defines this clock").into()
}
