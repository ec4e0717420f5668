//! Bounds the time that planning one query takes.
//!
//! Planning is mostly synchronous, so a timer cannot interrupt it. The binder, the optimiser and
//! the functions that it evaluates call [`check_deadline`] instead. DataFusion passes no state of a
//! query to most of those, so the deadline is a thread-local that is set while planning is polled.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::Result as DataFusionResult;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::error::DataFusionError;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use shoal_core::{Error, ErrorKind, Result};

use crate::result_size::FoldingLimit;

/// How long planning may occupy a thread. Waiting for the catalog doesn't count.
const MAX_BUSY_TIME: Duration = Duration::from_secs(if cfg!(debug_assertions) { 300 } else { 30 });

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Limit {
    StatementTimeout(Duration),
    BusyTime,
}

impl Limit {
    fn create_error(self) -> Error {
        match self {
            Self::StatementTimeout(timeout) => Error::new(
                ErrorKind::Cancelled,
                format!("planning the query exceeded statement_timeout ({timeout:?})"),
            ),
            Self::BusyTime => Error::new(
                ErrorKind::LimitExceeded,
                format!("planning the query exceeded the limit of {MAX_BUSY_TIME:?}"),
            ),
        }
    }
}

thread_local! {
    static DEADLINE: Cell<Option<(Instant, Limit)>> = const { Cell::new(None) };
}

/// Restores the thread's previous deadline when it is dropped, also after a panic.
struct DeadlineGuard(Option<(Instant, Limit)>);

impl Drop for DeadlineGuard {
    fn drop(&mut self) {
        DEADLINE.set(self.0);
    }
}

/// Runs `planning` until it ends, or exceeds `statement_timeout` or [`MAX_BUSY_TIME`].
pub(crate) async fn run_with_timeout<T>(
    statement_timeout: Option<Duration>,
    planning: impl Future<Output = Result<T>>,
) -> Result<T> {
    let timeout = statement_timeout.unwrap_or(Duration::MAX);
    let limit = Limit::StatementTimeout(timeout);
    let statement_deadline = Instant::now().checked_add(timeout).map(|instant| (instant, limit));
    let (mut planning, mut remaining_time) = (pin!(planning), MAX_BUSY_TIME);
    let checked_planning = poll_fn(|task| {
        let polled_at = Instant::now();
        let busy_deadline = (polled_at + remaining_time, Limit::BusyTime);
        let deadline = statement_deadline.map_or(busy_deadline, |it| it.min(busy_deadline));
        let _guard = DeadlineGuard(DEADLINE.replace(Some(deadline)));
        let outcome = planning.as_mut().poll(task);
        remaining_time = remaining_time.saturating_sub(polled_at.elapsed());
        outcome
    });
    tokio::time::timeout(timeout, checked_planning).await.map_err(|_| limit.create_error())?
}

/// Fails if this thread is planning a query and has passed its deadline.
pub(crate) fn check_deadline() -> DataFusionResult<()> {
    match DEADLINE.get() {
        Some((deadline, limit)) if Instant::now() >= deadline => {
            Err(DataFusionError::External(limit.create_error().into()))
        }
        _ => Ok(()),
    }
}

/// A logical rule that checks the deadline at each operator that it visits, and folds no large
/// constant.
#[derive(Debug)]
pub(crate) struct BoundedRule(pub(crate) Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for BoundedRule {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> DataFusionResult<Transformed<LogicalPlan>> {
        check_deadline()?;
        let _limit = FoldingLimit::new();
        self.0.rewrite(plan, config)
    }
}

/// A physical rule that only checks the deadline.
#[derive(Debug)]
pub(crate) struct CheckDeadline;

impl PhysicalOptimizerRule for CheckDeadline {
    fn name(&self) -> &str {
        "check_deadline"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        check_deadline().map(|()| plan)
    }

    fn schema_check(&self) -> bool {
        false
    }
}
