//! `DECLARE`, `FETCH`, `MOVE` and `CLOSE`.

use datafusion::sql::sqlparser::ast::{CloseCursor, Declare};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::{create_query, create_unsupported_error, fold_identifier};
use crate::dialects::Dialect;
use crate::{CursorCommand, Statement};

pub(super) fn convert_declare(
    declarations: Vec<Declare>,
    text: &str,
    dialect: Dialect,
) -> Result<Statement> {
    match declarations.into_iter().exactly_one() {
        Ok(Declare { names, for_query: Some(query), binary: None | Some(false), hold, .. }) => {
            Ok(Statement::Cursor(CursorCommand::Declare {
                name: names.iter().map(fold_identifier).collect(),
                query: create_query(query, text, dialect)?,
                is_held: hold == Some(true),
            }))
        }
        _ => Err(create_unsupported_error("this form of DECLARE")),
    }
}

pub(super) fn convert_close(cursor: CloseCursor) -> Statement {
    let name = match cursor {
        CloseCursor::All => None,
        CloseCursor::Specific { name } => Some(fold_identifier(&name)),
    };
    Statement::Cursor(CursorCommand::Close { name })
}

/// Parses `FETCH` or `MOVE`, most of whose forms the parser lacks. Returns `None` for any other
/// statement.
pub(super) fn parse_fetch(tokens: &[TokenWithSpan]) -> Option<Result<Statement>> {
    let spell = |token: &TokenWithSpan| token.to_string().to_lowercase();
    let command = Some(spell(&tokens[0])).filter(|word| word == "fetch" || word == "move")?;
    let [_, direction @ .., TokenWithSpan { token: Token::Word(name), span }] = tokens else {
        return Some(Err(Error::new(
            ErrorKind::Syntax,
            format!("{command} needs a cursor's name"),
        )));
    };
    let mut words = direction.iter().map(spell).collect_vec();
    words.pop_if(|word| word == "from" || word == "in");
    let row_count = match words.join(" ").trim_start_matches("forward").trim_start() {
        "" | "next" => 1,
        "all" => u64::MAX,
        count if let Ok(count @ 1..) = count.parse() => count,
        _ => return Some(Err(create_unsupported_error("moving a cursor other than forward"))),
    };
    let name = fold_identifier(&name.to_ident(*span));
    let is_move = command == "move";
    Some(Ok(Statement::Cursor(CursorCommand::Fetch { name, row_count, is_move })))
}
