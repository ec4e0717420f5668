//! Runs the answer checker, a Python program on DuckDB that shares no code with the engine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use crate::output::OutputDirectory;
use crate::process::Process;
use crate::record::get_wall_clock_micros;

const TARGET_SAMPLE_SIZE: usize = 5000;
/// In the target benchmark, each template has at least one in this many answers of the sample.
const TEMPLATE_SAMPLE_DIVISOR: usize = 100;

/// How to start the checker.
#[derive(Clone, Debug, clap::Args)]
pub struct Checker {
    /// The Python that has shoal_check [default: the one that `cargo xtask setup` installs]
    #[arg(long, value_name = "PATH", env = "SHOAL_PYTHON")]
    python: Option<PathBuf>,
    /// Check only this many random answers [default: all; 5000 in the target benchmark]
    #[arg(long, value_name = "N")]
    check_sample: Option<usize>,
    #[arg(skip)]
    min_answers_per_template: usize,
}

/// The outcome of a check.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Verdict {
    /// Whether there were answers, and all that were checked are right.
    pub is_correct: bool,
    /// The limit on the number of checked answers.
    pub sample_size: Option<usize>,
}

impl Checker {
    /// Returns a checker with the sampling rules of the target benchmark, if they apply.
    pub fn adapt_to_benchmark(&self, is_target_benchmark: bool) -> Self {
        let mut checker = self.clone();
        if is_target_benchmark {
            let sample_size = *checker.check_sample.get_or_insert(TARGET_SAMPLE_SIZE);
            checker.min_answers_per_template = sample_size.div_ceil(TEMPLATE_SAMPLE_DIVISOR);
        }
        checker
    }

    /// Fails unless the checker can start, so that a long run does not end unchecked.
    pub async fn verify_installation(&self) -> Result<()> {
        let mut command = self.create_command()?;
        command.args(["-c", "import shoal_check"]);
        let verify = async {
            ensure!(run_to_completion(command).await?, "importing shoal_check failed");
            Ok(())
        };
        verify
            .await
            .context("the checker is not installed: run `cargo xtask setup` or set --python")
    }

    /// Checks one of `shard_count` parts of the answers in `record_path`, and prints the details.
    /// A failure leaves the mismatches and the checker's output in the evidence directory of `output`.
    pub async fn check_answers(
        &self,
        output: &OutputDirectory,
        lake_directory: &Path,
        record_path: &Path,
        shard_index: usize,
        shard_count: usize,
    ) -> Result<Verdict> {
        let mut command = self.create_command()?;
        command.args(["-m", "shoal_check", "--lake"]).arg(lake_directory);
        command.arg("--record").arg(record_path);
        command.arg(format!("--shard={shard_index}/{shard_count}"));
        command.args(self.check_sample.map(|size| format!("--sample={size}")));
        command.arg(format!("--min-per-template={}", self.min_answers_per_template));
        let evidence_directory = output.get_evidence_directory();
        command.arg("--evidence").arg(&evidence_directory);
        let (log_path, command_line) =
            (output.path.join("check.log"), format!("{:?}", command.as_std()));
        let log_file = fs::File::create(&log_path)?;
        command.stdout(log_file.try_clone()?).stderr(log_file);
        let status = Process::spawn(command, &[])?.0.wait_for_exit().await?;
        let log = String::from_utf8_lossy(&fs::read(&log_path)?).into_owned();
        if !status.success() {
            fs::create_dir_all(&evidence_directory)?;
            let path = evidence_directory.join(format!("{}.log", get_wall_clock_micros()));
            fs::write(&path, format!("{command_line}\n{log}{status}\n"))?;
            eprintln!("The check failed ({status}). Its output is saved in {}", path.display());
        }
        print!("{log}");
        Ok(Verdict { is_correct: status.success(), sample_size: self.check_sample })
    }

    fn create_command(&self) -> Result<Command> {
        Ok(Command::new(match &self.python {
            Some(path) => path.clone(),
            // This program is target/<profile>/shoal-bench.
            None => std::env::current_exe()?.with_file_name("../venv/bin/python"),
        }))
    }
}

async fn run_to_completion(command: Command) -> Result<bool> {
    let (process, _) = Process::spawn(command, &[])?;
    Ok(process.wait_for_exit().await?.success())
}
