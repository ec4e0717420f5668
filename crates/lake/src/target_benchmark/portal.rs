//! The customer portal's pages. `docs/contributing/target-benchmark.md` describes their files.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::tenants::Tenants;
use crate::freight::dimensions::ForeignKeys;
use crate::freight::invoices::{format_purchase_order_number, format_reference_number};
use crate::lake::Lake;
use crate::mixed::{Parameter, RangeLength, Template, TimeRange};
use crate::spec::{END_MICROS, convert_to_timestamp, create_random};
use crate::workload::WorkloadQuery;

/// The cursor of a list lies in the newest part of its range, out of this many parts.
const CURSOR_RANGE_DIVISOR: i64 = 4;

/// Validated pages, and the parameters that they share.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageSet {
    parameters: BTreeMap<String, Parameter>,
    #[serde(rename = "page")]
    pages: Vec<Page>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    weight: NonZeroU16,
    /// Empty for a lookup, which has no time range.
    #[serde(default)]
    ranges: Vec<RangeLength>,
    #[serde(rename = "panel")]
    panels: Vec<Template>,
}

/// What all panels of one page view have in common.
#[derive(Default)]
struct PageView {
    shipper_id: i32,
    shipment_id: i64,
    range: Option<TimeRange>,
    cursor_age_micros: i64,
}

impl PageView {
    fn format_placeholder(&self, name: &str) -> Option<String> {
        Some(match name {
            "shipper_id" => self.shipper_id.to_string(),
            "shipment_id" => self.shipment_id.to_string(),
            "reference_number" => format_reference_number(self.shipment_id),
            "purchase_order_number" => format_purchase_order_number(self.shipment_id),
            "cursor_time" => {
                convert_to_timestamp(self.range?.end_micros - self.cursor_age_micros).to_string()
            }
            _ => self.range?.format_placeholder(name)?,
        })
    }
}

impl PageSet {
    /// Reads the file at `path`, or returns the built-in pages.
    pub fn load(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else {
            return Self::parse_toml(include_str!("../../templates/portal.toml"));
        };
        let load = || Self::parse_toml(&std::fs::read_to_string(path)?);
        load().with_context(|| format!("cannot load pages from {}", path.display()))
    }

    /// Parses and validates the content of a file of pages.
    pub fn parse_toml(text: &str) -> Result<Self> {
        let set: Self = toml::from_str(text)?;
        ensure!(!set.pages.is_empty(), "the list of pages is empty");
        let mut names = BTreeSet::new();
        for page in &set.pages {
            ensure!(!page.panels.is_empty(), "a page has no panels");
            let range = page.ranges.first().map(|_| TimeRange::default());
            let view = PageView { range, ..Default::default() };
            for panel in &page.panels {
                let name = &panel.name;
                ensure!(names.insert(name), "two panels have the name {name}");
                ensure!(
                    panel.ranges.is_empty(),
                    "panel {name} has ranges, which belong to its page"
                );
                for placeholder in panel.list_placeholders() {
                    if view.format_placeholder(placeholder).is_none() {
                        let parameter = set.parameters.get(placeholder);
                        (parameter.context("it is not in [parameters]"))
                            .and_then(Parameter::count_uniform_values)
                            .with_context(|| format!("{placeholder} in panel {name} is invalid"))?;
                    }
                }
            }
        }
        Ok(set)
    }
}

/// A generator of page views, each for one shipper.
pub struct PortalWorkload {
    pages: PageSet,
    tenants: Tenants,
    keys: ForeignKeys,
}

impl PortalWorkload {
    /// Reads the tenants' shipments from `lake`, which must be a mixed lake.
    pub fn new(lake: &Lake, pages: PageSet) -> Result<Self> {
        Ok(Self { pages, tenants: Tenants::read(lake)?, keys: ForeignKeys::new(&lake.spec) })
    }

    /// Returns the mean number of queries in a page view.
    pub fn get_mean_panel_count(&self) -> f64 {
        let pages = self.pages.pages.iter();
        let get_weight = |page: &Page| f64::from(page.weight.get());
        pages.clone().map(|page| get_weight(page) * page.panels.len() as f64).sum::<f64>()
            / pages.map(get_weight).sum::<f64>()
    }

    /// Returns the page view that `seed` determines. Its range ends `elapsed` after the generated
    /// data, in whole milliseconds.
    pub fn generate_page(&self, seed: u64, elapsed: Duration) -> Vec<WorkloadQuery> {
        let random = &mut create_random(seed, "page");
        let page = self.pages.pages.choose_weighted(random, |page| u32::from(page.weight.get()));
        let page = page.expect("a validated set has a page");
        let tenant = self.tenants.sample_tenant(random);
        let end_micros = END_MICROS + 1000 * elapsed.as_millis() as i64;
        let length_micros = page.ranges.choose(random).map(|length| length.micros);
        let view = PageView {
            shipper_id: tenant.shipper_id,
            shipment_id: *tenant
                .shipment_ids
                .choose(random)
                .expect("a sampled tenant has shipments"),
            range: length_micros.map(|length_micros| TimeRange { length_micros, end_micros }),
            cursor_age_micros: random
                .random_range(0..=length_micros.unwrap_or(0) / CURSOR_RANGE_DIVISOR),
        };
        let get_value = |name: &str| {
            view.format_placeholder(name).unwrap_or_else(|| {
                let random = &mut create_random(seed, &format!("parameter {name}"));
                self.pages.parameters[name].sample_value(&self.keys, random)
            })
        };
        page.panels.iter().map(|panel| panel.fill_placeholders(get_value)).collect()
    }
}
