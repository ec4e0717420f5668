//! The parameters of the latency and failure model.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Bounds each duration, so that a sample always fits a `Duration`.
const MAX_MILLISECONDS: f64 = 3_600_000.0;
const MAX_SIGMA: f64 = 2.0;

/// Latencies, limits and fault rates. Probabilities apply to each request independently.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// The median of the lognormal time to the first byte of a GET or HEAD.
    pub read_median_ms: f64,
    /// The standard deviation of that time's logarithm.
    pub read_sigma: f64,
    /// How many times as long a page of a listing takes.
    pub listing_factor: f64,
    /// The time that each key adds to a page of a listing.
    pub listed_key_ms: f64,
    /// The delay of a new connection's first request, for the TCP and TLS handshakes.
    pub handshake_ms: f64,
    /// The median of the lognormal latency of a write, without its upload time.
    pub write_median_ms: f64,
    /// The standard deviation of that latency's logarithm.
    pub write_sigma: f64,
    /// Multiplies every latency and transfer time.
    pub duration_factor: f64,
    /// The probability that the latency is multiplied by 10.
    pub straggler_probability: f64,
    /// The probability that a stall is added to the latency.
    pub stall_probability: f64,
    /// The shortest stall, or delay of a late write. Both are uniformly distributed.
    pub stall_min_ms: f64,
    /// The longest stall, or delay of a late write.
    pub stall_max_ms: f64,
    /// The bandwidth of one connection, in each direction. `None` is unlimited.
    pub bytes_per_second: Option<f64>,
    /// The number of partitions in each bucket. A key's hash selects its partition.
    pub partition_count: u32,
    /// Whether only the key's directory is hashed, so that its files share one partition's rate.
    pub is_partitioned_by_directory: bool,
    /// The read rate above which a partition answers 503 SlowDown. `None` is unlimited.
    pub partition_reads_per_second: Option<f64>,
    /// The write rate above which a partition answers 503 SlowDown. `None` is unlimited.
    pub partition_writes_per_second: Option<f64>,
    /// See [`Fault::Unavailable`](crate::Fault::Unavailable).
    pub unavailable_probability: f64,
    /// See [`Fault::InternalError`](crate::Fault::InternalError).
    pub error_probability: f64,
    /// See [`Fault::TruncatedBody`](crate::Fault::TruncatedBody).
    pub truncation_probability: f64,
    /// See [`Fault::Conflict`](crate::Fault::Conflict).
    pub conflict_probability: f64,
    /// See [`Fault::LostReply`](crate::Fault::LostReply).
    pub lost_reply_probability: f64,
    /// See [`Fault::LateWrite`](crate::Fault::LateWrite).
    pub late_write_probability: f64,
    /// While set, every S3 request fails and none is applied.
    pub outage: Option<Outage>,
}

/// How requests fail during an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// The reply is 503 ServiceUnavailable.
    Unavailable,
    /// The connection is closed.
    Disconnect,
    /// There is no reply. The connection is closed when the outage ends.
    Hang,
}

impl Profile {
    /// No latency, limits or faults.
    pub const INSTANT: Self = Self {
        read_median_ms: 0.0,
        read_sigma: 0.0,
        listing_factor: 1.0,
        listed_key_ms: 0.0,
        handshake_ms: 0.0,
        write_median_ms: 0.0,
        write_sigma: 0.0,
        duration_factor: 1.0,
        straggler_probability: 0.0,
        stall_probability: 0.0,
        stall_min_ms: 1_000.0,
        stall_max_ms: 10_000.0,
        bytes_per_second: None,
        partition_count: 1,
        is_partitioned_by_directory: false,
        partition_reads_per_second: None,
        partition_writes_per_second: None,
        unavailable_probability: 0.0,
        error_probability: 0.0,
        truncation_probability: 0.0,
        conflict_probability: 0.0,
        lost_reply_probability: 0.0,
        late_write_probability: 0.0,
        outage: None,
    };

    /// S3 Standard, with a bucket that sustained load has split into five partitions.
    pub const S3: Self = Self {
        read_median_ms: 27.0,
        read_sigma: 0.62,
        // With a read's mean of 33 ms, a page of 1,000 keys takes S3's measured mean of 82 ms.
        listed_key_ms: 0.0493,
        write_median_ms: 65.0,
        write_sigma: 0.3,
        stall_probability: 0.0001,
        bytes_per_second: Some(80e6),
        partition_count: 5,
        partition_reads_per_second: Some(5_500.0),
        partition_writes_per_second: Some(3_500.0),
        error_probability: 0.001,
        truncation_probability: 0.001,
        conflict_probability: 0.001,
        lost_reply_probability: 0.001,
        late_write_probability: 0.001,
        ..Self::INSTANT
    };

    /// S3 Standard, with a new bucket.
    pub const S3_COLD: Self = Self { partition_count: 1, ..Self::S3 };

    /// [`Self::S3`] with assumed values for the costs that it omits, which matter to cold reads.
    pub const S3_STRICT: Self = Self {
        listing_factor: 4.0,
        handshake_ms: 15.0,
        is_partitioned_by_directory: true,
        ..Self::S3
    };

    /// S3 Express One Zone.
    pub const EXPRESS: Self = Self {
        read_median_ms: 5.0,
        read_sigma: 0.05,
        write_median_ms: 15.0,
        write_sigma: 0.07,
        stall_probability: 0.0,
        partition_count: 1,
        partition_reads_per_second: Some(200_000.0),
        partition_writes_per_second: Some(100_000.0),
        ..Self::S3
    };

    /// Returns a message that names the first field that is out of range.
    pub(crate) fn validate_fields(&self) -> Result<(), String> {
        let rate = |rate: Option<f64>| rate.unwrap_or(1.0);
        let fields = [
            ("read_median_ms", self.read_median_ms, 0.0..=MAX_MILLISECONDS),
            ("read_sigma", self.read_sigma, 0.0..=MAX_SIGMA),
            ("listing_factor", self.listing_factor, 0.0..=1e3),
            ("listed_key_ms", self.listed_key_ms, 0.0..=1e3),
            ("duration_factor", self.duration_factor, 1.0..=1e3),
            ("unavailable_probability", self.unavailable_probability, 0.0..=1.0),
            ("handshake_ms", self.handshake_ms, 0.0..=MAX_MILLISECONDS),
            ("write_median_ms", self.write_median_ms, 0.0..=MAX_MILLISECONDS),
            ("write_sigma", self.write_sigma, 0.0..=MAX_SIGMA),
            ("straggler_probability", self.straggler_probability, 0.0..=1.0),
            ("stall_probability", self.stall_probability, 0.0..=1.0),
            ("stall_min_ms", self.stall_min_ms, 0.0..=MAX_MILLISECONDS),
            ("stall_max_ms", self.stall_max_ms, self.stall_min_ms..=MAX_MILLISECONDS),
            ("bytes_per_second", rate(self.bytes_per_second), 1.0..=1e12),
            ("partition_count", self.partition_count.into(), 1.0..=1e6),
            ("partition_reads_per_second", rate(self.partition_reads_per_second), 1.0..=1e9),
            ("partition_writes_per_second", rate(self.partition_writes_per_second), 1.0..=1e9),
            ("error_probability", self.error_probability, 0.0..=1.0),
            ("truncation_probability", self.truncation_probability, 0.0..=1.0),
            ("conflict_probability", self.conflict_probability, 0.0..=1.0),
            ("lost_reply_probability", self.lost_reply_probability, 0.0..=1.0),
            ("late_write_probability", self.late_write_probability, 0.0..=1.0),
        ];
        match fields.iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(format!("{name} is {value}, outside {range:?}")),
            None => Ok(()),
        }
    }
}

impl FromStr for Profile {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "s3" => Ok(Self::S3),
            "s3-cold" => Ok(Self::S3_COLD),
            "s3-strict" => Ok(Self::S3_STRICT),
            "express" => Ok(Self::EXPRESS),
            "instant" => Ok(Self::INSTANT),
            _ => Err(format!(
                "unknown profile {name:?}: expected s3, s3-cold, s3-strict, express or instant"
            )),
        }
    }
}
