//! Truncated metadata.

use std::fs;

use apache_avro::types::Value as Avro;
use serde_json::json;
use shoal_core::ErrorKind;

use crate::warehouse::{Warehouse, assert_error};
use crate::writer::{Entry, NewManifest, TableWriter};

/// Returns the Avro file `bytes` without its last block, which ends with a 16-byte sync marker.
fn remove_last_block(bytes: &[u8]) -> &[u8] {
    let (rest, marker) = bytes.split_at(bytes.len() - 16);
    &bytes[..rest.windows(16).rposition(|window| window == marker).unwrap() + 16]
}

#[tokio::test]
async fn manifest_list_that_ends_at_an_earlier_block_is_an_error() {
    let totals = json!({
        "total-data-files": "2", "total-records": "20",
    });
    let wrong_file_count = json!({"total-data-files": "3", "total-records": "20"});
    for (summary, removed_count) in
        [(&totals, 0), (&totals, 1), (&totals, 2), (&wrong_file_count, 0)]
    {
        let warehouse = Warehouse::new().await;
        let mut writer = TableWriter::new(&warehouse, "t", &[(1, "id", "int")]);
        for (path, content) in [("/a.parquet", 0), ("/b.parquet", 0)] {
            writer.append_files(vec![Entry { content, ..Entry::new(path) }]);
        }
        writer.document["snapshots"][1]["summary"] = summary.clone();
        writer.commit_document();
        let path = writer.directory.join("snap-2.avro");
        for _ in 0..removed_count {
            fs::write(&path, remove_last_block(&fs::read(&path).unwrap())).unwrap();
        }
        let outcome = warehouse.run_query("t", "SELECT 1").await;
        match removed_count {
            0 => assert_eq!(outcome.unwrap(), ["1"]),
            _ => assert_error(outcome, ErrorKind::Corrupt, "snap-2.avro: the file is truncated"),
        }
    }
}

#[tokio::test]
async fn manifest_that_ends_at_an_earlier_block_is_an_error() {
    for recorded_size in [None, Some(1)] {
        let warehouse = Warehouse::new().await;
        let mut writer = TableWriter::new(&warehouse, "t", &[(1, "id", "int")]);
        let entries = ["/a.parquet", "/b.parquet"].map(Entry::new).into();
        let path = writer.add_manifest(NewManifest { entries, ..NewManifest::default() });
        if let (Avro::Record(fields), Some(size)) = (&mut writer.manifests[0], recorded_size) {
            fields[1] = ("manifest_length".into(), Avro::Long(size));
        }
        writer.commit_snapshot();
        fs::write(&path, remove_last_block(&fs::read(&path).unwrap())).unwrap();
        assert_error(
            warehouse.run_query("t", "SELECT * FROM t").await,
            ErrorKind::Corrupt,
            "truncated",
        );
    }
}
