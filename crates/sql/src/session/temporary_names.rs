//! Which names denote temporary objects, by the position of `pg_temp` in `search_path`.

use std::collections::BTreeSet;

use crate::{Query, Session, TEMPORARY_NAMESPACE, TemporaryView};

/// Separates the two names in an entry of [`TemporaryView::temporary_names`]. No object's name has it.
const RENAME_SEPARATOR: char = '/';

impl Session {
    /// Returns whether the unqualified `name` denotes a temporary object.
    pub fn is_temporary_name(&self, name: &str) -> bool {
        self.find_temporary_object(name).is_some() && !self.shadowed_names.contains(name)
    }

    /// Returns whether `CREATE` with an unqualified name makes a temporary object.
    pub(crate) fn creates_temporary_objects(&self) -> bool {
        self.get_search_path().first().is_some_and(|it| it == TEMPORARY_NAMESPACE)
    }

    /// Returns each namespace and name whose table would hide a temporary object from `query`. There are
    /// none unless `search_path` lists `pg_temp` after another namespace.
    pub fn list_shadowing_names(&self, query: &Query) -> Vec<(String, String)> {
        if !self.has_temporary_objects() {
            return Vec::new();
        }
        let mut namespaces = self.get_search_path();
        namespaces
            .truncate(namespaces.iter().position(|it| it == TEMPORARY_NAMESPACE).unwrap_or(0));
        let sources = query.parsed.tables.iter().filter(|it| it.namespace.is_none());
        let target = query.get_write().map(|it| &it.name[..]).filter(|it| it.len() == 1);
        let names =
            BTreeSet::from_iter(sources.map(|it| &it.name).chain(target.unwrap_or_default()));
        let names = names.into_iter().filter(|it| self.find_temporary_object(it).is_some());
        let qualify = |name: &String| {
            Vec::from_iter(namespaces.iter().map(|it| (self.qualify_namespace(it), name.clone())))
        };
        names.flat_map(qualify).collect()
    }

    /// Sets those names of [`Self::list_shadowing_names`] whose table exists, for one statement.
    pub fn set_shadowed_names(&mut self, names: BTreeSet<String>) {
        self.shadowed_names = names;
    }

    /// Returns the value of [`Self::set_shadowed_names`].
    pub fn get_shadowed_names(&self) -> &BTreeSet<String> {
        &self.shadowed_names
    }
}

impl TemporaryView {
    /// Returns the current name of the temporary object that had `name` at the view's creation.
    pub(crate) fn find_current_name(&self, name: &str) -> Option<&str> {
        self.temporary_names.iter().map(|it| split_entry(it)).find(|it| it.0 == name).map(|it| it.1)
    }

    /// Returns the view after the object `old_name` has become `new_name`, if that changes it.
    pub(super) fn follow_rename(&self, old_name: &str, new_name: &str) -> Option<Self> {
        let rename = |entry: &String| match split_entry(entry) {
            (name, current) if current == old_name => format!("{name}{RENAME_SEPARATOR}{new_name}"),
            _ => entry.clone(),
        };
        let temporary_names: BTreeSet<_> = self.temporary_names.iter().map(rename).collect();
        (temporary_names != self.temporary_names).then(|| Self { temporary_names, ..self.clone() })
    }
}

/// Returns the name in the view's text, and the current one.
fn split_entry(entry: &str) -> (&str, &str) {
    entry.split_once(RENAME_SEPARATOR).unwrap_or((entry, entry))
}
