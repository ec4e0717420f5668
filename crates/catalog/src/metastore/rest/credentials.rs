//! Extracts storage credentials from the response that loads a table.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::Deserialize;
use serde_json::Value;
use shoal_storage::{Credentials, StoreAccess, VendedCredentials};
use xxhash_rust::xxh3::xxh3_64;

use super::client::ServerConfig;

const ENDPOINT_KEY: &str = "s3.endpoint";
const REGION_KEYS: [&str; 2] = ["s3.region", "client.region"];

/// The table properties that move files out of the table's location.
const LOCATION_PROPERTIES: [&str; 2] = ["write.data.path", "write.metadata.path"];

/// Prefixes of the keys whose values are expiry times, in milliseconds since the Unix epoch.
const EXPIRY_KEYS: [&str; 4] = [
    "s3.session-token-expires-at-ms",
    "gcs.oauth2.token-expires-at",
    "adls.sas-token-expires-at-ms",
    "expiration-time",
];

pub(super) type Properties = BTreeMap<String, Value>;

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
    #[serde(rename = "table-uuid", default)]
    table_uuid: Option<String>,
    location: String,
    properties: Option<Properties>,
}

#[derive(Deserialize)]
struct PrefixCredentials {
    prefix: String,
    config: Properties,
}

impl DelegatedTable {
    pub(super) fn get_identity(&self) -> String {
        let uuid = self.metadata.table_uuid.as_deref().unwrap_or_default();
        format_table_identity(xxh3_64(uuid.as_bytes()), &self.metadata.location)
    }
}

/// Returns a [`VendedCredentials::table_identity`]. A table may copy another's UUID, but with its location
/// too it gets the same credentials anyway.
pub(crate) fn format_table_identity(uuid_hash: u64, location: &str) -> String {
    format!("{uuid_hash:016x}{location}")
}

/// `properties` are the catalog's, which the table's override.
pub(super) fn parse_credentials(
    table: DelegatedTable,
    mut properties: Properties,
) -> VendedCredentials {
    let table_identity = table.get_identity();
    properties.extend(table.config.unwrap_or_default());
    let entries = table.storage_credentials.unwrap_or_default();
    let table_properties = table.metadata.properties.unwrap_or_default();
    let moved = LOCATION_PROPERTIES.iter().filter_map(|&key| table_properties.get(key)?.as_str());
    let format_directory = |url: &str| format!("{}/", url.trim_end_matches('/'));
    let directories =
        Vec::from_iter(moved.chain([&*table.metadata.location]).map(format_directory));

    // An Azure token is specific to an account, which a bare scheme does not name.
    let containers = directories.iter().filter(|url| url.contains('@'));
    let containers = containers.map(|url| url.split_inclusive('/').take(3).collect());
    let prefixes = ["s3", "gs"].map(String::from).into_iter().chain(containers);
    let mut vended = VendedCredentials::default();
    for prefix in prefixes.chain(entries.iter().map(|entry| entry.prefix.clone())) {
        let matches = entries.iter().filter(|entry| prefix.starts_with(&entry.prefix));
        let best_match = matches.max_by_key(|entry| entry.prefix.len());
        let mut properties = properties.clone();
        properties.extend(best_match.into_iter().flat_map(|entry| entry.config.clone()));
        let credentials = select_credentials(&prefix, &properties);
        let expiry = credentials.as_ref().and(find_expiry(&properties));
        vended.expires_at = vended.expires_at.into_iter().chain(expiry).min();
        let get_property = |key| Some(properties.get(key)?.as_str()?.to_owned());
        let s3_region = REGION_KEYS.into_iter().find_map(get_property);
        let access =
            StoreAccess { credentials, s3_endpoint: get_property(ENDPOINT_KEY), s3_region };
        vended.prefixes.push((prefix, access));
    }
    VendedCredentials { table_identity, directories, ..vended }
}

/// Returns the storage properties of `/v1/config`. The node's own settings replace its `defaults`.
pub(super) fn merge_catalog_properties(config: &ServerConfig) -> Properties {
    let node = StoreAccess::from_environment();
    let defaults = config.defaults.iter().flatten().filter(|(key, _)| {
        *key == ENDPOINT_KEY && node.s3_endpoint.is_none()
            || REGION_KEYS.contains(&key.as_str()) && node.s3_region.is_none()
    });
    let properties = defaults.chain(config.overrides.iter().flatten());
    properties.map(|(key, value)| (key.clone(), value.clone())).collect()
}

fn select_credentials(url: &str, properties: &Properties) -> Option<Credentials> {
    let get_property = |key: &str| Some(properties.get(key)?.as_str()?.to_owned());
    let (scheme, address) = url.split_once("://").unwrap_or((url, ""));
    match scheme {
        "s3" | "s3a" | "s3n" => Some(Credentials::S3 {
            access_key_id: get_property("s3.access-key-id")?,
            secret_access_key: get_property("s3.secret-access-key")?,
            session_token: get_property("s3.session-token"),
        }),
        "gs" => Some(Credentials::Google { token: get_property("gcs.oauth2.token")? }),
        "abfs" | "abfss" | "wasb" | "wasbs" => {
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
    fn each_prefix_gets_the_credentials_of_its_longest_entry() {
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
        let vended = parse_credentials(serde_json::from_value(table).unwrap(), Properties::new());
        let google = |token: &str| Credentials::Google { token: token.to_owned() };
        let expected = [
            (
                "abfss://c@account.dfs.core.windows.net/",
                Credentials::Azure { sas_token: "sas".into() },
            ),
            ("gs", google("short")),
            ("gs://lake/", google("long")),
            ("gs://imported", google("other")),
        ];
        let actual =
            vended.prefixes.iter().filter_map(|(url, it)| Some((&**url, it.credentials.clone()?)));
        assert!(BTreeMap::from_iter(actual) == expected.into());
        assert_eq!(vended.expires_at, Some(SystemTime::UNIX_EPOCH + Duration::from_millis(9)));
    }

    #[test]
    fn fuzz_responses() {
        let valid = r#"{"metadata": {"location": "abfss://c@a.net/t"}, "storage-credentials": [
            {"prefix": "abfss", "config": {"adls.sas-token.a": "s", "expiration-time": "9"}}]}"#;
        for input in shoal_fuzz::generate_inputs(&[valid], 20_000) {
            if let Ok(table) = serde_json::from_slice(&input) {
                assert!(
                    parse_credentials(table, Properties::new())
                        .directories
                        .iter()
                        .all(|url| url.ends_with('/'))
                );
            }
        }
    }
}
