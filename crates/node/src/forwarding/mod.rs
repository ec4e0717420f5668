//! Passes clients' requests to a peer that can serve them better.

pub(crate) mod catalog;
pub(crate) mod queries;
pub(crate) mod store_requests;
