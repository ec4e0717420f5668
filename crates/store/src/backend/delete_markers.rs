//! The time that a listing of a versioned bucket spends on skipping delete markers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Three million markers take 120 s, which users of S3 have reported for "millions".
const SECONDS_PER_MARKER: f64 = 40e-6;
const MAX_DELAY_SECONDS: f64 = 3600.0;

/// Markers whose keys are `prefix` followed by uniformly distributed hexadecimal digits.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MarkerRange {
    bucket: String,
    prefix: String,
    count: u64,
}

/// The markers of each versioned bucket.
#[derive(Default)]
pub(crate) struct DeleteMarkers(Mutex<HashMap<String, BucketMarkers>>);

#[derive(Default)]
struct BucketMarkers {
    /// The count of each [`MarkerRange`], by its prefix.
    range_counts: BTreeMap<String, u64>,
    deleted_keys: BTreeSet<String>,
}

impl DeleteMarkers {
    /// Also makes the bucket versioned: each later delete leaves a marker.
    pub(crate) fn set_range(&self, MarkerRange { bucket, prefix, count }: &MarkerRange) {
        self.0
            .lock()
            .entry(bucket.clone())
            .or_default()
            .range_counts
            .insert(prefix.clone(), *count);
    }

    pub(super) fn record_delete(&self, bucket: &str, key: &str) {
        if let Some(markers) = self.0.lock().get_mut(bucket) {
            markers.deleted_keys.insert(key.to_owned());
        }
    }

    /// Waits for the time that skipping all markers below `prefix` takes.
    pub(super) async fn delay_listing(&self, bucket: &str, prefix: Option<&str>) {
        let marker_count =
            self.0.lock().get(bucket).map(|it| it.count_markers(prefix.unwrap_or("")));
        if let Some(count) = marker_count {
            let seconds = MAX_DELAY_SECONDS.min(count * SECONDS_PER_MARKER);
            tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
        }
    }
}

impl BucketMarkers {
    fn count_markers(&self, prefix: &str) -> f64 {
        let count_in_range = |(range_prefix, &count): (&String, &u64)| match prefix
            .strip_prefix(range_prefix.as_str())
        {
            Some(digits) if digits.chars().all(|it| it.is_ascii_hexdigit()) => {
                count as f64 / 16_f64.powi(digits.len() as i32)
            }
            None if range_prefix.starts_with(prefix) => count as f64,
            _ => 0.0,
        };
        let deleted_keys = self.deleted_keys.range(prefix.to_owned()..);
        self.range_counts.iter().map(count_in_range).sum::<f64>()
            + deleted_keys.take_while(|key| key.starts_with(prefix)).count() as f64
    }
}
