//! The freight schema and the distributions of its values.

mod columns;
pub(crate) mod dimensions;
pub(crate) mod invoices;
pub(crate) mod irregularities;
pub(crate) mod shipments;
pub(crate) mod tracking_events;
