//! From the text of a view to its query.

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, Cte, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetQuantifier,
    TableFactor,
};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::Query;
use super::{
    create_query, create_unsupported_error, fold_identifier, fold_object_name, get_item_name,
    limits, parse_table_mention, parse_tree, tokenize,
};
use crate::dialects::Dialect;

pub(crate) struct ViewQuery {
    pub(crate) query: Query,
    pub(crate) dialect: Dialect,
    /// Whether its columns follow those of a table, and so may have moved since its creation.
    pub(crate) has_wildcard: bool,
    /// For each operand of its outermost set operations, the table whose `*` is its select list, if any.
    pub(crate) output_tables: Vec<Option<TableReference>>,
}

pub(crate) fn parse_view_query(sql: &str, dialect: Dialect) -> Result<ViewQuery> {
    let mut tokens = tokenize(sql, dialect)?;
    dialect.translate_tokens(&mut tokens)?;
    tokens.pop_if(|last| last.token == Token::SemiColon);
    let stack_bytes = limits::estimate_parser_stack_bytes(&tokens)?;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let ast::Statement::Query(tree) = parse_tree(&tokens, dialect)? else {
            return Err(Error::new(ErrorKind::InvalidQuery, "its text is not a query"));
        };
        let query = create_query(tree, sql, dialect)?;
        let (output_tables, has_wildcard) =
            query.inspect_tree(|tree| (list_output_tables(tree, &[]), has_wildcard(&tree.body)));
        if query.is_catalog_query() || query.get_parameter_count() > 0 {
            return Err(create_unsupported_error("a parameter or a system catalog in a view"));
        }
        Ok(ViewQuery { query, dialect, has_wildcard, output_tables })
    })
}

fn has_wildcard(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => select.projection.iter().any(|it| get_item_name(it).is_none()),
        SetExpr::Query(query) => has_wildcard(&query.body),
        SetExpr::SetOperation { left, .. } => has_wildcard(left),
        _ => false,
    }
}

type OutputTables = Vec<Option<TableReference>>;

/// Returns [`ViewQuery::output_tables`]. `outer_ctes` has the name and that result of each visible `WITH` query.
fn list_output_tables(query: &ast::Query, outer_ctes: &[(String, OutputTables)]) -> OutputTables {
    let mut ctes = outer_ctes.to_vec();
    if let Some(with) = &query.with {
        if with.recursive {
            return vec![None];
        }
        for Cte { alias, query, .. } in &with.cte_tables {
            let tables = if alias.columns.is_empty() {
                list_output_tables(query, &ctes)
            } else {
                vec![None]
            };
            ctes.push((fold_identifier(&alias.name), tables));
        }
    }
    list_operand_tables(&query.body, &ctes).into_iter().unique().collect()
}

fn list_operand_tables(body: &SetExpr, ctes: &[(String, OutputTables)]) -> OutputTables {
    use SetQuantifier::{All, Distinct};
    match body {
        SetExpr::Select(select) => find_wildcard_tables(select, ctes).unwrap_or_else(|| vec![None]),
        SetExpr::Query(query) => list_output_tables(query, ctes),
        SetExpr::SetOperation {
            left,
            right,
            set_quantifier: All | Distinct | SetQuantifier::None,
            ..
        } => [left, right].map(|operand| list_operand_tables(operand, ctes)).concat(),
        _ => vec![None],
    }
}

fn find_wildcard_tables(select: &Select, ctes: &[(String, OutputTables)]) -> Option<OutputTables> {
    let get_item_name = |factor: &TableFactor| match factor {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(fold_identifier(&alias.name)),
        TableFactor::Table { name, .. } => fold_object_name(name).pop(),
        _ => None,
    };
    let factors = select.from.iter().flat_map(|it| {
        [&it.relation].into_iter().chain(it.joins.iter().map(|join| &join.relation))
    });
    let factor = match &select.projection[..] {
        [SelectItem::Wildcard(_)] => factors.exactly_one().ok()?,
        [SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _)] => {
            factors
                .filter(|it| get_item_name(it) == fold_object_name(name).pop())
                .exactly_one()
                .ok()?
        }
        _ => return None,
    };
    match factor {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
            if !alias.columns.is_empty() =>
        {
            None
        }
        TableFactor::Derived { subquery, .. } => Some(list_output_tables(subquery, ctes)),
        _ => {
            let mention = parse_table_mention(factor).ok()??;
            let cte =
                ctes.iter().rfind(|(name, _)| mention.namespace.is_none() && *name == mention.name);
            Some(cte.map_or_else(|| vec![Some(mention.reference)], |(_, tables)| tables.clone()))
        }
    }
}
