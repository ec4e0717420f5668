//! PostgreSQL's names for output columns.

use datafusion::sql::sqlparser::ast::{
    self, DataType, Expr, SelectItem, SetExpr, TimezoneInfo, TrimWhereField,
};

use super::{fold_identifier, fold_object_name};

const ANONYMOUS_NAME: &str = "?column?";

/// Returns the name of an output column, or `None` for a wildcard.
pub fn get_item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(fold_identifier(alias)),
        SelectItem::UnnamedExpr(expr) => {
            let name = derive_name(expr).or_else(|| derive_fallback_name(expr));
            Some(name.unwrap_or_else(|| ANONYMOUS_NAME.to_owned()))
        }
        _ => None,
    }
}

/// Returns the name of a column or function, which shows through a cast.
fn derive_name(expr: &Expr) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => return Some(fold_identifier(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(fold_identifier),
        Expr::Function(function) => return fold_object_name(&function.name).pop(),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|access| match access {
                ast::AccessExpr::Dot(field) => Some(field),
                ast::AccessExpr::Subscript(_) => None,
            });
            return derive_name(field.unwrap_or(root));
        }
        Expr::Nested(expr)
        | Expr::Cast { expr, .. }
        | Expr::Collate { expr, .. }
        | Expr::Case { else_result: Some(expr), .. } => return derive_name(expr),
        Expr::Subquery(query) => return get_first_column_name(&query.body),
        Expr::Array(_) => "array",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Ceil { .. } => "ceil",
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Floor { .. } => "floor",
        Expr::Overlay { .. } => "overlay",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        Expr::Tuple(_) => "row",
        _ => return None,
    };
    Some(name.to_owned())
}

fn get_first_column_name(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Query(query) => get_first_column_name(&query.body),
        SetExpr::SetOperation { left, .. } => get_first_column_name(left),
        _ => get_item_name(body.as_select()?.projection.first()?),
    }
}

fn derive_fallback_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(expr) => derive_fallback_name(expr),
        Expr::Cast { data_type, .. } => Some(get_type_name(data_type)),
        Expr::TypedString(literal) => Some(get_type_name(&literal.data_type)),
        Expr::Interval(_) => Some("interval".to_owned()),
        Expr::Case { .. } => Some("case".to_owned()),
        _ => None,
    }
}

/// Returns the name that `pg_type` has for `data_type`.
fn get_type_name(data_type: &DataType) -> String {
    let name = match data_type {
        DataType::SmallInt(_) => "int2",
        DataType::Int(_) | DataType::Integer(_) => "int4",
        DataType::BigInt(_) => "int8",
        DataType::Real => "float4",
        DataType::Float(_) | DataType::DoublePrecision => "float8",
        DataType::Decimal(_) | DataType::Dec(_) => "numeric",
        DataType::Boolean => "bool",
        DataType::Char(_) | DataType::Character(_) => "bpchar",
        DataType::CharacterVarying(_) => "varchar",
        DataType::Timestamp(_, TimezoneInfo::WithTimeZone) => "timestamptz",
        _ => {
            let text = data_type.to_string().to_lowercase();
            return text.split(['(', ' ', '[']).next().unwrap_or_default().to_owned();
        }
    };
    name.to_owned()
}
