//! Packs the release binaries with their documentation.

use std::env::consts::{ARCH, OS};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::run_command;

const PROGRAMS: [&str; 3] = ["shoal", "shoal-bench", "shoal-store"];
const DOCUMENTS: [&str; 6] =
    ["README.md", "ARCHITECTURE.md", "CHANGELOG.md", "LICENSE", "docs", "deploy"];

/// Returns the path of the archive, beside which it writes a checksum. The programs must be built.
pub(crate) fn create_archive(root: &Path, target_directory: &Path) -> Result<PathBuf> {
    let name = format!("shoal-{}-{ARCH}-{OS}", env!("CARGO_PKG_VERSION"));
    let output_directory = target_directory.join("dist");
    let staging_directory = output_directory.join(&name);
    if output_directory.exists() {
        fs::remove_dir_all(&output_directory)?;
    }
    fs::create_dir_all(staging_directory.join("bin"))?;
    for program in PROGRAMS {
        let source = target_directory.join("release").join(program);
        let destination = staging_directory.join("bin").join(program);
        run_command(Command::new("strip").arg("-o").args([destination, source]))?;
    }
    let mut copy = Command::new("cp");
    run_command(copy.arg("-R").args(DOCUMENTS).arg(&staging_directory).current_dir(root))?;

    let archive = format!("{name}.tar.gz");
    let mut pack = Command::new("tar");
    pack.args(["--owner=0", "--group=0", "--sort=name", "-czf", &archive, &name]);
    run_command(pack.current_dir(&output_directory))?;
    let checksum = File::create(output_directory.join(format!("{archive}.sha256")))?;
    let mut hash = Command::new("sha256sum");
    run_command(hash.arg(&archive).stdout(checksum).current_dir(&output_directory))?;
    fs::remove_dir_all(staging_directory)?;
    Ok(output_directory.join(archive))
}
