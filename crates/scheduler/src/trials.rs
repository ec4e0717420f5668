//! Gives a probation to a dashboard query whose ID other nodes may submit too.
//!
//! Such a query may run under its ID only after its accept record, because another node's plan may win
//! that ID and workers would mix the two. So it first runs as a *trial*: a provisional query with a private
//! ID, which never gets a record. The accept record is written when the trial's probation ends. If that
//! record defines the query, its driver commits the trial's outcome. If the trial is lost, or its result
//! is in files, whose keys have the private ID, that driver or its successor runs the graph itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use shoal_core::QueryId;
use shoal_ledger::{QueryHeader, create_query_id};

use crate::context::Context;
use crate::peers::mix_bits;
use crate::{AcceptRule, Submission};

#[derive(Default)]
pub(crate) struct Trials {
    /// The private ID of each query that has a trial.
    trial_ids: BTreeMap<QueryId, QueryId>,
    /// By private ID.
    trials: BTreeMap<QueryId, Trial>,
}

struct Trial {
    submission: Submission,
    started_at: Instant,
    is_on_probation: bool,
}

impl Trials {
    /// Returns the submission of the trial of `submission`.
    pub(crate) fn add_trial(
        &mut self,
        context: &mut Context,
        submission: Submission,
    ) -> Submission {
        let header = &submission.header;
        let sequence = context.create_attempt_id().sequence;
        let trial_id = create_query_id(
            mix_bits(mix_bits(context.node_id.0) ^ sequence),
            header.accepted_at,
            header.retention.unwrap_or_default(),
            header.query_log_days,
        );
        let trial = Submission {
            header: Arc::new(QueryHeader { query_id: trial_id, ..(**header).clone() }),
            accept_rule: AcceptRule::IfSlow,
            ..submission.clone()
        };
        self.trial_ids.insert(header.query_id, trial_id);
        let started_at = context.now;
        self.trials.insert(trial_id, Trial { submission, started_at, is_on_probation: true });
        trial
    }

    pub(crate) fn find_trial_id(&self, query_id: QueryId) -> Option<QueryId> {
        self.trial_ids.get(&query_id).copied()
    }

    /// Returns whether the plan of `submission` has a trial, and not another plan with the same ID.
    pub(crate) fn has_trial(&self, submission: &Submission) -> bool {
        let trial_id = self.find_trial_id(submission.header.query_id);
        let header = trial_id.and_then(|it| self.find_header(it));
        header.is_some_and(|it| Arc::ptr_eq(it, &submission.header))
    }

    /// Returns the header of the query for which `trial_id` runs.
    pub(crate) fn find_header(&self, trial_id: QueryId) -> Option<&Arc<QueryHeader>> {
        self.trials.get(&trial_id).map(|trial| &trial.submission.header)
    }

    /// Returns whether `query_id` has a trial and no accept record yet.
    pub(crate) fn is_on_probation(&self, query_id: QueryId) -> bool {
        self.find_trial_id(query_id).is_some_and(|it| self.trials[&it].is_on_probation)
    }

    /// Returns the submission whose accept record is now due, unless that was returned before.
    pub(crate) fn end_probation(&mut self, now: Instant, trial_id: QueryId) -> Option<Submission> {
        let trial = self.trials.get_mut(&trial_id).filter(|it| it.is_on_probation)?;
        trial.is_on_probation = false;
        // The statement timeout includes the trial.
        let planning_time = trial.submission.planning_time + (now - trial.started_at);
        Some(Submission { planning_time, ..trial.submission.clone() })
    }

    /// Returns the ID of the query for which `trial_id` ran.
    pub(crate) fn remove_trial(&mut self, trial_id: QueryId) -> Option<QueryId> {
        let query_id = self.trials.remove(&trial_id)?.submission.header.query_id;
        self.trial_ids.remove(&query_id);
        Some(query_id)
    }

    /// Returns each query's ID with that of its trial.
    pub(crate) fn list_trials(&self) -> Vec<(QueryId, QueryId)> {
        self.trial_ids.iter().map(|(&query_id, &trial_id)| (query_id, trial_id)).collect()
    }
}
