//! Keeps the header of a query that expires without an outcome, until the query log has its row.

use shoal_core::{Error, ErrorKind, QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, Manifest, Outcome, Period, QueryHeader, StoreTime, keys};

impl Ledger {
    /// It must succeed before the query's accept record is deleted.
    pub(crate) async fn write_expiry_record(&self, header: &QueryHeader) -> Result<()> {
        if header.query_log_days == 0 || Period::from_id(header.query_id).is_none() {
            return Ok(());
        }
        let key = keys::format_expiry_record(header.query_id);
        self.store.put(&key, encode_record(header, &[])).await
    }

    /// Like [`Self::read_manifest`], but a query that has expired without one counts as failed.
    pub async fn read_logged_outcome(
        &self,
        query_id: QueryId,
    ) -> Result<Option<(Manifest, StoreTime)>> {
        if let Some(manifest) = self.read_manifest(query_id).await? {
            return Ok(Some(manifest));
        }
        let key = keys::format_expiry_record(query_id);
        let Some(object) = self.store.get_object(&key).await? else { return Ok(None) };
        let (header, _) = decode_record::<QueryHeader>(&key, &object.bytes)?;
        let message = "the query had no outcome by the end of --result-retention";
        let kind =
            header.write.as_ref().map_or(ErrorKind::DriverLost, |_| ErrorKind::UnknownOutcome);
        let expired_at = header.accepted_at + header.get_retention().unwrap_or_default();
        let (driver, outcome) = (header.accepted_by, Outcome::Failed(Error::new(kind, message)));
        Ok(Some((Manifest { header, driver, outcome }, expired_at)))
    }
}
