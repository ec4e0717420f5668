//! Explicit casts, and the implicit ones that give several expressions a common type.

use std::rc::Rc;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::{
    Compiler, Expression, ExpressionKind, Frame, Position, Relation, create_unsupported_error,
    evaluate_all,
};
use crate::types::needs_array_quotes;
use crate::value::{Column, JSON_TYPE, SqlType, Value, reserve_copies};

/// The frame level of a value that is being converted. No `SELECT` has it.
pub(super) const OPERAND_LEVEL: usize = usize::MAX - 1;

type Conversion = Box<dyn Fn(&Value) -> Result<Value>>;

impl Compiler {
    pub(super) fn cast_operand(
        &mut self,
        operand: Expression,
        target: &SqlType,
    ) -> Result<Expression> {
        use SqlType::*;
        if let ExpressionKind::Parameter(index) = operand.kind {
            self.parameters[index].sql_type = target.clone();
            return Ok(Expression::from_value(target.clone(), Value::Null));
        }
        let source = operand.sql_type.clone();
        if source == *target
            || operand.get_constant().is_some_and(Value::is_null)
            || source.is_text() && target.is_text()
            || source.is_integer()
                && target.is_integer()
                && rank_integer(&source) <= rank_integer(target)
        {
            return Ok(Expression { sql_type: target.clone(), ..operand });
        }
        let (context, result_type) = (self.context.clone(), target.clone());
        let convert = |operand, function: Conversion| {
            let function = move |values: &[Value]| {
                reserve_copies(values)?;
                function(&values[0])
            };
            Ok(Expression::from_strict_call(target.clone(), vec![operand], function))
        };
        match (&source, target) {
            (&OidAlias(kind), _) if target.is_text() => convert(
                operand,
                Box::new(move |oid| {
                    Ok(context.format_object(kind, oid.as_integer().unwrap_or_default())?.into())
                }),
            ),
            (_, &OidAlias(kind)) if source.is_text() => convert(
                operand,
                Box::new(move |name| {
                    Ok(context.resolve_object(kind, name.as_text().unwrap_or_default())?.into())
                }),
            ),
            (Record(fields), Json | Text) => {
                let names = fields.iter().map(|field| field.name.clone()).collect_vec();
                convert(operand, Box::new(move |record| Ok(format_record(&names, record).into())))
            }
            (Array(source_element), Array(target_element)) => {
                let element = self.cast_operand(read_operand(0, source_element), target_element)?;
                let convert_element = move |value: &Value| {
                    element.evaluate(
                        &Frame::ROOT.create_child(OPERAND_LEVEL, &[Some([value.clone()].into())]),
                    )
                };
                convert(
                    operand,
                    Box::new(move |array| {
                        array.as_array().unwrap_or_default().iter().map(&convert_element).collect()
                    }),
                )
            }
            (Array(_), Text) => {
                let strings = self.cast_operand(operand, &Text.to_array())?;
                convert(
                    strings,
                    Box::new(|array| {
                        // Escapes may double the text, of which formatting makes several copies.
                        reserve_copies([array; 3])?;
                        Ok(format_array(array).into())
                    }),
                )
            }
            // A column of a set operand, such as `NULL`. Only constant text is parsed as an array.
            (Unknown, Array(_)) if operand.get_constant().is_none() => {
                let error =
                    create_unsupported_error("an array literal without a cast in a set operation");
                convert(operand, Box::new(move |_| Err(error.clone())))
            }
            (_, Array(_)) if source.is_text() => {
                let strings = self.delegate_template("CAST(x AS text[])", vec![operand])?;
                self.cast_operand(strings, target)
            }
            (_, Other(data_type)) if !source.is_text() && data_type.is_nested() => {
                let data_type = data_type.clone();
                convert(operand, Box::new(move |it| Value::from_scalar(it.to_scalar(&data_type)?)))
            }
            (Record(_), _) | (_, Record(_)) => Err(create_mismatch_error(&source, target)),
            _ => {
                let operand = match source {
                    OidAlias(_) => Expression { sql_type: Oid, ..operand },
                    _ => operand,
                };
                let name = match target {
                    Oid | OidAlias(_) => BigInt.format_name(),
                    Char | Json => Text.format_name(),
                    Other(data_type) if *data_type == JSON_TYPE => "jsonb".to_owned(),
                    Other(DataType::FixedSizeBinary(16)) => "uuid".to_owned(),
                    _ => target.format_name(),
                };
                let cast = self.delegate_template(&format!("CAST(x AS {name})"), vec![operand])?;
                match target {
                    // Several Arrow types have one name.
                    Other(data_type) if cast.sql_type != *target => {
                        let data_type = data_type.clone();
                        convert(
                            cast,
                            Box::new(move |it| Value::from_scalar(it.to_scalar(&data_type)?)),
                        )
                    }
                    _ => Ok(Expression { sql_type: result_type, ..cast }),
                }
            }
        }
    }

    /// Makes `operand` `jsonb` in its later uses, if it is a parameter that has no type yet.
    pub(super) fn infer_jsonb_parameter(&mut self, operand: &ast::Expr) -> Result<()> {
        if let ast::Expr::Nested(inner) = operand {
            return self.infer_jsonb_parameter(inner);
        }
        if matches!(operand, ast::Expr::Value(_))
            && let Expression { sql_type: SqlType::Unknown, kind: ExpressionKind::Parameter(index) } =
                self.compile_expression(operand)?
        {
            self.parameters[index] = self.parse_jsonb(Value::Null)?;
        }
        Ok(())
    }

    pub(super) fn parse_jsonb(&mut self, text: Value) -> Result<Expression> {
        self.delegate_template(
            "CAST(x AS jsonb)",
            vec![Expression::from_value(SqlType::Text, text)],
        )
    }

    /// Casts `operands` to their common type, and returns it too.
    pub(super) fn unify_types(
        &mut self,
        operands: Vec<Expression>,
    ) -> Result<(Vec<Expression>, SqlType)> {
        self.unify_with(operands, |compiler, types| compiler.find_common_type(types))
    }

    /// Casts `operands` to the type in which they are compared.
    pub(super) fn unify_comparands(
        &mut self,
        operands: Vec<Expression>,
    ) -> Result<Vec<Expression>> {
        Ok(self.unify_with(operands, |compiler, types| compiler.find_comparison_type(types))?.0)
    }

    fn unify_with(
        &mut self,
        mut operands: Vec<Expression>,
        find_type: fn(&mut Self, &[SqlType]) -> Result<SqlType>,
    ) -> Result<(Vec<Expression>, SqlType)> {
        let list_types =
            |all: &[Expression]| all.iter().map(|it| it.sql_type.clone()).collect_vec();
        let mut common = find_type(self, &list_types(&operands))?;
        // A string such as '1.005' must keep its own scale, not be rounded to another operand's.
        if matches!(&common, SqlType::Other(data_type) if data_type.is_decimal()) {
            for operand in operands.iter_mut().filter(|it| it.sql_type == SqlType::Unknown) {
                if operand.get_constant().and_then(Value::as_text).is_some() {
                    *operand =
                        self.delegate_template("CAST(x AS numeric)", vec![operand.clone()])?;
                }
            }
            common = find_type(self, &list_types(&operands))?;
        }
        let operands = operands.into_iter().map(|operand| self.cast_operand(operand, &common));
        Ok((operands.try_collect()?, common))
    }

    /// Returns the type to which all of `types` convert implicitly. It is text if all are unknown.
    pub(super) fn find_common_type(&mut self, types: &[SqlType]) -> Result<SqlType> {
        let common = types.iter().try_fold(SqlType::Unknown, |it, next| self.widen_type(&it, next));
        Ok(common?.resolve_unknown())
    }

    /// As [`Self::find_common_type`], but a `real` is compared with another number as a `float8`.
    pub(super) fn find_comparison_type(&mut self, types: &[SqlType]) -> Result<SqlType> {
        let common = self.find_common_type(types)?;
        let is_mixed = types.iter().any(|it| *it != common && *it != SqlType::Unknown);
        match common.get_other_type() {
            Some(data_type) if data_type.is_nested() => {
                Err(create_unsupported_error("a comparison of rows or maps"))
            }
            _ if is_mixed && common == SqlType::Other(DataType::Float32) => {
                Ok(SqlType::Other(DataType::Float64))
            }
            _ => Ok(common),
        }
    }

    fn widen_type(&mut self, left: &SqlType, right: &SqlType) -> Result<SqlType> {
        use SqlType::*;
        Ok(match (left, right) {
            (Unknown, other) | (other, Unknown) => other.clone(),
            _ if left == right => left.clone(),
            _ if left.is_text() && right.is_text() => Text,
            // JDBC declares every string parameter, and relies on the implicit cast to `regclass`.
            (alias @ OidAlias(_), Text) | (Text, alias @ OidAlias(_)) => alias.clone(),
            _ if left.is_integer() && right.is_integer() => {
                std::cmp::max_by_key(left, right, |it| rank_integer(it)).clone()
            }
            (Array(left), Array(right)) => self.widen_type(left, right)?.to_array(),
            (Other(DataType::LargeUtf8), Text) | (Text, Other(DataType::LargeUtf8)) => Text,
            (Other(_), other) | (other, Other(_)) if !other.is_text() => {
                let operands = vec![read_operand(0, left), read_operand(1, right)];
                self.delegate_template("coalesce(x, y)", operands)?.sql_type
            }
            _ => return Err(create_mismatch_error(left, right)),
        })
    }

    /// Casts the columns of `relation` to `types`.
    pub(super) fn cast_columns(
        &mut self,
        relation: Relation,
        types: &[SqlType],
    ) -> Result<Relation> {
        if relation.columns.iter().map(|column| &column.sql_type).eq(types) {
            return Ok(relation);
        }
        let (mut columns, mut casts) = (Vec::new(), Vec::new());
        for (index, (column, sql_type)) in relation.columns.into_iter().zip(types).enumerate() {
            casts.push(self.cast_operand(read_operand(index, &column.sql_type), sql_type)?);
            columns.push(Column { name: column.name, sql_type: sql_type.clone() });
        }
        Ok(Relation::new(columns, move |frame| {
            let convert_row = |row: &Rc<[Value]>| {
                let slots = [Some(row.clone())];
                Ok(evaluate_all(&casts, &Frame::ROOT.create_child(OPERAND_LEVEL, &slots))?.into())
            };
            (relation.produce_rows)(frame)?.iter().map(convert_row).collect()
        }))
    }
}

/// Returns whether `data_type` is `name` or an array of it.
pub(super) fn is_name_type(data_type: &ast::DataType) -> bool {
    let type_name = data_type.to_string().to_lowercase();
    matches!(type_name.split('[').next(), Some("name" | "pg_catalog.name"))
}

/// Cuts text, or each element of an array of text, to the whole characters that fit in a `name`.
pub(super) fn truncate_names(operand: Expression) -> Expression {
    fn truncate_value(value: &Value) -> Value {
        const MAX_NAME_BYTES: usize = 63;
        match value {
            Value::Text(text) => text[..text.floor_char_boundary(MAX_NAME_BYTES)].into(),
            Value::Array(elements) => elements.iter().map(truncate_value).collect(),
            _ => value.clone(),
        }
    }
    let sql_type = operand.sql_type.clone();
    match operand.get_constant() {
        Some(value) => Expression::from_value(sql_type, truncate_value(value)),
        None => Expression::from_call(sql_type, vec![operand], |values| {
            reserve_copies(values).map(|()| truncate_value(&values[0]))
        }),
    }
}

/// Returns an array of strings in PostgreSQL's text format.
fn format_array(array: &Value) -> String {
    let mut elements = array.as_array().unwrap_or_default().iter().map(|it| match it.as_text() {
        None => "NULL".to_owned(),
        Some(text) if needs_array_quotes(text.as_bytes()) => {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        }
        Some(text) => text.to_owned(),
    });
    format!("{{{}}}", elements.join(","))
}

/// Returns a record as a JSON object.
fn format_record(names: &[String], record: &Value) -> String {
    let members = names.iter().zip(record.as_array().unwrap_or_default());
    let mut members =
        members.map(|(name, it)| format!("{}:{}", Value::from(name).to_json(), it.to_json()));
    format!("{{{}}}", members.join(","))
}

pub(super) fn read_operand(index: usize, sql_type: &SqlType) -> Expression {
    let position = Position { level: OPERAND_LEVEL, slot: 0, index };
    Expression { sql_type: sql_type.clone(), kind: ExpressionKind::Column(position) }
}

/// An integer converts to a type of the same or a higher rank without a range check.
fn rank_integer(sql_type: &SqlType) -> u8 {
    match sql_type {
        SqlType::SmallInt => 0,
        SqlType::Integer => 1,
        SqlType::BigInt => 2,
        _ => 3,
    }
}

fn create_mismatch_error(left: &SqlType, right: &SqlType) -> Error {
    let message = format!("types {} and {} do not match", left.format_name(), right.format_name());
    Error::new(ErrorKind::InvalidQuery, message)
}
