"""The target benchmark on a small lake: its live changes, its sample and its phases."""

import json
import os
import shlex
import shutil
import subprocess
import sys
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest

from shoal_check.check import sample_lines
from shoal_check.history import read_histories
from shoal_check.parquet_reference import ParquetReference

TIMEOUT_SECONDS = 600
LAKE_OPTIONS = ["--mixed", "--shipments=20000", "--days=16", "--files-per-day=4"]
RUN_OPTIONS = [*LAKE_OPTIONS, "--nodes=2", "--zones=2", "--threads=1", "--memory-limit=1GiB"]
RUN_OPTIONS += ["--workload=full", "--warm-up=0s", "--profile=instant", "--timeout=5m"]
RUN_OPTIONS += ["--output=output", f"--python={sys.executable}"]
ROOT = Path(__file__).parents[3]

needs_namespaces = pytest.mark.skipif(
    not all(map(shutil.which, ["nft", "ip", "nsenter", "unshare"]))
    or subprocess.run(["unshare", "--map-root-user", "--net", "true"], check=False).returncode != 0,
    reason="needs nft, ip, nsenter, unshare and user namespaces",
)


def test_upserts_keep_keys_unique_and_compactions_keep_the_rows(binary_directory, tmp_path):
    bench, lake = binary_directory / "shoal-bench", tmp_path / "lake"
    subprocess.run([bench, "generate", "--lake", lake, *LAKE_OPTIONS], check=True)
    subprocess.run([bench, "commit", "--lake", lake, "--target", "--count=35"], check=True)
    histories = read_histories(lake)
    commits = list(map(json.loads, (lake / "commits.jsonl").read_text().splitlines()))

    effects = set()
    with closing(ParquetReference(lake, histories, str(tmp_path), 2)) as reference:
        for name, key in [
            ("shipments", "shipment_id"),
            ("invoices", "shipment_id"),
            ("locations", "location_id"),
        ]:
            table, previous_count, previous_hash = f"freight.{name}", 0, 0
            sql = f"SELECT count(*), count(DISTINCT {key}), sum(hash(t)) FROM {table} t"
            for index, commit in enumerate(it for it in commits if it["table"] == table):
                row_count, key_count, row_hash = reference.run_query(sql, {table: index}).rows[0]
                assert key_count == row_count
                if commit["operation"] == "overwrite" and name != "shipments":
                    assert row_count >= previous_count
                effects.add((name, commit["operation"], row_hash != previous_hash))
                previous_count, previous_hash = row_count, row_hash
    assert {it for it in effects if it[1] == "replace"} == {
        ("shipments", "replace", False),
        ("invoices", "replace", False),
    }
    assert effects >= {(name, "overwrite", True) for name in ("shipments", "invoices", "locations")}
    assert [len(histories[f"freight.{it}"].snapshots) for it in ("shippers", "carriers")] == [3, 3]
    live_files = [it for it in histories["freight.invoices"].files if it.removed_index is None]
    assert len([it for it in live_files if "day=2026-06-29" in it.relative_path]) == 1


def test_sample_is_extended_for_rare_templates():
    templates = dict(enumerate(["common"] * 10_000 + ["rare"] * 60 + ["unique"]))
    sample = sample_lines(templates, 500, 50)
    counts = Counter(templates[line_number] for line_number in set(sample))
    assert (counts["rare"], counts["unique"]) == (50, 1)
    assert 490 <= counts["common"] <= 500


@needs_namespaces
def test_one_machine_runs_the_phases_with_both_kinds_of_partition(binary_directory, tmp_path):
    phases = "4s@brownout,4s@zone-one-way,2s@zone-silent,4s@spot,2s@zone-killed"
    command = [binary_directory / "shoal-bench", "run", "--shoal", binary_directory / "shoal"]
    command += [*RUN_OPTIONS, f"--phases={phases}", "--rate=600", "--disk-cache=64MiB"]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=TIMEOUT_SECONDS)

    report = json.loads((tmp_path / "output/report.json").read_text())
    run = report["run"]
    assert run["is_correct"]
    assert [it["action"] for it in run["faults"] if it["action"] != "replace"] == ["notice", "kill"]
    assert report["phases"][-1]["workloads"].keys() == {"portal", "wallboard", "drilldown"}
    assert run["peer_bytes"]["cross_zone"] > 0
    assert run["store_counters"]["buckets._iceberg.requests.GetObject"] > 0
    assert any(name.endswith("faults.unavailable") for name in run["store_counters"])
    metadata = Path(run["lake_directory"], "freight/carriers/metadata/v8000.metadata.json")
    assert len(json.loads(metadata.read_text())["snapshots"]) == 8000


# Two machines and the driver's, as network namespaces on a bridge in a private namespace.
MACHINES_SCRIPT = """
set -e
mount -t tmpfs none /run
ip link set lo up; ip link add name hub up type bridge; ip address add 198.18.0.1/24 dev hub
for index in 0 1; do
    ip netns add host$index
    ip link add name port$index up master hub type veth peer name eth0 netns host$index
    ip -n host$index address add 198.18.0.1$index/24 dev eth0
    ip -n host$index link set lo up; ip -n host$index link set eth0 up
    mkdir host$index
    (cd host$index; exec ip netns exec host$index "$0" host --machine-index=$index \\
        --advertise=198.18.0.1$index --first-port=10000 "$@") &
done
"$0" run "$@"
wait
for index in 0 1; do test -z "$(ip netns exec host$index nft list tables)"; done
"""


@needs_namespaces
def test_several_machines_silence_a_zone_under_the_second_templates(binary_directory, tmp_path):
    command = shlex.split("unshare --map-root-user --net --pid --mount-proc --kill-child sh -c")
    command += [MACHINES_SCRIPT, binary_directory / "shoal-bench", *RUN_OPTIONS]
    command += ["--shoal", binary_directory / "shoal", "--machines=2", "--stand-in=198.18.0.1:9000"]
    command += ["--replicas", "--distributed-check", "--rate=600"]
    command += ["--phases=4s@healthy,16s@zone-silent"]
    command += ["--pages", ROOT / "crates/lake/templates/second-portal.toml"]
    command += ["--panels", ROOT / "crates/lake/templates/second-panels.toml"]
    environment = {**os.environ, "SHOAL_BENCH_SECRET": "a secret of 20 bytes"}
    subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_SECONDS)

    run = json.loads((tmp_path / "output/run.json").read_text())
    assert run["is_correct"]
    records = map(json.loads, (tmp_path / "output/requests.jsonl").read_text().splitlines())
    outcomes = {
        (run["nodes"][it["nodes_tried"][-1]]["index"], it["error"] is None)
        for it in records
        if it["nodes_tried"]
        and run["start_micros"] + 6_000_000 < it["finished_micros"] < run["end_micros"]
    }
    assert outcomes - {(1, False)} == {(0, False), (1, True)}
