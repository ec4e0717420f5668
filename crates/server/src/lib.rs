//! The client protocols: PostgreSQL's, Arrow Flight SQL, and HTTP with Trino's.
//!
//! All translate requests into calls of a [`QueryService`] and encode its results. They know
//! nothing of how a query runs, and a client's disconnect never cancels one.

mod authorization;
mod drain;
mod encoding;
mod external_users;
mod flight;
mod http;
mod large_input;
mod ldap;
mod listener;
mod login_throttle;
mod logins;
mod oidc;
mod parsing;
mod password;
mod pending_logins;
mod polling;
mod postgres;
mod quota;
mod reload_gate;
mod request_body;
mod request_memory;
mod service;
mod tls;
mod users;
mod writes;

use shoal_pgcatalog::types;

pub use drain::Drain;
pub use external_users::{ExternalOptions, Identity, RightsFactory};
pub use flight::serve_flight;
pub use http::serve_http;
pub use ldap::LdapOptions;
pub use listener::ServerOptions;
pub use logins::GuardedResult;
pub use oidc::OidcOptions;
pub use password::PasswordHash;
pub use polling::{PageOutcome, PollingService, TokenKeys};
pub use postgres::serve_postgres;
pub use quota::{Permit, Quota};
pub use request_memory::RequestMemory;
pub use service::{QueryRequest, QueryResult, QueryService};
pub use tls::Tls;
pub use users::{UserOptions, UserRights, Users};
pub use writes::{UploadBatch, WriteService, report_unknown_outcome};
