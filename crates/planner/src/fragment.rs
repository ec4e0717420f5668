//! The formats of the bytes in a [`shoal_core::QueryGraph`].

use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExprRef;
use serde::{Deserialize, Serialize};
use shoal_core::NodeId;
use shoal_scan::Split;

use crate::PlanRef;
use crate::codec::{
    decode_expression, decode_template, decode_value, encode_expression, encode_template,
    encode_value,
};
use crate::operators::specialize_operators;
use crate::ordering::hide_untrusted_claims;
use crate::template::SlotValues;

/// What every task of a stage runs.
///
/// A `TableScanExec` without splits reads the splits of the tasks. One that has splits is
/// embedded: every batch of tasks reads all of them.
#[derive(Clone, Debug)]
pub struct Fragment {
    /// A single-partition pipeline.
    pub plan: PlanRef,
    /// The expressions whose hash selects the bucket of an output row.
    pub keys: Vec<PhysicalExprRef>,
    /// The number of buckets in each output.
    pub bucket_count: u32,
    /// How the bucket of an output row is found.
    pub bucket_rule: BucketRule,
    /// See [`shoal_core::OutputSummary::row_limit`].
    pub row_limit: Option<u64>,
    /// Set if workers may cache the output. See [`shoal_scan::TableScanExec::plan_reuse`].
    pub cache_key: Option<u128>,
    /// The [`shoal_core::QueryGraph::result_schema`], in the last stage of an encoded graph.
    pub result_schema: Option<Bytes>,
}

/// How the bucket of an output row is found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BucketRule {
    /// By the hash of [`Fragment::keys`].
    #[default]
    Hash,
    /// The plan computes it as its last column, which is not stored.
    LastColumn,
    /// Each run of consecutive tasks is one pipeline, whose rows keep their order and go to the
    /// bucket of its first task. A sorted result is the concatenation of the buckets.
    Task,
    /// The plan is a partial aggregate whose `DISTINCT` functions are counts. Each of their values
    /// goes to a bucket that it and its group determine, and the other states to that of the group.
    DistinctValues,
}

#[derive(Serialize, Deserialize)]
struct EncodedPlan<'a> {
    template: &'a [u8],
    values: SlotValues,
    keys: Vec<Bytes>,
}

impl Fragment {
    /// Returns a fragment whose output has one bucket.
    pub(crate) fn new(plan: PlanRef) -> Self {
        Self {
            plan,
            keys: vec![],
            bucket_count: 1,
            bucket_rule: BucketRule::Hash,
            row_limit: None,
            cache_key: None,
            result_schema: None,
        }
    }

    pub(crate) fn encode(&self) -> Result<Bytes> {
        let (template, values) = encode_template(&self.plan)?;
        let keys = self.keys.iter().map(encode_expression).collect::<Result<_>>()?;
        let head = EncodedPlan { template: &template, values, keys };
        let Self { bucket_count, bucket_rule, row_limit, cache_key, result_schema, .. } = self;
        encode_value(&(head, bucket_count, bucket_rule, row_limit, cache_key, result_schema))
    }

    /// Decodes a [`shoal_core::Stage::fragment`]. `context` supplies the functions that it names.
    pub fn decode(encoded: &[u8], context: &TaskContext) -> Result<Self> {
        Self::decode_with(encoded, context, |template| decode_template(template, context))
    }

    /// Like [`Self::decode`], with a function that may cache [`decode_template`]. Its argument omits the
    /// scans and the filters' predicates, so it is equal in most queries of one form.
    pub fn decode_with(
        encoded: &[u8],
        context: &TaskContext,
        load_template: impl FnOnce(&[u8]) -> Result<PlanRef>,
    ) -> Result<Self> {
        let fragment = Self::decode_generic(encoded, context, load_template)?;
        Ok(Self { plan: specialize_operators(fragment.plan)?, ..fragment })
    }

    /// Like [`Self::decode_with`], before [`specialize_operators`].
    pub fn decode_generic(
        encoded: &[u8],
        context: &TaskContext,
        load_template: impl FnOnce(&[u8]) -> Result<PlanRef>,
    ) -> Result<Self> {
        let (head, bucket_count, bucket_rule, row_limit, cache_key, result_schema) =
            decode_value(encoded)?;
        let EncodedPlan { template, values, keys } = head;
        let plan = values.fill_slots(&load_template(template)?, context)?;
        let plan = hide_untrusted_claims(plan)?;
        let keys = (keys.iter())
            .map(|key| decode_expression(key, &plan.schema(), context))
            .collect::<Result<_>>()?;
        Ok(Self { plan, keys, bucket_count, bucket_rule, row_limit, cache_key, result_schema })
    }
}

/// What one task of a scan stage reads.
#[derive(Debug, Serialize, Deserialize)]
pub struct TaskDescriptor {
    /// The index among the fragment's scans without splits, in pre-order. A union has several.
    pub scan_index: usize,
    /// The range of a file, or a group of small files.
    pub splits: Vec<Split>,
    /// The task's part in the use of the result index.
    pub reuse: TaskReuse,
}

/// What the driver has learnt from the result index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskReuse {
    /// The node to which the task's result is published if it recurs.
    pub index_node: Option<NodeId>,
    /// Whether that node has covered any split of the stage.
    pub is_refresh: bool,
    /// The fragment's output for the covered splits. One task has it, and adds it to its own.
    pub rows: Option<Bytes>,
}

impl TaskDescriptor {
    /// Encodes a descriptor without copying `splits`.
    pub(crate) fn encode(scan_index: usize, splits: &[&Split], reuse: &TaskReuse) -> Result<Bytes> {
        // The copy has no spare capacity, which the driver would hold without counting it.
        encode_value(&(scan_index, splits, reuse)).map(|encoded| Bytes::copy_from_slice(&encoded))
    }

    /// Decodes a [`shoal_core::ScanTask::descriptor`].
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        decode_value(encoded)
    }
}

/// Encodes `schema` as an IPC stream without batches.
pub(crate) fn encode_schema(schema: &Schema) -> Result<Bytes> {
    Ok(StreamWriter::try_new(Vec::new(), schema)?.into_inner()?.into())
}

/// Decodes a [`shoal_core::QueryGraph::result_schema`].
pub fn decode_schema(encoded: &[u8]) -> Result<SchemaRef> {
    Ok(StreamReader::try_new(encoded, None)?.schema())
}
