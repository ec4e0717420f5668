//! Decides whether a function may allocate its results for one record batch.
//!
//! Such allocations bypass the query's memory pool, and a failed one aborts the process.

use std::cell::Cell;
use std::sync::OnceLock;

use datafusion::common::Result;
use shoal_core::ErrorKind;

use crate::deadline::check_cancellation;
use crate::error::wrap_error;

/// For the results of one call on one record batch.
pub const MAX_RESULT_BYTES: usize = 256 << 20;
/// A larger constant stays a call. As a literal it would be copied with the plan, and repeated for
/// each of a batch's 8,192 rows without a check.
const MAX_FOLDED_BYTES: usize = MAX_RESULT_BYTES / 8192;
/// A smaller result is not worth a measurement of the free memory.
const MIN_MEASURED_BYTES: usize = 1 << 20;

type MemoryProbe = Box<dyn Fn() -> Option<u64> + Send + Sync>;

static MEMORY_PROBE: OnceLock<MemoryProbe> = OnceLock::new();

thread_local! {
    static LIMIT_BYTES: Cell<usize> = const { Cell::new(MAX_RESULT_BYTES) };
}

/// Makes functions refuse a large result that exceeds `measure_free_bytes()`. Only the first call
/// in a process has an effect.
pub fn set_memory_probe(measure_free_bytes: impl Fn() -> Option<u64> + Send + Sync + 'static) {
    MEMORY_PROBE.get_or_init(|| Box::new(measure_free_bytes));
}

/// While it exists, this thread's limit is [`MAX_FOLDED_BYTES`]. The optimiser leaves a call that
/// fails for execution.
pub struct FoldingLimit {
    previous_bytes: usize,
}

impl FoldingLimit {
    /// Lowers this thread's limit.
    pub fn enter() -> Self {
        Self { previous_bytes: LIMIT_BYTES.replace(MAX_FOLDED_BYTES) }
    }
}

impl Drop for FoldingLimit {
    fn drop(&mut self) {
        LIMIT_BYTES.set(self.previous_bytes);
    }
}

/// Fails if `size_bytes` of results for one record batch exceed the limit.
pub fn check_result_bytes(function_name: &str, size_bytes: usize) -> Result<()> {
    let limit_bytes = LIMIT_BYTES.get();
    if size_bytes > limit_bytes {
        let message = format!(
            "{function_name} would return at least {size_bytes} bytes for one batch of rows; \
             the limit is {limit_bytes}"
        );
        return Err(wrap_error(ErrorKind::LimitExceeded, message));
    }
    Ok(())
}

/// As [`check_result_bytes`], for results that are not allocated yet and must also fit in memory.
pub fn check_allocation(function_name: &str, size_bytes: usize) -> Result<()> {
    check_result_bytes(function_name, size_bytes)?;
    check_free_memory(function_name, size_bytes)
}

/// Checks a result that grows in small steps, once for each [`MIN_MEASURED_BYTES`].
pub(crate) struct GrowingResult {
    function_name: &'static str,
    size_bytes: usize,
    checked_bytes: usize,
}

impl GrowingResult {
    pub(crate) fn new(function_name: &'static str) -> Self {
        Self { function_name, size_bytes: 0, checked_bytes: 0 }
    }

    /// Adds one element of an array of text.
    pub(crate) fn add_text(&mut self, text: &str) -> Result<()> {
        self.add_bytes(size_of::<u128>() + text.len())
    }

    /// Fails as [`check_free_memory`] does for the sum of all `size_bytes`, or if the query has been stopped.
    pub(crate) fn add_bytes(&mut self, size_bytes: usize) -> Result<()> {
        self.size_bytes += size_bytes;
        if self.size_bytes - self.checked_bytes < MIN_MEASURED_BYTES {
            return Ok(());
        }
        self.checked_bytes = self.size_bytes;
        check_free_memory(self.function_name, self.size_bytes).and_then(|()| check_cancellation())
    }
}

/// Fails if the node has no room for twice `size_bytes`.
pub fn check_free_memory(function_name: &str, size_bytes: usize) -> Result<()> {
    if size_bytes >= MIN_MEASURED_BYTES
        && let Some(free_bytes) = MEMORY_PROBE.get().and_then(|measure| measure())
        // A function may build each value in a buffer and then copy it.
        && 2 * size_bytes as u64 > free_bytes
    {
        let message = format!(
            "{function_name} needs twice {size_bytes} bytes for one batch of rows, but the \
             node's memory limit leaves {free_bytes}"
        );
        return Err(wrap_error(ErrorKind::OutOfMemory, message));
    }
    Ok(())
}
