//! The joins that nest without parentheses, as in `a JOIN b CROSS JOIN c ON …`.

use std::collections::HashMap;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{get_keyword, insert_tokens};

/// A join whose `ON` or `USING` is still to come.
struct OpenJoin {
    operand_index: usize,
    /// The number of parentheses around it.
    depth: usize,
    needs_parentheses: bool,
}

/// The parser nests only joins that have a condition. So a right operand with a cross join or a natural join
/// gets parentheses.
pub(super) fn enclose_nested_joins(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{ASOF, CROSS, FULL, INNER, JOIN, LEFT, NATURAL, ON, OUTER, RIGHT, USING};
    let (mut open_joins, mut depth) = (Vec::<OpenJoin>::new(), 0_usize);
    let mut insertions = HashMap::new();
    for (index, current) in tokens.iter().enumerate() {
        match (&current.token, get_keyword(&current.token)) {
            (Token::LParen, _) => depth += 1,
            (Token::RParen, _) => {
                depth = depth.saturating_sub(1);
                while open_joins.pop_if(|it| it.depth > depth).is_some() {}
            }
            (_, JOIN) => {
                let mut keywords = tokens[..index].iter().rev().map(|it| get_keyword(&it.token));
                match keywords.find(|it| !matches!(it, FULL | INNER | LEFT | OUTER | RIGHT)) {
                    Some(CROSS | NATURAL) => {
                        if let Some(join) = open_joins.last_mut().filter(|it| it.depth == depth) {
                            join.needs_parentheses = true;
                        }
                    }
                    Some(ASOF) => {}
                    _ => open_joins.push(OpenJoin {
                        operand_index: index + 1,
                        depth,
                        needs_parentheses: false,
                    }),
                }
            }
            (_, ON | USING) => {
                let join = open_joins.pop_if(|it| it.depth == depth);
                if let Some(join) = join.filter(|it| it.needs_parentheses) {
                    insertions.insert(join.operand_index, vec![Token::LParen]);
                    insertions.insert(index, vec![Token::RParen]);
                }
            }
            _ => {}
        }
    }
    insert_tokens(tokens, insertions)
}
