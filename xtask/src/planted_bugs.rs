//! Shows that the simulator catches the bugs that it exists for, by planting each in a copy of the
//! source. A bug whose `original` text no longer occurs is an error, so the list cannot go stale.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const SEED_COUNT: &str = "10000";

struct PlantedBug {
    name: &'static str,
    path: &'static str,
    /// Each is an original text and its replacement.
    edits: &'static [(&'static str, &'static str)],
}

const PLANTED_BUGS: [PlantedBug; 12] = [
    PlantedBug {
        name: "a shared manifest is shown although its write failed",
        path: "crates/scheduler/src/scheduler.rs",
        edits: &[("            if result.is_ok() {", "if true {")],
    },
    PlantedBug {
        name: "a query is committed before its snapshots are confirmed",
        path: "crates/scheduler/src/short_path.rs",
        edits: &[(
            "submission.accept_rule == AcceptRule::IfSlow\n",
            "submission.graph.stages.len() > 0",
        )],
    },
    PlantedBug {
        name: "a query with an accept record gets a shared manifest too",
        path: "crates/scheduler/src/scheduler.rs",
        edits: &[(
            "driver.end_provisional_period(&mut self.context);",
            "if driver.get_held_outcome().is_some() {
                let driver = self.drivers.remove(&query_id).unwrap();
                self.short_path.queue_manifest(&mut self.context, driver);
            } else {
                driver.end_provisional_period(&mut self.context);
            }",
        )],
    },
    PlantedBug {
        name: "a duplicate attempt is counted twice",
        path: "crates/scheduler/src/lease_table/mod.rs",
        edits: &[("if has_enough_rows || stage.has_copy(&tasks) {", "if has_enough_rows {")],
    },
    PlantedBug {
        name: "rows are sent before the commit",
        path: "crates/scheduler/src/driver.rs",
        edits: &[(
            "context.call_ledger(Request::Commit(Box::new(manifest)));",
            "let progress = crate::Progress::Finished(Arc::new(manifest.clone()));
            context.emit(Action::Notify(self.get_query_id(), Ok(progress)));
            context.call_ledger(Request::Commit(Box::new(manifest)));",
        )],
    },
    PlantedBug {
        name: "the manifest is written unconditionally",
        path: "crates/ledger/src/full_store.rs",
        edits: &[(
            "self.store.create_unless_fenced(&key, manifest.encode(), &fence).await?",
            "self.store.put(&key, manifest.encode()).await.map(|()| None)?",
        )],
    },
    PlantedBug {
        name: "a full store deletes files that a driver may still commit",
        path: "crates/ledger/src/unused_files.rs",
        edits: &[("self.fence_drivers(&query, fence_driver).await?", "true")],
    },
    PlantedBug {
        name: "collection ignores the retention",
        path: "crates/ledger/src/collection.rs",
        edits: &[(">= period.get_retention() + DELETION_DELAY", ">= Duration::ZERO")],
    },
    PlantedBug {
        name: "a takeover plans the query on a later snapshot",
        path: "crates/ledger/src/queries.rs",
        edits: &[(
            "decode_body(&keys::format_accept(self.header.query_id), &self.encoded_graph)",
            "let mut graph: QueryGraph =
                decode_body(&keys::format_accept(self.header.query_id), &self.encoded_graph)?;
            for stage in &mut graph.stages {
                let shoal_core::Tasks::Scan(tasks) = &mut stage.tasks else { continue };
                for task in tasks {
                    let old = &task.descriptor;
                    task.descriptor = [&[old[0] + 1], &old[1..]].concat().into();
                }
            }
            Ok(graph)",
        )],
    },
    PlantedBug {
        name: "a lost output is ignored",
        path: "crates/scheduler/src/lease_table/stage.rs",
        edits: &[("self.covered_count -= output.tasks.len();", "")],
    },
    PlantedBug {
        name: "outputs with different fingerprints are mixed",
        path: "crates/scheduler/src/lease_table/stage.rs",
        edits: &[("self.remove_outputs(|_, _| true)", "Vec::new()")],
    },
    PlantedBug {
        name: "a result has outputs of two alternative plans",
        path: "crates/scheduler/src/lease_table/mod.rs",
        // The choice must not be frozen either, or the other plan would hardly ever have outputs.
        edits: &[
            (
                "self.stages[stage as usize].first_row_count",
                "{ let it = &self.stages[stage as usize];
                it.count_rows(it.get_outputs().values()).filter(|_| it.is_complete()) }",
            ),
            (
                "root.is_complete().then(|| locate_outputs(root))",
                "let results = self.stages.iter()
                    .filter(|it| it.fragment_hash == root.fragment_hash);
            root.is_complete().then(|| results.flat_map(locate_outputs).collect())",
            ),
        ],
    },
];

/// The simulator finds these with `--writes`.
const PLANTED_WRITE_BUGS: [PlantedBug; 12] = [
    PlantedBug {
        name: "a failure is stored without aborting its write",
        path: "crates/ledger/src/writes.rs",
        edits: &[("if manifest.header.write.is_some() && !matches!", "if false && !matches!")],
    },
    PlantedBug {
        name: "a request without a reply counts as rejected",
        path: "crates/commit/src/protocol.rs",
        edits: &[(
            "Reply::Uncertain(error) => {\n                self.last_error = Some(error);\n                return Ok(true);\n            }",
            "Reply::Uncertain(error) => Step::Rejection { step_index, error, is_unsent: false },",
        )],
    },
    PlantedBug {
        name: "a request is sent without being recorded",
        path: "crates/commit/src/protocol.rs",
        edits: &[(
            "if !self.history.append_step(request).await? {",
            "if false && !self.history.append_step(request).await? {",
        )],
    },
    PlantedBug {
        name: "a write fails while a request can still apply",
        path: "crates/commit/src/protocol.rs",
        edits: &[(
            "if is_settled && (is_late || !error.kind.is_transient()) {",
            "if is_late || !error.kind.is_transient() {",
        )],
    },
    PlantedBug {
        name: "a snapshot that has expired counts as never committed",
        path: "crates/commit/src/observation.rs",
        edits: &[("        RequestState::Unknown\n", "        RequestState::Overtaken\n")],
    },
    PlantedBug {
        name: "an unknown outcome deletes the files",
        path: "crates/commit/src/unused_files.rs",
        edits: &[("Err(error) if error.kind == ErrorKind::UnknownOutcome => return Ok(None),", "")],
    },
    PlantedBug {
        name: "steps that replace expired ones delete files",
        path: "crates/commit/src/unused_files.rs",
        edits: &[(
            "if !ledger.is_write_step_original(*query_id, *last_step_index).await? {",
            "if false {",
        )],
    },
    PlantedBug {
        name: "the steps alone decide which files are deleted",
        path: "crates/commit/src/unused_files.rs",
        edits: &[("if !names.is_empty() {", "if false {")],
    },
    PlantedBug {
        name: "a request is sent although another node's step won",
        path: "crates/commit/src/protocol.rs",
        edits: &[(
            "if !self.history.append_step(request).await? {",
            "if !self.history.append_step(request).await? && false {",
        )],
    },
    PlantedBug {
        name: "a plan commits under another plan's accept record",
        path: "crates/commit/src/protocol.rs",
        edits: &[("it.plan_id == plan_id", "it.plan_id == plan_id || true")],
    },
    PlantedBug {
        name: "a copy of the ledger commits a write",
        path: "crates/ledger/src/identity.rs",
        edits: &[("actual.version == expected.version", "true")],
    },
    PlantedBug {
        name: "a refusal deletes the manifests of its request",
        path: "crates/commit/src/protocol.rs",
        edits: &[(
            "self.refused_request = sequence_number.zip(Some(prepared));",
            "environment.discard_request(prepared).await;",
        )],
    },
];

/// Plants each bug in turn under `scratch_directory`, and fails unless the simulator reports it.
pub(crate) fn check_planted_bugs(root: &Path, scratch_directory: &Path) -> Result<()> {
    fs::create_dir_all(scratch_directory)?;
    let sources = ["Cargo.toml", "Cargo.lock", "crates", "xtask"].map(|path| root.join(path));
    crate::run_command(Command::new("cp").arg("-R").args(sources).arg(scratch_directory))?;

    let read_bugs = PLANTED_BUGS.into_iter().map(|bug| (bug, None));
    let write_bugs = PLANTED_WRITE_BUGS.into_iter().map(|bug| (bug, Some("--writes")));
    for (PlantedBug { name, path, edits }, flag) in read_bugs.chain(write_bugs) {
        let path = scratch_directory.join(path);
        let source = fs::read_to_string(&path)?;
        let mut edited = source.clone();
        for (original, replacement) in edits {
            ensure!(
                source.matches(original).count() == 1,
                "cannot plant \"{name}\": {} does not hold `{original}` exactly once",
                path.display()
            );
            edited = edited.replace(original, replacement);
        }
        fs::write(&path, edited)?;
        let output = Command::new("cargo")
            .args(["run", "--quiet", "--release", "--package", "shoal-simulator"])
            .args(["--", "--count", SEED_COUNT])
            .args(flag)
            .current_dir(scratch_directory)
            .env("CARGO_TARGET_DIR", scratch_directory.join("target"))
            .output()?;
        fs::write(&path, source)?;

        let stdout = String::from_utf8_lossy(&output.stdout);
        let violation =
            stdout.lines().find(|line| line.starts_with("violation")).with_context(|| {
                format!("not caught: {name}\n{stdout}{}", String::from_utf8_lossy(&output.stderr))
            })?;
        println!("caught: {name}\n  {violation}");
    }
    Ok(())
}
