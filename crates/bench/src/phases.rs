//! The phases of the target run: which fault applies when.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// What `--phases target` stands for.
const TARGET_PHASES: &str =
    "6m@healthy,6m@slow-nodes,6m@spot,5m@zone-silent,2m@recovery,3m@brownout,2m@recovery";
/// The index of the zone that the zone faults apply to.
pub(crate) const FAILED_ZONE: usize = 0;

/// The faults of one phase.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum PhaseKind {
    /// None.
    Healthy,
    /// 5% of the nodes are ten times slower, 1% of store requests too, and one node is killed each minute.
    SlowNodes,
    /// 10% of the nodes are replaced every 2 minutes, with 30 s notice.
    Spot,
    /// All packets to and from one zone are lost.
    ZoneSilent,
    /// The packets from one zone to the other zones are lost.
    ZoneOneWay,
    /// The nodes of one zone are killed, and restarted when the phase ends.
    ZoneKilled,
    /// The nodes of one zone are ten times slower.
    ZoneSlow,
    /// Requests to the lake, the ledger and the catalog take three times as long, and 5% get 503.
    Brownout,
    /// None, but the bounds are those of a fault.
    Recovery,
}

impl PhaseKind {
    pub(crate) fn is_zone_fault(self) -> bool {
        matches!(self, Self::ZoneSilent | Self::ZoneOneWay | Self::ZoneKilled | Self::ZoneSlow)
    }

    pub(crate) fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }
}

/// One period of a run.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Phase {
    pub(crate) kind: PhaseKind,
    /// Counted from the end of the warm-up.
    pub(crate) start: Duration,
    pub(crate) duration: Duration,
}

impl Phase {
    pub(crate) fn get_end(&self) -> Duration {
        self.start + self.duration
    }
}

/// Consecutive phases. The alias makes clap parse one argument into the whole list.
pub(crate) type PhaseList = Vec<Phase>;

pub(crate) fn parse_phases(text: &str) -> Result<PhaseList> {
    let mut phases = PhaseList::new();
    for item in if text == "target" { TARGET_PHASES } else { text }.split(',') {
        let (duration, kind) = item.split_once('@').context("expected target or TIME@KIND")?;
        let duration = humantime::parse_duration(duration)?;
        ensure!(!duration.is_zero(), "TIME must not be zero");
        let kind = PhaseKind::from_str(kind, false).map_err(anyhow::Error::msg)?;
        let start = phases.last().map_or(Duration::ZERO, Phase::get_end);
        phases.push(Phase { kind, start, duration });
    }
    Ok(phases)
}
