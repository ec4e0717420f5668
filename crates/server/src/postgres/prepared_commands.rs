//! The statements `PREPARE` and `EXECUTE`, which share their names with the extended protocol.

use arrow::array::{Array, AsArray};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;
use pgwire::api::Type;
use shoal_core::{Error, ErrorKind};
use shoal_pgcatalog::find_type_by_name;
use shoal_sql::{Dialect, LiteralParser, Statement, substitute_parameters};

use super::connection::Connection;
use super::parameters::decode_parameter;
use super::statements::run_interruptibly;
use super::wire::Failure;
use crate::encoding::Format;
use crate::types::format_type;

impl Connection {
    /// Runs `PREPARE`, which reports any error of its query at once.
    pub(super) async fn run_prepare(
        &mut self,
        name: String,
        sql: String,
        type_names: &[String],
    ) -> Result<(), Failure> {
        let find_oid = |type_name: &String| {
            // A parameter has no type modifier.
            let base_name = type_name.split(['(', ')']).step_by(2).join(" ");
            let base_name = base_name.split_whitespace().join(" ").replace(" [", "[");
            find_type_by_name(&base_name).map(|it| it.oid()).ok_or_else(|| {
                let message = format!("parameters of type {type_name} are not supported");
                Error::new(ErrorKind::Unsupported, message)
            })
        };
        let type_oids = type_names.iter().map(find_oid).try_collect()?;
        self.add_statement(name.clone(), sql, type_oids).await?;
        if self.transaction.get_session().get_dialect() == Dialect::Postgres
            && let Err(error) = Box::pin(self.infer_types(&name, false)).await
        {
            self.statements.remove(&name);
            return Err(error);
        }
        Ok(())
    }

    /// Returns the statement that `EXECUTE` runs, and the values of its parameters.
    pub(super) async fn resolve_execution(
        &mut self,
        name: &str,
        arguments: &[String],
    ) -> Result<(Statement, Vec<ScalarValue>), Failure> {
        let stored = self.get_statement(name)?.statement.clone().unwrap_or_default();
        let (statement, parameters) = match self.transaction.get_session().get_dialect() {
            Dialect::Postgres => {
                let parameters = self.evaluate_arguments(name, arguments).await?;
                (self.load_statement(&stored).await?, parameters)
            }
            _ => {
                let sql = substitute_parameters(&stored.sql, arguments)?;
                (self.parse_script(&sql).await?.0, Vec::new())
            }
        };
        match statement {
            Some(statement @ Statement::Query(_)) => Ok((statement, parameters)),
            _ => Err(Error::new(ErrorKind::Unsupported, "EXECUTE runs only queries").into()),
        }
    }

    /// Evaluates each argument once, in the type of its parameter.
    async fn evaluate_arguments(
        &mut self,
        name: &str,
        arguments: &[String],
    ) -> Result<Vec<ScalarValue>, Failure> {
        if self.get_statement(name)?.parameter_types.contains(&None) {
            Box::pin(self.infer_types(name, false)).await?;
        }
        let types = self.get_statement(name)?.parameter_types.clone();
        if types.len() != arguments.len() {
            let (expected, actual) = (types.len(), arguments.len());
            let message =
                format!("prepared statement {name:?} has {expected} parameters, not {actual}");
            return Err(Error::new(ErrorKind::Syntax, message).into());
        }
        let items = arguments.iter().zip(&types).map(|(argument, value_type)| match value_type {
            None | Some(Type::UNKNOWN) => format!(", ({argument})::text"),
            // A cast to the type's name would keep one character.
            Some(Type::BPCHAR) => format!(", rtrim(({argument})::text)"),
            Some(value_type) => format!(", ({argument})::{}::text", format_type(value_type, -1)),
        });
        // The function makes it a catalog query, which needs no ledger.
        let sql = format!("SELECT pg_backend_pid(){}", String::from_iter(items));
        let statement = self.parse_script(&sql).await?.0;
        let query = statement.as_ref().and_then(Statement::get_query);
        let Some(query) = query.filter(|query| query.is_catalog_query()) else {
            let message = "an argument of EXECUTE cannot read a table";
            return Err(Error::new(ErrorKind::Unsupported, message).into());
        };
        let session = self.transaction.get_session();
        let run = self.service.get_system_catalog().run_query(session, query, Vec::new(), None);
        let rows = run_interruptibly(run, &mut self.wire, &mut self.cancel).await?.rows;
        if rows.num_rows() != 1 {
            let message = "an argument of EXECUTE cannot return a set";
            return Err(Error::new(ErrorKind::Unsupported, message).into());
        }
        let parser = LiteralParser::new(session)?;
        let values = rows.columns()[1..].iter().zip(&types).zip(1..);
        let parameters = values.map(|((column, value_type), number)| {
            let text = column.is_valid(0).then(|| column.as_string::<i32>().value(0).as_bytes());
            decode_parameter(number, value_type.as_ref(), Format::Text, text, &parser)
        });
        Ok(parameters.try_collect()?)
    }
}
