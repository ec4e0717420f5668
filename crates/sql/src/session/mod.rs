//! The state of one client connection that affects its queries.

mod catalogs;
mod pinned_objects;
mod settings;
mod staged_write;
mod temporary_names;
mod temporary_objects;
mod transaction_modes;
mod trino_properties;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use shoal_core::{Error, ErrorKind, Grants, Result, UserKey, WorkloadClass, split_user_name};
pub use shoal_functions::time_zone::TimeZone;

use self::catalogs::CATALOG_SETTING;
pub use self::pinned_objects::{PinnedObjects, ReadTime};
use self::settings::{DEFINITIONS, find_definition, parse_name_list, parse_timeout};
pub use self::staged_write::{
    BatchedChanges, CHANGE_LOG_TABLE, NET_CHANGES_TABLE, STAGED_TABLE, StagedKind, StagedPhase,
    StagedWrite, TableState,
};
pub use self::temporary_objects::{
    TEMPORARY_NAMESPACE, TemporaryContents, TemporaryObject, TemporaryObjects, TemporaryTable,
    TemporaryView, UPLOAD_TABLE, WriteEffect,
};
pub use self::transaction_modes::TransactionModes;
use self::transaction_modes::{DEFAULT_MODE_SETTINGS, MODE_SETTINGS};
use self::trino_properties::TimeLimits;
use crate::{Dialect, Query};

/// The PostgreSQL version that clients are told.
pub const SERVER_VERSION: &str = "16.0";

/// A setting as `SHOW` and `ParameterStatus` report it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    /// The name in its canonical case, such as `TimeZone`.
    pub name: &'static str,
    /// The value in its canonical form.
    pub value: String,
    /// Whether the protocol sends `ParameterStatus` for it, at start-up and on each change.
    pub is_reported: bool,
    /// The value of a timeout.
    pub duration: Option<Duration>,
}

/// What a statement's clock functions return.
#[derive(Clone, Copy, Debug)]
pub struct StartTimes {
    /// `now()` and all that derives from it.
    pub transaction: SystemTime,
    /// `statement_timestamp()`.
    pub statement: SystemTime,
}

/// A user and their settings. Every stored value has been validated.
#[derive(Clone, Debug)]
pub struct Session {
    user: String,
    database: String,
    grants: Grants,
    /// What `RESET` restores, where it differs from the built-in default.
    defaults: BTreeMap<&'static str, String>,
    overrides: BTreeMap<&'static str, String>,
    time_limits: TimeLimits,
    start_times: Option<StartTimes>,
    pinned_objects: Option<PinnedObjects>,
    /// `None` if the protocol keeps no state between statements.
    temporary_objects: Option<TemporaryObjects>,
    is_in_stateless_transaction: bool,
    /// The temporary objects that tables of earlier namespaces hide from the current statement.
    shadowed_names: BTreeSet<String>,
    /// The namespaces of the search path that do not exist. Without a listing, that is the user's.
    missing_namespaces: Result<BTreeSet<String>>,
}

impl Session {
    /// Creates a session. The user `dashboard` starts in the dashboard workload class.
    pub fn new(user: impl Into<String>, database: impl Into<String>) -> Self {
        let user = user.into();
        let mut defaults =
            BTreeMap::from([("session_authorization", split_user_name(&user).1.to_owned())]);
        if user == WorkloadClass::Dashboard.get_name() {
            defaults.insert("shoal.workload_class", user.clone());
        }
        let (database, grants) = (database.into(), Grants::default());
        let (overrides, start_times, pinned_objects) = Default::default();
        let missing_namespaces = Ok(BTreeSet::from([user.clone()]));
        Self {
            user,
            database,
            grants,
            defaults,
            overrides,
            time_limits: TimeLimits::default(),
            start_times,
            pinned_objects,
            temporary_objects: None,
            is_in_stateless_transaction: false,
            shadowed_names: BTreeSet::new(),
            missing_namespaces,
        }
    }

    /// Fixes the clock of the following statements. With `None`, each reads the clock for itself.
    pub fn set_start_times(&mut self, start_times: Option<StartTimes>) {
        self.start_times = start_times;
    }

    /// Returns the times of [`Self::set_start_times`], or else the current time.
    pub fn get_start_times(&self) -> StartTimes {
        self.start_times.unwrap_or_else(|| {
            let now = SystemTime::now();
            StartTimes { transaction: now, statement: now }
        })
    }

    /// Makes the following statements share `pinned_objects`. With `None`, each pins its own.
    pub fn set_pinned_objects(&mut self, pinned_objects: Option<PinnedObjects>) {
        self.pinned_objects = pinned_objects;
    }

    /// Returns the value of [`Self::set_pinned_objects`].
    pub fn get_pinned_objects(&self) -> Option<&PinnedObjects> {
        self.pinned_objects.as_ref()
    }

    /// Returns whether `client_min_messages` lets notices through.
    pub fn accepts_notices(&self) -> bool {
        !matches!(self.get_value("client_min_messages"), "warning" | "error")
    }

    /// Returns whether `client_min_messages` lets warnings through.
    pub fn accepts_warnings(&self) -> bool {
        self.get_value("client_min_messages") != "error"
    }

    /// Makes `namespace` the whole search path.
    pub fn use_namespace(&mut self, namespace: Option<&str>) -> Result<()> {
        let quote = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        self.set("search_path", &namespace.map(quote).unwrap_or_default())
    }

    /// Makes `current_schema()` skip `missing_namespaces`, or fail with the error of their lookup.
    pub fn with_missing_namespaces(self, missing_namespaces: Result<BTreeSet<String>>) -> Self {
        Self { missing_namespaces, ..self }
    }

    /// Returns the first namespace of the search path that exists.
    pub fn get_current_schema(&self) -> Result<Option<String>> {
        let missing_namespaces = self.missing_namespaces.as_ref().map_err(Error::clone)?;
        Ok(self.get_search_path().into_iter().find(|name| !missing_namespaces.contains(name)))
    }

    /// Restricts the session, which otherwise may do everything.
    pub fn with_grants(self, grants: Grants) -> Self {
        Self { grants, ..self }
    }

    /// Returns the session with every setting at its built-in default.
    pub(crate) fn without_settings(&self) -> Self {
        let session = Self::new(&self.user, "").with_grants(self.grants.clone());
        Self { start_times: self.start_times, ..session }
    }

    /// Returns what the user may read and manage.
    pub fn get_grants(&self) -> &Grants {
        &self.grants
    }

    /// Returns the user's name.
    pub fn get_user(&self) -> &str {
        &self.user
    }

    /// Returns the value of `current_user`, which lacks the name of an impersonator.
    pub fn get_effective_user(&self) -> &str {
        split_user_name(self.get_user()).1
    }

    /// Returns whom the session's queries are charged to.
    pub fn derive_user_key(&self) -> UserKey {
        self.get_grants().get_membership().derive_user_key(self.get_user())
    }

    /// Returns the database that the client asked for.
    pub fn get_requested_database(&self) -> &str {
        &self.database
    }

    /// Changes a setting, or in Trino's dialect a session property. `name` is case-insensitive.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if let Some(definition) = self.resolve_setting(name)? {
            let value = trino_properties::convert_value(name, value)?;
            let value = self.normalize_value(definition, &value)?;
            self.replace_override(name, definition, Some(value));
        }
        Ok(())
    }

    /// Changes a setting and the value that `RESET` restores, as a start-up parameter does.
    pub fn set_default(&mut self, name: &str, value: &str) -> Result<()> {
        let definition = find_definition(name)?;
        self.defaults.insert(definition.name, self.normalize_value(definition, value)?);
        self.overrides.remove(definition.name);
        Ok(())
    }

    /// Restores one setting, or all but the transaction's modes if `name` is `None`.
    pub fn reset(&mut self, name: Option<&str>) -> Result<()> {
        match name {
            Some(name) => {
                if let Some(definition) = self.resolve_setting(name)? {
                    self.replace_override(name, definition, None);
                }
            }
            None => {
                self.overrides.retain(|name, _| MODE_SETTINGS.contains(name));
                self.time_limits = TimeLimits::default();
            }
        }
        Ok(())
    }

    /// Returns one setting. `name` is case-insensitive.
    pub fn show(&self, name: &str) -> Result<Setting> {
        find_definition(name).map(|definition| self.get_setting(definition))
    }

    /// Returns every setting.
    pub fn show_all(&self) -> Vec<Setting> {
        DEFINITIONS.iter().map(|definition| self.get_setting(definition)).collect()
    }

    /// Returns the settings that mean something to a client of Trino's protocol.
    pub fn show_properties(&self) -> Vec<Setting> {
        let mut settings = self.show_all();
        settings.retain(|it| it.name.starts_with("shoal.") || it.name == "statement_timeout");
        settings
    }

    /// Returns the settings that differ from the built-in defaults, for the ledger.
    pub fn get_settings(&self) -> BTreeMap<String, String> {
        let entries = self.defaults.iter().chain(&self.overrides);
        let entries = entries.filter(|(name, _)| **name != "session_authorization");
        let entries = entries.map(|(name, value)| (*name, value.as_str()));
        // A node that lacks the catalog must not take the database's name for the default one.
        let catalog = self.get_catalog().map(|name| (CATALOG_SETTING, name));
        entries.chain(catalog).map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
    }

    /// As [`Self::get_settings`], with the dialect of `query`, which may have been prepared in another.
    pub fn get_settings_for(&self, query: &Query) -> BTreeMap<String, String> {
        let mut settings = self.get_settings();
        if query.get_dialect() != self.get_dialect() {
            let name = if query.get_dialect() == Dialect::Trino { "trino" } else { "postgresql" };
            settings.insert("shoal.dialect".to_owned(), name.to_owned());
        }
        settings
    }

    /// Returns `shoal.workload_class`.
    pub fn get_workload_class(&self) -> WorkloadClass {
        self.get_value("shoal.workload_class").parse().unwrap_or(WorkloadClass::Analyst)
    }

    /// Returns `statement_timeout`, or `None` if it is off.
    pub fn get_statement_timeout(&self) -> Option<Duration> {
        parse_timeout(self.get_value("statement_timeout")).filter(|timeout| !timeout.is_zero())
    }

    /// Returns `shoal.takeover_timeout`, or `None` if it is off.
    pub fn get_takeover_timeout(&self) -> Option<Duration> {
        parse_timeout(self.get_value("shoal.takeover_timeout")).filter(|timeout| !timeout.is_zero())
    }

    /// Returns `shoal.dialect`.
    pub fn get_dialect(&self) -> Dialect {
        Dialect::find_by_name(self.get_value("shoal.dialect")).unwrap_or(Dialect::Postgres)
    }

    /// Returns `shoal.fragment_cache`.
    pub fn is_fragment_cache_enabled(&self) -> bool {
        self.get_value("shoal.fragment_cache") == "on"
    }

    /// Returns `TimeZone`.
    pub fn get_time_zone(&self) -> TimeZone {
        TimeZone::parse(self.get_value("TimeZone")).unwrap_or(TimeZone::UTC)
    }

    /// Returns the namespaces in which an unqualified table name is looked up, in order.
    pub fn get_search_path(&self) -> Vec<String> {
        let names = parse_name_list(self.get_value("search_path")).unwrap_or_default();
        names
            .into_iter()
            .map(|name| if name == "$user" { self.user.clone() } else { name })
            .collect()
    }

    pub(crate) fn get_value(&self, name: &'static str) -> &str {
        match self.overrides.get(name).or(self.defaults.get(name)) {
            Some(value) => value,
            None if let Some(index) = MODE_SETTINGS.iter().position(|it| *it == name) => {
                self.get_value(DEFAULT_MODE_SETTINGS[index])
            }
            None => find_definition(name).map_or("", |definition| definition.default),
        }
    }

    /// `name` is the setting or the property that stands for `definition`.
    fn replace_override(
        &mut self,
        name: &str,
        definition: &settings::Definition,
        mut value: Option<String>,
    ) {
        if definition.name == "statement_timeout" {
            value = self.time_limits.replace_limit(name, value);
        }
        match value {
            Some(value) => self.overrides.insert(definition.name, value),
            None => self.overrides.remove(definition.name),
        };
    }

    fn normalize_value(&self, definition: &settings::Definition, value: &str) -> Result<String> {
        if definition.name == CATALOG_SETTING && !value.is_empty() {
            self.resolve_catalog(value).map_err(|error| create_setting_error(error.message))?;
        }
        definition.normalize_value(value)
    }

    /// Returns `None` for a property that has no effect.
    fn resolve_setting(&self, name: &str) -> Result<Option<&'static settings::Definition>> {
        let name = match self.get_dialect() {
            Dialect::Trino => trino_properties::find_setting_name(name),
            _ => Some(name),
        };
        name.map(find_definition).transpose()
    }

    fn get_setting(&self, definition: &settings::Definition) -> Setting {
        let value = self.get_value(definition.name).to_owned();
        let duration = definition.parse_duration(&value);
        Setting { name: definition.name, value, is_reported: definition.is_reported, duration }
    }
}

fn create_setting_error(message: String) -> Error {
    Error::new(ErrorKind::InvalidParameter, message)
}
