//! Queries an SQLite file.

use std::fs;
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use parking_lot::RwLock;
use rusqlite::ffi::SQLITE_READONLY_ROLLBACK;
use rusqlite::{Connection, ErrorCode, OpenFlags, params_from_iter};
use shoal_core::{ErrorKind, Result};
use tokio::runtime::Handle;

use super::{Database, Row};
use crate::metastore::create_service_error;
use crate::options::create_url_error;
use crate::run_decoder;

/// Closing any descriptor of a file releases all of the process's POSIX locks on it, so a database
/// is copied only while no connection is open.
static CONNECTION_LOCK: RwLock<()> = RwLock::new(());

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
        run_decoder(&Handle::current(), move || read_committed_rows(&path, sql, &parameters)).await
    }

    async fn change_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>> {
        let path = self.path.clone();
        let parameters = Vec::from_iter(parameters.iter().copied().map(String::from));
        let change = move || {
            let _guard = CONNECTION_LOCK.read();
            read_rows(&path, OpenFlags::SQLITE_OPEN_READ_WRITE, sql, &parameters)
                .map_err(convert_error)
        };
        run_decoder(&Handle::current(), change).await
    }
}

/// A writer that crashes in a transaction leaves a hot journal, which a read-only connection cannot
/// roll back. A query must not write the catalog, so a copy is rolled back and read instead.
fn read_committed_rows(path: &Path, sql: &str, parameters: &[String]) -> Result<Vec<Row>> {
    let guard = CONNECTION_LOCK.read();
    match read_rows(path, OpenFlags::SQLITE_OPEN_READ_ONLY, sql, parameters) {
        Err(rusqlite::Error::SqliteFailure(error, _))
            if error.extended_code.get() == SQLITE_READONLY_ROLLBACK => {}
        rows => return rows.map_err(convert_error),
    }
    drop(guard);
    let convert_copy_error = |error| {
        let cause = format!("cannot copy {} and its hot journal: {error}", path.display());
        create_service_error(ErrorKind::Unavailable, cause)
    };
    let directory = tempfile::tempdir().map_err(convert_copy_error)?;
    let copy_path = directory.path().join("catalog.db");
    copy_with_journal(path, &copy_path).map_err(convert_copy_error)?;
    read_rows(&copy_path, OpenFlags::SQLITE_OPEN_READ_WRITE, sql, parameters).map_err(convert_error)
}

/// Fails if a writer finishes the rollback meanwhile. Each journal has a random nonce, so an equal
/// one proves that no other transaction has changed `source`.
fn copy_with_journal(source: &Path, destination: &Path) -> std::io::Result<()> {
    let _guard = CONNECTION_LOCK.write();
    // SQLite keeps the journal beside the target of a symbolic link.
    let source = source.canonicalize()?;
    let journal = fs::read(get_journal_path(&source))?;
    // Unlike `fs::copy`, this does not make the copy of a read-only file read-only.
    std::io::copy(&mut fs::File::open(&source)?, &mut fs::File::create(destination)?)?;
    if fs::read(get_journal_path(&source))? != journal {
        return Err(std::io::Error::other("a writer changed the journal"));
    }
    fs::write(get_journal_path(destination), journal)
}

fn get_journal_path(database_path: &Path) -> PathBuf {
    let mut path = database_path.as_os_str().to_owned();
    path.push("-journal");
    path.into()
}

fn read_rows(
    path: &Path,
    flags: OpenFlags,
    sql: &str,
    parameters: &[String],
) -> rusqlite::Result<Vec<Row>> {
    let connection = Connection::open_with_flags(path, flags)?;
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
        // `ReadOnly` means that a writer must first recover or create a write-ahead log's index.
        Some(
            ErrorCode::DatabaseBusy
            | ErrorCode::DatabaseLocked
            | ErrorCode::FileLockingProtocolFailed
            | ErrorCode::ReadOnly
            | ErrorCode::SystemIoFailure,
        ) => ErrorKind::Unavailable,
        _ => ErrorKind::InvalidParameter,
    };
    create_service_error(kind, error)
}
