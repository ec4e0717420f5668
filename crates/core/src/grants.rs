//! What a user may read and manage.

use std::str::FromStr;
use std::sync::Arc;

use crate::{Error, ErrorKind, Result, WorkloadClass};

/// Stands for every namespace or every table in a [`TablePattern`].
const WILDCARD: &str = "*";

/// The rights of one user. Cheap to clone. The default allows everything, which suits an
/// administrator and any client of a node without users.
#[derive(Clone, Debug, Default)]
pub struct Grants(Option<Arc<Restrictions>>);

#[derive(Debug)]
struct Restrictions {
    user: String,
    tables: Vec<TablePattern>,
    highest_class: WorkloadClass,
}

impl Grants {
    /// Creates the grants of a `user` who may read `tables`, run queries with at most the priority
    /// of `highest_class`, and manage only their own.
    pub fn new(user: &str, tables: Vec<TablePattern>, highest_class: WorkloadClass) -> Self {
        Self(Some(Arc::new(Restrictions { user: user.to_owned(), tables, highest_class })))
    }

    /// Fails unless the user may run queries in `class`.
    pub fn check_workload_class(&self, class: WorkloadClass) -> Result<()> {
        if self.0.as_ref().is_none_or(|restrictions| class >= restrictions.highest_class) {
            return Ok(());
        }
        let message = format!("permission denied for workload class {class}");
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }

    /// Returns whether the user may read the table and see it in listings.
    pub fn can_read_table(&self, namespace: &str, name: &str) -> bool {
        self.has_pattern(|it| is_match(&it.namespace, namespace) && is_match(&it.name, name))
    }

    /// Fails unless the user may read the table. The error is the same whether or not it exists.
    pub fn check_table(&self, namespace: &str, name: &str) -> Result<()> {
        if self.can_read_table(namespace, name) {
            return Ok(());
        }
        let message = format!("permission denied for table \"{namespace}.{name}\"");
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }

    /// Returns whether the user may see the namespace in listings.
    pub fn can_list_namespace(&self, namespace: &str) -> bool {
        self.has_pattern(|pattern| is_match(&pattern.namespace, namespace))
    }

    /// Returns whether the user may see, read the result of and cancel a query of `owner`.
    pub fn can_manage_query(&self, owner: &str) -> bool {
        self.get_visible_owner().is_none_or(|user| user == owner)
    }

    /// Returns the one user whose queries this user may see, or `None` for an administrator.
    pub fn get_visible_owner(&self) -> Option<&str> {
        self.0.as_ref().map(|restrictions| restrictions.user.as_str())
    }

    fn has_pattern(&self, predicate: impl Fn(&TablePattern) -> bool) -> bool {
        self.0.as_ref().is_none_or(|restrictions| restrictions.tables.iter().any(predicate))
    }
}

/// `<namespace>.<table>`, `<namespace>.*` or `*`. Names are case-sensitive, and the last dot ends
/// the namespace.
#[derive(Clone, Debug)]
pub struct TablePattern {
    /// `None` matches any namespace.
    namespace: Option<String>,
    /// `None` matches any table.
    name: Option<String>,
}

impl TablePattern {
    /// Matches every table.
    pub const ALL: Self = Self { namespace: None, name: None };
}

impl FromStr for TablePattern {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_name = |name: &str| !name.is_empty() && name.trim() == name && !name.contains('*');
        match text.rsplit_once('.') {
            None if text == WILDCARD => Ok(Self::ALL),
            Some((namespace, name))
                if is_name(namespace) && (name == WILDCARD || is_name(name)) =>
            {
                let name = (name != WILDCARD).then(|| name.to_owned());
                Ok(Self { namespace: Some(namespace.to_owned()), name })
            }
            _ => {
                let message = "expected <namespace>.<table>, <namespace>.* or *";
                Err(Error::new(ErrorKind::InvalidParameter, message))
            }
        }
    }
}

fn is_match(pattern: &Option<String>, name: &str) -> bool {
    pattern.as_ref().is_none_or(|pattern| pattern == name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_whole_names() {
        let patterns = ["freight.*", "hr.eu.staff"].map(|text| text.parse().unwrap());
        let grants = Grants::new("maria", patterns.into(), WorkloadClass::Analyst);
        for (namespace, name, expected) in [
            ("freight", "shipments", true),
            ("hr.eu", "staff", true),
            ("hr.eu", "salaries", false),
            ("hr", "eu.staff", false),
            ("freight.private", "shipments", false),
            ("Freight", "shipments", false),
        ] {
            assert_eq!(grants.can_read_table(namespace, name), expected, "{namespace}.{name}");
        }
        assert!(grants.can_list_namespace("hr.eu") && !grants.can_list_namespace("hr"));
        assert!(grants.can_manage_query("maria") && !grants.can_manage_query("omar"));
    }

    #[test]
    fn partial_wildcards_are_refused() {
        for text in ["", "freight", "freight.", ".t", "*.t", "freight.ship*", "a. b"] {
            assert!(text.parse::<TablePattern>().is_err(), "{text}");
        }
    }
}
