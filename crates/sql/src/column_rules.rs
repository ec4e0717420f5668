//! The properties of a table's column that its Arrow type lacks. Both are in its field's metadata.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, Fields};
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo, SelectItem};
use serde::{Deserialize, Serialize};
use shoal_functions::decimals::ARROW_SCALE_KEY;

use crate::types::{FIELD_ID_KEY, Kind, MAX_TIME_PRECISION, NUMERIC, get_element_name};

/// The metadata key of the value of a column that a write omits, as the text of a string literal.
pub const WRITE_DEFAULT_KEY: &str = "shoal.write_default";
/// The property of an Iceberg table that has the [`ColumnRule`] of each field ID, as a JSON object.
pub const COLUMN_RULES_PROPERTY: &str = "shoal.column-rules";
/// Followed by a sequence number, the property with the replaced rules of the snapshots up to that one.
pub const EARLIER_RULES_PREFIX: &str = "shoal.column-rules.until-";
pub(crate) const COLUMN_RULE_KEY: &str = "shoal.column_rule";

/// The part of a declared type that Iceberg cannot store. That of an array applies to its elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ColumnRule {
    /// `time(p)` or `timestamp(p)`.
    TimePrecision(u64),
    /// `char(n)`. Shoal stores a value without its trailing spaces. With the length 0, which
    /// stands for none, it stores them.
    CharLength(u64),
    /// `numeric` without a precision, declared or computed. Its stored scale was not the user's choice.
    UnconstrainedNumeric,
    /// Whether the query of a new table fixes the scale of a `numeric`, as a cast to `numeric(p, s)`
    /// does. No Iceberg table stores this rule.
    FixedScale(bool),
    /// `json`, which is stored as text.
    Json,
    /// `jsonb`, which is stored as text. Its binary format begins with a version byte.
    Jsonb,
    /// `varchar`, whose trailing spaces a comparison with `char(n)` ignores.
    Varchar,
}

impl ColumnRule {
    /// Returns the rule in the metadata of `field`.
    pub fn from_field(field: &Field) -> Option<Self> {
        serde_json::from_str(field.metadata().get(COLUMN_RULE_KEY)?).ok()
    }

    /// Returns `field` with this rule, unless the rule is for another type.
    pub fn attach_to(self, mut field: Field) -> Field {
        let mut scalar_type = field.data_type();
        while let DataType::List(element) = scalar_type {
            scalar_type = element.data_type();
        }
        let kind = Kind::from_type(scalar_type);
        let is_applicable = match self {
            Self::TimePrecision(precision) => {
                precision < MAX_TIME_PRECISION
                    && matches!(
                        kind,
                        Kind::Interval | Kind::Time | Kind::Timestamp | Kind::TimestampTz
                    )
            }
            Self::CharLength(_) | Self::Json | Self::Jsonb => kind == Kind::Text,
            Self::Varchar => kind == Kind::Text && !field.data_type().is_nested(),
            Self::UnconstrainedNumeric | Self::FixedScale(_) => kind.is_numeric(),
        };
        if is_applicable {
            field.metadata_mut().insert(COLUMN_RULE_KEY.to_owned(), self.encode());
        }
        field
    }

    /// Returns the value of [`COLUMN_RULE_KEY`].
    pub(crate) fn encode(self) -> String {
        serde_json::to_string(&self).expect("a rule has no map")
    }

    /// Attaches to `fields` those rules of `property`, a [`COLUMN_RULES_PROPERTY`], that `is_needed` accepts.
    pub fn attach_all(fields: &Fields, property: &str, is_needed: impl Fn(Self) -> bool) -> Fields {
        let rules: BTreeMap<String, Self> = serde_json::from_str(property).unwrap_or_default();
        let attach = |field: &Field| {
            let rule = field.metadata().get(FIELD_ID_KEY).and_then(|id| rules.get(id));
            rule.filter(|it| is_needed(**it))
                .map_or(field.clone(), |it| it.attach_to(field.clone()))
        };
        fields.iter().map(|field| attach(field)).collect()
    }

    /// Returns whether the rule is for a `numeric` without a precision.
    pub fn is_numeric(self) -> bool {
        self == Self::UnconstrainedNumeric
    }

    /// Returns whether the rule is for `char(n)` or `varchar`, and so decides how values are compared.
    pub fn is_text_type(self) -> bool {
        matches!(self, Self::CharLength(_) | Self::Varchar)
    }

    /// Returns `field` with the type that a written value must have. A `numeric` is not yet rounded.
    pub fn convert_to_input(field: &Field) -> Field {
        fn replace_decimal(field: &Field) -> Field {
            let mut field = field.clone();
            let data_type = match field.data_type().clone() {
                DataType::List(element) => DataType::List(replace_decimal(&element).into()),
                // A transaction creates its table from such fields.
                DataType::Decimal128(_, scale) => {
                    field.metadata_mut().insert(ARROW_SCALE_KEY.to_owned(), scale.to_string());
                    NUMERIC
                }
                other => other,
            };
            field.with_data_type(data_type)
        }
        match Self::from_field(field).is_some_and(Self::is_numeric) {
            true => replace_decimal(field),
            false => field.clone(),
        }
    }

    /// Returns the rule of a cast to `name`. A column definition is a cast of NULL.
    pub(crate) fn from_cast(name: &ast::DataType, is_null: bool) -> Self {
        let rule = Self::from_type_name(name).filter(|rule| is_null || !rule.is_numeric());
        rule.unwrap_or(Self::FixedScale(false))
    }

    pub(crate) fn from_type_name(name: &ast::DataType) -> Option<Self> {
        use ast::DataType as Name;
        match name {
            _ if let Some(name) = get_element_name(name) => Self::from_type_name(name),
            Name::Interval { precision, .. }
            | Name::Time(precision, _)
            | Name::Timestamp(precision, _) => precision.map(Self::TimePrecision),
            Name::Numeric(digits) | Name::Decimal(digits) | Name::Dec(digits) => {
                Some(if *digits == ExactNumberInfo::None {
                    Self::UnconstrainedNumeric
                } else {
                    Self::FixedScale(true)
                })
            }
            Name::JSON => Some(Self::Json),
            Name::JSONB => Some(Self::Jsonb),
            Name::Varchar(_) | Name::CharVarying(_) | Name::CharacterVarying(_) => {
                Some(Self::Varchar)
            }
            _ => None,
        }
    }
}

/// Returns the expressions of the select list before its first wildcard, whose column count is unknown.
pub(crate) fn list_leading_exprs(select: &ast::Select) -> impl Iterator<Item = &ast::Expr> {
    select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            crate::parse::get_expanded_row(expr).is_none().then_some(expr)
        }
        _ => None,
    })
}
