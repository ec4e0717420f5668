"""The clients and settings of an S3-compatible server on loopback."""

from dataclasses import dataclass
from pathlib import Path

import boto3
from pyarrow.fs import S3FileSystem


@dataclass(frozen=True)
class S3Server:
    """A running S3-compatible server and the credentials that it accepts."""

    endpoint: str
    root: Path
    access_key: str = "shoal-test"
    secret_key: str = "shoal-test-secret"
    region: str = "us-east-1"

    def get_environment(self) -> dict[str, str]:
        """Return the variables that point Shoal at this server."""
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": self.region,
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
        }

    def get_iceberg_properties(self) -> dict[str, str]:
        """Return the catalog properties that point pyiceberg at this server."""
        return {
            "s3.endpoint": self.endpoint,
            "s3.region": self.region,
            "s3.access-key-id": self.access_key,
            "s3.secret-access-key": self.secret_key,
        }

    def create_filesystem(self) -> S3FileSystem:
        return S3FileSystem(
            endpoint_override=self.endpoint,
            region=self.region,
            access_key=self.access_key,
            secret_key=self.secret_key,
            allow_bucket_creation=True,
        )

    def create_client(self, service: str):
        """Return a boto3 client for another AWS service at the same endpoint."""
        return boto3.client(
            service,
            endpoint_url=self.endpoint,
            region_name=self.region,
            aws_access_key_id=self.access_key,
            aws_secret_access_key=self.secret_key,
        )

    def create_bucket(self, name: str) -> None:
        self.create_filesystem().create_dir(name)
