//! What an operator may change about scheduling.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::Duration;

use shoal_core::{Error, ErrorKind};

pub(crate) const DEFAULT_OBJECTIVE: Duration = Duration::from_secs(3);

/// The settings of a [`Scheduler`](crate::Scheduler). All nodes of a cluster should have the same.
#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// Every mechanism is on by default. Switching one off is for measuring what it gains:
    /// `journal/tail-latency.md` has the figures.
    pub disabled_mechanisms: BTreeSet<Mechanism>,
    /// A dashboard query is refused if it or an admitted one would take longer than this.
    pub dashboard_latency_objective: Duration,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            disabled_mechanisms: BTreeSet::new(),
            dashboard_latency_objective: DEFAULT_OBJECTIVE,
        }
    }
}

impl SchedulerOptions {
    /// Returns whether `mechanism` is on.
    pub fn is_enabled(&self, mechanism: Mechanism) -> bool {
        !self.disabled_mechanisms.contains(&mechanism)
    }
}

/// A mechanism that affects latency or cost, and never an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mechanism {
    /// Idle nodes take tasks that wait behind a busy node.
    Stealing,
    /// Late batches are copied to other nodes.
    Speculation,
    /// Slow and silent nodes are detected, get no work and pass their queries on.
    Avoidance,
    /// Secondary replicas cache a dashboard's data, and share its tasks with the primary ones.
    Warming,
    /// A late store request is sent again.
    Hedging,
    /// Tasks overflow from a node that hashing gives more than its share.
    Balancing,
    /// A query runs on one group of a large cluster.
    Grouping,
    /// Queries are refused under overload.
    Admission,
    /// The rows of a hot key are divided among tasks.
    Skew,
}

impl Mechanism {
    const NAMES: [(&str, Self); 9] = [
        ("stealing", Self::Stealing),
        ("speculation", Self::Speculation),
        ("avoidance", Self::Avoidance),
        ("warming", Self::Warming),
        ("hedging", Self::Hedging),
        ("balancing", Self::Balancing),
        ("grouping", Self::Grouping),
        ("admission", Self::Admission),
        ("skew", Self::Skew),
    ];
}

impl FromStr for Mechanism {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let entry = Self::NAMES.into_iter().find(|(name, _)| *name == text);
        entry.map(|(_, mechanism)| mechanism).ok_or_else(|| {
            let names = Self::NAMES.map(|(name, _)| name).join(", ");
            let message = format!("mechanism {text:?} is not one of {names}");
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }
}
