//! The statements that this node is planning. No driver knows of them, and they may wait for long.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Grants, NodeId, QueryId, Result};

use crate::monitor::Request;
use crate::record::{RecordState, get_unix_micros};
use crate::{Monitor, QueryRecord, Statement};

type Canceller = Box<dyn Fn() + Send>;

#[derive(Default)]
pub(crate) struct PlannedStatements(Mutex<HashMap<QueryId, (QueryRecord, Canceller)>>);

impl PlannedStatements {
    pub(crate) fn list_records(&self) -> Vec<Arc<QueryRecord>> {
        let now_micros = get_unix_micros();
        let update_record = |(record, _): &(QueryRecord, _)| {
            let elapsed_micros = now_micros.saturating_sub(record.started_at_micros);
            Arc::new(QueryRecord { elapsed_micros, ..record.clone() })
        };
        self.0.lock().values().map(update_record).collect()
    }

    /// Returns whether there is such a statement of `owner`, or of any user.
    pub(crate) fn cancel_statement(&self, owner: Option<&str>, query_id: QueryId) -> bool {
        let statements = self.0.lock();
        let statement = statements.get(&query_id).filter(|(record, _)| record.is_visible(owner));
        statement.inspect(|(_, cancel)| cancel()).is_some()
    }
}

/// Keeps a statement in the overview's list of running queries until it is dropped.
#[must_use]
pub struct PlanningGuard<'a> {
    statements: &'a PlannedStatements,
    query_id: QueryId,
}

impl Drop for PlanningGuard<'_> {
    fn drop(&mut self) {
        self.statements.0.lock().remove(&self.query_id);
    }
}

impl Monitor {
    /// Lists a statement whose planning starts now, and which `cancel` ends.
    pub fn track_planning(
        &self,
        statement: &Statement<'_>,
        cancel: impl Fn() + Send + 'static,
    ) -> PlanningGuard<'_> {
        let node_id = self.history.get_node_id();
        let record = QueryRecord::from_statement(statement, node_id, RecordState::Planning);
        let query_id = record.query_id;
        self.planned.0.lock().insert(query_id, (record, Box::new(cancel)));
        PlanningGuard { statements: &self.planned, query_id }
    }

    /// Cancels a statement that the overview lists as being planned at `node_id`.
    pub async fn cancel_planning(
        &self,
        grants: &Grants,
        node_id: NodeId,
        query_id: QueryId,
    ) -> Result<()> {
        let owner = grants.get_visible_owner().map(Into::into);
        if self.ask_member(node_id, &Request::CancelPlanning { owner, query_id }).await
            == Some(true)
        {
            return Ok(());
        }
        let message =
            format!("node {node_id} is not planning statement {query_id}, or did not answer");
        Err(Error::new(ErrorKind::UnknownQuery, message))
    }
}
