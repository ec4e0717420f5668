//! `FOR VERSION AS OF` and `FOR TIMESTAMP AS OF`.
//!
//! The parser's PostgreSQL grammar has no time travel, but it does allow arguments after a table's
//! name. So `t FOR VERSION AS OF 1` is parsed as `t(<marker>, 1)`, where the marker is a
//! bit string that is not valid in PostgreSQL.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArg, FunctionArgExpr, TimezoneInfo, TypedString, Value,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::Result;
use shoal_traversal::visit_expressions_mut;

use super::VersionClause;
use super::tokens::get_keyword;
use super::{convert_parser_error, create_parser};
use crate::dialects::Dialect;

const SNAPSHOT_MARKER: &str = "FOR VERSION AS OF";
const TIMESTAMP_MARKER: &str = "FOR TIMESTAMP AS OF";
const KEYWORD_COUNT: usize = 4;
/// Bounds the tokens that are copied to find where a clause's expression ends.
const MAX_EXPRESSION_TOKENS: usize = 64;

pub(super) fn rewrite_clauses(
    mut tokens: &[TokenWithSpan],
    dialect: Dialect,
) -> Result<Vec<TokenWithSpan>> {
    let mut rewritten = Vec::with_capacity(tokens.len());
    while let Some(first) = tokens.first() {
        let Some(marker) = match_keywords(tokens) else {
            rewritten.push(first.clone());
            tokens = &tokens[1..];
            continue;
        };
        tokens = &tokens[KEYWORD_COUNT..];
        let mut parser =
            create_parser(tokens.iter().take(MAX_EXPRESSION_TOKENS).cloned().collect(), dialect);
        parser.parse_expr().map_err(convert_parser_error)?;
        let (expression, rest) = tokens.split_at(parser.index().min(tokens.len()));
        let locate = |token| TokenWithSpan::new(token, first.span);
        let marker = Token::SingleQuotedByteStringLiteral(marker.to_owned());
        rewritten.extend([Token::LParen, marker, Token::Comma].map(locate));
        rewritten.extend_from_slice(expression);
        rewritten.push(locate(Token::RParen));
        tokens = rest;
    }
    Ok(rewritten)
}

fn match_keywords(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    match tokens.first_chunk::<KEYWORD_COUNT>()?.each_ref().map(|it| get_keyword(&it.token)) {
        [Keyword::FOR, Keyword::VERSION, Keyword::AS, Keyword::OF] => Some(SNAPSHOT_MARKER),
        [Keyword::FOR, Keyword::TIMESTAMP, Keyword::AS, Keyword::OF] => Some(TIMESTAMP_MARKER),
        _ => None,
    }
}

/// Returns the clause that [`rewrite_clauses`] encoded as a table's `arguments`, if it did.
pub(super) fn decode_clause(arguments: &[FunctionArg]) -> Option<VersionClause> {
    let [
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(marker))),
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)),
    ] = arguments
    else {
        return None;
    };
    let Value::SingleQuotedByteStringLiteral(marker) = &marker.value else { return None };
    match marker.as_str() {
        SNAPSHOT_MARKER => Some(VersionClause::Snapshot(expr.clone())),
        TIMESTAMP_MARKER => Some(VersionClause::Timestamp(expr.clone())),
        _ => None,
    }
}

/// Makes each `timestamp` literal in `operand` that states a zone a `timestamptz`, as Trino reads
/// it. PostgreSQL ignores that zone, which here would select another snapshot.
pub(super) fn keep_stated_zones(operand: &mut Expr) {
    let _: ControlFlow<()> = visit_expressions_mut(operand, |expr| {
        let (literal, data_type) = match expr {
            Expr::TypedString(TypedString { value, data_type, .. }) => (&*value, data_type),
            Expr::Cast { expr, data_type, .. } => match &**expr {
                Expr::Value(value) => (value, data_type),
                _ => return ControlFlow::Continue(()),
            },
            _ => return ControlFlow::Continue(()),
        };
        if let DataType::Timestamp(_, zone) = data_type
            && literal.clone().into_string().is_some_and(|text| states_zone(&text))
        {
            *zone = TimezoneInfo::WithTimeZone;
        }
        ControlFlow::Continue(())
    });
}

/// Returns whether anything follows the date and the time of the timestamp `text`.
pub(crate) fn states_zone(text: &str) -> bool {
    let time = text.trim().split_once([' ', 'T', 't']).map_or("", |(_, time)| time);
    time.contains(|character| !matches!(character, '0'..='9' | ':' | '.' | ' '))
}
