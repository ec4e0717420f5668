//! Runs the sqllogictest files in the repository's `tests/sql` directory on one node.

use std::path::Path;

use async_trait::async_trait;
use shoal_core::Error;
use shoal_sql::{Session, Statement, parse};
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner, parse_file};

use crate::support::{create_session, run_query};

struct Connection(Session);

#[async_trait]
impl AsyncDB for Connection {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Error> {
        if let [Statement::Set { name, value, .. }] = &parse(sql)?[..] {
            return self.0.set(name, value).map(|()| DBOutput::StatementComplete(0));
        }
        let rows = run_query(&self.0, sql, &[]).await?;
        Ok(DBOutput::Rows {
            types: vec![DefaultColumnType::Text; rows.first().map_or(0, Vec::len)],
            rows,
        })
    }

    async fn shutdown(&mut self) {}

    fn error_sql_state(error: &Error) -> Option<String> {
        Some(error.kind.get_sqlstate().to_owned())
    }
}

#[tokio::test]
async fn every_record_gives_its_expected_result() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql");
    let (mut record_count, mut failures) = (0, Vec::new());
    for entry in directory.read_dir().unwrap() {
        let mut runner = Runner::new(|| async { Ok(Connection(create_session())) });
        for record in parse_file(entry.unwrap().path()).unwrap() {
            record_count += 1;
            failures.extend(runner.run_async(record).await.err().map(|error| error.to_string()));
        }
    }
    assert!(record_count > 0, "{} has no records", directory.display());
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
