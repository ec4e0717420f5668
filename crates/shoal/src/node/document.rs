//! Typed access to a TOML document whose values are secrets.
//!
//! Errors name only keys and line numbers. That rules out serde and the `Display` of a TOML error,
//! which both quote the input.

use std::fmt::Display;

use anyhow::{Error, Result, anyhow};
use toml::de::{DeTable, DeValue};

pub(super) fn parse_document(text: &str) -> Result<DeValue<'_>> {
    let table = DeTable::parse(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        anyhow!("invalid TOML at line {line_number}: {}", error.message())
    })?;
    Ok(DeValue::Table(table.into_inner()))
}

/// A key, by its path from the root, and its value if the document has one.
pub(super) struct Entry<'a> {
    path: String,
    value: Option<&'a DeValue<'a>>,
}

impl<'a> Entry<'a> {
    pub(super) fn new(document: &'a DeValue<'a>) -> Self {
        Self { path: String::new(), value: Some(document) }
    }

    pub(super) fn is_present(&self) -> bool {
        self.value.is_some()
    }

    pub(super) fn create_error(&self, cause: impl Display) -> Error {
        anyhow!("{}: {cause}", self.path)
    }

    /// Returns the entries of a table. An absent table has none.
    pub(super) fn list_entries(&self) -> Result<Vec<(&'a str, Self)>> {
        let entries = self.convert_value("a table", DeValue::as_table)?.into_iter().flatten();
        let entries = entries.map(|(key, value)| (&**key.get_ref(), value.get_ref()));
        Ok(entries.map(|(key, value)| (key, self.create_child(key, Some(value)))).collect())
    }

    /// Returns the entries of a table that may have only `keys`.
    pub(super) fn get_fields<const N: usize>(&self, keys: [&str; N]) -> Result<[Self; N]> {
        let mut fields = keys.map(|key| self.create_child(key, None));
        for (key, entry) in self.list_entries()? {
            let index = keys.iter().position(|&known| known == key).ok_or_else(|| {
                entry.create_error(format!("unknown key; expected one of {}", keys.join(", ")))
            })?;
            fields[index] = entry;
        }
        Ok(fields)
    }

    pub(super) fn get_bool(&self) -> Result<Option<bool>> {
        self.convert_value("true or false", DeValue::as_bool)
    }

    pub(super) fn get_count(&self) -> Result<Option<usize>> {
        self.convert_value("a positive integer", |value| {
            let integer = value.as_integer()?;
            let count = u32::from_str_radix(integer.as_str(), integer.radix()).ok()?;
            (count > 0).then_some(count as usize)
        })
    }

    /// The error of `parse` must not quote its argument.
    pub(super) fn parse_string<T, E: Display>(
        &self,
        parse: impl FnOnce(&'a str) -> Result<T, E>,
    ) -> Result<Option<T>> {
        let text = self.convert_value("a string", DeValue::as_str)?;
        text.map(parse).transpose().map_err(|error| self.create_error(error))
    }

    /// Applies [`Self::parse_string`] to each element of an array.
    pub(super) fn parse_strings<T, E: Display>(
        &self,
        parse: impl Fn(&'a str) -> Result<T, E>,
    ) -> Result<Option<Vec<T>>> {
        let Some(array) = self.convert_value("an array", DeValue::as_array)? else {
            return Ok(None);
        };
        let mut values = Vec::new();
        for (index, element) in array.iter().enumerate() {
            let path = format!("{}[{index}]", self.path);
            values.extend(Self { path, value: Some(element.get_ref()) }.parse_string(&parse)?);
        }
        Ok(Some(values))
    }

    fn convert_value<T>(
        &self,
        expected: &str,
        convert: impl FnOnce(&'a DeValue<'a>) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some(value) = self.value else { return Ok(None) };
        convert(value).map(Some).ok_or_else(|| {
            self.create_error(format!("expected {expected}, found this {}", value.type_str()))
        })
    }

    fn create_child(&self, key: &str, value: Option<&'a DeValue<'a>>) -> Self {
        let separator = if self.path.is_empty() { "" } else { "." };
        Self { path: format!("{}{separator}{key}", self.path), value }
    }
}
