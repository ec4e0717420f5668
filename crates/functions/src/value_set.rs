//! A long `IN` list of constants as one function.
//!
//! DataFusion makes each element a node of the plan, which every rule visits and every codec
//! encodes. That costs about 14 µs for each element (journal/result-encoding.md).

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::{
    DataFusionError, Result, ScalarValue, internal_datafusion_err, internal_err, not_impl_err,
};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Column, InListExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use itertools::Itertools;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_128;

/// A shorter list stays a list, which the optimiser simplifies and a scan prunes row groups by.
pub const MIN_VALUE_COUNT: usize = 65;

/// The function `argument IN (values)`.
pub struct ValueSet {
    /// It has a hash of the values, because plans and caches identify a function by its name.
    name: String,
    signature: Signature,
    /// One nullable column.
    values: RecordBatch,
    /// `values` as an IPC stream.
    encoded: Vec<u8>,
    /// The hash table, which a node that only plans the query does not need.
    lookup: OnceLock<Result<Lookup, Arc<DataFusionError>>>,
}

enum Lookup {
    /// For integers without NULL, which most long lists are. It is several times faster.
    Integers(IntegerSet),
    General(InListExpr),
}

/// A hash set behind a Bloom filter, which rejects most rows with one read from the L2 cache.
struct IntegerSet {
    values: FxHashSet<i64>,
    /// Its length is a power of two.
    filter: Vec<u64>,
}

impl IntegerSet {
    fn new(values: &[i64]) -> Self {
        let filter = vec![0; (values.len() / 4).next_power_of_two()];
        let mut set = Self { values: values.iter().copied().collect(), filter };
        for &value in values {
            let (index, mask) = set.locate_bits(value);
            set.filter[index] |= mask;
        }
        set
    }

    fn contains(&self, value: i64) -> bool {
        let (index, mask) = self.locate_bits(value);
        self.filter[index] & mask == mask && self.values.contains(&value)
    }

    /// Returns the index of a word of the filter, and two of its bits.
    fn locate_bits(&self, value: i64) -> (usize, u64) {
        let hash = (value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (
            (hash >> 32) as usize & (self.filter.len() - 1),
            1 << (hash >> 58) | 1 << (hash >> 52 & 63),
        )
    }
}

/// Returns `value IN (list)` or its negation. `value` has the type of the elements.
pub fn create_in_list(value: Expr, list: Vec<Expr>, is_negated: bool) -> Result<Expr> {
    let mut types = list.iter().map(|element| element.as_literal().map(ScalarValue::data_type));
    let is_set = list.len() >= MIN_VALUE_COUNT
        && matches!(types.all_equal_value(), Ok(Some(it)) if !it.is_nested() && !it.is_null());
    if !is_set {
        return Ok(value.in_list(list, is_negated));
    }
    let values = ScalarValue::iter_to_array(list.iter().filter_map(Expr::as_literal).cloned())?;
    let test = ValueSet::new(values)?.create_test(value);
    Ok(if is_negated { !test } else { test })
}

impl ValueSet {
    /// Returns the set of `values`.
    pub fn new(values: ArrayRef) -> Result<Self> {
        let values = RecordBatch::try_from_iter_with_nullable([("", values, true)])?;
        let mut writer = StreamWriter::try_new(Vec::new(), values.schema_ref())?;
        writer.write(&values)?;
        Ok(Self::from_parts(values, writer.into_inner()?))
    }

    /// Decodes the value of [`Self::get_encoding`].
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let values = StreamReader::try_new(encoded, None)?.next();
        let values = values.ok_or_else(|| internal_datafusion_err!("a value set has no batch"))?;
        Ok(Self::from_parts(values?, encoded.to_vec()))
    }

    fn from_parts(values: RecordBatch, encoded: Vec<u8>) -> Self {
        let name = format!("pg.in_set[{} values, {:032x}]", values.num_rows(), xxh3_128(&encoded));
        let data_type = values.column(0).data_type().clone();
        let signature = Signature::exact(vec![data_type], Volatility::Immutable);
        Self { name, signature, values, encoded, lookup: OnceLock::new() }
    }

    /// Returns the expression that tests whether `argument` is in the set.
    pub fn create_test(self, argument: Expr) -> Expr {
        ScalarUDF::from(self).call(vec![argument])
    }

    /// Returns the set if `function` is one.
    pub fn find(function: &ScalarUDF) -> Option<&Self> {
        function.inner().downcast_ref()
    }

    /// Returns the elements of the list, which may repeat or be NULL.
    pub fn get_values(&self) -> &ArrayRef {
        self.values.column(0)
    }

    /// Returns the bytes that carry the set to a worker.
    pub fn get_encoding(&self) -> &[u8] {
        &self.encoded
    }

    fn build_lookup(&self) -> Result<Lookup> {
        let (column, values) = (Arc::new(Column::new("", 0)), Arc::clone(self.get_values()));
        if values.data_type().is_signed_integer() && values.null_count() == 0 {
            let integers = cast(&values, &DataType::Int64)?;
            return Ok(Lookup::Integers(IntegerSet::new(
                integers.as_primitive::<Int64Type>().values(),
            )));
        }
        let schema = self.values.schema_ref();
        Ok(Lookup::General(InListExpr::try_new_from_array(column, values, false, schema)?))
    }
}

/// Serialises the functions of an expression. Any other than a [`ValueSet`] is found by its name.
#[derive(Debug)]
pub struct FunctionCodec;

impl PhysicalExtensionCodec for FunctionCodec {
    fn try_encode(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        internal_err!("an expression has the operator {}", plan.name())
    }

    fn try_decode(
        &self,
        _: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("an expression has an operator")
    }

    fn try_encode_udf(&self, function: &ScalarUDF, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.extend_from_slice(ValueSet::find(function).map_or(&[], ValueSet::get_encoding));
        Ok(())
    }

    fn try_decode_udf(&self, name: &str, encoded: &[u8]) -> Result<Arc<ScalarUDF>> {
        if encoded.is_empty() {
            return not_impl_err!("function {name} is unknown to this worker");
        }
        Ok(Arc::new(ValueSet::decode(encoded)?.into()))
    }
}

impl ScalarUDFImpl for ValueSet {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let lookup = self.lookup.get_or_init(|| self.build_lookup().map_err(Arc::new)).as_ref()?;
        let argument = call.args[0].to_array(call.number_rows)?;
        match lookup {
            Lookup::Integers(set) => {
                let integers = cast(&argument, &DataType::Int64)?;
                let integers = integers.as_primitive::<Int64Type>();
                let matches = BooleanArray::from_unary(integers, |value| set.contains(value));
                Ok(ColumnarValue::Array(Arc::new(matches)))
            }
            Lookup::General(list) => {
                let argument = cast(&argument, self.get_values().data_type())?;
                list.evaluate(&RecordBatch::try_new(self.values.schema(), vec![argument])?)
            }
        }
    }
}

impl fmt::Debug for ValueSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl PartialEq for ValueSet {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for ValueSet {}

impl Hash for ValueSet {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}
