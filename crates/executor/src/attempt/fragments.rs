//! The templates of fragments, decoded once for all queries on a node.
//!
//! The key is a template's encoding. Attempts execute copies of its operators, and it has no scans, so it
//! holds no state of a query.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use metrics::counter;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use shoal_core::TestSwitch;
use shoal_planner::{Fragment, PlanRef, decode_template};
use shoal_scan::{declare_ranges, narrow_struct_columns};
use xxhash_rust::xxh3::xxh3_64;

/// About the memory of a decoded plan for each byte of its encoding.
const MEMORY_PER_ENCODED_BYTE: u64 = 32;
/// A larger template has many constants, and rarely recurs.
const MAX_ENCODED_BYTES: usize = 32 << 10;
const MIN_ENTRY_BYTES: u64 = 1 << 10;
const TYPICAL_ENTRY_BYTES: u64 = 16 << 10;

/// `None` for a template that was seen once.
type Entry = Option<Arc<(Box<[u8]>, PlanRef)>>;

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<u64, Entry> for EntryWeighter {
    fn weight(&self, _: &u64, entry: &Entry) -> u64 {
        let encoded_bytes = entry.as_ref().map_or(0, |it| it.0.len() as u64);
        MIN_ENTRY_BYTES + MEMORY_PER_ENCODED_BYTE * encoded_bytes
    }
}

pub(crate) struct FragmentDecoder {
    context: Arc<TaskContext>,
    entries: Mutex<Cache<u64, Entry, EntryWeighter>>,
}

impl FragmentDecoder {
    pub(crate) fn new(context: Arc<TaskContext>, capacity_bytes: u64) -> Self {
        let entry_count = capacity_bytes.div_ceil(TYPICAL_ENTRY_BYTES) as usize;
        let entries = Cache::with_weighter(entry_count, capacity_bytes, EntryWeighter);
        Self { context, entries: Mutex::new(entries) }
    }

    /// Decodes a [`shoal_core::Stage::fragment`], and prepares its scans.
    pub(crate) fn decode_fragment(&self, encoded: &[u8]) -> Result<Fragment> {
        let fragment = Fragment::decode_with(encoded, &self.context, |it| self.load_template(it))?;
        Ok(Fragment { plan: declare_ranges(narrow_struct_columns(fragment.plan)?)?, ..fragment })
    }

    /// Decodes a fragment without preparing its scans or specialising its operators.
    pub(crate) fn decode_generic(&self, encoded: &[u8]) -> Result<Fragment> {
        Fragment::decode_generic(encoded, &self.context, |it| self.load_template(it))
    }

    fn load_template(&self, encoded: &[u8]) -> Result<PlanRef> {
        let is_disabled =
            TestSwitch::NoPlanTemplates.is_enabled() || TestSwitch::NoCaches.is_enabled();
        let key = (!is_disabled && encoded.len() <= MAX_ENCODED_BYTES).then(|| xxh3_64(encoded));
        let entry = key.and_then(|key| self.entries.lock().get(&key).cloned());
        if let Some(Some(entry)) = &entry
            && *entry.0 == *encoded
        {
            counter!("shoal_fragment_template_lookups_total", "outcome" => "hit").increment(1);
            return Ok(Arc::clone(&entry.1));
        }
        counter!("shoal_fragment_template_lookups_total", "outcome" => "miss").increment(1);
        let template = decode_template(encoded, &self.context)?;
        if let Some(key) = key {
            let entry = entry.map(|_| Arc::new((encoded.into(), Arc::clone(&template))));
            self.entries.lock().insert(key, entry);
        }
        Ok(template)
    }
}
