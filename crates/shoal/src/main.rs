//! The `shoal` command line.

mod cluster;
mod demo;
mod hash_password;
mod node;
mod sql;
mod telemetry;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: shoal_node::Allocator = shoal_node::Allocator;

/// A leaderless distributed SQL engine for Iceberg tables
#[derive(Parser)]
#[command(version = shoal_node::ENGINE_VERSION.as_str())]
enum Command {
    /// Serve dashboards from a generated lake on a local cluster, while nodes slow down and die
    Demo(demo::DemoArguments),
    /// Run one node, until SIGINT or SIGTERM
    Node(Box<node::NodeArguments>),
    /// Start several nodes on this machine, until SIGINT or SIGTERM
    Cluster(cluster::ClusterArguments),
    /// Run SQL on a cluster, interactively or from -c or standard input
    Sql(sql::SqlArguments),
    /// Read a password from the terminal or standard input, and print its password_hash for --config
    HashPassword,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Demo(arguments) => demo::run_demo(arguments),
        Command::Node(arguments) => node::run_node(*arguments),
        Command::Cluster(arguments) => cluster::run_cluster(arguments),
        Command::Sql(arguments) => sql::run_sql(arguments),
        Command::HashPassword => hash_password::print_password_hash(),
    }
}
