//! The functions of SQL/JSON. One with a path is an expression of the items that the path selects.

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{Expr as Syntax, FunctionArg, FunctionArgExpr};

use super::lambdas::Argument;
use crate::bind::Binder;
use crate::bind::expression::functions::get_function_name;
use crate::dialects::Dialect;
use crate::types::Bound;
use crate::types::trino::{TrinoType, call_trino_kernel};

const ONLY_ITEM: &str = "if(cardinality(x1) = 1, element_at(x1, 1))";
const ALL_ITEMS: &str = "if(cardinality(x1) > 0, json_format(CAST(x1 AS json)))";

impl Binder<'_> {
    /// Binds `json_array` or `json_object` of scalar values.
    pub(super) fn bind_json_constructor(
        &mut self,
        name: &str,
        arguments: &[FunctionArg],
    ) -> Result<Bound> {
        let mut operands = Vec::new();
        for argument in arguments {
            let create_refusal =
                || Dialect::Trino.wrap_refusal(format!("the argument {argument} of {name}"));
            let value = match (name, argument) {
                ("json_array", FunctionArg::Unnamed(FunctionArgExpr::Expr(value))) => value,
                (
                    "json_object",
                    FunctionArg::ExprNamed { name: key, arg: FunctionArgExpr::Expr(value), .. },
                ) => {
                    let key = self.bind_expr(key)?;
                    operands.push(self.typer.bind_trino_cast(key, TrinoType::VARCHAR, false)?.expr);
                    value
                }
                _ => return Err(create_refusal()),
            };
            // The text of another function of SQL/JSON would be read as JSON.
            let is_json_text = matches!(value, Syntax::Function(call) if matches!(get_function_name(call).as_str(), "json_array" | "json_object" | "json_query"));
            let value = self.bind_expr(value)?;
            if is_json_text
                || value.get_type().is_nested()
                || value.get_trino_type() == TrinoType::Json
            {
                return Err(create_refusal());
            }
            operands.push(self.typer.bind_trino_cast(value, TrinoType::Json, false)?.expr);
        }
        call_trino_kernel(name, operands, TrinoType::VARCHAR)
    }

    /// Binds the function `name` of a text and a path. `clauses` is the text that follows those.
    pub(super) fn bind_json_call(
        &mut self,
        name: &str,
        arguments: Vec<Bound>,
        clauses: &str,
    ) -> Result<Bound> {
        let (clauses, [on_empty, on_error]) = split_defaults(clauses);
        let mut stated = clauses.to_lowercase();
        for default in [
            "null on empty",
            "null on error",
            "false on error",
            "without wrapper",
            "unconditional",
            "array",
            "on scalar string",
            "keep quotes",
        ] {
            stated = stated.replace(default, "");
        }
        let words: Vec<_> = stated.split_whitespace().collect();
        let body = match (name, &words[..]) {
            ("json_exists", []) => {
                "if(x2 IS NOT NULL, coalesce(cardinality(x1) > 0, false))".to_owned()
            }
            ("json_value", []) => format!("try_cast({ONLY_ITEM} AS varchar)"),
            ("json_value", ["returning", words @ ..]) if !words.contains(&"on") => {
                format!("try_cast({ONLY_ITEM} AS {})", words.join(" "))
            }
            ("json_query", [] | ["without", "wrapper"]) => format!("json_format({ONLY_ITEM})"),
            ("json_query", ["omit", "quotes"]) => format!(
                "if(json_format({ONLY_ITEM}) LIKE '\"%', CAST({ONLY_ITEM} AS varchar), json_format({ONLY_ITEM}))"
            ),
            ("json_query", ["with", "wrapper"]) => ALL_ITEMS.to_owned(),
            ("json_query", ["with", "conditional", "wrapper"]) => format!(
                "if(NOT is_json_scalar({ONLY_ITEM}), json_format({ONLY_ITEM}), {ALL_ITEMS})"
            ),
            _ => return Err(Dialect::Trino.wrap_refusal(format!("{name} with {clauses}"))),
        };
        let body = match (on_empty, on_error) {
            ("NULL", "NULL") => body,
            _ => format!(
                "CASE WHEN x2 IS NULL OR {ONLY_ITEM} = JSON 'null' THEN NULL WHEN cardinality(x1) = 0 THEN {on_empty} ELSE coalesce({body}, {on_error}) END"
            ),
        };
        let input = Argument::from(arguments[0].clone());
        let items = self.call_trino_function("$json_items", arguments)?;
        self.bind_definition(&body, vec![items.into(), input])
    }
}

/// Returns the start of `clauses`, and the literals of its `DEFAULT … ON EMPTY` and `DEFAULT … ON ERROR`.
fn split_defaults(mut clauses: &str) -> (&str, [&str; 2]) {
    let [on_error, on_empty] = [" on error", " on empty"].map(|suffix| {
        let lowercase = clauses.to_ascii_lowercase();
        let Some((start, _)) =
            lowercase.strip_suffix(suffix).and_then(|it| it.rsplit_once("default "))
        else {
            return "NULL";
        };
        let literal = &clauses[start.len() + "default ".len()..clauses.len() - suffix.len()];
        let text = literal.strip_prefix('\'').and_then(|it| it.strip_suffix('\''));
        if !literal.bytes().all(|it| it.is_ascii_digit())
            && text.is_none_or(|it| it.contains(['\'', '(', ')']))
        {
            return "NULL";
        }
        clauses = clauses[..start.len()].trim_end();
        literal
    });
    (clauses, [on_empty, on_error])
}
