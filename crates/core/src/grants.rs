//! What a user may read and manage.

use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::policies::create_table_key;
use crate::{
    CatalogNames, Error, ErrorKind, Membership, Policies, QueryCountLimit, Result, TablePolicy,
    WorkloadClass, format_table_name, qualify_namespace, split_namespace,
};

/// Stands for every namespace or every table in a [`TablePattern`].
const WILDCARD: &str = "*";

/// The rights of one user. Cheap to clone. The default allows everything, which suits an
/// administrator and any client of a node without users. Namespaces are qualified: see [`qualify_namespace`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Grants(Option<Arc<Restrictions>>, Arc<CatalogNames>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Restrictions {
    /// `None` for an administrator.
    user: Option<String>,
    tables: Vec<TablePattern>,
    write_tables: Vec<TablePattern>,
    highest_class: WorkloadClass,
    policies: Policies,
    membership: Membership,
    count_limits: Vec<QueryCountLimit>,
}

/// The rights that a reader of a query's result or error message needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequiredGrants {
    is_admin: bool,
    tables: Vec<TablePattern>,
    /// Identifies the policies under which `tables` were read, if the user had any.
    #[serde(default)]
    policy_digest: Option<u64>,
}

impl RequiredGrants {
    /// Adds the grant for each of `tables`, which are pairs of a namespace and a name.
    pub fn with_tables<'a>(
        mut self,
        tables: impl IntoIterator<Item = &'a (String, String)>,
    ) -> Self {
        self.tables.extend(tables.into_iter().cloned().map(|(namespace, name)| TablePattern {
            namespace: Some(namespace),
            name: Some(name),
        }));
        self
    }

    /// Records that the tables are read under the policies of `grants`.
    pub fn with_policies_of(self, grants: &Grants) -> Self {
        Self { policy_digest: grants.compute_policy_digest(), ..self }
    }

    /// Returns whether every user has these rights.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether any table is outside the default catalog.
    pub fn has_named_catalog(&self) -> bool {
        self.tables.iter().flat_map(|it| &it.namespace).any(|it| split_namespace(it).0.is_some())
    }

    /// Returns about the memory that the patterns take.
    pub fn measure_bytes(&self) -> usize {
        let names = self.tables.iter().flat_map(|it| it.namespace.iter().chain(&it.name));
        size_of_val(&*self.tables) + names.map(String::len).sum::<usize>()
    }
}

impl Grants {
    /// Creates the grants of a `user` who may read `tables`, run queries with at most the priority
    /// of `highest_class`, and manage only their own.
    pub fn new(user: &str, tables: Vec<TablePattern>, highest_class: WorkloadClass) -> Self {
        Self(
            Some(Arc::new(Restrictions {
                user: Some(user.to_owned()),
                tables,
                write_tables: Vec::new(),
                highest_class,
                policies: Policies::default(),
                membership: Membership::default(),
                count_limits: Vec::new(),
            })),
            Arc::default(),
        )
    }

    /// Creates the grants of an administrator whose queries have at most the priority of
    /// `highest_class`.
    pub fn create_admin(highest_class: WorkloadClass) -> Self {
        Self(
            Some(Arc::new(Restrictions {
                user: None,
                tables: vec![TablePattern::match_all_catalogs()],
                write_tables: Vec::new(),
                highest_class,
                policies: Policies::default(),
                membership: Membership::default(),
                count_limits: Vec::new(),
            })),
            Arc::default(),
        )
    }

    /// Sets the catalogs that patterns and statements may name.
    pub fn with_catalogs(self, catalogs: Arc<CatalogNames>) -> Self {
        let add_aliases = |it: Arc<Restrictions>| match catalogs.get_default_name() {
            Some(name) if it.policies.has_tables() => {
                let policies = it.policies.with_default_catalog(name);
                Arc::new(Restrictions { policies, ..Arc::unwrap_or_clone(it) })
            }
            _ => it,
        };
        Self(self.0.map(add_aliases), catalogs)
    }

    /// Returns the value of [`Self::with_catalogs`].
    pub fn get_catalogs(&self) -> &CatalogNames {
        &self.1
    }

    /// Restricts the rows and the values that the user sees, who must not be an administrator.
    pub fn with_policies(self, policies: Policies) -> Self {
        Self(
            self.0.map(|it| Arc::new(Restrictions { policies, ..Arc::unwrap_or_clone(it) })),
            self.1,
        )
    }

    /// Sets the user's groups, and the limits on the user's and those groups' unfinished queries.
    pub fn with_membership(
        self,
        membership: Membership,
        count_limits: Vec<QueryCountLimit>,
    ) -> Self {
        Self(
            self.0.map(|it| {
                Arc::new(Restrictions { membership, count_limits, ..Arc::unwrap_or_clone(it) })
            }),
            self.1,
        )
    }

    /// Returns the user's groups.
    pub fn get_membership(&self) -> &Membership {
        const NONE: &Membership =
            &Membership { groups: Vec::new(), team: None, limits_group: None };
        self.0.as_ref().map_or(NONE, |it| &it.membership)
    }

    /// Returns the limits that each of the user's queries counts against.
    pub fn get_count_limits(&self) -> &[QueryCountLimit] {
        self.0.as_ref().map_or(&[], |it| &it.count_limits)
    }

    /// Makes `owner` the user whose queries these grants manage, unless they are an administrator's.
    pub fn with_owner(self, owner: &str) -> Self {
        Self(
            self.0.map(|it| {
                let user = it.user.as_ref().map(|_| owner.to_owned());
                Arc::new(Restrictions { user, ..Arc::unwrap_or_clone(it) })
            }),
            self.1,
        )
    }

    /// Returns the user's row filters and column masks on a table, if there are any.
    pub fn find_policy(&self, namespace: &str, name: &str) -> Option<&TablePolicy> {
        self.0.as_ref()?.policies.find_policy(namespace, name)
    }

    /// Returns `<namespace>.<table>`, in lower case, for each table on which the user has a policy.
    pub fn list_policy_tables(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|it| it.policies.list_tables())
    }

    /// Returns those of [`Self::list_policy_tables`] that name this table.
    pub fn list_policy_keys(&self, namespace: &str, name: &str) -> Vec<&str> {
        if self.find_policy(namespace, name).is_none() {
            return Vec::new();
        }
        let key = create_table_key(&format_table_name(namespace, name));
        let catalog = self.1.get_default_name().filter(|_| split_namespace(namespace).0.is_none());
        let long_key = catalog.map(|it| create_table_key(&format!("{it}.{key}")));
        self.list_policy_tables()
            .filter(|it| *it == key || Some(*it) == long_key.as_deref())
            .collect()
    }

    /// Returns the value of `user_attribute(name)`.
    pub fn find_attribute(&self, name: &str) -> Option<&str> {
        self.0.as_ref()?.policies.attributes.get(name).map(String::as_str)
    }

    /// Fails if the user has a policy on any table. `subject` has counts or bounds that would tell
    /// of the hidden rows.
    pub fn check_statistics(&self, subject: &str) -> Result<()> {
        if self.0.as_ref().is_none_or(|it| !it.policies.has_tables()) {
            return Ok(());
        }
        let message =
            format!("permission denied for {subject}: the user has a row filter or a mask");
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }

    fn compute_policy_digest(&self) -> Option<u64> {
        self.0.as_ref()?.policies.compute_digest()
    }

    /// Returns what a reader needs of a listing or a system table, whose rows these grants selected.
    pub fn to_required(&self) -> RequiredGrants {
        let all = [TablePattern::match_all_catalogs()];
        // The reader's node may resolve the text of a pattern in another way.
        let resolve = |pattern: &TablePattern| {
            let namespace = match self.resolve_pattern(pattern) {
                (None, WILDCARD) => None,
                (Some(WILDCARD), _) if self.1.list_catalogs().count() == 1 => None,
                (catalog, namespace) => Some(qualify_namespace(catalog, namespace)),
            };
            TablePattern { namespace, name: pattern.name.clone() }
        };
        let tables =
            self.0.as_ref().map_or(&all[..], |it| &it.tables).iter().map(resolve).collect();
        RequiredGrants { is_admin: self.get_visible_owner().is_none(), tables, policy_digest: None }
    }

    /// Fails unless the user has all of `required`.
    pub fn check_required(&self, required: &RequiredGrants) -> Result<()> {
        if required.is_admin && self.get_visible_owner().is_some() {
            let message = "permission denied for a query that read with an admin's rights";
            return Err(Error::new(ErrorKind::PermissionDenied, message));
        }
        if self.get_visible_owner().is_some()
            && !required.tables.is_empty()
            && required.policy_digest != self.compute_policy_digest()
        {
            let message = "permission denied for a query that ran under other row filters or masks";
            return Err(Error::new(ErrorKind::PermissionDenied, message));
        }
        // No name is a wildcard, so only a pattern that is as wide matches one.
        required.tables.iter().try_for_each(|TablePattern { namespace, name }| {
            let [namespace, name] = [namespace, name].map(|it| it.as_deref().unwrap_or(WILDCARD));
            self.check_table(namespace, name)
        })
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
        self.has_pattern(|it| self.covers_namespace(it, namespace) && is_match(&it.name, name))
    }

    /// Returns whether a grant names the table without a wildcard.
    pub fn has_exact_grant(&self, namespace: &str, name: &str) -> bool {
        let (catalog, namespace) = split_namespace(namespace);
        self.has_pattern(|it| {
            it.name.as_deref() == Some(name) && self.resolve_pattern(it) == (catalog, namespace)
        })
    }

    /// Fails unless the user may read the table. The error is the same whether or not it exists.
    pub fn check_table(&self, namespace: &str, name: &str) -> Result<()> {
        if self.can_read_table(namespace, name) {
            return Ok(());
        }
        let message =
            format!("permission denied for table \"{}\"", format_table_name(namespace, name));
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }

    /// Returns a query's `error`, without its message unless the user has all of `required`. The
    /// message may quote a value of a table.
    pub fn redact_error(&self, error: &Error, required: &RequiredGrants) -> Error {
        match self.check_required(required) {
            Ok(()) => error.clone(),
            Err(denial) => Error::new(error.kind, format!("the message is withheld: {denial}")),
        }
    }

    /// Returns whether the user may see the namespace in listings.
    pub fn can_list_namespace(&self, namespace: &str) -> bool {
        self.has_pattern(|pattern| self.covers_namespace(pattern, namespace))
    }

    /// Returns whether the user may see `catalog` in listings. Everyone sees the default catalog.
    pub fn can_list_catalog(&self, catalog: Option<&str>) -> bool {
        let candidates = [catalog, Some(WILDCARD)];
        catalog.is_none() || self.has_pattern(|it| candidates.contains(&self.resolve_pattern(it).0))
    }

    /// Returns whether the user may see, read the result of and cancel a query of `owner`.
    pub fn can_manage_query(&self, owner: &str) -> bool {
        self.get_visible_owner().is_none_or(|user| user == owner)
    }

    /// Returns the one user whose queries this user may see, or `None` for an administrator.
    pub fn get_visible_owner(&self) -> Option<&str> {
        self.0.as_ref()?.user.as_deref()
    }

    /// Also allows writing the tables of `write_tables`.
    pub fn with_write_tables(self, write_tables: Vec<TablePattern>) -> Self {
        Self(
            self.0.map(|it| Arc::new(Restrictions { write_tables, ..Arc::unwrap_or_clone(it) })),
            self.1,
        )
    }

    /// Fails unless the user may write the table `name`, or every table of `namespace` if that is `None`.
    pub fn check_write(&self, namespace: &str, name: Option<&str>) -> Result<()> {
        let name = name.unwrap_or(WILDCARD);
        let full_name = format_table_name(namespace, name);
        if self.find_policy(namespace, name).is_some() {
            let message = format!(
                "permission denied to write \"{full_name}\", on which the user has a row filter or a mask"
            );
            return Err(Error::new(ErrorKind::PermissionDenied, message));
        }
        let is_granted =
            |it: &TablePattern| self.covers_namespace(it, namespace) && is_match(&it.name, name);
        if self.0.as_ref().is_none_or(|it| it.write_tables.iter().any(is_granted)) {
            return Ok(());
        }
        let message =
            format!("permission denied to write \"{full_name}\", which is not in write_tables");
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }

    fn resolve_pattern<'a>(&'a self, pattern: &'a TablePattern) -> (Option<&'a str>, &'a str) {
        pattern.namespace.as_ref().map_or((None, WILDCARD), |it| self.1.resolve_pattern(it))
    }

    fn covers_namespace(&self, pattern: &TablePattern, qualified_namespace: &str) -> bool {
        let (granted, (catalog, namespace)) =
            (self.resolve_pattern(pattern), split_namespace(qualified_namespace));
        [catalog, Some(WILDCARD)].contains(&granted.0) && [namespace, WILDCARD].contains(&granted.1)
    }

    fn has_pattern(&self, predicate: impl Fn(&TablePattern) -> bool) -> bool {
        self.0.as_ref().is_none_or(|restrictions| restrictions.tables.iter().any(predicate))
    }
}

/// `[<catalog>.]<namespace>.<table>`, `[<catalog>.]<namespace>.*`, `<catalog>.*.*`, `*.*.*` or `*`.
/// Without a catalog it applies to the default one. Names are case-sensitive, and the last dot ends
/// the namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablePattern {
    /// All before the last dot. `None` matches any namespace of the default catalog.
    namespace: Option<String>,
    /// `None` matches any table.
    name: Option<String>,
}

impl TablePattern {
    /// Matches every table of the default catalog.
    pub const ALL: Self = Self { namespace: None, name: None };

    /// Matches every table of every catalog.
    pub fn match_all_catalogs() -> Self {
        Self { namespace: Some("*.*".to_owned()), name: None }
    }
}

impl FromStr for TablePattern {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_name = |name: &str| !name.is_empty() && name.trim() == name && !name.contains('*');
        let is_catalog =
            |name: &str| name == WILDCARD || is_name(name) && !name.contains(['.', '/']);
        match text.rsplit_once('.') {
            Some((namespace, WILDCARD)) if namespace.strip_suffix(".*").is_some_and(is_catalog) => {
                Ok(Self { namespace: Some(namespace.to_owned()), name: None })
            }
            None if text == WILDCARD => Ok(Self::ALL),
            Some((namespace, name))
                if is_name(namespace) && (name == WILDCARD || is_name(name)) =>
            {
                let name = (name != WILDCARD).then(|| name.to_owned());
                Ok(Self { namespace: Some(namespace.to_owned()), name })
            }
            _ => {
                let message = "expected <namespace>.<table>, <namespace>.* or *; in a named catalog, \
                    <catalog>.<namespace>.<table>, <catalog>.<namespace>.* or <catalog>.*.*";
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

    fn create_grants(patterns: &[&str]) -> Grants {
        let catalogs = CatalogNames::new([Some("lake"), Some("hr"), Some("hive")]).unwrap();
        catalogs.set_default_namespaces(vec!["hr".into(), "hr.eu".into()]);
        let patterns = patterns.iter().map(|text| text.parse().unwrap()).collect();
        Grants::new("maria", patterns, WorkloadClass::Analyst).with_catalogs(catalogs.into())
    }

    #[test]
    fn pattern_applies_to_one_catalog() {
        let namespaces = ["hr", "hr.eu", "hr/eu", "hr/us", "hive/hr"];
        for (pattern, expected) in [
            ("*", &["hr", "hr.eu"][..]),
            ("hr.*", &["hr"]),
            ("hr.eu.staff", &["hr.eu"]),
            ("hr/eu.staff", &["hr/eu"]),
            ("hr.us.*", &["hr/us"]),
            ("hr.*.*", &["hr/eu", "hr/us"]),
            ("lake.hr.staff", &["hr"]),
            ("lake.*.*", &["hr", "hr.eu"]),
            ("*.*.*", &namespaces),
        ] {
            let grants = create_grants(&[pattern]);
            let actual = namespaces.into_iter().filter(|it| grants.can_read_table(it, "staff"));
            assert_eq!(Vec::from_iter(actual), expected, "{pattern}");
        }
    }

    #[test]
    fn dotted_pattern_names_no_catalog_until_the_default_one_is_listed() {
        let catalogs = Arc::new(CatalogNames::new([None, Some("hr")]).unwrap());
        let grants = create_grants(&["hr.eu.*"]).with_catalogs(catalogs.clone());
        assert!(!grants.can_read_table("hr/eu", "staff"));
        catalogs.set_default_namespaces(Vec::new());
        assert!(grants.can_read_table("hr/eu", "staff"));
    }

    #[test]
    fn listing_of_a_named_catalog_requires_its_grant() {
        for pattern in ["hive.*.*", "hive.sales.*", "*.*.*"] {
            let required = create_grants(&[pattern]).to_required();
            assert!(required.has_named_catalog());
            assert!(create_grants(&[pattern]).check_required(&required).is_ok(), "{pattern}");
            assert!(create_grants(&["*"]).check_required(&required).is_err(), "{pattern}");
        }
    }

    #[test]
    fn partial_wildcards_are_refused() {
        for text in [
            "",
            "freight",
            "freight.",
            ".t",
            "*.t",
            "freight.ship*",
            "a. b",
            "*.*",
            "a.*.t",
            "a.b.*.*",
        ] {
            assert!(text.parse::<TablePattern>().is_err(), "{text}");
        }
    }
}
