//! The tables `users` and `groups` of the configuration file.

use std::collections::HashMap;

use anyhow::{Result, bail};
use shoal_core::{Grants, Policies, QueryLimits, TablePattern, WorkloadClass, derive_user_key};
use shoal_node::GrantMode;
use shoal_server::{Identity, OidcOptions, UserOptions};

use super::config::{Config, parse_limits};
use super::document::Entry;
use super::policies::{add_attributes, parse_policies};

/// A group has those after `attributes`, which [`Permissions::parse_fields`] takes in this order.
const USER_KEYS: [&str; 13] = [
    "password",
    "password_hash",
    "tokens",
    "groups",
    "attributes",
    "admin",
    "tables",
    "workload_class",
    "max_queries",
    "limits",
    "write_tables",
    "row_filters",
    "column_masks",
];

/// The keys that a user has in common with a group. `None` is an absent key.
#[derive(Default)]
struct Permissions {
    is_admin: Option<bool>,
    tables: Option<Vec<TablePattern>>,
    workload_class: Option<WorkloadClass>,
    max_queries: Option<usize>,
    limits: QueryLimits,
    write_tables: Vec<TablePattern>,
    policies: Policies,
}

impl Permissions {
    fn parse_fields(
        [admin, tables, class, max_queries, limits, write_tables, row_filters, column_masks]: &[Entry; 8],
    ) -> Result<Self> {
        if admin.get_bool()? == Some(true) && tables.is_present() {
            bail!(tables.create_error("an admin reads every table"));
        }
        let parse_class = |name: &str| name.parse().map_err(|_| "expected dashboard or analyst");
        Ok(Self {
            is_admin: admin.get_bool()?,
            tables: tables.parse_strings(str::parse)?,
            workload_class: class.parse_string(parse_class)?,
            max_queries: max_queries.get_count()?,
            limits: parse_limits(limits)?,
            write_tables: write_tables.parse_strings(str::parse)?.unwrap_or_default(),
            policies: parse_policies(row_filters, column_masks)?,
        })
    }

    /// Adds the tables and the policies of `group`, and takes its value for each other key that is still absent.
    fn inherit_group(mut self, group: &Self) -> Self {
        if let Some(tables) = &group.tables {
            self.tables.get_or_insert_default().extend_from_slice(tables);
        }
        self.policies.add_policies(&group.policies);
        Self {
            policies: self.policies,
            is_admin: self.is_admin.or(group.is_admin),
            tables: self.tables,
            workload_class: self.workload_class.or(group.workload_class),
            max_queries: self.max_queries.or(group.max_queries),
            limits: self.limits.with_defaults(group.limits),
            write_tables: [self.write_tables, group.write_tables.clone()].concat(),
        }
    }

    /// Without `tables`, the user reads every table.
    fn into_grants(self, name: &str) -> Grants {
        let highest_class = self.workload_class.unwrap_or(WorkloadClass::Dashboard);
        let is_admin = self.is_admin == Some(true);
        // An admin reads every result, which would lift the policies.
        let grants = match self.tables.filter(|_| !is_admin) {
            _ if is_admin && !self.policies.has_tables() => Grants::create_admin(highest_class),
            tables => Grants::new(name, tables.unwrap_or(vec![TablePattern::ALL]), highest_class),
        };
        grants.with_write_tables(self.write_tables).with_policies(self.policies)
    }
}

/// Adds each entry of `users` to `config`.
pub(super) fn parse_users(
    users: &Entry,
    groups: &Entry,
    oidc: &Entry,
    config: &mut Config,
) -> Result<()> {
    let groups = parse_groups(groups)?;
    let mut has_grants = groups.values().any(|group| group.tables.is_some());
    let mut missing_tables = None;
    for (name, user) in users.list_entries()? {
        let [password, password_hash, tokens, memberships, attributes, fields @ ..] =
            user.get_fields(USER_KEYS)?;
        let memberships = memberships.parse_strings(|it| groups.get(it).ok_or("no such group"))?;
        let mut permissions = (memberships.into_iter().flatten())
            .fold(Permissions::parse_fields(&fields)?, Permissions::inherit_group);
        add_attributes(&mut permissions.policies, &attributes)?;
        config.limits.users.insert(derive_user_key(name), permissions.limits);
        config.user_query_limits.extend(permissions.max_queries.map(|it| (name.to_owned(), it)));

        has_grants |= permissions.tables.is_some();
        if permissions.tables.is_none() && permissions.is_admin != Some(true) {
            let [_, tables, ..] = fields;
            missing_tables.get_or_insert(tables);
        }
        let (workload_class, grants) = (permissions.workload_class, permissions.into_grants(name));
        let options = UserOptions {
            password: password.parse_string(anyhow::Ok)?,
            password_hash: password_hash.parse_string(str::parse)?,
            tokens: tokens.parse_strings(anyhow::Ok)?.unwrap_or_default(),
            workload_class,
            grants,
        };
        config.users.add_user(name, options).map_err(|error| user.create_error(error))?;
    }
    config.grant_mode = match (has_grants, missing_tables) {
        (false, None) => GrantMode::Unused,
        (false, Some(_)) => GrantMode::Implicit,
        (true, None) => GrantMode::Explicit,
        // Where grants are in use, a forgotten key must not open every table.
        (true, Some(tables)) => {
            let message = "missing key, which another user or a group has; [\"*\"] is every table";
            bail!(tables.create_error(message));
        }
    };
    if oidc.is_present() {
        let options = parse_oidc(oidc, groups)?;
        config.users.set_provider(options).map_err(|error| oidc.create_error(error))?;
    }
    Ok(())
}

fn parse_oidc(oidc: &Entry, mut all_groups: HashMap<&str, Permissions>) -> Result<OidcOptions> {
    let [issuer, audience, groups, groups_claim, attributes] =
        oidc.get_fields(["issuer", "audience", "groups", "groups_claim", "attributes"])?;
    let copy_text = |text: &str| anyhow::Ok(text.to_owned());
    let require_text = |entry: &Entry| {
        entry.parse_string(copy_text)?.ok_or_else(|| entry.create_error("missing key"))
    };
    let names = groups.parse_strings(|name| match all_groups.get(name) {
        None => Err("no such group"),
        Some(it) if it.max_queries.is_some() || it.limits != QueryLimits::default() => {
            Err("max_queries and limits apply only to the entries of users, so this group cannot have them")
        }
        Some(_) => Ok(name.to_owned()),
    })?;
    let names = names.ok_or_else(|| groups.create_error("missing key"))?;
    let groups: HashMap<_, _> =
        names.iter().filter_map(|it| Some((it.clone(), all_groups.remove(it.as_str())?))).collect();
    Ok(OidcOptions {
        issuer: require_text(&issuer)?,
        audience: require_text(&audience)?,
        groups_claim: groups_claim.parse_string(copy_text)?.unwrap_or("groups".to_owned()),
        groups: names,
        attributes: attributes.parse_strings(copy_text)?.unwrap_or_default(),
        create_grants: Box::new(move |name, identity: Identity| {
            let mut permissions =
                Permissions { tables: Some(Vec::new()), ..Permissions::default() };
            permissions.policies.attributes = identity.attributes;
            let memberships = identity.groups.iter().map(|group| &groups[group]);
            let permissions = memberships.fold(permissions, Permissions::inherit_group);
            let class = permissions.workload_class;
            (permissions.into_grants(name), class)
        }),
    })
}

fn parse_groups<'a>(groups: &Entry<'a>) -> Result<HashMap<&'a str, Permissions>> {
    let [_, _, _, _, _, keys @ ..] = USER_KEYS;
    (groups.list_entries()?.into_iter())
        .map(|(name, group)| Ok((name, Permissions::parse_fields(&group.get_fields(keys)?)?)))
        .collect()
}
