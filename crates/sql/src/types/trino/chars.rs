//! `char(n)` as a part of a [`TrinoType`], so that each rule that derives a type passes it on.

use arrow::datatypes::DataType;
use datafusion::common::Result;

use super::TrinoType::{self, *};
use crate::types::{Bound, CharType, SqlType, Typer};

fn list_parts_mut(value_type: &mut TrinoType) -> Vec<&mut TrinoType> {
    match value_type {
        Array(element) => vec![element],
        Map(key, value) => vec![key, value],
        Row(fields) => fields.iter_mut().map(|it| &mut it.1).collect(),
        _ => Vec::new(),
    }
}

pub(super) fn contains_char(value_type: &TrinoType) -> bool {
    matches!(value_type, Char { .. }) || value_type.list_parts().into_iter().any(contains_char)
}

/// Replaces each `char(n)` in `value_type` with the `varchar` that clients and kernels see.
pub(crate) fn erase_chars(mut value_type: TrinoType) -> TrinoType {
    fn erase_char(part: &mut TrinoType) {
        match part {
            Char { .. } => *part = TrinoType::VARCHAR,
            _ => list_parts_mut(part).into_iter().for_each(erase_char),
        }
    }
    erase_char(&mut value_type);
    value_type
}

/// Makes each `varchar` in `target` a `char(n)` if that part of `source` is one.
pub(super) fn copy_chars(target: &mut TrinoType, source: &TrinoType) {
    match (&target, source) {
        (Varchar(_), Char { .. }) => target.clone_from(source),
        _ => {
            let parts = list_parts_mut(target).into_iter().zip(source.list_parts());
            parts.for_each(|(target, source)| copy_chars(target, source));
        }
    }
}

impl SqlType {
    /// Adds to `plain_type`, which describes the Arrow type, the `char(n)` of the modifier and of the fields.
    pub(super) fn declare_chars(&self, plain_type: &mut TrinoType) {
        let part_types = match (&self.data_type, self.get_char_type()) {
            (DataType::List(_), _) => Vec::from_iter(self.get_element_type()),
            (DataType::Map(..), _) => self.get_entry_types().into_iter().flatten().collect(),
            // The fields of a row of PostgreSQL's dialect are padded.
            (DataType::Struct(fields), _) => (fields.iter().map(|it| Self::from_field(it)))
                .map(|it| match it.get_char_type() {
                    Some(char_type) if !char_type.is_trimmed => Self::TEXT,
                    _ => it,
                })
                .collect(),
            (_, Some(CharType { is_foreign, .. })) => return *plain_type = Char { is_foreign },
            _ => return,
        };
        let parts = part_types.iter().zip(list_parts_mut(plain_type));
        parts.for_each(|(part_type, plain_type)| part_type.declare_chars(plain_type));
    }

    /// Adds the modifier that PostgreSQL's rules read, if `trino_type` is `char(n)` or an array of it.
    pub(super) fn add_char_modifier(self, trino_type: &TrinoType) -> Self {
        match *trino_type {
            Array(ref element) => self.add_char_modifier(element),
            Char { is_foreign } if self.get_char_type().is_none() => {
                self.with_char_type(Some(CharType { is_foreign, ..CharType::TRIMMED }))
            }
            _ => self,
        }
    }
}

impl Typer {
    /// As [`Self::convert_trino`], if the type of `value` or `target` has a `char(n)`.
    pub(super) fn convert_chars(&self, value: Bound, target: &TrinoType) -> Result<Bound> {
        let (source, mut trimmed_type) = (value.get_trino_type(), erase_chars(target.clone()));
        let value = value.trim_char()?.with_trino_type(erase_chars(source.clone()));
        let value = self.convert_trino(value, &trimmed_type)?;
        copy_chars(&mut trimmed_type, &source);
        let is_trimmed = {
            let mut required_type = trimmed_type.clone();
            copy_chars(&mut required_type, target);
            required_type == trimmed_type || source == Unknown
        };
        let value = match target {
            _ if is_trimmed => value,
            Char { .. } => value.trim_spaces()?,
            _ => self.cast_rows("cast", value, target)?,
        };
        Ok(value.with_trino_type(target.clone()))
    }
}
