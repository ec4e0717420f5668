"""A Kubernetes control plane on loopback. It has no kubelet, so it runs no container."""

import json
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from shoal_check.cluster import find_free_address, is_listening, run_server
from support.certificates import create_certificate
from support.nodes import TIMEOUT_SECONDS

CONTROLLERS = "deployment,replicaset,disruption,horizontalpodautoscaling,ephemeral-volume"
METRICS_GROUP, METRICS_VERSION = "custom.metrics.k8s.io", "v1beta2"


@dataclass
class ControlPlane:
    program_directory: Path
    directory: Path

    def run_client(self, program: str, *arguments: object, document: object = None) -> str:
        """Run `helm` or `kubectl` with `document` as its input, and return its output."""
        environment = {"HOME": str(self.directory), "KUBECONFIG": str(self.directory / "config")}
        result = subprocess.run(
            [self.program_directory / program, *map(str, arguments)],
            input=json.dumps(document),
            env=environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        return result.stdout

    def create_object(self, api_version: str, kind: str, name: str, **fields: dict) -> None:
        metadata = {"name": name, **fields.pop("metadata", {})}
        document = {"apiVersion": api_version, "kind": kind, "metadata": metadata, **fields}
        self.run_client("kubectl", "create", "-f-", document=document)

    def list_objects(self, kind: str, *arguments: str) -> list[dict]:
        return json.loads(self.run_client("kubectl", "get", kind, "-ojson", *arguments))["items"]

    def is_ready(self) -> bool:
        try:
            return self.run_client("kubectl", "get", "--raw=/readyz") == "ok"
        except RuntimeError:
            return False


@contextmanager
def run_control_plane(program_directory: Path, directory: Path) -> Iterator[ControlPlane]:
    certificate, key = create_certificate(directory, ["-newkey", "rsa:2048"])
    etcd_address, peer_address, api_address = (find_free_address() for _ in range(3))
    etcd_url, peer_url = f"http://{etcd_address}", f"http://{peer_address}"
    port, plane = api_address.partition(":")[2], ControlPlane(program_directory, directory)
    (directory / "tokens.csv").write_text("test-token,admin,1,system:masters\n")
    cluster = {"server": f"https://{api_address}", "certificate-authority": str(certificate)}
    config = {
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "test", "user": {"token": "test-token"}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        "current-context": "test",
    }
    (directory / "config").write_text(json.dumps(config))

    with ExitStack() as stack:

        def start_server(program: str, flags: str, is_ready: Callable[[], bool]) -> None:
            command = [program_directory / program, *flags.split()]
            process = stack.enter_context(
                run_server(command, is_ready, working_directory=directory)
            )
            stack.callback(process.kill)

        start_server(
            "etcd",
            f"""--listen-client-urls={etcd_url} --advertise-client-urls={etcd_url}
            --listen-peer-urls={peer_url} --initial-advertise-peer-urls={peer_url}
            --initial-cluster=default={peer_url} --unsafe-no-fsync""",
            lambda: is_listening(etcd_address),
        )
        start_server(
            "kube-apiserver",
            f"""--etcd-servers={etcd_url} --bind-address=127.0.0.1 --secure-port={port}
            --advertise-address=127.0.0.1 --endpoint-reconciler-type=none
            --service-cluster-ip-range=10.0.0.0/24 --token-auth-file=tokens.csv
            --tls-cert-file={certificate} --tls-private-key-file={key}
            --service-account-key-file={key} --service-account-signing-key-file={key}
            --service-account-issuer=test
            --disable-admission-plugins=ServiceAccount,TaintNodesByCondition""",
            plane.is_ready,
        )
        flags = "--kubeconfig=config --secure-port=0 --leader-elect=false"
        start_server("kube-scheduler", flags, plane.is_ready)
        flags += f" --controllers={CONTROLLERS} --horizontal-pod-autoscaler-sync-period=1s"
        start_server("kube-controller-manager", flags, plane.is_ready)
        yield plane


@contextmanager
def serve_pod_metric(
    plane: ControlPlane, name: str, get_values: Callable[[], dict[str, float]]
) -> Iterator[None]:
    """Mock Prometheus's adapter. `get_values` returns the metric's value by pod."""
    api_version = f"{METRICS_GROUP}/{METRICS_VERSION}"

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            path, body = self.path.partition("?")[0], None
            if path == f"/apis/{api_version}":
                resources = [{"name": f"pods/{name}", "namespaced": True, "verbs": ["get"]}]
                body = {"groupVersion": api_version, "resources": resources}
            elif path.endswith(f"/{name}"):
                items = [
                    {"describedObject": {"name": pod}, "value": str(value)}
                    for pod, value in get_values().items()
                ]
                body = {"apiVersion": api_version, "kind": "MetricValueList", "items": items}
            self.send_response(200 if body else 404)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(plane.directory / "server.crt", plane.directory / "server.key")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            service = {"type": "ExternalName", "externalName": "localhost"}
            plane.create_object("v1", "Service", "metrics", spec=service)
            spec = {
                "group": METRICS_GROUP,
                "version": METRICS_VERSION,
                "service": {"namespace": "default", "name": "metrics", "port": server.server_port},
                "insecureSkipTLSVerify": True,
                "groupPriorityMinimum": 100,
                "versionPriority": 100,
            }
            object_name = f"{METRICS_VERSION}.{METRICS_GROUP}"
            plane.create_object("apiregistration.k8s.io/v1", "APIService", object_name, spec=spec)
            yield
        finally:
            server.shutdown()
