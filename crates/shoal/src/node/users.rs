//! The tables `users` and `groups` of the configuration file.

use std::collections::HashMap;

use anyhow::{Result, bail};
use shoal_core::{Grants, QueryLimits, TablePattern, WorkloadClass, derive_user_key};
use shoal_node::GrantMode;
use shoal_server::UserOptions;

use super::config::{Config, parse_limits};
use super::document::Entry;

/// A group has the last six, which [`Permissions::parse_fields`] takes in this order.
const USER_KEYS: [&str; 10] = [
    "password",
    "password_hash",
    "tokens",
    "groups",
    "admin",
    "tables",
    "workload_class",
    "max_queries",
    "limits",
    "write_tables",
];

/// The keys that a user has in common with a group. `None` is an absent key.
struct Permissions {
    is_admin: Option<bool>,
    tables: Option<Vec<TablePattern>>,
    workload_class: Option<WorkloadClass>,
    max_queries: Option<usize>,
    limits: QueryLimits,
    write_tables: Vec<TablePattern>,
}

impl Permissions {
    fn parse_fields(
        [admin, tables, class, max_queries, limits, write_tables]: &[Entry; 6],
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
        })
    }

    /// Adds the tables of `group`, and takes its value for each other key that is still absent.
    fn inherit_group(mut self, group: &Self) -> Self {
        if let Some(tables) = &group.tables {
            self.tables.get_or_insert_default().extend_from_slice(tables);
        }
        Self {
            is_admin: self.is_admin.or(group.is_admin),
            tables: self.tables,
            workload_class: self.workload_class.or(group.workload_class),
            max_queries: self.max_queries.or(group.max_queries),
            limits: self.limits.with_defaults(group.limits),
            write_tables: [self.write_tables, group.write_tables.clone()].concat(),
        }
    }
}

/// Adds each entry of `users` to `config`.
pub(super) fn parse_users(users: &Entry, groups: &Entry, config: &mut Config) -> Result<()> {
    let groups = parse_groups(groups)?;
    let mut has_grants = groups.values().any(|group| group.tables.is_some());
    let mut missing_tables = None;
    for (name, user) in users.list_entries()? {
        let [password, password_hash, tokens, memberships, fields @ ..] =
            user.get_fields(USER_KEYS)?;
        let memberships = memberships.parse_strings(|it| groups.get(it).ok_or("no such group"))?;
        let Permissions { is_admin, tables, workload_class, max_queries, limits, write_tables } =
            (memberships.into_iter().flatten())
                .fold(Permissions::parse_fields(&fields)?, Permissions::inherit_group);
        config.limits.users.insert(derive_user_key(name), limits);
        config.user_query_limits.extend(max_queries.map(|limit| (name.to_owned(), limit)));

        has_grants |= tables.is_some();
        let highest_class = workload_class.unwrap_or(WorkloadClass::Dashboard);
        let grants = match (is_admin, tables) {
            (Some(true), _) => Grants::create_admin(highest_class),
            (_, Some(patterns)) => Grants::new(name, patterns, highest_class),
            (_, None) => {
                let [_, tables, ..] = fields;
                missing_tables.get_or_insert(tables);
                Grants::new(name, vec![TablePattern::ALL], highest_class)
            }
        };
        let grants = grants.with_write_tables(write_tables);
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
    Ok(())
}

fn parse_groups<'a>(groups: &Entry<'a>) -> Result<HashMap<&'a str, Permissions>> {
    let [_, _, _, _, keys @ ..] = USER_KEYS;
    (groups.list_entries()?.into_iter())
        .map(|(name, group)| Ok((name, Permissions::parse_fields(&group.get_fields(keys)?)?)))
        .collect()
}
