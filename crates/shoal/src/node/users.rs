//! The tables `users` and `groups` of the configuration file.

use std::collections::HashMap;
use std::num::NonZeroU16;

use anyhow::{Result, bail};
use shoal_core::{
    Grants, Membership, Policies, QueryCountLimit, QueryLimits, TablePattern, Team, WorkloadClass,
    derive_name_id,
};
use shoal_node::GrantMode;
use shoal_server::{ExternalOptions, Identity, UserOptions, UserRights};

use super::config::{Config, parse_limits};
use super::document::Entry;
use super::policies::{add_attributes, parse_policies};

/// Those after `attributes` are the keys of [`Permissions::parse_fields`], in its order.
const USER_KEYS: [&str; 14] = [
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
    "impersonate",
];

/// Those after `total_max_queries` are the same.
const GROUP_KEYS: [&str; 11] = [
    "weight",
    "total_max_queries",
    "admin",
    "tables",
    "workload_class",
    "max_queries",
    "limits",
    "write_tables",
    "row_filters",
    "column_masks",
    "impersonate",
];

/// The keys of a user or a group. `None` is an absent key.
#[derive(Clone, Default)]
pub(super) struct Permissions {
    is_admin: Option<bool>,
    tables: Option<Vec<TablePattern>>,
    workload_class: Option<WorkloadClass>,
    max_queries: Option<usize>,
    limits: QueryLimits,
    write_tables: Vec<TablePattern>,
    policies: Policies,
    impersonated_groups: Option<Vec<String>>,
    /// Of a group, that of its members if it is their only one.
    membership: Membership,
    group_limits: Vec<QueryCountLimit>,
}

impl Permissions {
    fn parse_fields(
        [
            admin,
            tables,
            class,
            max_queries,
            limits,
            write_tables,
            row_filters,
            column_masks,
            impersonate,
        ]: &[Entry; 9],
        group_names: &[&str],
    ) -> Result<Self> {
        // With a policy, a table without a UUID needs a grant by name.
        let has_policies = row_filters.is_present() || column_masks.is_present();
        if admin.get_bool()? == Some(true) && tables.is_present() && !has_policies {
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
            impersonated_groups: parse_group_names(impersonate, group_names)?,
            ..Self::default()
        })
    }

    /// Adds the tables and the policies of `group`, and takes its value for each other key that is still absent.
    fn inherit_group(mut self, group: &Self) -> Self {
        if let Some(tables) = &group.tables {
            self.tables.get_or_insert_default().extend_from_slice(tables);
        }
        self.policies.add_policies(&group.policies);
        let (own, other) = (self.membership, group.membership.clone());
        Self {
            membership: Membership {
                groups: [own.groups, other.groups].concat(),
                team: own.team.or(other.team),
                limits_group: own.limits_group.or(other.limits_group),
            },
            group_limits: [self.group_limits, group.group_limits.clone()].concat(),
            policies: self.policies,
            impersonated_groups: self.impersonated_groups.or(group.impersonated_groups.clone()),
            is_admin: self.is_admin.or(group.is_admin),
            tables: self.tables,
            workload_class: self.workload_class.or(group.workload_class),
            max_queries: self.max_queries.or(group.max_queries),
            limits: self.limits.with_defaults(group.limits),
            write_tables: [self.write_tables, group.write_tables.clone()].concat(),
        }
    }

    /// Without `tables`, the user reads every table.
    fn into_rights(self, name: &str, default_highest_class: WorkloadClass) -> UserRights {
        let is_admin = self.is_admin == Some(true);
        let highest_class = match self.workload_class {
            Some(class) => class,
            None if is_admin || name == WorkloadClass::Dashboard.get_name() => {
                WorkloadClass::Dashboard
            }
            None => default_highest_class,
        };
        // An admin reads every result, which would lift the policies.
        let grants = match self.tables {
            _ if is_admin && !self.policies.has_tables() => Grants::create_admin(highest_class),
            tables if is_admin => {
                let tables =
                    tables.into_iter().flatten().chain([TablePattern::match_all_catalogs()]);
                Grants::new(name, tables.collect(), highest_class)
            }
            tables => Grants::new(name, tables.unwrap_or(vec![TablePattern::ALL]), highest_class),
        };
        let own_limit =
            self.max_queries.map(|max_count| QueryCountLimit { group: None, max_count });
        let count_limits = own_limit.into_iter().chain(self.group_limits).collect();
        let grants = grants
            .with_write_tables(self.write_tables)
            .with_policies(self.policies)
            .with_membership(self.membership, count_limits);
        let impersonated_groups = self.impersonated_groups.unwrap_or_default().into();
        UserRights { grants, workload_class: self.workload_class, impersonated_groups }
    }
}

/// What users inherit.
pub(super) struct Groups<'a> {
    by_name: HashMap<&'a str, Permissions>,
    /// The highest class of a user without `workload_class`.
    default_highest_class: WorkloadClass,
}

/// Returns the highest class of a user without `workload_class`. A forgotten key must not let an analyst's
/// queries preempt dashboards. `is_exposed` tells whether other machines can reach a client port.
pub(super) fn choose_highest_class(
    users: &Entry,
    groups: &Entry,
    is_exposed: bool,
) -> Result<WorkloadClass> {
    let mut is_restricted = is_exposed;
    for (_, entry) in users.list_entries()?.into_iter().chain(groups.list_entries()?) {
        is_restricted |= entry.list_entries()?.iter().any(|(key, _)| *key == "workload_class");
    }
    Ok(if is_restricted { WorkloadClass::Analyst } else { WorkloadClass::Dashboard })
}

/// Adds each entry of `users` to `config`.
pub(super) fn parse_users(
    users: &Entry,
    Groups { by_name: groups, default_highest_class }: &Groups,
    is_exposed: bool,
    config: &mut Config,
) -> Result<()> {
    let group_names = Vec::from_iter(groups.keys().copied());
    let mut impersonated_groups =
        Vec::from_iter(groups.values().flat_map(|it| it.impersonated_groups.clone()).flatten());
    for (_, user) in users.list_entries()? {
        let [.., impersonate] = user.get_fields(USER_KEYS)?;
        impersonated_groups
            .extend(parse_group_names(&impersonate, &group_names)?.unwrap_or_default());
    }
    let mut has_grants = groups.values().any(|group| group.tables.is_some());
    config.limits.groups =
        groups.iter().map(|(name, it)| (derive_name_id(name), it.limits)).collect();
    let mut all_policies = Policies::default();
    groups.values().for_each(|group| all_policies.add_policies(&group.policies));
    let mut missing_tables = None;
    for (name, user) in users.list_entries()? {
        let [password, password_hash, tokens, memberships, attributes, fields @ ..] =
            user.get_fields(USER_KEYS)?;
        let memberships = memberships.parse_strings(|it| groups.get(it).ok_or("no such group"))?;
        let mut permissions = (memberships.into_iter().flatten())
            .fold(Permissions::parse_fields(&fields, &group_names)?, Permissions::inherit_group);
        add_attributes(&mut permissions.policies, &attributes)?;
        config.limits.users.insert(derive_name_id(name), permissions.limits);

        all_policies.add_policies(&permissions.policies);
        has_grants |= permissions.tables.is_some();
        if permissions.tables.is_none() && permissions.is_admin != Some(true) {
            let [_, tables, ..] = fields;
            missing_tables.get_or_insert(tables);
        }
        let options = UserOptions {
            password: password.parse_string(anyhow::Ok)?,
            password_hash: password_hash.parse_string(str::parse)?,
            tokens: tokens.parse_strings(anyhow::Ok)?.unwrap_or_default(),
            is_impersonated: permissions
                .membership
                .groups
                .iter()
                .any(|it| impersonated_groups.contains(it)),
            rights: permissions.into_rights(name, *default_highest_class),
        };
        config.users.add_user(name, options).map_err(|error| user.create_error(error))?;
    }
    config.users.set_all_policies(all_policies);
    config.grant_mode = match (has_grants, missing_tables) {
        (false, None) => GrantMode::Unused,
        (false, Some(tables)) if is_exposed => {
            let message = "missing key, which a client port beyond loopback or behind a proxy requires; \
                [\"*\"] is every table";
            bail!(tables.create_error(message));
        }
        (false, Some(_)) => GrantMode::Implicit,
        (true, None) => GrantMode::Explicit,
        // Where grants are in use, a forgotten key must not open every table.
        (true, Some(tables)) => {
            let message = "missing key, which another user or a group has; [\"*\"] is every table";
            bail!(tables.create_error(message));
        }
    };
    Ok(())
}

/// Parses the keys that `[oidc]` and `[ldap]` have in common.
pub(super) fn parse_external_users(
    names: &Entry,
    attributes: &Entry,
    &Groups { by_name: ref groups, default_highest_class }: &Groups,
) -> Result<ExternalOptions> {
    let names = parse_group_names(names, &Vec::from_iter(groups.keys().copied()))?
        .ok_or_else(|| names.create_error("missing key"))?;
    let groups: HashMap<_, _> =
        names.iter().map(|it| (it.clone(), groups[it.as_str()].clone())).collect();
    Ok(ExternalOptions {
        groups: names,
        attributes: attributes.parse_strings(str::parse)?.unwrap_or_default(),
        create_rights: Box::new(move |name, identity: Identity| {
            let mut permissions =
                Permissions { tables: Some(Vec::new()), ..Permissions::default() };
            permissions.policies.attributes = identity.attributes;
            let memberships = identity.groups.iter().map(|group| &groups[group]);
            memberships
                .fold(permissions, Permissions::inherit_group)
                .into_rights(name, default_highest_class)
        }),
    })
}

fn parse_group_names(entry: &Entry, known_names: &[&str]) -> Result<Option<Vec<String>>> {
    entry
        .parse_strings(|it| known_names.contains(&it).then(|| it.to_owned()).ok_or("no such group"))
}

pub(super) fn parse_groups<'a>(
    groups: &Entry<'a>,
    default_highest_class: WorkloadClass,
) -> Result<Groups<'a>> {
    let entries = groups.list_entries()?;
    let names = Vec::from_iter(entries.iter().map(|(name, _)| *name));
    let groups = entries.iter().map(|(name, group)| Ok((*name, parse_group(name, group, &names)?)));
    Ok(Groups { by_name: groups.collect::<Result<_>>()?, default_highest_class })
}

fn parse_group(name: &str, group: &Entry, group_names: &[&str]) -> Result<Permissions> {
    let [weight, total_max_queries, fields @ ..] = group.get_fields(GROUP_KEYS)?;
    let permissions = Permissions::parse_fields(&fields, group_names)?;
    let create_team = |count| match u16::try_from(count).ok().and_then(NonZeroU16::new) {
        Some(weight) => Ok(Team { name: name.to_owned(), weight }),
        None => Err(weight.create_error(format!("expected at most {}", u16::MAX))),
    };
    let membership = Membership {
        groups: vec![name.to_owned()],
        team: weight.get_count()?.map(create_team).transpose()?,
        limits_group: (permissions.limits != QueryLimits::default()).then(|| name.to_owned()),
    };
    let create_limit = |max_count| QueryCountLimit { group: Some(name.to_owned()), max_count };
    let group_limits = Vec::from_iter(total_max_queries.get_count()?.map(create_limit));
    Ok(Permissions { membership, group_limits, ..permissions })
}
