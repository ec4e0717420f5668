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
    pub(crate) templates: Vec<Template>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Template {
    pub(crate) name: String,
    #[serde(default)]
    pub(crate) ranges: Vec<RangeLength>,
    #[serde(default)]
    pub(crate) is_hard: bool,
    #[serde(default)]
    is_ordered: bool,
    /// Texts in `sql`, each with the alternatives that a drill-down session replaces it with.
    #[serde(default)]
    pub(crate) groupings: BTreeMap<String, Vec<String>>,
    pub(crate) sql: String,
}

/// The length of a time range, such as `6h`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct RangeLength {
    pub(crate) text: String,
    pub(crate) micros: i64,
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
    pub(crate) fn count_periods(&self) -> i64 {
        1 + i64::from(self.sql.contains("{previous_start"))
    }

    /// Lists each identifier that is enclosed in braces.
    pub(crate) fn list_placeholders(&self) -> BTreeSet<&str> {
        let names = self.sql.split('{').skip(1).filter_map(|text| Some(text.split_once('}')?.0));
        let is_identifier = |name: &&str| {
            name.starts_with(char::is_alphabetic)
                && name.chars().all(|it| it.is_alphanumeric() || it == '_')
        };
        names.filter(is_identifier).collect()
    }

    pub(crate) fn fill_placeholders(&self, get_value: impl Fn(&str) -> String) -> WorkloadQuery {
        let mut sql = self.sql.trim().to_owned();
        for name in self.list_placeholders() {
            sql = sql.replace(&format!("{{{name}}}"), &get_value(name));
        }
        WorkloadQuery { template: self.name.clone(), sql, is_ordered: self.is_ordered }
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

    pub(crate) fn load_analysts() -> Result<Self> {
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
        for text in template.groupings.keys() {
            ensure!(template.sql.contains(text), "sql does not contain the grouping {text}");
        }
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
    pub(crate) fn render_query(
        &self,
        template: &Template,
        range: TimeRange,
        keys: &ForeignKeys,
        parameter_seed: u64,
    ) -> WorkloadQuery {
        template.fill_placeholders(|name| {
            let value = range.format_placeholder(name);
            value.unwrap_or_else(|| self.sample_parameter(name, keys, parameter_seed))
        })
    }

    pub(crate) fn sample_parameter(&self, name: &str, keys: &ForeignKeys, seed: u64) -> String {
        self.parameters[name].sample_value(keys, &mut create_random(seed, name))
    }
}
