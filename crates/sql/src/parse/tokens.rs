//! Tokens that the parser would take for something else.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{AccessExpr, Expr, ObjectName, Value};
use datafusion::sql::sqlparser::keywords::{Keyword, RESERVED_FOR_TABLE_ALIAS};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::keywords::{ends_from_item, is_plain_name, is_table_query};
use super::{DIALECT, convert_parser_error, create_unsupported_error, fold_object_name};

/// The collations that order text by code point, as Shoal does.
pub(crate) const COLLATIONS: [&str; 4] = ["default", "C", "POSIX", "ucs_basic"];
/// The parser has no `(row).*`, which is therefore parsed as a field of this name.
const ALL_FIELDS_MARKER: &str = "$*";
/// The bit string that stands for `DISTINCT`, as the first item of a `GROUP BY`.
const DISTINCT_MARKER: &str = "DISTINCT";
/// The parser has no `USING (k) AS x`, which is therefore parsed as `USING (k, <marker>.x)`.
const USING_ALIAS_MARKER: &str = "$alias";

/// The names that `pg_type` has for the types of values.
const TYPE_NAMES: [&str; 18] = [
    "bool",
    "bytea",
    "date",
    "float4",
    "float8",
    "int2",
    "int4",
    "int8",
    "interval",
    "json",
    "jsonb",
    "numeric",
    "text",
    "time",
    "timestamp",
    "timestamptz",
    "uuid",
    "varchar",
];

/// Respells PostgreSQL's syntax that the parser lacks, and refuses what it would read as an alias
/// or as bytes.
pub(super) fn rewrite_tokens(tokens: &[TokenWithSpan]) -> Result<Vec<TokenWithSpan>> {
    let (mut rewritten, mut escape_indexes) = (Vec::with_capacity(tokens.len()), Vec::new());
    for (index, current) in tokens.iter().enumerate() {
        let next = tokens.get(index + 1);
        let is_adjacent = next.is_some_and(|next| next.span.start == current.span.end);
        let get_previous_keyword = |distance| {
            index
                .checked_sub(distance)
                .map_or(Keyword::NoKeyword, |it| get_keyword(&tokens[it].token))
        };
        let starts_grouping = [2, 1].map(get_previous_keyword) == [Keyword::GROUP, Keyword::BY];
        let locate = |token| TokenWithSpan::new(token, current.span);
        match (&current.token, next.map(|next| &next.token)) {
            (Token::HexStringLiteral(_), _) => {
                return Err(create_unsupported_error("a hexadecimal literal"));
            }
            (Token::Number(digits, _), Some(Token::Word(word))) if is_adjacent => {
                let message = format!("syntax error: {digits}{word} is not a decimal number");
                return Err(Error::new(ErrorKind::Syntax, message));
            }
            (Token::SingleQuotedString(_), Some(Token::SingleQuotedString(_))) => {
                return Err(create_unsupported_error("continuing a string literal with another"));
            }
            (Token::Mul, _) if matches!(&tokens[..index], [.., row, period] if *row == Token::RParen && *period == Token::Period) =>
            {
                rewritten.push(locate(Token::make_word(ALL_FIELDS_MARKER, Some('"'))));
            }
            // The parser would skip the precision of `INTERVAL(p) 'text'`, so that becomes a cast.
            (Token::SingleQuotedString(_), _)
                if get_previous_keyword(4) == Keyword::INTERVAL
                    && tokens[index - 1] == Token::RParen
                    && tokens[index - 3] == Token::LParen =>
            {
                let type_name = rewritten.split_off(rewritten.len() - 4);
                let start = [
                    Token::make_keyword("CAST"),
                    Token::LParen,
                    current.token.clone(),
                    Token::make_keyword("AS"),
                ];
                rewritten.extend(
                    start.map(locate).into_iter().chain(type_name).chain([locate(Token::RParen)]),
                );
            }
            // `substring(x SIMILAR p ESCAPE e)` means `substring(x FROM p FOR e)`.
            (Token::Word(word), Some(next))
                if word.keyword == Keyword::SIMILAR
                    && get_keyword(next) != Keyword::TO
                    && !ends_before_name(&rewritten)
                    && let Some(escape_index) = find_substring_escape(tokens, index) =>
            {
                escape_indexes.push(escape_index);
                rewritten.push(locate(Token::make_keyword("FROM")));
            }
            _ if escape_indexes.pop_if(|it| *it == index).is_some() => {
                rewritten.push(locate(Token::make_keyword("FOR")));
            }
            // `trim([BOTH | LEADING | TRAILING] FROM x)` means the same without `FROM`.
            (Token::Word(word), _)
                if word.keyword == Keyword::FROM && starts_trim(&tokens[..index]) => {}
            (token, _)
                if get_previous_keyword(1) == Keyword::BETWEEN && is_word(token, "asymmetric") => {}
            (token, _) if is_word(token, "isnull") && !ends_before_name(&rewritten) => {
                let keywords = ["IS", "NULL"].map(Token::make_keyword);
                rewritten.extend(keywords.map(locate));
            }
            // The parser would take the query's parenthesis for that of a list of options.
            (Token::Word(word), Some(Token::LParen))
                if index == 0 && word.keyword == Keyword::EXPLAIN && starts_query(&tokens[1..]) =>
            {
                let options = [Token::LParen, Token::make_word("costs", None), Token::RParen];
                rewritten.push(current.clone());
                rewritten.extend(options.map(locate));
            }
            (Token::CustomBinaryOperator(name), _)
                if name.chars().all(|it| "+-*/<>=".contains(it)) =>
            {
                let (operator, signs) = name.split_at(name.trim_end_matches(['+', '-']).len());
                let text = format!("{operator} {}", signs.chars().join(" "));
                let parts = Tokenizer::new(&DIALECT, &text).tokenize();
                let mut parts = parts.map_err(|error| convert_parser_error(error.into()))?;
                parts.retain(|token| !matches!(token, Token::Whitespace(_)));
                rewritten.extend(parts.into_iter().map(locate));
            }
            // Without a keyword, grouping sets reach the dialect, which allows them to nest.
            (Token::Word(word), _)
                if matches!(word.keyword, Keyword::CUBE | Keyword::GROUPING | Keyword::ROLLUP)
                    || is_plain_name(tokens, index) =>
            {
                rewritten.push(locate(Token::Word(Word {
                    keyword: Keyword::NoKeyword,
                    ..word.clone()
                })));
            }
            (Token::Word(word), _) if starts_grouping && word.keyword == Keyword::DISTINCT => {
                let marker = Token::SingleQuotedByteStringLiteral(DISTINCT_MARKER.to_owned());
                rewritten.extend([marker, Token::Comma].map(locate));
            }
            // Before a key, `ALL` is the default. Alone, it is DataFusion's `GROUP BY ALL`.
            (Token::Word(word), Some(next))
                if starts_grouping
                    && word.keyword == Keyword::ALL
                    && *next != Token::RParen
                    && !RESERVED_FOR_TABLE_ALIAS.contains(&get_keyword(next)) => {}
            // The parser would take a string that starts the offset of a frame for an interval.
            (Token::SingleQuotedString(_), Some(next))
                if (*next == Token::DoubleColon
                    || matches!(get_keyword(next), Keyword::PRECEDING | Keyword::FOLLOWING))
                    && matches!(
                        get_previous_keyword(1),
                        Keyword::AND
                            | Keyword::BETWEEN
                            | Keyword::GROUPS
                            | Keyword::RANGE
                            | Keyword::ROWS
                    ) =>
            {
                rewritten.extend([Token::LParen, current.token.clone(), Token::RParen].map(locate));
            }
            // The parser accepts an empty select list only before `FROM`.
            (Token::Word(word), Some(Token::Word(next)))
                if word.keyword == Keyword::SELECT
                    && get_previous_keyword(1) != Keyword::AS
                    && matches!(next.keyword, Keyword::WHERE | Keyword::UNION) =>
            {
                let [from, select] = ["FROM", "SELECT"].map(Token::make_keyword);
                let one = Token::Number("1".to_owned(), false);
                rewritten.extend(
                    [select.clone(), from, Token::LParen, select, one, Token::RParen].map(locate),
                );
            }
            (Token::Word(word), _)
                if word.keyword == Keyword::TABLE && is_table_query(tokens, index) =>
            {
                let [select, from] = ["SELECT", "FROM"].map(Token::make_keyword);
                rewritten.extend([select, Token::Mul, from].map(locate));
            }
            // The parser accepts only a literal as the count of `FETCH`.
            (Token::Word(word), _)
                if word.keyword == Keyword::ONLY
                    && let Some(start) = find_parenthesized_fetch(&rewritten) =>
            {
                rewritten.pop();
                rewritten.splice(start..start + 2, [locate(Token::make_keyword("LIMIT"))]);
            }
            // The parser knows a type only by its unquoted, unqualified name.
            (Token::Word(word), _)
                if TYPE_NAMES.contains(&word.value.as_str())
                    && let [.., cast, namespace, period] = &rewritten[..]
                    && [&cast.token, &period.token] == [&Token::DoubleColon, &Token::Period]
                    && matches!(&namespace.token, Token::Word(it) if it.value == "pg_catalog") =>
            {
                rewritten.truncate(rewritten.len() - 2);
                rewritten.push(locate(Token::make_word(&word.value, None)));
            }
            // No table inherits from another.
            (Token::Word(word), Some(next @ Token::Word(_)))
                if word.keyword == Keyword::ONLY
                    && matches!(
                        get_previous_keyword(1),
                        Keyword::FROM | Keyword::JOIN | Keyword::USING
                    )
                    && !ends_from_item(next) => {}
            // The parser refuses `COLLATE` after a cast. These collations change nothing, except that a
            // sort key with one is an expression, and so names no output column.
            (Token::Word(word), _)
                if get_previous_keyword(1) == Keyword::COLLATE
                    && COLLATIONS.contains(&word.value.as_str())
                    && !matches!(&tokens[..index], [.., start, TokenWithSpan { token: Token::Word(_), .. }, _]
                        if *start == Token::Comma || get_previous_keyword(3) == Keyword::BY) =>
            {
                rewritten.pop();
            }
            (Token::Word(_), _) if ends_with_using_and_as(&rewritten) => {
                rewritten.truncate(rewritten.len() - 2);
                let marker = Token::make_word(USING_ALIAS_MARKER, Some('"'));
                rewritten.extend(
                    [Token::Comma, marker, Token::Period, current.token.clone(), Token::RParen]
                        .map(locate),
                );
            }
            _ => rewritten.push(current.clone()),
        }
    }
    Ok(rewritten)
}

/// Returns whether the first `item` of a `GROUP BY` is the keyword `DISTINCT`.
pub(crate) fn is_distinct_marker(item: &Expr) -> bool {
    matches!(item, Expr::Value(it) if it.value == Value::SingleQuotedByteStringLiteral(DISTINCT_MARKER.to_owned()))
}

/// Returns the row that `item` expands, if it is `(<row>).*`.
pub(crate) fn get_expanded_row(item: &Expr) -> Option<&Expr> {
    let Expr::CompoundFieldAccess { root, access_chain } = item else { return None };
    matches!(&access_chain[..], [AccessExpr::Dot(Expr::Identifier(it))] if it.value == ALL_FIELDS_MARKER).then_some(root)
}

/// Returns the columns and the alias of `USING (<columns>) [AS <alias>]`.
pub(crate) fn split_using_list(list: &[ObjectName]) -> (Vec<String>, Option<String>) {
    let mut names = list.iter().map(fold_object_name).collect_vec();
    let alias = names.pop_if(|name| matches!(&name[..], [it, _] if it == USING_ALIAS_MARKER));
    (names.iter().map(|name| name.join(".")).collect(), alias.and_then(|mut it| it.pop()))
}

/// Returns the index of `FETCH` if `tokens` end with `FETCH FIRST (<count>) ROWS`.
fn find_parenthesized_fetch(tokens: &[TokenWithSpan]) -> Option<usize> {
    let (unit, tokens) = tokens.split_last()?;
    if !matches!(get_keyword(&unit.token), Keyword::ROW | Keyword::ROWS)
        || tokens.last()?.token != Token::RParen
    {
        return None;
    }
    let mut depth = 0;
    let count_index = tokens.iter().rposition(|it| {
        depth += i32::from(it.token == Token::RParen) - i32::from(it.token == Token::LParen);
        depth == 0
    })?;
    let keywords = tokens[..count_index].last_chunk()?.each_ref().map(|it| get_keyword(&it.token));
    matches!(keywords, [Keyword::FETCH, Keyword::FIRST | Keyword::NEXT]).then(|| count_index - 2)
}

/// Returns whether `tokens` end with `AS` or a period, after which any word is a name.
fn ends_before_name(tokens: &[TokenWithSpan]) -> bool {
    tokens
        .last()
        .is_some_and(|it| it.token == Token::Period || get_keyword(&it.token) == Keyword::AS)
}

/// Returns whether `tokens` end with `USING (<names>) AS`.
fn ends_with_using_and_as(tokens: &[TokenWithSpan]) -> bool {
    let mut tokens = tokens.iter().rev().map(|it| &it.token);
    tokens.next().map(get_keyword) == Some(Keyword::AS)
        && tokens.next() == Some(&Token::RParen)
        && tokens
            .by_ref()
            .tuples()
            .find(|it| !matches!(it, (Token::Word(_), Token::Comma)))
            .is_some_and(|it| matches!(it, (Token::Word(_), Token::LParen)))
        && tokens.next().map(get_keyword) == Some(Keyword::USING)
}

/// Returns the index of the `ESCAPE` after the token at `index`, if both are arguments of `substring`.
fn find_substring_escape(tokens: &[TokenWithSpan], index: usize) -> Option<usize> {
    let count_depth = |it: &TokenWithSpan| {
        i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen)
    };
    let mut depth = 0;
    // Stopping at another `SIMILAR` keeps the search linear.
    let is_similar = |it: &TokenWithSpan| get_keyword(&it.token) == Keyword::SIMILAR;
    let start = tokens[..index].iter().rposition(|it| {
        depth += count_depth(it);
        depth > 0 || depth == 0 && is_similar(it)
    })?;
    if depth == 0 || get_keyword(&tokens[..start].last()?.token) != Keyword::SUBSTRING {
        return None;
    }
    let end = (index..tokens.len()).find(|it| {
        depth += count_depth(&tokens[*it]);
        depth == 0 || depth == 1 && get_keyword(&tokens[*it].token) == Keyword::ESCAPE
    });
    end.filter(|_| depth == 1)
}

/// Returns whether `tokens` end with `trim (` and an optional side.
fn starts_trim(tokens: &[TokenWithSpan]) -> bool {
    let mut tokens = tokens.iter().rev().map(|it| &it.token).peekable();
    tokens.next_if(|it| {
        matches!(get_keyword(it), Keyword::BOTH | Keyword::LEADING | Keyword::TRAILING)
    });
    tokens.next() == Some(&Token::LParen) && tokens.next().map(get_keyword) == Some(Keyword::TRIM)
}

fn starts_query(tokens: &[TokenWithSpan]) -> bool {
    let first = tokens.iter().map(|token| &token.token).find(|token| **token != Token::LParen);
    matches!(first, Some(Token::Word(word))
        if matches!(word.keyword, Keyword::SELECT | Keyword::VALUES | Keyword::WITH))
}

/// Inserts each value of `insertions` before the token at its index.
pub(super) fn insert_tokens(
    tokens: Vec<TokenWithSpan>,
    mut insertions: HashMap<usize, Vec<Token>>,
) -> Vec<TokenWithSpan> {
    let tokens = tokens.into_iter().enumerate().flat_map(|(index, current)| {
        let (inserted, span) = (insertions.remove(&index).unwrap_or_default(), current.span);
        inserted.into_iter().map(move |token| TokenWithSpan::new(token, span)).chain([current])
    });
    tokens.collect()
}

pub(super) fn get_keyword(token: &Token) -> Keyword {
    match token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

/// Returns whether `token` is the unquoted word `text`, in any case.
pub(super) fn is_word(token: &Token, text: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}
