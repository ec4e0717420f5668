//! The functions of arrays and maps. A position counts from 1, or if it is negative from the end.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::Result;
use itertools::Itertools;

use super::strings::{find_range, join_texts};
use super::value::Value;
use super::{create_argument_error, expect_count};
use crate::Kernel;
use crate::result_size::check_allocation;

/// Trino's limit on the result of `sequence` and `repeat`.
pub(super) const MAX_GENERATED_COUNT: usize = 10_000;
/// Trino's limit on the `size` of `combinations`.
const MAX_COMBINATION_SIZE: i64 = 5;

pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("subscript", |[collection, key]| {
        let is_valid = matches!(collection, Value::Map(_)) || key.as_integer() > 0;
        let element = find_element(collection, key)?.filter(|_| is_valid);
        element.cloned().ok_or_else(|| {
            create_argument_error(match (collection, key) {
                (Value::Map(_), Value::Text(key)) => format!("the map has no key {key:?}"),
                (Value::Map(_), _) => "the map does not have the key of the subscript".to_owned(),
                _ => format!(
                    "subscript {} is outside an array of {} elements",
                    key.as_integer(),
                    collection.as_list().len()
                ),
            })
        })?
    }),
    define_kernel!("element_at", |[collection, key]| find_element(collection, key)?.cloned()),
    // `(left, right, operator)`, for arrays, maps and rows.
    define_kernel!("compare", |[left, right, operator]| match operator.as_text() {
        "=" => left.test_equality(right),
        operator => Some(match compare_strictly(left, right)? {
            None => false,
            Some(ordering) => operator.contains(['<', '=', '>'][(ordering as i8 + 1) as usize]),
        }),
    }),
    define_kernel!("contains", |[array, value]| combine_matches(
        array.as_list().iter().map(|it| it.test_equality(value))
    )),
    define_kernel!("arrays_overlap", |[left, right]| {
        let [left, right] = [left, right].map(|it| BTreeSet::from_iter(it.as_list()));
        let has_null =
            !left.is_empty() && !right.is_empty() && left.union(&right).any(|it| it.is_null());
        combine_matches(
            left.intersection(&right).map(|it| Some(!it.is_null())).chain(has_null.then_some(None)),
        )
    }),
    define_kernel!("array_position", |[array, value]| array
        .as_list()
        .iter()
        .position(|it| it.test_equality(value) == Some(true))
        .map_or(0, |it| it + 1)),
    define_kernel!("array_remove", |[array, value]| Value::from_iter(
        array.as_list().iter().filter(|it| it.test_equality(value) != Some(true)).cloned()
    )),
    define_kernel!("array_distinct", |[array]| select_distinct(array.as_list(), |_| true)),
    define_kernel!("array_except", |[left, right]| {
        let right = BTreeSet::from_iter(right.as_list());
        // Trino keeps the duplicates if there is nothing to remove.
        if right.is_empty() {
            left.clone()
        } else {
            select_distinct(left.as_list(), |it| !right.contains(it))
        }
    }),
    // The order is that of the longer array.
    define_kernel!("array_intersect", |[left, right]| {
        let (longer, shorter) = if left.as_list().len() < right.as_list().len() {
            (right, left)
        } else {
            (left, right)
        };
        let shorter = BTreeSet::from_iter(shorter.as_list());
        select_distinct(longer.as_list(), |it| shorter.contains(it))
    }),
    define_kernel!("array_sort", |[array]| Value::from_iter(
        array.as_list().iter().sorted().cloned()
    )),
    define_kernel!("array_min", |[array]| array
        .as_list()
        .iter()
        .min()
        .filter(|_| !array.as_list().contains(&Value::Null))
        .cloned()),
    // NULL decides the result, and NaN is less than any number.
    define_kernel!("array_max", |[array]| array
        .as_list()
        .iter()
        .rev()
        .max_by_key(|it| (!it.as_float().is_nan(), *it))
        .cloned()),
    define_kernel!("array_histogram", |[array]| {
        let groups = group_entries(
            array.as_list().iter().filter(|it| !it.is_null()).map(|it| (it.clone(), Value::Null)),
        )?;
        Value::Map(
            groups
                .as_map()
                .iter()
                .map(|(key, group)| (key.clone(), group.as_list().len().into()))
                .collect(),
        )
    }),
    // The order is that of the reversed positions.
    define_kernel!("combinations", |[array, size]| {
        if size.as_integer() > MAX_COMBINATION_SIZE {
            return Err(create_argument_error(format!(
                "size {} of combinations exceeds {MAX_COMBINATION_SIZE}",
                size.as_integer()
            )));
        }
        let combinations = (0..array.as_list().len())
            .combinations(expect_count(size, "size", 0)?)
            .take(MAX_GENERATED_COUNT + 1)
            .collect_vec();
        if combinations.len() > MAX_GENERATED_COUNT {
            return Err(super::create_unsupported_error(format!(
                "a result of over {MAX_GENERATED_COUNT} combinations"
            )));
        }
        check_allocation("combinations", combinations.len() * array.estimate_size_bytes())?;
        let combinations = combinations
            .into_iter()
            .sorted_by(|left, right| left.iter().rev().cmp(right.iter().rev()));
        Value::from_iter(combinations.map(|indexes| {
            Value::from_iter(indexes.into_iter().map(|it| array.as_list()[it].clone()))
        }))
    }),
    define_kernel!("array_join", nullable |[array, delimiter, replacement @ ..]| {
        let texts = array.as_list().iter().filter_map(|it| if it.is_null() { replacement.first() } else { Some(it) });
        [array, delimiter].into_iter().chain(replacement).all(|it| !it.is_null()).then(|| join_texts("array_join", texts, delimiter)).transpose()?
    }),
    define_kernel!("array_concat", |arrays| Value::from_iter(
        arrays.iter().flat_map(Value::as_list).cloned()
    )),
    define_kernel!("flatten", |[arrays]| Value::from_iter(
        arrays.as_list().iter().flat_map(Value::as_list).cloned()
    )),
    define_kernel!("reverse", |[array]| Value::from_iter(array.as_list().iter().rev().cloned())),
    define_kernel!("slice", |[array, start, length]| {
        find_element(array, start).and(expect_count(length, "length", 0))?;
        array.as_list()[find_range(array.as_list().len(), start, length)].to_vec()
    }),
    define_kernel!("trim_array", |[array, count]| {
        let kept_count = array.as_list().len().checked_sub(expect_count(count, "size", 0)?);
        array.as_list()[..kept_count.ok_or_else(|| {
            create_argument_error("trim_array cannot remove more elements than there are")
        })?]
            .to_vec()
    }),
    define_kernel!(
        "repeat",
        nullable
            | [element, count]
            | match expect_count(count, "count", 0)? {
                _ if count.is_null() => Value::Null,
                count @ ..=MAX_GENERATED_COUNT =>
                    check_allocation("repeat", element.estimate_size_bytes() * count)
                        .map(|()| vec![element.clone(); count])?
                        .into(),
                count =>
                    return Err(create_argument_error(format!(
                        "count {count} of repeat exceeds {MAX_GENERATED_COUNT}"
                    ))),
            }
    ),
    define_kernel!("ngrams", |[array, size]| match expect_count(size, "n", 1)? {
        size if size >= array.as_list().len() => Value::from(vec![array.clone()]),
        size => check_allocation("ngrams", array.estimate_size_bytes() * size).map(|()| array
            .as_list()
            .windows(size)
            .map(<[_]>::to_vec)
            .collect())?,
    }),
    define_kernel!("contains_sequence", |[array, part]| part.as_list().is_empty()
        || array.as_list().windows(part.as_list().len()).contains(part.as_list())),
    define_kernel!("zip", |arrays| {
        let length = arrays.iter().map(|it| it.as_list().len()).max().unwrap_or(0);
        Value::from_iter((0..length).map(|index| {
            Value::from_iter(arrays.iter().map(|it| it.as_list().get(index).cloned()))
        }))
    }),
    define_kernel!("map", |[keys, values]| match keys.as_list().len() == values.as_list().len() {
        true => create_map(
            keys.as_list().iter().cloned().zip(values.as_list().iter().cloned()).collect()
        )?,
        false =>
            return Err(create_argument_error(
                "the keys and the values of a map must be arrays of one length"
            )),
    }),
    define_kernel!("map_from_entries", |[entries]| create_map(
        entries.as_list().iter().map(split_entry).collect()
    )?),
    define_kernel!("multimap_from_entries", |[entries]| group_entries(
        entries.as_list().iter().map(split_entry)
    )?),
    define_kernel!("map_entries", |[map]| Value::from_iter(
        map.as_map().iter().cloned().map(|it| vec![it.0, it.1])
    )),
    define_kernel!("map_keys", |[map]| Value::from_iter(
        map.as_map().iter().map(|it| it.0.clone())
    )),
    define_kernel!("map_values", |[map]| Value::from_iter(
        map.as_map().iter().map(|it| it.1.clone())
    )),
    // The last map that has a key decides its value, and its entries come first.
    define_kernel!("map_concat", |maps| keep_first_entries(maps.iter().rev())),
    define_kernel!("map_union", |[maps]| Some(maps.as_list())
        .filter(|it| !it.iter().all(Value::is_null))
        .map(|it| keep_first_entries(it.iter()))),
];

fn find_element<'a>(collection: &'a Value, key: &Value) -> Result<Option<&'a Value>> {
    Ok(match (collection, key.as_integer()) {
        (Value::Map(entries), _) => entries.iter().find(|it| it.0 == *key).map(|it| &it.1),
        (_, 0) => return Err(create_argument_error("the positions in an array start at 1")),
        (_, position @ 1..) => collection.as_list().get(position as usize - 1),
        (_, position) => collection.as_list().iter().rev().nth(!position as usize),
    })
}

/// The result is `None` at a NaN, and an error at a NULL that the comparison reaches.
fn compare_strictly(left: &Value, right: &Value) -> Result<Option<std::cmp::Ordering>> {
    match (left, right) {
        (Value::Null, _) | (_, Value::Null) => {
            Err(super::create_unsupported_error("ordering arrays or rows that hold NULL"))
        }
        (Value::Float(left), Value::Float(right)) => Ok(left.partial_cmp(right)),
        (Value::List(left), Value::List(right)) => {
            let mut results =
                left.iter().zip(right).map(|(left, right)| compare_strictly(left, right));
            results
                .find(|it| !matches!(it, Ok(Some(std::cmp::Ordering::Equal))))
                .unwrap_or(Ok(Some(left.len().cmp(&right.len()))))
        }
        _ => Ok(Some(left.cmp(right))),
    }
}

/// The `OR` of `matches`.
fn combine_matches(matches: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    matches.max_by_key(|it| it.map_or(1, |it| 2 * u8::from(it))).unwrap_or(Some(false))
}

fn select_distinct(elements: &[Value], is_kept: impl Fn(&Value) -> bool) -> Value {
    let mut seen = BTreeSet::new();
    elements.iter().filter(|it| is_kept(it) && seen.insert(*it)).cloned().collect()
}

fn split_entry(entry: &Value) -> (Value, Value) {
    entry.as_list().iter().cloned().collect_tuple().unwrap_or_default()
}

fn keep_first_entries<'a>(maps: impl Iterator<Item = &'a Value>) -> Value {
    let mut keys = BTreeSet::new();
    Value::Map(maps.flat_map(Value::as_map).filter(|it| keys.insert(&it.0)).cloned().collect())
}

pub(super) fn create_map(entries: Vec<(Value, Value)>) -> Result<Value> {
    let mut keys = BTreeSet::new();
    match entries.iter().all(|it| !it.0.is_null() && keys.insert(&it.0)) {
        true => Ok(Value::Map(entries)),
        false => Err(create_argument_error("the keys of a map must be distinct, and not NULL")),
    }
}

/// Returns a map from each key to its values, in the order of their first occurrence.
pub(super) fn group_entries(entries: impl IntoIterator<Item = (Value, Value)>) -> Result<Value> {
    let (mut indexes, mut groups) = (BTreeMap::new(), Vec::<(Value, Vec<Value>)>::new());
    for (key, value) in entries {
        let index = *indexes.entry(key.clone()).or_insert(groups.len());
        if index == groups.len() {
            groups.push((key, Vec::new()));
        }
        groups[index].1.push(value);
    }
    create_map(groups.into_iter().map(|(key, values)| (key, values.into())).collect())
}
