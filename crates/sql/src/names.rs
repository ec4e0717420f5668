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

/// Returns whether `pg_catalog`, which starts every search path, has a table called `name`.
pub fn is_system_table(name: &str) -> bool {
    const NAMES: &str = "am attrdef attribute auth_members class collation constraint database \
        db_role_setting default_acl depend description enum event_trigger \
        extension foreign_data_wrapper foreign_server foreign_table index indexes \
        inherits language locks matviews namespace opclass partitioned_table \
        policy proc publication publication_namespace publication_rel range \
        replication_slots rewrite roles seclabel sequence sequences settings \
        shdescription shseclabel stat_activity stat_gssapi stat_user_tables \
        statistic_ext stats tables tablespace trigger type user views";
    name.strip_prefix("pg_").is_some_and(|name| NAMES.split(' ').any(|it| it == name))
}
