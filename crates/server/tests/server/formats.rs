//! The text and binary formats of each type.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Field, Int32Type, i256};
use pgwire::api::Type;

use crate::messages::RawClient;
use crate::postgres::query_text;
use crate::service::TestServer;

/// A parameter's type, its input text, and the text that it is returned as.
const CASES: &[(Type, &str, &str)] = &[
    (Type::BOOL, "yes", "t"),
    (Type::INT2, "-32768", "-32768"),
    (Type::INT8, " 9223372036854775807", "9223372036854775807"),
    (Type::FLOAT4, "0.1", "0.1"),
    (Type::FLOAT4, "0.0001", "0.0001"),
    (Type::FLOAT4, "1234567", "1.234567e+06"),
    (Type::FLOAT8, "100000000000000", "100000000000000"),
    (Type::FLOAT8, "1e15", "1e+15"),
    (Type::FLOAT8, "0.000015", "1.5e-05"),
    (Type::FLOAT8, "5e-324", "5e-324"),
    (Type::FLOAT8, "-0", "-0"),
    (Type::FLOAT8, "nan", "NaN"),
    (Type::FLOAT8, "-inf", "-Infinity"),
    (Type::NUMERIC, "0.00", "0.00"),
    (Type::NUMERIC, "-.00005", "-0.00005"),
    (Type::NUMERIC, "1.2e8", "120000000"),
    (
        Type::NUMERIC,
        "12345678901234567890123456789.012345670",
        "12345678901234567890123456789.012345670",
    ),
    (Type::TEXT, " é\"", " é\""),
    (Type::BYTEA, "a\\000\\\\", "\\x61005c"),
    (Type::BYTEA, "\\x00FF", "\\x00ff"),
    (Type::DATE, "0001-01-01 +02", "0001-01-01"),
    (Type::TIME, "23:59:59.50", "23:59:59.5"),
    (Type::TIMESTAMP, "9999-12-31 23:59:59.999999-05", "9999-12-31 23:59:59.999999"),
    (Type::TIMESTAMP, "1969-12-31T23:59:59.000001", "1969-12-31 23:59:59.000001"),
    (Type::TIMESTAMPTZ, "2024-01-01 00:30:00+01", "2023-12-31 23:30:00+00"),
    (Type::INTERVAL, "0 seconds", "00:00:00"),
    (Type::INTERVAL, "14 mons 1 day 100:00:00.25", "1 year 2 mons 1 day 100:00:00.25"),
    (Type::INTERVAL, "-1 day +02:00:00", "-1 days +02:00:00"),
    (Type::INTERVAL, "-00:00:01.5", "-00:00:01.5"),
    (Type::INT4_ARRAY, "{}", "{}"),
    (Type::INT8_ARRAY, "{ 1 , null }", "{1,NULL}"),
    (Type::TEXT_ARRAY, r#"{a b,"","NULL",NULL,"\"\\,"}"#, r#"{"a b","","NULL",NULL,"\"\\,"}"#),
    (Type::TIMESTAMP_ARRAY, "{2024-01-01}", r#"{"2024-01-01 00:00:00"}"#),
];

/// Passes a value through the server, and returns it in the format `output_code`.
async fn echo_value(
    client: &mut RawClient,
    oid: u32,
    input_code: i16,
    value: &[u8],
    output_code: i16,
) -> Vec<u8> {
    let replies = client.run_with_parameter("SELECT $1", oid, input_code, value, output_code).await;
    assert!(replies.contains("SELECT 1"), "{:?}: {replies}", String::from_utf8_lossy(value));
    client.last_row[4..].to_vec()
}

#[tokio::test]
async fn values_survive_a_round_trip_through_both_formats() {
    let server = TestServer::start().await;
    let client = &mut RawClient::connect(&server).await;
    for (value_type, input, expected) in CASES {
        let oid = value_type.oid();
        let text = echo_value(client, oid, 0, input.as_bytes(), 0).await;
        assert_eq!(String::from_utf8(text).unwrap(), *expected);
        let binary = echo_value(client, oid, 0, input.as_bytes(), 1).await;
        let text = echo_value(client, oid, 1, &binary, 0).await;
        assert_eq!(String::from_utf8(text).unwrap(), *expected);
    }
}

#[tokio::test]
async fn binary_numeric_is_aligned_at_the_decimal_point() {
    let server = TestServer::start().await;
    let client = &mut RawClient::connect(&server).await;
    for (input, expected) in [
        ("-12345.6", &[3, 1, 0x4000, 1, 1, 2345, 6000i16][..]),
        ("0.000012", &[1, -2, 0, 6, 1200]),
        ("100000000.00", &[1, 2, 0, 2, 1]),
        ("0.0", &[0, 0, 0, 1]),
    ] {
        let expected: Vec<u8> = expected.iter().flat_map(|word| word.to_be_bytes()).collect();
        assert_eq!(echo_value(client, Type::NUMERIC.oid(), 0, input.as_bytes(), 1).await, expected);
    }
}

#[tokio::test]
async fn columns_of_other_arrow_types_have_a_text_format() {
    let server = TestServer::start().await;
    let client = server.connect_with("user=a options='-c TimeZone=Asia/Kolkata'").await.unwrap();
    let mut map = MapBuilder::new(None, Int32Builder::new(), Float64Builder::new());
    map.keys().append_value(1);
    map.values().append_value(f64::NAN);
    map.append(true).unwrap();
    let list: ArrayRef =
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1), None])]));
    let bytes: ArrayRef = Arc::new(BinaryViewArray::from_iter_values([b"\x01"]));
    let wide = Decimal256Array::from(vec![i256::from(-5)]).with_precision_and_scale(50, 2).unwrap();
    let uuid: ArrayRef =
        Arc::new(FixedSizeBinaryArray::try_from_iter([[0xab; 16]].iter()).unwrap());
    let cases: Vec<(ArrayRef, &str)> = vec![
        (Arc::new(UInt64Array::from(vec![7])), "7"),
        (Arc::new(wide), "-0.05"),
        (Arc::new(DictionaryArray::<Int32Type>::from_iter(["a"])), "a"),
        (Arc::new(Date32Array::from(vec![-719_163])), "0001-12-31 BC"),
        (Arc::new(Date32Array::from(vec![2_145_042_905])), "5874897-12-31"),
        (
            Arc::new(TimestampSecondArray::from(vec![0]).with_timezone("UTC")),
            "1970-01-01 05:30:00+05:30",
        ),
        (Arc::new(DurationSecondArray::from(vec![-90_000])), "-1 days -01:00:00"),
        (Arc::new(map.finish()), r#"{"1":"NaN"}"#),
        (
            Arc::new(StructArray::try_from(vec![("l", list), ("b", bytes)]).unwrap()),
            r#"{"l":[1,null],"b":"\\x01"}"#,
        ),
        (uuid, "abababab-abab-abab-abab-abababababab"),
    ];
    for (array, expected) in cases {
        let mut field = Field::new("value", array.data_type().clone(), true);
        if *array.data_type() == DataType::FixedSizeBinary(16) {
            field.metadata_mut().insert("ARROW:extension:name".to_owned(), "arrow.uuid".to_owned());
        }
        let schema = Arc::new(arrow::datatypes::Schema::new(vec![field]));
        server.service.add_table("sample", RecordBatch::try_new(schema, vec![array]).unwrap());
        assert_eq!(query_text(&client, "SELECT * FROM sample").await, [expected]);
    }
}
