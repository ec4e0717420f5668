//! The subqueries that the parser would misread.

use std::collections::HashMap;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{get_keyword, insert_tokens};

/// The parser takes the start of `IN ((SELECT …), …)` for the subquery of `IN`. So a list that starts
/// with a subquery gets `coalesce(…, NULL)` around it.
pub(super) fn wrap_listed_subqueries(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{EXCEPT, FETCH, IN, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, WITH};
    let mut insertions = HashMap::new();
    for start in 2..tokens.len().saturating_sub(1) {
        let [keyword, list, item, first] = [0, 1, 2, 3].map(|it| &tokens[start - 2 + it].token);
        if [list, item] != [&Token::LParen; 2]
            || get_keyword(keyword) != IN
            || !matches!(get_keyword(first), SELECT | WITH)
        {
            continue;
        }
        let mut depth = 0;
        let mut rest = tokens[start..].iter().map(|it| &it.token);
        let length = rest.position(|token| {
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            depth == 0
        });
        if let Some((length, next)) = length.zip(rest.next())
            && *next != Token::RParen
            && !matches!(
                get_keyword(next),
                EXCEPT | FETCH | INTERSECT | LIMIT | OFFSET | ORDER | UNION
            )
        {
            insertions.insert(start, vec![Token::make_word("coalesce", None), Token::LParen]);
            insertions.insert(
                start + length + 1,
                vec![Token::Comma, Token::make_keyword("NULL"), Token::RParen],
            );
        }
    }
    insert_tokens(tokens, insertions)
}
