//! Applies the position of `pg_temp` in `search_path` to a statement.

use shoal_sql::Statement;

use super::connection::Connection;
use super::statements::run_interruptibly;
use super::wire::Failure;

impl Connection {
    /// Finds the temporary objects that other tables hide from `statement`.
    pub(super) async fn resolve_temporary_names(
        &mut self,
        statement: &Statement,
    ) -> Result<(), Failure> {
        let Some(query) = statement.get_query() else { return Ok(()) };
        let session = self.transaction.get_session();
        let lookup = crate::writes::find_shadowed_names(&*self.service, session, query);
        let names = run_interruptibly(lookup, &mut self.wire, &mut self.cancel).await?;
        if names != *session.get_shadowed_names() {
            self.transaction.update_sessions(|it| it.set_shadowed_names(names.clone()));
        }
        Ok(())
    }
}
