//! PostgreSQL's rules for names, for code that interprets a syntax tree itself.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

pub use shoal_functions::field_names::get_field_name;

pub use crate::parse::{fold_identifier, fold_object_name, get_item_name, quote_identifier};

/// The metadata key of a column's comment, in the schemas that are listed.
pub const COMMENT_KEY: &str = "shoal.comment";

/// Returns the folded parts of a name such as `freight."Shipments"`, or `None` if it is invalid.
pub fn parse_qualified_name(text: &str) -> Option<Vec<String>> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    Some(parser.parse_multipart_identifier().ok()?.iter().map(fold_identifier).collect())
}
