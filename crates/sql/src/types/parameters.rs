//! The values and the inferred types of `$n`. The first use of a parameter decides its type.

use std::cell::{OnceCell, RefCell};

use arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, Operator, lit};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind};
use shoal_functions::error::wrap_error;
use shoal_functions::json::binary::NORMALIZE;

use super::{Bound, JSONB, Kind, Modifier, SqlType, TEXT, Typer, call_kernel, create_list_type};

/// Returns the type of a parameter that its client declared as `text[]`. Any other array of strings is `varchar[]`.
pub fn create_text_array_parameter_type() -> DataType {
    DataType::List(Field::new("text", DataType::Utf8, true).into())
}

/// Returns the type of a parameter that its client declared as `text`. A `Utf8View` parameter is `varchar`.
pub fn create_text_parameter_type() -> DataType {
    DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into())
}

#[derive(Debug, Default)]
pub(super) struct Parameters {
    /// A parameter without a declared type is `None` until its first use sets a typed NULL.
    values: RefCell<Vec<Option<ScalarValue>>>,
    /// For each parameter of a described statement, whether its type is inferred.
    inferred_flags: Vec<bool>,
    is_describing: bool,
    ambiguity_error: OnceCell<Error>,
}

impl Parameters {
    pub(super) fn from_values(values: &[ScalarValue]) -> Self {
        Self { values: values.iter().cloned().map(Some).collect_vec().into(), ..Self::default() }
    }

    pub(super) fn from_types(types: &[Option<DataType>]) -> Result<Self> {
        let values = types.iter().map(|it| it.as_ref().map(ScalarValue::try_from).transpose());
        Ok(Self {
            values: RefCell::new(values.try_collect()?),
            inferred_flags: types.iter().map(Option::is_none).collect(),
            is_describing: true,
            ambiguity_error: OnceCell::new(),
        })
    }
}

impl Typer {
    /// Returns the value of the parameter `name`, or a placeholder while its type is unknown.
    pub(super) fn bind_parameter(&self, name: &str) -> Result<Bound> {
        let values = self.parameters.values.borrow();
        let Some((index, value)) = parse_index(name).and_then(|it| Some((it, values.get(it)?)))
        else {
            return Err(wrap_error(ErrorKind::Syntax, format!("there is no parameter {name}")));
        };
        let bound = match value {
            None => {
                let expr = Expr::Placeholder(Placeholder { id: name.to_owned(), field: None });
                Bound { expr, sql_type: SqlType::UNKNOWN }
            }
            // A client sends the text. A constant of a catalog query is already encoded.
            Some(value) if value.data_type() == JSONB && !self.is_in_catalog_query => {
                call_kernel(NORMALIZE, [lit(value.cast_to(&TEXT)?)], &JSONB)?
            }
            Some(value @ ScalarValue::Dictionary(..)) => {
                Bound::from_value(convert_text_parameter(value))
            }
            Some(value @ ScalarValue::Utf8View(_)) => {
                Bound::from_value(value.clone()).with_modifier(Modifier::Varchar)
            }
            Some(value) if value.data_type() == create_text_array_parameter_type() => {
                Bound::from_value(value.cast_to(&create_list_type(DataType::Utf8))?)
            }
            Some(value @ ScalarValue::List(_)) => {
                Bound::from_value(value.clone()).with_text_modifier(Some(Modifier::Varchar))
            }
            Some(value) => Bound::from_value(value.clone()),
        };
        Ok(match self.parameters.inferred_flags.get(index) {
            Some(true) if !bound.is_unknown() => {
                bound.with_modifier(Modifier::InferredParameter(index))
            }
            _ => bound,
        })
    }

    /// Returns whether the parameters are only NULLs that stand for their types.
    pub(crate) fn is_describing(&self) -> bool {
        self.parameters.is_describing
    }

    pub(super) fn is_parameter_value(&self, value: &Bound) -> bool {
        let Some(literal) = value.expr.as_literal() else { return false };
        self.parameters.values.borrow().iter().flatten().any(|it| match it {
            ScalarValue::Dictionary(..) => {
                literal.data_type() == TEXT && it.try_as_str() == literal.try_as_str()
            }
            ScalarValue::List(_) if it.data_type() == create_text_array_parameter_type() => {
                it.cast_to(&create_list_type(DataType::Utf8)).is_ok_and(|it| it == *literal)
            }
            _ => it == literal,
        })
    }

    /// For a parameter beside a `char(n)`. A client may declare the type that it is told, and as `text` the
    /// value's trailing spaces would count.
    pub(super) fn record_varchar_parameter(&self, placeholder: &Placeholder, is_array: bool) {
        if let Some(index) = parse_index(&placeholder.id) {
            self.parameters.values.borrow_mut()[index].get_or_insert(match is_array {
                true => ScalarValue::new_null_list(TEXT, true, 1),
                false => ScalarValue::Utf8View(None),
            });
        }
    }

    /// Text stays as untyped as a string literal, so that a later use can convert it.
    pub(super) fn record_parameter_type(
        &self,
        placeholder: &Placeholder,
        target: &DataType,
    ) -> Result<()> {
        let null =
            ScalarValue::try_from(if target.is_string() { &DataType::Utf8 } else { target })?;
        if let Some(index) = parse_index(&placeholder.id) {
            self.parameters.values.borrow_mut()[index].get_or_insert(null);
        }
        Ok(())
    }

    /// Makes each inferred parameter among `operands` untyped if another operand is text.
    pub(super) fn resolve_type_conflicts(&self, operands: &mut [Bound]) {
        if !self.parameters.is_describing || !operands.iter().any(|it| it.get_kind() == Kind::Text)
        {
            return;
        }
        for operand in operands {
            if let Modifier::InferredParameter(index) = operand.sql_type.modifier {
                self.parameters.values.borrow_mut()[index] = Some(ScalarValue::Utf8(None));
                *operand = Bound::from_value(ScalarValue::Utf8(None));
            }
        }
    }

    /// Converts `operand` to `integer`, because the other operands of `operator` are untyped too.
    pub(super) fn assume_integer(&self, operator: Operator, operand: Bound) -> Result<Bound> {
        if let Expr::Placeholder(Placeholder { id, .. }) = &operand.expr {
            let message = format!(
                "operator {operator} does not decide the type of parameter {id}; add a cast"
            );
            self.parameters
                .ambiguity_error
                .get_or_init(|| Error::new(ErrorKind::UndefinedFunction, message));
        }
        self.convert_operand(operand, DataType::Int32)
    }

    /// Returns the error for the first parameter whose type was only assumed.
    pub(crate) fn get_ambiguity_error(&self) -> Option<Error> {
        self.parameters.ambiguity_error.get().cloned()
    }

    /// Returns the type of each parameter after binding. It is text where nothing decides.
    pub(crate) fn infer_parameter_types(&self) -> Vec<DataType> {
        let values = self.parameters.values.borrow();
        values.iter().map(|it| it.as_ref().map_or(DataType::Utf8, ScalarValue::data_type)).collect()
    }
}

fn convert_text_parameter(value: &ScalarValue) -> ScalarValue {
    ScalarValue::Utf8View(value.try_as_str().flatten().map(str::to_owned))
}

fn parse_index(name: &str) -> Option<usize> {
    name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}
