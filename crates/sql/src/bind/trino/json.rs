//! The functions of SQL/JSON, as expressions of the items that their path selects.

use datafusion::common::Result;

use super::lambdas::Argument;
use crate::bind::Binder;
use crate::dialects::Dialect;
use crate::types::Bound;

const ONLY_ITEM: &str = "if(cardinality(x1) = 1, element_at(x1, 1))";
const ALL_ITEMS: &str = "if(cardinality(x1) > 0, json_format(CAST(x1 AS json)))";

impl Binder<'_> {
    /// Binds the function `name` of a text and a path. `clauses` is the text that follows those.
    pub(super) fn bind_json_call(
        &mut self,
        name: &str,
        arguments: Vec<Bound>,
        clauses: &str,
    ) -> Result<Bound> {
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
        let input = Argument::from(arguments[0].clone());
        let items = self.call_trino_function("$json_items", arguments)?;
        self.bind_definition(&body, vec![items.into(), input])
    }
}
