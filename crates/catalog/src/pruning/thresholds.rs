//! Bounds `ORDER BY … LIMIT`, `min` and `max` by the metadata of files.
//!
//! If files with enough rows are wholly beyond some value, no row before that value is needed. This
//! holds for any choice of those files, and however loose their bounds are.

use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::expr::Sort;
use datafusion::logical_expr::{BinaryExpr, Expr, lit};
use shoal_functions::extreme_rows::ExtremeRows;
use shoal_scan::get_field_id;

use super::{BoundsIndex, Dimension, Key, KeyRange, Predicate, compile_filters};
use crate::statistics::decode_range;

pub(crate) struct ThresholdFinder {
    row_count: u64,
    /// Selects the files that may have a row that fails the scan's filters.
    may_fail: Predicate,
    orders: Vec<Order>,
}

struct Order {
    sort: Sort,
    dimension: Dimension,
    data_type: DataType,
    /// The last key of each file in this order, and the file's row count.
    files: Vec<(Key, u64)>,
}

impl ThresholdFinder {
    /// Returns `None` if bounds cannot show that all rows of a file pass `filters`.
    pub(crate) fn new(rows: &ExtremeRows, filters: &[Expr], schema: &Schema) -> Option<Self> {
        let create_order = |sort: &Sort| {
            let field = schema.field_with_name(&sort.expr.try_as_col()?.name).ok()?;
            let (dimension, data_type) =
                (Dimension::Value(get_field_id(field)?), field.data_type());
            decode_range(KeyRange::new(0, 0), data_type)?;
            Some(Order {
                sort: sort.clone(),
                dimension,
                data_type: data_type.clone(),
                files: Vec::new(),
            })
        };
        let negate_filter = |filter: &Expr| {
            let failure = match filter {
                Expr::IsNotNull(column) => column.clone().is_null(),
                Expr::BinaryExpr(BinaryExpr { left, op, right })
                    if op.negate().is_some() && !right.as_literal()?.is_null() =>
                {
                    (!filter.clone()).or(left.clone().is_null())
                }
                _ => return None,
            };
            Some(compile_filters(&[failure], schema, &[]))
        };
        Some(Self {
            row_count: rows.row_count,
            orders: rows.orders.iter().map(create_order).collect::<Option<_>>()?,
            may_fail: Predicate::Or(filters.iter().map(negate_filter).collect::<Option<_>>()?),
        })
    }

    /// Returns at most `count` of `containers` for each order: those whose bounds in `index` come first.
    /// Without bounds, the start of `containers` is taken to have the greatest values.
    pub(crate) fn choose_containers(
        &self,
        index: &BoundsIndex,
        containers: &[usize],
        count: usize,
    ) -> Vec<usize> {
        let mut chosen = Vec::new();
        for order in &self.orders {
            let get_range =
                |it| index.get_column(order.dimension).map(|column| column.get_bounds(it).range);
            let mut sorted = containers.to_vec();
            match order.sort.asc {
                true => sorted.sort_by_key(|&it| (get_range(it).map(|it| it.lower), !it)),
                false => sorted.sort_by_key(|&it| get_range(it).map(|it| !it.upper)),
            }
            chosen.extend(sorted.into_iter().take(count));
        }
        chosen.sort_unstable();
        chosen.dedup();
        chosen
    }

    /// Adds each file of `index` once. `get_row_count` returns a number of rows that it certainly has.
    pub(crate) fn add_files(
        &mut self,
        index: &BoundsIndex,
        mut get_row_count: impl FnMut(usize) -> u64,
    ) {
        for file in (!&self.may_fail.select_containers(index)).set_indices() {
            let row_count = get_row_count(file);
            for order in &mut self.orders {
                let bounds = index.get_column(order.dimension).map(|it| it.get_bounds(file));
                if let Some(bounds) =
                    bounds.filter(|it| !it.may_contain_null && !it.range.is_empty())
                {
                    let key = if order.sort.asc { bounds.range.upper } else { bounds.range.lower };
                    order.files.push((key, row_count));
                }
            }
        }
    }

    /// Returns a filter that every needed row passes, if the files had enough rows.
    pub(crate) fn create_filter(self) -> Option<Expr> {
        let create_condition = |Order { sort, data_type, mut files, .. }| {
            files.sort_unstable_by_key(|&(key, _)| if sort.asc { key } else { !key });
            let mut missing_count = self.row_count;
            let (key, _) = files.into_iter().find(|&(_, row_count)| {
                missing_count = missing_count.saturating_sub(row_count);
                missing_count == 0
            })?;
            let (column, value) =
                (sort.expr, lit(decode_range(KeyRange::new(key, key), &data_type)?.0));
            let range =
                if sort.asc { column.clone().lt_eq(value) } else { column.clone().gt_eq(value) };
            Some(if sort.nulls_first { range.or(column.is_null()) } else { range })
        };
        let conditions =
            self.orders.into_iter().map(create_condition).collect::<Option<Vec<_>>>()?;
        conditions.into_iter().reduce(Expr::or)
    }
}
