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

mod acceptance;
mod allocator;
mod catalog_forwarding;
mod control;
mod crash_markers;
mod forwarding;
mod index_peers;
mod ledger_store;
mod limiter;
mod membership;
mod memory_fluctuation;
mod memory_guard;
mod metadata;
mod monitoring;
mod node;
mod options;
mod other_versions;
mod owners;
mod peer_fetch;
mod peer_requests;
mod plan_memory;
mod planning;
mod process;
mod profiles;
mod rejections;
mod reservation;
mod resolver;
mod results;
mod seeds;
mod service;
mod store_access;
mod system_tables;
mod unconfirmed_commits;
mod version;
mod virtual_tables;
mod waiters;

pub use allocator::Allocator;
pub use node::{Node, NodeAddresses, RUNTIME_STACK_BYTES, check_peer_secret};
pub use options::NodeOptions;
pub use shoal_scheduler::{Mechanism, SchedulerOptions};
pub use version::ENGINE_VERSION;
pub use virtual_tables::{VirtualTable, VirtualTables};
