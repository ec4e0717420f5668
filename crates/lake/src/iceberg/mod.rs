//! A single-writer implementation of Iceberg format 2, for flat schemas that are unpartitioned
//! or partitioned by one day-valued field.

mod data_file;
mod deletes;
mod manifest;
mod metadata;
mod table;

pub(crate) use data_file::{DataFile, read_data_file, read_rows};
pub(crate) use deletes::get_field_id;
pub(crate) use metadata::Partitioning;
pub(crate) use table::Table;
