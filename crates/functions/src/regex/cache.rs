//! Keeps the compiled patterns of a column from one batch to the next.
//!
//! The executor gives a slow operator smaller batches, each of which would compile them all again.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};

use datafusion::common::Result;
use regex_automata::meta::Regex;

use super::compile_test;

/// The limit for the whole process. A cache that would exceed it is emptied.
const MAX_CACHE_BYTES: usize = 16 << 20;
/// An estimate of what [`Regex::memory_usage`] omits.
const ENTRY_OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Default)]
struct Cache {
    results_by_pattern: HashMap<String, Arc<(Regex, usize)>>,
    total_bytes: usize,
}

/// As [`compile_test`]. The cache holds a clone, which shares none of the memory of searches.
pub(super) fn compile_column_pattern(pattern: &str) -> Result<(Regex, usize)> {
    static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);
    let lock_cache = || CACHE.lock().expect("no holder of the lock panics");
    let cached = lock_cache().results_by_pattern.get(pattern).cloned();
    if let Some(result) = cached {
        return Ok((*result).clone());
    }
    let result = compile_test(pattern)?;
    let entry_bytes = pattern.len() + result.0.memory_usage() + ENTRY_OVERHEAD_BYTES;
    if entry_bytes <= MAX_CACHE_BYTES {
        let (key, value) = (pattern.to_owned(), Arc::new(result.clone()));
        let mut cache = lock_cache();
        if cache.total_bytes + entry_bytes > MAX_CACHE_BYTES {
            *cache = Cache::default();
        }
        if cache.results_by_pattern.insert(key, value).is_none() {
            cache.total_bytes += entry_bytes;
        }
    }
    Ok(result)
}
