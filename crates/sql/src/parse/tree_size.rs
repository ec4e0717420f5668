//! Estimates the memory that a parsed query holds.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, TableFactor, Visitor};
use shoal_traversal::Visit;

use crate::Query;

/// For the text, and for the names and literals that are copies of it.
const BYTES_PER_TEXT_BYTE: usize = 16;
/// A list has room for at least this many elements.
const MIN_LIST_CAPACITY: usize = 4;

impl Query {
    /// Returns roughly how much memory the query holds, and rather too much.
    pub fn estimate_size_bytes(&self) -> usize {
        let mut size = TreeBytes(self.get_text().len() * BYTES_PER_TEXT_BYTE);
        let ControlFlow::Continue(()) = self.inspect_tree(|tree| tree.visit(&mut size));
        size.0
    }
}

struct TreeBytes(usize);

impl TreeBytes {
    fn add_bytes(&mut self, size_bytes: usize) -> ControlFlow<Infallible> {
        self.0 += size_bytes;
        ControlFlow::Continue(())
    }
}

impl Visitor for TreeBytes {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Infallible> {
        self.add_bytes(size_of::<ast::Query>() + size_of::<ast::SetExpr>())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Infallible> {
        let item_bytes = select.projection.capacity() * size_of::<ast::SelectItem>();
        self.add_bytes(size_of::<ast::SetExpr>() + size_of::<ast::Select>() + item_bytes)
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<Infallible> {
        self.add_bytes(MIN_LIST_CAPACITY * size_of::<ast::Join>())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        self.add_bytes(match expr {
            Expr::Function(_) | Expr::Case { .. } | Expr::InList { .. } | Expr::Tuple(_) => {
                MIN_LIST_CAPACITY * size_of::<ast::FunctionArg>()
            }
            _ => 2 * size_of::<Expr>(),
        })
    }
}
