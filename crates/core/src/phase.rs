//! What a query's attempts on one node are doing. Only monitoring reads it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// A step of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptPhase {
    /// It waits until other attempts have released memory.
    AwaitingMemory,
    /// It reads from the object store, or fetches from peers.
    LoadingInput,
    /// It runs on a compute thread, or is queued for one.
    Computing,
}

impl AttemptPhase {
    /// In the order of their discriminants.
    pub const ALL: [Self; 3] = [Self::AwaitingMemory, Self::LoadingInput, Self::Computing];
}

/// The number of attempts in each [`AttemptPhase`].
#[derive(Debug, Default)]
pub(crate) struct PhaseCounts([AtomicU32; AttemptPhase::ALL.len()]);

impl PhaseCounts {
    pub(crate) fn enter_phase(&self, phase: AttemptPhase) -> PhaseGuard<'_> {
        self.0[phase as usize].fetch_add(1, Relaxed);
        PhaseGuard { counts: self, phase }
    }

    pub(crate) fn get_counts(&self) -> [u32; AttemptPhase::ALL.len()] {
        self.0.each_ref().map(|count| count.load(Relaxed))
    }
}

/// Counts one attempt in a phase until it is dropped.
#[must_use]
pub struct PhaseGuard<'a> {
    counts: &'a PhaseCounts,
    phase: AttemptPhase,
}

impl PhaseGuard<'_> {
    /// Moves the attempt to `phase`.
    pub fn set_phase(&mut self, phase: AttemptPhase) {
        *self = self.counts.enter_phase(phase);
    }
}

impl Drop for PhaseGuard<'_> {
    fn drop(&mut self) {
        self.counts.0[self.phase as usize].fetch_sub(1, Relaxed);
    }
}
