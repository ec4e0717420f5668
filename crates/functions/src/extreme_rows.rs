//! Tells a table's scan that its consumer needs only the rows with the greatest or least values of a
//! column. The hint has the form of a filter that every row passes.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::expr::Sort;
use datafusion::logical_expr::{Expr, lit};

use crate::Kernel;

/// `(row count, column, is ascending, nulls first, …) -> true`, with three arguments for each order.
pub(crate) const HINT: Kernel = Kernel::new("pg.extreme_rows", |arguments| {
    Ok(Arc::new(BooleanArray::from(vec![true; arguments.row_count])))
});

/// The first `row_count` rows in each of `orders`, with all their ties.
#[derive(Clone, Debug, PartialEq)]
pub struct ExtremeRows {
    /// It counts the rows that pass the scan's other filters.
    pub row_count: u64,
    /// The expression of each is a column.
    pub orders: Vec<Sort>,
}

impl ExtremeRows {
    /// Returns the filter that carries this hint.
    pub fn create_filter(self) -> Result<Expr> {
        let orders =
            self.orders.into_iter().flat_map(|it| [it.expr, lit(it.asc), lit(it.nulls_first)]);
        HINT.call([lit(self.row_count)].into_iter().chain(orders), &DataType::Boolean)
    }

    /// The inverse of [`Self::create_filter`].
    pub fn parse_filter(filter: &Expr) -> Option<Self> {
        let Expr::ScalarFunction(call) = filter else { return None };
        let (row_count, orders) = call.args.split_first().filter(|_| HINT.is_called_by(filter))?;
        let &ScalarValue::UInt64(Some(row_count)) = row_count.as_literal()? else { return None };
        let parse_order = |[column, is_ascending, nulls_first]: &[Expr; 3]| {
            let column = Column::new_unqualified(&column.try_as_col()?.name);
            Some(Sort::new(column.into(), *is_ascending == lit(true), *nulls_first == lit(true)))
        };
        Some(Self {
            row_count,
            orders: orders.as_chunks().0.iter().map(parse_order).collect::<Option<_>>()?,
        })
    }
}
