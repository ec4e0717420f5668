//! The sequence of steps that the nodes extend for one write.

use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{EXTENDED_PLAN_FEATURE, Ledger, StoreTime};

use crate::WritePlan;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Step {
    /// As the first step: the write never commits. It has the directory of the write's files, unless
    /// those must stay.
    Aborted(Option<String>),
    /// As the first step. `files` are encoded with postcard, since JSON has no NaN.
    Committing { plan: Box<WritePlan>, files: String, started_at: StoreTime },
    /// `nonce` makes it the step of one node, which then sends one request.
    Request { nonce: u64, sequence_number: Option<i64> },
    /// The request of step `step_index` will not apply. Unless `is_unsent`, it may have applied already.
    Rejection {
        step_index: usize,
        error: Error,
        #[serde(default)]
        is_unsent: bool,
    },
    /// The last step.
    Ended(Result<()>),
}

/// A request that may have reached the catalog.
pub(crate) struct SentRequest {
    pub sequence_number: Option<i64>,
    /// The kind of the error with which the catalog has refused it.
    pub refusal: Option<ErrorKind>,
}

/// The steps that one node has seen.
pub(crate) struct History<'a> {
    pub ledger: &'a Ledger,
    pub query_id: QueryId,
    pub steps: Vec<Step>,
}

impl History<'_> {
    pub(crate) async fn read_steps(&mut self) -> Result<()> {
        while !self.has_ended()
            && let Some(step) = self.ledger.read_write_step(self.query_id, self.steps.len()).await?
        {
            self.steps.push(step);
        }
        Ok(())
    }

    /// Returns `false` if another node's step came first.
    pub(crate) async fn append_step(&mut self, step: Step) -> Result<bool> {
        let is_extended = matches!(&step, Step::Committing { plan, .. } if plan.is_extended());
        let features = Vec::from_iter(is_extended.then(|| EXTENDED_PLAN_FEATURE.to_owned()));
        let other =
            self.ledger.create_write_step(self.query_id, self.steps.len(), &step, features).await?;
        let is_own = other.is_none();
        self.steps.push(other.unwrap_or(step));
        if !is_own {
            self.read_steps().await?;
        }
        Ok(is_own)
    }

    /// Appends `step` after those of other nodes, unless one of them has ended the write.
    pub(crate) async fn append_unless_ended(&mut self, step: Step) -> Result<()> {
        while self.get_outcome().is_none() && !self.append_step(step.clone()).await? {}
        Ok(())
    }

    pub(crate) fn list_sent_requests(&self) -> Vec<SentRequest> {
        let find_rejection = |index| {
            self.steps.iter().find_map(|step| match step {
                Step::Rejection { step_index, error, is_unsent } if *step_index == index => {
                    Some((error.kind, *is_unsent))
                }
                _ => None,
            })
        };
        let describe_request = |(index, step): (usize, &Step)| {
            let &Step::Request { sequence_number, .. } = step else { return None };
            let (refusal, is_unsent) = find_rejection(index).unzip();
            (is_unsent != Some(true)).then_some(SentRequest { sequence_number, refusal })
        };
        self.steps.iter().enumerate().filter_map(describe_request).collect()
    }

    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.steps.last(), Some(Step::Aborted(_) | Step::Ended(_)))
    }

    /// Returns whether the write is known never to commit.
    pub(crate) fn has_failed(&self) -> bool {
        match self.steps.last() {
            Some(Step::Aborted(_)) => true,
            Some(Step::Ended(Err(error))) => error.kind != ErrorKind::UnknownOutcome,
            _ => false,
        }
    }

    pub(crate) fn get_outcome(&self) -> Option<Result<()>> {
        match self.steps.last()? {
            Step::Ended(outcome) => Some(outcome.clone()),
            _ => None,
        }
    }
}

pub(crate) fn encode_files<File: Serialize>(files: Vec<File>) -> Result<String> {
    Ok(hex::encode(postcard::to_stdvec(&files).map_err(report_encoding_error)?))
}

pub(crate) fn decode_files<File: serde::de::DeserializeOwned>(text: &str) -> Result<Vec<File>> {
    postcard::from_bytes(&hex::decode(text).map_err(report_encoding_error)?)
        .map_err(report_encoding_error)
}

fn report_encoding_error(error: impl std::fmt::Display) -> Error {
    Error::internal(format!("cannot encode or decode the files of a write: {error}"))
}
