//! The names that columns have in the plan.
//!
//! A `FROM` item's column is `<qualifier>.<name>`, and a computed one is `<name>#<number><suffix>`.
//! A physical plan has no qualifiers, and each `SELECT` counts from 1. So equal parts of different
//! queries have equal names, which the keys of the fragment cache depend on.

use std::collections::{HashMap, HashSet};
use std::mem;

use datafusion::common::{Column, DFSchema, TableReference};

use super::Binder;

/// The qualifiers of a statement, of a subquery in an expression, or of a `WITH` query.
///
/// A nested namespace has a longer suffix, so no outer reference is ambiguous. Sibling subqueries
/// have equal suffixes, so that a repeated subquery binds to an equal expression.
#[derive(Default)]
pub(super) struct Namespace {
    suffix: String,
    qualifiers: HashSet<String>,
}

impl Namespace {
    pub(super) fn create_qualifier(&mut self, name: &str) -> TableReference {
        let name = name.replace('@', "_");
        let (mut qualifier, mut number) = (format!("{name}{}", self.suffix), 1);
        while !self.qualifiers.insert(qualifier.clone()) {
            number += 1;
            qualifier = format!("{name}#{number}{}", self.suffix);
        }
        TableReference::bare(qualifier)
    }

    pub(super) fn count_qualifiers(&self) -> usize {
        self.qualifiers.len()
    }

    pub(super) fn create_namer(&self) -> ColumnNamer {
        ColumnNamer { suffix: self.suffix.clone(), ..ColumnNamer::default() }
    }

    /// Returns a namer for the columns that an operator computes from `input`.
    pub(super) fn create_namer_above(&self, input: &DFSchema) -> ColumnNamer {
        let mut namer = self.create_namer();
        namer.reserve_names(input);
        namer
    }
}

/// Names the computed columns of one `SELECT`.
#[derive(Default)]
pub(super) struct ColumnNamer {
    suffix: String,
    reserved_names: HashSet<String>,
    counts_by_prefix: HashMap<String, usize>,
}

impl ColumnNamer {
    pub(super) fn reserve_names(&mut self, input: &DFSchema) {
        let names = input.fields().iter().map(|field| field.name());
        self.reserved_names.extend(names.filter(|name| name.contains('#')).cloned());
    }

    pub(super) fn create_column(&mut self, prefix: &str) -> Column {
        // Some of DataFusion's rules parse a name with a period as a qualified one.
        let prefix = prefix.replace(['.', '#'], "_");
        let count = self.counts_by_prefix.entry(prefix.clone()).or_default();
        loop {
            *count += 1;
            let name = format!("{prefix}#{count}{}", self.suffix);
            if !self.reserved_names.contains(&name) {
                return Column::new_unqualified(name);
            }
        }
    }
}

impl Binder<'_> {
    /// Calls `bind` for a query that cannot read its siblings and gets a qualifier of its own, and then
    /// frees the qualifiers that it used. So a repeated query has an equal plan, which runs once.
    pub(super) fn reuse_qualifiers<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let qualifiers = self.namespace.qualifiers.clone();
        let result = bind(self);
        self.namespace.qualifiers = qualifiers;
        result
    }

    /// Calls `bind` in a nested namespace whose suffix ends with `label`.
    pub(super) fn run_in_namespace<T>(
        &mut self,
        label: &str,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let suffix = format!("{}@{label}", self.namespace.suffix);
        let outer = mem::replace(&mut self.namespace, Namespace { suffix, ..Namespace::default() });
        let result = bind(self);
        self.namespace = outer;
        result
    }
}
