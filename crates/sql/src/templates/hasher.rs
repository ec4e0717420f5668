//! Hashes a logical plan, with the same result in every process of one build.

use std::hash::{Hash, Hasher};

use datafusion::logical_expr::{Expr, LogicalPlan};
use shoal_functions::value_set::ValueSet;
use xxhash_rust::xxh3::Xxh3Default;

use crate::optimize::plans::{any_expression, any_node, any_operator};

/// About the memory of a plan for each byte that its `Hash` writes.
const MEMORY_PER_HASHED_BYTE: u64 = 4;

/// A hash of a plan, and an estimate of its memory.
#[derive(Default)]
pub(super) struct PlanHasher {
    state: Xxh3Default,
    pub(super) size_bytes: u64,
}

impl PlanHasher {
    pub(super) fn from_plan(plan: &LogicalPlan) -> Self {
        let mut hasher = Self::default();
        plan.hash(&mut hasher);
        // `Hash` omits the type of a literal, and reduces an array or a set to a few bytes.
        let mut add_details = |node: &Expr| {
            match node {
                Expr::Literal(value, _) => {
                    value.data_type().hash(&mut hasher);
                    hasher.size_bytes += value.size() as u64;
                }
                Expr::ScalarFunction(call) if let Some(set) = ValueSet::find(&call.func) => {
                    hasher.size_bytes += MEMORY_PER_HASHED_BYTE * set.get_encoding().len() as u64
                }
                _ => {}
            }
            hasher.size_bytes += size_of::<Expr>() as u64;
            false
        };
        any_operator(plan, |operator| {
            any_expression(operator, |it| any_node(it, &mut add_details))
        });
        hasher
    }

    pub(super) fn get_digest(&self) -> u128 {
        self.state.digest128()
    }
}

impl Hasher for PlanHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.state.update(bytes);
        self.size_bytes += MEMORY_PER_HASHED_BYTE * bytes.len() as u64;
    }

    fn finish(&self) -> u64 {
        self.state.digest()
    }
}
