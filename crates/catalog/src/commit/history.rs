//! Decodes and encodes a metadata file without a JSON tree of the lists that grow with each commit. Such a
//! tree takes about ten times the size of its text.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use object_store::PutPayload;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use shoal_core::{
    Error, ErrorKind, KEY_RECORD_KEY, KeyDigest, Result, SnapshotEntry, SnapshotOperation,
};

use crate::create_corrupt_error;
use crate::iceberg::select_current_rules;

const HISTORY_KEYS: [&str; 4] = ["snapshots", "snapshot-log", "statistics", "partition-statistics"];
/// What a tree takes for an object, and for each further field or element, beyond their text.
const TREE_OBJECT_BYTES: u64 = 640;
const TREE_ELEMENT_BYTES: u64 = 64;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SnapshotFields<'a> {
    /// Some writers print an ID as unsigned.
    snapshot_id: i128,
    parent_snapshot_id: Option<i128>,
    sequence_number: Option<i64>,
    #[serde(borrow)]
    summary: Option<BTreeMap<Cow<'a, str>, &'a RawValue>>,
}

#[derive(Deserialize)]
struct KeyFields {
    hash: String,
    expires_at: u64,
}

impl SnapshotFields<'_> {
    fn create_entry(&self) -> SnapshotEntry {
        let find_text =
            |key: &str| serde_json::from_str::<String>(self.summary.as_ref()?.get(key)?.get()).ok();
        let key = find_text(KEY_RECORD_KEY).and_then(|it| serde_json::from_str(&it).ok());
        SnapshotEntry {
            id: self.snapshot_id as i64,
            parent_id: self.parent_snapshot_id.map(|it| it as i64),
            sequence_number: self.sequence_number,
            operation: match find_text("operation").as_deref() {
                Some("append") => SnapshotOperation::Append,
                Some("replace") => SnapshotOperation::Replace,
                _ => SnapshotOperation::Other,
            },
            key: key.map(|it: KeyFields| KeyDigest::new(&it.hash, it.expires_at)),
        }
    }
}

/// The text of each field of the metadata file `url`.
pub(super) struct RawDocument<'a> {
    url: &'a str,
    json: &'a Bytes,
    fields: BTreeMap<String, &'a RawValue>,
}

impl<'a> RawDocument<'a> {
    pub(super) fn parse(url: &'a str, json: &'a Bytes) -> Result<Self> {
        let fields = serde_json::from_slice(json).map_err(|it| create_corrupt_error(url, it))?;
        Ok(Self { url, json, fields })
    }

    fn parse_value<T: Deserialize<'a>>(&self, text: &'a RawValue) -> Result<T> {
        serde_json::from_str(text.get()).map_err(|it| create_corrupt_error(self.url, it))
    }

    /// Returns an entry for each snapshot, and the whole snapshot `selected_id`.
    pub(super) fn decode_snapshots(
        &self,
        selected_id: Option<i64>,
    ) -> Result<(Vec<SnapshotEntry>, Option<Value>)> {
        let list = self.fields.get("snapshots").map(|it| self.parse_value(it)).transpose()?;
        let texts: Vec<&RawValue> = list.flatten().unwrap_or_default();
        let (mut entries, mut selected) = (Vec::with_capacity(texts.len()), None);
        for text in texts {
            let entry = self.parse_value::<SnapshotFields>(text)?.create_entry();
            if selected.is_none() && Some(entry.id) == selected_id {
                selected = Some(self.parse_value(text)?);
            }
            entries.push(entry);
        }
        Ok((entries, selected))
    }

    /// Returns [`super::StoredObject::metadata`], if that takes at most `max_bytes`, and the snapshots.
    pub(super) fn decode_metadata(&self, max_bytes: u64) -> Result<(Value, Vec<SnapshotEntry>)> {
        let fields = self.fields.iter().filter(|it| !HISTORY_KEYS.contains(&it.0.as_str()));
        let tree_bytes: u64 = fields.clone().map(|it| estimate_tree_bytes(it.1.get())).sum();
        if tree_bytes > max_bytes {
            let message = format!(
                "a write needs {tree_bytes} bytes for the schemas and properties of {}, and --memory-limit allows {max_bytes}",
                self.url
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        let fields = fields.map(|(key, text)| Ok((key.clone(), self.parse_value(text)?)));
        let mut metadata = Value::Object(fields.collect::<Result<Map<_, _>>>()?);
        let current_id = i128::deserialize(&metadata["current-snapshot-id"]).ok();
        let (entries, current) = self.decode_snapshots(current_id.map(|it| it as i64))?;
        if let Some(current) = current {
            metadata["snapshots"] = vec![current].into();
        }
        Ok((metadata, entries))
    }

    /// Returns the column rules of the current snapshot. They may be those of one of its ancestors.
    pub(super) fn decode_current_rules(&self, metadata: &Value) -> Option<String> {
        select_current_rules(metadata, self.fields.get("snapshots").map_or("[]", |it| it.get()))
    }

    /// Returns the file of `next`, which extends `base`, the result of [`Self::decode_metadata`]. It shares
    /// the memory of this one's history.
    pub(super) fn encode_successor(&self, base: &Value, next: &Value) -> PutPayload {
        let (mut chunks, mut fields) = (Vec::<Bytes>::new(), next.clone());
        let mut separator = "{";
        for key in HISTORY_KEYS {
            let list = fields.as_object_mut().and_then(|it| it.remove(key)).unwrap_or_default();
            let items = list.as_array().into_iter().flatten();
            let added = items.skip(base[key].as_array().map_or(0, Vec::len));
            let earlier = self
                .fields
                .get(key)
                .and_then(|it| Some(it.get().strip_prefix('[')?.strip_suffix(']')?.trim()));
            if earlier.is_none() && list.is_null() {
                continue;
            }
            chunks.push(format!("{separator}\"{key}\":[").into());
            separator = ",";
            let earlier = earlier.filter(|it| !it.is_empty());
            let elements = (earlier.map(|it| self.json.slice_ref(it.as_bytes())).into_iter())
                .chain(added.map(|it| it.to_string().into()));
            chunks.extend(itertools::intersperse(elements, ",".into()));
            chunks.push("]".into());
        }
        chunks.extend([separator.into(), Bytes::from(fields.to_string()).slice(1..)]);
        PutPayload::from_iter(chunks)
    }
}

fn estimate_tree_bytes(text: &str) -> u64 {
    let mut characters = text.bytes();
    let (mut size_bytes, mut is_in_string) = (text.len() as u64, false);
    while let Some(character) = characters.next() {
        match character {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = characters.next(),
            b'{' if !is_in_string => size_bytes += TREE_OBJECT_BYTES,
            b',' | b'[' if !is_in_string => size_bytes += TREE_ELEMENT_BYTES,
            _ => {}
        }
    }
    size_bytes
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::documents::apply_updates;
    use super::*;

    #[test]
    fn successor_equals_that_of_the_whole_tree() {
        let updates = [
            json!({"action": "add-snapshot", "snapshot": {"snapshot-id": 9, "sequence-number": 3}}),
            json!({"action": "set-snapshot-ref", "snapshot-id": 9}),
        ];
        for history in [
            r#""current-snapshot-id": -1"#,
            r#""snapshots": [ ], "snapshot-log": null, "statistics": []"#,
            r#""current-snapshot-id": 1, "snapshot-log": [{"snapshot-id": 1}], "statistics": [{"a": "]"}],
               "snapshots": [ {"snapshot-id": 1, "summary": {"n": 1}}, {"snapshot-id": 2} ]"#,
        ] {
            let json = Bytes::from(format!(r#"{{"table-uuid": "u", {history}}}"#));
            let document = RawDocument::parse("url", &json).unwrap();
            let (base, _) = document.decode_metadata(u64::MAX).unwrap();
            let next = apply_updates(&base, Some("url"), &updates).unwrap();
            let actual = Bytes::from(document.encode_successor(&base, &next));
            let tree = serde_json::from_slice(&json).unwrap();
            let expected = apply_updates(&tree, Some("url"), &updates).unwrap();
            assert_eq!(serde_json::from_slice::<Value>(&actual).unwrap(), expected);
        }
    }
}
