"""Certificates for servers on loopback, made by `openssl` from PATH."""

import subprocess
from pathlib import Path

EC_KEY = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]


def create_certificate(directory: Path, key_options: list[str] = EC_KEY) -> tuple[Path, Path]:
    """Return the paths of a self-signed certificate and of its private key."""
    certificate, key = directory / "server.crt", directory / "server.key"
    command = ["openssl", "req", "-x509", *key_options, "-nodes", "-subj", "/CN=shoal"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    return certificate, key
