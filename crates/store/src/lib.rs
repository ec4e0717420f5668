//! An S3 stand-in on local files, with S3's latency, throttling and failures.
//!
//! A request passes through three layers: `service` speaks HTTP and acts out the delay and fault
//! that `simulation` draws for it, `s3s` parses it, and `backend` applies it to the files.
//!
//! ```
//! use shoal_store::{Profile, StoreOptions, StoreServer};
//!
//! let root = tempfile::tempdir()?;
//! std::fs::create_dir(root.path().join("lake"))?;
//! let server = StoreServer::start(StoreOptions::new(root.path(), Profile::S3))?;
//! println!("AWS_ENDPOINT_URL={}", server.get_endpoint_url());
//! # Ok::<(), std::io::Error>(())
//! ```

mod admin;
mod backend;
mod catalog;
mod operation;
mod payload;
mod server;
mod service;
mod simulation;
mod upstream;

pub use operation::Operation;
pub use server::{StoreOptions, StoreServer};
pub use simulation::{BucketCounters, Counters, Fault, Outage, Profile};
