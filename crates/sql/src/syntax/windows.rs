//! Named windows, and the frames that the binder plans.
//!
//! The parser has no `EXCLUDE` clause. So that is parsed as a last sort key of its window: a bit
//! string that is not valid in PostgreSQL.

use std::collections::HashMap;
use std::mem;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, NamedWindowDefinition,
    NamedWindowExpr, OrderBy, OrderByExpr, Select, Value, ValueWithSpan, WindowFrameBound,
    WindowSpec, WindowType,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::aggregates::parenthesize_sort_keys;
use super::normalize::{create_function, create_string, list_plain_arguments};
use super::scope::visit_own_expressions;
use super::tokens::{get_keyword, is_word};
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

const EXCLUSIONS: [&str; 4] = ["CURRENT ROW", "GROUP", "TIES", NO_EXCLUSION];
const NO_EXCLUSION: &str = "NO OTHERS";

/// Moves each `EXCLUDE` clause to the sort keys of its window.
pub(super) fn rewrite_exclusions(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    /// What is known of the tokens directly inside one pair of parentheses.
    #[derive(Default)]
    struct Level {
        has_sort_keys: bool,
        frame_index: Option<usize>,
    }
    let (mut rewritten, mut rest) = (Vec::with_capacity(tokens.len()), &tokens[..]);
    let (mut level, mut outer_levels) = (Level::default(), Vec::new());
    while let Some(current) = rest.split_off_first() {
        match (&current.token, get_keyword(&current.token)) {
            (Token::LParen, _) => outer_levels.push(mem::take(&mut level)),
            (Token::RParen, _) => level = outer_levels.pop().unwrap_or_default(),
            (_, Keyword::ORDER) => level.has_sort_keys = true,
            (_, Keyword::ROWS | Keyword::RANGE | Keyword::GROUPS) => {
                level.frame_index = Some(rewritten.len());
            }
            (_, Keyword::EXCLUDE)
                if let Some((index, exclusion)) = level.frame_index.zip(match_exclusion(rest)) =>
            {
                let mut key = match level.has_sort_keys {
                    true => vec![Token::Comma],
                    false => ["ORDER", "BY"].map(Token::make_keyword).into(),
                };
                key.push(Token::SingleQuotedByteStringLiteral(exclusion.to_owned()));
                let key = key.into_iter().map(|token| TokenWithSpan::new(token, current.span));
                rewritten.splice(index..index, key);
                rest = &rest[exclusion.split(' ').count()..];
                continue;
            }
            _ => {}
        }
        rewritten.push(current.clone());
    }
    rewritten
}

/// Returns the exclusion that `tokens` start with, if a closing parenthesis follows it.
fn match_exclusion(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    EXCLUSIONS.into_iter().find(|exclusion| {
        let mut tokens = tokens.iter().map(|it| &it.token);
        exclusion.split(' ').all(|word| tokens.next().is_some_and(|token| is_word(token, word)))
            && tokens.next() == Some(&Token::RParen)
    })
}

/// Returns the exclusion that `key` stands for, unless it is a real sort key.
pub(crate) fn get_exclusion(key: &OrderByExpr) -> Option<&'static str> {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedByteStringLiteral(text), .. }) =
        &key.expr
    else {
        return None;
    };
    EXCLUSIONS.into_iter().find(|exclusion| exclusion == text)
}

/// Replaces each reference to the `WINDOW` clause of `select` with its definition.
pub(super) fn inline_named_windows(
    select: &mut Select,
    order_by: &mut Option<OrderBy>,
) -> Result<()> {
    let mut definitions = HashMap::new();
    for NamedWindowDefinition(name, definition) in mem::take(&mut select.named_window) {
        let window = match definition {
            NamedWindowExpr::NamedWindow(base) => WindowType::NamedWindow(base),
            NamedWindowExpr::WindowSpec(window) => WindowType::WindowSpec(window),
        };
        let (name, window) = (fold_identifier(&name), resolve_window(window, &definitions)?);
        if definitions.insert(name.clone(), window).is_some() {
            return Err(create_window_error(&name, "is defined twice"));
        }
    }
    let mut inline_window = |expr: &mut Expr| {
        if let Expr::Function(Function { over, .. }) = expr
            && let Some(window) = over.take()
        {
            *over = Some(WindowType::WindowSpec(resolve_window(window, &definitions)?));
        }
        Ok(())
    };
    visit_own_expressions(select, &mut inline_window)?;
    visit_own_expressions(order_by, inline_window)
}

fn resolve_window(
    window: WindowType,
    definitions: &HashMap<String, WindowSpec>,
) -> Result<WindowSpec> {
    let (name, additions) = match window {
        WindowType::NamedWindow(name) => (fold_identifier(&name), None),
        WindowType::WindowSpec(window) => match &window.window_name {
            Some(name) => (fold_identifier(name), Some(window)),
            None => return Ok(window),
        },
    };
    let definition = definitions.get(&name).cloned();
    let mut window = definition.ok_or_else(|| create_window_error(&name, "does not exist"))?;
    let Some(WindowSpec { partition_by, order_by, window_frame, .. }) = additions else {
        return Ok(window);
    };
    if !partition_by.is_empty()
        || order_by.iter().any(|key| get_exclusion(key).is_none()) && !window.order_by.is_empty()
        || window_frame.is_some() && window.window_frame.is_some()
    {
        return Err(create_window_error(&name, "has a clause that its reference overrides"));
    }
    window.order_by.extend(order_by);
    Ok(WindowSpec { window_frame: window_frame.or(window.window_frame), ..window })
}

fn create_window_error(name: &str, problem: &str) -> Error {
    Error::new(ErrorKind::InvalidQuery, format!("window {name:?} {problem}"))
}

/// Normalises the window function `call` with `normalize`. An explicit frame becomes the
/// arguments of [`markers::FRAME`].
pub(super) fn normalize_window_call(
    mut call: Function,
    normalize: fn(Function) -> Result<Expr>,
) -> Result<Expr> {
    parenthesize_sort_keys(&mut call);
    let Some(WindowType::WindowSpec(window)) = &mut call.over else { return normalize(call) };
    let exclusion = window.order_by.last().and_then(get_exclusion);
    window.order_by.pop_if(|_| exclusion.is_some());
    let Some(frame) = window.window_frame.take() else {
        // DataFusion would choose the default frame by functional dependencies that may be false.
        window.window_frame = window.order_by.first().map(|_| Default::default());
        return normalize(call);
    };
    let mut normalized = normalize(call)?;
    let marked = find_marked_call(&mut normalized)
        .ok_or_else(|| Error::internal("a window function was not marked for the binder"))?;
    let bounds = [frame.start_bound, frame.end_bound.unwrap_or(WindowFrameBound::CurrentRow)];
    let bounds = bounds.into_iter().flat_map(|bound| {
        let (kind, offset) = match bound {
            WindowFrameBound::Preceding(Some(offset)) => (create_string("PRECEDING"), *offset),
            WindowFrameBound::Following(Some(offset)) => (create_string("FOLLOWING"), *offset),
            _ => (create_string(bound), Expr::value(Value::Null)),
        };
        [kind, offset]
    });
    let options = [create_string(frame.units), create_string(exclusion.unwrap_or(NO_EXCLUSION))];
    let arguments = list_plain_arguments(marked).into_iter().flatten().cloned();
    *marked = create_function(markers::FRAME, arguments.chain(options).chain(bounds));
    Ok(normalized)
}

/// Returns the call of [`markers::BIND`] in `expr`. Functions of its result, such as that of
/// `json_agg`, have it as their first argument.
fn find_marked_call(expr: &mut Expr) -> Option<&mut Function> {
    let Expr::Function(call) = expr else { return None };
    if fold_object_name(&call.name) == [markers::BIND] {
        return Some(call);
    }
    let FunctionArguments::List(list) = &mut call.args else { return None };
    match list.args.first_mut()? {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => find_marked_call(argument),
        _ => None,
    }
}
