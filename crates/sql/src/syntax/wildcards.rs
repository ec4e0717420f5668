//! `table.*`, which DataFusion expands only if it spells the table's name as `FROM` does.

use datafusion::sql::sqlparser::ast::{
    Select, SelectItem, SelectItemQualifiedWildcardKind, TableFactor,
};
use itertools::Itertools;

use super::fold_object_name;
use super::qualified_columns::SEARCH_PATH_MARKER;
use super::whole_rows::list_from_items;

/// Adds the namespace to each such name in the normalised `select`, or removes it.
pub(super) fn match_wildcard_qualifiers(select: &mut Select) {
    let tables = list_from_items(select).into_iter().map(|item| match &*item.factor {
        TableFactor::Table { name, alias: None, .. } => {
            let mut path = fold_object_name(name);
            path.retain(|part| part != SEARCH_PATH_MARKER);
            (path, Some(name.clone()))
        }
        _ => (vec![item.name], None),
    });
    let tables = tables.collect_vec();
    for item in &mut select.projection {
        if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) =
            item
        {
            let path = fold_object_name(name);
            let matches = tables.iter().filter(|it| it.0.ends_with(&path) || path.ends_with(&it.0));
            let table = tables.iter().find(|it| it.0 == path).or(matches.exactly_one().ok());
            if let Some((_, Some(table_name))) = table {
                name.clone_from(table_name);
            }
        }
    }
}
