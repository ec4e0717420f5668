//! Turns the JSON statistics of a file into bounds. They are widened wherever a writer may round them.

use std::borrow::Cow;

use arrow::datatypes::{DataType, Field, Fields};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::value::RawValue;
use shoal_scan::{Constant, MappedField, PADDED_KEY};

use crate::declared_schema::{DeclaredSchema, parse_constant};
use crate::pruning::{Bounds, BoundsIndexBuilder, Dimension, Key, KeyRange, encode_constant};

/// What writers append to a truncated string, to make it an upper bound.
const TIE_BREAKERS: [char; 3] = ['\u{7f}', '\u{fffd}', char::MAX];

type Values<'a> = FxHashMap<Cow<'a, str>, &'a RawValue>;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FileStatistics<'a> {
    num_records: Option<u64>,
    #[serde(borrow)]
    min_values: Option<&'a RawValue>,
    #[serde(borrow)]
    max_values: Option<&'a RawValue>,
    #[serde(borrow)]
    null_count: Option<&'a RawValue>,
}

/// Adds the bounds in `json` to `container` of `index`, and returns the file's row count if it has one.
pub(super) fn index_statistics(
    index: &mut BoundsIndexBuilder,
    container: usize,
    json: &str,
    declared: &DeclaredSchema,
) -> Option<u64> {
    let statistics: FileStatistics = serde_json::from_str(json).ok()?;
    let objects = [statistics.min_values, statistics.max_values, statistics.null_count];
    visit_fields(declared.schema.fields(), &declared.mapping, objects, &mut |id,
                                                                             field,
                                                                             [
        min,
        max,
        null_count,
    ]| {
        let data_type = field.data_type();
        // The bounds of a `char(n)` are those of its padded values.
        let range = decode_range(min, max, data_type)
            .filter(|_| !field.metadata().contains_key(PADDED_KEY));
        // The partition value is exact.
        if !declared.is_partitioned_by(id) {
            let null_count = null_count.and_then(|it| it.get().parse::<u64>().ok());
            let bounds = match (min, max) {
                (None, None) if null_count.is_some() && null_count == statistics.num_records => {
                    Bounds::ALL_NULL
                }
                _ => Bounds {
                    range: range.unwrap_or(KeyRange::FULL),
                    may_contain_null: null_count != Some(0),
                    may_contain_nan: data_type.is_floating(),
                },
            };
            index.restrict_bounds(container, Dimension::Value(id), bounds);
        }
    });
    statistics.num_records
}

/// Calls `visit` with the values in `objects` of each primitive field that has any.
fn visit_fields<'a>(
    fields: &Fields,
    mapping: &[MappedField],
    objects: [Option<&'a RawValue>; 3],
    visit: &mut impl FnMut(i32, &Field, [Option<&'a RawValue>; 3]),
) {
    let objects = objects.map(|it| {
        it.and_then(|it| serde_json::from_str::<Values>(it.get()).ok()).unwrap_or_default()
    });
    for (field, entry) in fields.iter().zip(mapping) {
        let values = objects
            .each_ref()
            .map(|it| it.get(entry.names[0].as_str()).copied().filter(|it| it.get() != "null"));
        match (field.data_type(), entry.field_id) {
            _ if values.iter().all(Option::is_none) => {}
            (DataType::Struct(children), _) => visit_fields(children, &entry.fields, values, visit),
            (data_type, Some(id)) if !data_type.is_nested() => visit(id, field, values),
            _ => {}
        }
    }
}

fn decode_range(
    min: Option<&RawValue>,
    max: Option<&RawValue>,
    data_type: &DataType,
) -> Option<KeyRange> {
    let (lower, upper) =
        (decode_value(min?, data_type)?.lower, decode_value(max?, data_type)?.upper);
    Some(KeyRange::from_bounds(Some(lower), Some(upper)))
}

/// Returns the keys of the values that a writer may record as `json`.
fn decode_value(json: &RawValue, data_type: &DataType) -> Option<KeyRange> {
    let text = match json.get().starts_with('"') {
        true => Cow::Owned(serde_json::from_str::<String>(json.get()).ok()?),
        false => Cow::Borrowed(json.get()),
    };
    let encode = |text: &str, data_type: &DataType| {
        encode_constant(&parse_constant(text, data_type)?, data_type)
    };
    Some(match *data_type {
        DataType::Utf8View => KeyRange::from_prefix(text.trim_end_matches(TIE_BREAKERS).as_bytes()),
        DataType::BinaryView => return None,
        // The column may have been widened from `float` since.
        DataType::Float32 | DataType::Float64 => {
            let (narrow, wide) =
                (encode(&text, &DataType::Float32)?, encode(&text, &DataType::Float64)?);
            KeyRange::new(narrow.min(wide), narrow.max(wide))
        }
        // delta-rs writes a decimal as the nearest `double`.
        DataType::Decimal128(_, scale) => {
            let Constant::Float(value) = parse_constant(&text, &DataType::Float64)? else {
                return None;
            };
            let unscaled = Some(value * 10_f64.powi(scale.into())).filter(|it| it.is_finite())?;
            let (key, margin) = (unscaled.round() as Key, (unscaled.abs() * 1e-14) as Key);
            KeyRange::new(key.saturating_sub(margin), key.saturating_add(margin))
        }
        // Timestamps are cut to milliseconds. Spark also drops the seconds of an offset, which some
        // zones had until 1972.
        DataType::Timestamp(..) => {
            let key = encode(&text, data_type)?;
            let margin = if *text < *"1973" { 60_000_000 } else { 0 };
            KeyRange::new(key - margin, key + 999 + margin)
        }
        _ => encode(&text, data_type).map(|key| KeyRange::new(key, key))?,
    })
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::TimeUnit;

    use super::*;

    #[test]
    fn rounded_bound_covers_its_value() {
        let timestamp = DataType::Timestamp(TimeUnit::Microsecond, None);
        for (json, value, data_type) in [
            (r#""2024-01-01T01:00:00.123+01:00""#, "2024-01-01 00:00:00.123999", timestamp),
            ("0.1", "0.10000000149011612", DataType::Float64),
            ("1.2345678901234568e+24", "1234567890123456789012345.67", DataType::Decimal128(38, 2)),
            ("19.99", "19.99", DataType::Decimal128(9, 2)),
            ("9007199254740993", "9007199254740993", DataType::Int64),
            ("\"ab\u{fffd}\"", "ab\u{1f600}", DataType::Utf8View),
        ] {
            let range = decode_value(serde_json::from_str(json).unwrap(), &data_type).unwrap();
            let key =
                encode_constant(&parse_constant(value, &data_type).unwrap(), &data_type).unwrap();
            assert!((range.lower..=range.upper).contains(&key), "{json}");
        }
    }
}
