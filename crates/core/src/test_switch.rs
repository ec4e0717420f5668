//! Switches that force the rare paths of a node, so that tests can compare their answers.

use std::str::FromStr;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::{Error, ErrorKind};

static ENABLED_BITS: AtomicU32 = AtomicU32::new(0);

/// A value of `shoal node --test-switch`. Each costs speed, and none may change an answer.
///
/// Like a fail point, a switch applies to the whole process, and is off in production.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TestSwitch {
    /// Each task is a batch of its own, record batches have few rows, and every output is fetched
    /// from its producer.
    TinyTasks,
    /// The rows of every operator are checked against the orderings, keys, constants and ranges
    /// that it claims, and the types of expressions after every optimiser rule. Nothing is fused.
    CheckClaims,
    /// Every join that can be shuffled is, and no node scans a build side for itself.
    ShuffleJoins,
    /// Joins are reordered, filtered by keys and pre-aggregated wherever that is valid.
    ForceJoinRewrites,
    /// Joins choose their strategy by row counts at run time, however small their inputs are.
    MeasureJoins,
    /// Joins choose their strategy by estimates alone.
    EstimateJoins,
    /// Every join that can broadcast its left input does, whatever its size.
    BroadcastLeft,
    /// The same for the right input.
    BroadcastRight,
    /// No join uses a join index.
    NoJoinIndexes,
    /// Every join that can use a join index does, however small its inputs are.
    ForceJoinIndexes,
    /// Scans skip no manifest, file or row group.
    NoPruning,
    /// Scans build no value indexes.
    NoValueIndexes,
    /// Scans of any size use split filters, and row groups of any size get indexes on disk.
    ForceValueIndexes,
    /// No node asks the replica of a split to load a column or a split filter.
    NoPeerLoads,
    /// No table data and no result is cached.
    NoCaches,
    /// Every query is optimised, and every fragment decoded, from the start.
    NoPlanTemplates,
    /// Every query runs, even if an identical one is running or has just finished.
    NoQuerySharing,
    /// No query is evaluated incrementally.
    NoIncrementalQueries,
    /// Every query without volatile functions is evaluated incrementally on one node, from its first run.
    ForceIncremental,
    /// DataFusion's operators run where a fused scan, filter and aggregate could.
    NoFusion,
    /// Every Parquet column is decoded to an Arrow array first.
    NoDirectDecoding,
    /// Each batch is leased twice, and may be copied to another node at once.
    DuplicateTasks,
    /// The node runs the queries that it drives but saves no result, so a test can kill it while
    /// all of them are unfinished.
    StallDriver,
    /// Every shuffle that can divide hot keys is sampled, and every sampled key counts as hot.
    ForceSkew,
    /// Caches and memory limits shrink and grow again at random while queries run.
    FluctuateMemory,
}

const NAMES: &[(&str, TestSwitch)] = &[
    ("tiny-tasks", TestSwitch::TinyTasks),
    ("check-claims", TestSwitch::CheckClaims),
    ("shuffle-joins", TestSwitch::ShuffleJoins),
    ("force-join-rewrites", TestSwitch::ForceJoinRewrites),
    ("measure-joins", TestSwitch::MeasureJoins),
    ("estimate-joins", TestSwitch::EstimateJoins),
    ("broadcast-left", TestSwitch::BroadcastLeft),
    ("broadcast-right", TestSwitch::BroadcastRight),
    ("no-join-indexes", TestSwitch::NoJoinIndexes),
    ("force-join-indexes", TestSwitch::ForceJoinIndexes),
    ("no-pruning", TestSwitch::NoPruning),
    ("no-value-indexes", TestSwitch::NoValueIndexes),
    ("force-value-indexes", TestSwitch::ForceValueIndexes),
    ("no-peer-loads", TestSwitch::NoPeerLoads),
    ("no-caches", TestSwitch::NoCaches),
    ("no-plan-templates", TestSwitch::NoPlanTemplates),
    ("no-query-sharing", TestSwitch::NoQuerySharing),
    ("no-incremental-queries", TestSwitch::NoIncrementalQueries),
    ("force-incremental", TestSwitch::ForceIncremental),
    ("no-fusion", TestSwitch::NoFusion),
    ("no-direct-decoding", TestSwitch::NoDirectDecoding),
    ("duplicate-tasks", TestSwitch::DuplicateTasks),
    ("stall-driver", TestSwitch::StallDriver),
    ("force-skew", TestSwitch::ForceSkew),
    ("fluctuate-memory", TestSwitch::FluctuateMemory),
];

impl TestSwitch {
    /// Turns the switch on for good. Call it before the node starts.
    pub fn enable(self) {
        ENABLED_BITS.fetch_or(1 << self as u32, Ordering::Relaxed);
    }

    /// Returns whether [`Self::enable`] was called in this process.
    pub fn is_enabled(self) -> bool {
        ENABLED_BITS.load(Ordering::Relaxed) & (1 << self as u32) != 0
    }
}

impl FromStr for TestSwitch {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let entry = NAMES.iter().find(|(name, _)| *name == text);
        entry.map(|&(_, switch)| switch).ok_or_else(|| {
            let names: Vec<_> = NAMES.iter().map(|(name, _)| *name).collect();
            let message = format!("unknown test switch {text:?}: expected {}", names.join(", "));
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }
}
