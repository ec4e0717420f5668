//! The parser's keywords that are ordinary names in PostgreSQL. The tokens that follow such a word
//! decide whether it starts the parser's construct.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::get_keyword;

/// Returns whether the expression at `parser` starts with a name that the parser would misread.
pub(super) fn is_at_column_name(parser: &mut Parser) -> bool {
    use Keyword::*;
    let [Token::Word(word), next] = parser.peek_tokens_ref().map(|it| &it.token) else {
        return false;
    };
    match word.keyword {
        INTERVAL => !is_at_interval_literal(parser),
        STRUCT | TRIM => *next != Token::LParen,
        CASE | CURRENT_CATALOG | CURRENT_DATE | CURRENT_TIME | CURRENT_TIMESTAMP | CURRENT_USER
        | FALSE | LOCALTIME | LOCALTIMESTAMP | NOT | NULL | SESSION_USER | TRUE | USER => false,
        // The parser would take `date "Day"` and the slice `[line:n]` for literals of a type.
        _ => *next == Token::Colon || matches!(next, Token::Word(it) if it.quote_style.is_some()),
    }
}

/// Besides PostgreSQL's literals, accepts `INTERVAL -1 DAY` and operands that cannot follow a column.
fn is_at_interval_literal(parser: &mut Parser) -> bool {
    let [_, first, second] = parser.peek_tokens_ref().map(|it| &it.token);
    match first {
        Token::Minus | Token::Plus => is_literal(second) && has_unit_at(parser, 3),
        Token::Word(word) if word.keyword == Keyword::NoKeyword => {
            *second == Token::LParen || has_unit_at(parser, 2)
        }
        _ => *first == Token::LParen || is_literal(first),
    }
}

fn is_literal(token: &Token) -> bool {
    matches!(
        token,
        Token::DollarQuotedString(_)
            | Token::EscapedStringLiteral(_)
            | Token::NationalStringLiteral(_)
            | Token::Number(..)
            | Token::Placeholder(_)
            | Token::SingleQuotedString(_)
            | Token::UnicodeStringLiteral(_)
    )
}

/// Returns whether a unit of time follows the next `offset` tokens.
fn has_unit_at(parser: &mut Parser, offset: usize) -> bool {
    (0..offset).for_each(|_| parser.advance_token());
    let is_unit = parser.next_token_is_temporal_unit();
    (0..offset).for_each(|_| parser.prev_token());
    is_unit
}

/// Returns whether `keyword`, between an expression and `next`, is an alias without `AS`.
pub(super) fn is_column_alias(keyword: Keyword, next: &Token) -> bool {
    use Keyword::*;
    match keyword {
        CLUSTER | DISTRIBUTE | DIV | END | EXCLUDE | EXPLAIN | GLOB | MATCH | MEMBER | MINUS
        | OPERATOR | REGEXP | RLIKE | SORT | TOP | VALUES | VIEW | XOR => {
            ends_list_item(next) || starts_clause(next)
        }
        // The parser accepts a column called `offset` or `limit` as the lower bound.
        BETWEEN => ends_list_item(next) || get_keyword(next) == FROM,
        _ => false,
    }
}

/// Returns whether `keyword`, which `parser` has just read after a `FROM` item, is its alias.
pub(super) fn is_table_alias(keyword: Keyword, parser: &Parser) -> bool {
    use Keyword::*;
    let [next, second, third] = parser.peek_tokens_ref().map(|it| &it.token);
    let ends_item = match get_keyword(next) {
        // As an alias, these would silently change the kind of another dialect's join.
        FULL | INNER | JOIN | LEFT | RIGHT if matches!(keyword, ANTI | ASOF | SEMI) => false,
        LEFT | RIGHT if *second == Token::LParen => false,
        _ => ends_from_item(next),
    };
    match keyword {
        MATCH_CONDITION | QUALIFY => ends_item,
        ANTI | ASOF | CONNECT | FORMAT | GLOBAL | MATCH_RECOGNIZE | OPEN | OUTPUT | PARTITION
        | PIVOT | PREWHERE | SEMI | SET | SETTINGS | UNPIVOT => {
            ends_item || *next == Token::LParen && ends_list_item(third)
        }
        _ => false,
    }
}

/// Returns whether the word at `index` is a name in a position where the parser does not consult its
/// dialect.
pub(super) fn is_plain_name(tokens: &[TokenWithSpan], index: usize) -> bool {
    use Keyword::*;
    let get_token = |offset| {
        let token = index.checked_add_signed(offset).and_then(|it| tokens.get(it));
        token.map_or(&Token::EOF, |it| &it.token)
    };
    let next = get_token(1);
    match get_keyword(get_token(0)) {
        TOP => !matches!(next, Token::Number(..) | Token::LParen),
        EXISTS | UNNEST => *next != Token::LParen && get_keyword(get_token(-1)) != IF,
        RECURSIVE if get_keyword(next) == AS => true,
        IGNORE | RESPECT => get_keyword(next) != NULLS,
        // After `::<type>` it is an alias. In `CAST(x AS <type> unsigned)` it cannot be one.
        UNSIGNED if [-1, -2].into_iter().all(|it| get_keyword(get_token(it)) != AS) => true,
        NoKeyword | SELECT | WITH => false,
        // The name of the window that a window's definition extends.
        _ => {
            *get_token(-1) == Token::LParen
                && matches!(get_keyword(get_token(-2)), AS | OVER)
                && (*next == Token::RParen
                    || matches!(get_keyword(next), GROUPS | ORDER | RANGE | ROWS))
        }
    }
}

/// Returns whether the `TABLE` at `index` starts the query `TABLE <name>`, and so is no name itself.
pub(super) fn is_table_query(tokens: &[TokenWithSpan], index: usize) -> bool {
    use Keyword::*;
    let mut preceding = tokens[..index].iter().rev().map(|it| &it.token);
    let previous = preceding.find(|it| !matches!(get_keyword(it), ALL | DISTINCT));
    let starts_query = ends_with_insert_target(&tokens[..index])
        || previous.is_none_or(|it| {
            matches!(it, Token::LParen | Token::RParen)
                || matches!(
                    get_keyword(it),
                    ANALYZE | EXCEPT | EXPLAIN | FOR | INTERSECT | UNION | VERBOSE
                )
        });
    let mut following = tokens[index + 1..].iter().map(|it| &it.token);
    while starts_query && let Some(Token::Word(name)) = following.next() {
        let next = following.next().unwrap_or(&Token::EOF);
        if *next != Token::Period {
            return !["isnull", "notnull"].iter().any(|it| name.value.eq_ignore_ascii_case(it))
                && (matches!(next, Token::EOF | Token::RParen) || starts_clause(next));
        }
    }
    false
}

/// Returns whether `tokens` end with `INSERT INTO <table> [AS <alias>]`.
fn ends_with_insert_target(tokens: &[TokenWithSpan]) -> bool {
    let mut rest = match tokens {
        [rest @ .., keyword, _] if get_keyword(&keyword.token) == Keyword::AS => rest,
        _ => tokens,
    };
    // A name has up to three parts.
    for _ in 0..2 {
        if let [head @ .., period, _] = rest
            && *period == Token::Period
        {
            rest = head;
        }
    }
    matches!(rest, [.., verb, into, _]
        if [verb, into].map(|it| get_keyword(&it.token)) == [Keyword::INSERT, Keyword::INTO])
}

/// Returns whether PostgreSQL accepts `token` after the alias of a `FROM` item.
pub(super) fn ends_from_item(token: &Token) -> bool {
    use Keyword::*;
    matches!(
        get_keyword(token),
        CROSS | FULL | INNER | JOIN | LEFT | NATURAL | ON | RIGHT | TABLESAMPLE | USING
    ) || ends_list_item(token)
        || starts_clause(token)
}

fn ends_list_item(token: &Token) -> bool {
    matches!(token, Token::Comma | Token::EOF | Token::RParen)
}

fn starts_clause(token: &Token) -> bool {
    use Keyword::*;
    matches!(
        get_keyword(token),
        EXCEPT
            | FETCH
            | FROM
            | GROUP
            | HAVING
            | INTERSECT
            | LIMIT
            | OFFSET
            | ORDER
            | UNION
            | WHERE
            | WINDOW
    )
}
