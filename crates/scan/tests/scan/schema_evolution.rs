//! Files that were written with another schema than the table's current one.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use arrow::json::ReaderBuilder;
use datafusion::common::ScalarValue;
use shoal_core::{ErrorKind, Result};
use shoal_scan::{Constant, MappedField, ScanSpec, Split};

use crate::fixture::{Fixture, create_batch, create_field, create_spec, format_rows};

use DataType::{Int32, Int64, Utf8View};

fn write_json(fixture: &Fixture, fields: Vec<Field>, json: &str) -> Split {
    let mut reader = ReaderBuilder::new(create_spec(fields).schema).build(json.as_bytes()).unwrap();
    fixture.write_file(&reader.next().unwrap().unwrap())
}

fn read_rows(fixture: &Fixture, spec: &ScanSpec, splits: &[Split]) -> Vec<String> {
    format_rows(&fixture.read_splits(spec, splits).unwrap())
}

fn create_struct<const N: usize>(fields: [Field; N]) -> DataType {
    DataType::Struct(fields.into_iter().collect())
}

fn create_list(element: Field) -> DataType {
    DataType::List(Arc::new(element))
}

fn create_map(key: Field, value: Field) -> DataType {
    let entries = create_struct([key.with_nullable(false), value]);
    DataType::Map(FieldRef::new(Field::new("key_value", entries, false)), false)
}

fn map_name(field_id: i32, name: &str, fields: Vec<MappedField>) -> MappedField {
    MappedField { field_id: Some(field_id), names: vec!["unused".into(), name.into()], fields }
}

#[test]
fn resolves_by_id_then_constant_then_default_then_null() {
    let fixture = Fixture::new();
    let fields = vec![create_field(1, "a", Int32), create_field(2, "b", Int32)];
    let plain = write_json(&fixture, fields, r#"{"a": 1, "b": 2}"#);
    let constants = vec![(3, Constant::String("east".into())), (4, Constant::Null)];
    let partitioned = Split { constants, ..plain.clone() };
    let mut spec = create_spec([
        create_field(2, "a", Int64),
        create_field(3, "region", Utf8View),
        create_field(4, "size", Int32),
        create_field(5, "b", Int32),
        create_field(1, "renamed", Int32),
    ]);
    spec.defaults.extend([(1, Constant::Integer(9)), (4, Constant::Integer(7))]);
    let rows = read_rows(&fixture, &spec, &[plain, partitioned]);
    assert_eq!(rows, ["2|NULL|7|NULL|1", "2|east|NULL|NULL|1"]);
}

#[test]
fn resolves_nested_fields_by_id() {
    let fixture = Fixture::new();
    let create_point =
        |id| create_struct([create_field(id, "x", Int32), create_field(id + 1, "y", Int32)]);
    let create_fields = |point: &dyn Fn(i32) -> DataType| {
        let map = create_map(create_field(5, "key", Utf8View), create_field(6, "value", point(30)));
        vec![
            create_field(1, "s", point(10)),
            create_field(2, "l", create_list(create_field(4, "element", point(20)))),
            create_field(3, "m", map),
        ]
    };
    let json = r#"{"s": {"x": 1, "y": 2}, "l": [{"x": 3, "y": 4}, null], "m": {"k": {"x": 5, "y": 6}}}
        {"l": []}"#;
    let splits = [write_json(&fixture, create_fields(&create_point), json)];

    // `x` is dropped, `y` is renamed and promoted, and a new `y` is added.
    let evolve_point =
        |id| create_struct([create_field(id + 2, "y", Int32), create_field(id + 1, "x", Int64)]);
    let mut spec = create_spec(create_fields(&evolve_point).into_iter().rev());
    spec.defaults.insert(22, Constant::Integer(9));
    let expected = ["{k: {y: NULL, x: 6}}|[{y: 9, x: 4}, NULL]|{y: NULL, x: 2}", "NULL|[]|NULL"];
    assert_eq!(read_rows(&fixture, &spec, &splits), expected);

    // The file has none of the structs' current fields, but still says which structs are NULL.
    let spec = create_spec(create_fields(&|id| create_struct([create_field(id + 2, "z", Int32)])));
    let expected = ["{z: NULL}|[{z: NULL}, NULL]|{k: {z: NULL}}", "NULL|[]|NULL"];
    assert_eq!(read_rows(&fixture, &spec, &splits), expected);
}

#[test]
fn resolves_a_file_without_ids_by_name_mapping_or_else_by_name_and_position() {
    let fixture = Fixture::new();
    let point = create_struct([Field::new("x", Int32, true)]);
    let list = Field::new("l", create_list(Field::new("item", point, true)), true);
    let fields = vec![Field::new("a", Int32, true), list, Field::new("b", Int32, true)];
    let splits = [write_json(&fixture, fields, r#"{"a": 1, "l": [{"x": 2}], "b": 3}"#)];
    let point = create_struct([create_field(5, "x", Int32), create_field(6, "y", Int32)]);
    let mut spec = create_spec([
        create_field(1, "a", Int32),
        create_field(2, "l", create_list(create_field(4, "element", point))),
        create_field(3, "b", Int32),
    ]);
    assert_eq!(read_rows(&fixture, &spec, &splits), ["1|[{x: 2, y: NULL}]|3"]);

    let element = map_name(4, "element", vec![map_name(6, "x", vec![])]);
    spec.name_mapping = vec![map_name(1, "b", vec![]), map_name(2, "l", vec![element])];
    assert_eq!(read_rows(&fixture, &spec, &splits), ["3|[{x: NULL, y: 2}]|NULL"]);
}

fn convert_column(column: impl Array + 'static, target: DataType) -> Result<Vec<String>> {
    let fixture = Fixture::new();
    let split = fixture.write_file(&create_batch(vec![Arc::new(column)]));
    let spec = create_spec([create_field(1, "target", target)]);
    fixture.read_splits(&spec, &[split]).map(|batch| format_rows(&batch))
}

#[test]
fn promotes_types() -> Result<()> {
    assert_eq!(convert_column(Float32Array::from(vec![1.5]), DataType::Float64)?, ["1.5"]);
    assert_eq!(convert_column(Int8Array::from(vec![-3]), Int32)?, ["-3"]);
    assert_eq!(convert_column(BinaryArray::from_vec(vec![b"text"]), Utf8View)?, ["text"]);
    assert_eq!(
        convert_column(NullArray::new(1), create_list(create_field(2, "e", Int32)))?,
        ["NULL"]
    );
    let decimals = Decimal128Array::from(vec![-12345]).with_precision_and_scale(5, 2).unwrap();
    assert_eq!(convert_column(decimals, DataType::Decimal128(30, 2))?, ["-123.45"]);
    let times = Time32MillisecondArray::from(vec![1500]);
    assert_eq!(convert_column(times, DataType::Time64(TimeUnit::Microsecond))?, ["00:00:01.500"]);
    Ok(())
}

#[test]
fn converts_timestamps_of_any_unit() -> Result<()> {
    let local = DataType::Timestamp(TimeUnit::Microsecond, None);
    let utc = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let nanos = TimestampNanosecondArray::from(vec![Some(-1), None]);
    assert_eq!(convert_column(nanos, utc)?, ["1969-12-31T23:59:59.999999Z", "NULL"]);
    let millis = TimestampMillisecondArray::from(vec![253402214400000]).with_timezone("UTC");
    assert_eq!(convert_column(millis, local.clone())?, ["9999-12-31T00:00:00"]);
    assert_eq!(convert_column(Date32Array::from(vec![-1]), local)?, ["1969-12-31T00:00:00"]);
    Ok(())
}

#[test]
fn refuses_values_that_do_not_fit_the_table() {
    let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
    let outcomes = [
        (convert_column(StringArray::from(vec!["1"]), Int32), "\"target\" has type Int32"),
        (convert_column(Int64Array::from(vec![1 << 40]), Int32), "not valid for type Int32"),
        (
            convert_column(BinaryArray::from_vec(vec![b"\xff"]), Utf8View),
            "not valid for type Utf8View",
        ),
        (
            convert_column(TimestampMillisecondArray::from(vec![i64::MAX]), micros),
            "not valid for type Timestamp",
        ),
    ];
    for (outcome, expected) in outcomes {
        let error = outcome.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt);
        assert!(error.message.contains(expected) && error.message.contains(".parquet"), "{error}");
    }
}

#[test]
fn produces_constants_of_every_type() {
    let values = [
        ScalarValue::from(true),
        ScalarValue::from(-1_i32),
        ScalarValue::from(i64::MAX),
        ScalarValue::from(0.1_f32),
        ScalarValue::from(f64::NAN),
        ScalarValue::Decimal128(Some(-5), 38, 3),
        ScalarValue::Date32(Some(-1)),
        ScalarValue::Time64Microsecond(Some(5)),
        ScalarValue::TimestampMicrosecond(Some(5), Some("UTC".into())),
        ScalarValue::TimestampNanosecond(Some(5), None),
        ScalarValue::Utf8View(Some("longer than an inline view".into())),
        ScalarValue::Utf8View(None),
        ScalarValue::BinaryView(Some(vec![0, 255])),
        ScalarValue::FixedSizeBinary(16, Some(vec![7; 16])),
    ];
    let expected = create_batch(values.iter().map(|v| v.to_array_of_size(2).unwrap()).collect());
    let fixture = Fixture::new();
    let mut split = write_json(&fixture, vec![create_field(99, "other", Int32)], "{} {}");
    split.constants = (1..).zip(values.map(|value| value.try_into().unwrap())).collect();
    let spec = ScanSpec::new("test", expected.schema());
    assert_eq!(fixture.read_splits(&spec, &[split]).unwrap(), expected);
}
