//! An nftables table on each host, which counts the bytes from nodes and drops packets.
//!
//! Packets are dropped where they arrive, so the sender gets no error. Only the run's own addresses
//! and ports are affected, and a partition expires in the kernel even if this process is killed.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use super::run_command;
use crate::nodes::NodeInfo;
use crate::phases::{FAILED_ZONE, Phase, PhaseKind};

const TABLE: &str = "ip shoal_bench";
/// The ports above those of the initial nodes that are reserved for replacements.
const REPLACEMENT_PORT_COUNT: u16 = 1000;

/// The bytes that nodes have received from nodes, with IP headers.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct PeerBytes {
    /// From the receiver's own zone.
    pub same_zone: u64,
    /// From other zones.
    pub cross_zone: u64,
}

/// The addresses and ports of a run.
#[derive(Clone)]
pub(crate) struct Topology {
    addresses_by_zone: Vec<BTreeSet<IpAddr>>,
    /// Its machine also runs the driver.
    stand_in: SocketAddr,
    node_ports: (u16, u16),
}

impl Topology {
    /// `nodes` has all nodes of the cluster, in the order of their indexes.
    pub(crate) fn new(nodes: &[NodeInfo], zone_count: usize, stand_in: SocketAddr) -> Result<Self> {
        let sockets: Vec<SocketAddr> = nodes.iter().map(|node| node.pg.parse()).try_collect()?;
        let list_addresses =
            |zone| sockets.iter().skip(zone).step_by(zone_count).map(SocketAddr::ip).collect();
        let addresses_by_zone: Vec<BTreeSet<_>> = (0..zone_count).map(list_addresses).collect();
        let mut addresses = addresses_by_zone.iter().flatten().copied().chain([stand_in.ip()]);
        ensure!(
            addresses.clone().all_unique() && !addresses.any(|address| address.is_loopback()),
            "the zones have the addresses {addresses_by_zone:?} and the stand-in has {stand_in}: \
             --zones needs separate machines for each, and no loopback address"
        );
        let ports = sockets.iter().map(SocketAddr::port).minmax().into_option();
        let (first_port, last_port) = ports.context("nodes is empty")?;
        let node_ports = (first_port, last_port.saturating_add(REPLACEMENT_PORT_COUNT));
        Ok(Self { addresses_by_zone, stand_in, node_ports })
    }

    fn list_other_addresses(&self, zone: usize) -> impl Iterator<Item = IpAddr> {
        let addresses = self.addresses_by_zone.iter().flatten().copied();
        addresses.filter(move |address| !self.addresses_by_zone[zone].contains(address))
    }

    /// Lists the senders whose packets do not reach `zone`, or the stand-in's machine for `None`.
    fn list_blocked_addresses(&self, zone: Option<usize>, kind: PhaseKind) -> Vec<IpAddr> {
        match (kind, zone) {
            (PhaseKind::ZoneSilent, Some(FAILED_ZONE)) => {
                self.list_other_addresses(FAILED_ZONE).chain([self.stand_in.ip()]).collect()
            }
            (PhaseKind::ZoneOneWay, None | Some(FAILED_ZONE)) => Vec::new(),
            (PhaseKind::ZoneSilent | PhaseKind::ZoneOneWay, _) => {
                self.addresses_by_zone[FAILED_ZONE].iter().copied().collect()
            }
            _ => Vec::new(),
        }
    }
}

/// The table of one host. Dropping it removes the table.
pub(crate) struct PacketFilter {
    topology: Topology,
    zone: Option<usize>,
    namespace: Option<PathBuf>,
}

impl PacketFilter {
    /// Installs the filter of a host in `zone`, or of the stand-in's machine for `None`.
    pub(crate) async fn install(
        topology: &Topology,
        zone: Option<usize>,
        namespace: Option<PathBuf>,
    ) -> Result<Self> {
        let (first_port, last_port) = topology.node_ports;
        let mut script = format!(
            "add table {TABLE}
             delete table {TABLE}
             table {TABLE} {{
                 counter same_zone {{}}
                 counter cross_zone {{}}
                 set blocked {{ type ipv4_addr; flags timeout; }}
                 set ports {{
                     type inet_service; flags interval; auto-merge
                     elements = {{ {}, {first_port}-{last_port} }}
                 }}
                 chain run {{ ip saddr @blocked drop; }}
                 chain input {{
                     type filter hook input priority 0
                     meta l4proto {{ tcp, udp }} th dport @ports goto run
                     meta l4proto {{ tcp, udp }} th sport @ports goto run
                 }}
             }}\n",
            topology.stand_in.port(),
        );
        for (index, addresses) in topology.addresses_by_zone.iter().enumerate() {
            let counter = if Some(index) == zone { "same_zone" } else { "cross_zone" };
            let addresses = addresses.iter().join(", ");
            script += &format!(
                "add rule {TABLE} run ip saddr {{ {addresses} }} counter name {counter}\n"
            );
        }
        let filter = Self { topology: topology.clone(), zone, namespace };
        filter.run_script(script).await?;
        Ok(filter)
    }

    /// Applies the partitions of `phases`, whose times count from `start`, and resets the counters then.
    pub(crate) async fn follow_phases(&self, phases: &[Phase], start: Instant) -> Result<()> {
        sleep_until(start).await;
        self.run_script(format!("reset counters table {TABLE}")).await?;
        for phase in phases {
            let addresses = self.topology.list_blocked_addresses(self.zone, phase.kind);
            if !addresses.is_empty() {
                let millis = phase.duration.as_millis();
                let elements =
                    addresses.iter().map(|it| format!("{it} timeout {millis}ms")).join(", ");
                sleep_until(start + phase.start).await;
                self.run_script(format!(
                    "flush set {TABLE} blocked\nadd element {TABLE} blocked {{ {elements} }}"
                ))
                .await?;
            }
        }
        Ok(())
    }

    /// Blocks while `nft` runs.
    pub(crate) fn read_counters(&self) -> Result<PeerBytes> {
        let read_counter = |name| {
            let command_line = ["nft", "--json", &format!("list counter {TABLE} {name}")];
            let output = run_command(self.namespace.as_deref(), &command_line, "")?;
            let document: Value = serde_json::from_slice(&output)?;
            document["nftables"][1]["counter"]["bytes"].as_u64().context("nft printed no counter")
        };
        Ok(PeerBytes {
            same_zone: read_counter("same_zone")?,
            cross_zone: read_counter("cross_zone")?,
        })
    }

    async fn run_script(&self, script: String) -> Result<()> {
        let (namespace, script) = (self.namespace.clone(), script + "\n");
        let run = move || run_command(namespace.as_deref(), &["nft", "--file", "-"], &script);
        spawn_blocking(run).await?.map(drop)
    }
}

impl Drop for PacketFilter {
    fn drop(&mut self) {
        let command_line = ["nft", &format!("delete table {TABLE}")];
        if let Err(error) = run_command(self.namespace.as_deref(), &command_line, "") {
            eprintln!("warning: cannot remove the packet filter: {error:#}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_topology(hosts: [&str; 4]) -> Result<Topology> {
        let nodes =
            hosts.map(|host| NodeInfo { pg: format!("{host}:10000"), ..Default::default() });
        Topology::new(&nodes, 3, "198.18.0.9:9000".parse()?)
    }

    #[test]
    fn a_silent_zone_is_cut_off_in_both_directions_and_a_one_way_zone_in_one() {
        let topology = create_topology(["198.18.0.1", "198.18.0.2", "198.18.0.3", "198.18.0.4"]);
        let topology = topology.unwrap();
        let list_blocked_hosts = |kind| {
            [Some(0), Some(1), None].map(|zone| {
                topology
                    .list_blocked_addresses(zone, kind)
                    .iter()
                    .join(" ")
                    .replace("198.18.0.", "")
            })
        };
        assert_eq!(list_blocked_hosts(PhaseKind::ZoneSilent), ["2 3 9", "1 4", "1 4"]);
        assert_eq!(list_blocked_hosts(PhaseKind::ZoneOneWay), ["", "1 4", ""]);
        assert_eq!(list_blocked_hosts(PhaseKind::ZoneKilled), ["", "", ""]);
    }

    #[test]
    fn refuses_shared_and_loopback_addresses() {
        for host in ["198.18.0.2", "198.18.0.9", "127.0.0.1"] {
            assert!(create_topology(["198.18.0.1", "198.18.0.2", "198.18.0.3", host]).is_err());
        }
    }
}
