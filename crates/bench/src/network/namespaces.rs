//! Zones on one machine: a network namespace for each, on a bridge in a private namespace.

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::run_command;
use crate::process::{Process, unshare_network};

/// The address of the stand-in and the driver, in the range that RFC 2544 reserves for benchmarks.
pub(crate) const BRIDGE_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
pub(crate) const FIRST_PORT: u16 = 10_000;
/// The jumbo frames of cloud networks.
const MTU_BYTES: u32 = 9000;

/// Proof that this process has its own network namespace, so that the machine's is never changed.
pub struct PrivateNetwork(());

impl PrivateNetwork {
    /// Moves this process, which must have only one thread, to new user and network namespaces.
    pub fn enter() -> Result<Self> {
        unshare_network().context("--zones cannot create a network namespace")?;
        Ok(Self(()))
    }
}

/// The namespace in which the nodes of one zone run.
#[derive(Clone, Debug)]
pub struct ZoneHost {
    pub(crate) namespace: PathBuf,
    pub(crate) address: IpAddr,
}

/// The namespaces exist until this value is dropped and their nodes have exited.
#[derive(Default)]
pub(crate) struct ZoneNamespaces {
    pub(crate) hosts: Vec<ZoneHost>,
    owners: Vec<Process>,
}

impl ZoneNamespaces {
    pub(crate) async fn create(_: &PrivateNetwork, zone_count: usize) -> Result<Self> {
        let script = format!(
            "link set lo up
             link add name zones up type bridge
             address add {BRIDGE_ADDRESS}/16 dev zones"
        );
        run_command(None, &["ip", "-batch", "-"], &script)?;
        let mut namespaces = Self::default();
        for index in 0..zone_count as u32 {
            let mut command = Command::new("unshare");
            command
                .args(["--net", "sh", "-c", "echo $$; exec sleep infinity"])
                .stdout(Stdio::piped());
            let (owner, stdout) = Process::spawn(command, &[])?;
            let mut lines = BufReader::new(stdout.context("stdout is not piped")?).lines();
            let pid = lines.next_line().await?.context("unshare exited at start-up")?;
            let script = format!(
                "link add name zone{index} mtu {MTU_BYTES} type veth peer name eth0 mtu {MTU_BYTES} netns {pid}
                 link set zone{index} master zones up"
            );
            run_command(None, &["ip", "-batch", "-"], &script)?;

            let namespace = PathBuf::from(format!("/proc/{pid}/ns/net"));
            let address = Ipv4Addr::from_bits(BRIDGE_ADDRESS.to_bits() + 1 + index).into();
            let script =
                format!("link set lo up\nlink set eth0 up\naddress add {address}/16 dev eth0");
            run_command(Some(&namespace), &["ip", "-batch", "-"], &script)?;
            namespaces.hosts.push(ZoneHost { namespace, address });
            namespaces.owners.push(owner);
        }
        Ok(namespaces)
    }
}
