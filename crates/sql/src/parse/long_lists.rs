//! Packs a long `IN` list of integers or strings into one token.
//!
//! An element would otherwise become a node of several hundred bytes in each of several trees.

use datafusion::sql::sqlparser::ast::{DollarQuotedString, Expr, Value};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use shoal_functions::value_set::MIN_VALUE_COUNT;

/// The tag of the dollar-quoted string that holds a packed list. No text can spell it.
const LIST_TAG: &str = "$in_list";

/// Returns `None` if `tokens` have no such list.
pub(super) fn pack_lists(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    let (mut packed, mut copied_count) = (Vec::new(), 0);
    for (pair, start) in tokens.windows(2).zip(2..) {
        if matches!(&pair[0].token, Token::Word(word) if word.keyword == Keyword::IN)
            && pair[1] == Token::LParen
            && let Some((value, token_count)) = encode_list(&tokens[start..])
        {
            // No SQL text yields this tag, because it has a dollar sign.
            let tag = Some(LIST_TAG.to_owned());
            let list = Token::DollarQuotedString(DollarQuotedString { value, tag });
            packed.extend_from_slice(&tokens[copied_count..start]);
            packed.push(TokenWithSpan::new(list, tokens[start].span));
            copied_count = start + token_count;
        }
    }
    (copied_count > 0).then(|| [&packed, &tokens[copied_count..]].concat())
}

/// Returns the elements as a JSON array, if `list` was packed.
pub(crate) fn get_packed_list(list: &[Expr]) -> Option<&str> {
    let [Expr::Value(element)] = list else { return None };
    let Value::DollarQuotedString(text) = &element.value else { return None };
    (text.tag.as_deref() == Some(LIST_TAG)).then_some(&text.value)
}

/// Returns the elements before the closing parenthesis as a JSON array, and their token count.
fn encode_list(tokens: &[TokenWithSpan]) -> Option<(String, usize)> {
    let end = tokens.iter().position(|it| matches!(it.token, Token::LParen | Token::RParen))?;
    let elements = tokens[..end].split(|token| *token == Token::Comma);
    if tokens[end] != Token::RParen || elements.clone().nth(MIN_VALUE_COUNT - 1).is_none() {
        return None;
    }
    let json = match elements.clone().map(parse_integer).collect::<Option<Vec<_>>>() {
        Some(integers) => serde_json::to_string(&integers),
        None => serde_json::to_string(&elements.map(get_string).collect::<Option<Vec<_>>>()?),
    };
    Some((json.ok()?, end))
}

fn parse_integer(element: &[TokenWithSpan]) -> Option<i64> {
    let (sign, number) = match element {
        [number] => (1, number),
        [minus, number] if *minus == Token::Minus => (-1, number),
        _ => return None,
    };
    let Token::Number(digits, false) = &number.token else { return None };
    Some(sign * digits.parse::<i64>().ok()?)
}

fn get_string(element: &[TokenWithSpan]) -> Option<&str> {
    let [TokenWithSpan { token: Token::SingleQuotedString(text), .. }] = element else {
        return None;
    };
    Some(text)
}
