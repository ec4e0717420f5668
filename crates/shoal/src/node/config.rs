//! The file of `shoal node --config`.
//!
//! Its values are secrets, so errors name only keys and line numbers. That rules out serde and the
//! `Display` of a TOML error, which both quote the input.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use shoal_cluster::PeerSecret;
use shoal_core::WorkloadClass;
use shoal_server::Users;
use toml::de::{DeTable, DeValue};

#[derive(Debug, Default)]
pub(super) struct Config {
    pub(super) users: Users,
    pub(super) peer_secret: Option<PeerSecret>,
}

pub(super) fn read_config(path: &Path) -> Result<Config> {
    let read = || parse_config(&std::fs::read_to_string(path)?);
    read().with_context(|| format!("cannot load --config {}", path.display()))
}

fn parse_config(text: &str) -> Result<Config> {
    let document = DeTable::parse(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        anyhow!("invalid TOML at line {line_number}: {}", error.message())
    })?;
    let mut config = Config::default();
    for (key, value) in list_entries(document.get_ref()) {
        match key {
            "peer_secret" => {
                let secret = PeerSecret::new(get_string(key, value)?);
                config.peer_secret = Some(secret.map_err(|error| anyhow!("{key}: {error}"))?);
            }
            "users" => {
                for (name, user) in list_entries(get_table(key, value)?) {
                    add_user(&mut config.users, name, user)?;
                }
            }
            _ => bail!("{key}: unknown key; expected peer_secret or users"),
        }
    }
    Ok(config)
}

fn add_user(users: &mut Users, name: &str, user: &DeValue) -> Result<()> {
    let user_path = format!("users.{name}");
    let (mut password, mut workload_class) = (None, None);
    for (key, value) in list_entries(get_table(&user_path, user)?) {
        let path = format!("{user_path}.{key}");
        match key {
            "password" => password = Some(get_string(&path, value)?),
            "workload_class" => {
                let class = get_string(&path, value)?.parse::<WorkloadClass>();
                workload_class =
                    Some(class.map_err(|_| anyhow!("{path}: expected dashboard or analyst"))?);
            }
            _ => bail!("{path}: unknown key; expected password or workload_class"),
        }
    }
    let password = password.with_context(|| format!("{user_path}.password: missing key"))?;
    users.add_user(name, password, workload_class).map_err(|error| anyhow!("{user_path}: {error}"))
}

fn list_entries<'a, 'i>(
    table: &'a DeTable<'i>,
) -> impl Iterator<Item = (&'a str, &'a DeValue<'i>)> {
    table.iter().map(|(key, value)| (&**key.get_ref(), value.get_ref()))
}

fn get_string<'a>(path: &str, value: &'a DeValue) -> Result<&'a str> {
    value.as_str().with_context(|| format!("{path}: expected a string, found {}", value.type_str()))
}

fn get_table<'a, 'i>(path: &str, value: &'a DeValue<'i>) -> Result<&'a DeTable<'i>> {
    (value.as_table())
        .with_context(|| format!("{path}: expected a table, found {}", value.type_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debug_output_has_names_and_no_secret() {
        let text = "peer_secret = '0123456789abcdef'\n\
                    [users.maria]\npassword = 'p31415'\nworkload_class = 'dashboard'";
        assert_eq!(
            format!("{:?}", parse_config(text).unwrap()),
            r#"Config { users: {"maria"}, peer_secret: Some(PeerSecret { .. }) }"#
        );
        assert!(parse_config("").unwrap().users.is_empty());
    }

    #[test]
    fn error_names_the_key_and_never_the_value() {
        for (text, expected) in [
            ("peer_secert = 'p31415'", "peer_secert: unknown key"),
            ("peer_secret = 'p31415'", "peer_secret: the secret must have at least 16 bytes"),
            ("peer_secret = 3141592653589793238462643", "peer_secret: expected a string"),
            ("users = 'p31415'", "users: expected a table"),
            ("users.maria = 'p31415'", "users.maria: expected a table"),
            ("users.maria.pasword = 'p31415'", "users.maria.pasword: unknown key"),
            ("users.maria.password = 31415", "users.maria.password: expected a string"),
            ("users.maria.password = ''", "users.maria: the password must not be empty"),
            ("users.maria.workload_class = 'analyst'", "users.maria.password: missing key"),
            ("users.maria.workload_class = 'p31415'", "users.maria.workload_class: expected"),
            ("users.'a:b'.password = 'p31415'", "users.a:b: the name must not"),
            ("[users.maria]\npassword = p31415", "invalid TOML at line 2"),
            ("[users.maria]\n\npassword = \"p31415", "invalid TOML at line 3"),
        ] {
            let message = format!("{:#}", parse_config(text).unwrap_err());
            assert!(message.starts_with(expected) && !message.contains("31415"), "{message}");
        }
    }
}
