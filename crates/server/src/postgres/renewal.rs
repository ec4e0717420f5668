//! Keeps the files of a session's temporary tables.

use pgwire::messages::response::TransactionStatus;

use super::connection::Connection;
use super::wire::Failure;

impl Connection {
    /// Keeps the files of an active session's tables from expiring.
    pub(super) async fn renew_temporary_objects(&mut self) -> Result<(), Failure> {
        let session = self.transaction.get_session();
        if session.has_temporary_objects() && self.transaction.status != TransactionStatus::Error {
            let service = self.service.get_write_service()?;
            let renewal = service.renew_temporary_objects(session.get_temporary_objects()?);
            // The files are still readable after a failure, and the next statement tries again.
            if let Ok(Some(objects)) = renewal.await {
                self.transaction.charge_temporary_objects(&objects)?;
                self.transaction.change_settings(false, |session| {
                    session.set_temporary_objects(objects.clone());
                    Ok(())
                })?;
            }
        }
        Ok(())
    }
}
