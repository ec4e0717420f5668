"""Signatures and errors of the catalogs on AWS, against servers on loopback."""

import json
import re
from urllib.parse import parse_qsl, quote, urlsplit

import psycopg
import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from catalogs.test_catalogs import Lake, create_command
from support.catalog_servers import CatalogServer
from support.http_mocks import run_http_server
from support.nodes import run_node

TABLE_BUCKET = "arn:aws:s3tables:eu-west-1:000000000000:bucket/lake"
SESSION_TOKEN = "session-token-4711"


def has_valid_signature(request, store) -> bool:
    pattern = r"SignedHeaders=([^,]+), ?Signature=(\w+)"
    names, signature = re.search(pattern, request.headers["Authorization"]).groups()
    url = urlsplit(request.path)
    expected = AWSRequest(
        "GET",
        f"http://{request.headers['Host']}{url.path}",
        {name: request.headers[name] for name in names.split(";")},
        params=dict(parse_qsl(url.query, keep_blank_values=True)),
    )
    expected.context["timestamp"] = request.headers["x-amz-date"]
    signer = SigV4Auth(Credentials(store.access_key, store.secret_key), "s3tables", "eu-west-1")
    text = signer.string_to_sign(expected, signer.canonical_request(expected))
    return signature == signer.signature(text, expected)


def test_rest_requests_have_the_signature_of_botocore(binary_directory, stand_in, tmp_path):
    prefix = quote(TABLE_BUCKET, safe="")
    documents = {
        "/v1/config": {"overrides": {"prefix": prefix}, "endpoints": []},
        f"/v1/{prefix}/namespaces": {"namespaces": [["db"]]},
        f"/v1/{prefix}/namespaces/db/tables": {"identifiers": [{"name": "t"}]},
    }

    def create_reply(request, _):
        if not has_valid_signature(request, stand_in):
            return 403, {}, b""
        document = documents.get(urlsplit(request.path).path)
        error = {"error": {"message": f"denied for {request.headers['x-amz-security-token']}"}}
        return 200 if document else 403, {}, json.dumps(document or error).encode()

    options = {"signing_name": "s3tables", "region": "eu-west-1", "warehouse": TABLE_BUCKET}
    environment = stand_in.get_environment() | {"AWS_SESSION_TOKEN": SESSION_TOKEN}
    with run_http_server(create_reply) as url:
        server = CatalogServer(None, url, environment, options)
        command = create_command(binary_directory, server, tmp_path)
        with run_node(command, tmp_path, environment) as node:
            lake = Lake(server, tmp_path, [node])
            sql = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'db'"
            assert lake.run_query(sql) == [("t",)]
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="denied for <token>"):
                lake.list_ids("db.t")


@pytest.mark.parametrize(
    "error_type",
    [
        "ExpiredTokenException",
        "GlueEncryptionException",
        "InvalidSignatureException",
        "UnrecognizedClientException",
    ],
)
def test_glue_error_of_the_node_is_not_attributed_to_the_query(
    binary_directory, stand_in, tmp_path, error_type
):
    table = {"Name": "t", "Parameters": {"table_type": "ICEBERG", "metadata_location": "s3://a/b"}}
    documents = {
        "AWSGlue.GetDatabases": {"DatabaseList": [{"Name": "db"}]},
        "AWSGlue.GetTables": {"TableList": [table]},
    }

    def call_action(request, _):
        document = documents.get(request.headers["x-amz-target"])
        return 200 if document else 400, {}, json.dumps(document or {"__type": error_type}).encode()

    with run_http_server(call_action) as url:
        server = CatalogServer(None, "glue://", stand_in.get_environment(), {"endpoint": url})
        command = create_command(binary_directory, server, tmp_path)
        with run_node(command, tmp_path, server.environment) as node:
            for relation in ["db.t", "information_schema.columns WHERE table_schema = 'db'"]:
                with pytest.raises(psycopg.errors.IoError, match=error_type):
                    Lake(server, tmp_path, [node]).run_query(f"SELECT * FROM {relation}")
