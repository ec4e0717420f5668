//! The aggregates that are functions of the array of a group's values.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::expect_count;
use super::value::Value;
use crate::Kernel;

pub(super) const KERNELS: &[Kernel] = &[
    // `(values, a fraction or an array of them)`.
    define_kernel!("percentile", |[array, fractions]| select_percentiles(
        array.as_list().iter().map(|it| (it, 1.0)),
        fractions
    )),
    // The same of rows of a value and its weight.
    define_kernel!("weighted_percentile", |[rows, fractions]| {
        select_percentiles(
            rows.as_list().iter().map(|it| (&it.as_list()[0], it.as_list()[1].as_float())),
            fractions,
        )
    }),
    // `(histogram, count)`.
    define_kernel!("most_frequent", |[counts, limit]| {
        let entries = counts.as_map().iter().sorted_by_key(|it| -it.1.as_integer());
        Value::Map(entries.take(expect_count(limit, "buckets", 1)?).cloned().collect())
    }),
    // `(rows of a key and a value)`: the first value of each key, in the order of the rows.
    define_kernel!("map_agg", |[rows]| {
        let mut keys = BTreeSet::new();
        let entries = rows
            .as_list()
            .iter()
            .map(Value::as_list)
            .filter(|it| !it[0].is_null() && keys.insert(&it[0]));
        Some(entries.map(|it| (it[0].clone(), it[1].clone())).collect_vec())
            .filter(|it| !it.is_empty())
            .map(Value::Map)
    }),
    define_kernel!("skewness", |[array]| {
        let (count, [second, third, _]) = sum_deviations(array);
        (count >= 3.0).then(|| count.sqrt() * third / second.powf(1.5))
    }),
    define_kernel!("kurtosis", |[array]| {
        let (count, [second, _, fourth]) = sum_deviations(array);
        let factor = (count - 1.0) / ((count - 2.0) * (count - 3.0));
        (count >= 4.0).then(|| {
            factor * (count * (count + 1.0) * fourth / (second * second) - 3.0 * (count - 1.0))
        })
    }),
];

/// Selects the first value at which the cumulative weight exceeds each fraction of the total.
fn select_percentiles<'a>(
    values: impl Iterator<Item = (&'a Value, f64)>,
    fractions: &Value,
) -> Option<Value> {
    let mut total = 0.0;
    let values = values.filter(|it| !it.0.is_null() && it.1 > 0.0).sorted_by_key(|it| it.0).map(
        |(value, weight)| {
            total += weight;
            (value, total)
        },
    );
    let values = values.collect_vec();
    let last_index = values.len().checked_sub(1)?;
    let select_value = |fraction: &Value| {
        values[values.partition_point(|it| it.1 <= fraction.as_float() * total).min(last_index)]
            .0
            .clone()
    };
    Some(if let Value::List(fractions) = fractions {
        fractions.iter().map(select_value).collect()
    } else {
        select_value(fractions)
    })
}

/// Returns the number of values, and the sums of the powers 2 to 4 of their deviations from the mean.
fn sum_deviations(array: &Value) -> (f64, [f64; 3]) {
    let values = array
        .as_list()
        .iter()
        .filter(|it| !it.is_null())
        .sorted()
        .map(Value::as_float)
        .collect_vec();
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    (
        values.len() as f64,
        [2, 3, 4].map(|power| values.iter().map(|it| (it - mean).powi(power)).sum()),
    )
}
