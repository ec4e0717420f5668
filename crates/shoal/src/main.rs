//! The `shoal` command line.

mod cluster;
mod demo;

use clap::Parser;

/// A leaderless distributed SQL engine for Iceberg tables
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Serve dashboards from a generated lake on a local cluster, while nodes slow down and die
    Demo(demo::DemoArguments),
    /// Start several nodes on this machine, until SIGINT or SIGTERM
    Cluster(cluster::ClusterArguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Demo(arguments) => demo::run_demo(arguments),
        Command::Cluster(arguments) => cluster::run_cluster(arguments),
    }
}
