//! The names of a node's catalogs, and the namespaces in them.
//!
//! Outside SQL's syntax, a table is a *qualified namespace* and a name. In the default catalog the
//! former is the namespace itself, and in any other `<catalog>/<namespace>`. No namespace has a slash,
//! so each key of a cache, a grant or a ledger record belongs to exactly one catalog.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Error, ErrorKind, Result};

/// Names a default catalog that has no name, whatever the session's database.
pub const DEFAULT_CATALOG_ALIAS: &str = "shoal";

const SEPARATOR: char = '/';

/// Returns the qualified form of `namespace` in `catalog`, which is `None` for the default catalog.
pub fn qualify_namespace(catalog: Option<&str>, namespace: &str) -> String {
    match catalog {
        Some(catalog) => format!("{catalog}{SEPARATOR}{namespace}"),
        None => namespace.to_owned(),
    }
}

/// The inverse of [`qualify_namespace`].
pub fn split_namespace(qualified: &str) -> (Option<&str>, &str) {
    qualified.split_once(SEPARATOR).map_or((None, qualified), |(catalog, it)| (Some(catalog), it))
}

/// Returns `[<catalog>.]<namespace>`, as users write it.
pub fn format_namespace(qualified: &str) -> String {
    qualified.replacen(SEPARATOR, ".", 1)
}

/// Returns `[<catalog>.]<namespace>.<name>`, as users write it.
pub fn format_table_name(qualified_namespace: &str, name: &str) -> String {
    format!("{}.{name}", format_namespace(qualified_namespace))
}

/// The catalogs of a node. The default value is one catalog without a name.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CatalogNames {
    default_name: Option<String>,
    other_names: Vec<String>,
    /// See [`Self::set_default_namespaces`].
    #[serde(serialize_with = "serialize_cell", deserialize_with = "deserialize_cell")]
    shadowing_namespaces: OnceLock<BTreeSet<String>>,
}

fn serialize_cell<S: Serializer>(
    cell: &OnceLock<BTreeSet<String>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    cell.get().serialize(serializer)
}

fn deserialize_cell<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<OnceLock<BTreeSet<String>>, D::Error> {
    Ok(Option::<BTreeSet<String>>::deserialize(deserializer)?
        .map(OnceLock::from)
        .unwrap_or_default())
}

impl CatalogNames {
    /// The catalog without a name, or else the first, is the default.
    pub fn new<'a>(names: impl IntoIterator<Item = Option<&'a str>>) -> Result<Self> {
        let mut names = Vec::from_iter(names);
        names.sort_by_key(Option::is_some);
        let is_valid = |name: &str| {
            name.starts_with(|it: char| it.is_ascii_lowercase())
                && name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'))
        };
        for (index, name) in names.iter().enumerate() {
            let message = match name {
                None if index > 0 => "two catalogs have no name; use NAME=URL".to_owned(),
                Some(it) if !is_valid(it) => format!(
                    "the catalog name {it:?} must begin with a lower-case letter, and have only \
                     those, digits, _ and -"
                ),
                Some(it) if *it == "system" || *it == DEFAULT_CATALOG_ALIAS && index > 0 => {
                    format!("the catalog name {it:?} is reserved")
                }
                Some(it) if names[..index].contains(name) => {
                    format!("two catalogs have the name {it:?}")
                }
                _ => continue,
            };
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        let mut names = names.into_iter().map(|it| it.map(str::to_owned));
        let default_name = names.next().flatten();
        Ok(Self { default_name, other_names: names.flatten().collect(), ..Self::default() })
    }

    /// Returns whether any catalog has a name.
    pub fn has_names(&self) -> bool {
        self.default_name.is_some() || !self.other_names.is_empty()
    }

    /// Returns the name of the default catalog, if it has one.
    pub fn get_default_name(&self) -> Option<&str> {
        self.default_name.as_deref()
    }

    /// Returns each catalog as [`qualify_namespace`] takes it, the default first.
    pub fn list_catalogs(&self) -> impl Iterator<Item = Option<&str>> {
        [None].into_iter().chain(self.other_names.iter().map(|it| Some(it.as_str())))
    }

    /// Returns the catalog that was given `name`, as [`qualify_namespace`] takes it.
    pub fn find_catalog(&self, name: &str) -> Option<Option<&str>> {
        self.list_catalogs().find(|it| it.or(self.get_default_name()) == Some(name))
    }

    /// Records the namespaces of the default catalog. A grant on `a.b.c` keeps its meaning if `a.b` is
    /// one of them, even if `a` is a catalog. Before this call, every such grant keeps it.
    pub fn set_default_namespaces(&self, mut namespaces: Vec<String>) -> &BTreeSet<String> {
        namespaces.retain(|it| self.split_dotted_name(it).is_some());
        self.shadowing_namespaces.get_or_init(|| BTreeSet::from_iter(namespaces))
    }

    /// Returns the catalog and the namespace that `text` stands for in a grant. Either may be `*`.
    pub(crate) fn resolve_pattern<'a>(&'a self, text: &'a str) -> (Option<&'a str>, &'a str) {
        let resolve_alias = |it: &'a str| Some(it).filter(|it| self.get_default_name() != Some(it));
        if let Some(catalog) = text.strip_suffix(".*") {
            return (resolve_alias(catalog), "*");
        }
        if let (Some(catalog), namespace) = split_namespace(text) {
            return (resolve_alias(catalog), namespace);
        }
        let is_free = self.shadowing_namespaces.get().is_some_and(|it| !it.contains(text));
        self.split_dotted_name(text).filter(|_| is_free).unwrap_or((None, text))
    }

    /// Splits `<catalog>.<rest>`, if the first part of `text` is the name of a catalog.
    pub fn split_dotted_name<'a>(&'a self, text: &'a str) -> Option<(Option<&'a str>, &'a str)> {
        let (name, namespace) = text.split_once('.')?;
        Some((self.find_catalog(name)?, namespace))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_catalog_is_the_unnamed_one_or_else_the_first() {
        let names = CatalogNames::new([Some("hive"), None, Some("delta")]).unwrap();
        assert_eq!(Vec::from_iter(names.list_catalogs()), [None, Some("hive"), Some("delta")]);
        let names = CatalogNames::new([Some("hive"), Some("delta")]).unwrap();
        assert_eq!(names.find_catalog("hive"), Some(None));
        assert_eq!(names.find_catalog("delta"), Some(Some("delta")));
        assert_eq!(names.find_catalog("other"), None);
    }

    #[test]
    fn invalid_and_repeated_names_are_refused() {
        for name in [None, Some("hive"), Some("Hive"), Some("a.b"), Some(""), Some("system")] {
            assert!(CatalogNames::new([None, Some("hive"), name]).is_err(), "{name:?}");
        }
    }
}
