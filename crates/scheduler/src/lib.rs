//! One node's part in running queries, as a state machine without sockets, threads or a clock.
//!
//! Every node plays six roles at once:
//!
//! - The **driver** of a query keeps its lease table, checkpoints it and commits the outcome.
//! - The **worker** claims batches of tasks from any driver when it has a free thread.
//! - A **watcher** follows another node's query, and takes it over if its driver is lost.
//! - The **sweeper** looks in the ledger for queries that have neither a driver nor a watcher.
//! - The **prober** compares the node with its peers, and withdraws it while it is slow.
//! - The **warmer** caches the data of tasks that the node would run if their primary replica failed.
//!
//! Pass each [`Event`] to [`Scheduler::handle_event`], then perform every [`Action`] from
//! [`Scheduler::poll_action`], then arrange for an [`Event::Timeout`] at
//! [`Scheduler::poll_timeout`]. Messages may be lost, delayed, reordered or duplicated.
//!
//! An answer is right because inputs are immutable, each task has one winning attempt, and one
//! conditional write decides the outcome. Timeouts and suspicions affect only how much work is
//! done.

mod admission;
mod context;
mod costs;
mod deadline;
mod dispatcher;
mod driver;
mod durable;
mod health;
mod interface;
mod isolation;
mod lease_table;
mod liveness;
mod loads;
mod message;
mod options;
mod peers;
mod policy;
mod prober;
mod scheduler;
mod short_path;
mod speed;
mod sweeper;
#[cfg(test)]
mod testing;
mod trials;
mod warmer;
mod watcher;
mod window;
mod worker;

pub use admission::{AdmissionRequest, count_refusal};
pub use durable::{LedgerRequest, LedgerResponse};
pub use interface::{AcceptRule, Action, Event, FinishedAttempt, Progress, Submission};
pub use message::Message;
pub use options::{Mechanism, SchedulerOptions};
pub use peers::Peer;
pub use scheduler::Scheduler;
