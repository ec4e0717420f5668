//! What lets any node continue a statement of Trino's protocol before it is a query.

use bytes::Bytes;
use shoal_core::{QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, keys, report_unknown_query};

const TOKEN_KEY: &str = "token-key";

impl Ledger {
    /// Returns the ledger's random key. It is `candidate` if this is the first call at any node.
    pub async fn get_or_create_token_key(&self, candidate: [u8; 32]) -> Result<[u8; 32]> {
        let record = match self.store.get(TOKEN_KEY, 0).await? {
            Some(record) => Some(record),
            None => self.store.create(TOKEN_KEY, encode_record(&candidate, &[])).await?,
        };
        record.map_or(Ok(candidate), |it| Ok(decode_record(TOKEN_KEY, &it)?.0))
    }

    /// Stores a statement that may become the query `query_id`. It expires like a result file.
    pub async fn write_statement(&self, query_id: QueryId, statement: &[u8]) -> Result<()> {
        let _allowance = self.charge_file_budget(statement.len() as u64).await?;
        self.store.put(&format_statement_key(query_id), encode_record(&(), statement)).await
    }

    /// Returns what [`Self::write_statement`] stored.
    pub async fn read_statement(&self, query_id: QueryId) -> Result<Bytes> {
        let key = format_statement_key(query_id);
        let record =
            self.store.get(&key, 0).await?.ok_or_else(|| report_unknown_query(query_id))?;
        Ok(decode_record::<()>(&key, &record)?.1)
    }
}

fn format_statement_key(query_id: QueryId) -> String {
    keys::format_file_stem(query_id) + ".statement"
}
