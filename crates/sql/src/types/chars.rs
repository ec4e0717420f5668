//! `char(n)`: text whose trailing spaces are insignificant.
//!
//! A value is padded only where PostgreSQL shows the padding, and is trimmed by every conversion. So a
//! rule that does not know the type treats the value as its cast to `text`.

use arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use itertools::Itertools;
use shoal_functions::characters::{PAD_ENTRIES, PAD_SPACES, PADDED_KEY, TRIM_FIELDS, TRIM_SPACES};

use super::arrays::map_scalars;
use super::common_type::contains_type;
use super::{
    AggregateCall, Bound, Kind, Modifier, SqlType, TEXT, Typer, call_kernel, create_list_type,
};
use crate::ColumnRule;
use crate::column_rules::COLUMN_RULE_KEY;
use crate::dialects::Dialect;
use crate::optimize::plans::any_node;

/// The rule of a row's `char(n)` field. It has no length: its value is already padded, and a `UNION` may add rows
/// with other lengths.
pub(super) const FIELD_RULE: ColumnRule = ColumnRule::CharLength(0);
/// The functions whose result consists of values of their first argument.
const SELECTING_FUNCTIONS: [&str; 11] = [
    "any_value",
    "array_agg",
    "first_value",
    "lag",
    "last_value",
    "lead",
    "max",
    "max_by",
    "min",
    "min_by",
    "nth_value",
];

/// The type of a `char(n)` value, or of the elements of an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CharType {
    /// The length to which the value is padded. Without one, it is shown with the spaces that it has.
    pub(crate) length: Option<u64>,
    /// Whether the value is known to have no trailing spaces.
    pub(crate) is_trimmed: bool,
    /// Whether it is from a Hive or Delta table, and so ignores the trailing spaces of `text` too.
    pub(crate) is_foreign: bool,
    /// Whether PostgreSQL's type has `length`, which then limits a new table's column. `max` drops it.
    pub(crate) has_typmod: bool,
}

impl CharType {
    pub(super) fn from_field(field: &Field) -> Option<Self> {
        match ColumnRule::from_field(field) {
            // Another writer can store trailing spaces in an Iceberg column.
            Some(ColumnRule::CharLength(length)) => Some(Self {
                length: Some(length).filter(|it| *it > 0),
                is_trimmed: false,
                is_foreign: false,
                has_typmod: true,
            }),
            _ if field.metadata().contains_key(PADDED_KEY) => {
                Some(Self { length: None, is_trimmed: true, is_foreign: true, has_typmod: false })
            }
            _ => None,
        }
    }

    /// Returns the type of a value that is one of `values`, if the first typed one is a `char(n)`.
    pub(super) fn find_common(values: &[&Bound]) -> Option<Self> {
        let is_null = |it: &Bound| it.expr.as_literal().is_some_and(ScalarValue::is_null);
        let first = values.iter().find(|it| !it.is_unknown())?.get_char_type()?;
        let has_typmod = values.iter().all(|it| it.get_char_type().is_some_and(|it| it.has_typmod));
        let first = Self { has_typmod, ..first };
        let others = values.iter().filter(|it| it.get_char_type().is_some() || !is_null(it));
        Some(others.fold(first, |common, value| match value.get_char_type() {
            Some(other) if other.length == common.length => Self {
                is_trimmed: common.is_trimmed && other.is_trimmed,
                is_foreign: common.is_foreign || other.is_foreign,
                ..common
            },
            other => Self {
                length: None,
                is_trimmed: false,
                is_foreign: common.is_foreign || other.is_some_and(|it| it.is_foreign),
                has_typmod: false,
            },
        }))
    }

    /// That of a value that Trino's dialect computes.
    pub(super) const TRIMMED: Self =
        Self { length: None, is_trimmed: true, is_foreign: false, has_typmod: false };

    /// Returns the modifier of a map whose keys and values are the trimmed `parts`, or their elements.
    pub(super) fn describe_entries(parts: [Option<&Bound>; 2]) -> Modifier {
        let trim = |it| Self { is_trimmed: true, has_typmod: false, ..it };
        match parts.map(|it| it?.get_char_type().map(trim)) {
            [None, None] => Modifier::None,
            char_types => Modifier::CharEntries(char_types),
        }
    }

    /// Returns the rule of a new table's column of this type. A foreign one becomes `text`, unless it was
    /// combined with text, whose trailing spaces must be stored.
    pub(crate) fn derive_column_rule(self) -> Option<ColumnRule> {
        let length = self.length.filter(|_| self.has_typmod).unwrap_or_default();
        (!self.is_foreign || !self.is_trimmed).then_some(ColumnRule::CharLength(length))
    }
}

impl SqlType {
    pub(crate) fn get_char_type(&self) -> Option<CharType> {
        if let Modifier::Char(char_type) = self.modifier { Some(char_type) } else { None }
    }

    /// Returns whether this is text, or an array of text with any dimensions.
    pub(super) fn has_text_scalars(&self) -> bool {
        self.get_element_type().map_or(self.kind == Kind::Text, |it| it.has_text_scalars())
    }

    /// Makes text, or an array of text, a `char_type`.
    pub(crate) fn with_char_type(self, char_type: Option<CharType>) -> Self {
        match char_type.filter(|_| self.has_text_scalars()) {
            Some(char_type) => self.with_modifier(Modifier::Char(char_type)),
            None => self,
        }
    }
}

impl Bound {
    pub(crate) fn get_char_type(&self) -> Option<CharType> {
        self.sql_type.get_char_type()
    }

    pub(crate) fn with_char_type(self, char_type: Option<CharType>) -> Self {
        Self { expr: self.expr, sql_type: self.sql_type.with_char_type(char_type) }
    }

    /// Returns the modifier of a `char(n)` or a `varchar`, or of an array of either.
    pub(super) fn get_text_modifier(&self) -> Option<Modifier> {
        Some(self.sql_type.modifier)
            .filter(|it| matches!(it, Modifier::Char(_) | Modifier::Varchar))
    }

    /// Gives text, or an array of text, a result of [`Self::get_text_modifier`].
    pub(crate) fn with_text_modifier(self, modifier: Option<Modifier>) -> Self {
        match modifier.filter(|_| self.sql_type.has_text_scalars()) {
            Some(modifier) => self.with_modifier(modifier),
            None => self,
        }
    }

    /// Returns whether this is a `char(n)` whose equal values can differ in their trailing spaces.
    pub(super) fn is_untrimmed_char(&self) -> bool {
        self.get_char_type().is_some_and(|it| !it.is_trimmed)
    }

    /// Returns whether this holds a row with a `char(n)` field, which is padded.
    pub(super) fn has_char_field(&self) -> bool {
        let is_char = |it: &Field| ColumnRule::from_field(it) == Some(FIELD_RULE);
        contains_type(
            self.get_type(),
            &|it| matches!(it, DataType::Struct(fields) if fields.iter().any(|it| is_char(it))),
        )
    }

    /// As [`Self::trim_char`], and also for the fields of rows.
    pub(super) fn trim_all_chars(self) -> Result<Self> {
        if !self.has_char_field() {
            return self.trim_char();
        }
        let arguments = [self.expr, lit(COLUMN_RULE_KEY), lit(FIELD_RULE.encode())];
        call_kernel(TRIM_FIELDS, arguments, &self.sql_type.data_type)
    }

    /// Converts a `char(n)` to text without its trailing spaces. Any other value is unchanged.
    pub(crate) fn trim_char(self) -> Result<Self> {
        match self.get_char_type() {
            Some(CharType { is_trimmed: true, .. }) => Ok(self.with_modifier(Modifier::None)),
            Some(_) => self.with_modifier(Modifier::None).trim_spaces(),
            None if matches!(self.sql_type.modifier, Modifier::CharEntries(_)) => {
                Ok(self.with_modifier(Modifier::None))
            }
            None => Ok(self),
        }
    }

    /// Removes the trailing spaces that the length of a `char(n)` restores.
    pub(crate) fn normalize_char(self) -> Result<Self> {
        match self.get_char_type().and_then(|it| it.length) {
            Some(_) => self.trim_keeping_type(),
            None => Ok(self),
        }
    }

    /// Removes the trailing spaces of a `char(n)`, which stays one.
    pub(super) fn trim_keeping_type(self) -> Result<Self> {
        let char_type = self.get_char_type().map(|it| CharType { is_trimmed: true, ..it });
        Ok(self.trim_char()?.with_char_type(char_type))
    }

    /// Removes the trailing spaces of text. A literal keeps its type.
    pub(super) fn trim_spaces(self) -> Result<Self> {
        match self.expr.as_literal().map(ScalarValue::try_as_str) {
            Some(Some(Some(text))) => {
                let value = ScalarValue::from(text.trim_end_matches(' '));
                Ok(Self { expr: lit(value.cast_to(self.get_type())?), ..self })
            }
            Some(Some(None)) => Ok(self),
            _ if self.is_unknown() => Ok(self),
            _ => map_scalars(self, &|it| match it.get_kind() {
                Kind::Text => call_kernel(TRIM_SPACES, [it.expr], &TEXT),
                _ => Ok(it),
            }),
        }
    }

    /// Adds to `test`, by which this column equals one of the trimmed `keys`, a range that prunes files.
    pub(super) fn add_char_range(&self, keys: &[Expr], test: Expr) -> Expr {
        let texts: Option<Vec<_>> = keys.iter().map(|it| it.as_literal()?.try_as_str()?).collect();
        let texts = texts.filter(|_| self.is_untrimmed_char() && self.expr.try_as_col().is_some());
        let lower_bound = texts.iter().flatten().min().map(ToString::to_string);
        // `!` is the character after the space.
        let upper_bound = texts.iter().flatten().map(|it| format!("{it}!")).max();
        match [lower_bound, upper_bound].map(|it| it.map(|it| lit(ScalarValue::Utf8View(Some(it)))))
        {
            [Some(lower), Some(upper)] => {
                self.expr.clone().gt_eq(lower).and(self.expr.clone().lt(upper)).and(test)
            }
            _ => test,
        }
    }
}

/// Returns whether only some of the comparisons of `subject` with each of `items` have a `char(n)` operand.
/// They then cannot share their keys.
pub(super) fn has_mixed_padding(subject: &Bound, items: &[Bound]) -> bool {
    subject.get_char_type().is_none()
        && !items.iter().map(|it| it.get_char_type().is_some()).all_equal()
}

/// Returns whether `expr` has a column of its own query, or a correlated subquery.
fn reads_column(expr: &Expr) -> bool {
    any_node(expr, |node| match node {
        Expr::ScalarSubquery(subquery) => !subquery.outer_ref_columns.is_empty(),
        _ => matches!(node, Expr::Column(_)),
    })
}

impl Typer {
    /// Converts the items of `value IN (list)` that read no column as PostgreSQL does: if there are several,
    /// they take the text type of `value`.
    pub(crate) fn convert_char_constants(&self, value: &Bound, list: &mut [Bound]) -> Result<()> {
        let constants = list.iter_mut().filter(|it| !reads_column(&it.expr)).collect_vec();
        if constants.len() > 1 && value.get_kind() == Kind::Text && !value.is_unknown() {
            for item in constants {
                *item = match value.get_char_type() {
                    Some(_) => item.clone().trim_spaces()?,
                    None if value.sql_type.modifier == Modifier::Varchar
                        && self.is_parameter_value(value) =>
                    {
                        continue;
                    }
                    None => item.clone().trim_char()?,
                };
            }
        }
        Ok(())
    }

    /// Converts a `char(n)` to text with its padding. Trino's and Spark's dialects have no such type, and
    /// get no padding.
    pub(crate) fn pad_char(&self, value: Bound) -> Result<Bound> {
        if let Modifier::CharEntries(char_types) = value.sql_type.modifier
            && self.dialect == Dialect::Postgres
        {
            let lengths = char_types.map(|it| it.and_then(|it| it.length).unwrap_or_default());
            let arguments = [value.expr].into_iter().chain(lengths.map(|it| lit(it.to_string())));
            return call_kernel(PAD_ENTRIES, arguments, &value.sql_type.data_type);
        }
        match value.get_char_type().map(|it| it.length) {
            None => Ok(value),
            Some(_) if self.dialect != Dialect::Postgres => value.trim_char(),
            Some(None) => Ok(value.with_modifier(Modifier::None)),
            Some(Some(length)) => map_scalars(value.trim_char()?, &|it| {
                call_kernel(PAD_SPACES, [it.expr, lit(length.to_string())], &TEXT)
            }),
        }
    }

    /// Parses a string literal that meets an array of `char(n)`, so that its elements can be trimmed.
    pub(super) fn parse_char_array(&self, value: Bound) -> Result<Bound> {
        if !value.is_unknown() || self.get_literal_text(&value).is_none() {
            return Ok(value);
        }
        Ok(self.convert_operand(value, create_list_type(TEXT))?.with_modifier(Modifier::Varchar))
    }

    /// Returns the text by which `value` is a value of `target`.
    pub(super) fn convert_to_char(&self, value: Bound, target: CharType) -> Result<Bound> {
        match value.get_char_type() {
            None if target.is_trimmed => value.trim_spaces(),
            _ if target.is_trimmed => value.trim_char(),
            Some(it) if it.length == target.length => Ok(value.with_modifier(Modifier::None)),
            _ => self.pad_char(value),
        }
    }

    /// Returns the text modifier of the values among which the aggregate or window function `call` selects.
    pub(crate) fn prepare_char_selection(
        &self,
        mut call: AggregateCall,
    ) -> Result<(AggregateCall, Option<Modifier>)> {
        let mut values = match (call.name, &mut call.arguments[..], &mut call.order_by[..]) {
            ("lag" | "lead", [value, _, default], _) => vec![value, default],
            ("mode" | "percentile_disc", _, [key]) => vec![&mut key.value],
            (name, [value, ..], _) if SELECTING_FUNCTIONS.contains(&name) => vec![value],
            _ => Vec::new(),
        };
        // `DISTINCT` compares the bytes of the values.
        let char_type =
            CharType::find_common(&values.iter().map(|it| &**it).collect_vec()).map(|it| {
                CharType { is_trimmed: it.is_trimmed || call.is_distinct, has_typmod: false, ..it }
            });
        if let Some(char_type) = char_type {
            for value in &mut values {
                **value = self.convert_to_char(value.clone(), char_type)?;
            }
        }
        // PostgreSQL's `min` and `max` take `text`.
        let is_varchar = !matches!(call.name, "max" | "min")
            && values.first().is_some_and(|it| it.sql_type.modifier == Modifier::Varchar);
        Ok((call, char_type.map(Modifier::Char).or(is_varchar.then_some(Modifier::Varchar))))
    }

    /// Removes the trailing spaces of the `operands` of a comparison, if one is a `char(n)`.
    pub(super) fn trim_compared_chars(&self, operands: Vec<Bound>) -> Result<Vec<Bound>> {
        let char_types = operands.iter().filter_map(Bound::get_char_type).collect_vec();
        let trims_text =
            self.dialect != Dialect::Postgres || char_types.iter().any(|it| it.is_foreign);
        let has_array = operands.iter().any(|it| it.get_kind() == Kind::Array);
        // PostgreSQL converts a `varchar` to `char(n)`, but a `char(n)` to `text`.
        let trim = |operand: Bound| match operand {
            _ if char_types.is_empty() || operand.get_char_type().is_some() => operand.trim_char(),
            _ if let Expr::Placeholder(placeholder) = &operand.expr => {
                self.record_varchar_parameter(placeholder, has_array);
                Ok(operand)
            }
            _ if has_array && operand.is_unknown() => self.parse_char_array(operand)?.trim_spaces(),
            _ if trims_text
                || operand.is_unknown()
                || operand.sql_type.modifier == Modifier::Varchar =>
            {
                operand.trim_spaces()
            }
            _ => Ok(operand),
        };
        operands.into_iter().map(trim).collect()
    }
}
