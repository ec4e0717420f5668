//! The kernels by which the binder evaluates a volatile call once.

use std::sync::Arc;

use arrow::array::{Float64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::Float64Type;
use xxhash_rust::xxh3::xxh3_128;

use super::Kernel;

/// `(T volatile call, literal number) -> T`. Calls with one number are copies of one call.
pub const NUMBERED_CALL: Kernel =
    Kernel::new("pg.numbered_call", |arguments| arguments.get_array(0));

/// `(float8 seed, float8 seed) -> float8 or text`: the value of `random()` or `uuid()` for a pair of
/// rows. The values for different pairs are independent, even if they share a seed.
pub const RANDOM_FOR_PAIR: Kernel = Kernel::new("pg.random_for_pair", |arguments| {
    let left = arguments.get_primitives::<Float64Type>(0)?;
    let right = arguments.get_primitives::<Float64Type>(1)?;
    let hashes = left
        .iter()
        .zip(&right)
        .map(|(left, right)| Some(xxh3_128([left?, right?].map(f64::to_le_bytes).as_flattened())));
    if arguments.return_type.is_floating() {
        let digits = f64::MANTISSA_DIGITS;
        let to_fraction = |hash: u128| (hash >> (128 - digits)) as f64 / (1_u64 << digits) as f64;
        return Ok(Arc::new(hashes.map(|hash| hash.map(to_fraction)).collect::<Float64Array>()));
    }
    let to_uuid =
        |hash: u128| uuid::Builder::from_random_bytes(hash.to_le_bytes()).into_uuid().to_string();
    let uuids: StringArray = hashes.map(|hash| hash.map(to_uuid)).collect();
    Ok(cast(&uuids, arguments.return_type)?)
});
