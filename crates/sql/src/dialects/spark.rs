//! The clauses and names that have another meaning in Spark.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, Expr, GroupByExpr, Ident, Select, SelectItem, Subscript, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use shoal_traversal::visit_expressions_mut;

pub(super) fn translate_grouping(select: &mut Select) {
    let GroupByExpr::Expressions(items, _) = &select.group_by else { return };
    if let Some(having) = &mut select.having {
        let mut key_forms = Vec::new();
        for key in items.iter().flat_map(list_keys) {
            let item = find_select_item(&select.projection, key);
            key_forms.extend(item.into_iter().chain([key]).map(create_key_form));
        }
        replace_aliases(having, &select.projection, &key_forms);
    }
    // Unless there is no key at all, no grouping set has a row if the input has none.
    let has_keys = |item: &Expr| {
        matches!(item, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_))
            && !list_keys(item).is_empty()
    };
    if items.iter().any(has_keys) {
        let parser = Parser::new(&GenericDialect).try_with_sql("count(1) > 0");
        let has_rows =
            parser.and_then(|mut it| it.parse_expr()).expect("the condition is valid SQL");
        let conditions = select.having.take().into_iter().chain([has_rows]);
        select.having = conditions.reduce(|left, right| Expr::BinaryOp {
            left: left.into(),
            op: BinaryOperator::And,
            right: right.into(),
        });
    }
}

fn list_keys(item: &Expr) -> Vec<&Expr> {
    match item {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter().flatten().flat_map(list_keys).collect()
        }
        Expr::Tuple(keys) => keys.iter().flat_map(list_keys).collect(),
        _ => vec![item],
    }
}

/// Returns the expression of the select item whose alias or position is `key`.
fn find_select_item<'a>(projection: &'a [SelectItem], key: &Expr) -> Option<&'a Expr> {
    projection.iter().zip(1..).find_map(|(item, position)| match (item, key) {
        (SelectItem::ExprWithAlias { expr, alias }, Expr::Identifier(name)) => {
            alias.value.eq_ignore_ascii_case(&name.value).then_some(expr)
        }
        (
            SelectItem::ExprWithAlias { expr, .. } | SelectItem::UnnamedExpr(expr),
            Expr::Value(literal),
        ) => (literal.to_string().parse::<usize>() == Ok(position)).then_some(expr),
        _ => None,
    })
}

/// Outside of calls, a name in `HAVING` is part of a grouping key or else an alias, before it is an input.
/// `keys` are results of [`create_key_form`].
fn replace_aliases(expr: &mut Expr, projection: &[SelectItem], keys: &[Expr]) {
    match expr {
        _ if keys.contains(&create_key_form(expr)) => {}
        Expr::Identifier(_) => {
            if let Some(aliased) = find_select_item(projection, expr) {
                *expr = Expr::Nested(Box::new(aliased.clone()));
            }
        }
        Expr::BinaryOp { left, right, .. } => {
            replace_aliases(left, projection, keys);
            replace_aliases(right, projection, keys);
        }
        Expr::Nested(operand)
        | Expr::UnaryOp { expr: operand, .. }
        | Expr::IsNull(operand)
        | Expr::IsNotNull(operand)
        | Expr::Between { expr: operand, .. }
        | Expr::InList { expr: operand, .. }
        | Expr::Like { expr: operand, .. } => replace_aliases(operand, projection, keys),
        _ => {}
    }
}

/// Returns `expr` in lower case, without parentheses, quotes and qualifiers.
fn create_key_form(expr: &Expr) -> Expr {
    let mut form = expr.clone();
    let _: ControlFlow<()> = visit_expressions_mut(&mut form, |node| {
        match node {
            Expr::Nested(inner) => *node = Expr::clone(inner),
            Expr::Identifier(name) => *name = Ident::new(name.value.to_lowercase()),
            Expr::CompoundIdentifier(parts) if let Some(name) = parts.last() => {
                *node = Expr::Identifier(Ident::new(name.value.to_lowercase()));
            }
            Expr::Function(call) => {
                call.name = Ident::new(call.name.to_string().to_lowercase()).into()
            }
            _ => {}
        }
        ControlFlow::Continue(())
    });
    form
}

/// Makes each `.name` after a subscript a subscript, because it may be a map's case-sensitive key.
pub(super) fn keep_key_case(access_chain: &mut [AccessExpr]) {
    let after_subscript = access_chain.iter_mut().skip_while(|it| matches!(it, AccessExpr::Dot(_)));
    for access in after_subscript {
        if let AccessExpr::Dot(Expr::Identifier(name)) = access {
            *access = AccessExpr::Subscript(Subscript::Index {
                index: Expr::value(Value::SingleQuotedString(name.value.clone())),
            });
        }
    }
}
