"""The REST changes that SeaweedFS lacks. pyiceberg's models parse the requests."""

import json
import uuid

from flask import Flask, request
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table import CommitTableRequest
from pyiceberg.view.metadata import ViewMetadata

from support.rest_catalog import PREFIX, RestServer


class WritableRestServer(RestServer):
    def _add_routes(self, app: Flask) -> None:
        self.vended_actions = ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"]
        conflict = {"error": {"message": "conflict", "type": "CommitFailedException", "code": 409}}
        app.register_error_handler(CommitFailedException, lambda _: (conflict, 409))
        root = f"/api/v1/{PREFIX}"
        namespace = f"{root}/namespaces/<namespace>"
        app.get(namespace)(self._load_namespace)
        app.post(f"{namespace}/tables/<name>")(self._commit_table)
        app.delete(f"{namespace}/tables/<name>")(self._drop_table)
        app.post(f"{root}/tables/rename")(self._rename_table)
        app.post(f"{namespace}/views")(self._create_view)
        app.post(f"{namespace}/views/<name>")(self._replace_view)
        app.delete(f"{namespace}/views/<name>")(self._drop_view)
        app.post(f"{root}/views/rename")(self._rename_view)

    def _load_namespace(self, namespace: str):
        properties = self._catalog.load_namespace_properties(namespace)
        return {"namespace": [namespace], "properties": properties}

    def _commit_table(self, namespace: str, name: str):
        identifier = {"identifier": {"namespace": [namespace], "name": name}}
        commit = CommitTableRequest.model_validate_json(json.dumps(request.json | identifier))
        table = self._catalog.load_table((namespace, name))
        response = self._catalog.commit_table(table, commit.requirements, commit.updates)
        return json.loads(response.model_dump_json())

    def _drop_table(self, namespace: str, name: str):
        self._catalog.drop_table((namespace, name))
        return "", 204

    def _rename_table(self):
        self._catalog.rename_table(*_parse_renaming())
        return "", 204

    def _create_view(self, namespace: str):
        body = request.json
        view = {
            "view-uuid": str(uuid.uuid4()),
            "format-version": 1,
            "location": "s3://unread/view",
            "schemas": [],
            "versions": [],
            "version-log": [],
        }
        self.views[namespace, body["name"]] = _add_version(
            view, body["schema"], body["view-version"]
        )
        return self._load_view(namespace, body["name"])

    def _replace_view(self, namespace: str, name: str):
        view, (*added, version, selection) = self.views[namespace, name], request.json["updates"]
        if request.json["requirements"] != [
            {"type": "assert-view-uuid", "uuid": view["view-uuid"]}
        ]:
            raise CommitFailedException
        assert [it["action"] for it in added] in ([], ["add-schema"])
        assert version["action"] == "add-view-version"
        # -1 stands for the last one that the request has added.
        assert selection == {"action": "set-current-view-version", "view-version-id": -1}
        schemas = {it["schema-id"]: it for it in view["schemas"]}
        if added:
            # Java's server ignores a repeated schema, and then refuses the ID -1.
            assert all(it["fields"] != added[0]["schema"]["fields"] for it in view["schemas"])
            schemas = {-1: added[0]["schema"]}
        _add_version(view, schemas[version["view-version"]["schema-id"]], version["view-version"])
        return self._load_view(namespace, name)

    def _drop_view(self, namespace: str, name: str):
        del self.views[namespace, name]
        return "", 204

    def _rename_view(self):
        source, destination = _parse_renaming()
        self.views[destination] = self.views.pop(source)
        return "", 204


def _parse_renaming() -> list[tuple[str, ...]]:
    identifiers = [request.json["source"], request.json["destination"]]
    return [(*it["namespace"], it["name"]) for it in identifiers]


def _add_version(view: dict, schema: dict, version: dict) -> dict:
    number = len(view["versions"]) + 1
    view["schemas"].append(schema | {"schema-id": number})
    view["versions"].append(version | {"version-id": number, "schema-id": number})
    view["version-log"].append({"version-id": number, "timestamp-ms": version["timestamp-ms"]})
    view["current-version-id"] = number
    ViewMetadata.model_validate(view)
    return view
