//! Files of SQL templates. `docs/contributing/mixed-benchmark.md` describes the format.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::parameters::{Parameter, TimeRange};
use crate::freight::dimensions::ForeignKeys;
use crate::spec::create_random;
use crate::workload::WorkloadQuery;

/// With fewer combinations of parameters, never-repeating queries would repeat within a run.
const MIN_COMBINATION_COUNT: f64 = 1e5;
const MAX_RANGE: Duration = Duration::from_hours(366 * 24);

/// Validated templates, and the parameters that they share.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TemplateSet {
    parameters: BTreeMap<String, Parameter>,
    #[serde(rename = "template")]
    pub(super) templates: Vec<Template>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Template {
    pub(super) name: String,
    pub(super) ranges: Vec<RangeLength>,
    #[serde(default)]
    pub(super) is_hard: bool,
    #[serde(default)]
    is_ordered: bool,
    sql: String,
}

/// The length of a time range, such as `6h`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct RangeLength {
    pub(super) text: String,
    pub(super) micros: i64,
}

impl TryFrom<String> for RangeLength {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let length = humantime::parse_duration(&text)?;
        ensure!(length <= MAX_RANGE, "the range is {text}, expected at most a year");
        Ok(Self { text, micros: length.as_micros() as i64 })
    }
}

impl Template {
    /// Returns how many consecutive ranges a query reads.
    pub(super) fn count_periods(&self) -> i64 {
        1 + i64::from(self.sql.contains("{previous_start"))
    }

    /// Lists each identifier that is enclosed in braces.
    fn list_placeholders(&self) -> BTreeSet<&str> {
        let names = self.sql.split('{').skip(1).filter_map(|text| Some(text.split_once('}')?.0));
        let is_identifier = |name: &&str| {
            name.starts_with(char::is_alphabetic)
                && name.chars().all(|it| it.is_alphanumeric() || it == '_')
        };
        names.filter(is_identifier).collect()
    }
}

impl TemplateSet {
    /// Reads the file at `path`, or returns the built-in panels.
    pub fn load_panels(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else {
            return Self::parse_toml(include_str!("../../templates/panels.toml"));
        };
        let load = || Self::parse_toml(&std::fs::read_to_string(path)?);
        load().with_context(|| format!("cannot load templates from {}", path.display()))
    }

    pub(super) fn load_analysts() -> Result<Self> {
        Self::parse_toml(include_str!("../../templates/analysts.toml"))
    }

    /// Parses and validates the content of a file of templates.
    pub fn parse_toml(text: &str) -> Result<Self> {
        let set: Self = toml::from_str(text)?;
        ensure!(!set.templates.is_empty(), "the list of templates is empty");
        let mut names = BTreeSet::new();
        for template in &set.templates {
            let name = &template.name;
            ensure!(names.insert(name), "two templates have the name {name}");
            set.validate_template(template)
                .with_context(|| format!("template {name} is invalid"))?;
        }
        Ok(set)
    }

    fn validate_template(&self, template: &Template) -> Result<()> {
        ensure!(!template.ranges.is_empty(), "ranges is empty");
        let mut combination_count = 1.0;
        for name in template.list_placeholders() {
            if TimeRange::default().format_placeholder(name).is_none() {
                let parameter = self.parameters.get(name).context("it is not in [parameters]");
                combination_count *= parameter
                    .and_then(Parameter::count_uniform_values)
                    .with_context(|| format!("parameter {name} is invalid"))?;
            }
        }
        ensure!(
            combination_count >= MIN_COMBINATION_COUNT,
            "its integers and decimals have {combination_count} combinations, \
             expected at least {MIN_COMBINATION_COUNT}"
        );
        Ok(())
    }

    /// Fills in `template`. With one `parameter_seed`, a parameter has the same value in all templates.
    pub(super) fn render_query(
        &self,
        template: &Template,
        range: TimeRange,
        keys: &ForeignKeys,
        parameter_seed: u64,
    ) -> WorkloadQuery {
        let mut sql = template.sql.trim().to_owned();
        for name in template.list_placeholders() {
            let value = range.format_placeholder(name).unwrap_or_else(|| {
                self.parameters[name].sample_value(keys, &mut create_random(parameter_seed, name))
            });
            sql = sql.replace(&format!("{{{name}}}"), &value);
        }
        WorkloadQuery { template: template.name.clone(), sql, is_ordered: template.is_ordered }
    }
}
