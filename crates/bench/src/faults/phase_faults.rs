//! The faults of a phase that apply to processes. The network and the stand-in apply the others.

use std::time::Duration;

use super::Fault;
use crate::phases::{Phase, PhaseKind};

/// Shares of the nodes are rounded up.
const SLOW_PERCENT: usize = 5;
const RECLAIMED_PERCENT: usize = 10;
const SLOW_FACTOR: u32 = 10;
const SLOW_PERIOD: Duration = Duration::from_millis(20);
const SLOW_MOVE_INTERVAL: Duration = Duration::from_secs(45);
const KILL_INTERVAL: Duration = Duration::from_mins(1);
const RECLAIM_INTERVAL: Duration = Duration::from_mins(2);
const RECLAIM_NOTICE: Duration = Duration::from_secs(30);

/// Returns each fault with its start time. A phase of under a minute has its kill, or the end of
/// its notice, in its middle.
pub(crate) fn plan_phase_faults(
    phase: &Phase,
    node_count: usize,
    zone_count: usize,
) -> Vec<(Duration, Fault)> {
    let Phase { kind, start, duration } = *phase;
    let (factor, period) = (SLOW_FACTOR, SLOW_PERIOD);
    let count_nodes = |percent: usize| (node_count * percent).div_ceil(100);
    let list_times = |offset: Duration, interval: Duration| {
        let times = (0..).map(move |index| start + offset + interval * index);
        times.take_while(|time| *time < phase.get_end())
    };
    match kind {
        PhaseKind::SlowNodes => {
            let slow_faults = list_times(Duration::ZERO, SLOW_MOVE_INTERVAL).map(|time| {
                let duration = SLOW_MOVE_INTERVAL.min(phase.get_end() - time);
                (
                    time,
                    Fault::Slow { node_count: count_nodes(SLOW_PERCENT), factor, period, duration },
                )
            });
            let kill_times = list_times(KILL_INTERVAL.min(duration) / 2, KILL_INTERVAL);
            let kills = kill_times.map(|time| (time, Fault::Kill { is_replaced: true }));
            slow_faults.chain(kills).collect()
        }
        PhaseKind::Spot => {
            let notice = RECLAIM_NOTICE.min(duration / 2);
            let fault = Fault::Reclaim { node_count: count_nodes(RECLAIMED_PERCENT), notice };
            list_times(Duration::ZERO, RECLAIM_INTERVAL).map(|time| (time, fault)).collect()
        }
        PhaseKind::ZoneKilled => vec![(start, Fault::KillZone { zone_count, duration })],
        PhaseKind::ZoneSlow => {
            vec![(start, Fault::SlowZone { zone_count, factor, period, duration })]
        }
        PhaseKind::Healthy
        | PhaseKind::ZoneSilent
        | PhaseKind::ZoneOneWay
        | PhaseKind::Brownout
        | PhaseKind::Recovery => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::victims::choose_victims;
    use crate::phases::parse_phases;

    #[test]
    fn the_target_run_has_its_documented_faults() {
        let phases = parse_phases("target").unwrap();
        assert_eq!(phases.last().unwrap().get_end(), Duration::from_mins(30));
        let plan = Vec::from_iter(phases.iter().flat_map(|it| plan_phase_faults(it, 24, 3)));
        let list_seconds = |is_selected: fn(&Fault) -> bool| {
            Vec::from_iter(plan.iter().filter(|it| is_selected(&it.1)).map(|it| it.0.as_secs()))
        };
        let kill_seconds = list_seconds(|it| matches!(it, Fault::Kill { .. }));
        assert_eq!(kill_seconds, [390, 450, 510, 570, 630, 690]);
        assert_eq!(list_seconds(|it| matches!(it, Fault::Slow { node_count: 2, .. })).len(), 8);
        let reclaim_seconds =
            list_seconds(|it| *it == Fault::Reclaim { node_count: 3, notice: RECLAIM_NOTICE });
        assert_eq!(reclaim_seconds, [720, 840, 960]);
    }

    #[test]
    fn a_zone_fault_applies_to_all_nodes_of_one_zone() {
        let plan = plan_phase_faults(&parse_phases("1m@zone-killed").unwrap()[0], 7, 3);
        assert_eq!(choose_victims(&plan, 7, 1).unwrap(), [[0, 3, 6]]);
    }
}
