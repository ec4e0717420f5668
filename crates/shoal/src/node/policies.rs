//! The keys `row_filters`, `column_masks` and `attributes` of the configuration file.

use anyhow::Result;
use shoal_core::Policies;
use shoal_sql::check_policy_expression;

use super::document::Entry;

pub(super) fn parse_policies(row_filters: &Entry, column_masks: &Entry) -> Result<Policies> {
    let mut policies = Policies::default();
    for (table, entry) in row_filters.list_entries()? {
        let error = || entry.create_error("expected the key \"<namespace>.<table>\", in quotes");
        split_name(table).ok_or_else(error)?;
        policies.add_row_filter(table, parse_expression(&entry)?);
    }
    for (name, entry) in column_masks.list_entries()? {
        let error =
            || entry.create_error("expected the key \"<namespace>.<table>.<column>\", in quotes");
        let (table, column) =
            split_name(name).filter(|(table, _)| split_name(table).is_some()).ok_or_else(error)?;
        policies.add_column_mask(table, column, parse_expression(&entry)?);
    }
    Ok(policies)
}

pub(super) fn add_attributes(policies: &mut Policies, attributes: &Entry) -> Result<()> {
    for (name, entry) in attributes.list_entries()? {
        let value = entry.parse_string(anyhow::Ok)?.unwrap_or_default();
        policies.attributes.insert(name.to_owned(), value.to_owned());
    }
    Ok(())
}

/// Splits at the last dot. A pattern would match no table, and so protect none.
fn split_name(name: &str) -> Option<(&str, &str)> {
    let is_name =
        |part: &str| !part.is_empty() && part.trim() == part && !part.contains(['*', '"']);
    name.rsplit_once('.').filter(|(first, last)| is_name(first) && is_name(last))
}

fn parse_expression<'a>(entry: &Entry<'a>) -> Result<&'a str> {
    Ok(entry.parse_string(|text| check_policy_expression(text).map(|()| text))?.unwrap_or_default())
}
