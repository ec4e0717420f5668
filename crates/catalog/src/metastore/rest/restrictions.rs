//! Refuses the tables of which a catalog permits only some rows or values to be read.

use serde::Deserialize;
use serde_json::{Map, Value};
use shoal_core::Result;

use crate::create_unsupported_error;

pub(super) const PLANNING_MODE_KEY: &str = "scan-planning-mode";

/// The parts of a `LoadTableResult` that oblige a client to do more than read the table's files.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Restrictions {
    read_restrictions: Option<Map<String, Value>>,
    config: Option<Map<String, Value>>,
}

impl Restrictions {
    /// The catalog's `planning_mode` applies unless the table has its own.
    pub(super) fn check_table(
        &self,
        table_name: &str,
        planning_mode: Option<String>,
    ) -> Result<()> {
        let is_empty =
            |value: &Value| value.is_null() || value.as_array().is_some_and(Vec::is_empty);
        if let Some((key, _)) = self.read_restrictions.iter().flatten().find(|it| !is_empty(it.1)) {
            let feature = format!("row filters and column masks (`{key}` in `read-restrictions`)");
            return Err(create_unsupported_error(table_name, feature));
        }
        let table_mode = self.config.as_ref().and_then(|it| it.get(PLANNING_MODE_KEY)?.as_str());
        if table_mode
            .or(planning_mode.as_deref())
            .is_some_and(|it| it.eq_ignore_ascii_case("server"))
        {
            let feature =
                format!("scan planning by the catalog (`{PLANNING_MODE_KEY}` is `server`)");
            return Err(create_unsupported_error(table_name, feature));
        }
        Ok(())
    }
}
