//! One node: it connects the client ports, the planner, the scheduler, the executor and the ledger.
//!
//! A node has three groups of threads, so that no kind of work waits behind a heavier kind:
//!
//! | Threads | Run |
//! |---|---|
//! | One control thread | gossip, peer messages and the scheduler (`control`) |
//! | Transfer threads | the sockets of shuffles and other requests between peers |
//! | The caller's Tokio runtime | clients, planning and object store requests (`service`) |
//! | The executor's pool | fragments |

mod control;
mod forwarding;
mod grant_history;
mod ledger_store;
mod listeners;
mod membership;
mod memory;
mod monitoring;
mod node;
mod options;
mod peers;
mod planning;
mod process;
mod readiness;
mod sharing;
mod submission;
mod version;

pub use grant_history::GrantMode;
pub use listeners::{check_encryption, check_peer_secret};
pub use memory::allocator::Allocator;
pub use node::{Node, NodeAddresses, RUNTIME_STACK_BYTES};
pub use options::NodeOptions;
pub use planning::virtual_tables::{VirtualTable, VirtualTables};
pub use shoal_scheduler::{Mechanism, SchedulerOptions};
pub use version::ENGINE_VERSION;
