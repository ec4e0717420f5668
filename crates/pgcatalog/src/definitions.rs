//! The columns of the system tables, parsed from `definitions.sql` on first use.

use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{self, ColumnDef, ColumnOption, Expr, Statement};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use shoal_sql::names::{fold_identifier, fold_object_name};

use crate::value::{Column, Row, SqlType, Value};

pub(crate) const PG_CATALOG: &str = "pg_catalog";
pub(crate) const INFORMATION_SCHEMA: &str = "information_schema";

pub(crate) static DEFINITIONS: LazyLock<Vec<Definition>> = LazyLock::new(|| {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, include_str!("definitions.sql"));
    let statements = statements.expect("definitions.sql is valid");
    statements.iter().map(|it| Definition::parse(it).expect("a supported CREATE TABLE")).collect()
});

pub(crate) struct Definition {
    pub(crate) namespace: String,
    pub(crate) name: String,
    pub(crate) columns: Vec<Column>,
    defaults: Vec<Value>,
}

impl Definition {
    pub(crate) fn find_by_name(namespace: &str, name: &str) -> Option<&'static Self> {
        DEFINITIONS.iter().find(|table| table.namespace == namespace && table.name == name)
    }

    /// Returns a row that has `values` in the columns that they name, and defaults in the others.
    pub(crate) fn create_row<const N: usize>(&self, values: [(&str, Value); N]) -> Row {
        let mut row = self.defaults.clone();
        for (name, value) in values {
            let index = self.columns.iter().position(|column| column.name == name);
            row[index.expect("definitions.sql has the column")] = value;
        }
        row.into()
    }

    fn parse(statement: &Statement) -> Option<Self> {
        let Statement::CreateTable(table) = statement else { return None };
        let (namespace, name) = fold_object_name(&table.name).into_iter().collect_tuple()?;
        let parse_column = |column: &ColumnDef| {
            let sql_type = SqlType::parse(&column.data_type)?;
            let default = parse_default(column, &sql_type, namespace == PG_CATALOG)?;
            Some((Column { name: fold_identifier(&column.name), sql_type }, default))
        };
        let (columns, defaults) = table.columns.iter().map(parse_column).collect::<Option<_>>()?;
        Some(Self { namespace, name, columns, defaults })
    }
}

fn parse_default(column: &ColumnDef, sql_type: &SqlType, is_zero_implied: bool) -> Option<Value> {
    let literal = column.options.iter().find_map(|option| match &option.option {
        ColumnOption::Default(Expr::Value(literal)) => Some(&literal.value),
        _ => None,
    });
    Some(match literal {
        Some(ast::Value::Boolean(value)) => Value::Boolean(*value),
        Some(ast::Value::Number(text, _) | ast::Value::SingleQuotedString(text)) => {
            if sql_type.is_integer() { Value::Integer(text.parse().ok()?) } else { text.into() }
        }
        None if is_zero_implied && sql_type.is_integer() => Value::Integer(0),
        None if is_zero_implied && *sql_type == SqlType::Boolean => Value::Boolean(false),
        None if is_zero_implied && *sql_type == SqlType::Char => "".into(),
        _ => Value::Null,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parser_knows_each_table_of_pg_catalog() {
        for table in DEFINITIONS.iter().filter(|it| it.namespace == PG_CATALOG) {
            assert!(shoal_sql::names::is_system_table(&table.name), "{}", table.name);
        }
    }
}
