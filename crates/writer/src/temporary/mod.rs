//! Temporary tables. Their rows are saved results in the ledger, and their session has the list of those.
//!
//! So a statement that fills one is an ordinary query, whose manifest decides its outcome, and a query
//! that reads one has the files' keys in its graph. The ledger collects the files once their lease has expired.

mod batched_table;
mod change_log;
mod numerics;
mod saved_rows;
mod statements;
mod table;
mod uploads;

pub use batched_table::{BatchedRows, BatchedTable};
pub use change_log::ChangeShape;
pub(crate) use change_log::{create_log_schema, log_changes};
pub(crate) use numerics::has_fixed_scale;
pub use numerics::remove_computed_scales;
pub use saved_rows::{RowSource, SavedRows, limit_inline_rows};
pub use statements::{InsertionShape, apply_temporary_write, define_columns};
pub use table::SavedTable;
pub(crate) use table::{read_saved_rows, shape_rows};
