//! The network of a run with zones: separate hosts on one machine, partitions and byte counters.

mod filter;
mod namespaces;

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

pub use self::filter::PeerBytes;
pub(crate) use self::filter::{PacketFilter, Topology};
pub(crate) use self::namespaces::{BRIDGE_ADDRESS, FIRST_PORT, ZoneNamespaces};
pub use self::namespaces::{PrivateNetwork, ZoneHost};

/// Returns a command that runs `program` in the network `namespace`, or else in this process's.
pub(crate) fn create_command(namespace: Option<&Path>, program: impl AsRef<Path>) -> Command {
    let Some(namespace) = namespace else { return Command::new(program.as_ref()) };
    let mut command = Command::new("nsenter");
    command.arg(format!("--net={}", namespace.display())).arg(program.as_ref());
    command
}

/// Runs `command_line` with `input` as its standard input, and returns its standard output.
fn run_command(namespace: Option<&Path>, command_line: &[&str], input: &str) -> Result<Vec<u8>> {
    let program = command_line[0];
    let mut command = create_command(namespace, program);
    command.args(&command_line[1..]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child =
        command.spawn().with_context(|| format!("--zones needs the program {program}"))?;
    let write_outcome =
        child.stdin.take().context("stdin is not piped")?.write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed ({}): {message}", output.status);
    write_outcome?;
    Ok(output.stdout)
}
