//! Implements [`TestSwitch::FluctuateMemory`] for scans.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use shoal_core::TestSwitch;
use shoal_scan::ScanContext;

/// Shorter than the decoding of a column, so that limits change in the middle of one.
const MAX_INTERVAL_MICROS: u64 = 2000;
/// Half of all periods of this length have no change, so that entries also survive to be read.
const PERIOD: Duration = Duration::from_millis(100);
const CHANGES_PER_PERIOD: usize = 100;

/// If the switch is on, starts a thread that runs until `scan` is dropped.
pub(crate) fn start_memory_fluctuation(
    scan: &Arc<ScanContext>,
    cache_bytes: u64,
) -> io::Result<()> {
    if !TestSwitch::FluctuateMemory.is_enabled() {
        return Ok(());
    }
    let scan = Arc::downgrade(scan);
    let choose_limit =
        move || cache_bytes >> if rand::random() { 0 } else { rand::random_range(0..32) };
    let change_limits = move || {
        while let Some(scan) = scan.upgrade() {
            for _ in 0..CHANGES_PER_PERIOD {
                scan.set_cache_capacity(choose_limit());
                scan.set_load_limit(choose_limit());
                thread::sleep(Duration::from_micros(rand::random_range(0..MAX_INTERVAL_MICROS)));
            }
            scan.set_cache_capacity(cache_bytes);
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("fluctuation".into()).spawn(change_limits).map(drop)
}
