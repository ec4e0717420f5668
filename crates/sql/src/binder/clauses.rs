//! The markers that stand for a clause or a name, whose arguments are not plain operands.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, ident, lit};
use shoal_core::ErrorKind;

use super::types::Operand;
use super::{Binder, joins, markers, names, try_call, unnest};
use crate::error::wrap_error;
use crate::kernels::IDENTITY;
use crate::optimize::attach_number;
use crate::optimize::reads_schema;
use crate::syntax::ForeignDialect;

pub(super) const CLAUSE_MARKERS: &[&str] = &[
    markers::CONSTANT_KEY,
    markers::DISTINCT_KEY,
    markers::ELEMENT_FIELD,
    markers::EQUAL_KEY,
    markers::EXPANDED_ROW,
    markers::FIELD_OR_COLUMN,
    markers::FIRST,
    markers::FRAME,
    markers::HYPOTHETICAL_RANK,
    markers::KEY,
    markers::LATERAL_ALIAS,
    markers::LATERAL_ROW,
    markers::MERGED,
    markers::MODE,
    markers::NAMED,
    markers::OUTER_COLUMN,
    markers::OUTER_NAME,
    markers::OUTPUT_COLUMN,
    markers::OWN_COLUMN,
    markers::OWN_TABLE,
    markers::QUALIFIED_COLUMN,
    markers::ROW,
    markers::ROW_COMPARISON,
    markers::ROW_SUBQUERY,
    markers::TRY,
    markers::VOLATILE,
    markers::WILDCARD_COLUMN,
];

impl Binder {
    pub(super) fn bind_clause(
        &self,
        name: &str,
        arguments: Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<Expr> {
        match (name, &arguments[..]) {
            (markers::CONSTANT_KEY, [value, _]) if reads_schema(value, schema)? => {
                Ok(value.clone())
            }
            (markers::CONSTANT_KEY, [_, _]) => self.bind_clause(markers::KEY, arguments, schema),
            (markers::DISTINCT_KEY, [value, number, others @ ..]) => {
                let form = names::create_key_form(value, schema);
                // The name of a key omits the casts of its parameters.
                let is_same = |other: &Expr| {
                    names::create_key_form(other, schema) == form
                        || other.schema_name().to_string() == value.schema_name().to_string()
                };
                if others.iter().any(is_same) {
                    // Text differs from the numbers that the syntax tree gives its own keys.
                    let number = lit(number.to_string());
                    return self.bind_clause(markers::KEY, vec![value.clone(), number], schema);
                }
                Ok(value.clone())
            }
            (markers::ELEMENT_FIELD, [column, name, is_output, is_alias, sources @ ..]) => {
                let (name, flags) =
                    (get_text(name), [is_output, is_alias].map(|it| *it == lit(true)));
                let field = unnest::find_element_field(column, name, flags, sources, schema)?;
                Ok(field.unwrap_or_else(|| column.clone()))
            }
            (markers::EQUAL_KEY, [value, candidates @ ..]) => {
                let create_form = |it| {
                    names::create_key_form(&joins::prefer_merged_columns(it, schema).ok()?, schema)
                };
                let (form, mut candidates) = (create_form(value), candidates.as_chunks().0.iter());
                let candidate =
                    candidates.find(|[key, _]| form.is_some() && create_form(key) == form);
                Ok(candidate.map_or(value, |[_, result]| result).clone())
            }
            (markers::EXPANDED_ROW, _) => names::bind_expanded_row(arguments, schema),
            (markers::FIELD_OR_COLUMN, [column, fields @ .., other]) => {
                let field = self.find_nested_field(column, fields.iter().map(get_text), schema);
                Ok(field.unwrap_or_else(|| other.clone()))
            }
            (markers::FIRST, [value, _]) => Ok(value.clone()),
            (markers::FRAME, [call, frame @ ..]) if let Ok(frame) = frame.try_into() => {
                self.bind_frame(call.clone().unalias(), frame, schema)
            }
            (markers::HYPOTHETICAL_RANK, [function, rows, keys @ ..]) => {
                self.bind_hypothetical_rank(get_text(function), rows, keys.as_chunks().0, schema)
            }
            (markers::KEY, [value, number]) => {
                let value = Operand::new(value.clone(), schema)?;
                let field = value.expr.to_field(schema)?.1;
                let key = IDENTITY.call([value.expr, number.clone()], &value.data_type)?;
                // Only the field tells `uuid` from other bytes.
                Ok(match field.extension_type_name() {
                    Some(_) => Expr::Cast(Cast { expr: Box::new(key), field }),
                    None => key,
                })
            }
            (markers::LATERAL_ALIAS, [Expr::OuterReferenceColumn(_, column)])
                if !schema.has_column_with_unqualified_name(&column.name) =>
            {
                let error = ForeignDialect::Spark
                    .create_refusal(format!("the lateral column alias {}", column.name));
                Err(wrap_error(error.kind, error.message))
            }
            (markers::LATERAL_ALIAS, [column]) => Ok(column.clone()),
            (markers::LATERAL_ROW, [source, relation, may_be_padded, scalar, column @ ..]) => {
                let (names, may_be_padded) =
                    ([relation, scalar].map(get_text), *may_be_padded == lit(true));
                self.bind_lateral_row(get_text(source), names, may_be_padded, column.first())
            }
            (markers::MERGED, [column]) => {
                joins::qualify_merged_columns(joins::prefer_merged_column(column, schema), schema)
            }
            (markers::MODE, [values, direction]) => {
                super::aggregates::bind_mode(values.clone(), direction.clone(), schema)
            }
            (markers::NAMED, [value]) => self.complete_name(value.clone(), schema),
            (markers::NAMED, [value, number]) => {
                let value = self.complete_name(value.clone(), schema)?;
                let name = format!("{}#{}", value.schema_name(), number.schema_name());
                Ok(value.alias(name))
            }
            (markers::OUTER_COLUMN, [source, table, name, may_be_padded, row]) => {
                let names = [source, table, name].map(get_text);
                Ok(self.bind_outer_column(names, *may_be_padded == lit(true), row, schema))
            }
            (markers::OUTER_NAME, [column, source_lists @ ..]) => {
                self.check_outer_name(column, source_lists.iter().map(get_text), schema)
            }
            (markers::OUTPUT_COLUMN, [position]) => names::find_output_column(position, schema),
            (markers::OWN_COLUMN, [Expr::OuterReferenceColumn(_, column)])
                if schema.has_column_with_unqualified_name(&column.name) =>
            {
                Ok(ident(&column.name))
            }
            (markers::OWN_COLUMN, [column]) => Ok(column.clone()),
            (markers::OWN_TABLE, [column]) => names::check_own_table(column, schema),
            (markers::QUALIFIED_COLUMN, [source, namespace, table, name, column]) => {
                let outer = self.find_outer_column([source, namespace, table, name].map(get_text));
                Ok(outer.unwrap_or_else(|| column.clone()))
            }
            (markers::ROW, [relation, may_be_padded, scalar, column @ ..]) => {
                let may_be_padded = *may_be_padded == lit(true);
                names::bind_whole_row(
                    [relation, scalar].map(get_text),
                    may_be_padded,
                    column.first(),
                    schema,
                )
            }
            (markers::ROW_COMPARISON, [left, right, operator]) => {
                self.bind_row_comparison([left, right], get_text(operator), schema)
            }
            (markers::ROW_SUBQUERY, [Expr::Exists(rows), test, fields @ ..]) => self
                .bind_row_subquery(fields.to_vec(), get_text(test), rows.subquery.clone(), schema),
            (markers::TRY, [value]) => try_call::bind_try(value.clone(), schema),
            (markers::VOLATILE, [call, number]) => attach_number(call.clone(), number),
            (markers::WILDCARD_COLUMN, [name, other, tables @ ..]) => {
                let tables: Vec<_> = tables.iter().map(get_text).collect();
                let column = names::find_table_column(get_text(name), &tables, schema);
                Ok(column.unwrap_or_else(|| other.clone()))
            }
            _ => Err(wrap_error(
                ErrorKind::UndefinedFunction,
                format!("function {name} does not exist"),
            )),
        }
    }
}

/// Returns the value of an argument that the syntax tree always has as a string literal.
pub(super) fn get_text(argument: &Expr) -> &str {
    argument.as_literal().and_then(|value| value.try_as_str()?).unwrap_or_default()
}
