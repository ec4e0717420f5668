//! The file of `shoal node --config`.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use shoal_cluster::PeerSecret;
use shoal_core::{LimitPolicy, QueryLimits, WorkloadClass};
use shoal_node::GrantMode;
use shoal_server::{Tls, Users};
use shoal_storage::strip_byte_order_mark;

use super::catalogs::{CatalogConfig, parse_catalog_config};
use super::document::{Entry, parse_document};
use super::single_sign_on::{parse_ldap, parse_oidc};
use super::source_files::SourceFiles;
use super::users::{choose_highest_class, parse_groups, parse_users};

#[derive(Debug, Default)]
pub(super) struct Config {
    pub(super) peer_secret: Option<PeerSecret>,
    pub(super) max_connections: Option<usize>,
    pub(super) catalogs: CatalogConfig,
    pub(super) tls: Option<Tls>,
    pub(super) is_tls_terminated_by_proxy: bool,
    pub(super) users: Users,
    pub(super) grant_mode: GrantMode,
    pub(super) limits: LimitPolicy,
}

/// Adds each file that it tries to read to `files`, also if it fails.
pub(super) fn read_config(
    path: &Path,
    client_addresses: &[SocketAddr],
    files: &mut SourceFiles,
) -> Result<Config> {
    let directory = path.parent().unwrap_or(path);
    let mut read = || {
        parse_config(str::from_utf8(&files.read_file(path)?)?, directory, client_addresses, files)
    };
    read().with_context(|| format!("cannot load --config {}", path.display()))
}

/// File names in `text` are relative to `directory`.
fn parse_config(
    text: &str,
    directory: &Path,
    client_addresses: &[SocketAddr],
    files: &mut SourceFiles,
) -> Result<Config> {
    let document = parse_document(text)?;
    let [
        peer_secret,
        max_connections,
        tls,
        tls_proxy,
        catalog,
        catalogs,
        users,
        groups,
        classes,
        oidc,
        ldap,
    ] = Entry::new(&document).get_fields([
        "peer_secret",
        "max_connections",
        "tls",
        "tls_terminated_by_proxy",
        "catalog",
        "catalogs",
        "users",
        "groups",
        "classes",
        "oidc",
        "ldap",
    ])?;
    let mut config = Config {
        peer_secret: peer_secret.parse_string(PeerSecret::new)?,
        max_connections: max_connections.get_count()?,
        catalogs: parse_catalog_config(&catalog, &catalogs)?,
        tls: tls.is_present().then(|| parse_tls(&tls, directory, files)).transpose()?,
        is_tls_terminated_by_proxy: tls_proxy.get_bool()?.unwrap_or_default(),
        grant_mode: GrantMode::Unused,
        users: Users::new(peer_secret.parse_string(anyhow::Ok)?),
        limits: parse_classes(&classes)?,
    };
    let is_exposed = config.is_tls_terminated_by_proxy
        || client_addresses.iter().any(|it| !it.ip().is_loopback());
    let groups = parse_groups(&groups, choose_highest_class(&users, &groups, is_exposed)?)?;
    parse_users(&users, &groups, is_exposed, &mut config)?;
    if oidc.is_present() {
        parse_oidc(&oidc, &groups, &mut config.users)?;
    }
    if ldap.is_present() {
        parse_ldap(&ldap, &groups, |it| read_named_file(it, directory, files), &mut config.users)?;
    }
    Ok(config)
}

/// The name is left out of the error, because it may be a key that was pasted instead.
fn read_named_file(
    entry: &Entry,
    directory: &Path,
    files: &mut SourceFiles,
) -> Result<Option<Vec<u8>>> {
    entry.parse_string(|name| match files.read_file(&directory.join(name)) {
        Ok(content) => Ok(strip_byte_order_mark(&content).to_vec()),
        Err(error) => Err(format!("cannot read the file: {error}")),
    })
}

fn parse_tls(tls: &Entry, directory: &Path, files: &mut SourceFiles) -> Result<Tls> {
    let mut read_file = |entry: Entry| {
        read_named_file(&entry, directory, files)?.ok_or_else(|| entry.create_error("missing key"))
    };
    let [certificate, private_key] = tls.get_fields(["certificate", "private_key"])?;
    let (certificate, private_key) = (read_file(certificate)?, read_file(private_key)?);
    Tls::parse(&certificate, &private_key).map_err(|error| tls.create_error(error))
}

fn parse_classes(table: &Entry) -> Result<LimitPolicy> {
    let classes = [WorkloadClass::Dashboard, WorkloadClass::Analyst];
    let entries = table.get_fields(classes.map(WorkloadClass::get_name))?;
    let mut policy = LimitPolicy::default();
    for (class, entry) in std::iter::zip(classes, entries) {
        let [limits] = entry.get_fields(["limits"])?;
        policy.classes.insert(class, parse_limits(&limits)?);
    }
    Ok(policy)
}

pub(super) fn parse_limits(table: &Entry) -> Result<QueryLimits> {
    let [run_time, memory, spill, result_size, scan_size] =
        table.get_fields(["run_time", "memory", "spill", "result_size", "scan_size"])?;
    let parse_size = |text: &str| {
        text.parse().map(|ByteSize(size_bytes)| size_bytes).or(Err("expected a size such as 2GiB"))
    };
    let parse_duration = |text| {
        let duration = humantime::parse_duration(text).ok().filter(|duration| !duration.is_zero());
        duration.ok_or("expected a positive duration such as 30min")
    };
    Ok(QueryLimits {
        run_time: run_time.parse_string(parse_duration)?,
        memory_bytes: memory.parse_string(parse_size)?,
        spill_bytes: spill.parse_string(parse_size)?,
        result_bytes: result_size.parse_string(parse_size)?,
        scan_bytes: scan_size.parse_string(parse_size)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<Config> {
        parse_config(text, Path::new(env!("CARGO_MANIFEST_DIR")), &[], &mut SourceFiles::default())
    }

    const EXAMPLE: &str = "
        peer_secret = 'p31415-0123456789'
        max_connections = 100
        catalog = { warehouse = 'lake', client_id = 'shoal', client_secret = 'p31415' }
        users.root = { password = 'p31415', admin = true }
        [users.maria]
        tokens = ['p31415-abcdefghij']
        tables = ['freight.*']
        workload_class = 'analyst'";

    #[test]
    fn config_has_the_grants_and_prints_no_secret() {
        let config = parse(EXAMPLE).unwrap();
        let [maria, root] = ["maria", "root"].map(|name| config.users.get_grants(name));
        assert!(maria.can_read_table("freight", "shipments") && !maria.can_read_table("hr", "pay"));
        assert!(maria.check_workload_class(WorkloadClass::Dashboard).is_err());
        assert!(root.can_manage_query("maria") && !maria.can_manage_query("root"));
        assert_eq!(config.max_connections, Some(100));
        assert!(!format!("{config:?}").contains("31415"));
        assert!(parse("").unwrap().users.is_empty());
    }

    #[test]
    fn user_has_the_tables_of_all_groups_and_the_first_value_of_other_keys() {
        let text = "
            groups.sales = { tables = ['sales.*'], max_queries = 2, limits.memory = '1KiB' }
            groups.hr = { tables = ['hr.pay'], max_queries = 9, limits.spill = '2KiB' }
            groups.admins.admin = true
            users.root = { password = 'a', groups = ['sales', 'admins'] }
            [users.maria]
            password = 'b'
            groups = ['sales', 'hr']
            tables = ['own.notes']
            limits.memory = '3KiB'";

        let config = parse(text).unwrap();

        let [maria, root] = ["maria", "root"].map(|name| config.users.get_grants(name));
        let tables = [("sales", "orders"), ("hr", "pay"), ("own", "notes"), ("hr", "reviews")];
        assert_eq!(tables.map(|it| maria.can_read_table(it.0, it.1)), [true, true, true, false]);
        assert!(root.can_read_table("hr", "reviews") && root.can_manage_query("maria"));
        let limits = config.limits.users[&shoal_core::derive_name_id("maria")];
        assert_eq!((limits.memory_bytes, limits.spill_bytes), (Some(3072), Some(2048)));
        assert_eq!(maria.get_count_limits()[0].max_count, 2);
    }

    #[test]
    fn dashboard_class_needs_its_key_once_any_has_it_or_the_node_is_exposed() {
        let users = "
            users.maria = { password = 'a', tables = [] }
            users.dashboard = { password = 'a', tables = [] }
            users.root = { password = 'a', admin = true }";
        for (line, expected) in [
            ("", true),
            ("tls_terminated_by_proxy = true", false),
            ("groups.portal.workload_class = 'dashboard'", false),
            ("users.omar = { password = 'a', tables = [], workload_class = 'analyst' }", false),
        ] {
            let users = parse(&format!("{line}{users}")).unwrap().users;
            let checks = ["maria", "dashboard", "root"]
                .map(|it| users.get_grants(it).check_workload_class(WorkloadClass::Dashboard));
            assert_eq!(checks.map(|it| it.is_ok()), [expected, true, true], "{line}");
        }
    }

    #[test]
    fn error_names_the_key_and_never_the_value() {
        for (text, expected) in [
            ("peer_secert = 'p31415'", "peer_secert: unknown key"),
            ("peer_secret = 'p31415'", "peer_secret: the secret must have at least 16 bytes"),
            ("peer_secret = 3141592653589793238462643", "peer_secret: expected a string"),
            ("max_connections = -31415", "max_connections: expected a positive integer"),
            ("tls.private_key = 'p31415'", "tls.certificate: missing key"),
            ("tls.certificate = 'p31415'", "tls.certificate: cannot read the file"),
            (
                "tls = { certificate = 'Cargo.toml', private_key = 'Cargo.toml' }",
                "tls: certificate has no valid PEM",
            ),
            ("catalog.token = 31415", "catalog.token: expected a string"),
            ("classes.analysts.limits = {}", "classes.analysts: unknown key"),
            ("classes.analyst.limits.spill = 'p31415'", "classes.analyst.limits.spill: expected a"),
            ("users.maria.limits.run_time = '0s'", "users.maria.limits.run_time: expected a posi"),
            ("users = 'p31415'", "users: expected a table"),
            ("users.maria = 'p31415'", "users.maria: expected a table"),
            ("users.maria.pasword = 'p31415'", "users.maria.pasword: unknown key"),
            ("users.maria.password = 31415", "users.maria.password: expected a string"),
            ("users.maria.password = ''", "users.maria: the password must not be empty"),
            ("users.maria.workload_class = 'analyst'", "users.maria: a password or tokens"),
            ("users.maria.workload_class = 'p31415'", "users.maria.workload_class: expected"),
            ("users.maria.tokens = 'p31415'", "users.maria.tokens: expected an array"),
            ("users.maria.tokens = ['p31415']", "users.maria: each of tokens must have"),
            ("users.maria.tables = ['a.b', 'p31415']", "users.maria.tables[1]: expected <namesp"),
            ("users.maria.admin = 'p31415'", "users.maria.admin: expected true or false"),
            ("users.a = { admin = true, tables = [] }", "users.a.tables: an admin reads every"),
            (
                "users.a.password = 'p31415'\nusers.b = { password = 'p31415', tables = [] }",
                "users.a.tables: missing key",
            ),
            (
                "users.a.tokens = ['p31415-0123456789']\nusers.b.tokens = ['p31415-0123456789']",
                "users.b: one of tokens already belongs to \"a\"",
            ),
            ("users.maria.password_hash = 'p31415'", "users.maria.password_hash: expected the out"),
            ("users.maria.groups = ['p31415']", "users.maria.groups[0]: no such group"),
            ("groups.sales.password = 'p31415'", "groups.sales.password: unknown key"),
            (
                "groups.sales.tables = []\nusers.a.password = 'p31415'",
                "users.a.tables: missing key",
            ),
            ("users.'a:b'.password = 'p31415'", "users.a:b: the name must not"),
            ("[users.maria]\npassword = p31415", "invalid TOML at line 2"),
            ("[users.maria]\n\npassword = \"p31415", "invalid TOML at line 3"),
        ] {
            let message = format!("{:#}", parse(text).unwrap_err());
            assert!(message.starts_with(expected) && !message.contains("31415"), "{message}");
        }
    }

    #[test]
    fn fuzz_configs() {
        // Without passwords, whose derivation is slow.
        let valid = EXAMPLE.replace("password = 'p31415'", "tokens = ['p31415-9876543210']");
        for input in shoal_fuzz::generate_inputs(&[valid], 5000) {
            let error = parse(&input.to_text()).err();
            assert!(error.is_none_or(|error| !format!("{error:#}").contains("'p31415")));
        }
    }
}
