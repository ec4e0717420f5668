//! Specs and splits travel between nodes in postcard's format.

use arrow::datatypes::{DataType, TimeUnit};
use shoal_scan::{Constant, DeleteFile, DeleteGroup, Deletes, MappedField, ScanSpec, Split};

use crate::fixture::{create_field, create_spec};

#[test]
fn round_trips_a_spec() {
    let timestamp = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let list = DataType::List(create_field(3, "element", DataType::Utf8View).into());
    let mut spec = create_spec([create_field(1, "time", timestamp), create_field(2, "tags", list)]);
    spec.name_mapping =
        vec![MappedField { field_id: None, names: vec!["t".into()], fields: vec![] }];
    spec.defaults.insert(1, Constant::Integer(-5));
    let files = vec![DeleteFile {
        url: "s3://lake/deletes.parquet".into(),
        file_size: 9,
        generation: 7,
        row_count: Some(3),
    }];
    spec.delete_groups.push(DeleteGroup { key_ids: vec![1], files });
    spec.key_columns = spec.schema.clone();
    for spec in [spec, create_spec([])] {
        let encoded = postcard::to_stdvec(&spec).unwrap();
        assert_eq!(postcard::from_bytes::<ScanSpec>(&encoded).unwrap(), spec);
    }
}

#[test]
fn encodes_a_split_in_little_more_than_its_url() {
    let mut split = Split::new("s3://lake/shipments/data/00001.parquet", 500_000, 10_000);
    split.constants.push((4, Constant::Integer(20_000)));
    split.deletes.push(Deletes::Group { group_index: 3, first_file_index: 900 });
    split.file_row_count = Some(10_000);
    let encoded = postcard::to_stdvec(&split).unwrap();
    assert!(encoded.len() <= split.url.len() + 36, "{}", encoded.len());
    assert_eq!(postcard::from_bytes::<Split>(&encoded).unwrap(), split);
}
