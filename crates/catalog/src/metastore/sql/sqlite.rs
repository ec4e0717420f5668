//! Queries an SQLite file.

use std::path::{Path, PathBuf};

use async_trait::async_trait;
use rusqlite::{Connection, ErrorCode, OpenFlags, params_from_iter};
use shoal_core::{ErrorKind, Result};
use tokio::runtime::Handle;

use super::{Database, Row};
use crate::metastore::create_service_error;
use crate::options::create_url_error;
use crate::run_decoder;

/// Opens the file for each query, which is cheap and follows a file that was replaced.
pub(super) struct SqliteDatabase {
    path: PathBuf,
}

impl SqliteDatabase {
    pub(super) fn new(path: &str) -> Result<Self> {
        if !Path::new(path).is_file() {
            let cause = format!("{path:?} is not a file; expected sqlite:///<absolute path>");
            return Err(create_url_error(cause));
        }
        Ok(Self { path: path.into() })
    }
}

#[async_trait]
impl Database for SqliteDatabase {
    async fn query_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>> {
        let path = self.path.clone();
        let parameters = Vec::from_iter(parameters.iter().copied().map(String::from));
        let read = move || read_rows(&path, sql, &parameters).map_err(convert_error);
        run_decoder(&Handle::current(), read).await
    }
}

fn read_rows(path: &Path, sql: &str, parameters: &[String]) -> rusqlite::Result<Vec<Row>> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let mut statement = connection.prepare(sql)?;
    let columns = Vec::from_iter(statement.column_names().map(String::from));
    let rows = statement.query_map(params_from_iter(parameters), |row| {
        let values = columns.iter().enumerate();
        Ok(values.filter_map(|(index, name)| Some((name.clone(), row.get(index).ok()?))).collect())
    })?;
    rows.collect()
}

fn convert_error(error: rusqlite::Error) -> shoal_core::Error {
    let kind = match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => ErrorKind::Unavailable,
        _ => ErrorKind::InvalidParameter,
    };
    create_service_error(kind, error)
}
