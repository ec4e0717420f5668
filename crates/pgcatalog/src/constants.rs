//! The literals and parameters of a catalog query.
//!
//! Metadata tables would make every listing six times as long. As in Trino, a client sees one only
//! if it asks for it, which it does by its name or its OID.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, Expr};
use shoal_traversal::visit_expressions;

/// A longer string is no table's name, even with escapes.
const MAX_NAME_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct Constants {
    integers: HashSet<i64>,
    /// Only the strings that may contain the name of a metadata table, without backslashes.
    names: Vec<String>,
    /// The last part of each string that may be a qualified name, without backslashes and quotes.
    last_parts: HashSet<String>,
}

impl Constants {
    pub(crate) fn collect(tree: &ast::Query, parameters: &[Option<ScalarValue>]) -> Self {
        let mut constants = Self::default();
        let _: ControlFlow<()> = visit_expressions(tree, |expr| {
            if let Expr::Value(literal) = expr {
                constants.add_text(&literal.clone().into_string().unwrap_or(literal.to_string()));
            }
            ControlFlow::Continue(())
        });
        parameters.iter().flatten().for_each(|value| constants.add_text(&value.to_string()));
        constants
    }

    /// A name may be qualified, or part of a pattern.
    pub(crate) fn identifies_table(&self, name: &str, oid: i64) -> bool {
        self.integers.contains(&oid) || self.names.iter().any(|text| text.contains(name))
    }

    /// Returns whether a constant is exactly `name` or `oid`.
    pub(crate) fn names_table(&self, name: &str, oid: i64) -> bool {
        self.integers.contains(&oid) || self.last_parts.contains(name)
    }

    fn add_text(&mut self, text: &str) {
        self.integers.extend(text.parse::<i64>());
        let last_part = text.rsplit('.').next().filter(|it| it.len() <= MAX_NAME_BYTES);
        self.last_parts.extend(last_part.map(|it| it.replace(['\\', '"'], "")));
        self.names.extend(text.contains('$').then(|| text.replace('\\', "")));
    }
}
