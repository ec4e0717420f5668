//! Extracts storage credentials from the response that loads a table.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::Deserialize;
use serde_json::Value;
use shoal_storage::{Credentials, VendedCredentials};

/// The table properties that move files out of the table's location.
const LOCATION_PROPERTIES: [&str; 2] = ["write.data.path", "write.metadata.path"];

/// Prefixes of the keys whose values are expiry times, in milliseconds since the Unix epoch.
const EXPIRY_KEYS: [&str; 4] = [
    "s3.session-token-expires-at-ms",
    "gcs.oauth2.token-expires-at",
    "adls.sas-token-expires-at-ms",
    "expiration-time",
];

type Properties = BTreeMap<String, Value>;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct DelegatedTable {
    metadata: Locations,
    /// Applies where no entry of `storage_credentials` does, and supplies their endpoint.
    config: Option<Properties>,
    storage_credentials: Option<Vec<PrefixCredentials>>,
}

#[derive(Deserialize)]
struct Locations {
    location: String,
    properties: Option<Properties>,
}

#[derive(Deserialize)]
struct PrefixCredentials {
    prefix: String,
    config: Properties,
}

/// A prefix may be as short as `s3`, although the credentials are valid for one table only. Such a
/// prefix is narrowed to the table's directories, so that it does not capture other tables' reads.
pub(super) fn parse_credentials(table: DelegatedTable) -> VendedCredentials {
    let entries = table.storage_credentials.unwrap_or_default();
    let table_properties = table.metadata.properties.unwrap_or_default();
    let moved = LOCATION_PROPERTIES.iter().filter_map(|&key| table_properties.get(key)?.as_str());
    let format_directory = |url: &str| format!("{}/", url.trim_end_matches('/'));
    let mut directories =
        Vec::from_iter(moved.chain([&*table.metadata.location]).map(format_directory));
    for entry in &entries {
        if !directories.iter().any(|directory| directory.starts_with(&entry.prefix)) {
            directories.push(format_directory(&entry.prefix));
        }
    }

    let mut vended = VendedCredentials::default();
    for directory in directories {
        let matches = entries.iter().filter(|entry| directory.starts_with(&entry.prefix));
        let best_match = matches.max_by_key(|entry| entry.prefix.len());
        let mut properties = table.config.clone().unwrap_or_default();
        properties.extend(best_match.into_iter().flat_map(|entry| entry.config.clone()));
        if let Some(credentials) = select_credentials(&directory, &properties) {
            vended.expires_at = vended.expires_at.into_iter().chain(find_expiry(&properties)).min();
            vended.directories.push((directory, credentials));
        }
    }
    vended
}

fn select_credentials(url: &str, properties: &Properties) -> Option<Credentials> {
    let get_property = |key: &str| Some(properties.get(key)?.as_str()?.to_owned());
    let (scheme, address) = url.split_once("://")?;
    match scheme {
        "s3" | "s3a" | "s3n" => Some(Credentials::S3 {
            access_key_id: get_property("s3.access-key-id")?,
            secret_access_key: get_property("s3.secret-access-key")?,
            session_token: get_property("s3.session-token"),
            endpoint: get_property("s3.endpoint"),
            region: get_property("s3.region").or_else(|| get_property("client.region")),
        }),
        "gs" => Some(Credentials::Google { token: get_property("gcs.oauth2.token")? }),
        "abfs" | "abfss" => {
            let host = address.split('/').next()?.split_once('@')?.1;
            let mut names = [host, host.split('.').next()?].into_iter();
            let sas_token =
                names.find_map(|name| get_property(&format!("adls.sas-token.{name}")))?;
            Some(Credentials::Azure { sas_token })
        }
        _ => None,
    }
}

fn find_expiry(properties: &Properties) -> Option<SystemTime> {
    let is_expiry = |key: &str| EXPIRY_KEYS.iter().any(|prefix| key.starts_with(prefix));
    let values = properties.iter().filter(|(key, _)| is_expiry(key));
    let millis = values.filter_map(|(_, value)| value.as_str()?.parse().ok()).min()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(millis))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn each_directory_gets_the_credentials_of_its_longest_prefix() {
        let table = json!({
            "metadata": {
                "location": "gs://lake/t",
                "properties": {"write.data.path": "abfss://c@account.dfs.core.windows.net/t/"},
            },
            "config": {"adls.sas-token.account": "sas", "gcs.oauth2.token": "fallback"},
            "storage-credentials": [
                {"prefix": "gs", "config": {"gcs.oauth2.token": "short"}},
                {"prefix": "gs://lake/", "config": {"gcs.oauth2.token": "long", "expiration-time": "9"}},
                {"prefix": "gs://imported", "config": {"gcs.oauth2.token": "other"}},
                {"prefix": "s3", "config": {}},
            ],
        });
        let vended = parse_credentials(serde_json::from_value(table).unwrap());
        let google = |token: &str| Credentials::Google { token: token.to_owned() };
        let expected = [
            (
                "abfss://c@account.dfs.core.windows.net/t/",
                Credentials::Azure { sas_token: "sas".into() },
            ),
            ("gs://lake/t/", google("long")),
            ("gs://imported/", google("other")),
        ];
        assert!(vended.directories == expected.map(|(url, it)| (url.to_owned(), it)));
        assert_eq!(vended.expires_at, Some(SystemTime::UNIX_EPOCH + Duration::from_millis(9)));
    }

    #[test]
    fn fuzz_responses() {
        let valid = r#"{"metadata": {"location": "abfss://c@a.net/t"}, "storage-credentials": [
            {"prefix": "abfss", "config": {"adls.sas-token.a": "s", "expiration-time": "9"}}]}"#;
        for input in shoal_fuzz::generate_inputs(&[valid], 20_000) {
            if let Ok(table) = serde_json::from_slice(&input) {
                assert!(
                    parse_credentials(table).directories.iter().all(|(url, _)| url.ends_with('/'))
                );
            }
        }
    }
}
