//! Faults injected with signals, from outside the nodes, which are never told about them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use humantime::parse_duration;
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::launcher::{LocalCluster, Node};
use crate::record::get_wall_clock_micros;

/// Which faults to inject. Times count from the end of the warm-up.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Faults")]
pub struct FaultOptions {
    /// Kill one node at each of these times
    #[arg(long, value_name = "TIMES", value_delimiter = ',', value_parser = parse_duration)]
    pub kill_at: Vec<Duration>,
    /// Kill one node in the middle of every interval of this length, such as 60s
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub kill_every: Option<Duration>,
    /// Start a new node for each killed one
    #[arg(long)]
    pub replace_killed: bool,
    /// Slow this many nodes with a SIGSTOP/SIGCONT duty cycle
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub slow_nodes: usize,
    /// A slow node runs for one part in this many
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(2..))]
    pub slow_factor: u32,
    /// The period of the duty cycle
    #[arg(long, value_name = "TIME", default_value = "20ms", value_parser = parse_duration)]
    pub slow_period: Duration,
    /// When the first nodes turn slow
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_duration)]
    pub slow_from: Duration,
    /// How often other nodes become the slow ones
    #[arg(long, value_name = "TIME", default_value = "45s", value_parser = parse_duration)]
    pub slow_move_every: Duration,
    /// Pause one node at each of these times
    #[arg(long, value_name = "TIMES", value_delimiter = ',', value_parser = parse_duration)]
    pub pause_at: Vec<Duration>,
    /// The length of each pause
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = parse_duration)]
    pub pause_for: Duration,
}

impl FaultOptions {
    /// Returns each fault of a run of length `duration`, with its start time.
    pub fn plan_faults(&self, duration: Duration) -> Result<Vec<(Duration, Fault)>> {
        for time in self.kill_at.iter().chain(&self.pause_at) {
            ensure!(*time < duration, "a fault at {time:?} is past the duration of {duration:?}");
        }
        let list_times = |first: Duration, interval: Duration| {
            ensure!(!interval.is_zero(), "--kill-every and --slow-move-every must not be zero");
            let times = (0..).map(move |index| first + interval * index);
            Ok(times.take_while(move |time| *time < duration))
        };

        let kill = Fault::Kill { is_replaced: self.replace_killed };
        let mut plan: Vec<_> = self.kill_at.iter().map(|&time| (time, kill)).collect();
        if let Some(interval) = self.kill_every {
            plan.extend(list_times(interval / 2, interval)?.map(|time| (time, kill)));
        }
        plan.extend(self.pause_at.iter().map(|&time| (time, Fault::Pause(self.pause_for))));
        if self.slow_nodes > 0 {
            plan.extend(list_times(self.slow_from, self.slow_move_every)?.map(|time| {
                let slow = Fault::Slow {
                    node_count: self.slow_nodes,
                    factor: self.slow_factor,
                    period: self.slow_period,
                    duration: self.slow_move_every.min(duration - time),
                };
                (time, slow)
            }));
        }
        Ok(plan)
    }
}

/// One fault. The injector chooses the nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// SIGKILL.
    Kill {
        /// Whether a new node is started.
        is_replaced: bool,
    },
    /// SIGSTOP, then SIGCONT after this long.
    Pause(Duration),
    /// A SIGSTOP/SIGCONT duty cycle.
    Slow {
        /// How many nodes are slowed.
        node_count: usize,
        /// The nodes run for `period / factor` of each period.
        factor: u32,
        /// The length of one cycle.
        period: Duration,
        /// How long the nodes stay slow.
        duration: Duration,
    },
}

/// Something that was done to nodes, for the report.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FaultEvent {
    /// The wall clock at its start.
    pub time_micros: i64,
    /// `kill`, `replace`, `pause` or `slow`.
    pub action: String,
    /// The indexes of the nodes.
    pub node_indexes: Vec<usize>,
}

/// Injects `plan`, whose times count from `start`, and returns when the last fault has ended.
pub async fn inject_faults(
    cluster: &LocalCluster,
    plan: &[(Duration, Fault)],
    start: Instant,
    seed: u64,
    on_event: impl Fn(FaultEvent),
) -> Result<()> {
    let injector = Injector {
        cluster,
        on_event,
        random: Mutex::new(StdRng::seed_from_u64(seed)),
        last_fault_times: Mutex::default(),
    };
    try_join_all(plan.iter().map(async |&(time, fault)| {
        sleep_until(start + time).await;
        injector.inject_fault(fault, start + time).await
    }))
    .await?;
    Ok(())
}

struct Injector<'a, F> {
    cluster: &'a LocalCluster,
    on_event: F,
    random: Mutex<StdRng>,
    /// When each node's latest fault ends, by node ID.
    last_fault_times: Mutex<HashMap<String, Instant>>,
}

impl<F: Fn(FaultEvent)> Injector<'_, F> {
    async fn inject_fault(&self, fault: Fault, start: Instant) -> Result<()> {
        match fault {
            Fault::Kill { is_replaced } => {
                let victims = self.choose_victims(1, start, Duration::ZERO)?;
                victims[0].process.kill();
                self.report_event("kill", &victims);
                if is_replaced {
                    let replacement = self.cluster.replace_node(victims[0].index).await?;
                    self.report_event("replace", &[replacement]);
                }
            }
            Fault::Pause(duration) => {
                let victims = self.choose_victims(1, start, duration)?;
                send_signals(&victims, Signal::SIGSTOP);
                self.report_event("pause", &victims);
                sleep(duration).await;
                send_signals(&victims, Signal::SIGCONT);
            }
            Fault::Slow { node_count, factor, period, duration } => {
                let victims = self.choose_victims(node_count, start, duration)?;
                self.report_event("slow", &victims);
                let _duty_cycle = DutyCycle::start(victims, period, period / factor);
                sleep_until(start + duration).await;
            }
        }
        Ok(())
    }

    /// Draws running nodes, preferably ones without a fault at `start`. That keeps faults from
    /// masking each other, and makes the slow set move.
    fn choose_victims(
        &self,
        count: usize,
        start: Instant,
        duration: Duration,
    ) -> Result<Vec<Arc<Node>>> {
        let mut nodes = self.cluster.list_nodes();
        nodes.retain(|node| node.process.is_running());
        ensure!(nodes.len() >= count, "a fault needs {count} nodes, but {} run", nodes.len());
        nodes.shuffle(&mut *self.random.lock());
        let mut fault_times = self.last_fault_times.lock();
        nodes.sort_by_key(|node| fault_times.get(&node.info.id).is_some_and(|end| *end >= start));
        nodes.truncate(count);
        fault_times.extend(nodes.iter().map(|node| (node.info.id.clone(), start + duration)));
        Ok(nodes)
    }

    fn report_event(&self, action: &str, nodes: &[Arc<Node>]) {
        (self.on_event)(FaultEvent {
            time_micros: get_wall_clock_micros(),
            action: action.to_owned(),
            node_indexes: nodes.iter().map(|node| node.index).collect(),
        });
    }
}

fn send_signals(nodes: &[Arc<Node>], signal: Signal) {
    nodes.iter().for_each(|node| node.process.send_signal(signal));
}

/// Stops and continues nodes until dropped, and leaves them running. It has its own thread because
/// tokio's timers round up to a millisecond, which is half of a typical run time.
struct DutyCycle {
    is_finished: Arc<AtomicBool>,
}

impl DutyCycle {
    fn start(nodes: Vec<Arc<Node>>, period: Duration, run_time: Duration) -> Self {
        let is_finished = Arc::new(AtomicBool::new(false));
        let duty_cycle = Self { is_finished: is_finished.clone() };
        thread::spawn(move || {
            while !is_finished.load(Ordering::Relaxed) {
                send_signals(&nodes, Signal::SIGSTOP);
                thread::sleep(period - run_time);
                send_signals(&nodes, Signal::SIGCONT);
                thread::sleep(run_time);
            }
        });
        duty_cycle
    }
}

impl Drop for DutyCycle {
    fn drop(&mut self) {
        self.is_finished.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        faults: FaultOptions,
    }

    fn plan_faults(arguments: &str, duration_seconds: u64) -> Result<Vec<(u64, Fault)>> {
        let options = Arguments::parse_from(["test"].into_iter().chain(arguments.split(' ')));
        let plan = options.faults.plan_faults(Duration::from_secs(duration_seconds))?;
        Ok(plan.into_iter().map(|(time, fault)| (time.as_secs(), fault)).collect())
    }

    #[test]
    fn kills_once_in_every_interval() {
        let kill = Fault::Kill { is_replaced: true };
        let plan = plan_faults("--kill-every 60s --replace-killed", 180).unwrap();
        assert_eq!(plan, [(30, kill), (90, kill), (150, kill)]);
    }

    #[test]
    fn moves_the_slow_set_until_the_run_ends() {
        let create_fault = |seconds| Fault::Slow {
            node_count: 2,
            factor: 10,
            period: Duration::from_millis(20),
            duration: Duration::from_secs(seconds),
        };
        let plan = plan_faults("--slow-nodes 2", 60).unwrap();
        assert_eq!(plan, [(10, create_fault(45)), (55, create_fault(5))]);
    }

    #[test]
    fn refuses_faults_that_cannot_happen() {
        assert!(plan_faults("--kill-at 10s,70s", 60).is_err());
        assert!(plan_faults("--kill-every 0s", 60).is_err());
    }
}
