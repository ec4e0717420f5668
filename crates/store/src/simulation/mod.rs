//! Draws each request's latency and fault. Nothing here performs I/O or reads the clock.

mod counters;
mod profile;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

pub use self::counters::{BucketCounters, Counters};
pub use self::profile::{Outage, Profile};
use crate::operation::{Operation, RequestSummary};

/// A partition that was idle accepts this much of its rate at once.
const THROTTLE_BURST: Duration = Duration::from_secs(1);
const STRAGGLER_FACTOR: f64 = 10.0;

/// A failure of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// The request arrived during an [`Outage`].
    Outage,
    /// The reply is 503 SlowDown, because the key's partition exceeded its rate.
    SlowDown,
    /// The reply is 503 ServiceUnavailable, and nothing is applied.
    Unavailable,
    /// The reply is 500 InternalError, and nothing is applied.
    InternalError,
    /// The connection closes in the middle of a GetObject body.
    TruncatedBody,
    /// The reply to a conditional write is 409 ConditionalRequestConflict, and nothing is applied.
    Conflict,
    /// A write is applied, and the connection closes without a reply.
    LostReply,
    /// The connection of a conditional write closes without a reply. After the length of a stall,
    /// the write is applied if its condition holds then.
    ///
    /// Unconditional writes are exempt, because a late one would undo later writes to its key.
    LateWrite,
}

/// What happens to one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Plan {
    /// From the arrival of the request until it takes effect.
    pub(crate) apply_after: Duration,
    /// From the arrival of the request until the first byte of the reply.
    pub(crate) reply_after: Duration,
    /// Added to `reply_after` for each key of a listing.
    pub(crate) time_per_listed_key: Duration,
    pub(crate) bytes_per_second: Option<f64>,
    pub(crate) fault: Option<Fault>,
}

/// The state that all connections share.
pub(crate) struct Simulator {
    profile: watch::Sender<Profile>,
    state: Mutex<State>,
}

struct State {
    rng: Xoshiro256PlusPlus,
    counters: Counters,
    /// When each partition will have served all that it has admitted (the generic cell rate
    /// algorithm), by bucket hash, partition index and whether the limit is for writes.
    drain_times: HashMap<(u64, u64, bool), Instant>,
}

impl Simulator {
    pub(crate) fn new(seed: u64) -> Self {
        let state = State {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            counters: Counters::default(),
            drain_times: HashMap::new(),
        };
        Self { profile: watch::Sender::new(Profile::INSTANT), state: Mutex::new(state) }
    }

    pub(crate) fn get_profile(&self) -> Profile {
        *self.profile.borrow()
    }

    pub(crate) fn set_profile(&self, profile: Profile) -> io::Result<()> {
        profile
            .validate_fields()
            .map_err(|message| io::Error::new(io::ErrorKind::InvalidInput, message))?;
        self.profile.send_replace(profile);
        Ok(())
    }

    /// Returns once no [`Outage::Hang`] is in effect.
    pub(crate) async fn wait_for_end_of_hang(&self) {
        let mut profile = self.profile.subscribe();
        let _ = profile.wait_for(|profile| profile.outage != Some(Outage::Hang)).await;
    }

    pub(crate) fn get_counters(&self) -> Counters {
        self.state.lock().counters.clone()
    }

    pub(crate) fn record_read_bytes(&self, bucket: &str, byte_count: u64) {
        self.state.lock().get_bucket_counters(bucket).read_bytes += byte_count;
    }

    /// Counts a request that arrived at `now` with a body of `byte_count` bytes, and plans it.
    pub(crate) fn plan_request(
        &self,
        request: &RequestSummary<'_>,
        byte_count: u64,
        now: Instant,
    ) -> Plan {
        let profile = self.get_profile();
        let is_write = request.operation.is_write();
        let mut state = self.state.lock();

        // Drawn first, so that throttling, which depends on timing, does not shift the sequence.
        let mut fault = state.sample_fault(&profile, request);
        let latency = state.sample_latency(&profile, request.operation);
        let stall = state.sample_stall(&profile);
        let is_stalled = state.rng.random_bool(profile.stall_probability);
        if profile.outage.is_some() {
            fault = Some(Fault::Outage);
        } else if profile.unavailable_probability > 0.0
            && state.rng.random_bool(profile.unavailable_probability)
        {
            fault = Some(Fault::Unavailable);
        } else if !state.admit_request(&profile, request, now) {
            fault = Some(Fault::SlowDown);
        }

        let counters = state.get_bucket_counters(request.bucket);
        *counters.requests.entry(request.operation).or_default() += 1;
        counters.stall_count += u64::from(is_stalled);
        counters.written_bytes += if is_write { byte_count } else { 0 };
        if let Some(fault) = fault {
            *counters.faults.entry(fault).or_default() += 1;
        }

        let bytes_per_second = profile.bytes_per_second.map(|rate| rate / profile.duration_factor);
        let upload_time = get_transfer_time(byte_count, bytes_per_second);
        let reply_after = upload_time + latency + if is_stalled { stall } else { Duration::ZERO };
        let apply_after = match fault {
            Some(Fault::LateWrite) => reply_after + stall,
            _ if is_write => upload_time + latency / 2,
            // The earliest allowed moment gives the client the stalest allowed data.
            _ => Duration::ZERO,
        };
        let time_per_listed_key =
            Duration::from_secs_f64(profile.duration_factor * profile.listed_key_ms / 1e3);
        Plan { apply_after, reply_after, time_per_listed_key, bytes_per_second, fault }
    }
}

impl State {
    fn sample_fault(&mut self, profile: &Profile, request: &RequestSummary<'_>) -> Option<Fault> {
        let operation = request.operation;
        [
            (Fault::InternalError, profile.error_probability, true),
            (
                Fault::TruncatedBody,
                profile.truncation_probability,
                operation == Operation::GetObject,
            ),
            (Fault::Conflict, profile.conflict_probability, request.is_conditional_write),
            (Fault::LostReply, profile.lost_reply_probability, operation.is_write()),
            (Fault::LateWrite, profile.late_write_probability, request.is_conditional_write),
        ]
        .into_iter()
        .find(|&(_, probability, is_eligible)| is_eligible && self.rng.random_bool(probability))
        .map(|(fault, ..)| fault)
    }

    fn sample_latency(&mut self, profile: &Profile, operation: Operation) -> Duration {
        let (median_ms, sigma) = match operation {
            Operation::ListObjects => {
                (profile.listing_factor * profile.read_median_ms, profile.read_sigma)
            }
            _ if operation.is_write() => (profile.write_median_ms, profile.write_sigma),
            _ => (profile.read_median_ms, profile.read_sigma),
        };
        let deviate: f64 = self.rng.sample(StandardNormal);
        let is_straggler = profile.straggler_probability > 0.0
            && self.rng.random_bool(profile.straggler_probability);
        let factor = profile.duration_factor * if is_straggler { STRAGGLER_FACTOR } else { 1.0 };
        Duration::from_secs_f64(factor * median_ms * (sigma * deviate).exp() / 1e3)
    }

    fn sample_stall(&mut self, profile: &Profile) -> Duration {
        let stall_ms = self.rng.random_range(profile.stall_min_ms..=profile.stall_max_ms);
        Duration::from_secs_f64(stall_ms / 1e3)
    }

    fn admit_request(
        &mut self,
        profile: &Profile,
        request: &RequestSummary<'_>,
        now: Instant,
    ) -> bool {
        let is_write = request.operation.is_write();
        let rate = if is_write {
            profile.partition_writes_per_second
        } else {
            profile.partition_reads_per_second
        };
        let Some(rate) = rate else { return true };
        let prefix = match request.key.rsplit_once('/') {
            Some((directory, _)) if profile.is_partitioned_by_directory => directory,
            _ => request.key,
        };
        let partition_index = xxh3_64(prefix.as_bytes()) % u64::from(profile.partition_count);
        let partition = (xxh3_64(request.bucket.as_bytes()), partition_index, is_write);
        let drain_time = self.drain_times.entry(partition).or_insert(now);
        let next_drain_time = now.max(*drain_time) + Duration::from_secs_f64(rate.recip());
        let is_admitted = next_drain_time <= now + THROTTLE_BURST;
        if is_admitted {
            *drain_time = next_drain_time;
        }
        is_admitted
    }

    fn get_bucket_counters(&mut self, bucket: &str) -> &mut BucketCounters {
        self.counters.buckets.entry(bucket.to_owned()).or_default()
    }
}

pub(crate) fn get_transfer_time(byte_count: u64, bytes_per_second: Option<f64>) -> Duration {
    bytes_per_second
        .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(byte_count as f64 / rate))
}
