//! The extended query protocol: prepared statements, and binding them to portals.
//!
//! Describing a query costs a catalog lookup and a logical plan, so it happens only when the
//! client needs the answer before execution. The usual Parse, Bind, Describe, Execute sequence
//! plans once, and takes its row description from the result.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::scalar::ScalarValue;
use pgwire::api::Type;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::*;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{JSONB_PARAMETER_TYPE, LiteralParser, Query, Reattach, Statement};

use super::closing::Purpose;
use super::connection::Connection;
use super::cursors::SMALL_RESULT_BYTES;
use super::descriptions::Descriptions;
use super::parameters::{decode_parameter, get_planner_type, get_wire_type};
use super::portals::Portal;
use super::rows::describe_rows;
use super::stored_statement::StoredStatement;
use super::wire::{Failure, create_protocol_error};
use crate::Permit;
use crate::encoding::Format;
use crate::large_input::decode_input;
use crate::service::needs_values;
use crate::types::{get_arrow_type, get_parameter_type};

const MAX_STATEMENTS_PER_CONNECTION: usize = 10_000;

pub(super) struct PreparedStatement {
    /// `None` for the empty query.
    pub(super) statement: Option<Arc<StoredStatement>>,
    pub(super) purpose: Purpose,
    /// `None` where the client declared no type and none has been inferred yet. [`Type::UNKNOWN`]
    /// where the client is asked for text, which may also stand for JSON and so stays untyped.
    /// The client is also asked for text where [`Type::JSONB`] was inferred.
    pub(super) parameter_types: Vec<Option<Type>>,
    /// The descriptions by which the client may decode later executions.
    pub(super) descriptions: Descriptions,
    /// Whether a parameter occurs twice.
    has_repeats: bool,
    _permit: Option<Permit>,
}

impl Connection {
    pub(super) async fn prepare_statement(&mut self, parse: Parse) -> Result<(), Failure> {
        self.add_statement(parse.name.unwrap_or_default(), parse.query, parse.type_oids).await?;
        Ok(self.wire.write_message(ParseComplete::new())?)
    }

    pub(super) async fn add_statement(
        &mut self,
        name: String,
        sql: String,
        type_oids: Vec<u32>,
    ) -> Result<(), Failure> {
        let (kind, limit) = (ErrorKind::DuplicateStatement, MAX_STATEMENTS_PER_CONNECTION);
        reserve_name(&mut self.statements, &name, "prepared statement", kind, limit)?;
        let (statement, others) = self.parse_script(&sql).await?;
        if !others.is_empty() {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(ErrorKind::Syntax, message).into());
        }
        if statement.is_some() {
            self.transaction.check_statement(statement.as_ref())?;
        }
        let mut parameter_types: Vec<_> =
            type_oids.into_iter().map(find_declared_type).collect::<Result<_>>()?;
        let parameter_count = statement.as_ref().map_or(0, count_parameters);
        parameter_types.resize(parameter_count.max(parameter_types.len()), None);
        let query = statement.as_ref().and_then(Statement::get_query);
        let type_bytes = size_of_val(&parameter_types[..]);
        let prepared = PreparedStatement {
            has_repeats: query.is_some_and(Query::has_repeated_parameter),
            purpose: Purpose::from_sql(&sql),
            _permit: self.charge_entry("prepared statement", &name, type_bytes)?,
            statement: statement.map(|it| self.store_statement(&name, sql, it)).transpose()?,
            parameter_types,
            descriptions: Descriptions::default(),
        };
        self.statements.insert(name, prepared);
        Ok(())
    }

    pub(super) async fn bind_portal(&mut self, bind: Bind) -> Result<(), Failure> {
        let name = bind.portal_name.unwrap_or_default();
        let statement_name = bind.statement_name.unwrap_or_default();
        let statement = self.get_statement(&statement_name)?.statement.clone();
        self.transaction.check_statement(statement.as_ref().and_then(|it| it.parsed.as_ref()))?;
        self.reserve_portal_name(&name)?;

        let &mut PreparedStatement { parameter_types: ref types, has_repeats, .. } =
            self.get_statement(&statement_name)?;
        let (actual, expected) = (bind.parameters.len(), types.len());
        if actual != expected {
            let message = format!("Bind has {actual} parameters, but the statement has {expected}");
            return Err(create_protocol_error(message).into());
        }
        // The planner converts untyped text like a literal, but untyped bytes cannot be decoded, and
        // a parameter that occurs twice has one type.
        let formats = expand_formats(&bind.parameter_format_codes, actual)?;
        let has_untyped_bytes = (0..actual).any(|index| {
            formats[index] == Format::Binary
                && bind.parameters[index].is_some()
                && types[index].is_none()
        });
        if has_untyped_bytes || has_repeats && types.contains(&None) {
            match self.infer_types(&statement_name, !has_untyped_bytes).await {
                // A function may need a parameter's value, as `date_add` does its unit. Planning
                // with the values reports any other error again.
                Err(Failure::Statement(error)) if !has_untyped_bytes && needs_values(&error) => {}
                result => drop(result?),
            }
        }

        let parser = LiteralParser::new(self.transaction.get_session())?;
        let prepared = self.get_statement(&statement_name)?;
        let descriptions = prepared.descriptions;
        let (types, values) = (prepared.parameter_types.clone(), bind.parameters);
        let size_bytes = values.iter().flatten().map(|value| value.len()).sum();
        let decode = move |index: usize| {
            let (value_type, value) = (types[index].as_ref(), &values[index]);
            decode_parameter(index + 1, value_type, formats[index], value.as_deref(), &parser)
        };
        let parameters: Vec<_> =
            decode_input(size_bytes, move || (0..actual).map(decode).collect()).await?;
        let value_bytes = parameters.iter().map(ScalarValue::size).sum();
        let parameter_permit = match self.charge_entry("portal", &name, value_bytes) {
            // The unnamed portal is about to run, so it may count as part of its message.
            Err(_) if name.is_empty() && self.message_permit.is_some() => {
                self.message_permit.take()
            }
            permit => permit?,
        };
        let other_bytes = statement_name.len()
            + size_of_val(&bind.result_column_format_codes[..])
            + if name.is_empty() { 0 } else { SMALL_RESULT_BYTES };
        let portal = Portal {
            statement,
            descriptions,
            _permit: self.charge_entry("portal", &name, other_bytes)?,
            parameter_permit,
            statement_name: Some(statement_name),
            parameters,
            format_codes: bind.result_column_format_codes,
            ..Portal::default()
        };
        self.add_portal(name, portal);
        Ok(self.wire.write_message(BindComplete::new())?)
    }

    pub(super) async fn describe_target(&mut self, describe: Describe) -> Result<(), Failure> {
        let name = describe.name.unwrap_or_default();
        let (schema, formats) = match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => (self.describe_prepared(&name).await?, Vec::new()),
            TARGET_TYPE_BYTE_PORTAL => {
                let schema = self.describe_portal(&name).await?;
                let Some(schema) = schema else {
                    return Ok(self.wire.write_message(NoData::new())?);
                };
                self.transaction.check_statement(None)?;
                let codes = &self.get_portal(&name)?.format_codes;
                let formats = expand_formats(codes, schema.fields().len())?;
                (Some(schema), formats)
            }
            other => return Err(create_target_error(other).into()),
        };
        Ok(match schema {
            Some(schema) => self.wire.write_message(describe_rows(&schema, &formats)?),
            None => self.wire.write_message(NoData::new()),
        }?)
    }

    async fn describe_prepared(&mut self, name: &str) -> Result<Option<SchemaRef>, Failure> {
        let schema = self.infer_types(name, false).await?;
        let statement = self.get_statement(name)?.statement.clone();
        let schema = statement.and_then(|it| self.take_corrected_schema(&it)).or(schema);
        if schema.is_some() {
            self.transaction.check_statement(None)?;
        }
        let prepared = self.get_statement(name)?;
        prepared.descriptions.add_schema(schema.as_ref());
        let oids =
            prepared.parameter_types.iter().flatten().map(|it| get_wire_type(it).oid()).collect();
        self.wire.write_message(ParameterDescription::new(oids))?;
        Ok(schema)
    }

    /// Gives every parameter of a prepared statement a type, and returns the statement's columns.
    pub(super) async fn infer_types(
        &mut self,
        name: &str,
        allows_ambiguous_types: bool,
    ) -> Result<Option<SchemaRef>, Failure> {
        let prepared = self.get_statement(name)?;
        let declared: Vec<_> = (prepared.parameter_types.iter())
            .map(|declared| declared.as_ref().and_then(get_planner_type))
            .collect();
        let statement = match prepared.statement.clone() {
            Some(stored) => self.load_statement(&stored).await?,
            None => None,
        };
        let (inferred, schema) = match statement {
            Some(statement) => {
                self.describe_statement(&statement, &declared, allows_ambiguous_types).await?
            }
            None => (Vec::new(), None),
        };
        for (index, slot) in self.get_statement(name)?.parameter_types.iter_mut().enumerate() {
            let inferred = inferred.get(index).map(|data_type| match *data_type {
                JSONB_PARAMETER_TYPE => Type::JSONB,
                DataType::Utf8View => Type::VARCHAR,
                DataType::List(ref it) if *it.data_type() == DataType::Utf8View => {
                    Type::VARCHAR_ARRAY
                }
                _ => get_parameter_type(data_type),
            });
            slot.get_or_insert(inferred.filter(|it| *it != Type::TEXT).unwrap_or(Type::UNKNOWN));
        }
        Ok(schema)
    }

    pub(super) fn close_target(&mut self, close: Close) -> Result<(), Failure> {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&name)),
            TARGET_TYPE_BYTE_PORTAL => drop(self.portals.remove(&name)),
            other => return Err(create_target_error(other).into()),
        }
        Ok(self.wire.write_message(CloseComplete::new())?)
    }

    /// Runs `DEALLOCATE` and returns its command tag.
    pub(super) fn deallocate_statements(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            self.statements.retain(|name, _| name.is_empty());
            return Ok("DEALLOCATE ALL");
        };
        self.get_statement(name)?;
        self.statements.remove(name);
        Ok("DEALLOCATE")
    }

    pub(super) fn get_statement(&mut self, name: &str) -> Result<&mut PreparedStatement> {
        self.statements.get_mut(name).ok_or_else(|| {
            let message = format!("prepared statement {name:?} does not exist");
            Error::new(ErrorKind::UndefinedStatement, message)
        })
    }
}

/// Checks that `name` may be added to `entries`. The unnamed entry is replaced.
pub(super) fn reserve_name<T>(
    entries: &mut HashMap<String, T>,
    name: &str,
    noun: &str,
    duplicate_kind: ErrorKind,
    limit: usize,
) -> Result<()> {
    if name.is_empty() {
        entries.remove(name);
    } else if entries.contains_key(name) {
        return Err(Error::new(duplicate_kind, format!("{noun} {name:?} already exists")));
    } else if entries.len() >= limit {
        let message = format!("the connection has reached its limit of {limit} {noun}s");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(())
}

fn count_parameters(statement: &Statement) -> usize {
    match statement {
        Statement::Reattach(Reattach::Parameter) => 1,
        _ => statement.get_query().map_or(0, Query::get_parameter_count),
    }
}

fn find_declared_type(oid: u32) -> Result<Option<Type>> {
    match Type::from_oid(oid) {
        Some(declared) if get_arrow_type(&declared).is_some() => Ok(Some(declared)),
        _ if oid == 0 || oid == Type::UNKNOWN.oid() => Ok(None),
        _ => {
            let message = format!("parameters of the type with OID {oid} are not supported");
            Err(Error::new(ErrorKind::Unsupported, message))
        }
    }
}

/// No code means text, and one code applies to all `count` values.
pub(super) fn expand_formats(codes: &[i16], count: usize) -> Result<Vec<Format>> {
    let decode = |code: &i16| match code {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        _ => Err(create_protocol_error(format!("format code {code} is neither 0 nor 1"))),
    };
    match codes {
        [] => Ok(vec![Format::Text; count]),
        [code] => Ok(vec![decode(code)?; count]),
        _ if codes.len() == count => codes.iter().map(decode).collect(),
        _ => Err(create_protocol_error(format!("{} format codes for {count} values", codes.len()))),
    }
}

fn create_target_error(target_type: u8) -> Error {
    create_protocol_error(format!("target type {:?} is neither S nor P", char::from(target_type)))
}
