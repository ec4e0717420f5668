"""deploy/helm under a real API server, scheduler and controllers. No pod runs."""

import re
import socket
from collections import Counter
from pathlib import Path

import psycopg
import pytest

from support.kubernetes import run_control_plane, serve_pod_metric
from support.nodes import run_node, wait_until

CHART_DIRECTORY = Path(__file__).parents[3] / "deploy" / "helm"
ZONE_LABEL = "topology.kubernetes.io/zone"
ZONES = ["a", "b", "c"]
REQUIRED_VALUES = {"image": "shoal:test", "catalogs": ["s3://lake"], "ledger": "s3://ledger"}
SPOT_POOL = {
    "name": "analysts",
    "workloadClasses": ["analyst"],
    "replicas": 1,
    "nodeSelector": {"capacity": "spot"},
    "tolerations": [{"key": "spot", "operator": "Exists"}],
}


@pytest.fixture(scope="module")
def plane(binary_directory, tmp_path_factory):
    """Each zone has two machines, and a spot machine with a taint."""
    program_directory = binary_directory.parent / "kubernetes" / "bin"
    if not program_directory.exists():
        pytest.skip("`cargo xtask setup` has not installed Kubernetes")
    with run_control_plane(program_directory, tmp_path_factory.mktemp("kubernetes")) as plane:
        label = "pod-security.kubernetes.io/enforce=restricted"
        plane.run_client("kubectl", "label", "namespace", "default", label)
        resources = {"cpu": "999", "memory": "9Ti", "ephemeral-storage": "99Ti", "pods": "99"}
        for zone in ZONES:
            for kind in ["first", "second", "spot"]:
                name = f"{zone}-{kind}"
                labels = {ZONE_LABEL: zone, "kubernetes.io/hostname": name, "capacity": kind}
                taints = [{"key": "spot", "effect": "NoSchedule"}] if kind == "spot" else []
                fields = {"metadata": {"labels": labels}, "spec": {"taints": taints}}
                plane.create_object("v1", "Node", name, **fields, status={"capacity": resources})
        yield plane


def install_chart(plane, release, **values):
    arguments = ["upgrade", "--install", release, CHART_DIRECTORY, "--values=-"]
    plane.run_client("helm", *arguments, document=REQUIRED_VALUES | values)


def list_release_objects(plane, kind, release):
    return plane.list_objects(kind, f"--selector=app.kubernetes.io/instance={release}")


def wait_for_pods(plane, release, pod_count):
    wait_until(lambda: len(list_release_objects(plane, "pods", release)) == pod_count)
    return list_release_objects(plane, "pods", release)


def mark_pods_ready(plane, pods):
    patch = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
    names = [it["metadata"]["name"] for it in pods]
    plane.run_client("kubectl", "patch", "pod", *names, "--subresource=status", "--patch", patch)


def parse_flags(pod):
    return dict(it.split("=", 1) for it in pod["spec"]["containers"][0]["args"][1:])


def parse_gibibytes(text):
    return int(re.fullmatch(r"(\d+)GiB?", text)[1])


def test_pools_spread_over_zones_and_lose_one_node_at_a_time(plane):
    def evict_pod(pod):
        name = pod["metadata"]["name"]
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        path = f"/api/v1/namespaces/default/pods/{name}/eviction"
        plane.run_client("kubectl", "create", f"--raw={path}", "-f-", document=eviction)

    def list_pods():
        return list_release_objects(plane, "pods", "pools")

    def count_allowed_disruptions():
        budgets = list_release_objects(plane, "poddisruptionbudgets", "pools")
        return [it["status"]["disruptionsAllowed"] for it in budgets]

    pool = {"name": "dashboards", "workloadClasses": ["dashboard"], "replicas": 2}
    install_chart(plane, "pools", zones=ZONES, pools=[pool, SPOT_POOL])
    wait_until(lambda: sum("nodeName" in it["spec"] for it in list_pods()) == 9)
    pods = list_pods()

    flags = {it["spec"]["nodeName"]: parse_flags(it) for it in pods}
    assert all(name.startswith(it["--zone"]) for name, it in flags.items())
    classes = Counter((name[2:], it["--workload-classes"]) for name, it in flags.items())
    assert classes == {
        ("first", "dashboard"): 3,
        ("second", "dashboard"): 3,
        ("spot", "analyst"): 3,
    }
    (service,) = list_release_objects(plane, "services", "pools")
    assert all(
        service["spec"]["selector"].items() <= it["metadata"]["labels"].items() for it in pods
    )

    mark_pods_ready(plane, pods)
    wait_until(lambda: count_allowed_disruptions() == [1, 1])
    evict_pod(pods[0])
    evict_pod(pods[3])
    with pytest.raises(RuntimeError, match="disruption budget"):
        evict_pod(pods[-1])
    # The delay before SIGTERM, and the longest drain.
    delay = pods[0]["spec"]["containers"][0]["lifecycle"]["preStop"]["sleep"]["seconds"]
    assert pods[0]["spec"]["terminationGracePeriodSeconds"] > delay + 27


def test_autoscaler_keeps_the_nodes_and_follows_the_demand(plane):
    def read_replicas():
        (deployment,) = list_release_objects(plane, "deployments", "scaled")
        return deployment["spec"]["replicas"]

    def get_demand():
        pods = list_release_objects(plane, "pods", "scaled")
        return {it["metadata"]["name"]: 18 / len(pods) for it in pods}

    install_chart(plane, "scaled")
    pods = wait_for_pods(plane, "scaled", 3)
    mark_pods_ready(plane, pods)
    install_chart(plane, "scaled", poolDefaults={"maxReplicas": 9})
    names = [it["metadata"]["name"] for it in list_release_objects(plane, "pods", "scaled")]
    (deployment,) = list_release_objects(plane, "deployments", "scaled")
    assert (len(names), deployment["metadata"]["generation"]) == (3, 1)

    # 18 threads need five nodes of 8 threads at 50%.
    with serve_pod_metric(plane, "shoal_demand_threads", get_demand):
        wait_until(lambda: read_replicas() == 5)
        install_chart(plane, "scaled", poolDefaults={"maxReplicas": 8})
        assert read_replicas() == 5


def test_disk_fits_the_cache_and_the_spill_files(plane):
    pools = [{"name": "local"}, {"name": "volume", "storageClassName": "ssd"}]
    install_chart(plane, "disks", pools=pools, poolDefaults={"replicas": 1}, secrets={"tls": ""})
    pod, _ = wait_for_pods(plane, "disks", 2)
    wait_until(lambda: plane.list_objects("persistentvolumeclaims"))
    (claim,) = plane.list_objects("persistentvolumeclaims")

    flags = parse_flags(pod)
    cache, spill = (parse_gibibytes(flags[it]) for it in ["--disk-cache-limit", "--spill-limit"])
    requests = pod["spec"]["containers"][0]["resources"]["requests"]
    assert parse_gibibytes(requests["ephemeral-storage"]) > cache + spill
    assert parse_gibibytes(claim["spec"]["resources"]["requests"]["storage"]) >= 2 * cache + spill


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"ledger": ""}, "/ledger"),
        ({"pools": [{"name": "a", "replica": 2}]}, "'replica' not allowed"),
        ({"pools": [{"name": "a"}, {"name": "a"}]}, '"a" twice'),
        ({"poolDefaults": {"workloadClasses": ["batch"]}}, "workloadClasses"),
    ],
)
def test_invalid_values_are_refused(plane, values, message):
    with pytest.raises(RuntimeError, match=message):
        install_chart(plane, "invalid", **values)


@pytest.mark.parametrize("pod_ip", ["127.0.0.1", "::1"])
def test_node_starts_with_the_flags_of_a_pod(plane, binary_directory, tmp_path_factory, pod_ip):
    try:
        family = socket.AF_INET6 if ":" in pod_ip else socket.AF_INET
        socket.create_server((pod_ip, 0), family=family).close()
    except OSError:
        pytest.skip(f"the machine has no address {pod_ip}")
    directory, catalog, ledger = map(tmp_path_factory.mktemp, ["node", "catalog", "ledger"])
    (directory / "shoal.toml").touch()
    release = f"flags-{family.value}"
    values = {"catalogs": [catalog.as_uri()], "ledger": ledger.as_uri(), "listenHost": "127.0.0.1"}
    pool = {"replicas": 1, "threads": 1, "memoryGiB": 1}
    install_chart(plane, release, zones=["a"], poolDefaults=pool, **values)
    (pod,) = wait_for_pods(plane, release, 1)

    command = [binary_directory / "shoal"]
    for argument in pod["spec"]["containers"][0]["args"]:
        argument = re.sub(r":\d+$", ":0", argument).replace("$(POD_IP)", pod_ip)
        command.append(re.sub("/etc/shoal/config|/var/cache/shoal", str(directory), argument))
    with (
        run_node(command, directory) as node,
        psycopg.connect(f"postgresql://analyst@{node['pg']}/shoal") as connection,
    ):
        rows = connection.execute("SELECT memory_limit_bytes FROM system.nodes").fetchall()
    assert (rows, node["zone"]) == ([(896 << 20,)], "a")
    assert node["peer"].rpartition(":")[0].strip("[]") == pod_ip
