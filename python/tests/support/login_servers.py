"""OpenLDAP and npm's oidc-provider on loopback. `cargo xtask setup` installs both."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import requests

from shoal_check.cluster import find_free_address, is_listening
from support.certificates import create_certificate
from support.local_nodes import PASSWORD
from support.nodes import TIMEOUT_SECONDS, wait_until

SUFFIX = "dc=example,dc=com"
SERVICE_DN, SERVICE_PASSWORD = f"cn=shoal,{SUFFIX}", "p27182-service"


@contextmanager
def run_process(command: list, **options) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def run_provider(
    target_directory: Path, port: int, accounts: dict, redirect_uris: list[str]
) -> Iterator[None]:
    """Each start has a new signing key."""
    directory = target_directory / "oidc-provider"
    settings = json.dumps({"accounts": accounts, "redirectUris": redirect_uris, "port": port})
    command = [directory / "bin/node", "--max-old-space-size=256"]
    command += [Path(__file__).with_name("oidc_provider.cjs"), settings]
    environment = {"NODE_PATH": str(directory / "node_modules")}
    with run_process(command, env=environment, stdout=subprocess.PIPE) as process:
        assert any(line.startswith("issuer ") for line in process.stdout)
        yield


def fetch_token(issuer: str, account: str, **fields: str) -> str:
    form = {"grant_type": "client_credentials", **fields}
    options = {"auth": (account, PASSWORD), "timeout": TIMEOUT_SECONDS}
    response = requests.post(f"{issuer}/token", form, **options)
    assert response.ok, response.text
    return response.json()["access_token"]


def format_entries(users: dict[str, str], groups: dict[str, list[str]]) -> str:
    entries = [f"dn: {SUFFIX}\nobjectClass: domain"]
    entries += [
        f"dn: ou={it},{SUFFIX}\nobjectClass: organizationalUnit" for it in ["people", "groups"]
    ]
    entries += [
        f"dn: uid={name},ou=people,{SUFFIX}\nobjectClass: inetOrgPerson\ncn: {name}\nsn: {name}\n"
        f"userPassword: {name}-secret\ndepartmentNumber: {department}"
        for name, department in users.items()
    ]
    entries += [
        f"dn: cn={name},ou=groups,{SUFFIX}\nobjectClass: groupOfNames"
        + "".join(f"\nmember: uid={it},ou=people,{SUFFIX}" for it in members)
        for name, members in groups.items()
    ]
    return "\n\n".join(entries) + "\n"


@contextmanager
def run_openldap(target_directory: Path, directory: Path, entries: str) -> Iterator[dict]:
    """It requires TLS, and like Active Directory takes a DN with an empty password as anonymous."""
    root = target_directory / "openldap"
    if not (root / "usr/sbin/slapd").exists():
        pytest.skip("OpenLDAP is not installed")
    certificate, key = create_certificate(directory)
    lines = [
        f"include {root}/etc/ldap/schema/{it}.schema" for it in ["core", "cosine", "inetorgperson"]
    ]
    lines += [f"modulepath {root}/usr/lib/ldap", "moduleload back_mdb", "allow bind_anon_dn"]
    lines += [f"TLSCertificateFile {certificate}", f"TLSCertificateKeyFile {key}", "security tls=1"]
    lines += ["database mdb", f"suffix {SUFFIX}", f"directory {directory}"]
    lines += [f"rootdn {SERVICE_DN}", f"rootpw {SERVICE_PASSWORD}", "access to * by anonymous auth"]
    (directory / "slapd.conf").write_text("\n".join(lines) + "\n")
    command = [root / "usr/sbin/slapd", "-f", directory / "slapd.conf"]
    environment = {"LD_LIBRARY_PATH": str(next(root.glob("usr/lib/*-linux-gnu*")))}
    load_command = [command[0], "-Tadd", *command[1:]]
    subprocess.run(load_command, input=entries, text=True, env=environment, check=True)

    def modify_entries(changes: str) -> None:
        """The running server sees `changes`, which are in LDIF."""
        modify_command = [command[0], "-Tmodify", *command[1:]]
        subprocess.run(modify_command, input=f"{changes}\n", text=True, env=environment, check=True)

    addresses = {scheme: find_free_address() for scheme in ["ldap", "ldaps"]}
    urls = {scheme: f"{scheme}://{address}" for scheme, address in addresses.items()}
    with run_process([*command, "-d0", "-h", " ".join(urls.values())], env=environment) as process:
        wait_until(lambda: all(map(is_listening, addresses.values())))
        yield urls | {"certificate": certificate, "process": process, "modify": modify_entries}
