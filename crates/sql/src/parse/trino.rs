//! What Trino's grammar has beyond PostgreSQL's.

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, LambdaFunction, LambdaFunctionParameter, LambdaSyntax,
    OneOrManyWithParens, TypedString, Value,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::tokens::{get_keyword, is_word};
use crate::dialects::KEPT_CASE;

/// The types whose names may start a literal.
const LITERAL_TYPES: [&str; 17] = [
    "bigint",
    "boolean",
    "char",
    "date",
    "decimal",
    "double",
    "int",
    "integer",
    "json",
    "real",
    "smallint",
    "time",
    "timestamp",
    "tinyint",
    "uuid",
    "varbinary",
    "varchar",
];

/// These are names in Trino, and operators or calls in PostgreSQL.
const UNRESERVED_WORDS: [&str; 4] = ["isnull", "notnull", "session_user", "user"];

const JSON_FUNCTIONS: [&str; 3] = ["json_exists", "json_query", "json_value"];

/// Numbers the parameters of one statement, and respells what the parser lacks.
pub(super) fn rewrite_tokens(tokens: &[TokenWithSpan]) -> Result<Vec<TokenWithSpan>> {
    let (mut rewritten, mut parameter_count) = (Vec::with_capacity(tokens.len()), 0);
    for current in &wrap_values(tokens) {
        let locate = |token| TokenWithSpan::new(token, current.span);
        match &current.token {
            Token::Placeholder(name) if name == "?" => {
                parameter_count += 1;
                rewritten.push(locate(Token::Placeholder(format!("${parameter_count}"))));
            }
            Token::HexStringLiteral(digits) => {
                let digits = Token::SingleQuotedString(digits.split_whitespace().collect());
                rewritten.extend(
                    [Token::make_word("from_hex", None), Token::LParen, digits, Token::RParen]
                        .map(locate),
                );
            }
            token @ Token::Word(word) if UNRESERVED_WORDS.iter().any(|it| is_word(token, it)) => {
                rewritten.push(locate(Token::make_word(&word.value, Some('"'))));
            }
            Token::Word(word) if word.quote_style == Some('`') => {
                let message = format!("syntax error: write {word} in double quotes");
                return Err(Error::new(ErrorKind::Syntax, message));
            }
            _ => rewritten.push(current.clone()),
        }
    }
    Ok(rewritten)
}

/// Puts each row of `VALUES 1, ROW(2)` in plain parentheses.
fn wrap_values(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, ORDER, UNION, VALUES, WHEN};
    let mut wrapped: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // The bracket depth of each open `VALUES`, and the index in `wrapped` of its current row.
    let (mut lists, mut depth) = (Vec::<(i32, usize)>::new(), 0);
    let end = TokenWithSpan::new_eof();
    for current in tokens.iter().chain([&end]) {
        let keyword = get_keyword(&current.token);
        let ends_row = matches!(current.token, Token::Comma | Token::RParen | Token::EOF)
            || matches!(keyword, EXCEPT | FETCH | INTERSECT | LIMIT | OFFSET | ORDER | UNION)
            // The next clause of a `MERGE`.
            || keyword == WHEN && lists.last().is_some_and(|it| is_one_group(&wrapped[it.1..]));
        if let Some((_, start)) = lists.pop_if(|it| ends_row && it.0 == depth) {
            if !is_one_group(&wrapped[start..]) {
                wrapped.insert(start, TokenWithSpan::new(Token::LParen, current.span));
                wrapped.push(TokenWithSpan::new(Token::RParen, current.span));
            }
            lists.extend((current.token == Token::Comma).then_some((depth, wrapped.len() + 1)));
        }
        depth += get_depth_change(&current.token);
        lists.extend((keyword == VALUES).then_some((depth, wrapped.len() + 1)));
        wrapped.push(current.clone());
    }
    wrapped.pop();
    wrapped
}

fn get_depth_change(token: &Token) -> i32 {
    i32::from(matches!(token, Token::LParen | Token::LBracket))
        - i32::from(matches!(token, Token::RParen | Token::RBracket))
}

/// Returns whether `tokens` are one pair of parentheses around anything but a query.
fn is_one_group(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    let end = tokens.iter().position(|it| {
        depth += get_depth_change(&it.token);
        depth == 0
    });
    matches!(tokens, [first, second, ..] if *first == Token::LParen && get_keyword(&second.token) != Keyword::SELECT)
        && end == Some(tokens.len() - 1)
}

/// Parses a lambda, a cast or a typed literal. Returns `None` at any other expression.
pub(super) fn parse_prefix(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    Some(match parser.peek_tokens_ref().map(|it| &it.token) {
        _ if is_at_lambda(parser) => parse_lambda(parser),
        [name, Token::LParen] if is_word(name, "cast") => parse_cast(parser, CastKind::Cast),
        [name, Token::LParen] if is_word(name, "try_cast") => parse_cast(parser, CastKind::TryCast),
        [name, Token::SingleQuotedString(_)]
            if LITERAL_TYPES.iter().any(|it| is_word(name, it)) =>
        {
            let data_type = create_type(parser.next_token().to_string().to_lowercase());
            parser.parse_value().map(|value| {
                Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: false })
            })
        }
        [name, Token::LParen] if JSON_FUNCTIONS.iter().any(|it| is_word(name, it)) => {
            parse_json_call(parser)
        }
        _ => return None,
    })
}

/// Parses a function of SQL/JSON as a call whose third argument is the text of its other clauses.
fn parse_json_call(parser: &mut Parser) -> Result<Expr, ParserError> {
    let name = parser.parse_identifier()?;
    parser.advance_token();
    let input = parser.parse_expr()?;
    let _ = parser.parse_keywords(&[Keyword::FORMAT, Keyword::JSON]);
    parser.expect_token(&Token::Comma)?;
    let path = Expr::Value(parser.parse_value()?);
    let clauses = Expr::value(Value::SingleQuotedString(read_to_parenthesis(parser)?));
    let args =
        [input, path, clauses].map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it))).into();
    Ok(Expr::Function(Function {
        name: vec![name].into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    }))
}

fn is_at_lambda(parser: &Parser) -> bool {
    let mut tokens = (0..).map(|index| &parser.peek_nth_token_ref(index).token);
    let has_parameters = match tokens.next() {
        Some(Token::LParen) => {
            tokens.find(|it| !matches!(it, Token::Word(_) | Token::Comma)) == Some(&Token::RParen)
        }
        first => matches!(first, Some(Token::Word(_))),
    };
    has_parameters && tokens.next() == Some(&Token::Arrow)
}

fn parse_lambda(parser: &mut Parser) -> Result<Expr, ParserError> {
    let mut parameters = Vec::new();
    loop {
        match parser.next_token() {
            TokenWithSpan { token: Token::Arrow, .. } => break,
            TokenWithSpan { token: Token::Word(word), span } => {
                parameters
                    .push(LambdaFunctionParameter { name: word.into_ident(span), data_type: None });
            }
            _ => {}
        }
    }
    let (params, body) = (OneOrManyWithParens::Many(parameters), Box::new(parser.parse_expr()?));
    Ok(Expr::Lambda(LambdaFunction { params, body, syntax: LambdaSyntax::Arrow }))
}

fn parse_cast(parser: &mut Parser, kind: CastKind) -> Result<Expr, ParserError> {
    parser.advance_token();
    parser.advance_token();
    let expr = Box::new(parser.parse_expr()?);
    parser.expect_keyword_is(Keyword::AS)?;
    Ok(Expr::Cast {
        kind,
        expr,
        data_type: create_type(read_to_parenthesis(parser)?),
        format: None,
    })
}

/// Consumes the closing parenthesis of the current group, and returns the text before it.
fn read_to_parenthesis(parser: &mut Parser) -> Result<String, ParserError> {
    let (mut tokens, mut depth) = (Vec::new(), 0);
    while !(depth == 0 && parser.peek_token_ref().token == Token::RParen
        || parser.peek_token_ref().token == Token::EOF)
    {
        let token = parser.next_token().token;
        depth += get_depth_change(&token);
        tokens.push(token);
    }
    parser.expect_token(&Token::RParen)?;
    Ok(tokens.iter().join(" ").replace(" (", "(").replace("( ", "(").replace(" )", ")"))
}

/// The binder parses the `text` of a type.
fn create_type(text: String) -> DataType {
    DataType::Custom(vec![Ident::with_quote(KEPT_CASE, text)].into(), Vec::new())
}

/// Returns the text of a type that [`parse_prefix`] has read.
pub(crate) fn get_type_text(data_type: &DataType) -> String {
    match data_type {
        DataType::Custom(name, _) if let Some(text) = name.0[0].as_ident() => text.value.clone(),
        other => other.to_string(),
    }
}
