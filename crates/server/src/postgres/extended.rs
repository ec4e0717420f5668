//! The extended query protocol: prepared statements and portals.
//!
//! Describing a query costs a catalog lookup and a logical plan, so it happens only when the
//! client needs the answer before execution. The usual Parse, Bind, Describe, Execute sequence
//! plans once, and takes its row description from the result.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::scalar::ScalarValue;
use pgwire::api::Type;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::*;
use pgwire::messages::response::EmptyQueryResponse;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{Query, Reattach, Statement};

use super::connection::{Connection, format_row_tag};
use super::parameters::decode_parameter;
use super::rows::{RowCursor, describe_rows};
use super::statements::Outcome;
use super::wire::{Failure, RESULT_TYPE_CHANGED, create_protocol_error};
use crate::encoding::Format;
use crate::types::{get_arrow_type, get_column_type, get_parameter_type};

const MAX_STATEMENTS_PER_CONNECTION: usize = 10_000;
/// A suspended portal holds a batch of its result.
pub(super) const MAX_PORTALS_PER_CONNECTION: usize = 256;

pub(super) struct PreparedStatement {
    /// `None` for the empty query.
    statement: Option<Statement>,
    /// `None` where the client declared no type and none has been inferred yet.
    parameter_types: Vec<Option<Type>>,
    /// The columns that the client was last told. It may decode later executions by them.
    described_schema: Option<SchemaRef>,
}

pub(super) struct Portal {
    statement_name: String,
    statement: Option<Statement>,
    parameters: Vec<ScalarValue>,
    format_codes: Vec<i16>,
    described_schema: Option<SchemaRef>,
    /// Present once a statement that returns rows has run.
    cursor: Option<RowCursor>,
}

impl Connection {
    pub(super) fn prepare_statement(&mut self, parse: Parse) -> Result<(), Failure> {
        let name = parse.name.unwrap_or_default();
        let (kind, limit) = (ErrorKind::DuplicateStatement, MAX_STATEMENTS_PER_CONNECTION);
        reserve_name(&mut self.statements, &name, "prepared statement", kind, limit)?;
        let mut statements = shoal_sql::parse(&parse.query)?;
        let statement = statements.pop();
        if !statements.is_empty() {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(ErrorKind::Syntax, message).into());
        }
        let mut parameter_types: Vec<_> =
            parse.type_oids.into_iter().map(find_declared_type).collect::<Result<_>>()?;
        let parameter_count = statement.as_ref().map_or(0, count_parameters);
        parameter_types.resize(parameter_count.max(parameter_types.len()), None);
        let prepared = PreparedStatement { statement, parameter_types, described_schema: None };
        self.statements.insert(name, prepared);
        Ok(self.wire.write_message(ParseComplete::new())?)
    }

    pub(super) async fn bind_portal(&mut self, bind: Bind) -> Result<(), Failure> {
        let name = bind.portal_name.unwrap_or_default();
        let statement_name = bind.statement_name.unwrap_or_default();
        let (kind, limit) = (ErrorKind::DuplicatePortal, MAX_PORTALS_PER_CONNECTION);
        reserve_name(&mut self.portals, &name, "portal", kind, limit)?;

        let types = &self.get_statement(&statement_name)?.parameter_types;
        let (actual, expected) = (bind.parameters.len(), types.len());
        if actual != expected {
            let message = format!("Bind has {actual} parameters, but the statement has {expected}");
            return Err(create_protocol_error(message).into());
        }
        // The planner converts untyped text like a literal, but untyped bytes cannot be decoded.
        let formats = expand_formats(&bind.parameter_format_codes, actual)?;
        if (0..actual).any(|index| {
            let is_binary = formats[index] == Format::Binary && bind.parameters[index].is_some();
            is_binary && types[index].is_none()
        }) {
            self.infer_types(&statement_name).await?;
        }

        let zone = self.get_time_zone()?;
        let prepared = self.get_statement(&statement_name)?;
        let parameters = (bind.parameters.iter().enumerate())
            .map(|(index, value)| {
                let parameter_type =
                    prepared.parameter_types[index].as_ref().unwrap_or(&Type::TEXT);
                decode_parameter(index + 1, parameter_type, formats[index], value.as_deref(), zone)
            })
            .collect::<Result<_>>()?;
        let portal = Portal {
            statement: prepared.statement.clone(),
            described_schema: prepared.described_schema.clone(),
            statement_name,
            parameters,
            format_codes: bind.result_column_format_codes,
            cursor: None,
        };
        self.portals.insert(name, portal);
        Ok(self.wire.write_message(BindComplete::new())?)
    }

    pub(super) async fn describe_target(&mut self, describe: Describe) -> Result<(), Failure> {
        let name = describe.name.unwrap_or_default();
        let (schema, formats) = match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => (self.describe_prepared(&name).await?, Vec::new()),
            TARGET_TYPE_BYTE_PORTAL if let Some(cursor) = self.cursors.get(&name) => {
                (Some(cursor.schema.clone()), Vec::new())
            }
            TARGET_TYPE_BYTE_PORTAL => {
                let mut portal = self.take_portal(&name)?;
                let schema = self.describe_portal(&mut portal).await?;
                let column_count = schema.as_ref().map_or(0, |schema| schema.fields().len());
                let formats = expand_formats(&portal.format_codes, column_count)?;
                self.portals.insert(name, portal);
                (schema, formats)
            }
            other => return Err(create_target_error(other).into()),
        };
        Ok(match schema {
            Some(schema) => self.wire.write_message(describe_rows(&schema, &formats)?),
            None => self.wire.write_message(NoData::new()),
        }?)
    }

    async fn describe_prepared(&mut self, name: &str) -> Result<Option<SchemaRef>, Failure> {
        let schema = self.infer_types(name).await?;
        let prepared = self.get_statement(name)?;
        prepared.described_schema = schema.clone();
        let oids = prepared.parameter_types.iter().flatten().map(Type::oid).collect();
        self.wire.write_message(ParameterDescription::new(oids))?;
        Ok(schema)
    }

    /// Gives every parameter of a prepared statement a type, and returns the statement's columns.
    async fn infer_types(&mut self, name: &str) -> Result<Option<SchemaRef>, Failure> {
        let prepared = self.get_statement(name)?;
        let declared: Vec<_> = (prepared.parameter_types.iter())
            .map(|declared| declared.as_ref().and_then(get_arrow_type))
            .collect();
        let (inferred, schema) = match prepared.statement.clone() {
            Some(statement) => self.describe_statement(&statement, &declared).await?,
            None => (Vec::new(), None),
        };
        for (index, slot) in self.get_statement(name)?.parameter_types.iter_mut().enumerate() {
            slot.get_or_insert_with(|| inferred.get(index).map_or(Type::TEXT, get_parameter_type));
        }
        Ok(schema)
    }

    async fn describe_portal(&mut self, portal: &mut Portal) -> Result<Option<SchemaRef>, Failure> {
        let is_execute_next = self.wire.peek_message_type() == Some(MESSAGE_TYPE_BYTE_EXECUTE);
        let should_run = match portal.statement {
            Some(Statement::Query(_) | Statement::Explain { .. }) => is_execute_next,
            Some(Statement::Reattach(_)) => true,
            _ => false,
        };
        if should_run && portal.cursor.is_none() {
            portal.described_schema = None;
            self.run_portal(portal).await?;
        }
        portal.described_schema = match (&portal.cursor, &portal.statement) {
            (Some(cursor), _) => Some(cursor.get_schema().clone()),
            (None, Some(statement)) => {
                let types: Vec<Option<DataType>> =
                    portal.parameters.iter().map(|value| Some(value.data_type())).collect();
                self.describe_statement(statement, &types).await?.1
            }
            (None, None) => None,
        };
        if let Some(prepared) = self.statements.get_mut(&portal.statement_name) {
            prepared.described_schema = portal.described_schema.clone();
        }
        Ok(portal.described_schema.clone())
    }

    pub(super) async fn execute_portal(&mut self, execute: Execute) -> Result<(), Failure> {
        let name = execute.name.unwrap_or_default();
        let mut portal = self.take_portal(&name)?;
        if portal.cursor.is_none() {
            self.run_portal(&mut portal).await?;
        }
        if let (Some(cursor), Some(statement)) = (&mut portal.cursor, &portal.statement) {
            let max_rows = if execute.max_rows > 0 { execute.max_rows as u64 } else { u64::MAX };
            let row_count = cursor.write_rows(max_rows, &mut self.wire, &mut self.cancel).await?;
            if row_count == max_rows {
                self.wire.write_message(PortalSuspended::new())?;
            } else {
                self.write_completion(format_row_tag(statement, row_count))?;
            }
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    /// Opens the portal's cursor, or completes its statement if that returns no rows.
    async fn run_portal(&mut self, portal: &mut Portal) -> Result<(), Failure> {
        let Some(statement) = &portal.statement else {
            return Ok(self.wire.write_message(EmptyQueryResponse::new())?);
        };
        match self.run_statement(statement, std::mem::take(&mut portal.parameters)).await? {
            Outcome::Complete(tag) => self.write_completion(tag)?,
            Outcome::Rows(result) => {
                if let Some(described) = &portal.described_schema {
                    self.check_columns(statement, described, &result.schema)?;
                }
                let formats = expand_formats(&portal.format_codes, result.schema.fields().len())?;
                portal.cursor = Some(RowCursor::new(result, formats, self.get_time_zone()?));
            }
        }
        Ok(())
    }

    /// Fails if the client would decode the rows by an outdated description: a table's schema may
    /// evolve, and the columns of `query_result($1)` are unknown until `$1` is bound. Drivers
    /// respond to the error by preparing the statement again.
    fn check_columns(
        &mut self,
        statement: &Statement,
        described: &Schema,
        actual: &SchemaRef,
    ) -> Result<()> {
        let has_same_types = list_column_types(described).eq(list_column_types(actual));
        if !matches!(statement, Statement::Reattach(Reattach::Parameter)) {
            let error = || Error::new(ErrorKind::Unsupported, RESULT_TYPE_CHANGED);
            return has_same_types.then_some(()).ok_or_else(error);
        }
        if has_same_types && list_column_names(described).eq(list_column_names(actual)) {
            return Ok(());
        }
        self.reattach_schema = Some(actual.clone());
        let message = format!(
            "{RESULT_TYPE_CHANGED}: the columns of query_result($1) depend on $1, so prepare the \
             statement again or write the query ID as a literal"
        );
        Err(Error::new(ErrorKind::Unsupported, message))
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

    fn get_statement(&mut self, name: &str) -> Result<&mut PreparedStatement> {
        self.statements.get_mut(name).ok_or_else(|| {
            let message = format!("prepared statement {name:?} does not exist");
            Error::new(ErrorKind::UndefinedStatement, message)
        })
    }

    fn take_portal(&mut self, name: &str) -> Result<Portal> {
        self.portals.remove(name).ok_or_else(|| {
            Error::new(ErrorKind::UndefinedPortal, format!("portal {name:?} does not exist"))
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
fn expand_formats(codes: &[i16], count: usize) -> Result<Vec<Format>> {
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

fn list_column_types(schema: &Schema) -> impl Iterator<Item = Type> {
    schema.fields().iter().map(|field| get_column_type(field))
}

fn list_column_names(schema: &Schema) -> impl Iterator<Item = &String> {
    schema.fields().iter().map(|field| field.name())
}

fn create_target_error(target_type: u8) -> Error {
    create_protocol_error(format!("target type {:?} is neither S nor P", char::from(target_type)))
}
