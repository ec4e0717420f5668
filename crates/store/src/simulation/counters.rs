//! Totals of requests, bytes and faults.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Fault;
use crate::Operation;

/// The totals since the server started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// By bucket name. Requests that name no bucket are under the empty string.
    pub buckets: BTreeMap<String, BucketCounters>,
}

/// The totals of one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketCounters {
    /// Requests received, including those that failed.
    pub requests: BTreeMap<Operation, u64>,
    /// Faults injected.
    pub faults: BTreeMap<Fault, u64>,
    /// Stalls injected.
    pub stall_count: u64,
    /// The `Content-Length` of successful GetObject replies.
    pub read_bytes: u64,
    /// The size of the request bodies of writes.
    pub written_bytes: u64,
}

impl Counters {
    /// Returns the number of requests for all buckets and operations.
    pub fn get_request_count(&self) -> u64 {
        self.buckets.values().flat_map(|bucket| bucket.requests.values()).sum()
    }

    /// Returns how often `fault` was injected in all buckets.
    pub fn get_fault_count(&self, fault: Fault) -> u64 {
        self.buckets.values().filter_map(|bucket| bucket.faults.get(&fault)).sum()
    }
}
