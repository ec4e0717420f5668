//! The parser's PostgreSQL dialect, corrected where it differs from PostgreSQL's grammar.

use std::any::TypeId;

use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::parser_steps::count_step;
use super::tokens::{get_keyword, is_word};
use super::{keywords, trino};

const BASE: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub(super) struct ShoalDialect {
    /// Whether it also has the expressions of [`trino::parse_prefix`].
    pub(super) is_trino: bool,
}

macro_rules! delegate_flags {
    ($($name:ident)*) => {
        $(fn $name(&self) -> bool {
            BASE.$name()
        })*
    };
}

impl Dialect for ShoalDialect {
    fn dialect(&self) -> TypeId {
        BASE.dialect()
    }

    /// The pattern-matching operators have the precedence of `||`, not that of `=`.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let token = &parser.peek_token_ref().token;
        if keywords::is_column_alias(get_keyword(token), &parser.peek_nth_token_ref(1).token) {
            return Some(Ok(BASE.prec_unknown()));
        }
        let is_match_operator = matches!(
            token,
            Token::Tilde
                | Token::TildeAsterisk
                | Token::ExclamationMarkTilde
                | Token::ExclamationMarkTildeAsterisk
                | Token::DoubleTilde
                | Token::DoubleTildeAsterisk
                | Token::ExclamationMarkDoubleTilde
                | Token::ExclamationMarkDoubleTildeAsterisk
        );
        if is_match_operator || get_keyword(token) == Keyword::OPERATOR {
            return Some(Ok(BASE.prec_value(Precedence::PgOther)));
        }
        BASE.get_next_precedence(parser)
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if let Err(error) = count_step() {
            return Some(Err(error));
        }
        if self.is_trino
            && let Some(expr) = trino::parse_prefix(parser)
        {
            return Some(expr);
        }
        if is_at_quantified_subquery(parser) {
            return Some(parser.parse_query().map(Expr::Subquery));
        }
        if keywords::is_at_column_name(parser) && !is_at_symmetric_bounds(parser) {
            return Some(parser.parse_identifier().map(Expr::Identifier));
        }
        // A sign binds more tightly than `^`, `AT TIME ZONE` and everything below those.
        let sign_precedence = BASE.prec_value(Precedence::AtTz);
        Some(match parser.peek_tokens_ref::<3>().map(|it| &it.token) {
            [Token::Minus, ..] => parse_unary(parser, UnaryOperator::Minus, sign_precedence),
            [Token::Plus, ..] => parse_unary(parser, UnaryOperator::Plus, sign_precedence),
            [Token::Tilde, ..] => {
                parse_unary(parser, UnaryOperator::BitwiseNot, BASE.prec_value(Precedence::PgOther))
            }
            [Token::LParen, Token::RParen, _] => parse_list(parser, 0).map(Expr::Tuple),
            [Token::LParen, ..] if starts_unusual_subquery(parser) => parse_subquery(parser),
            // No other syntax of the dialect yields `Prior`, so it can mark the lower bound.
            _ if is_at_symmetric_bounds(parser) => {
                parser.advance_token();
                let bound = parser.parse_subexpr(BASE.prec_value(Precedence::Between));
                bound.map(|bound| Expr::Prior(Box::new(bound)))
            }
            [name, Token::LParen, _] if is_word(name, "rollup") => {
                parse_list(parser, 1).map(|items| Expr::Rollup(vec![items]))
            }
            [name, Token::LParen, _] if is_word(name, "cube") => {
                parse_list(parser, 1).map(|items| Expr::Cube(vec![items]))
            }
            [first, second, Token::LParen]
                if is_word(first, "grouping") && is_word(second, "sets") =>
            {
                parse_list(parser, 2).map(|items| Expr::GroupingSets(vec![items]))
            }
            _ => return None,
        })
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        match precedence {
            // A subscript is any expression. The colon of a slice ends it, because it is no operator.
            Precedence::Colon => BASE.prec_unknown(),
            _ => BASE.prec_value(precedence),
        }
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        BASE.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        BASE.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        BASE.is_identifier_part(character)
    }

    fn is_custom_operator_part(&self, character: char) -> bool {
        BASE.is_custom_operator_part(character)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        BASE.is_reserved_for_identifier(keyword)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_table_alias(keyword, parser) || keywords::is_table_alias(*keyword, parser)
    }

    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_column_alias(keyword, parser)
            || keywords::is_column_alias(*keyword, &parser.peek_token_ref().token)
    }

    // The other flags of `BASE` concern only statements that write.
    delegate_flags! {
        allow_extract_custom allow_extract_single_quotes supports_aliased_function_args
        supports_array_typedef_with_brackets supports_bitwise_shift_operators
        supports_comma_separated_trim supports_comment_optimizer_hint supports_empty_projections
        supports_explain_with_utility_options supports_factorial_operator
        supports_filter_during_aggregation supports_geometric_types supports_group_by_expr
        supports_interval_options supports_left_associative_joins_without_parens
        supports_listen_notify supports_named_fn_args_with_colon_operator
        supports_named_fn_args_with_expr_name supports_nested_comments supports_notnull_operator
        supports_numeric_literal_underscores supports_order_by_using_operator
        supports_select_wildcard_with_alias supports_set_names supports_string_escape_constant
        supports_unicode_string_literal supports_xml_expressions
    }
}

fn is_at_symmetric_bounds(parser: &Parser) -> bool {
    is_word(&parser.peek_token_ref().token, "symmetric")
        && get_keyword(&parser.get_current_token().token) == Keyword::BETWEEN
}

fn parse_unary(
    parser: &mut Parser,
    op: UnaryOperator,
    precedence: u8,
) -> Result<Expr, ParserError> {
    parser.advance_token();
    Ok(Expr::UnaryOp { op, expr: Box::new(parser.parse_subexpr(precedence)?) })
}

/// Parses `word_count` words and a parenthesised list of expressions.
fn parse_list(parser: &mut Parser, word_count: usize) -> Result<Vec<Expr>, ParserError> {
    (0..=word_count).for_each(|_| parser.advance_token());
    let items = parser.parse_comma_separated0(Parser::parse_expr, Token::RParen)?;
    parser.expect_token(&Token::RParen)?;
    Ok(items)
}

fn parse_subquery(parser: &mut Parser) -> Result<Expr, ParserError> {
    parser.advance_token();
    let query = parser.parse_query()?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Subquery(query))
}

/// Returns whether `parser` has just read `ANY (` or `ALL (`, and taken a subquery for an array.
fn is_at_quantified_subquery(parser: &mut Parser) -> bool {
    if parser.index() == 0 || parser.get_current_token().token != Token::LParen {
        return false;
    }
    let indexes = (0..parser.get_current_index()).rev();
    let mut tokens = indexes.map(|index| &parser.token_at(index).token);
    let keyword = tokens.find(|it| !matches!(it, Token::Whitespace(_))).map(get_keyword);
    parser.prev_token();
    let is_subquery = matches!(keyword, Some(Keyword::ALL | Keyword::ANY | Keyword::SOME))
        && starts_unusual_subquery(parser);
    parser.advance_token();
    is_subquery
}

/// Returns whether the next parenthesis starts `(VALUES (…))` or `((…) UNION …)`.
fn starts_unusual_subquery(parser: &Parser) -> bool {
    let peek_token = |index| &parser.peek_nth_token_ref(index).token;
    if *peek_token(1) != Token::LParen {
        return get_keyword(peek_token(1)) == Keyword::VALUES && *peek_token(2) == Token::LParen;
    }
    let (mut index, mut depth) = (2, 1);
    while depth > 0 {
        match peek_token(index) {
            Token::LParen => depth += 1,
            Token::RParen => depth -= 1,
            Token::EOF => return false,
            _ => {}
        }
        index += 1;
    }
    matches!(get_keyword(peek_token(index)), Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT)
}
