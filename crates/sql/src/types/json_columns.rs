//! The columns that were declared as `json` or `jsonb`. A table stores their text.

use datafusion::common::Result;

use super::arrays::map_scalars;
use super::{Bound, JSON, JSONB, Kind, Modifier, SqlType, Typer};
use crate::ColumnRule;

impl SqlType {
    /// Returns the rule of a new table's column, if this is JSON or an array of it.
    pub(crate) fn derive_json_rule(&self) -> Option<ColumnRule> {
        match self.kind {
            Kind::Json => Some(ColumnRule::Json),
            Kind::Jsonb => Some(ColumnRule::Jsonb),
            _ => self.get_element_type()?.derive_json_rule(),
        }
    }
}

impl Bound {
    /// Returns whether the value is accepted where text is expected.
    pub(super) fn is_textual(&self) -> bool {
        self.get_kind().is_textual() || self.sql_type.modifier == Modifier::StoredJsonb
    }
}

impl Typer {
    /// Gives the stored text `value` the type that `rule` declares, if that is JSON.
    pub(crate) fn parse_json_column(
        &self,
        value: Bound,
        rule: Option<ColumnRule>,
    ) -> Result<Bound> {
        match rule.filter(|_| value.sql_type.has_text_scalars()) {
            Some(ColumnRule::Json) => map_scalars(value, &|it| Ok(it.cast_to(&JSON))),
            Some(ColumnRule::Jsonb) => map_scalars(value, &|it| {
                Ok(self.convert_operand(it, JSONB)?.with_modifier(Modifier::StoredJsonb))
            }),
            _ => Ok(value),
        }
    }

    /// Converts JSON, or an array of it, to the text that a table stores. Any other value is unchanged.
    pub(crate) fn format_json_column(&self, value: Bound) -> Result<Bound> {
        match value.sql_type.derive_json_rule() {
            Some(_) => map_scalars(value, &|it| self.convert_to_text(it)),
            None => Ok(value),
        }
    }
}
