//! Classifies a parsed statement. Only what is listed here is accepted.

use datafusion::sql::sqlparser::ast::{
    self, ContextModifier, DiscardObject, Expr, FunctionArg, FunctionArgExpr, Reset, SelectItem,
    Set, SetExpr, TableFactor, TransactionIsolationLevel, TransactionMode, UnaryOperator, Value,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::{create_query, create_unsupported_error, cursors, fold_identifier, fold_object_name};
use crate::TransactionModes;
use crate::dialects::Dialect;
use crate::parse::{Reattach, Statement};

/// These are refused before parsing, so that the error is the same for every form of them.
const WRITING_KEYWORDS: &str = "ALTER ANALYZE CALL CLUSTER COMMENT COPY CREATE DELETE DO DROP \
    GRANT IMPORT INSERT LOAD LOCK MERGE REFRESH REINDEX REVOKE TRUNCATE UPDATE VACUUM";

const MAX_IDENTIFIER_BYTES: usize = 63;

pub(super) fn refuse_writing_keyword(first_token: &Token) -> Result<()> {
    let Token::Word(word) = first_token else { return Ok(()) };
    match WRITING_KEYWORDS.split(' ').find(|keyword| keyword.eq_ignore_ascii_case(&word.value)) {
        Some(keyword) => Err(create_read_only_error(keyword)),
        None => Ok(()),
    }
}

pub(super) fn create_read_only_error(command: &str) -> Error {
    Error::new(
        ErrorKind::ReadOnly,
        format!("cannot execute {command}: Shoal does not write in this way"),
    )
}

pub(super) fn convert_statement(
    statement: ast::Statement,
    text: &str,
    dialect: Dialect,
) -> Result<Statement> {
    use ast::Statement as Parsed;
    Ok(match statement {
        Parsed::Query(query) => match match_reattach(&query) {
            Some(reattach) => Statement::Reattach(reattach?),
            None => Statement::Query(create_query(query, text, dialect)?),
        },
        Parsed::Explain { analyze, verbose, statement, options, .. } => {
            let Parsed::Query(query) = *statement else {
                return Err(create_read_only_error("EXPLAIN of anything but a query"));
            };
            let options = options.unwrap_or_default();
            check_explain_format(&options)?;
            Statement::Explain {
                query: create_query(query, text, dialect)?,
                analyze: analyze || is_option_enabled(&options, "analyze"),
                verbose: verbose || is_option_enabled(&options, "verbose"),
            }
        }
        Parsed::Set(set) => convert_set(set)?,
        Parsed::Reset(statement) => match statement.reset {
            Reset::ALL => Statement::Reset { name: None },
            Reset::SessionAuthorization => Statement::NoOp { tag: "RESET" },
            Reset::ConfigurationParameter(name) => {
                Statement::Reset { name: Some(join_setting_name(fold_object_name(&name))) }
            }
        },
        Parsed::ShowVariable { variable } => {
            let name = join_setting_name(variable.iter().map(fold_identifier).collect());
            if dialect == Dialect::Trino && variable.first().is_some_and(is_trino_listing) {
                let command = format!("SHOW {}", variable[0].value.to_uppercase());
                return Err(create_unsupported_error(&format!("this {command} statement")));
            }
            Statement::Show { name: (name != "all").then_some(name) }
        }
        Parsed::StartTransaction { modes, statements, .. } if statements.is_empty() => {
            Statement::Begin(convert_transaction_modes(&modes)?)
        }
        Parsed::Commit { chain: false, .. } => Statement::Commit,
        Parsed::Rollback { chain: false, savepoint: None } => Statement::Rollback,
        Parsed::Rollback { chain: false, savepoint: Some(name) } => {
            Statement::RollbackToSavepoint { name: fold_savepoint_name(&name) }
        }
        Parsed::Commit { chain: true, .. } => Statement::ChainTransaction { is_commit: true },
        Parsed::Rollback { chain: true, savepoint: None } => {
            Statement::ChainTransaction { is_commit: false }
        }
        Parsed::Savepoint { name } => Statement::Savepoint { name: fold_savepoint_name(&name) },
        Parsed::ReleaseSavepoint { name } => {
            Statement::ReleaseSavepoint { name: fold_savepoint_name(&name) }
        }
        Parsed::Deallocate { name, .. } => {
            let is_all = name.quote_style.is_none() && name.value.eq_ignore_ascii_case("all");
            Statement::Deallocate { name: (!is_all).then(|| fold_identifier(&name)) }
        }
        Parsed::Discard { object_type: DiscardObject::ALL } => Statement::Discard,
        Parsed::Discard { object_type: DiscardObject::TEMP } => Statement::DiscardTemporary,
        Parsed::Discard { .. } => Statement::NoOp { tag: "DISCARD" },
        Parsed::Declare { stmts } => cursors::convert_declare(stmts, text, dialect)?,
        Parsed::Close { cursor } => cursors::convert_close(cursor),
        Parsed::UNLISTEN { .. } => Statement::NoOp { tag: "UNLISTEN" },
        _ => {
            let command = text.split_whitespace().next().unwrap_or_default().to_uppercase();
            return Err(create_unsupported_error(&format!("this {command} statement")));
        }
    })
}

fn is_trino_listing(word: &ast::Ident) -> bool {
    ["create", "current", "grants", "role", "roles", "session", "stats"]
        .contains(&&*fold_identifier(word))
}

/// PostgreSQL ignores the rest of a longer identifier.
fn fold_savepoint_name(name: &ast::Ident) -> String {
    let name = fold_identifier(name);
    name[..name.floor_char_boundary(MAX_IDENTIFIER_BYTES)].to_owned()
}

/// A plan is printed only as text. `TYPE` is Trino's option.
fn check_explain_format(options: &[ast::UtilityOption]) -> Result<()> {
    for option in options {
        let name = fold_identifier(&option.name).to_uppercase();
        let supported: &[_] = match name.as_str() {
            "FORMAT" => &["text"],
            "TYPE" => &["distributed", "logical"],
            _ => continue,
        };
        let value = option.arg.as_ref().map(format_value).transpose()?.unwrap_or_default();
        if !supported.contains(&value.as_str()) {
            return Err(create_unsupported_error(&format!("EXPLAIN with {name} {value}")));
        }
    }
    Ok(())
}

fn is_option_enabled(options: &[ast::UtilityOption], name: &str) -> bool {
    options.iter().any(|option| {
        let value = option.arg.as_ref().and_then(|value| format_value(value).ok());
        fold_identifier(&option.name) == name
            && !matches!(value.as_deref(), Some("false" | "off" | "0"))
    })
}

/// Tables are pinned one by one, which is not `SERIALIZABLE`.
fn convert_transaction_modes(modes: &[TransactionMode]) -> Result<TransactionModes> {
    use TransactionIsolationLevel::{ReadCommitted, ReadUncommitted, RepeatableRead};
    let mut converted = TransactionModes::default();
    for mode in modes {
        match mode {
            TransactionMode::IsolationLevel(
                level @ (ReadCommitted | ReadUncommitted | RepeatableRead),
            ) => converted.isolation_level = Some(level.to_string().to_lowercase()),
            TransactionMode::IsolationLevel(_) => {
                return Err(create_unsupported_error(&mode.to_string()));
            }
            TransactionMode::AccessMode(access) => {
                converted.is_read_only = Some(*access == ast::TransactionAccessMode::ReadOnly)
            }
        }
    }
    Ok(converted)
}

fn join_setting_name(parts: Vec<String>) -> String {
    match parts.join(".").to_lowercase() {
        name if name == "time.zone" => "timezone".to_owned(),
        name if name == "transaction.isolation.level" => "transaction_isolation".to_owned(),
        name if name == "session.authorization" => "session_authorization".to_owned(),
        name => name,
    }
}

/// Recognises `SET [SESSION | LOCAL] SCHEMA '<namespace>'`, which the parser lacks.
pub(super) fn parse_set_schema(tokens: &[TokenWithSpan]) -> Option<Statement> {
    let (last, words) = tokens.split_last().filter(|(_, words)| words.len() <= 3)?;
    let Token::SingleQuotedString(namespace) = &last.token else { return None };
    let is_local = match words.iter().join(" ").to_ascii_uppercase().as_str() {
        "SET SCHEMA" | "SET SESSION SCHEMA" => false,
        "SET LOCAL SCHEMA" => true,
        _ => return None,
    };
    let (name, value) = ("search_path".to_owned(), quote_identifier(namespace));
    Some(Statement::Set { name, value, is_local })
}

fn convert_set(set: Set) -> Result<Statement> {
    let (name, values, is_local) = match set {
        Set::SingleAssignment { scope, variable, values, .. } => {
            let name = join_setting_name(fold_object_name(&variable));
            let is_local = scope == Some(ContextModifier::Local)
                || matches!(&*name, "transaction_isolation" | "transaction_read_only");
            (name, values, is_local)
        }
        Set::SetTimeZone { local, value } => ("timezone".to_owned(), vec![value], local),
        Set::SetNames { charset_name, .. } => {
            ("client_encoding".to_owned(), vec![Expr::Identifier(charset_name)], false)
        }
        Set::SetTransaction { modes, snapshot: None, session } => {
            let modes = convert_transaction_modes(&modes)?;
            return Ok(Statement::SetTransaction { modes, is_default: session });
        }
        _ => return Err(create_unsupported_error("this form of SET")),
    };
    if let [Expr::Identifier(word)] = &values[..]
        && word.quote_style.is_none()
        && (fold_identifier(word) == "default"
            || name == "timezone" && fold_identifier(word) == "local")
    {
        return Ok(match is_local {
            true => Statement::ResetLocal { name },
            false => Statement::Reset { name: Some(name) },
        });
    }
    let mut values: Vec<_> = values.iter().map(format_value).try_collect()?;
    if name == "search_path" {
        values = values.iter().map(|namespace| quote_identifier(namespace)).collect();
    }
    Ok(Statement::Set { name, value: values.join(", "), is_local })
}

fn format_value(value: &Expr) -> Result<String> {
    match value {
        Expr::Identifier(word) => Ok(fold_identifier(word)),
        Expr::Value(value) => Ok(value.clone().into_string().unwrap_or_else(|| value.to_string())),
        Expr::UnaryOp { op: sign @ (UnaryOperator::Minus | UnaryOperator::Plus), expr }
            if matches!(**expr, Expr::Value(_)) =>
        {
            Ok(format!("{sign}{expr}"))
        }
        _ => Err(Error::new(ErrorKind::Syntax, "a setting's value must be a literal or a name")),
    }
}

/// Quotes `name` unless it reads the same without quotes.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// Recognises exactly `SELECT * FROM query_result(<string or $1>)`.
fn match_reattach(query: &ast::Query) -> Option<Result<Reattach>> {
    let SetExpr::Select(select) = query.body.as_ref() else { return None };
    let ([SelectItem::Wildcard(_)], [from]) = (&select.projection[..], &select.from[..]) else {
        return None;
    };
    let TableFactor::Table { name, alias, args: Some(arguments), .. } = &from.relation else {
        return None;
    };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &arguments.args[..] else {
        return None;
    };
    let argument = match argument {
        Expr::Cast { expr, .. } => expr,
        _ => argument,
    };
    let Expr::Value(argument) = argument else { return None };
    // Comparing the printed forms proves that there is no other clause.
    if fold_object_name(name) != ["query_result"]
        || query.to_string() != format!("SELECT * FROM {}", from.relation)
    {
        return None;
    }
    let alias = alias.as_ref().filter(|it| it.columns.is_empty()).map(|it| format!(" {it}"));
    let call = format!("{name}({}){}", arguments.args[0], alias.unwrap_or_default());
    if from.relation.to_string() != call {
        return None;
    }
    match &argument.value {
        Value::Placeholder(name) if name == "$1" => Some(Ok(Reattach::Parameter)),
        value => Some(value.clone().into_string()?.parse().map(Reattach::Id)),
    }
}
