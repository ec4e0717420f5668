//! The row filters and column masks of a user, and the attributes that they read.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{format_table_name, split_namespace};

/// The mask that shows nothing.
const NULL_MASK: &str = "NULL";

/// What one user sees of one table. The strings are SQL expressions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TablePolicy {
    /// A row is visible if all are true.
    pub row_filters: BTreeSet<String>,
    /// The replacement of each masked column, by its name.
    pub column_masks: BTreeMap<String, String>,
}

impl TablePolicy {
    /// Returns whether the policy only replaces columns with NULL, so that no query reads a hidden value.
    pub fn has_only_null_masks(&self) -> bool {
        self.row_filters.is_empty() && self.column_masks.values().all(|it| is_null_mask(it))
    }
}

/// Returns whether `mask` is the constant NULL.
pub fn is_null_mask(mask: &str) -> bool {
    mask.trim().eq_ignore_ascii_case(NULL_MASK)
}

/// Returns the key of `table`, in which a slash may end the catalog, as in a grant.
pub(crate) fn create_table_key(table: &str) -> String {
    table.to_lowercase().replacen('/', ".", 1)
}

/// The policies of one user or group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policies {
    /// By `[<catalog>.]<namespace>.<table>` in lower case, since some catalogs ignore the case of a name.
    tables: BTreeMap<String, TablePolicy>,
    /// The keys of `tables` that [`Self::with_default_catalog`] derived from others.
    aliases: BTreeSet<String>,
    /// The values of `user_attribute`.
    pub attributes: BTreeMap<String, String>,
}

impl Policies {
    /// Restricts `table`, which is `<namespace>.<table>`, to the rows that also meet `condition`.
    pub fn add_row_filter(&mut self, table: &str, condition: &str) {
        let policy = self.tables.entry(create_table_key(table)).or_default();
        policy.row_filters.insert(condition.to_owned());
    }

    /// Masks `column` of `table`. One that gets two different masks is NULL.
    pub fn add_column_mask(&mut self, table: &str, column: &str, mask: &str) {
        let masks = &mut self.tables.entry(create_table_key(table)).or_default().column_masks;
        let stored = masks.entry(column.to_owned()).or_insert_with(|| mask.to_owned());
        if stored != mask {
            *stored = NULL_MASK.to_owned();
        }
    }

    /// Adds the filters and the masks of `other`, but not its attributes.
    pub fn add_policies(&mut self, other: &Self) {
        other.tables.iter().for_each(|(table, policy)| self.add_policy(table, policy));
    }

    fn add_policy(&mut self, table: &str, policy: &TablePolicy) {
        policy.row_filters.iter().for_each(|it| self.add_row_filter(table, it));
        policy.column_masks.iter().for_each(|it| self.add_column_mask(table, it.0, it.1));
    }

    /// Also applies each policy on `<catalog>.<namespace>.<table>` to `<namespace>.<table>`.
    pub(crate) fn with_default_catalog(&self, catalog: &str) -> Self {
        let mut policies = self.clone();
        for (table, policy) in &self.tables {
            let alias = table.strip_prefix(catalog).and_then(|it| it.strip_prefix('.'));
            if let Some(alias) = alias.filter(|it| it.contains('.')) {
                policies.add_policy(alias, policy);
                policies
                    .aliases
                    .extend((!self.tables.contains_key(alias)).then(|| alias.to_owned()));
            }
        }
        policies
    }

    /// Returns whether any table has a policy.
    pub fn has_tables(&self) -> bool {
        !self.tables.is_empty()
    }

    pub(crate) fn list_tables(&self) -> impl Iterator<Item = &str> {
        self.tables.keys().filter(|it| !self.aliases.contains(*it)).map(String::as_str)
    }

    /// Returns the policy of a table. It also covers each name below that table's, since a
    /// directory of its files may be a table too.
    pub fn find_policy(&self, namespace: &str, name: &str) -> Option<&TablePolicy> {
        let full_name =
            self.has_tables().then(|| create_table_key(&format_table_name(namespace, name)))?;
        // A name of two parts is in the default catalog.
        let skipped_count = if split_namespace(namespace).0.is_some() { 2 } else { 1 };
        let ends = Vec::from_iter(full_name.match_indices('.').skip(skipped_count).map(|it| it.0));
        let ends = ends.into_iter().rev();
        [full_name.len()].into_iter().chain(ends).find_map(|end| self.tables.get(&full_name[..end]))
    }

    /// Identifies all that decides which rows and values the user sees, unless that is everything.
    pub(crate) fn compute_digest(&self) -> Option<u64> {
        self.has_tables().then(|| {
            let mut hasher = Xxh3::new();
            (&self.tables, &self.attributes).hash(&mut hasher);
            hasher.digest()
        })
    }
}
