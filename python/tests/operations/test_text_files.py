"""Files that operators write, as editors on other systems save them."""

import codecs
import subprocess

import pytest

from support.certificates import create_certificate
from support.local_nodes import PASSWORD, LocalNodes, run_query


@pytest.mark.parametrize("template", ["\ufeff{}\r\n", "{}\r", "{}\n\n  \n"])
def test_password_file_is_hashed_without_its_line_ends(binary_directory, tmp_path, template):
    command = [binary_directory / "shoal", "hash-password"]
    output = subprocess.check_output(command, input=template.format(PASSWORD).encode())
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.config_path.write_text(f"users.analyst.password_hash = '{output.decode().strip()}'")
        assert run_query(nodes.start_node(), "SELECT 1") == [(1,)]


def test_files_with_a_byte_order_mark_and_crlf_are_read(binary_directory, tmp_path):
    certificate, key = create_certificate(tmp_path)
    script_path = tmp_path / "query.sql"
    script_path.write_text("-- A comment\nSELECT 1 AS n;\n")
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.config_path.write_text(f"[tls]\ncertificate='{certificate}'\nprivate_key='{key}'\n")
        for path in [certificate, key, script_path, nodes.config_path]:
            path.write_bytes(codecs.BOM_UTF8 + path.read_bytes().replace(b"\n", b"\r\n"))
        command = [nodes.program, "sql", f"--url=https://{nodes.start_node()['http']}"]
        command += [f"--ca-certificate={certificate}", "--format=csv"]
        output = subprocess.check_output(command, input=script_path.read_bytes())
        assert output.split() == [b"n", b"1"]
